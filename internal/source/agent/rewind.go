package agent

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

const (
	// maxRecentCursors, one for each statusInterval, exceed the history that a store keeps.
	maxRecentCursors = 900
	// rewindPollCount is the number of consecutive statuses with the same gap after which actions are sent again, which is harmless
	// if none was lost. A snapshot costs a lost window, and the status shows a gap while a large one is evaluated, so it waits longer.
	rewindPollCount   = 3
	snapshotPollCount = 60
)

var errActionsLost = errors.New("the cell lacks actions that it acknowledged")

// deliveryHistory finds the cursor from which to send again if the cell loses acknowledged actions and keeps the lease, as
// after a restore from a recent backup or a forced recovery. It is safe for concurrent use.
type deliveryHistory struct {
	mutex sync.Mutex
	// cursors were acknowledged since the newest snapshot began, the oldest first.
	cursors    []cursor
	recordedAt time.Time
	// gapCount is the number of consecutive statuses with a gap after gapVersion.
	gapCount   int
	gapVersion int64
	// evaluated is that of the newest status.
	evaluated api.ClusterStatus
}

func (h *deliveryHistory) recordCursor(acknowledged cursor) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if acknowledged.Fingerprint == 0 {
		h.cursors = nil
	} else if len(h.cursors) == 0 || time.Since(h.recordedAt) >= statusInterval {
		h.cursors, h.recordedAt = append(h.cursors[max(0, len(h.cursors)+1-maxRecentCursors):], acknowledged), time.Now()
	}
}

// verifyStatus returns errActionsLost if the cell keeps waiting for an action at or before acknowledged, which must have been
// read before status. The agent sends in order, so that action will not arrive.
func (h *deliveryHistory) verifyStatus(status *epochStatus, acknowledged cursor) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	isMissing := status.Reason == api.ReasonGap && status.Cluster == acknowledged.Cluster &&
		acknowledged.Fingerprint != 0 && status.CheckedVersion < acknowledged.Version
	if !isMissing || status.CheckedVersion != h.gapVersion {
		h.gapCount, h.gapVersion = 0, status.CheckedVersion
	}
	if h.evaluated = status.evaluated; isMissing {
		h.gapCount++
	}
	canRewind := len(h.cursors) > 0 && h.cursors[0].Version <= h.gapVersion
	if canRewind && h.gapCount >= rewindPollCount || h.gapCount >= snapshotPollCount {
		return errActionsLost
	}
	return nil
}

// rewindCursor returns the newest cursor before the gap, or else one that demands a snapshot. restored is lease.restoredCursor.
func (h *deliveryHistory) rewindCursor(current cursor, restored *cursor) cursor {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, earlier := range slices.Backward(h.cursors) {
		if earlier.Version <= h.gapVersion {
			return earlier
		}
	}
	if restored != nil && h.evaluated.CheckedVersion > 0 {
		return newReplayCursor(current.Cluster, *restored, restored.findReplayRevision(&h.evaluated))
	}
	current.Fingerprint, current.SnapshotFingerprint = 0, 0
	return current
}
