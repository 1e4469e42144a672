package node

import (
	"bytes"
	"cmp"
	"io"
	"slices"
	"strconv"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

const (
	carriedInputFormat = "plimsoll-carried-input/1"
	// maxCarriedReadCount bounds the entries of one read, most of which are empty.
	maxCarriedReadCount = 4096
)

// carriedInput stands in for the entries of one log in (afterIndex, lastIndex], which a checkpoint's position
// covers although some of its clusters lack them. It is immutable once it is complete.
type carriedInput struct {
	afterIndex, lastIndex uint64
	// entries is sorted by index. It has only what those clusters lack.
	entries []replica.Entry
}

func getCarriedInputPath(group int) string { return "input/" + strconv.Itoa(group) }

func (c *carriedInput) isEmpty() bool { return c.afterIndex == c.lastIndex }

// read has the contract of replica.Set.Read, for a first that c holds.
func (c *carriedInput) read(first, last uint64, maxBytes int64) (entries []replica.Entry) {
	next, _ := slices.BinarySearchFunc(c.entries, first, func(entry replica.Entry, index uint64) int { return cmp.Compare(entry.Index, index) })
	for index := first; index <= min(last, c.lastIndex) && maxBytes > 0 && len(entries) < maxCarriedReadCount; index++ {
		entry := replica.Entry{Index: index}
		if next < len(c.entries) && c.entries[next].Index == index {
			entry = c.entries[next]
			next++
		}
		maxBytes -= int64(len(entry.Data))
		entries = append(entries, entry)
	}
	return entries
}

func (c *carriedInput) writeTo(output io.Writer) error {
	writer, err := codec.NewStreamWriter(output, carriedInputFormat)
	if err == nil {
		err = writer.WriteRecord(codec.AppendUints(nil, c.afterIndex, c.lastIndex, uint64(len(c.entries))))
	}
	for index := 0; err == nil && index < len(c.entries); index++ {
		err = writer.WriteRecord(codec.AppendBytes(codec.AppendUints(nil, c.entries[index].Index), c.entries[index].Data))
	}
	if err != nil {
		return err
	}
	return writer.Close()
}

func (c *carriedInput) readFrom(input io.Reader) error {
	reader, err := codec.NewStreamReader(input, carriedInputFormat)
	if err != nil {
		return err
	}
	readRecord := func(decode func(*codec.Decoder)) error {
		record, err := reader.ReadRecord()
		decoder := codec.NewDecoder(record)
		decode(decoder)
		return cmp.Or(err, decoder.Finish())
	}
	var entryCount uint64
	err = readRecord(func(decoder *codec.Decoder) {
		c.afterIndex = decoder.ReadUint()
		c.lastIndex = decoder.ReadUint()
		entryCount = decoder.ReadUint()
	})
	for err == nil && uint64(len(c.entries)) < entryCount {
		err = readRecord(func(decoder *codec.Decoder) {
			c.entries = append(c.entries, replica.Entry{Index: decoder.ReadUint(), Data: bytes.Clone(decoder.ReadBytes())})
		})
	}
	return err
}

// readCarriedInput returns the input that source carries, by group.
func (e *environment) readCarriedInput(source *checkpoint.Checkpoint) ([]carriedInput, error) {
	carried := make([]carriedInput, len(source.Positions.Groups))
	for group := range carried {
		if _, isListed := source.FindFile(getCarriedInputPath(group)); !isListed {
			continue
		}
		if err := e.checkpoints.ReadFile(source, getCarriedInputPath(group), carried[group].readFrom); err != nil {
			return nil, err
		}
	}
	return carried, nil
}

// carryingLog is the logs, extended backwards by the input that one checkpoint carries. It belongs to the loop.
type carryingLog struct {
	*replica.Set
	loop platform.Loop
	// carried is indexed by group, and may be empty.
	carried []carriedInput
}

// Read implements pipeline.Log.
func (l *carryingLog) Read(group int, first, last uint64, maxBytes int64, done func([]replica.Entry, error)) {
	if group >= len(l.carried) || first <= l.carried[group].afterIndex || first > l.carried[group].lastIndex {
		l.Set.Read(group, first, last, maxBytes, done)
		return
	}
	entries := l.carried[group].read(first, last, maxBytes)
	l.loop.Post(func() { done(entries, nil) })
}

// selectLackingInput returns the part of an action log's entry for which isLacking accepts the cluster, or nil. An
// entry that is no list of batches is small, and stays whole.
func selectLackingInput(data []byte, isLacking func(name string) bool) ([]byte, error) {
	if len(data) == 0 {
		return nil, nil
	}
	input, err := cluster.ParseInput(data)
	if err != nil || len(input.Batches) == 0 {
		return data, err
	}
	input.Batches = slices.DeleteFunc(input.Batches, func(batch cluster.Batch) bool {
		name, _ := action.SplitEpoch(batch.Cluster)
		return !isLacking(name)
	})
	if len(input.Batches) == 0 {
		return nil, nil
	}
	return input.Encode(), nil
}
