package archiveindex

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go"

	"github.com/to-harbor/plimsoll/internal/archive"
)

const (
	// maxFileRowCount bounds the rows that a writer holds, to about 30 MB.
	maxFileRowCount = 128 << 10
	// The rows of a file are sorted by tenant, so a query for one tenant decodes only few of its row groups.
	intervalGroupRowCount = 16 << 10
	totalGroupRowCount    = 2 << 10
	readBatchRowCount     = 512
)

// tableWriter splits rows into Parquet files. The first column of Row is its tenant.
type tableWriter[Row any] struct {
	getTenant     func(*Row) string
	groupRowCount int64
	put           func(data []byte) (key string, err error)
	rows          []Row
	keys          []string
	// err is the first failure, after which rows are dropped.
	err error
}

func (w *tableWriter[Row]) addRow(row *Row) {
	if w.rows = append(w.rows, *row); len(w.rows) == maxFileRowCount {
		w.flushRows()
	}
}

func (w *tableWriter[Row]) flushRows() {
	if len(w.rows) > 0 && w.err == nil {
		w.err = w.writeFile()
	}
	w.rows = w.rows[:0]
}

func (w *tableWriter[Row]) writeFile() error {
	// Within a tenant the rows keep their order, in which those of one holder are adjacent and compress well.
	order := make([]int32, len(w.rows))
	for index := range order {
		order[index] = int32(index)
	}
	slices.SortFunc(order, func(a, b int32) int {
		return cmp.Or(cmp.Compare(w.getTenant(&w.rows[a]), w.getTenant(&w.rows[b])), cmp.Compare(a, b))
	})
	var data bytes.Buffer
	writer := parquet.NewGenericWriter[Row](&data, parquet.Compression(&parquet.Zstd), parquet.MaxRowsPerRowGroup(w.groupRowCount))
	batch := make([]Row, 0, readBatchRowCount)
	for indexes := range slices.Chunk(order, readBatchRowCount) {
		batch = batch[:0]
		for _, index := range indexes {
			batch = append(batch, w.rows[index])
		}
		if _, err := writer.Write(batch); err != nil {
			return err
		}
	}
	if err := writer.Close(); err != nil {
		return err
	}
	key, err := w.put(data.Bytes())
	w.keys = append(w.keys, key)
	return err
}

// finish returns the sorted keys of all files.
func (w *tableWriter[Row]) finish() ([]string, error) {
	w.flushRows()
	slices.Sort(w.keys)
	return w.keys, w.err
}

// readTable passes visit the rows of the files keys. It may leave out those of another tenant than tenant, unless that is "".
func readTable[Row any](ctx context.Context, store archive.Store, keys []string, tenant string, visit func(*Row)) error {
	for _, key := range keys {
		data, err := archive.GetTableFile(ctx, store, key)
		if err != nil {
			return err
		}
		if err := decodeRows(data, tenant, visit); err != nil {
			return fmt.Errorf("object %s is %w: %w", key, archive.ErrForeign, err)
		}
	}
	return nil
}

func decodeRows[Row any](data []byte, tenant string, visit func(*Row)) (err error) {
	defer func() {
		// The library panics on a schema that it cannot convert to Row.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("decode the Parquet file: %v", cause)
		}
	}()
	file, err := parquet.OpenFile(bytes.NewReader(data), int64(len(data)), parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err != nil {
		return err
	}
	batch := make([]Row, readBatchRowCount)
	for index, group := range file.RowGroups() {
		bounds := file.Metadata().RowGroups[index].Columns[0].MetaData.Statistics
		if tenant != "" && bounds.MaxValue != nil && (tenant < string(bounds.MinValue) || tenant > string(bounds.MaxValue)) {
			continue
		}
		reader := parquet.NewGenericRowGroupReader[Row](group)
		for err = nil; err == nil; {
			var count int
			count, err = reader.Read(batch)
			for index := range batch[:count] {
				visit(&batch[index])
			}
		}
		if closeErr := reader.Close(); !errors.Is(err, io.EOF) || closeErr != nil {
			return errors.Join(err, closeErr)
		}
	}
	return nil
}
