package legacy

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/base/kv"
)

const (
	transferFormat = "plimsoll-transfer/2"
	// checksumResidue is the CRC-32 of any data that ends in its own little-endian CRC-32.
	checksumResidue = 0x2144df1c
)

// MoveState says where a cluster is in its moves between cells. It is zero for one that has never moved.
type MoveState struct {
	// Generation is that of the last seal or import that took effect.
	Generation uint64 `json:"generation"`
	Sealed     bool   `json:"sealed"`
	Dropped    bool   `json:"dropped"`
}

// MoveKind is a step of moving a cluster between cells.
type MoveKind uint8

// The steps.
const (
	MoveSeal         MoveKind = iota + 1 // the source drops every later action of the cluster
	MoveImportChunk                      // the target stages Data as chunk Index of a transfer
	MoveFinishImport                     // the target replaces the cluster with the first Index chunks
	MoveDrop                             // the source frees the chains and ledgers
)

// MoveCommand is the payload of a CommandMove.
type MoveCommand struct {
	Kind MoveKind
	// Name has no epoch.
	Name       string
	Generation uint64
	TransferID uint64
	Index      uint64
	Data       []byte
}

func (c MoveCommand) appendBinary(buffer []byte) []byte {
	buffer = codec.AppendUints(buffer, uint64(c.Kind), c.Generation, c.TransferID, c.Index)
	return codec.AppendBytes(codec.AppendBytes(buffer, c.Name), c.Data)
}

func readMoveCommand(decoder *codec.Decoder) MoveCommand {
	return MoveCommand{
		Kind: MoveKind(decoder.ReadUint()), Generation: decoder.ReadUint(), TransferID: decoder.ReadUint(), Index: decoder.ReadUint(),
		Name: string(decoder.ReadBytes()), Data: decoder.ReadBytes(),
	}
}

// ListEpochPrefixes returns the key prefixes of all epochs of the cluster name.
func ListEpochPrefixes(name string) []kv.Key {
	return []kv.Key{kv.OwnerPrefix(name), kv.Key(name + "@")}
}

// applyMoveCommand ignores an invalid command, as release 0.1.0 did, and returns only storage errors.
func (e *Evaluator) applyMoveCommand(encoded []byte) error {
	decoder := codec.NewDecoder(encoded)
	command := readMoveCommand(decoder)
	switch move := e.Moves[command.Name]; {
	case cmp.Or(decoder.Finish(), action.ValidateCluster(command.Name)) != nil:
	case command.Kind == MoveDrop && move.Sealed && command.Generation == move.Generation:
		return e.dropEpochs(command.Name)
	case command.Generation <= move.Generation:
	case command.Kind == MoveSeal:
		e.Moves[command.Name] = MoveState{Generation: command.Generation, Sealed: true, Dropped: move.Dropped}
		e.scheduleEpochs(command.Name)
	case command.Kind == MoveImportChunk:
		e.imports = append(e.imports, command)
		return command.StageChunk(e.Store)
	case command.Kind == MoveFinishImport:
		return e.finishImport(command)
	}
	return nil
}

// dropEpochs frees the state of a cluster that is sealed or unknown.
func (e *Evaluator) dropEpochs(name string) error {
	if move := e.Moves[name]; move.Sealed {
		move.Dropped = true
		e.Moves[name] = move
	}
	for _, epoch := range e.Epochs[name] {
		epoch.Chain = nil
		epoch.Ledger = nil
	}
	return e.Store.DeletePrefixes(ListEpochPrefixes(name)...)
}

