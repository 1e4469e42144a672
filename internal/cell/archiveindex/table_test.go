package archiveindex

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRowsAreAddedWhileAFileIsWritten(t *testing.T) {
	type numberedRow struct {
		Tenant string `parquet:"tenant"`
		Number int    `parquet:"number"`
	}
	const writerCount, rowCount = 2, 2*maxFileRowCount + 10
	var fileCount atomic.Int32
	var readCounts [rowCount]atomic.Int32
	hasSecondFile := make(chan struct{})
	table := tableWriter[numberedRow]{getTenant: func(row *numberedRow) string { return row.Tenant }, groupRowCount: intervalGroupRowCount}
	table.put = func(data []byte) (string, error) {
		number := fileCount.Add(1)
		switch number {
		case 1:
			<-hasSecondFile
		case 2:
			close(hasSecondFile)
		}
		return fmt.Sprint(number), decodeRows(data, "", func(row *numberedRow) { readCounts[row.Number].Add(1) })
	}
	var writers sync.WaitGroup
	var addedCount atomic.Int64
	for range writerCount {
		writers.Go(func() {
			for number := addedCount.Add(1) - 1; number < rowCount; number = addedCount.Add(1) - 1 {
				table.addRow(&numberedRow{Tenant: []string{"b", "a"}[number%2], Number: int(number)})
			}
		})
	}
	writers.Wait()
	keys, err := table.finish()
	require.NoError(t, err)
	require.Equal(t, []string{"1", "2", "3"}, keys)
	for number := range readCounts {
		if count := readCounts[number].Load(); count != 1 {
			t.Fatalf("row %d is stored %d times", number, count)
		}
	}
}
