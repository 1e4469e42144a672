package checkpoint

import (
	"slices"
	"time"
)

// historyCheckpointCount is about the number of checkpoints that span the history.
const historyCheckpointCount = 3

// History limits the older checkpoints that a node keeps, together with the logs since the oldest of them. They let
// it export a past window, and fall back if the newest checkpoint is damaged. The zero value keeps none.
type History struct {
	Age   time.Duration
	Bytes int64
}

// SelectExpired returns those of checkpoints, which are sorted oldest first, that are not worth keeping.
// It never returns the newest.
func (h History) SelectExpired(checkpoints []*Checkpoint) (expired []*Checkpoint) {
	if len(checkpoints) == 0 {
		return nil
	}
	newest, older := checkpoints[len(checkpoints)-1], checkpoints[:len(checkpoints)-1]
	var candidates []*Checkpoint
	for index, candidate := range older {
		isSpaced := len(candidates) == 0 || index == len(older)-1 || h.areSpaced(candidates[len(candidates)-1], candidate)
		// A checkpoint is needed for as long as its successor is younger than the age limit.
		isNeeded := newest.CreatedAt.Sub(checkpoints[index+1].CreatedAt) < h.Age
		if isSpaced && isNeeded && newest.Covers(candidate.ListIndexes()) {
			candidates = append(candidates, candidate)
		} else {
			expired = append(expired, candidate)
		}
	}
	var checkpointBytes int64
	successor := newest
	for _, candidate := range slices.Backward(candidates) {
		checkpointBytes, successor = checkpointBytes+candidate.countBytesNotIn(&successor.Manifest), candidate
		if checkpointBytes+newest.Volume.LogBytes-candidate.Volume.LogBytes > h.Bytes {
			expired = append(expired, candidate)
		}
	}
	return expired
}

// CanStartExport reports whether an export can replay the logs from the checkpoint.
func (m *Manifest) CanStartExport() bool { return !m.IsLegacy() && !m.IsPartial() }

func (h History) areSpaced(earlier, later *Checkpoint) bool {
	if !earlier.CanStartExport() && later.CanStartExport() {
		return true
	}
	_, unsharedBytes := earlier.CountBytes()
	return later.CreatedAt.Sub(earlier.CreatedAt) >= h.Age/historyCheckpointCount ||
		unsharedBytes+later.Volume.LogBytes-earlier.Volume.LogBytes >= h.Bytes/historyCheckpointCount
}
