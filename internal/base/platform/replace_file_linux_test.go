package platform

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// inotify reports no fsync, but the directory is opened for nothing else.
func TestReplaceFileSyncsTheDirectoryAfterTheRename(t *testing.T) {
	directory := t.TempDir()
	watcher, err := syscall.InotifyInit1(syscall.IN_NONBLOCK | syscall.IN_CLOEXEC)
	require.NoError(t, err)
	defer syscall.Close(watcher)
	_, err = syscall.InotifyAddWatch(watcher, directory, syscall.IN_MOVED_TO|syscall.IN_CLOSE_NOWRITE)
	require.NoError(t, err)

	require.NoError(t, ReplaceFile(filepath.Join(directory, "backup"), func(*os.File) error { return nil }))

	events := make([]byte, 4096)
	count, err := syscall.Read(watcher, events)
	require.NoError(t, err)
	var masks []uint32
	for events = events[:count]; len(events) > 0; events = events[syscall.SizeofInotifyEvent+binary.NativeEndian.Uint32(events[12:]):] {
		masks = append(masks, binary.NativeEndian.Uint32(events[4:]))
	}
	require.Equal(t, []uint32{syscall.IN_MOVED_TO, syscall.IN_CLOSE_NOWRITE | syscall.IN_ISDIR}, masks)
}
