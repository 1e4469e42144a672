package kv

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// BenchmarkDigestHistory appends the digest blocks of 120 million actions to 60 clusters with Zipf rates.
func BenchmarkDigestHistory(b *testing.B) {
	const blockCount, blockBytes = 120_000, 5 << 10
	for b.Loop() {
		store := openStore(b, "", Options{FS: vfs.Default, Directory: b.TempDir()})
		source := rand.NewChaCha8([32]byte{})
		clusters := rand.NewZipf(rand.New(source), 1.1, 1, 59)
		for index := range uint64(blockCount) {
			entry := Entry{OwnerPrefix(fmt.Sprint(clusters.Uint64())).WithNumber(index), make([]byte, blockBytes)}
			_, _ = source.Read(entry.Value)
			require.NoError(b, store.Write(entry))
		}
		total := store.backend.(*pebbleBackend).db.Metrics().Total()
		b.ReportMetric(float64(total.TableBytesCompacted)/(blockCount*blockBytes), "rewrites/byte")
		b.ReportMetric(float64(total.Sublevels), "sublevels")
		require.NoError(b, store.Close())
	}
}
