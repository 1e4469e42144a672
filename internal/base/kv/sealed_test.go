package kv

import (
	"fmt"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// change is one step of the history that all stores of a test share.
type change func(*Store) error

// drawChanges returns appends to three tables, deletions of their starts or of all of one, and writes that are not sealed.
func drawChanges(t *rapid.T) (changes []change) {
	var ends, tags [3]uint64
	for index := range rapid.IntRange(3, 60).Draw(t, "change count") {
		table := rapid.IntRange(0, 2).Draw(t, "table")
		prefix, end, tag, value := NewPrefix("a", byte('a'+2*table)), ends[table], tags[table], []byte(fmt.Sprint(index))
		number := rapid.Uint64Range(0, end).Draw(t, "number")
		switch rapid.IntRange(0, 9).Draw(t, "kind") {
		case 0:
			changes = append(changes, func(s *Store) error { return s.DeleteRange(prefix, prefix.WithNumber(number)) })
		case 1:
			ends[table] = 0
			tags[table]++
			changes = append(changes, func(s *Store) error { return s.DeletePrefixes(prefix) })
		case 2:
			changes = append(changes, func(s *Store) error { return s.Write(Entry{NewPrefix("a", 'b').WithNumber(number), value}) })
		case 3:
			changes = append(changes, func(s *Store) error { return s.Write(Entry{Key: NewPrefix("a", 'b').WithNumber(number)}) })
		default:
			ends[table] += 2
			changes = append(changes, func(s *Store) error {
				defer s.Seal(SealedSpan{Span{prefix.WithNumber(end), prefix.WithNumber(end + 2)}, tag})
				return s.Write(Entry{prefix.WithNumber(end + 1), value})
			})
		}
	}
	return changes
}

func applyChanges(t require.TestingT, store *Store, changes []change) {
	for _, apply := range changes {
		require.NoError(t, apply(store))
	}
}

// copyExcerpt leaves the checkpoint that a download makes in the directory target, whose PreviousDirectoryName is local.
func copyExcerpt(t require.TestingT, disk vfs.FS, source, local *Store, target string) {
	checkpoint, err := source.Freeze(testFormat, writeNoState)
	require.NoError(t, err)
	checkpoint.IncludesExcerpt = true
	require.NoError(t, checkpoint.WriteTo("offered-"+target))
	require.NoError(t, writeCheckpoint(local, disk.PathJoin(target, PreviousDirectoryName)))
	for _, name := range []string{stateFileName, ExcerptFileName} {
		require.NoError(t, vfs.Copy(disk, disk.PathJoin("offered-"+target, name), disk.PathJoin(target, name)))
	}
	require.NoError(t, local.Close())
}

// fetchPart fills a part of missing, if source has one, and returns its number of entries.
func fetchPart(t require.TestingT, target, source *Store, missing SealedSpan) (entryCount int, found bool) {
	var entries []Entry
	part, found, err := source.ReadSealed(missing, 20, func(entry Entry) { entries = append(entries, entry) })
	require.NoError(t, err)
	if found {
		require.NoError(t, target.Fill(part, entries))
	}
	return len(entries), found
}

// requireWholeOrRefused compares reads of store with those of reference, which lacks nothing.
func requireWholeOrRefused(t *rapid.T, store, reference *Store) {
	start := NewPrefix("a", rapid.ByteRange('a', 'e').Draw(t, "table")).WithNumber(rapid.Uint64Range(0, 20).Draw(t, "start"))
	expected, err := reference.GetFirst(start, AllKeys.End)
	require.NoError(t, err)
	if actual, err := store.GetFirst(start, AllKeys.End); err != nil {
		require.ErrorIs(t, err, ErrNotFetched)
	} else {
		require.Equal(t, expected, actual)
	}
	expectedAll, err := readAll(reference)
	require.NoError(t, err)
	actualAll, err := readAll(store)
	if len(store.ListMissing(AllKeys)) > 0 {
		require.ErrorIs(t, err, ErrNotFetched)
		return
	}
	require.NoError(t, err)
	require.True(t, maps.Equal(expectedAll, actualAll), "expected %q, got %q", expectedAll, actualAll)
}

// The local store starts from an older state, and its peer is ahead of it throughout.
func TestStoreFromAnExcerptNeverReadsShort(t *testing.T) {
	for backendName, directory := range directoriesByBackend {
		t.Run(backendName, rapid.MakeCheck(func(t *rapid.T) {
			disk, changes := vfs.NewMem(), drawChanges(t)
			open := func(checkpointDirectory, name string) *Store {
				options := Options{FS: disk}
				if directory != "" {
					options.Directory = name
				}
				store := openStore(t, checkpointDirectory, options)
				t.Cleanup(func() { require.NoError(t, store.Close()) })
				return store
			}
			local, reference, peer := open("", "local"), open("", "reference"), open("", "peer")
			position := rapid.IntRange(0, len(changes)).Draw(t, "old position")
			applyChanges(t, local, changes[:position])
			applyChanges(t, reference, changes[:position])
			applyChanges(t, peer, changes)
			for round := 0; position < len(changes); round++ {
				next := rapid.IntRange(position+1, len(changes)).Draw(t, "position")
				applyChanges(t, reference, changes[position:next])
				switch name := fmt.Sprint("checkpoint-", round); {
				case round == 0 || rapid.Bool().Draw(t, "downloads"):
					copyExcerpt(t, disk, reference, local, name)
					local = open(name, "local")
				default:
					applyChanges(t, local, changes[position:next])
					require.NoError(t, writeCheckpoint(local, name))
					require.NoError(t, local.Close())
					local = open(name, "local")
				}
				position = next
				requireWholeOrRefused(t, local, reference)
				if missing := local.ListMissing(AllKeys); len(missing) > 0 {
					fetchPart(t, local, peer, rapid.SampledFrom(missing).Draw(t, "fetched"))
					requireWholeOrRefused(t, local, reference)
				}
			}
			for missing := local.ListMissing(AllKeys); len(missing) > 0; missing = local.ListMissing(AllKeys) {
				_, found := fetchPart(t, local, peer, missing[0])
				require.True(t, found)
			}
			requireWholeOrRefused(t, local, reference)
		}))
	}
}

func TestExcerptLeavesOnlyTheNewerSealedEntriesMissing(t *testing.T) {
	options, prefix := Options{FS: vfs.NewMem()}, NewPrefix("a", 'e')
	local, peer := openStore(t, "", options), openStore(t, "", options)
	for store, count := range map[*Store]uint64{local: 90, peer: 100} {
		for number := range count {
			require.NoError(t, store.Write(Entry{prefix.WithNumber(number), []byte("value")}))
			store.Seal(SealedSpan{Span: Span{prefix.WithNumber(number), prefix.WithNumber(number + 1)}})
		}
	}
	copyExcerpt(t, options.FS, peer, local, "downloaded")
	expected := []SealedSpan{{Span: Span{prefix.WithNumber(90), prefix.WithNumber(100)}}}
	require.Equal(t, expected, openStore(t, "downloaded", options).ListMissing(AllKeys))
}
