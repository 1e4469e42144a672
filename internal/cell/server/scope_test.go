package server

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/cell/scope"
	"github.com/to-harbor/plimsoll/internal/fleet"
	"github.com/to-harbor/plimsoll/internal/security"
)

// scopedFleet is two cells with one token file. c1 owns eu-*, and c2 every other cluster.
type scopedFleet struct {
	cells   []*testServer
	secrets map[string]string
}

// formatSharedBreaches returns actions whose versions 6 and 7 over-commit a node of acme and birch, whose version 9
// over-commits one of birch alone, and whose version 11 makes birch use a claim of acme.
func formatSharedBreaches(cluster string) string {
	var lines strings.Builder
	for index, body := range []string{
		`"put_namespace":{"name":"acme-prod","tenant":"acme"}`,
		`"put_namespace":{"name":"birch-prod","tenant":"birch"}`,
		`"put_node":{"name":"shared-node","capacity":{"cpu":4}}`,
		`"put_node":{"name":"birch-node","capacity":{"cpu":1}}`,
		`"bind":{"pod":"acme-pod","namespace":"acme-prod","node":"shared-node","requests":{"cpu":3}}`,
		`"actor":"birch-scheduler","bind":{"pod":"birch-pod","namespace":"birch-prod","node":"shared-node","requests":{"cpu":2}}`,
		`"actor":"birch-scheduler","bind":{"pod":"birch-pod-2","namespace":"birch-prod","node":"shared-node","requests":{"cpu":1}}`,
		`"put_pool":{"name":"gpus","devices":[{"name":"gpu-0"}]}`,
		`"bind":{"pod":"birch-pod-3","namespace":"birch-prod","node":"birch-node","requests":{"cpu":2}}`,
		`"allocate":{"claim":"acme-claim","namespace":"acme-prod","devices":[{"pool":"gpus","device":"gpu-0"}]}`,
		`"bind":{"pod":"birch-pod-4","namespace":"birch-prod","node":"birch-node","claims":["acme-claim"]}`,
	} {
		fmt.Fprintf(&lines, "{\"cluster\":%q,\"version\":%d,%s}\n", cluster, index+1, body)
	}
	return lines.String()
}

func startScopedFleet(t *testing.T) *scopedFleet {
	f, path := &scopedFleet{secrets: map[string]string{}}, filepath.Join(t.TempDir(), "tokens.yaml")
	for _, token := range []security.Token{
		{Name: "admin", Role: security.RoleAdmin},
		{Name: "acme", Role: security.RoleRead, Tenants: []string{"acme"}},
		{Name: "birch", Role: security.RoleRead, Tenants: []string{"birch"}},
		{Name: "pair", Role: security.RoleRead, Tenants: []string{"acme", "absent"}, Clusters: []string{"eu-1"}},
		{Name: "absent", Role: security.RoleRead, Tenants: []string{"absent"}},
		{Name: "europe", Role: security.RoleRead, Clusters: []string{"eu-1"}},
	} {
		var err error
		f.secrets[token.Name], err = security.CreateToken(path, token)
		require.NoError(t, err)
	}
	tokens, err := security.LoadTokenSet(path)
	require.NoError(t, err)
	cellMap := api.CellMap{Cells: []api.Cell{{Name: "c1", Clusters: []string{"eu-*"}}, {Name: "c2", Default: true}}}
	for index := range cellMap.Cells {
		f.cells = append(f.cells, &testServer{Server: httptest.NewUnstartedServer(nil)})
		cellMap.Cells[index].Servers = []string{"http://" + f.cells[index].Listener.Addr().String()}
	}
	for index, s := range f.cells {
		s.start(t, Options{Tokens: tokens, Ownership: fleet.NewOwnership(cellMap.Cells[index].Name, cellMap), CellCredentials: fleet.Credentials{Token: f.secrets["admin"]}})
		s.client, err = client.New(client.Options{Servers: []string{s.URL}, Token: f.secrets["admin"]})
		require.NoError(t, err)
	}
	initializeFleet(t, f.cells...)
	f.cells[0].checkActions(t, formatSharedBreaches("eu-1"))
	f.cells[0].checkActions(t, formatSharedBreaches("eu-hidden"))
	f.cells[1].checkActions(t, formatSharedBreaches("us-hidden"))
	return f
}

func (f *scopedFleet) sendRequest(token, requestLine string) reply {
	return f.cells[0].sendRequest(requestLine, nil, "Authorization", "Bearer "+f.secrets[token])
}

