package bucket

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/archive/archivetest"
)

func TestDirectoryAndMemoryStoresKeepContract(t *testing.T) {
	for _, scheme := range []string{"", "file://"} {
		store, err := Open(t.Context(), scheme+t.TempDir())
		require.NoError(t, err)
		archivetest.CheckStore(t, store)
	}
	archivetest.CheckStore(t, &archivetest.Store{})
}

func TestRemovedDirectoryIsNeitherEmptyNorCreated(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "volume")
	require.NoError(t, os.Mkdir(directory, 0o700))
	store, err := Open(t.Context(), directory)
	require.NoError(t, err)
	require.NoError(t, os.Remove(directory))
	require.ErrorIs(t, store.Put(t.Context(), "cell/object", nil), os.ErrNotExist)
	_, err = store.List(t.Context(), "cell/")
	require.ErrorIs(t, err, os.ErrNotExist)
	require.NoDirExists(t, directory)
}
