package archiveindex

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/parquet-go/parquet-go"

	"github.com/to-harbor/plimsoll/internal/archive"
)

const (
	// maxFileRowCount bounds the rows that each goroutine of a writer holds, to about 30 MB.
	maxFileRowCount = 128 << 10
	// The rows of a file are sorted by tenant, so a query for one tenant decodes only few of its row groups.
	intervalGroupRowCount = 16 << 10
	totalGroupRowCount    = 2 << 10
	readBatchRowCount     = 512
)

// tableWriter splits rows into Parquet files. The first column of Row is its tenant. Calls of addRow may be concurrent, and
// each encodes the file that it fills while the others go on.
type tableWriter[Row any] struct {
	getTenant     func(*Row) string
	groupRowCount int64
	put           func(data []byte) (key string, err error)

	mutex sync.Mutex
	rows  []Row
	// spareBuffers has empty slices for rows.
	spareBuffers [][]Row
	keys         []string
	// err is the first failure, after which rows are dropped.
	err error
}

func (w *tableWriter[Row]) addRow(row *Row) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.rows = append(w.rows, *row); len(w.rows) == maxFileRowCount {
		w.flushRows()
	}
}

// flushRows releases w.mutex, which its caller holds, while it writes.
func (w *tableWriter[Row]) flushRows() {
	rows := w.rows
	if len(rows) == 0 || w.err != nil {
		w.rows = rows[:0]
		return
	}
	if w.rows = nil; len(w.spareBuffers) > 0 {
		w.rows, w.spareBuffers = w.spareBuffers[0], w.spareBuffers[1:]
	}
	key, err := func() (string, error) {
		w.mutex.Unlock()
		defer w.mutex.Lock()
		defer clear(rows)
		return w.writeFile(rows)
	}()
	w.keys, w.err, w.spareBuffers = append(w.keys, key), cmp.Or(w.err, err), append(w.spareBuffers, rows[:0])
}

func (w *tableWriter[Row]) writeFile(rows []Row) (key string, err error) {
	// Within a tenant the rows keep their order, in which those of one holder are adjacent and compress well.
	indexesByTenant := map[string][]int32{}
	for index := range rows {
		tenant := w.getTenant(&rows[index])
		indexesByTenant[tenant] = append(indexesByTenant[tenant], int32(index))
	}
	order := make([]int32, 0, len(rows))
	for _, tenant := range slices.Sorted(maps.Keys(indexesByTenant)) {
		order = append(order, indexesByTenant[tenant]...)
	}
	var data bytes.Buffer
	writer := parquet.NewGenericWriter[Row](&data, parquet.Compression(&parquet.Zstd), parquet.MaxRowsPerRowGroup(w.groupRowCount))
	batch := make([]Row, 0, readBatchRowCount)
	for indexes := range slices.Chunk(order, readBatchRowCount) {
		batch = batch[:0]
		for _, index := range indexes {
			batch = append(batch, rows[index])
		}
		if _, err := writer.Write(batch); err != nil {
			return "", err
		}
	}
	if err := writer.Close(); err != nil {
		return "", err
	}
	return w.put(data.Bytes())
}

// finish returns the sorted keys of all files. Every call of addRow must have returned.
func (w *tableWriter[Row]) finish() ([]string, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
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
