package wal

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/platform/host"
	"github.com/to-harbor/plimsoll/internal/raftlog/transport"
)

// withHostLog opens the log in directory on the real disk.
func withHostLog(b *testing.B, directory string, use func(*Log)) {
	machine, err := host.Start(directory, transport.Options{})
	require.NoError(b, err)
	log, err := Open(machine.Platform, Options{
		Directory: directory, GroupCount: 9, SegmentBytes: 32 << 20, CacheBytes: 64 << 20,
		AfterSync: func(uint64) error { return nil },
	})
	require.NoError(b, err)
	use(log)
	machine.Stop()
	require.NoError(b, log.Close())
}

// appendConcurrently appends from writers that each wait for their previous entry to be durable.
func appendConcurrently(log *Log, writerCount, entryBytes, entryCount int) {
	data := make([]byte, entryBytes)
	_, _ = rand.Read(data)
	unsynced := make(chan struct{}, writerCount)
	for i := range entryCount {
		group := i % len(log.groups)
		unsynced <- struct{}{}
		log.loop.Post(func() {
			index := log.GetLastIndex(group) + 1
			log.Append(group, Entry{Index: index, Data: data})
			log.SetHardState(group, HardState{Commit: index})
			log.Sync(func() { <-unsynced })
		})
	}
	for range writerCount {
		unsynced <- struct{}{}
	}
}

func BenchmarkSyncedAppend(b *testing.B) {
	for _, load := range []struct{ writerCount, entryBytes int }{{1, 4 << 10}, {60, 4 << 10}, {60, 64 << 10}} {
		b.Run(fmt.Sprintf("writers=%d/bytes=%d", load.writerCount, load.entryBytes), func(b *testing.B) {
			b.SetBytes(int64(load.entryBytes))
			withHostLog(b, b.TempDir(), func(log *Log) { appendConcurrently(log, load.writerCount, load.entryBytes, b.N) })
		})
	}
}

// BenchmarkOpen opens a log of 1 GiB that is in the page cache.
func BenchmarkOpen(b *testing.B) {
	const entryBytes, entryCount = 4 << 10, 256 << 10
	directory := b.TempDir()
	withHostLog(b, directory, func(log *Log) { appendConcurrently(log, 500, entryBytes, entryCount) })
	b.SetBytes(entryBytes * entryCount)
	b.ReportAllocs()
	for b.Loop() {
		withHostLog(b, directory, func(log *Log) { require.EqualValues(b, entryCount/9+1, log.GetLastIndex(0)) })
	}
}
