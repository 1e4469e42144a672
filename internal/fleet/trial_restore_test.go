package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoredInstanceIsATrialUnlessTheDirectoryIsUnavailable(t *testing.T) {
	original, restored := newConfirmed(t), newInstance("a", testInstance+1)
	require.False(t, original.MayBeTrialRestore())
	require.NoError(t, restored.Restore(original.Freeze()()))
	require.True(t, restored.MayBeTrialRestore())
	require.Error(t, restored.recordSyncError(ErrUnavailable))
	require.False(t, restored.MayBeTrialRestore())
	require.Error(t, restored.recordSyncError(newOtherInstanceError("a")))
	require.True(t, restored.MayBeTrialRestore())
	require.Error(t, restored.recordSyncError(ErrUnavailable))
	require.True(t, restored.MayBeTrialRestore(), "a refusal outlasts a restart of the directory")
}
