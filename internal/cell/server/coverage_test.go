package server

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func formatCoverage(version int, rule string) string {
	return fmt.Sprintf(`{"cluster":"c","version":%d,"put_coverage":{"gaps":[{"reason":"unreadable","rules":[%q]}]}}
{"cluster":"c","version":%[1]d,"heartbeat":{}}
`, version, rule)
}

func TestFleetLimitIsUncheckedWithoutTheCoverageOfItsObjects(t *testing.T) {
	s := startServer(t, Options{})
	requireReply(t, s.sendRequest("PUT /v1/config", strings.NewReader(
		`fleet_limits: [{name: claims, limit: 8, pool: "*"}, {name: pods, limit: 8, resource: gpu}]`)), http.StatusOK, "claims")
	for index, step := range []struct{ rule, expected string }{
		{"network-exposed", `(?s)"claims","state":"within".*"pods","state":"within"`},
		{"device-conflict", `(?s)"claims","state":"unchecked".*cannot read all claims.*"pods","state":"within"`},
		{"counter-overcommit", `(?s)"claims","state":"unchecked".*"pods","state":"unchecked".*cannot read all pods`},
		{"counter-overcommit/devices", `(?s)"claims","state":"within".*"pods","state":"within"`},
	} {
		s.checkActions(t, formatCoverage(index+1, step.rule))
		require.Eventually(t, func() bool { return s.node.Status().Clusters[0].State == api.StateCurrent }, waitTimeout, pollInterval)
		require.Regexp(t, step.expected, s.sendRequest("GET /v1/limits", nil).body)
	}
}

func TestPartialGapOfACoveredRuleMakesWindowsUncheckedAndPages(t *testing.T) {
	s := startServer(t, Options{})
	s.checkActions(t, formatCoverage(1, "cross-tenant-write")+formatCoverage(2, "network-unprotected/unmodelled"))
	requireReply(t, s.sendRequest("GET /v1/window?cluster=c&from=1&to=1", nil), http.StatusOK, "clear")
	requireReply(t, s.sendRequest("GET /v1/window?cluster=c&from=1&to=2", nil), http.StatusOK, "unchecked")
	requireReply(t, s.sendRequest("GET /v1/status", nil), http.StatusOK, `"coverage_lost":true`)
	requireReply(t, s.sendRequest("GET /v1/incidents", nil), http.StatusOK, `"rule":"window-lost"`)
}

func TestWindowNamesTheRulesThatWereOff(t *testing.T) {
	s := startServer(t, Options{})
	for index, settings := range []string{"{}", "rules: {host-access: {mode: off}}", "rules: {host-access: {clusters: [{cluster: other, mode: off}]}}"} {
		_, revision := s.node.GetRevisedConfig()
		requireReply(t, s.sendRequest(fmt.Sprint("PUT /v1/config?revision=", revision), strings.NewReader(settings)), http.StatusOK, "")
		s.checkActions(t, formatCoverage(2*index+1, "cross-tenant-write")+formatCoverage(2*index+2, "cross-tenant-write"))
	}
	disabled := []api.Rule{api.RuleHostAccess}
	for versions, expected := range map[api.VersionRange]api.Window{
		{From: 1, To: 2}: {Result: api.WindowClear},
		{From: 3, To: 4}: {Result: api.WindowClear, DisabledRules: disabled},
		{From: 4, To: 6}: {Result: api.WindowClear, DisabledRules: disabled},
		{From: 5, To: 5}: {Result: api.WindowClear},
	} {
		actual, err := s.client.DescribeWindow(t.Context(), "c", versions.From, versions.To)
		require.NoError(t, err)
		require.Equal(t, expected, actual, versions)
	}
}
