package client

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestFollowerResumesAtItsLastMatchAfterALostPosition(t *testing.T) {
	n := startFakeNode(t).setHandler(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Query().Get("after") {
		case "":
			fmt.Fprint(w, `{"seq":1}`+"\n"+`{"passed_seq":5}`+"\n")
		case "1":
			fmt.Fprintln(w, `{"seq":2,"generation":7}`)
		default:
			refuseWithCode(http.StatusConflict)(w, r)
		}
	})
	var seqs []uint64
	require.NoError(t, newTestClient(t, Options{}, n).FollowAlerts(t.Context(), api.AlertQuery{Limit: 2}, func(alert api.Alert) error {
		seqs = append(seqs, alert.Seq)
		return nil
	}))
	require.Equal(t, []uint64{1, 2}, seqs)
}