// waitForReply repeats the request, because a slow machine can miss the timeout of a count, a view or a cell's status.
func (f *scopedFleet) waitForReply(t *testing.T, token, requestLine, expectedText string) {
	t.Helper()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		actual := f.sendRequest(token, requestLine)
		require.Equal(collect, http.StatusOK, actual.code, actual.body)
		require.Contains(collect, actual.body, expectedText)
	}, waitTimeout, pollInterval, "%s as %s", requestLine, token)
}

func (f *scopedFleet) newContext(t *testing.T, token string) context.Context {
	return client.WithToken(t.Context(), f.secrets[token])
}

// listRequests returns requests for every operation of the OpenAPI file, with every alert and incident of eu-1 as its ID.
func (f *scopedFleet) listRequests(t *testing.T) map[string][]string {
	ids := []string{"eu-1:6", "eu-1:7", "eu-1:9", "eu-1:11", "eu-hidden:6", "us-hidden:6", "us-hidden:9"}
	for _, listed := range f.cells[0].handler.options.Incidents.List(api.IncidentFilter{}, true) {
		ids = append(ids, url.PathEscape(listed.ID))
	}
	queries := []string{
		"", "?cluster=eu-1", "?newest=2", "?limit=1", "?resolved=true", "?cluster=eu-1&node=shared-node", "?cluster=eu-1&tenant=acme", "?cluster=eu-1&from=1&to=11",
		"?cluster=eu-1&node=mirch-node", "?cluster=eu-1&tenant=mirch", "?tenant=acme&since=2020-01-01T00:00:00Z", "?cluster=eu-1&version=11",
	}
	requests := map[string][]string{}
	_, operations := loadOpenAPI(t)
	for pattern := range operations {
		for _, id := range ids {
			for _, query := range queries {
				path := strings.NewReplacer("{$}", "", "{id}", id, "{cluster}", "eu-1", "{name}", "eu-1").Replace(pattern)
				requests[pattern] = append(requests[pattern], path+query)
			}
		}
		slices.Sort(requests[pattern])
		requests[pattern] = slices.Compact(requests[pattern])
	}
	return requests
}

func TestNoRouteShowsNamesOutsideTheScope(t *testing.T) {
	f := startScopedFleet(t)
	accesses := map[string]access{}
	for _, route := range f.cells[0].handler.listRoutes() {
		accesses[route.pattern] = route.access
	}
	requests := f.listRequests(t)
	require.Contains(t, requests, "GET /metrics")
	for token, foreignNames := range map[string]string{"acme": "birch", "pair": "birch|-hidden", "europe": "-hidden"} {
		for pattern, requestLines := range requests {
			isOpen := slices.Contains(tenantRoutes, pattern) || token == "europe" && slices.Contains(clusterRoutes, pattern)
			var successCount int
			for _, requestLine := range requestLines {
				actual := f.sendRequest(token, requestLine)
				require.NotZero(t, actual.code, "%s: %s", requestLine, actual.body)
				if actual.code == http.StatusOK {
					successCount++
				}
				// An error may repeat the ID of the request.
				if actual.code == http.StatusOK || !strings.Contains(requestLine, "-hidden") {
					require.NotRegexp(t, foreignNames, actual.body, "%s as %s", requestLine, token)
				}
				if !isOpen && accesses[pattern] != accessPublic {
					require.Equal(t, http.StatusForbidden, actual.code, "%s as %s", requestLine, token)
				}
			}
			// No cell has been removed, so there are no archived alerts.
			require.True(t, !isOpen || successCount > 0 || pattern == "GET /v1/cells/{name}/alerts", "%s never succeeds as %s", pattern, token)
		}
	}
	for _, requestLine := range []string{"GET /v1/alerts?tenant=birch", "GET /v1/alerts?actor=birch-scheduler", "GET /v1/status?cluster=eu-hidden"} {
		requireReply(t, f.sendRequest("pair", requestLine), http.StatusForbidden, "")
	}
}

