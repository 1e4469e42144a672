package verdict

import (
	"bytes"
	"encoding/json"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alertcodec"
	"github.com/to-harbor/plimsoll/internal/base/codec"
)

// feedEntry is an encoded alert. It keeps no api.Alert, whose hundreds of pointers the garbage collector would follow.
type feedEntry struct {
	// line is JSON and ends in a newline. terms is what appendAlertTerms wrote.
	line, terms []byte
	// clusterName has no epoch suffix.
	clusterName string
	raisedAt    time.Time
}

// entryEncoder reuses its buffer for one alert after the other.
type entryEncoder struct {
	writer alertcodec.LineWriter
	buffer []byte
}

func (e *entryEncoder) encodeAlert(alert *api.Alert) (_ feedEntry, err error) {
	if e.buffer, err = e.writer.AppendLine(e.buffer[:0], alert); err != nil {
		return feedEntry{}, fmt.Errorf("encode alert %s: %w", alert.ID, err)
	}
	return e.finishEntry(alert), nil
}

// finishEntry returns the entry of alert, whose line is in the buffer.
func (e *entryEncoder) finishEntry(alert *api.Alert) feedEntry {
	lineLength := len(e.buffer)
	e.buffer = appendAlertTerms(e.buffer, alert)
	data := bytes.Clone(e.buffer)
	name, _ := action.SplitEpoch(alert.Cluster)
	return feedEntry{line: slices.Clip(data[:lineLength]), terms: data[lineLength:], clusterName: name, raisedAt: alert.RaisedAt}
}

func (e feedEntry) MarshalJSON() ([]byte, error) { return e.line, nil }

func (e *feedEntry) UnmarshalJSON(data []byte) error {
	var alert api.Alert
	err := json.Unmarshal(data, &alert)
	encoder := entryEncoder{buffer: append(bytes.Clone(data), '\n')}
	*e = encoder.finishEntry(&alert)
	return err
}

// iterateTerms yields each term as its field byte and its value with a varint length. It can repeat one.
func (e *feedEntry) iterateTerms() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := e.terms; len(rest) > 0; {
			size := 2 + int(rest[1])
			if rest[1] >= 0x80 {
				decoder := codec.NewDecoder(rest[1:])
				decoder.ReadBytes()
				size = len(rest) - decoder.Len()
			}
			if !yield(rest[:size]) {
				return
			}
			rest = rest[size:]
		}
	}
}

// entryFilter is an api.AlertFilter for entries.
type entryFilter struct {
	// terms has the encoded terms of which an entry needs all.
	terms        [][]byte
	since, until time.Time
}

func newEntryFilter(filter *api.AlertFilter) entryFilter {
	created := entryFilter{since: filter.Since, until: filter.Until}
	for _, required := range listFilterTerms(filter) {
		if required.value != "" {
			created.terms = append(created.terms, appendTerm(nil, required.field, required.value))
		}
	}
	return created
}

func (f *entryFilter) matches(entry *feedEntry) bool {
	if !f.since.IsZero() && entry.raisedAt.Before(f.since) || !f.until.IsZero() && !entry.raisedAt.Before(f.until) {
		return false
	}
	return !slices.ContainsFunc(f.terms, func(required []byte) bool { return !entry.hasTerm(required) })
}

func (e *feedEntry) hasTerm(encoded []byte) bool {
	for listed := range e.iterateTerms() {
		if bytes.Equal(listed, encoded) || listed[0] == fieldAnyNode && encoded[0] == fieldNode || listed[0] == fieldAnyTenant && encoded[0] == fieldTenant {
			return true
		}
	}
	return false
}

func measureEntries(entries []feedEntry) (size int64) {
	for index := range entries {
		size += int64(len(entries[index].line))
	}
	return size
}
