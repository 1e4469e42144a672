package cluster

import (
	"errors"
	"sync"
)

// ErrLedgerPanicked reports a step that has left the ledger half changed. The caller loads the cluster again and
// replays its input. That step then leaves the ledger as it was, with its frozen charges.
var ErrLedgerPanicked = errors.New("the ledger panicked, and a replay skips that step")

// PanicSet has the steps on which a ledger has panicked. The zero value is ready, and safe for concurrent use.
type PanicSet struct{ steps sync.Map }

type panickedStep struct {
	epoch string
	from  Position
	// isUpdate selects the change of the configuration and the clock, which precedes the actions of the step.
	isUpdate bool
}

func (s *PanicSet) contains(step panickedStep) (found bool) {
	if s != nil {
		_, found = s.steps.Load(step)
	}
	return found
}

// discardLedger frees the ledger that step has left half changed, and returns ErrLedgerPanicked if a replay can restore it.
func (c *Cluster) discardLedger(step panickedStep) error {
	c.Close()
	c.IsLedgerLost = true
	if c.options.Panics == nil {
		return nil
	}
	c.options.Panics.steps.Store(step, true)
	return ErrLedgerPanicked
}

func (c *Cluster) hasCurrentLedger() bool { return c.ledger != nil && !c.IsLedgerStale }
