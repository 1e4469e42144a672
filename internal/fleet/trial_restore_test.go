package fleet

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/client"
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

func TestRestoredInstanceWithRefusedCredentialsIsATrial(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) }))
	defer server.Close()
	directory, err := client.New(client.Options{Servers: []string{server.URL}})
	require.NoError(t, err)
	_, refusal := directory.ClusterStatus(t.Context(), "")
	original, restored := newConfirmed(t), newInstance("a", testInstance+1)
	require.NoError(t, restored.Restore(original.Freeze()()))
	for _, instance := range []*Ownership{original, restored} {
		require.Error(t, instance.recordSyncError(refusal))
		require.Equal(t, instance == restored, instance.MayBeTrialRestore())
	}
}
