package agent

import (
	"log/slog"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
)

func TestRedirectBetweenCellsIsRetried(t *testing.T) {
	caller, redirect := &cellCaller{logger: slog.New(slog.DiscardHandler)}, &client.StatusError{StatusCode: http.StatusTemporaryRedirect}
	require.Error(t, caller.filterRetryable(t.Context(), redirect), "a redirect without a cell map is not from a cell")
	redirect.Reply.CellMap = &api.CellMap{}
	require.NoError(t, caller.filterRetryable(t.Context(), redirect))
}