func TestNoConformanceCaseShowsAnotherTenant(t *testing.T) {
	f := startScopedFleet(t)
	paths, err := filepath.Glob("../../../test/conformance/testdata/*.jsonl")
	require.NoError(t, err)
	for index, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		// A namespace that changes its owner is rightly shown to both.
		if regexp.MustCompile(`"name":"acme-prod","tenant":"birch"`).Match(content) {
			content = []byte(strings.ReplaceAll(string(content), "acme-prod", "transferred"))
		}
		if !strings.HasSuffix(path, ".expected.jsonl") && strings.Contains(string(content), `"birch"`) {
			f.cells[0].checkActions(t, regexp.MustCompile(`"cluster":"[^"@]*`).ReplaceAllString(string(content), fmt.Sprintf(`"cluster":"eu-case-%d`, index)))
		}
	}
	for token, foreignNames := range map[string]string{"acme": "birch|globex|cedar", "birch": "acme|globex|cedar"} {
		for _, path := range []string{"/v1/alerts", "/v1/findings", "/v1/incidents?resolved=true"} {
			actual := f.sendRequest(token, "GET "+path)
			requireReply(t, actual, http.StatusOK, "eu-case-")
			for line := range strings.Lines(actual.body) {
				require.NotRegexp(t, foreignNames, line, "%s as %s", path, token)
			}
		}
	}
}

func TestTenantSeesItsOwnRecords(t *testing.T) {
	f := startScopedFleet(t)
	for requestLine, expected := range map[string]string{
		"GET /v1/alerts/eu-1:6":                    `"pod":"acme-pod"`,
		"GET /v1/fleet/alerts/us-hidden:6":         "node-overcommit at node shared-node, counter cpu: 5 of 4",
		"GET /v1/incidents":                        `"id":"eu-1:6:node-overcommit"`,
		"GET /v1/findings?cluster=eu-1":            "6 of 4",
		"GET /v1/holders?cluster=eu-1":             `"claim":"acme-claim"`,
		"GET /v1/fleet/status":                     `"cluster":"us-hidden"`,
		"GET /v1/status?cluster=eu-1":              `{"rule":"node-overcommit","severity":"critical","count":1}`,
		"GET /console/alerts/eu-1:6":               "still standing",
		"GET /console/alerts/eu-1:7":               "Granted to acme-prod/acme-pod",
		"GET /console/overview?cluster=eu-1":       "node-overcommit: 1",
		"GET /v1/window?cluster=eu-1&from=1&to=11": "violations",

		"GET /v1/resource-hours?tenant=acme&since=2020-01-01T00:00:00Z": `"resource":"cpu"`,
	} {
		f.waitForReply(t, "acme", requestLine, expected)
	}
	requireReply(t, f.sendRequest("admin", "GET /v1/status?cluster=eu-1"), http.StatusOK, `{"rule":"node-overcommit","severity":"critical","count":2}`)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		actual := f.sendRequest("absent", "GET /v1/status")
		require.Contains(collect, actual.body, `"cluster":"eu-1"`)
		require.NotRegexp(collect, "findings|open_incident_count", actual.body)
	}, waitTimeout, pollInterval)
	f.waitForReply(t, "birch", "GET /console/alerts/eu-1:6", "Granted to birch-prod/birch-pod")
	requireReply(t, f.sendRequest("acme", "GET /v1/alerts/eu-1:9"), http.StatusNotFound, "")
	requireReply(t, f.sendRequest("europe", "GET /v1/alerts/eu-1:9"), http.StatusOK, "birch-pod-3")

	// The subject of this alert is a pod of birch, so its state must be found without that.
	ctx, cell := f.newContext(t, "acme"), f.cells[0].client
	explanation := display.Explanation{Cluster: api.ClusterStatus{State: api.StateCurrent}}
	require.NoError(t, cell.Call(ctx, http.MethodGet, "/v1/alerts/eu-1:11", nil, &explanation.Alert))
	require.Zero(t, explanation.Alert.Evidence[0].Subject)
	require.NoError(t, explanation.LoadFindings(func(query api.FindingQuery, visit func(api.FindingLine) error) error {
		return cell.ScanFindings(ctx, query, visit)
	}))
	require.Contains(t, explanation.DescribeState(0), "still standing")
}

// overcommitCrowdedNode makes acme the smallest holder of an over-committed node of eu-2, after api.MaxAlertTenants tenants in name order.
func (f *scopedFleet) overcommitCrowdedNode(t *testing.T) {
	bodies := []string{fmt.Sprintf(`"put_node":{"name":"crowded","capacity":{"cpu":%d}}`, 2*api.MaxAlertTenants)}
	for index := range api.MaxAlertTenants + 1 {
		tenant, amount := fmt.Sprintf("a%04d", index), 2
		if index == 0 {
			tenant, amount = "acme", 1
		}
		bodies = append(bodies, fmt.Sprintf(`"put_namespace":{"name":%[1]q,"tenant":%[1]q}`, tenant),
			fmt.Sprintf(`"bind":{"pod":%[1]q,"namespace":%[1]q,"node":"crowded","requests":{"cpu":%d},"ingress":"closed"}`, tenant, amount))
	}
	var lines strings.Builder
	for index, body := range bodies {
		fmt.Fprintf(&lines, "{\"cluster\":\"eu-2\",\"version\":%d,%s}\n", index+1, body)
	}
	f.cells[0].checkActions(t, lines.String())
}

