package fleet

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestReadAlertsResumesAbortedReplyWhileItMakesProgress(t *testing.T) {
	const lastSeq = 3
	// Each reply is aborted after at most one alert.
	cell := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/alerts" {
			fmt.Fprintln(w, `{"cell":"a","quorum":true,"ready":true}`)
			return
		}
		if after, _ := strconv.Atoi(r.FormValue("after")); after < lastSeq && (after == 0 || r.Header.Get(api.HeaderFeedGeneration) == "7") {
			fmt.Fprintf(w, "{\"seq\":%d,\"generation\":7}\n", after+1)
		}
		w.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	}))
	defer cell.Close()
	view := NewView(NewOwnership("a", api.CellMap{Cells: []api.Cell{{Name: "a", Servers: []string{cell.URL}, Default: true}}}), Credentials{})
	var lines []string
	require.NoError(t, view.ReadAlerts(t.Context(), Cursor{}, api.AlertQuery{}, false, func(line *api.FleetAlert) error {
		lines = append(lines, line.Cursor+" "+string(line.Unavailable))
		return nil
	}))
	require.Equal(t, []string{"a:1.7 ", "a:2.7 ", "a:3.7 ", "a:3.7 cell-unreachable"}, lines)
}
