package archivetest

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/archive"
)

// CheckStore checks the contract of archive.Store on an empty store, and closes it.
func CheckStore(t *testing.T, store archive.Store) {
	requireNames := func(directory string, expected ...string) {
		t.Helper()
		names, err := store.List(t.Context(), directory)
		require.NoError(t, err)
		require.Equal(t, expected, names)
	}
	requireNames("")
	_, err := store.Get(t.Context(), "cell/day/a")
	require.ErrorIs(t, err, archive.ErrMissing)

	large := bytes.Repeat([]byte("part"), 3<<20)
	for _, key := range []string{"cell/day/b", "cell/day/a", "cell/day/a", "cell/day-2/a", "cell/day/log/a"} {
		require.NoError(t, store.Put(t.Context(), key, []byte(key)), key)
	}
	require.NoError(t, store.Put(t.Context(), "large", large))
	stored, err := store.Get(t.Context(), "large")
	require.NoError(t, err)
	require.True(t, bytes.Equal(large, stored))
	requireNames("", "cell", "large")
	requireNames("large/")
	requireNames("cell/", "day", "day-2")
	requireNames("cell/day/", "a", "b", "log")

	require.NoError(t, store.DeleteAll(t.Context(), "cell/day/"))
	_, err = store.Get(t.Context(), "cell/day/log/a")
	require.ErrorIs(t, err, archive.ErrMissing)
	requireNames("cell/day-2/", "a")
	require.NoError(t, store.Close())
}
