package cluster

import (
	"fmt"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/engine/chain"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// NewBlockStore takes over store, which has the blocks of the chains that are passed to Import.
func NewBlockStore(store *kv.Store) *BlockStore {
	return &BlockStore{store: store, deletionCounts: map[string]uint64{}}
}

// Imported is the state of a cluster that was evaluated elsewhere, and has no work left.
type Imported struct {
	Ownership    Ownership
	Clock        time.Time
	HistoryClock AgeClock
	Epochs       []ImportedEpoch
	// LedgerConfigure is what the ledgers were last given.
	LedgerConfigure *Configure
}

// ImportedEpoch is one epoch of Imported.
type ImportedEpoch struct {
	Name string
	// Chain is nil if it was abandoned. Its keys are those of the owner Name.
	Chain    *chain.State
	Reported ChainState
	// Ledger is nil if evaluation has failed. Only that of the newest epoch that has evaluated an action is kept.
	Ledger *ledger.Ledger
}

// Import is New for a cluster that starts from imported. Its first step gives the ledger configure.
func Import(name string, configure *Configure, imported Imported, options Options) (*Cluster, error) {
	c := New(name, configure, options)
	c.state.Ownership = imported.Ownership
	c.state.Clock = imported.Clock
	c.HistoryClock = imported.HistoryClock
	for _, source := range slices.SortedFunc(slices.Values(imported.Epochs), func(a, b ImportedEpoch) int { return compareEpochs(a.Name, b.Name) }) {
		if source.Reported.End > 0 {
			c.ledger = source.Ledger
			c.LedgerEpoch = source.Name
			c.LedgerConfigure = imported.LedgerConfigure
		}
		e := &epoch{Name: source.Name, HasGap: source.Reported.Gap, Reported: source.Reported}
		if source.Reported.End > 0 && source.Ledger != nil {
			e.Coverage.startFromImport(source.Ledger.Coverage())
		}
		c.epochs = append(c.epochs, e)
		if source.Chain == nil {
			continue
		}
		e.chain = chain.New(c.getKeySpace().getOwner(e), options.Blocks.store, *source.Chain)
		if err := e.chain.RebuildFromStore(); err != nil {
			return nil, fmt.Errorf("import cluster %s: %w", e.Name, err)
		}
	}
	return c, nil
}
