package cluster

import (
	"errors"

	"github.com/to-harbor/plimsoll/internal/base/kv"
)

// StoredBlocks refers to the blocks that a transfer of a cluster includes, such as waiting actions and digests.
// Any goroutine may use it.
type StoredBlocks struct {
	store    *kv.Store
	prefixes []kv.Key
}

// GetStoredBlocks returns the blocks of all epochs. It does not read the store.
func (c *Cluster) GetStoredBlocks() StoredBlocks {
	blocks := StoredBlocks{store: c.options.Blocks.store}
	for _, e := range c.epochs {
		blocks.prefixes = append(blocks.prefixes, kv.OwnerPrefix(c.getKeySpace().getOwner(e)))
	}
	return blocks
}

// ExceedsSize reports whether the blocks take more than limitBytes. It reads them up to that size.
func (b StoredBlocks) ExceedsSize(limitBytes int64) (bool, error) {
	errExceeded := errors.New("the blocks exceed limitBytes")
	for _, prefix := range b.prefixes {
		err := b.store.Scan(prefix, prefix.PrefixEnd(), func(entry kv.Entry) error {
			if limitBytes -= int64(len(entry.Value)); limitBytes < 0 {
				return errExceeded
			}
			return nil
		})
		if errors.Is(err, errExceeded) {
			return true, nil
		}
		if err != nil {
			return false, err
		}
	}
	return false, nil
}
