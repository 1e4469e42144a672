package checkpoint

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/base/kv"
)

// liveStore is a Pebble store on the real disk, with the checkpoints of its node.
type liveStore struct {
	*kv.Store
	t         *testing.T
	path      string
	disk      *TableFS
	directory *Directory
}

func openLiveStore(t *testing.T) *liveStore {
	root := t.TempDir()
	directory, err := OpenDirectory(vfs.Default, filepath.Join(root, "checkpoints"))
	require.NoError(t, err)
	s := &liveStore{t: t, path: filepath.Join(root, "live"), disk: NewTableFS(vfs.Default, nil), directory: directory}
	s.Store, err = kv.Open("", kv.Options{FS: s.disk, Directory: s.path}, "test/1", nil)
	require.NoError(t, err)
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func (s *liveStore) writeCheckpoint(key string, commits bool) error {
	require.NoError(s.t, s.Write(kv.Entry{Key: kv.Key(key), Value: []byte(key)}))
	writer, err := s.directory.NewWriter(s.disk)
	require.NoError(s.t, err)
	defer func() { require.NoError(s.t, writer.Discard()) }()
	frozen, err := s.Freeze("test/1", func(codec.StreamWriter) error { return nil })
	require.NoError(s.t, err)
	if !commits {
		return frozen.WriteTo(filepath.Join(writer.path, "store"))
	}
	if err := writer.WriteStore("store", frozen); err != nil {
		return err
	}
	_, err = writer.Commit(Manifest{Positions: testPositions})
	return err
}

func (s *liveStore) editFile(pattern string, edit func([]byte) []byte) {
	paths, err := filepath.Glob(filepath.Join(s.path, pattern))
	require.NoError(s.t, err)
	require.NotEmpty(s.t, paths)
	content, err := os.ReadFile(paths[0])
	require.NoError(s.t, err)
	require.NoError(s.t, os.WriteFile(paths[0], edit(content), 0o600))
}

func flipBit(content []byte) []byte {
	content[10] ^= 1
	return content
}

func truncateContent(content []byte) []byte { return content[:len(content)/2] }

func TestDamagedLiveTableEntersNoCheckpoint(t *testing.T) {
	for name, testCase := range map[string]struct {
		isInCheckpoint bool
		edit           func([]byte) []byte
	}{
		"new table with a flipped bit": {false, flipBit},
		"new table truncated":          {false, truncateContent},
		"shared table truncated":       {true, truncateContent},
	} {
		t.Run(name, func(t *testing.T) {
			store := openLiveStore(t)
			require.NoError(t, store.writeCheckpoint("a", testCase.isInCheckpoint))
			store.editFile("*.sst", testCase.edit)
			require.True(t, IsDamage(store.writeCheckpoint("b", true)))
		})
	}
}

func TestDamagedSharedTableEntersNoArchive(t *testing.T) {
	store := openLiveStore(t)
	require.NoError(t, store.writeCheckpoint("a", true))
	require.NoError(t, store.writeCheckpoint("b", true))
	newest := store.directory.Newest()
	require.NoError(t, store.directory.WriteArchive(io.Discard, newest))
	store.editFile("*.sst", flipBit)
	require.ErrorIs(t, store.directory.WriteArchive(io.Discard, newest), ErrDamaged)
	require.NotContains(t, store.directory.List(), newest)
}

func TestDamagedLiveManifestEntersNoCheckpoint(t *testing.T) {
	var firstSize int
	for name, edit := range map[string]func([]byte) []byte{
		"flipped bit":           flipBit,
		"truncated":             truncateContent,
		"truncated at a record": func(content []byte) []byte { return content[:firstSize] },
	} {
		t.Run(name, func(t *testing.T) {
			store := openLiveStore(t)
			require.NoError(t, store.writeCheckpoint("a", true))
			store.editFile("MANIFEST-*", func(content []byte) []byte {
				firstSize = len(content)
				return content
			})
			require.NoError(t, store.writeCheckpoint("b", true))
			store.editFile("MANIFEST-*", edit)
			require.True(t, IsDamage(store.writeCheckpoint("c", true)))
		})
	}
}

func TestExhaustedResourceIsNoDamage(t *testing.T) {
	var failure error
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error { return failure }))
	directory := openDirectory(t, disk)
	committed := commitCheckpoint(t, directory, 1000)
	for _, errno := range []syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EACCES} {
		failure = &fs.PathError{Op: "open", Path: committed.Path, Err: errno}
		err := directory.Verify(committed)
		require.ErrorIs(t, err, errno)
		require.NotErrorIs(t, err, ErrDamaged)
		require.Equal(t, committed, directory.Newest())
	}
	failure = nil
	require.NoError(t, directory.Verify(committed))
	closed, output := io.Pipe()
	require.NoError(t, closed.Close())
	require.ErrorIs(t, directory.WriteArchive(output, committed), io.ErrClosedPipe)
	require.Equal(t, committed, directory.Newest(), "a reader that goes away says nothing about the checkpoint")

	failure = syscall.EIO
	require.ErrorIs(t, directory.Verify(committed), ErrDamaged)
	require.Empty(t, directory.List())
}
