package cluster

import (
	"fmt"
	"io"
	"reflect"
	"slices"

	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/engine/chain"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// fileFormat is described in docs/internals/formats/cluster.md.
const fileFormat = "plimsoll-cluster/1"

// Header is the start of a cluster's file.
type Header struct {
	Name     string   `json:"name"`
	Position Position `json:"position"`
	// AddedIndex is the log index through which the file has all input, evaluated or pending.
	AddedIndex uint64 `json:"added_index"`
	// Generation and IsFenced are those of the cluster's Ownership.
	Generation uint64 `json:"generation,omitempty"`
	IsFenced   bool   `json:"is_fenced,omitempty"`
	// ChainEnds has the end of each epoch's chain, by the name with the epoch suffix.
	ChainEnds map[string]int64 `json:"chain_ends"`
	// HighestVersions has ChainState.Highest of each epoch in which it is above the end.
	HighestVersions map[string]int64 `json:"highest_versions,omitempty"`
}

// storedState is the second record of a file.
type storedState struct {
	Log       logState      `json:"log"`
	Contents  contents      `json:"contents"`
	Epochs    []storedEpoch `json:"epochs"`
	HasLedger bool          `json:"has_ledger"`
	// HasPackedEvaluation says that the next record is the Evaluation of Log.Configure. SharesConfigure says that
	// Contents.LedgerConfigure is left out, because it is the same.
	HasPackedEvaluation bool `json:"has_packed_evaluation,omitempty"`
	SharesConfigure     bool `json:"shares_configure,omitempty"`
	// PendingIndexes has the log index of each input that is not started.
	PendingIndexes []uint64 `json:"pending_indexes,omitempty"`
	// Garbage has the blocks that were still stored for the sake of an earlier file.
	Garbage []kv.Span `json:"garbage,omitempty"`
}

type storedEpoch struct {
	epoch
	Chain *chain.State `json:"chain"`
}

// Frozen is the state of a Cluster between two steps. It may be used on any goroutine, while the cluster goes on.
type Frozen struct {
	Header
	state   storedState
	pending []*Input
	ledger  *ledger.Frozen

	blocks       *BlockStore
	garbage      *garbageList
	garbageCount int
	// deletionCount is that of the BlockStore at the time of Freeze.
	deletionCount uint64
}

// Freeze returns the current state with the pending input. After an error the cluster must be loaded again.
func (c *Cluster) Freeze() (*Frozen, error) {
	frozen := &Frozen{
		Header: Header{
			Name: c.name, Position: c.state.Position, AddedIndex: c.state.AddedIndex, Generation: c.state.Ownership.Generation,
			IsFenced: c.state.Ownership.IsFenced, ChainEnds: map[string]int64{}, HighestVersions: map[string]int64{},
		},
		state:  storedState{Log: c.state, Contents: c.contents, HasLedger: c.ledger != nil},
		blocks: c.options.Blocks, garbage: c.garbage, deletionCount: c.options.Blocks.getDeletionCount(c.name),
	}
	frozen.state.Contents.epochs = nil
	frozen.state.Contents.ledger = nil
	for _, e := range c.epochs {
		stored, err := c.freezeEpoch(e)
		if err != nil {
			return nil, fmt.Errorf("freeze cluster %s: %w", e.Name, err)
		}
		frozen.ChainEnds[e.Name] = e.Reported.End
		if e.Reported.Highest > e.Reported.End {
			frozen.HighestVersions[e.Name] = e.Reported.Highest
		}
		frozen.state.Epochs = append(frozen.state.Epochs, stored)
	}
	for _, input := range c.queue {
		frozen.state.PendingIndexes = append(frozen.state.PendingIndexes, input.index)
		frozen.pending = append(frozen.pending, new(input.Input))
	}
	frozen.state.Garbage, frozen.garbageCount = c.garbage.list()
	if c.ledger != nil {
		frozen.ledger = c.ledger.Freeze()
	}
	return frozen, nil
}

func (c *Cluster) freezeEpoch(e *epoch) (storedEpoch, error) {
	stored := storedEpoch{epoch: *e}
	stored.chain = nil
	stored.pinned = pinnedInput{}
	if e.chain == nil {
		return stored, nil
	}
	state, err := e.chain.Freeze()
	stored.Chain = &state
	if err == nil {
		e.pinned.releaseAll()
	}
	c.garbage.add(e.chain.TakeGarbage()...)
	return stored, err
}

// ReleaseBlocks deletes the blocks that only earlier files of the cluster need. It must not be called before this file
// is in a durable checkpoint, or after the cluster was loaded again.
func (f *Frozen) ReleaseBlocks() error {
	return f.blocks.deleteSpans(f.Name, f.garbage.take(f.garbageCount))
}

// Discard releases the view of the ledger, unless it is written already. No write may run or follow.
func (f *Frozen) Discard() {
	if f.ledger != nil {
		f.ledger.Discard()
	}
}

// WriteTo writes the cluster's file. Only one call of WriteTo or WriteTransfer is allowed.
func (f *Frozen) WriteTo(output io.Writer) (int64, error) {
	counter := &countingWriter{output: output}
	writer, err := codec.NewStreamWriter(counter, fileFormat)
	if err == nil {
		err = f.writeRecords(writer)
	}
	if err == nil {
		err = writer.Close()
	}
	return counter.count, err
}

type countingWriter struct {
	output io.Writer
	count  int64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	count, err := w.output.Write(data)
	w.count += int64(count)
	return count, err
}

func (f *Frozen) writeRecords(writer codec.StreamWriter) error {
	if err := writer.WriteJSON(&f.Header); err != nil {
		return err
	}
	if err := writeState(writer, f.state); err != nil {
		return err
	}
	if err := f.state.Log.Staged.writeParts(writer); err != nil {
		return err
	}
	for _, input := range f.pending {
		if err := writer.WriteRecord(input.Encode()); err != nil {
			return err
		}
	}
	if f.ledger == nil {
		return nil
	}
	return writer.WriteChunks(f.ledger)
}

// ReadHeader reads only the start of a cluster's file.
func ReadHeader(input io.Reader) (header Header, err error) {
	reader, err := codec.NewStreamReader(input, fileFormat)
	if err == nil {
		err = reader.ReadJSON(&header)
	}
	return header, err
}

// Load restores a cluster from its file. options.Blocks may be newer than the file, and loses all blocks of the
// cluster that the file does not need. So the file must be the newest durable one, unless the store is a private copy.
func Load(input io.Reader, options Options) (*Cluster, error) {
	decoded, err := Decode(input, options)
	if err != nil {
		return nil, err
	}
	return decoded.Attach(options.Blocks)
}

// Unattached is a decoded file of a cluster that has no block store yet.
type Unattached struct {
	cluster *Cluster
	stored  *storedState
}

// Decode is the part of Load that takes the time. It does not use options.Blocks.
func Decode(input io.Reader, options Options) (*Unattached, error) {
	reader, err := codec.NewStreamReader(input, fileFormat)
	if err != nil {
		return nil, err
	}
	c, stored, err := readRecords(reader, options)
	if err != nil {
		return nil, err
	}
	return &Unattached{c, stored}, nil
}

// Attach is the rest of Load, and may be called once.
func (u *Unattached) Attach(blocks *BlockStore) (*Cluster, error) {
	c := u.cluster
	c.options.Blocks = blocks
	unused := c.getKeySpace().listSpansExcept(u.stored.Epochs, c.state.Staged)
	if err := blocks.deleteSpans(c.name, slices.Concat(u.stored.Garbage, unused)); err != nil {
		return nil, err
	}
	return c, c.attachEpochs(u.stored.Epochs)
}

// readRecords returns a cluster whose epochs are not attached yet.
func readRecords(reader codec.StreamReader, options Options) (*Cluster, *storedState, error) {
	var header Header
	if err := reader.ReadJSON(&header); err != nil {
		return nil, nil, err
	}
	c, stored := New(header.Name, nil, options), new(storedState)
	if err := c.readState(reader, stored); err != nil {
		return nil, nil, fmt.Errorf("load cluster %s: %w", c.name, err)
	}
	return c, stored, nil
}

func (c *Cluster) readState(reader codec.StreamReader, stored *storedState) error {
	if err := readStoredState(reader, stored); err != nil {
		return err
	}
	if err := stored.Log.Staged.readParts(reader); err != nil {
		return err
	}
	c.isLoaded = true
	c.state = stored.Log
	c.contents = stored.Contents
	if reflect.DeepEqual(c.LedgerConfigure, c.state.Configure) {
		c.LedgerConfigure = c.state.Configure
	}
	for _, index := range stored.PendingIndexes {
		input, err := readPendingInput(reader)
		if err != nil {
			return err
		}
		c.queue = append(c.queue, indexedInput{index: index, DecodedInput: input})
	}
	if !stored.HasLedger {
		return nil
	}
	return reader.ReadChunks(c.loadLedger)
}

func (c *Cluster) loadLedger(encoded io.Reader) (err error) {
	if c.ledger, err = ledger.Load(encoded, c.LedgerEpoch, c.options.Ledger); err == nil {
		c.ledger.SetLimit(c.computeLedgerLimit(c.LedgerConfigure))
		c.LedgerConfigure.ApplyTo(c.ledger)
		c.compacted = c.measureLedger()
	}
	return err
}

func readPendingInput(reader codec.StreamReader) (*DecodedInput, error) {
	record, err := reader.ReadRecord()
	if err != nil {
		return nil, err
	}
	input, err := ParseInput(record)
	if err != nil {
		return nil, err
	}
	return input.Decode()
}

// attachEpochs connects the stored epochs with their blocks in the current key space.
func (c *Cluster) attachEpochs(epochs []storedEpoch) error {
	for _, stored := range epochs {
		e := new(stored.epoch)
		c.epochs = append(c.epochs, e)
		if stored.Chain == nil {
			continue
		}
		e.chain = chain.New(c.getKeySpace().getOwner(e), c.options.Blocks.store, *stored.Chain)
		if err := e.chain.DeleteNewerBlocks(); err != nil {
			return err
		}
	}
	return nil
}
