//go:build kubernetes

package kubernetes

import (
	"fmt"
	"strconv"
	"sync"

	"github.com/stretchr/testify/require"
	resourcev1 "k8s.io/api/resource/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/tools/cache"
	watchtools "k8s.io/client-go/tools/watch"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

// claimHistory records the API server's ResourceClaim events with none of the agent's code.
type claimHistory struct {
	mutex  sync.Mutex
	events []watch.Event
}

func (e *environment) recordClaimHistory() *claimHistory {
	watcher, err := watchtools.NewRetryWatcherWithContext(e.t.Context(), strconv.FormatInt(e.Etcd.ReadRevision(), 10),
		&cache.ListWatch{WatchFuncWithContext: e.Client.ResourceV1().ResourceClaims("").Watch})
	require.NoError(e.t, err)
	history := &claimHistory{}
	go func() {
		for event := range watcher.ResultChan() {
			history.mutex.Lock()
			history.events = append(history.events, event)
			history.mutex.Unlock()
		}
	}()
	return history
}

// requireDoubleAllocation checks in history that alert is right: at its version, a claim got a
// device that another claim had.
func (e *environment) requireDoubleAllocation(history *claimHistory, alert api.Alert) {
	require.Equal(e.t, []api.Rule{api.RuleDeviceConflict}, alert.Rules, "%+v", alert)
	var holderCount int
	controlplane.WaitForSuccess(e.t, func() (err error) {
		holderCount, err = history.countHolders(alert.Version)
		return err
	})
	require.Greater(e.t, holderCount, 1, "the history does not confirm %+v", alert)
	e.t.Logf("confirmed a double allocation: %s %s", alert.ID, alert.Summary)
}

// countHolders returns the number of claims that, at version, have the device of the claim written at version.
func (h *claimHistory) countHolders(version int64) (count int, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	devices := map[types.UID]string{}
	for _, event := range h.events {
		claim, isClaim := event.Object.(*resourcev1.ResourceClaim)
		if !isClaim {
			return 0, fmt.Errorf("the watch of claims failed: %v", event.Object)
		}
		delete(devices, claim.UID)
		if allocation := claim.Status.Allocation; allocation != nil && event.Type != watch.Deleted {
			devices[claim.UID] = allocation.Devices.Results[0].Pool + "/" + allocation.Devices.Results[0].Device
		}
		if claim.ResourceVersion != strconv.FormatInt(version, 10) {
			continue
		}
		for _, device := range devices {
			if device == devices[claim.UID] {
				count++
			}
		}
		return count, nil
	}
	return 0, fmt.Errorf("no claim event has version %d", version)
}
