package server

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/fleet"
)

func TestNodeWithoutCellFlagsRefusesConfiguration(t *testing.T) {
	s := startServer(t, Options{})
	require.NoError(t, s.node.Propose(t.Context(), fleet.MachineName, []byte(`{"version":2,"confirmation":{"cell":"a","instance":1}}`)))
	requireReply(t, s.sendRequest("PUT /v1/config?fleet=true", strings.NewReader("{}")), http.StatusServiceUnavailable, "--cell a")
}
