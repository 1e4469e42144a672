package ledger

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// newAddressHolder returns the charges of a pod's annotation, which lists addressCount addresses in network.
func newAddressHolder(pod, network string, addressCount int) *action.PutCharges {
	body := &action.PutCharges{Holder: pod, Pod: pod, Record: network}
	for index := range addressCount {
		body.Charges = append(body.Charges, action.Charge{Family: action.FamilyAddress, Counter: fmt.Sprintf("%s/%05d", network, index)})
	}
	return body
}

func applyBodies(l *Ledger, bodies ...action.Body) Output {
	return l.Apply(renumberActions(l, wrapBodies(bodies...)), time.Time{})
}

func TestDeepVolumePathsTakeNoMoreMemoryThanFlatOnes(t *testing.T) {
	measureHeap := func(element string) int64 {
		l := New(scriptCluster, Options{})
		defer l.Close()
		for index := range 200 {
			name := fmt.Sprint("nfs/", index, strings.Repeat(element, 240))
			applyBodies(l, &action.PutCharges{Holder: fmt.Sprint(index), Charges: []action.Charge{{Family: action.FamilyVolume, Counter: name}}})
		}
		return l.context.Heap.CountBytes()
	}
	require.InEpsilon(t, measureHeap("-a"), measureHeap("/a"), 0.1)
}

func TestEditsLeaveBoundedCharges(t *testing.T) {
	const addressCount = 500
	l := New(scriptCluster, Options{})
	applyBodies(l, newAddressHolder("p1", "first", addressCount), newAddressHolder("p1", "edit00", addressCount))
	byteCount := l.CountBytes()
	for index := 1; index < 10; index++ {
		var encoded bytes.Buffer
		_, err := l.Freeze().WriteTo(&encoded)
		require.NoError(t, err)
		l, err = Load(&encoded, scriptCluster, Options{})
		require.NoError(t, err)
		l.Configure(nil, 0)

		edit := newAddressHolder("p1", fmt.Sprintf("edit%02d", index), addressCount)
		require.Equal(t, []int64{l.Version() + 1}, applyBodies(l, edit, edit).Unchecked, "only the edit that drops charges is unchecked")
		require.Equal(t, byteCount, l.CountBytes())
		require.Len(t, l.Coverage(), 1)
	}
	for _, network := range []string{"first", "edit09"} {
		require.Len(t, applyBodies(l, newAddressHolder(network, network, 1)).Alerts, 1, "the first and the newest record stay charged")
	}
	applyBodies(l, &action.DeleteCharges{Holder: "p1"})
	require.Empty(t, l.Coverage())
}

func TestEditsKeepEveryChargeWithinTheBoundOrBeforeItsGate(t *testing.T) {
	for featureVersion, addressCount := range map[int]int{feature.Release030: 500, feature.Release031: 10} {
		l := New(scriptCluster, Options{})
		l.Configure(nil, featureVersion)
		for index := range 10 {
			require.Empty(t, applyBodies(l, newAddressHolder("p1", fmt.Sprint("edit", index), addressCount)).Unchecked)
		}
		require.Len(t, applyBodies(l, newAddressHolder("p2", "edit5", 1)).Alerts, 1)
		require.Empty(t, l.Coverage())
	}
}

func TestEvidenceOfWideHoldersDescribesTheSharedCounter(t *testing.T) {
	l := New(scriptCluster, Options{})
	wide := &action.PutCharges{Holder: "wide", Name: "pod", Pod: "p1"}
	for index := range 300 {
		wide.Charges = append(wide.Charges, action.Charge{
			Family: action.FamilyDevice, Counter: fmt.Sprint("card", index), Amounts: action.Amounts{{Name: "memory", Value: int64(index + 1)}},
		})
	}
	applyBodies(l, wide)
	for _, index := range []int{0, 150, 99} {
		name := fmt.Sprint("card", index)
		alerts := applyBodies(l,
			&action.PutCounter{Family: action.FamilyDevice, Name: name, Limits: action.Amounts{{Name: "memory", Value: 1000}}},
			&action.PutCharges{Holder: name, Charges: []action.Charge{{Family: action.FamilyDevice, Counter: name, Amounts: action.Amounts{{Name: "memory", Value: 1000}}}}},
		).Alerts
		require.Len(t, alerts, 1)
		require.Equal(t, api.Holder{Holder: "wide", Name: "pod", Charge: int64(index + 1), Version: 1}, alerts[0].Evidence[0].Holders[1])
	}
}

func BenchmarkWideHolders(b *testing.B) {
	for _, addressCount := range []int{1800, 18000} {
		for name, networks := range map[string][2]string{"conflict": {"n", "n"}, "edit": {"a", "z"}} {
			first, second := newAddressHolder("p1", networks[0], addressCount), newAddressHolder("p1", networks[1], addressCount)
			if name == "conflict" {
				second.Holder = "p2"
			}
			b.Run(fmt.Sprint(name, "/", addressCount), func(b *testing.B) {
				for b.Loop() {
					l := New(scriptCluster, Options{})
					applyBodies(l, first, second)
					l.Close()
				}
			})
		}
	}
}

func BenchmarkVolumeHolders(b *testing.B) {
	var bodies []action.Body
	for index := range 20_000 {
		name := fmt.Sprintf("nfs/10.0.0.1/export/team-%d/pvc-%08x", index%300, uint32(index)*2654435761)
		bodies = append(bodies, &action.PutCharges{Holder: fmt.Sprint(index), Charges: []action.Charge{{Family: action.FamilyVolume, Counter: name}}})
	}
	for b.Loop() {
		l := New(scriptCluster, Options{})
		applyBodies(l, bodies...)
		l.Close()
	}
}
