package chain

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/kv"
)

// WaitingActions is the queue of a chain, for a caller that decides by other rules than Chain. It orders actions by
// version and then by arrival, and has the JSON form of State.Waiting. Unlike a Chain, it deletes its blocks at once.
type WaitingActions struct{ queue }

// Attach makes a zero or decoded queue usable. owner is that of New.
func (w *WaitingActions) Attach(owner string, store *kv.Store) {
	w.store = store
	w.prefix = kv.NewPrefix(owner, tableWaiting)
}

// Push adds arrivals, which are sorted by version and are no parts.
func (w *WaitingActions) Push(arrivals []*action.Action) {
	entries := make([]entry, len(arrivals))
	for index, arrival := range arrivals {
		entries[index] = NewArrival(arrival)
	}
	describeArrivals(entries)
	w.push(entries, 0)
}

// PeekVersion returns the lowest version, or 0 if the queue is empty.
func (w *WaitingActions) PeekVersion() int64 { return w.peekVersion() }

// Peek returns the first action of a queue that is not empty.
func (w *WaitingActions) Peek() (*action.Action, error) {
	first, err := w.peek()
	return first.action, err
}

// Pop is Peek, and removes the action. Release must be called before the next Push or Spill.
func (w *WaitingActions) Pop() (*action.Action, error) {
	first, err := w.pop()
	return first.action, err
}

// Contains reports whether an action with version waits.
func (w *WaitingActions) Contains(version int64) (bool, error) {
	first, err := w.findFirstCopy(version)
	return first.action != nil, err
}

// FindLinked returns the lowest version whose first copy has PrevVersion <= end, or 0 if there is none.
func (w *WaitingActions) FindLinked(end int64) (int64, error) { return w.findLinked(0, end) }

// HasUnspilledUpTo reports whether an action up to version is in memory.
func (w *WaitingActions) HasUnspilledUpTo(version int64) bool {
	return len(w.recent) > 0 && w.recent[0].version <= version
}

// Spill moves the actions to the key-value store.
func (w *WaitingActions) Spill() error {
	if err := w.spill(defaultMergeBytes); err != nil {
		return err
	}
	return w.Release()
}

// Release frees the memory and the blocks of the popped actions.
func (w *WaitingActions) Release() error {
	w.dropPopped()
	if len(w.unusedIDs) == 0 {
		return nil
	}
	return w.store.DeleteSpans(w.takeUnusedBlocks()...)
}
