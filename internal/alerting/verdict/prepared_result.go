package verdict

import (
	"math"
	"strconv"
	"sync"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// Encoding an alert is over half of the work of appending it, and only its seq depends on earlier results. So it is
// encoded with the longest seq, on any goroutine, and Append overwrites the start of its line.
const (
	seqPrefix = `{"seq":`
	// maxSeqLength is the number of digits of math.MaxUint64.
	maxSeqLength = 20
)

// PreparedResult is a committed result, and the encoded alerts of none, some or all of its epochs.
type PreparedResult struct {
	*cluster.Result
	CommittedAt time.Time
	// entries has an element for each of the first epochs.
	entries [][]feedEntry
}

var entryEncoders = sync.Pool{New: func() any { return new(entryEncoder) }}

// Prepare encodes the alerts of result, and returns their size. Unlike AppendPrepared it is safe for concurrent use.
func (s *Store) Prepare(result *PreparedResult) (byteCount int64) {
	if !result.HasAlerts() {
		return 0
	}
	generation := s.view.Load().getGeneration()
	for index := range result.Outcome.Epochs {
		entries, err := encodeAlerts(result.Outcome.Epochs[index].Alerts, result.CommittedAt, generation)
		if err != nil {
			break // AppendPrepared reports it.
		}
		result.entries = append(result.entries, entries)
		byteCount += measureEntries(entries)
	}
	return byteCount
}

// takeEntries returns the entries of the epoch at index, or nil.
func (r *PreparedResult) takeEntries(index int) (entries []feedEntry) {
	if index < len(r.entries) {
		entries, r.entries[index] = r.entries[index], nil
	}
	return entries
}

// encodeAlerts sets the time and generation of alerts, and returns entries that have yet to be numbered.
func encodeAlerts(alerts []api.Alert, raisedAt time.Time, generation uint32) (entries []feedEntry, err error) {
	encoder := entryEncoders.Get().(*entryEncoder)
	defer entryEncoders.Put(encoder)
	entries = make([]feedEntry, len(alerts))
	for index := 0; err == nil && index < len(alerts); index++ {
		alert := &alerts[index]
		alert.Seq, alert.RaisedAt, alert.Generation = math.MaxUint64, raisedAt.UTC(), generation
		entries[index], err = encoder.encodeAlert(alert)
	}
	return entries, err
}

// numberAlerts makes alerts the next ones of the feed, and returns their entries. prepared is nil, or what Prepare made of
// them before any was removed or marked as repeated.
func (s *Store) numberAlerts(alerts []api.Alert, raisedAt time.Time, prepared []feedEntry) (entries []feedEntry, err error) {
	if len(alerts) == 0 {
		return nil, nil
	}
	f := &s.state.Feed
	entries = prepared
	if len(prepared) != len(alerts) || alerts[0].Generation != f.getGeneration() || f.LastRepeatedSeq > f.LastSeq {
		if entries, err = encodeAlerts(alerts, raisedAt, f.getGeneration()); err != nil {
			return nil, err
		}
	}
	for index := range alerts {
		alerts[index].Seq = f.LastSeq + 1 + uint64(index)
		var buffer [len(seqPrefix) + maxSeqLength]byte
		start := strconv.AppendUint(append(buffer[:0], seqPrefix...), alerts[index].Seq, 10)
		entries[index].line = entries[index].line[len(buffer)-len(start):]
		copy(entries[index].line, start)
	}
	return entries, nil
}
