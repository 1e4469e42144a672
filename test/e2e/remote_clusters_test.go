package e2e_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestCommandsExitUncheckedForRemoteClustersInScope(t *testing.T) {
	t.Parallel()
	for remoteCount, expectedCode := range map[int]int{0: 0, 1: 3} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/status" {
				assert.NoError(t, json.NewEncoder(w).Encode(api.Status{Ready: true, Quorum: true, Cell: "c1", RemoteClusterCount: remoteCount}))
			}
		}))
		t.Cleanup(server.Close)
		for _, arguments := range [][]string{{"status", "--exit-code"}, {"findings"}} {
			_, stderr := harness.RunCommand(t, expectedCode, append(arguments, "--server", server.URL)...)
			if remoteCount == 0 {
				require.NotContains(t, stderr, "covers only")
			} else {
				require.Contains(t, stderr, "covers only cell c1, which does not check 1 of the clusters")
			}
		}
	}
}
