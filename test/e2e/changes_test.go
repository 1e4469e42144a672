package e2e_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestWritesAreRecordedWithTheirAuthor(t *testing.T) {
	cell, cellClient := harness.StartCell(t, localcell.Options{Secure: true})
	runAsAdmin := func(arguments ...string) string {
		stdout, _ := harness.RunCommand(t, 0, append(arguments, cell.ClientArguments()...)...)
		return stdout
	}
	runAsAdmin("config", "apply", harness.WriteFile(t, "plimsoll.yaml", "rules: {host-access: {mode: record}}\n"))
	err := cellClient.Call(t.Context(), http.MethodPut, "/v1/members/n9?version=99", api.AddMemberRequest{Address: "127.0.0.1:26000"}, nil)
	require.Equal(t, http.StatusConflict, client.GetStatusCode(err))
	silence, err := cellClient.AddSilence(t.Context(), api.SilenceRequest{IncidentFilter: api.IncidentFilter{Node: "n"}, Duration: "1h", Comment: "upgrade"})
	require.NoError(t, err)
	require.Regexp(t, `EXPIRED BY.*\n.* admin +admin +upgrade`, runAsAdmin("silences", "expire", silence.ID))

	cell.Nodes[0].Kill()
	require.NoError(t, cell.Nodes[0].Start())
	harness.WaitUntil(t, func(collect *assert.CollectT) {
		require.NoError(collect, cellClient.Call(t.Context(), http.MethodGet, "/v1/changes", nil, nil))
	})
	// On a slow disk, the outcome can miss its timeout.
	history := runAsAdmin("config", "history")
	require.Regexp(t, `(?s)UTC  admin  (applied|unknown)  PUT /v1/config\?revision=1.*\+ *host-access`, history)
	require.NotContains(t, history, "members")
	require.Regexp(t, `admin  (refused|unknown)  PUT /v1/members/n9\?version=99\n +\{"address"`, runAsAdmin("changes"))
}