func (e *Evaluator) finishImport(command MoveCommand) error {
	imported, err := e.readTransfer(command)
	if err != nil {
		e.logger.Warn("ignoring an import", "cluster", command.Name, "generation", command.Generation, "error", err)
		return e.Store.Err()
	}
	for _, replaced := range e.Epochs[command.Name] {
		delete(e.byName, replaced.Name)
		delete(e.scheduled, replaced.Name)
	}
	delete(e.Epochs, command.Name)
	e.Moves[command.Name] = MoveState{Generation: command.Generation}
	for _, epoch := range imported {
		if epoch.Chain != nil {
			epoch.Chain.ForgetCutNumbers()
		}
		e.addEpoch(epoch)
	}
	e.imports = append(e.imports, command)
	return command.DiscardChunks(e.Store)
}

func (e *Evaluator) readTransfer(command MoveCommand) ([]*Epoch, error) {
	if len(e.Epochs[command.Name]) > 0 && !e.Moves[command.Name].Sealed {
		return nil, errors.New("this cell already evaluates the cluster")
	}
	reader, err := command.OpenTransfer(e.Store)
	if err != nil {
		return nil, err
	}
	if _, err := readRecords(reader); err != nil { // the verdicts
		return nil, err
	}
	imported, err := e.readEpochs(reader)
	if err != nil {
		return nil, err
	}
	if err := e.dropEpochs(command.Name); err != nil {
		return nil, err
	}
	if _, err := e.Store.Load(reader, ListEpochPrefixes(command.Name)...); err != nil {
		return nil, errors.Join(err, e.dropEpochs(command.Name))
	}
	return imported, nil
}

// ChunkPrefix starts the keys of all staged chunks.
const ChunkPrefix = "#import/"

func (c MoveCommand) getChunkPrefix() kv.Key { return kv.OwnerPrefix(ChunkPrefix + c.Name) }

func (c MoveCommand) getChunkKey(index uint64) kv.Key {
	return c.getChunkPrefix().WithNumber(c.TransferID).WithNumber(index)
}

// StageChunk puts the data of a MoveImportChunk in store.
func (c MoveCommand) StageChunk(store *kv.Store) error {
	return store.Write(kv.Entry{Key: c.getChunkKey(c.Index), Value: append([]byte{}, c.Data...)})
}

// DiscardChunks deletes the staged chunks of all transfers of the command's cluster.
func (c MoveCommand) DiscardChunks(store *kv.Store) error {
	return store.DeletePrefixes(c.getChunkPrefix())
}

// OpenTransfer verifies the staged transfer of a MoveFinishImport, and returns a reader at its verdicts.
func (c MoveCommand) OpenTransfer(store *kv.Store) (reader codec.StreamReader, err error) {
	checksum := crc32.NewIEEE()
	if _, err := io.Copy(checksum, &chunkReader{store: store, command: c}); err != nil {
		return reader, err
	}
	if checksum.Sum32() != checksumResidue {
		return reader, errors.New("the checksum of the transfer does not match")
	}
	reader, err = codec.NewStreamReader(&chunkReader{store: store, command: c}, transferFormat)
	if err != nil {
		return reader, err
	}
	var header struct {
		Name       string `json:"name"`
		Generation uint64 `json:"generation"`
	}
	if err := reader.ReadJSON(&header); err != nil {
		return reader, err
	}
	if header.Name != c.Name || header.Generation != c.Generation {
		return reader, fmt.Errorf("the transfer is of cluster %q at generation %d", header.Name, header.Generation)
	}
	return reader, nil
}

// chunkReader concatenates the staged chunks of a MoveFinishImport.
type chunkReader struct {
	store     *kv.Store
	command   MoveCommand
	nextIndex uint64
	chunk     bytes.Reader
}

func (r *chunkReader) Read(buffer []byte) (int, error) {
	for ; r.chunk.Len() == 0 && r.nextIndex < r.command.Index; r.nextIndex++ {
		data, err := r.store.Get(r.command.getChunkKey(r.nextIndex))
		if err != nil {
			return 0, err
		}
		if data == nil {
			return 0, fmt.Errorf("chunk %d of %d is missing", r.nextIndex, r.command.Index)
		}
		r.chunk.Reset(data)
	}
	return r.chunk.Read(buffer)
}
