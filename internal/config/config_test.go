package config_test

import (
	"bytes"
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/api/resource"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

const examplePath = "../../deploy/plimsoll.yaml"

func TestExampleParsesAndRoundTrips(t *testing.T) {
	parsed, err := config.ReadFile(examplePath)
	require.NoError(t, err)
	require.Equal(t, config.ModeOff, parsed.Rules[api.RuleUnknownDevice].Mode)
	require.Equal(t, config.PinnedLimit{Cluster: "eu-1", Pool: "node7/gpu", Counter: "memory", Limit: resource.MustParse("80Gi")}, parsed.PinnedLimits[0])
	require.EqualValues(t, 90*24*time.Hour, parsed.Retention.AlertAge)
	require.Len(t, parsed.ListEndpoints(), 3)

	encoded, err := json.Marshal(parsed)
	require.NoError(t, err)
	source, err := os.ReadFile(examplePath)
	require.NoError(t, err)
	savedOnWindows := "\ufeff" + strings.ReplaceAll(string(source), "\n", "\r\n")
	for _, data := range [][]byte{encoded, []byte(savedOnWindows)} {
		reparsed, err := config.Read(bytes.NewReader(data))
		require.NoError(t, err)
		require.Equal(t, parsed, reparsed)
	}
}

func TestMaintenanceWindowMatchesClusterRuleAndTime(t *testing.T) {
	parsed, err := config.ReadFile(examplePath)
	require.NoError(t, err)
	window := parsed.MaintenanceWindows[0]
	require.True(t, parsed.IsMuted("eu-1@2", api.RuleCapacityInflated, window.Start))
	require.False(t, parsed.IsMuted("eu-1", api.RuleCapacityInflated, window.End))
	require.False(t, parsed.IsMuted("eu-2", api.RuleCapacityInflated, window.Start))
	require.False(t, parsed.IsMuted("eu-1", api.RuleDeviceConflict, window.Start))
}

func TestInvalidConfigurationNamesCause(t *testing.T) {
	for _, test := range [][2]string{
		{"# nothing", "is empty"},
		{"rules: {}\n---\nreceivers: []", "more than one YAML document"},
		{"rules: {}\nrules: {}", `"rules" already defined`},
		{"rules:\n\tx: 1", "line 2"},
		{"rules: {device-conflict: {sevrity: warning}}", `unknown field "rules.device-conflict.sevrity"`},
		{"rules: {device-conflicts: {}}", `Unsupported value: "device-conflicts"`},
		{"rules: {device-conflict: {mode: mute}}", "rules[device-conflict].mode"},
		{"oversubscription: [{resource: cpu}]", "oversubscription[0].ratio"},
		{"oversubscription: [{node_selector: {match_expressions: [{key: a, operator: Gt}]}}]", `unknown operator "Gt"`},
		{"pinned_limits: [{pool: p, counter: c}]", "pinned_limits[0].limit"},
		{"pinned_limits: [{pool: p, counter: c, limit: -1}]", "not a non-negative quantity"},
		{"retention: {alert_bytes: 500m}", "not a whole"},
		{"pinned_limits: [{pool: p, node: a, counter: c, limit: 0}]", "exactly one of node and pool"},
		{"exceptions: [{rule: foreign-claim, reason: r}]", "exceptions[0].expires"},
		{"retired_clusters: [eu-1@2]", "without an epoch"},
		{"receivers: [{name: a}]", "exactly one of alertmanager and webhook"},
		{"receivers: [{name: a, webhook: {url: 'file:///a', signing_secret: k}}]", "receivers[0].webhook.url"},
		{"receivers: [{name: a, webhook: {url: 'http://example.com', signing_secret: ../k}}]", "signing_secret"},
		{strings.Repeat("#", config.MaxBytes+1), "larger than the limit"},
	} {
		_, err := config.Read(strings.NewReader(test[0]))
		require.ErrorContains(t, err, test[1])
	}
}
