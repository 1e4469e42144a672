package e2e_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestRemovalOfTheLeaderWaitsForItsPush(t *testing.T) {
	t.Parallel()
	var startedCount, answeredCount atomic.Int64
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.Header.Get("webhook-id"), ":opened") {
			startedCount.Add(1)
			time.Sleep(2 * time.Second)
			answeredCount.Add(1)
		}
	}))
	t.Cleanup(receiver.Close)
	keyPath := harness.WriteFile(t, "key", "whsec_dGVzdC1rZXktb2YtMjQtYnl0ZXMtLi4u")
	cell, cellClient := harness.StartCell(t, localcell.Options{NodeCount: 5, Arguments: []string{"--secrets-dir", filepath.Dir(keyPath), "--election-timeout", "2s"}})
	settings := fmt.Sprintf("receivers: [{name: pager, webhook: {url: '%s', signing_secret: key}}]", receiver.URL)
	runOnCell(t, cell, 0, "config", "apply", harness.WriteFile(t, "config.yaml", settings))
	postActions(t, cell.Nodes[0], overcommitActions, http.StatusOK)
	var status api.Status
	harness.WaitUntil(t, func(collect *assert.CollectT) {
		require.Positive(collect, startedCount.Load())
		var err error
		status, err = cellClient.Status(t.Context())
		require.NoError(collect, err)
	})
	runOnCell(t, cell, 0, "members", "remove", status.ControlLeader)
	require.Positive(t, answeredCount.Load(), "the removal has preceded the reply")
}
