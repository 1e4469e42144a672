package kv

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/internal/base/codec"
)

const testFormat = "test/1"

var directoriesByBackend = map[string]string{"memory": "", "pebble": "live"}

func writeNoState(codec.StreamWriter) error        { return nil }
func readNoState(*Store, codec.StreamReader) error { return nil }

func openStore(t require.TestingT, checkpointDirectory string, options Options) *Store {
	store, err := Open(checkpointDirectory, options, testFormat, readNoState)
	require.NoError(t, err)
	return store
}

func writeCheckpoint(store *Store, directory string) error {
	checkpoint, err := store.Freeze(testFormat, writeNoState)
	if err != nil {
		return err
	}
	return checkpoint.WriteTo(directory)
}

func readAll(store *Store) (map[string]string, error) {
	contents := map[string]string{}
	return contents, store.Scan(Key{0}, Key{0xff}, func(entry Entry) error {
		contents[string(entry.Key)] = string(entry.Value)
		return nil
	})
}

// storeMachine compares a store with a map. A checkpoint must have the contents at Freeze, whatever is written later.
type storeMachine struct {
	options          Options
	store            *Store
	expected, frozen map[string]string
	checkpoint       *Checkpoint
	checkpointCount  int
}

var keyGenerator = rapid.StringMatching(`[a-c]{1,2}`)

func (m *storeMachine) Set(t *rapid.T) {
	key, value := keyGenerator.Draw(t, "key"), rapid.StringN(0, 3, -1).Draw(t, "value")
	m.expected[key] = value
	require.NoError(t, m.store.Write(Entry{Key(key), append([]byte{}, value...)}))
}

func (m *storeMachine) Delete(t *rapid.T) {
	key := keyGenerator.Draw(t, "key")
	delete(m.expected, key)
	require.NoError(t, m.store.Write(Entry{Key: Key(key)}))
}

func (m *storeMachine) DeletePrefix(t *rapid.T) {
	prefix := keyGenerator.Draw(t, "prefix")
	maps.DeleteFunc(m.expected, func(key, _ string) bool { return strings.HasPrefix(key, prefix) })
	require.NoError(t, m.store.DeleteRange(Key(prefix), Key(prefix).PrefixEnd()))
}

func (m *storeMachine) FreezeOrRestore(t *rapid.T) {
	if m.checkpoint == nil {
		var err error
		m.checkpoint, err = m.store.Freeze(testFormat, writeNoState)
		require.NoError(t, err)
		m.frozen = maps.Clone(m.expected)
		return
	}
	m.checkpointCount++
	directory := fmt.Sprint("checkpoint-", m.checkpointCount)
	require.NoError(t, m.checkpoint.WriteTo(directory))
	if m.checkpoint = nil; rapid.Bool().Draw(t, "restore") {
		require.NoError(t, m.store.Close())
		m.store, m.expected = openStore(t, directory, m.options), m.frozen
	}
}

func (m *storeMachine) Check(t *rapid.T) {
	actual, err := readAll(m.store)
	require.NoError(t, err)
	require.Equal(t, m.expected, actual)
	for _, key := range []string{"a", "ab"} {
		value, err := m.store.Get(Key(key))
		require.NoError(t, err)
		expected, found := m.expected[key]
		require.Equal(t, found, value != nil)
		require.Equal(t, expected, string(value))
	}
}

func TestStoreMatchesMap(t *testing.T) {
	for backend, directory := range directoriesByBackend {
		t.Run(backend, rapid.MakeCheck(func(t *rapid.T) {
			machine := &storeMachine{options: Options{FS: vfs.NewMem(), Directory: directory}, expected: map[string]string{}}
			machine.store = openStore(t, "", machine.options)
			defer func() { require.NoError(t, machine.store.Close()) }()
			t.Repeat(rapid.StateMachineActions(machine))
		}))
	}
}

func newRandomEntries(seed byte, count int) []Entry {
	source := rand.NewChaCha8([32]byte{seed})
	entries := make([]Entry, count)
	for index := range entries {
		entries[index] = Entry{Key("k").WithNumber(source.Uint64()), make([]byte, 100)}
		_, _ = source.Read(entries[index].Value)
	}
	return entries
}

// runUntilError makes Pebble flush and compact, and returns the first error.
func runUntilError(fs vfs.FS) error {
	store, err := Open("", Options{FS: fs, Directory: "live"}, testFormat, readNoState)
	if err != nil {
		return err
	}
	defer store.Close()
	for round := range 5 {
		if err := errors.Join(store.Write(newRandomEntries(byte(round), 20)...), writeCheckpoint(store, fmt.Sprint("checkpoint-", round))); err != nil {
			return err
		}
	}
	return nil
}

// Without failStopFS, this test exits the process at a manifest write and hangs at a table write.
func TestDiskThatFailsAtAnyOperationReturnsError(t *testing.T) {
	for run := int64(0); ; run++ {
		var operationCount atomic.Int64
		err := runUntilError(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			// Every other run has a full disk, which still serves reads.
			if operationCount.Add(1) > run/2 && (run%2 == 0 || operation.Kind.ReadOrWrite() == errorfs.OpIsWrite) {
				return syscall.ENOSPC
			}
			return nil
		})))
		if err == nil {
			require.Greater(t, run, int64(100))
			return
		}
		require.ErrorIs(t, err, syscall.ENOSPC, "run %d", run)
	}
}

