package verdict

import (
	"bytes"
	"fmt"
	"weak"

	"github.com/to-harbor/plimsoll/internal/base/kv"
)

const (
	// blockAlertCount alerts are compressed together. One uint64 selects any subset of a block.
	blockAlertCount  = 64
	defaultTailBytes = 8 << 20
	// feedOwner is the key space of the alerts. It is not a valid cluster name.
	feedOwner = "#alerts"
)

var blockPrefix = kv.NewPrefix(feedOwner, 'b')

// feed is the sequence of all alerts. Full blocks are in the key-value store. A copy can be read while the
// original is modified.
type feed struct {
	ExpiredSeq uint64 `json:"expired_seq"`
	LastSeq    uint64 `json:"last_seq"`
	// Generations is only appended to. It leaves out generation 0, with which a feed starts.
	Generations []feedGeneration `json:"generations,omitempty"`
	// FirstRepeatedSeq and LastRepeatedSeq bound the alerts with FirstRaisedIn.
	FirstRepeatedSeq uint64 `json:"first_repeated_seq,omitempty"`
	LastRepeatedSeq  uint64 `json:"last_repeated_seq,omitempty"`
	// Tail has the newest alerts: at least those that are in no written block.
	Tail []feedEntry `json:"tail"`

	store     *kv.Store
	tailBytes int64
}

func (f *feed) attach(store *kv.Store) { f.store, f.tailBytes = store, measureEntries(f.Tail) }

// getSeqBeforeTail returns the highest seq that is not in memory.
func (f *feed) getSeqBeforeTail() uint64 { return f.LastSeq - uint64(len(f.Tail)) }

// trimTail keeps the alerts of the last unwrittenCount full blocks, and those after them.
func (f *feed) trimTail(maxBytes, unwrittenCount int) {
	for f.tailBytes > int64(maxBytes) && len(f.Tail) > int(f.LastSeq%blockAlertCount)+unwrittenCount*blockAlertCount {
		f.tailBytes -= int64(len(f.Tail[0].line))
		f.Tail = f.Tail[1:]
	}
}

// expireUpTo removes the alerts up to seq.
func (f *feed) expireUpTo(seq uint64) error {
	f.ExpiredSeq = seq
	if err := f.store.DeleteRange(blockPrefix, blockPrefix.WithNumber(seq/blockAlertCount)); err != nil {
		return err
	}
	return f.store.DeleteRange(indexPrefix, indexPrefix.WithNumber(seq/partitionAlertCount))
}

// lineReader returns alerts by seq. It keeps the last block that it decompressed only until the next garbage collection,
// because thousands of readers can wait for their clients, and a block can have megabytes.
type lineReader struct {
	feed        *feed
	blockNumber uint64
	lines       weak.Pointer[[][]byte]
}

func (r *lineReader) readLine(seq uint64) ([]byte, error) {
	if beforeTail := r.feed.getSeqBeforeTail(); seq > beforeTail {
		return r.feed.Tail[seq-beforeTail-1].line, nil
	}
	lines := r.lines.Value()
	if number := (seq - 1) / blockAlertCount; lines == nil || number != r.blockNumber {
		data, err := r.feed.store.Get(blockPrefix.WithNumber(number))
		if err == nil {
			data, err = decompressLines(data)
		}
		if err != nil {
			return nil, fmt.Errorf("read alert block %d: %w", number, err)
		}
		lines = new(bytes.SplitAfter(data, []byte{'\n'}))
		if len(*lines)-1 != blockAlertCount {
			return nil, fmt.Errorf("alert block %d has %d alerts, expected %d", number, len(*lines)-1, blockAlertCount)
		}
		r.blockNumber, r.lines = number, weak.Make(lines)
	}
	return bytes.Clone((*lines)[(seq-1)%blockAlertCount]), nil
}
