package simulator_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

const deliveredCount = 1000

// deliverVersions sends version v at time v, and returns the versions in order of arrival.
func deliverVersions(t *testing.T, options simulator.DeliveryOptions) (versions []int64) {
	delivery := simulator.NewDelivery(options, 1)
	for now := int64(1); now <= deliveredCount || delivery.Len() > 0; now++ {
		if now <= deliveredCount {
			delivery.Add(now, action.Action{Version: now})
		}
		for _, arrived := range delivery.TakeDue(now, nil) {
			require.GreaterOrEqual(t, now-arrived.Version, int64(options.Delay))
			require.LessOrEqual(t, now-arrived.Version, int64(options.Delay+options.Jitter))
			versions = append(versions, arrived.Version)
		}
	}
	return versions
}

func TestDelayAloneKeepsTheOrder(t *testing.T) {
	versions := deliverVersions(t, simulator.DeliveryOptions{Delay: 20})
	require.Len(t, versions, deliveredCount)
	require.True(t, slices.IsSorted(versions))
}

func TestJitterAndDuplicatesLoseNothing(t *testing.T) {
	versions := deliverVersions(t, simulator.DeliveryOptions{Delay: 5, Jitter: 50, DuplicateRate: 0.2})
	require.False(t, slices.IsSorted(versions))
	require.InDelta(t, 1.2*deliveredCount, len(versions), 50)
	slices.Sort(versions)
	require.Len(t, slices.Compact(versions), deliveredCount)
}