func TestFailedCheckpointLeavesStoreUsable(t *testing.T) {
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.HasPrefix(operation.Path, "full") {
			return syscall.ENOSPC
		}
		return nil
	}))
	store := openStore(t, "", Options{FS: fs, Directory: "live"})
	defer store.Close()
	require.NoError(t, store.Write(newRandomEntries(1, 10)...))
	require.ErrorIs(t, writeCheckpoint(store, "full"), syscall.ENOSPC)
	require.NoError(t, store.Write(newRandomEntries(2, 10)...))
	require.NoError(t, writeCheckpoint(store, "checkpoint"))
}

func TestDamagedTableReturnsError(t *testing.T) {
	damages := map[string]func(fs vfs.FS, path string) error{
		"removed": vfs.FS.Remove,
		"overwritten": func(fs vfs.FS, path string) error {
			file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt(bytes.Repeat([]byte{1}, 8), 20_000)
			return errors.Join(err, file.Close())
		},
	}
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			options := Options{FS: vfs.NewMem(), Directory: "live"}
			store := openStore(t, "", options)
			require.NoError(t, errors.Join(store.Write(newRandomEntries(1, 1000)...), writeCheckpoint(store, "checkpoint"), store.Close()))
			names, err := options.FS.List("checkpoint/pebble")
			require.NoError(t, err)
			table := names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })]
			require.NoError(t, damage(options.FS, "checkpoint/pebble/"+table))

			if store, err = Open("checkpoint", options, testFormat, readNoState); err == nil {
				defer store.Close()
				_, err = readAll(store)
				require.Error(t, store.Write(newRandomEntries(2, 1)...), "the error must persist")
			}
			require.Error(t, err)
		})
	}
}

func TestOtherFormatIsRefused(t *testing.T) {
	options := Options{FS: vfs.NewMem()}
	require.NoError(t, writeCheckpoint(openStore(t, "", options), "checkpoint"))
	_, err := Open("checkpoint", options, "test/2", readNoState)
	require.ErrorContains(t, err, `unsupported format "test/1", expected "test/2"`)
}

func TestCloseDuringReadsReturnsErrClosed(t *testing.T) {
	store := openStore(t, "", Options{FS: vfs.NewMem(), Directory: "live"})
	errs := make([]error, 4)
	var readers sync.WaitGroup
	for index := range errs {
		readers.Go(func() {
			for errs[index] == nil {
				_, errs[index] = readAll(store)
			}
		})
	}
	for round := range 5 {
		checkpoint, err := store.Freeze(testFormat, writeNoState)
		require.NoError(t, err)
		require.NoError(t, store.Write(newRandomEntries(byte(round), 100)...))
		checkpoint.Discard()
	}
	require.NoError(t, store.Close())
	readers.Wait()
	for _, err := range errs {
		require.ErrorIs(t, err, ErrClosed)
	}
}

func BenchmarkOpenAndCheckpoint(b *testing.B) {
	for backend, directory := range directoriesByBackend {
		b.Run(backend, func(b *testing.B) {
			entries := newRandomEntries(1, 100)
			for b.Loop() {
				store := openStore(b, "", Options{FS: vfs.NewMem(), Directory: directory})
				require.NoError(b, errors.Join(store.Write(entries...), writeCheckpoint(store, "checkpoint"), store.Close()))
			}
		})
	}
}

// A node whose disk is nearly full accepts only the action that fills a gap. No later write starts a compaction.
func TestCheckpointOmitsDeletedValues(t *testing.T) {
	const valueBytes, entryCount = 16 << 10, 512
	store := openStore(t, "", Options{FS: vfs.NewMem(), Directory: "live"})
	defer store.Close()
	measureCheckpoint := func(directory string) (size int64) {
		require.NoError(t, writeCheckpoint(store, directory))
		names, err := store.fs.List(store.fs.PathJoin(directory, pebbleDirectoryName))
		require.NoError(t, err)
		for _, name := range names {
			info, err := store.fs.Stat(store.fs.PathJoin(directory, pebbleDirectoryName, name))
			require.NoError(t, err)
			size += info.Size()
		}
		return size
	}
	source, prefix := rand.NewChaCha8([32]byte{}), NewPrefix("a", 'w')
	for number := range uint64(entryCount) {
		value := make([]byte, valueBytes)
		_, _ = source.Read(value)
		require.NoError(t, store.Write(Entry{prefix.WithNumber(number), value}))
	}
	require.Greater(t, measureCheckpoint("full"), int64(valueBytes*entryCount))
	for number := range uint64(entryCount - 1) {
		require.NoError(t, store.Write(Entry{Key: prefix.WithNumber(number)}))
	}
	require.Less(t, measureCheckpoint("drained"), int64(2*valueBytes))
	remaining, err := readAll(store)
	require.NoError(t, err)
	require.Len(t, remaining, 1)
}
