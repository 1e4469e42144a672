package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/base/kv"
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
	PartCount  int    `json:"part_count"`
	// FirstLogIndex is that of the first part, if the parts are in the BlockStore.
	FirstLogIndex uint64 `json:"first_log_index,omitempty"`
	// parts has them before feature.StagedTransfers. A file has them as records.
	parts [][]byte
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

// stagePart adds part, which is in the log entry logIndex, to its attempt. After an error the state is unchanged.
func (c *Cluster) stagePart(part *TransferPart, logIndex uint64) error {
	s := c.state.Staged
	isSameAttempt := func(staged stagedTransfer) bool {
		return staged.Generation == part.Generation && staged.AttemptID == part.AttemptID
	}
	extended := stagedTransfer{Generation: part.Generation, AttemptID: part.AttemptID}
	if index := slices.IndexFunc(s, isSameAttempt); index >= 0 {
		extended = s[index]
	} else if c.hasFeature(feature.StagedTransfers) {
		extended.FirstLogIndex = logIndex
	}
	if part.Index != uint64(extended.PartCount) || s.findComplete(part.Generation) != nil {
		return nil
	}
	if extended.isStored() {
		// The leading byte keeps the value of an empty part from reading as a missing one.
		entry := kv.Entry{Key: extended.getPrefix(c.name).WithNumber(part.Index), Value: slices.Concat([]byte{0}, part.Data)}
		if err := c.options.Blocks.store.Write(entry); err != nil {
			return fmt.Errorf("store part %d of generation %d: %w", part.Index, part.Generation, err)
		}
	} else {
		extended.parts = append(extended.parts, part.Data)
	}
	extended.PartCount++
	extended.IsComplete = part.IsLast
	if extended.IsComplete {
		c.replaceStaged(append(s.removeThrough(part.Generation), extended))
		return nil
	}
	others := slices.DeleteFunc(slices.Clone(s), isSameAttempt)
	c.replaceStaged(append(others[max(0, len(others)+1-maxStagedCount):], extended))
	return nil
}

// replaceStaged makes the blocks of each attempt that kept lacks garbage.
func (c *Cluster) replaceStaged(kept stagingArea) {
	for _, staged := range c.state.Staged {
		isKept := slices.ContainsFunc(kept, func(other stagedTransfer) bool { return bytes.Equal(other.getPrefix(c.name), staged.getPrefix(c.name)) })
		if staged.isStored() && !isKept {
			c.garbage.add(kv.NewPrefixSpan(staged.getPrefix(c.name)))
		}
	}
	c.state.Staged = kept
}

// removeThrough returns the attempts of the generations above generation.
func (s stagingArea) removeThrough(generation uint64) stagingArea {
	return slices.DeleteFunc(slices.Clone(s), func(staged stagedTransfer) bool { return staged.Generation <= generation })
}

func (t *stagedTransfer) isStored() bool { return t.FirstLogIndex > 0 }

// getStagingPrefix is in no keySpace, because a Drop or a Delete keeps the attempts of later generations. No cluster name has a '%'.
func getStagingPrefix(name string) kv.Key { return kv.Key(name + "%") }

// getPrefix has FirstLogIndex, so that an attempt which starts again does not reuse keys that are garbage.
func (t *stagedTransfer) getPrefix(name string) kv.Key {
	return getStagingPrefix(name).WithNumber(t.FirstLogIndex).WithNumber(t.Generation).WithNumber(t.AttemptID)
}

// listPrefixes returns that of each stored attempt.
func (s stagingArea) listPrefixes(name string) (prefixes []kv.Key) {
	for _, staged := range s {
		if staged.isStored() {
			prefixes = append(prefixes, staged.getPrefix(name))
		}
	}
	return prefixes
}

// errUnreadablePart is a fault of this node, unlike any error that follows from the bytes of a transfer.
var errUnreadablePart = errors.New("the block store cannot read a part of the transfer")

// partReader reads the parts of transfer, and holds one at a time.
type partReader struct {
	cluster   *Cluster
	transfer  *stagedTransfer
	nextIndex int
	unread    []byte
	// err wraps errUnreadablePart.
	err error
}

func (r *partReader) Read(buffer []byte) (int, error) {
	for len(r.unread) == 0 && r.err == nil {
		if r.nextIndex == r.transfer.PartCount {
			return 0, io.EOF
		}
		r.unread, r.err = r.loadPart(r.nextIndex)
		r.nextIndex++
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, r.err
}

func (r *partReader) loadPart(index int) ([]byte, error) {
	if !r.transfer.isStored() {
		return r.transfer.parts[index], nil
	}
	value, err := r.cluster.options.Blocks.store.Get(r.transfer.getPrefix(r.cluster.name).WithNumber(uint64(index)))
	if err != nil || len(value) == 0 {
		return nil, errors.Join(fmt.Errorf("%w: index %d", errUnreadablePart, index), err)
	}
	return value[1:], nil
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
		if s[index].isStored() {
			continue
		}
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
