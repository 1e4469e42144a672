package format

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
)

// Writer writes records. It keeps the first error for Finish.
type Writer struct {
	output io.Writer
	// chunk starts with the space for its length.
	chunk []byte
	// definitions holds the encoded actions of the next TagDefinitions record.
	definitions []byte
	byteCount   int64
	err         error
}

// NewWriter starts a checkpoint.
func NewWriter(output io.Writer) *Writer {
	w := &Writer{output: output, chunk: make([]byte, chunkHeaderBytes, 4096)}
	w.write(binary.LittleEndian.AppendUint32([]byte(Magic), Version))
	return w
}

func (w *Writer) write(data []byte) {
	if w.err == nil {
		var count int
		count, w.err = w.output.Write(data)
		w.byteCount += int64(count)
	}
}

func (w *Writer) writeChunk() {
	length := len(w.chunk) - chunkHeaderBytes
	if w.err == nil && length > maxChunkBytes {
		w.err = fmt.Errorf("chunk has %d bytes, more than the limit of %d", length, maxChunkBytes)
	}
	binary.LittleEndian.PutUint32(w.chunk, uint32(length))
	w.write(w.chunk)
	w.chunk = w.chunk[:chunkHeaderBytes]
}

// StartRecord ends the current record and starts one with tag.
func (w *Writer) StartRecord(tag Tag) {
	if len(w.definitions) > 0 {
		w.writeDefinitions()
	}
	w.writeTag(tag)
}

func (w *Writer) writeTag(tag Tag) {
	if len(w.chunk) >= targetChunkBytes {
		w.writeChunk()
	}
	w.WriteIntegers(int64(tag))
}

// WriteDefinition ends the current record and writes a body, which loading applies as an action.
func (w *Writer) WriteDefinition(body action.Body) {
	w.definitions = action.AppendBinary(w.definitions, &action.Action{Cluster: "c", Version: 1, Body: body})
	if len(w.definitions) >= targetChunkBytes {
		w.writeDefinitions()
	}
}

func (w *Writer) writeDefinitions() {
	w.writeTag(TagDefinitions)
	w.WriteIntegers(int64(len(w.definitions)))
	w.chunk = append(w.chunk, w.definitions...)
	w.definitions = w.definitions[:0]
}

// Finish writes the last record, and returns the size of the checkpoint.
func (w *Writer) Finish() (byteCount int64, err error) {
	w.StartRecord(TagEnd)
	w.writeChunk()
	return w.byteCount, w.err
}

// WriteIntegers writes fields that ReadInteger or ReadStamp reads.
func (w *Writer) WriteIntegers(values ...int64) {
	for _, value := range values {
		w.chunk = binary.AppendUvarint(w.chunk, uint64(value))
	}
}

// WriteFlags writes fields that ReadFlag reads.
func (w *Writer) WriteFlags(flags ...bool) {
	for _, flag := range flags {
		var value byte
		if flag {
			value = 1
		}
		w.chunk = append(w.chunk, value)
	}
}

// WriteStrings writes fields that ReadString reads.
func (w *Writer) WriteStrings(texts ...string) {
	for _, text := range texts {
		w.chunk = append(binary.AppendUvarint(w.chunk, uint64(len(text))), text...)
	}
}

// WriteAmounts writes a field that ReadAmounts reads.
func (w *Writer) WriteAmounts(amounts amount.Packed) {
	for name, value := range amounts.All() {
		w.WriteStrings(name)
		w.WriteIntegers(value)
	}
	w.WriteStrings("")
}

// WriteRepublish writes a field that ReadRepublish reads.
func (w *Writer) WriteRepublish(republish *api.Republish) {
	w.WriteStrings(string(republish.Effect), republish.Actor, republish.Device)
	w.WriteIntegers(republish.Version, republish.Before, republish.After)
}

// WriteCoverageGap writes a TagCoverageGap record.
func (w *Writer) WriteCoverageGap(gap action.CoverageGap) {
	w.StartRecord(TagCoverageGap)
	w.WriteStrings(gap.Reason)
	w.WriteIntegers(int64(len(gap.Rules)))
	w.WriteStrings(gap.Rules...)
}
