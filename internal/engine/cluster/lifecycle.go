package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/to-harbor/plimsoll/internal/engine/cluster/clusterpb"
)

// LifecycleKind is a change of a cell's ownership of a cluster. The values are stored.
type LifecycleKind uint32

// The kinds.
const (
	// Fence makes the cluster ignore later actions, so that its state is static. It needs a higher generation.
	Fence LifecycleKind = iota + 1
	// Unfence ends the Fence or the Adopt of the same generation. With a higher one it makes the cluster go on from whatever
	// state it has, as after a cancelled move or a restore.
	Unfence
	// Adopt replaces the state with that of a transfer from another cell, and leaves it fenced. It needs a higher
	// generation, every TransferPart of one valid transfer, and a cluster that is not live.
	Adopt
	// Drop frees the state of a cluster that is fenced at the same generation. The cluster stays fenced.
	Drop
	// Delete forgets a cluster that is not fenced, with its verdicts. It needs the next generation. Only a later epoch
	// can use the name again.
	Delete
)

// Lifecycle is a compare-and-set on the Ownership of a cluster. A repeated or late one has no effect.
type Lifecycle struct {
	Kind LifecycleKind
	// Name has no epoch suffix.
	Name       string
	Generation uint64
}

func (l *Lifecycle) buildMessage() *clusterpb.Lifecycle {
	if l == nil {
		return nil
	}
	return &clusterpb.Lifecycle{Kind: uint32(l.Kind), Name: l.Name, Generation: l.Generation}
}

func readLifecycle(message *clusterpb.Lifecycle) *Lifecycle {
	if message == nil {
		return nil
	}
	return &Lifecycle{Kind: LifecycleKind(message.Kind), Name: message.Name, Generation: message.Generation}
}

// Ownership says whether a cell evaluates a cluster. The zero value says that it does. IsDropped implies IsFenced.
type Ownership struct {
	Generation uint64 `json:"generation,omitempty"`
	IsFenced   bool   `json:"is_fenced,omitempty"`
	IsDropped  bool   `json:"is_dropped,omitempty"`
}

// Apply applies change, and reports whether it took effect.
func (o *Ownership) Apply(change Lifecycle) bool {
	isOwnFence := o.IsFenced && !o.IsDropped && change.Generation == o.Generation
	switch {
	case change.Kind == Fence && change.Generation > o.Generation:
		o.Generation = change.Generation
		o.IsFenced = true
	case change.Kind == Unfence && isOwnFence:
		o.IsFenced = false
	case change.Kind == Unfence && change.Generation > o.Generation:
		*o = Ownership{Generation: change.Generation}
	case change.Kind == Drop && isOwnFence:
		o.IsDropped = true
	case change.Kind == Adopt && change.Generation > o.Generation:
		*o = Ownership{Generation: change.Generation, IsFenced: true}
	case change.Kind == Delete && change.Generation == o.Generation+1 && !o.IsFenced:
		*o = Ownership{Generation: change.Generation}
	default:
		return false
	}
	return true
}

// applyLifecycle reports whether change took effect. After an error the state is unchanged.
func (c *Cluster) applyLifecycle(change Lifecycle) (bool, error) {
	ownership := c.state.Ownership
	if !ownership.Apply(change) {
		return false, nil
	}
	switch change.Kind {
	case Adopt:
		adopted, err := c.readAdopted(change.Generation)
		if diskErr := c.options.Blocks.Err(); diskErr != nil {
			return false, fmt.Errorf("adopt generation %d: %w", change.Generation, diskErr)
		}
		if errors.Is(err, errUnreadablePart) {
			return false, fmt.Errorf("adopt generation %d: %w", change.Generation, err)
		}
		// Any other error follows from the log alone, and so is the same on every node.
		if err != nil {
			c.options.Logger.Error("refused the transfer of a cluster", "cluster", c.name, "generation", change.Generation, "error", err)
			c.replaceStaged(slices.DeleteFunc(slices.Clone(c.state.Staged), func(staged stagedTransfer) bool { return staged.IsComplete }))
			return false, nil
		}
		c.replaceContents(adopted.contents)
	case Drop:
		c.replaceContents(contents{DeletedEpoch: c.DeletedEpoch})
	case Delete:
		c.state.DeletionGeneration = change.Generation
		c.replaceContents(contents{DeletedEpoch: max(c.DeletedEpoch, c.getNewestEpochNumber())})
	}
	c.state.Ownership = ownership
	c.replaceStaged(c.state.Staged.removeThrough(ownership.Generation))
	return true, nil
}

// readAdopted stores the blocks of a transfer in the next key space.
func (c *Cluster) readAdopted(generation uint64) (*Cluster, error) {
	transfer := c.state.Staged.findComplete(generation)
	switch {
	case c.IsLive():
		return nil, errors.New("this cell evaluates the cluster already")
	case transfer == nil:
		return nil, errors.New("no attempt has all its parts")
	}
	reader := &partReader{cluster: c, transfer: transfer}
	adopted, err := readTransfer(reader, c.options, func(name string) (keySpace, error) {
		if name != c.name {
			return keySpace{}, fmt.Errorf("the transfer is of cluster %q", name)
		}
		return c.getKeySpace().getNext(), nil
	})
	if err != nil {
		return nil, cmp.Or(reader.err, err)
	}
	if expected := (Ownership{Generation: generation, IsFenced: true}); adopted.state.Ownership != expected {
		return nil, fmt.Errorf("the transfer has ownership %+v, expected %+v", adopted.state.Ownership, expected)
	}
	adopted.LedgerReport = ledgerReport{}
	return adopted, nil
}

// replaceContents moves to the next key space, because the newest file may still need the blocks of the current one.
func (c *Cluster) replaceContents(replacement contents) {
	c.Close()
	c.contents = replacement
	c.state.KeySpace++
	c.garbage.add(c.getKeySpace().listLowerSpans()...)
}

// GetDeletionGeneration returns the generation of the last Delete that took effect in this cell, or 0.
func (c *Cluster) GetDeletionGeneration() uint64 { return c.state.DeletionGeneration }
