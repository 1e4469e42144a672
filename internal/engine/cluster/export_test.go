package cluster

import (
	"io"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/kv"
)

// ListKeys returns every key of the store.
func (b *BlockStore) ListKeys() (keys []string, err error) {
	err = b.store.Scan(kv.Key{0}, kv.Key{0xff}, func(entry kv.Entry) error {
		keys = append(keys, string(entry.Key))
		return nil
	})
	return keys, err
}

// ComputeDigest returns the digest of the step that result describes.
func ComputeDigest(result *Result) uint64 { return new(digestInput).computeDigest(result) }

// LoadTransfer restores a cluster from a transfer without an adoption. keySpaceNumber must be above that of every file
// of the cluster on this node.
func LoadTransfer(input io.Reader, options Options, keySpaceNumber uint64) (*Cluster, error) {
	c, err := readTransfer(input, options, func(name string) (keySpace, error) { return keySpace{name, keySpaceNumber}, nil })
	if err != nil {
		return nil, err
	}
	c.garbage.add(c.getKeySpace().listLowerSpans()...)
	return c, nil
}

// GetFirstAction returns the first action of the first batch.
func (d *DecodedInput) GetFirstAction() *action.Action { return d.decoded[0].arrivals[0].GetAction() }
