package verdict

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/base/kv"
)

// transferFormat is described in docs/internals/formats/store.md.
const transferFormat = "plimsoll-verdict-transfer/1"

// SealedEnds says, for each epoch, up to which versions the blocks of its two large tables are final. The cluster only
// appends to those tables, so a move copies these blocks before it fences the cluster.
type SealedEnds map[string]sealedEnd

type sealedEnd struct {
	Evaluated  int64 `json:"evaluated"`
	Violations int64 `json:"violations"`
	// AlertSeq is the position in the source's feed up to which the cluster's alerts have a copy. All epochs have the same.
	AlertSeq uint64 `json:"alert_seq,omitempty"`
}

func (ends SealedEnds) getAlertSeq() (seq uint64) {
	for _, end := range ends {
		seq = max(seq, end.AlertSeq)
	}
	return seq
}

// getSealedEnd returns the zero value after a dispute, which can insert verdicts anywhere.
func (c *epoch) getSealedEnd() sealedEnd {
	if len(c.DisputedWindows) > 0 {
		return sealedEnd{}
	}
	return sealedEnd{Evaluated: c.Evaluated.SealedEnd, Violations: c.Violations.SealedEnd}
}

// listSpans returns the keys of the blocks above copied: the final ones, or all of them.
func (c *epoch) listSpans(copied sealedEnd, isComplete bool) (spans []kv.Span) {
	if len(c.DisputedWindows) > 0 {
		copied = sealedEnd{}
	}
	sealed := c.getSealedEnd()
	addBlocks := func(table byte, after, last int64) {
		if isComplete {
			last = math.MaxInt64
		}
		if prefix := kv.NewPrefix(c.Cluster, table); after < last {
			spans = append(spans, kv.Span{Start: prefix.WithNumber(uint64(after) + 1), End: prefix.WithNumber(uint64(last) + 1)})
		}
	}
	addBlocks(evaluatedTable, copied.Evaluated, sealed.Evaluated)
	addBlocks(violationsTable, copied.Violations, sealed.Violations)
	if isComplete {
		all := kv.NewPrefixSpan(kv.OwnerPrefix(c.Cluster))
		evaluated, violations := kv.NewPrefix(c.Cluster, evaluatedTable), kv.NewPrefix(c.Cluster, violationsTable)
		spans = append(spans,
			kv.Span{Start: all.Start, End: evaluated}, kv.Span{Start: evaluated.PrefixEnd(), End: violations},
			kv.Span{Start: violations.PrefixEnd(), End: all.End})
	}
	return spans
}

// ExportHistory writes the final blocks of all epochs of name that are above copied, and the copies of its alerts.
// cell is the name of this store's cell. The cluster need not be fenced.
func (s *Store) ExportHistory(name, cell string, copied SealedEnds, output io.Writer) error {
	return s.exportBlocks(name, cell, copied, false, output)
}

// ExportCluster writes the verdicts, lost windows and source faults of all epochs of name, which must be fenced, without
// the blocks up to copied. Its alerts stay in the feed of this cell, and it writes their copies. It is safe for concurrent
// use, and fails if verdicts expire meanwhile.
func (s *Store) ExportCluster(name, cell string, copied SealedEnds, output io.Writer) error {
	return s.exportBlocks(name, cell, copied, true, output)
}

func (s *Store) exportBlocks(name, cell string, copied SealedEnds, isComplete bool, output io.Writer) error {
	epochs, segments, err := s.copyEpochs(name)
	if err != nil {
		return err
	}
	writer, err := codec.NewStreamWriter(output, transferFormat)
	if err != nil {
		return err
	}
	if err := writer.WriteJSON(epochs); err != nil {
		return err
	}
	if err := writer.WriteJSON(segments); err != nil {
		return err
	}
	var spans []kv.Span
	for _, c := range epochs {
		spans = append(spans, c.listSpans(copied[c.Cluster], isComplete)...)
	}
	var alertSeq uint64
	err = kv.WriteEntries(writer, func(visit func(kv.Entry) error) (err error) {
		for _, span := range spans {
			if err := s.store.Scan(span.Start, span.End, visit); err != nil {
				return err
			}
		}
		alertSeq, err = s.scanMovedAlerts(name, cell, copied, visit)
		return err
	})
	if err != nil {
		return err
	}
	current, _, err := s.copyEpochs(name)
	if err != nil {
		return err
	}
	// A block that expires during ExportHistory is one that the epochs of the later ExportCluster do not refer to.
	if isComplete && !slices.EqualFunc(epochs, current, (*epoch).hasSameBlocks) {
		return fmt.Errorf("verdicts of cluster %s have %w during its transfer", name, ErrExpired)
	}
	// The last record tells a reader that the check above has passed.
	if err := writer.WriteRecord(binary.AppendUvarint(nil, alertSeq)); err != nil {
		return err
	}
	return writer.Close()
}

// copyEpochs returns a copy of each epoch of name, sorted, and their segments.
func (s *Store) copyEpochs(name string) (epochs []*epoch, segments clusterSegments, err error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.isClosed {
		return nil, segments, ErrClosed
	}
	for _, c := range s.epochs[name] {
		epochs = append(epochs, new(*c))
	}
	slices.SortFunc(epochs, func(a, b *epoch) int { return cmp.Compare(a.Cluster, b.Cluster) })
	return epochs, s.exportSegments(name), nil
}
