package cluster

import (
	"bytes"
	"io"
	"slices"

	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/engine/cluster/clusterpb"
)

// maxStagedCount bounds the attempts whose parts are kept. A hedged request can make several nodes copy one transfer
// at the same time, and none may discard the parts of the others.
const maxStagedCount = 3

// TransferPart is a piece of what Frozen.WriteTransfer wrote in another cell, for the Adopt of Generation.
//
// A transfer travels through the log, so it is replicated, checkpointed, backed up and replayed like any other input.
type TransferPart struct {
	// Name has no epoch suffix.
	Name       string
	Generation uint64
	// AttemptID is random. Two attempts can differ in their bytes, so their parts are never mixed.
	AttemptID uint64
	// Index counts from 0. A part that is not the next one of its attempt has no effect.
	Index  uint64
	IsLast bool
	Data   []byte
}

func (p *TransferPart) buildMessage() *clusterpb.TransferPart {
	if p == nil {
		return nil
	}
	return &clusterpb.TransferPart{Name: p.Name, Generation: p.Generation, AttemptId: p.AttemptID, Index: p.Index, IsLast: p.IsLast, Data: p.Data}
}

func readTransferPart(message *clusterpb.TransferPart) *TransferPart {
	if message == nil {
		return nil
	}
	return &TransferPart{
		Name: message.Name, Generation: message.Generation, AttemptID: message.AttemptId,
		Index: message.Index, IsLast: message.IsLast, Data: message.Data,
	}
}

// stagedTransfer has the parts of one attempt. A copy is immutable, because parts is only appended to.
type stagedTransfer struct {
	Generation uint64 `json:"generation"`
	AttemptID  uint64 `json:"attempt_id"`
	IsComplete bool   `json:"is_complete,omitempty"`
	// PartCount is len(parts), which a file has as records.
	PartCount int `json:"part_count"`
	parts     [][]byte
}

// stagingArea lists the attempts from the least to the most recently extended. It is replaced, never modified.
// A complete transfer is the only element of its generation, and stays until an Adopt has read it.
type stagingArea []stagedTransfer

func (s stagingArea) findComplete(generation uint64) *stagedTransfer {
	for index := range s {
		if s[index].Generation == generation && s[index].IsComplete {
			return &s[index]
		}
	}
	return nil
}

func (s stagingArea) addPart(part *TransferPart) stagingArea {
	isSameAttempt := func(staged stagedTransfer) bool {
		return staged.Generation == part.Generation && staged.AttemptID == part.AttemptID
	}
	extended := stagedTransfer{Generation: part.Generation, AttemptID: part.AttemptID}
	if index := slices.IndexFunc(s, isSameAttempt); index >= 0 {
		extended = s[index]
	}
	if part.Index != uint64(extended.PartCount) || s.findComplete(part.Generation) != nil {
		return s
	}
	extended.parts = append(extended.parts, part.Data)
	extended.PartCount++
	extended.IsComplete = part.IsLast
	if extended.IsComplete {
		return append(s.removeThrough(part.Generation), extended)
	}
	others := slices.DeleteFunc(slices.Clone(s), isSameAttempt)
	return append(others[max(0, len(others)+1-maxStagedCount):], extended)
}

// removeThrough returns the attempts of the generations above generation.
func (s stagingArea) removeThrough(generation uint64) stagingArea {
	return slices.DeleteFunc(slices.Clone(s), func(staged stagedTransfer) bool { return staged.Generation <= generation })
}

func (t *stagedTransfer) newReader() io.Reader {
	readers := make([]io.Reader, len(t.parts))
	for index, part := range t.parts {
		readers[index] = bytes.NewReader(part)
	}
	return io.MultiReader(readers...)
}

func (s stagingArea) writeParts(writer codec.StreamWriter) error {
	for _, staged := range s {
		for _, part := range staged.parts {
			if err := writer.WriteRecord(part); err != nil {
				return err
			}
		}
	}
	return nil
}

// readParts completes a stagingArea that was decoded from JSON.
func (s stagingArea) readParts(reader codec.StreamReader) error {
	for index := range s {
		for range s[index].PartCount {
			part, err := reader.ReadRecord()
			if err != nil {
				return err
			}
			s[index].parts = append(s[index].parts, part)
		}
	}
	return nil
}
