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
}

func (s *PanicSet) contains(step panickedStep) (found bool) {
	if s != nil {
		_, found = s.steps.Load(step)
	}
	return found
}

func (c *Cluster) hasCurrentLedger() bool { return c.ledger != nil && !c.IsLedgerStale }
