package archive

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

const segmentFormat = "plimsoll-archive-segment/1"

// Segment continues every log of a cell. Two segments of one Sequence come from different attempts, and agree where they overlap.
//
// Invariant: each result in the archived control log has its input in the same segment or an earlier one.
type Segment struct {
	Sequence uint64
	// Time is the cell's time when the ends of the logs were read.
	Time time.Time
	// IsPartial says that the next segment continues towards those ends. Otherwise all that was acknowledged before Time is archived.
	IsPartial bool
	// Positions has the end of each group in the segment.
	Positions replica.Positions
	// Entries has the data of the consecutive entries up to Positions, by group.
	Entries [][][]byte

	// A scan sets these two, which are not stored. MonotonicTime is Time, corrected for the steps of the cell's clock.
	// An entry after MaxEntryTime is from a clock that was ahead. That is zero at the end of the archive.
	MonotonicTime, MaxEntryTime time.Time
}

// GetPreviousIndex returns the index after which the entries of group start.
func (s *Segment) GetPreviousIndex(group int) uint64 {
	return s.Positions.Groups[group].Index - uint64(len(s.Entries[group]))
}

type segmentHeader struct {
	header
	IsPartial   bool              `json:"is_partial,omitempty"`
	Positions   replica.Positions `json:"positions"`
	EntryCounts []uint64          `json:"entry_counts"`
}

// PutSegment adds segment to the timeline.
func (t Timeline) PutSegment(ctx context.Context, store Store, segment *Segment) error {
	described := segmentHeader{header: t.newHeader(segment.Sequence, segment.Time), IsPartial: segment.IsPartial, Positions: segment.Positions}
	for _, entries := range segment.Entries {
		described.EntryCounts = append(described.EntryCounts, uint64(len(entries)))
	}
	data, err := encodeObject(segmentFormat, described, segment.Entries...)
	if err != nil {
		return err
	}
	return t.putObject(ctx, store, segmentDirectory, segment.Sequence, described.Time, data)
}

func encodeObject(format string, header any, recordLists ...[][]byte) ([]byte, error) {
	var encoded bytes.Buffer
	writer, err := codec.NewStreamWriter(&encoded, format)
	if err != nil {
		return nil, err
	}
	err = writer.WriteJSON(header)
	for _, records := range recordLists {
		for _, record := range records {
			err = cmp.Or(err, writer.WriteRecord(record))
		}
	}
	err = cmp.Or(err, writer.Close())
	return encoded.Bytes(), err
}

// openObject verifies object, reads its header into header, and returns the reader of its further records.
func (t Timeline) openObject(ctx context.Context, store Store, object Object, format string, header interface{ checkName(Timeline, Object) error }) (codec.StreamReader, error) {
	data, err := getVerified(ctx, store, object.Key)
	if err != nil {
		return codec.StreamReader{}, err
	}
	reader, err := codec.NewStreamReader(bytes.NewReader(data), format)
	if err == nil {
		err = reader.ReadJSON(header)
	}
	if err != nil {
		return reader, newFormatError(object, err)
	}
	return reader, header.checkName(t, object)
}

// newFormatError is for an object that matches its checksum.
func newFormatError(object Object, cause error) error {
	return fmt.Errorf("object %s is %w: %w", object.Key, ErrForeign, cause)
}

func (t Timeline) getSegment(ctx context.Context, store Store, object Object) (*Segment, error) {
	var described segmentHeader
	reader, err := t.openObject(ctx, store, object, segmentFormat, &described)
	if err != nil {
		return nil, err
	}
	if len(described.EntryCounts) != len(described.Positions.Groups) {
		return nil, newFormatError(object, codec.ErrMalformed)
	}
	segment := &Segment{Sequence: described.Sequence, Time: described.Time, IsPartial: described.IsPartial, Positions: described.Positions}
	for group, count := range described.EntryCounts {
		if count > described.Positions.Groups[group].Index {
			return nil, newFormatError(object, codec.ErrMalformed)
		}
		var entries [][]byte
		for range count {
			entry, err := reader.ReadRecord()
			if err != nil {
				return nil, newFormatError(object, err)
			}
			entries = append(entries, entry)
		}
		segment.Entries = append(segment.Entries, entries)
	}
	return segment, nil
}
