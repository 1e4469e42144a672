package archiveindex

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/to-harbor/plimsoll/internal/archive"
	"github.com/to-harbor/plimsoll/internal/engine/offline/intervals"
)

// periodSink takes the rows of all clusters.
type periodSink struct {
	// mutex guards summary.
	mutex      sync.Mutex
	summary    *intervals.Summary
	intervals  tableWriter[intervals.Interval]
	violations tableWriter[intervals.Violation]
}

func (s *periodSink) AddInterval(row *intervals.Interval) {
	s.intervals.addRow(row)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.summary.AddInterval(row)
}

func (s *periodSink) AddViolation(row *intervals.Violation) { s.violations.addRow(row) }

// periodOutput stores the files of one index.
type periodOutput struct {
	*Writer
	name archive.IndexName
	// sequence is storedIndex.Sequence.
	sequence uint64
	// replacedIndexes and replacedFiles were stored at the start. They are deleted once their replacement is complete.
	replacedIndexes []archive.IndexName
	replacedFiles   []string
}

// errIndexExists ends the attempt of a writer that another one has overtaken.
var errIndexExists = errors.New("another node has written the index")

func (o periodOutput) newPut(ctx context.Context, table archive.Table) func([]byte) (string, error) {
	return func(data []byte) (string, error) {
		if err := o.CheckTurn(ctx); err != nil {
			return "", err
		}
		if err := o.checkNoNewIndex(ctx); err != nil {
			return "", err
		}
		return o.name.PutTableFile(ctx, o.Source.Store, table, data)
	}
}

// startOutput fails with errIndexExists if name has an index, unless isReplacement.
func (w *Writer) startOutput(ctx context.Context, name archive.IndexName, isReplacement bool) (output periodOutput, err error) {
	output = periodOutput{Writer: w, name: name}
	if err := w.CheckTurn(ctx); err != nil {
		return output, err
	}
	if output.sequence, err = name.Timeline.FindLastSequence(ctx, w.Source.Store); err != nil {
		return output, err
	}
	// The files are listed first, so they lack those of any index that is written later than the listing of the indexes.
	if output.replacedFiles, err = name.ListTableFiles(ctx, w.Source.Store); err != nil {
		return output, err
	}
	output.replacedIndexes, err = name.ListAttempts(ctx, w.Source.Store)
	switch {
	case err != nil:
	case len(output.replacedIndexes) == 0:
		// An unfinished attempt has left them, and other engines would count them twice.
		err, output.replacedFiles = w.deleteFiles(ctx, output.replacedFiles, nil), nil
	case !isReplacement && slices.ContainsFunc(output.replacedIndexes, func(stored archive.IndexName) bool { return stored.Until.Equal(name.Until) }):
		err = errIndexExists
	}
	return output, err
}

// checkNoNewIndex fails with errIndexExists if another writer has finished since the start.
func (o periodOutput) checkNoNewIndex(ctx context.Context) error {
	indexes, err := o.name.ListAttempts(ctx, o.Source.Store)
	if err == nil && slices.ContainsFunc(indexes, func(stored archive.IndexName) bool {
		return !slices.ContainsFunc(o.replacedIndexes, stored.IsSameObject)
	}) {
		return errIndexExists
	}
	return err
}

func (o periodOutput) newSink(ctx context.Context) *periodSink {
	return &periodSink{
		summary: intervals.NewSummary(newFullQuery(o.name)),
		intervals: tableWriter[intervals.Interval]{
			getTenant: func(row *intervals.Interval) string { return row.Tenant }, groupRowCount: intervalGroupRowCount, put: o.newPut(ctx, archive.IntervalTable),
		},
		violations: tableWriter[intervals.Violation]{
			getTenant: func(*intervals.Violation) string { return "" }, groupRowCount: intervalGroupRowCount, put: o.newPut(ctx, archive.ViolationTable),
		},
	}
}

func (o periodOutput) commitSink(ctx context.Context, sink *periodSink) error {
	var stored storedIndex
	var intervalErr, violationErr error
	stored.Intervals, intervalErr = sink.intervals.finish()
	stored.Violations, violationErr = sink.violations.finish()
	if err := errors.Join(intervalErr, violationErr); err != nil {
		return err
	}
	return o.commitIndex(ctx, sink.summary, stored)
}

// commitIndex adds the totals and the clusters of summary to stored, and writes it. It fails if the store has other
// files than those of stored, because another writer was at work.
func (o periodOutput) commitIndex(ctx context.Context, summary *intervals.Summary, stored storedIndex) (err error) {
	totals := tableWriter[intervals.UsageTotal]{
		getTenant: func(row *intervals.UsageTotal) string { return row.Tenant }, groupRowCount: totalGroupRowCount, put: o.newPut(ctx, archive.TotalTable),
	}
	for _, row := range summary.ListTotals() {
		totals.addRow(&row)
	}
	if stored.Totals, err = totals.finish(); err != nil {
		return err
	}
	if err := o.CheckTurn(ctx); err != nil {
		return err
	}
	if err := o.checkNoNewIndex(ctx); err != nil {
		return err
	}
	written := stored.listFiles(o.name)
	if err := o.deleteFiles(ctx, o.replacedFiles, written); err != nil {
		return err
	}
	listed, err := o.name.ListTableFiles(ctx, o.Source.Store)
	if err != nil {
		return err
	}
	if !slices.Equal(listed, slices.Compact(slices.Sorted(slices.Values(written)))) {
		return fmt.Errorf("the store has %d files of that index, expected the %d that this node has written", len(listed), len(written))
	}
	stored.Clusters, stored.Sequence = summary.Clusters, o.sequence
	committed, err := o.name.PutIndex(ctx, o.Source.Store, &stored)
	for index := 0; err == nil && index < len(o.replacedIndexes); index++ {
		if replaced := o.replacedIndexes[index]; !replaced.IsSameObject(committed) {
			err = replaced.DeleteIndex(ctx, o.Source.Store)
		}
	}
	return err
}

// writeIndex calls write, unless another writer is ahead. isReplacement is as in startOutput.
func (w *Writer) writeIndex(ctx context.Context, name archive.IndexName, isReplacement bool, write func(periodOutput) error) error {
	output, err := w.startOutput(ctx, name, isReplacement)
	if err == nil {
		err = write(output)
		// The turn is no lease, so this node may have put its files or its index beside those of another writer.
		if _, removalErr := w.removeSurplusFiles(ctx, name); removalErr != nil {
			return removalErr
		}
	}
	if errors.Is(err, errIndexExists) {
		return nil
	}
	return err
}
