package agent

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

func (a *testAgent) sendProbe(path string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	a.monitor.NewHandler().ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
	return response
}

func TestAgentIsReadyOnlyWithCellAndWhileCaughtUp(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.commitObjects(kubetest.NewNamespace("prod", "acme"), kubetest.NewNamespace("unowned", ""))
		active, standby := f.startAgent(), f.startAgent()
		misconfigured := f.startAgent(func(a *testAgent) { a.isDisconnected.Store(true) })
		f.requireCurrent(testCluster, 1, 0)
		require.Equal(t, http.StatusOK, active.sendProbe("/readyz").Code)
		require.Equal(t, http.StatusOK, standby.sendProbe("/readyz").Code)
		require.Equal(t, http.StatusServiceUnavailable, misconfigured.sendProbe("/readyz").Code)
		require.Equal(t, http.StatusOK, misconfigured.sendProbe("/healthz").Code)

		metrics := active.sendProbe("/metrics").Body.String()
		for _, expected := range []string{"plimsoll_agent_active 1\n", "plimsoll_agent_actions_total 1\n", "plimsoll_agent_snapshots_total 1\n",
			fmt.Sprintf("plimsoll_agent_coverage_gaps %d\n", len(f.getRecord(testCluster).Coverage))} {
			require.Contains(t, metrics, expected)
		}
		require.Contains(t, fmt.Sprint(f.getRecord(testCluster).Coverage), "unowned")
		require.NotContains(t, metrics+active.sendProbe("/status").Body.String(), "unowned")
		require.Contains(t, standby.sendProbe("/metrics").Body.String(), "plimsoll_agent_active 0\n")

		f.store.StallKind(commit.Pods)
		f.commitNodes(1, convergenceTime)
		require.Contains(t, active.sendProbe("/readyz").Body.String(), "behind its cluster")
	})
}
