package wal

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/platform/host"
	"github.com/to-harbor/plimsoll/internal/transport"
)

// BenchmarkSyncedAppend appends to the real disk from writers that each wait for their previous entry to be durable.
func BenchmarkSyncedAppend(b *testing.B) {
	for _, load := range []struct{ writerCount, entryBytes int }{{1, 4 << 10}, {60, 4 << 10}, {60, 64 << 10}} {
		b.Run(fmt.Sprintf("writers=%d/bytes=%d", load.writerCount, load.entryBytes), func(b *testing.B) {
			directory := b.TempDir()
			machine, err := host.Start(directory, transport.Options{})
			require.NoError(b, err)
			log, err := Open(machine.Platform, Options{
				Directory: directory, GroupCount: 9, SegmentBytes: 32 << 20, CacheBytes: 64 << 20,
				AfterSync: func(uint64) error { return nil },
			})
			require.NoError(b, err)
			defer log.Close()
			defer machine.Stop()

			data := make([]byte, load.entryBytes)
			_, _ = rand.Read(data)
			unsynced := make(chan struct{}, load.writerCount)
			b.SetBytes(int64(len(data)))
			for i := 0; b.Loop(); i++ {
				group := i % len(log.groups)
				unsynced <- struct{}{}
				machine.Platform.Loop.Post(func() {
					index := log.GetLastIndex(group) + 1
					log.Append(group, Entry{Index: index, Data: data})
					log.SetHardState(group, HardState{Commit: index})
					log.Sync(func() { <-unsynced })
				})
			}
		})
	}
}
