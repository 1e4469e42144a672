package incident

import "slices"

// HasDataLoss reports whether the DataLoss with id is recorded.
func (t *Tracker) HasDataLoss(id uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Contains(t.state.DataLossIDs, id)
}
