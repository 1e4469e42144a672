package verdict

import (
	"bytes"
	"encoding/json"
	"fmt"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/kv"
)

const (
	// blockAlertCount alerts are compressed together. One uint64 selects any subset of a block.
	blockAlertCount  = 64
	defaultTailBytes = 8 << 20
	// feedOwner is the key space of the alerts. It is not a valid cluster name.
	feedOwner = "#alerts"
)

var (
	blockPrefix = kv.NewPrefix(feedOwner, 'b')

	blockCompressor, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<18))
	blockDecompressor, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(1<<30))
)

// feedEntry is an alert with its JSON line, which ends in a newline.
type feedEntry struct {
	alert *api.Alert
	line  []byte
}

func (e feedEntry) MarshalJSON() ([]byte, error) { return e.line, nil }

func (e *feedEntry) UnmarshalJSON(data []byte) error {
	e.line = append(bytes.Clone(data), '\n')
	return json.Unmarshal(data, &e.alert)
}

// encodeAlerts numbers alerts from firstSeq, sets their time and generation, and encodes them.
func (f *feed) encodeAlerts(alerts []api.Alert, firstSeq uint64, raisedAt time.Time) ([]feedEntry, error) {
	entries := make([]feedEntry, len(alerts))
	for index := range alerts {
		alert := &alerts[index]
		alert.Seq, alert.RaisedAt = firstSeq+uint64(index), raisedAt.UTC()
		alert.Generation = f.getGeneration()
		line, err := json.Marshal(alert)
		if err != nil {
			return nil, fmt.Errorf("encode alert %s: %w", alert.ID, err)
		}
		entries[index] = feedEntry{alert, append(line, '\n')}
	}
	return entries, nil
}

func measureEntries(entries []feedEntry) (size int64) {
	for _, entry := range entries {
		size += int64(len(entry.line))
	}
	return size
}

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
	// Tail has the newest alerts: at least those that are in no full block.
	Tail []feedEntry `json:"tail"`

	store     *kv.Store
	tailBytes int64
}

func (f *feed) attach(store *kv.Store) { f.store, f.tailBytes = store, measureEntries(f.Tail) }

// getSeqBeforeTail returns the highest seq that is not in memory.
func (f *feed) getSeqBeforeTail() uint64 { return f.LastSeq - uint64(len(f.Tail)) }

// appendEntries passes handleBlock each block that entries complete.
func (f *feed) appendEntries(entries []feedEntry, maxTailBytes int, handleBlock func([]feedEntry) error) error {
	for _, entry := range entries {
		f.Tail = append(f.Tail, entry)
		f.LastSeq++
		if f.LastSeq%blockAlertCount == 0 {
			block := keepLast(f.Tail, blockAlertCount)
			if err := f.writeBlock(f.LastSeq/blockAlertCount-1, block); err != nil {
				return err
			}
			if err := handleBlock(block); err != nil {
				return err
			}
		}
	}
	f.tailBytes += measureEntries(entries)
	f.trimTail(maxTailBytes)
	return nil
}

func (f *feed) trimTail(maxBytes int) {
	for f.tailBytes > int64(maxBytes) && uint64(len(f.Tail)) > f.LastSeq%blockAlertCount {
		f.tailBytes -= int64(len(f.Tail[0].line))
		f.Tail = f.Tail[1:]
	}
}

func compressEntries(entries []feedEntry) []byte {
	lines := make([]byte, 0, measureEntries(entries))
	for _, entry := range entries {
		lines = append(lines, entry.line...)
	}
	return blockCompressor.EncodeAll(lines, nil)
}

func (f *feed) writeBlock(number uint64, entries []feedEntry) error {
	block := kv.Entry{Key: blockPrefix.WithNumber(number), Value: compressEntries(entries)}
	if err := f.store.Write(append(indexBlock(number, entries), block)...); err != nil {
		return err
	}
	f.sealBlocks(number, number+1)
	return nil
}

// expireUpTo removes the alerts up to seq.
func (f *feed) expireUpTo(seq uint64) error {
	f.ExpiredSeq = seq
	if err := f.store.DeleteRange(blockPrefix, blockPrefix.WithNumber(seq/blockAlertCount)); err != nil {
		return err
	}
	return f.store.DeleteRange(indexPrefix, indexPrefix.WithNumber(seq/partitionAlertCount))
}

// lineReader returns alerts by seq, and keeps the last block that it decompressed.
type lineReader struct {
	feed        *feed
	blockNumber uint64
	lines       [][]byte
}

func (r *lineReader) readLine(seq uint64) ([]byte, error) {
	if beforeTail := r.feed.getSeqBeforeTail(); seq > beforeTail {
		return r.feed.Tail[seq-beforeTail-1].line, nil
	}
	if number := (seq - 1) / blockAlertCount; r.lines == nil || number != r.blockNumber {
		data, err := r.feed.store.Get(blockPrefix.WithNumber(number))
		if err == nil {
			data, err = blockDecompressor.DecodeAll(data, nil)
		}
		if err != nil {
			return nil, fmt.Errorf("read alert block %d: %w", number, err)
		}
		lines := bytes.SplitAfter(data, []byte{'\n'})
		if len(lines)-1 != blockAlertCount {
			return nil, fmt.Errorf("alert block %d has %d alerts, expected %d", number, len(lines)-1, blockAlertCount)
		}
		r.blockNumber, r.lines = number, lines
	}
	return r.lines[(seq-1)%blockAlertCount], nil
}
