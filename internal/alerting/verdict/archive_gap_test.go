package verdict

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestArchiveRefusesCursorThatRetentionHadOvertaken(t *testing.T) {
	store := newTestStore(t, Options{})
	writer := NewArchiveWriter("old", 0, 1, store.ApplyTransferPart)
	require.NoError(t, writer.Add(api.Alert{Seq: 901}))
	scanArchive := func(after uint64) error {
		return store.ScanArchive("old", after, api.AlertFilter{}, func([]byte) error { return nil })
	}
	require.EqualError(t, scanArchive(1), "the alerts of cell old with seq 2 to 900 have expired")
	require.NoError(t, scanArchive(0))
	require.NoError(t, scanArchive(900))
}
