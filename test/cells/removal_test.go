package cells_test

import (
	"encoding/json"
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

func TestDrainEndsOnlyOnceTheCellsActionsAreArchived(t *testing.T) {
	t.Parallel()
	f := startArchivedFleet(t, 1, localcell.Options{NodeCount: 1}, "")
	sendViolations(t, f.operator, "lost-1:1")
	runCommand(t, f.survivor, 0, "cells", "unpin", "lost-*")
	require.NoError(t, f.operator.ChangeCell(t.Context(), f.lostName, api.CellChange{State: api.CellDraining}))
	runCommand(t, f.survivor, 0, "cells", "move", "lost-1", "c3")
	f.waitUntilArchived(f.lost)
	calledAt := time.Now()
	runCommand(t, f.survivor, 0, "cells", "drain", f.lostName)
	status, err := f.lost.Nodes[0].Client.Status(t.Context())
	require.NoError(t, err)
	require.True(t, status.Archive.ArchivedUntil.After(calledAt))
}

func TestFailoverDeliversTheAlertsThatItRecovers(t *testing.T) {
	t.Parallel()
	var isAvailable, isDelivered atomic.Bool
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var body json.RawMessage
		if json.NewDecoder(r.Body).Decode(&body) != nil || !isAvailable.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else if strings.Contains(string(body), `"lost-1:2"`) {
			isDelivered.Store(true)
		}
	}))
	t.Cleanup(receiver.Close)
	secretsDirectory := filepath.Dir(harness.WriteFile(t, "key", "whsec_"+strings.Repeat("A", 44)))
	f := startArchivedFleet(t, 1, localcell.Options{NodeCount: 1, Arguments: []string{"--secrets-dir", secretsDirectory}},
		fmt.Sprintf("receivers: [{name: feed, webhook: {url: '%s', signing_secret: key, mode: alerts}}]", receiver.URL))
	source := newClient(t, f.lost)
	sendViolations(t, source, "lost-1:1")
	f.waitUntilArchived(f.lost)
	f.stopArchiving()
	sendViolations(t, source, "lost-1:2")
	source.Close()
	runCommand(t, f.survivor, 0, "cells", "move", "lost-1", "c3")
	eraseNodes(t, f.lost.Nodes...)
	isAvailable.Store(true)
	f.runFailover(0, "--secrets-dir", secretsDirectory)
	harness.WaitUntil(t, func(c *assert.CollectT) { require.True(c, isDelivered.Load()) })
}
