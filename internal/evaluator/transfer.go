package evaluator

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/to-harbor/plimsoll/internal/codec"
	"github.com/to-harbor/plimsoll/internal/kv"
)

const (
	// transferFormat is described in docs/formats/transfer.md.
	transferFormat = "plimsoll-transfer/2"
	// checksumResidue is the CRC-32 of any data that ends in its own little-endian CRC-32.
	checksumResidue = 0x2144df1c
)

// TransferHeader identifies a transfer.
type TransferHeader struct {
	Name       string `json:"name"`
	Generation uint64 `json:"generation"`
}

// Transfer is the state of a sealed cluster, for another cell to import.
type Transfer struct {
	TransferHeader
	// SealCut is the number of the last cut whose result can have verdicts of the cluster.
	SealCut uint64

	store    *kv.Store
	clusters []frozenCluster
}

// ListEpochPrefixes returns the key prefixes of all epochs of the cluster name.
func ListEpochPrefixes(name string) []kv.Key {
	return []kv.Key{kv.OwnerPrefix(name), kv.Key(name + "@")}
}

// PrepareTransfer returns the state of the sealed cluster name, which can be written while later cuts are applied.
func (e *Evaluator) PrepareTransfer(name string) (*Transfer, error) {
	move := e.position.Moves[name]
	if !move.Sealed || move.Dropped {
		return nil, fmt.Errorf("cluster %q is not sealed, or its state was dropped", name)
	}
	clusters, err := freezeClusters(slices.SortedFunc(slices.Values(e.epochs[name]), compareClusterNames))
	return &Transfer{TransferHeader{name, move.Generation}, move.Cut, e.store, clusters}, err
}

// Write writes the transfer, and may be called once. writeVerdicts writes records of which only the last is empty.
func (t *Transfer) Write(output io.Writer, writeVerdicts func(codec.StreamWriter) error) error {
	checksum := crc32.NewIEEE()
	writer, err := codec.NewStreamWriter(io.MultiWriter(output, checksum), transferFormat)
	if err != nil {
		return err
	}
	for _, write := range []func() error{
		func() error { return writer.WriteJSON(t.TransferHeader) },
		func() error { return writeVerdicts(writer) },
		func() error { return writeClusters(writer, t.clusters) },
		func() error { return t.store.Dump(writer, ListEpochPrefixes(t.Name)...) },
		writer.Close,
	} {
		if err := write(); err != nil {
			return err
		}
	}
	return binary.Write(output, binary.LittleEndian, checksum.Sum32())
}

// getChunkPrefix returns a key space that is not that of a valid cluster name.
func (c Command) getChunkPrefix() kv.Key { return kv.OwnerPrefix("#import/" + c.Name) }

func (c Command) getChunkKey(index uint64) kv.Key {
	return c.getChunkPrefix().WithNumber(c.TransferID).WithNumber(index)
}

// StageChunk puts the data of a CommandImportChunk in store.
func (c Command) StageChunk(store *kv.Store) error {
	return store.Write(kv.Entry{Key: c.getChunkKey(c.Index), Value: append([]byte{}, c.Data...)})
}

// DiscardChunks deletes the staged chunks of all transfers of the command's cluster.
func (c Command) DiscardChunks(store *kv.Store) error {
	return store.DeletePrefixes(c.getChunkPrefix())
}

// OpenTransfer verifies the staged transfer of a CommandFinishImport, and returns a reader at its verdicts.
func (c Command) OpenTransfer(store *kv.Store) (reader codec.StreamReader, err error) {
	checksum := crc32.NewIEEE()
	if _, err := io.Copy(checksum, &chunkReader{store: store, command: c}); err != nil {
		return reader, err
	}
	if checksum.Sum32() != checksumResidue {
		return reader, errors.New("the checksum of the transfer does not match")
	}
	if reader, err = codec.NewStreamReader(&chunkReader{store: store, command: c}, transferFormat); err != nil {
		return reader, err
	}
	var header TransferHeader
	if err = reader.ReadJSON(&header); err == nil && header != (TransferHeader{c.Name, c.Generation}) {
		err = fmt.Errorf("the transfer is of cluster %q at generation %d", header.Name, header.Generation)
	}
	return reader, err
}

// chunkReader concatenates the staged chunks of a CommandFinishImport.
type chunkReader struct {
	store     *kv.Store
	command   Command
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
