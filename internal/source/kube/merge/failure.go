package merge

import "github.com/to-harbor/plimsoll/internal/source/kube/commit"

// AddFailure implements commit.Receiver.
func (m *Merger) AddFailure(kind *commit.Kind, failure error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.queues[kind].failure = failure
	m.advanceClearRevisions()
}

// getBlockingFailure returns the failure of a kind if only failed kinds can have the next revision. No other kind gives an action
// there, so the snapshot that states the failure can have that version.
func (m *Merger) getBlockingFailure() (failure error) {
	for _, q := range m.queues {
		switch {
		case q.clearRevision > m.releasedRevision:
		case q.failure == nil:
			return nil
		default:
			failure = q.failure
		}
	}
	return failure
}