func TestTenantAfterTheListedOnesSeesTheFinding(t *testing.T) {
	f := startScopedFleet(t)
	f.overcommitCrowdedNode(t)
	f.waitForReply(t, "acme", "GET /v1/findings?cluster=eu-2", "node-overcommit at node crowded")
	f.waitForReply(t, "acme", "GET /v1/status?cluster=eu-2", `{"rule":"node-overcommit","severity":"critical","count":1}`)
}

func TestTenantAfterTheListedOnesSeesTheAlert(t *testing.T) {
	f := startScopedFleet(t)
	f.overcommitCrowdedNode(t)
	f.waitForReply(t, "admin", "GET /v1/alerts?cluster=eu-2&tenant=acme", "node-overcommit")
	f.waitForReply(t, "admin", "GET /v1/findings?cluster=eu-2&tenant=acme", "node-overcommit")
	for _, requestLine := range []string{"GET /v1/alerts?cluster=eu-2", "GET /v1/alerts?cluster=eu-2&newest=1", "GET /v1/fleet/alerts?cluster=eu-2"} {
		f.waitForReply(t, "acme", requestLine, "node-overcommit at node crowded")
		require.NotRegexp(t, `"a[0-9]{4}\b`, f.sendRequest("acme", requestLine).body)
	}
}

func TestTenantFiltersAreExactForAnAlertWithManyTenants(t *testing.T) {
	f := startScopedFleet(t)
	f.overcommitCrowdedNode(t)
	for _, path := range []string{"/v1/alerts", "/v1/incidents", "/v1/findings", "/v1/fleet/alerts"} {
		f.waitForReply(t, "acme", "GET "+path+"?cluster=eu-2", "node-overcommit")
		f.waitForReply(t, "admin", "GET "+path+"?cluster=eu-2&tenant=acme", "node-overcommit")
		require.NotContains(t, waitForList(t, f.cells[0], path+"?cluster=eu-2", "Authorization", "Bearer "+f.secrets["absent"]), "node-overcommit", path)
		require.NotContains(t, waitForList(t, f.cells[0], path+"?cluster=eu-2&tenant=zeta", "Authorization", "Bearer "+f.secrets["admin"]), "node-overcommit", path)
	}
}

func TestScopedStatusCountsRemoteClusters(t *testing.T) {
	f := startScopedFleet(t)
	const field = "remote_cluster_count"
	require.NotContains(t, f.sendRequest("pair", "GET /v1/status").body, field)
	_, err := f.cells[0].client.MoveCluster(t.Context(), "eu-1", "c2")
	require.NoError(t, err)
	for _, token := range []string{"pair", "europe"} {
		f.waitForReply(t, token, "GET /v1/status", `"`+field+`":1,`)
	}
	f.waitForReply(t, "acme", "GET /v1/status", field)
	require.NotContains(t, f.sendRequest("acme", "GET /v1/status?cluster=eu-hidden").body, field)
	require.NotContains(t, f.sendRequest("admin", "GET /v1/status").body, field)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		actual := f.cells[1].sendRequest("GET /v1/status", nil, "Authorization", "Bearer "+f.secrets["pair"])
		require.Contains(collect, actual.body, `"cluster":"eu-1"`)
		require.NotContains(collect, actual.body, field)
	}, waitTimeout, pollInterval)
}

func TestScopeAppliesBehindTheQueryLimit(t *testing.T) {
	s := startServer(t, Options{})
	writeWindow := s.handler.limitConcurrency(func(w http.ResponseWriter, _ *http.Request) error {
		require.Equal(t, http.StatusNotFound, findStatusCode(writeJSON(w, api.Silence{})), "package scope has no projection for a silence")
		return writeJSON(w, api.Window{DisabledRules: []api.Rule{"own-birch-in-eu"}})
	})
	recorder := httptest.NewRecorder()
	require.NoError(t, writeWindow(scopedWriter{recorder, &scope.Scope{Tenants: []string{"acme"}}}, httptest.NewRequest(http.MethodGet, "/v1/window", nil)))
	require.Contains(t, recorder.Body.String(), `"disabled_rules":["own"]`)
}

