package cluster

import (
	"cmp"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/chain"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// noLedgerLimit is beyond any memory, and leaves room for sums.
const noLedgerLimit = 1 << 62

// getLedgerLimit returns the size above which the ledger stops.
func (c *Cluster) getLedgerLimit() int64 { return c.computeLedgerLimit(c.state.Configure) }

func (c *Cluster) computeLedgerLimit(configure *Configure) int64 {
	return min(cmp.Or(configure.MaxLedgerBytes, noLedgerLimit), cmp.Or(c.LedgerBudget, noLedgerLimit))
}

func (c *Cluster) isLedgerOverLimit() bool { return c.countLedgerBytes() > c.getLedgerLimit() }

// sizeGuard is the chain.Guard of one step. A ledger stops between two steps, so the guard holds back only what can
// add much more than the input of a step: actions in parts, and new parents of named counters.
type sizeGuard struct {
	// ledger may be nil.
	ledger     *ledger.Ledger
	limitBytes int64
	// freeBytes is what the step's further actions may add through new parents.
	freeBytes int64
}

func (c *Cluster) newSizeGuard() *sizeGuard {
	limitBytes := c.getLedgerLimit()
	return &sizeGuard{ledger: c.ledger, limitBytes: limitBytes, freeBytes: max(limitBytes-c.countLedgerBytes(), 0)}
}

func (g *sizeGuard) AdmitAction(next *action.Action) bool {
	if g.ledger != nil {
		g.freeBytes -= g.ledger.EstimateRelinkGrowth(next)
	}
	return g.freeBytes >= 0
}

func (g *sizeGuard) AdmitAssembly(next *chain.Assembly) bool {
	growthBytes := next.Growth.CountBytes()
	if next.IsTransaction && next.Growth.HasDefinitions && g.ledger != nil {
		growthBytes += g.ledger.EstimateMaxRelinkGrowth()
	}
	return growthBytes <= EstimateRestatement(g.limitBytes)
}
