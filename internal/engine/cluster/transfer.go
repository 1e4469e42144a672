package cluster

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/base/kv"
)

// transferFormat is described in docs/internals/formats/cluster.md.
const transferFormat = "plimsoll-cluster-transfer/1"

// WriteTransfer writes the cluster's file with its blocks, for another cell. It fails if a checkpoint deletes
// blocks of the cluster meanwhile; the caller then freezes the cluster again.
func (f *Frozen) WriteTransfer(output io.Writer) error {
	writer, err := codec.NewStreamWriter(output, transferFormat)
	if err != nil {
		return err
	}
	if err := f.writeRecords(writer); err != nil {
		return err
	}
	for _, stored := range f.state.Epochs {
		owner := keySpace{f.Name, f.state.Log.KeySpace}.getOwner(&stored.epoch)
		if err := f.blocks.store.Dump(writer, kv.OwnerPrefix(owner)); err != nil {
			return err
		}
	}
	if f.blocks.getDeletionCount(f.Name) != f.deletionCount {
		return fmt.Errorf("blocks of cluster %s were deleted during its transfer", f.Name)
	}
	// The last record tells a reader that the check above has passed.
	if err := writer.WriteRecord(nil); err != nil {
		return err
	}
	return writer.Close()
}

// readTransfer stores the blocks in the key space that selectKeySpace returns for the cluster's name.
func readTransfer(input io.Reader, options Options, selectKeySpace func(name string) (keySpace, error)) (*Cluster, error) {
	reader, err := codec.NewStreamReader(input, transferFormat)
	if err != nil {
		return nil, err
	}
	c, stored, err := readRecords(reader, options)
	if err != nil {
		return nil, err
	}
	source := c.getKeySpace()
	target, err := selectKeySpace(c.name)
	if err != nil {
		return nil, err
	}
	c.state.KeySpace = target.number
	if err := options.Blocks.deleteSpans(c.name, []kv.Span{target.getSpanOnwards()}); err != nil {
		return nil, err
	}
	for _, e := range stored.Epochs {
		sourcePrefix, targetPrefix := kv.OwnerPrefix(source.getOwner(&e.epoch)), kv.OwnerPrefix(target.getOwner(&e.epoch))
		if err := c.readBlocks(reader, stored.Garbage, sourcePrefix, targetPrefix); err != nil {
			return nil, fmt.Errorf("load blocks of cluster %s: %w", e.Name, err)
		}
	}
	if _, err := reader.ReadRecord(); err != nil {
		return nil, err
	}
	return c, c.attachEpochs(stored.Epochs)
}

// readBlocks copies the blocks of one epoch, less those in garbage.
func (c *Cluster) readBlocks(reader codec.StreamReader, garbage []kv.Span, sourcePrefix, targetPrefix kv.Key) error {
	translateKey := func(key kv.Key) (kv.Key, bool) {
		suffix, found := bytes.CutPrefix(key, sourcePrefix)
		return slices.Concat(targetPrefix, suffix), found
	}
	store := c.options.Blocks.store
	err := kv.ReadEntries(reader, func(entry kv.Entry) error {
		key, found := translateKey(entry.Key)
		if !found {
			return fmt.Errorf("key %.100q lacks the prefix %q", entry.Key, sourcePrefix)
		}
		return store.Write(kv.Entry{Key: key, Value: entry.Value})
	})
	if err != nil {
		return err
	}
	var unused []kv.Span
	for _, span := range garbage {
		start, hasStart := translateKey(span.Start)
		end, hasEnd := translateKey(span.End)
		if hasStart && span.End == nil {
			unused = append(unused, kv.Span{Start: start})
		} else if hasStart && hasEnd {
			unused = append(unused, kv.Span{Start: start, End: end})
		}
	}
	return store.DeleteSpans(unused...)
}
