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

func TestMissingArchiveIsAnErrorUntilItWouldHaveExpired(t *testing.T) {
	store := newTestStore(t, Options{})
	scanArchive := func(cell string) error { return store.ScanArchive(cell, 0, api.AlertFilter{}, nil) }
	require.NoError(t, NewArchiveWriter("quiet", 0, 1, store.ApplyTransferPart).Flush())
	require.NoError(t, scanArchive("quiet"))
	require.ErrorContains(t, scanArchive("lost"), "restored")
	for _, cell := range []string{"quiet", "lost"} {
		require.NoError(t, store.ApplyTransferPart(EncodeArchiveLoss(cell)))
	}
	require.NoError(t, scanArchive("quiet"))
	require.ErrorContains(t, scanArchive("lost"), "restored")
	store.advanceDays(91)
	require.NoError(t, scanArchive("lost"))
}

func TestArchiveRefusesCursorBeyondItsEnd(t *testing.T) {
	store := newTestStore(t, Options{})
	require.NoError(t, NewArchiveWriter("old", 0, 1, store.ApplyTransferPart).Add(api.Alert{Seq: 3}))
	require.NoError(t, store.ScanArchive("old", 3, api.AlertFilter{}, nil))
	require.ErrorContains(t, store.ScanArchive("old", 4, api.AlertFilter{}, nil), "end at seq 3")
}
