package mapping

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
)

func TestPoolSizeBoundIsAtLeastEncodedSize(t *testing.T) {
	names := rapid.Map(rapid.SampledFrom([]int{0, 1, 128, 20000}), func(length int) string { return strings.Repeat("n", length) })
	amounts := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) action.Amount {
		return action.Amount{Name: names.Draw(t, "name"), Value: math.MaxInt64}
	}), 0, 3)
	devices := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) action.Device {
		return action.Device{
			Name: names.Draw(t, "name"), UUID: names.Draw(t, "uuid"), Shareable: true, Consumes: amounts.Draw(t, "consumes"), Capacity: amounts.Draw(t, "capacity"),
		}
	}), 0, 5)
	rapid.Check(t, func(t *rapid.T) {
		pool := &action.PutPool{
			Name: names.Draw(t, "name"), Tenant: names.Draw(t, "tenant"), Node: names.Draw(t, "node"), Retain: true, Incomplete: true, Continued: true,
			Partial: true, DroppedCounters: []string{names.Draw(t, "name")}, DroppedDevices: []string{names.Draw(t, "name")},
			Counters: amounts.Draw(t, "counters"), Devices: devices.Draw(t, "devices"), Units: action.Units{{Key: names.Draw(t, "name"), Value: names.Draw(t, "unit")}},
		}
		require.GreaterOrEqual(t, computePoolSizeBound(pool), len(action.AppendBinary(nil, &action.Action{Body: pool})))
	})
}

func TestSplittingEndsAtOneDevice(t *testing.T) {
	device := action.Device{Name: strings.Repeat("n", maxBodyBytes)}
	require.Len(t, buildTransaction([]action.Body{&action.PutPool{Devices: []action.Device{device, device}}}, 0), 2)
}
