package recording

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

func TestFileThatIsCutOrDamagedGivesAPrefixOfTheSegment(t *testing.T) {
	path, store, segment := filepath.Join(t.TempDir(), "segment"), kubetest.NewStore(), NewSegment(1)
	require.NoError(t, segment.CreateFile(path, []byte("header")))
	for index := range 3 {
		event := store.CommitChange(watch.Modified, kubetest.NewPod("prod", fmt.Sprint("pod-", index), "1"))
		segment.AddEvent(event)
		segment.AddProgress(event.Revision)
		segment.flushFile(false)
	}
	segment.CloseFile()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	readEndRevision := func(content []byte) int64 {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		loaded, header, err := ReadFile(path)
		if err != nil {
			return 0
		}
		require.Equal(t, "header", string(header))
		_, endRevision := loaded.GetRange()
		require.Equal(t, listVersions(t, store, endRevision), listVersions(t, Reader{Segment: loaded, EndRevision: endRevision}, endRevision))
		return endRevision
	}
	for length := 0; length < len(content); length += 7 {
		readEndRevision(content[:length])
		content[length] ^= 0x10
		readEndRevision(content)
		content[length] ^= 0x10
	}
	require.EqualValues(t, 6, readEndRevision(content))
}