func TestReportKeepsToTheScope(t *testing.T) {
	f := startScopedFleet(t)
	const request = "GET /v1/report?since=2020-01-01T00:00:00Z"
	own := f.sendRequest("acme", request+"&tenant=acme")
	requireReply(t, own, http.StatusOK, `"id":"eu-1:6"`)
	require.NotRegexp(t, "birch|globex|cedar|omitted", own.body)
	requireReply(t, f.sendRequest("acme", request), http.StatusForbidden, "needs the parameter tenant")
	requireReply(t, f.sendRequest("acme", request+"&tenant=birch"), http.StatusForbidden, "does not cover")
	requireReply(t, f.sendRequest("europe", request), http.StatusOK, `"id":"eu-1:9"`)

	report, err := f.cells[0].client.BuildReport(f.newContext(t, "admin"), api.ReportQuery{Since: time.Unix(1, 0)})
	require.NoError(t, err)
	require.Subset(t, report.Clusters, []string{"eu-1", "us-hidden"})
	report, err = f.cells[0].client.BuildReport(f.newContext(t, "europe"), api.ReportQuery{Since: time.Unix(1, 0)})
	require.NoError(t, err)
	require.NotContains(t, fmt.Sprint(report), "us-hidden")
	require.Zero(t, report.OmittedViolationCount)
}

func TestLimitsCountOnlyRecordsInTheScope(t *testing.T) {
	f := startScopedFleet(t)
	ctx, cell := f.newContext(t, "pair"), f.cells[0].client
	listIDs := func(query api.AlertQuery) (ids []string) {
		require.NoError(t, cell.ScanAlerts(ctx, query, func(alert api.Alert) error {
			ids = append(ids, alert.ID)
			return nil
		}))
		return ids
	}
	require.Equal(t, []string{"eu-1:5", "eu-1:6", "eu-1:7", "eu-1:11"}, listIDs(api.AlertQuery{}))
	require.Equal(t, []string{"eu-1:7", "eu-1:11"}, listIDs(api.AlertQuery{Newest: 2}))
	require.Equal(t, []string{"eu-1:11"}, listIDs(api.AlertQuery{After: 3, Limit: 1}))

	var rules []api.Rule
	for query := (api.FindingQuery{Limit: 1}); rules == nil || query.After != ""; {
		next := ""
		require.NoError(t, cell.ScanFindings(ctx, query, func(line api.FindingLine) error {
			rules, next = append(rules, line.Rule), line.Next
			return nil
		}))
		require.NotContains(t, next, api.RuleForeignClaim, "the cursor encodes the pod of birch")
		query.After = next
	}
	require.Equal(t, []api.Rule{api.RuleForeignClaim, api.RuleNetworkUnprotected, api.RuleNodeOvercommit}, rules)
}

func TestFleetViewKeepsScopesApart(t *testing.T) {
	f := startScopedFleet(t)
	for _, token := range []string{"admin", "europe"} {
		f.waitForReply(t, token, "GET /v1/fleet/status", `{"cell":"c2","state":"current"`)
	}
	f.cells[1].Close()
	require.NotContains(t, f.sendRequest("europe", "GET /v1/fleet/status").body, "us-hidden")
	requireReply(t, f.sendRequest("admin", "GET /v1/fleet/status"), http.StatusOK, `"cluster":"us-hidden","state":"unchecked"`)
}

func TestExpiredTokenLosesItsRequestsFeedAndStream(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens.yaml")
	expiry := time.Now().Add(time.Hour).UTC().Truncate(time.Second)
	secret, err := security.CreateToken(path, security.Token{Name: "admin", Role: security.RoleAdmin, Expires: expiry})
	require.NoError(t, err)
	tokens, err := security.LoadTokenSet(path)
	require.NoError(t, err)
	go tokens.Watch(t.Context(), slog.New(slog.DiscardHandler))
	s := startServer(t, Options{Tokens: tokens})
	stream := s.openActionStream(t, secret)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	feed, err := s.client.Download(client.WithToken(ctx, secret), "", "/v1/alerts?follow=true&keepalive=50ms")
	require.NoError(t, err)
	defer feed.Close()

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path+".new", []byte(strings.Replace(string(content), expiry.Format(time.RFC3339), "2020-01-01T00:00:00Z", 1)), 0o600))
	require.NoError(t, os.Rename(path+".new", path))
	_, err = io.Copy(io.Discard, feed)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	writeBatchFrame(t, stream, 1, "", encodeUnbind("eu-1", 1))
	requireReplyFrame(t, stream, 1, http.StatusUnauthorized, "expired at 2020-01-01")
	requireReply(t, s.sendRequest("GET /v1/status", nil, "Authorization", "Bearer "+secret), http.StatusUnauthorized, "expired at 2020-01-01")
}
