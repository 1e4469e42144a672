package config_test

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/api/resource"

	"github.com/to-harbor/plimsoll/action"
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
		{"exceptions: [{rule: quota-exceeded, subject: {node: a}}]", "exceptions[0].subject.node: Invalid value: never matches: the subjects of quota-exceeded have only tenant"},
		{"fleet_limits: [{name: a, limit: 1}]", "must have resource, pool or both"},
		{"fleet_limits: [{name: a, resource: cpu}]", "fleet_limits[0].limit"},
		{"fleet_limits: [{name: a, resource: cpu, pool: p, limit: 1}]", "cannot be added to cpu or bytes"},
		{"fleet_limits: [{name: a, resource: cpu, limit: 1, for: 5s}]", "must be at least 15s"},
		{"retired_clusters: [eu-1@2]", "without an epoch"},
		{"{expected_clusters: [eu-1], retired_clusters: [eu-1]}", "must not be in retired_clusters"},
		{"receivers: [{name: a, filter: {rules: [typo]}, alertmanager: {urls: ['http://a']}}]", "receivers[0].filter.rules[0]"},
		{"receivers: [{name: a, filter: {severity: warning}, alertmanager: {urls: ['http://a']}}, {name: b, alertmanager: {urls: ['http://a']}}]", "no other receiver"},
		{"receivers: [{name: a}]", "exactly one of alertmanager and webhook"},
		{"receivers: [{name: a, webhook: {url: 'file:///a', signing_secret: k}}]", "receivers[0].webhook.url"},
		{"receivers: [{name: a, webhook: {url: 'http://example.com', signing_secret: ../k}}]", "signing_secret"},
		{"exceptions: [{rule: foreign-claim, subject: {node: }}]", `line 1: "node" has no value`},
		{"exceptions: [{rule: foreign-claim, cluster: ''}]", `"cluster" has no value`},
		{"exceptions: [{rule: foreign-claim, subject: {}}]", `"subject" has no value`},
		{"exceptions:\n- rule: foreign-claim\n  subject:\n", `line 3: "subject" has no value`},
		{"exceptions: [{expires: tomorrow}]", "expected a time"},
		{"maintenance_windows: [{rules: []}]", `"rules" has no value`},
		{"oversubscription: [{resource: cpu, node_selector: , ratio: 2}]", `"node_selector" has no value`},
		{"oversubscription: [{resource: cpu, ratio: 1,5}]", "decimal point"},
		{"oversubscription:\n- resource: cpu\n  ratio: 1,5", `line 3: ratio is "1,5": expected a number with a decimal point`},
		{"oversubscription: [{resource: 'nvidia.com/*', ratio: 2}]", "without *"},
		{"receivers: [{name: a, webhook: {url: 'http://example.com'}}]", "holds the signing key"},
		{`rules: {"\e[2J": {}}`, `rules[\x1b[2J]`},
		{strings.Repeat("#", config.MaxBytes+1), "larger than the limit"},
	} {
		_, err := config.Read(strings.NewReader(test[0]))
		require.ErrorContains(t, err, test[1])
	}
}

func TestScalarsTakeTheTypeOfTheirField(t *testing.T) {
	parsed, err := config.Read(strings.NewReader(`
oversubscription:
- {resource: cpu, ratio: 010, node_selector: {match_labels: {a: 2026-11-01, b: 1.10, c: true, d: "", 0x10: 007}}}
pinned_limits:
- &pin {node: 0012, counter: cpu, limit: 0100}
- {<<: *pin, node: 1e3}
exceptions: [{rule: foreign-claim, cluster: eu-*, reason: 42, expires: 2027-03-01}]
receivers:
`))
	require.NoError(t, err)
	require.Equal(t, action.Labels{
		{Key: "0x10", Value: "007"}, {Key: "a", Value: "2026-11-01"}, {Key: "b", Value: "1.10"}, {Key: "c", Value: "true"}, {Key: "d"},
	}, parsed.Oversubscription[0].NodeSelector.MatchLabels)
	require.InDelta(t, 10, parsed.Oversubscription[0].Ratio, 0)
	require.Equal(t, "0012", parsed.PinnedLimits[0].Node)
	require.Equal(t, "1e3", parsed.PinnedLimits[1].Node)
	require.EqualValues(t, 100, parsed.PinnedLimits[1].Limit.Value())
	require.Equal(t, time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC), parsed.Exceptions[0].Expires)
}

func TestGlobAgreesWithRegularExpression(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawText := func(alphabet string) string {
		text := make([]byte, random.IntN(7))
		for index := range text {
			text[index] = alphabet[random.IntN(len(alphabet))]
		}
		return string(text)
	}
	for range 20000 {
		pattern, name := drawText("a/**"), drawText("aa/")
		isMatch := regexp.MustCompile("^" + strings.ReplaceAll(pattern, "*", ".*") + "$").MatchString(name)
		require.Equal(t, isMatch || pattern == "", config.MatchGlob(pattern, name), "pattern %q, name %q", pattern, name)
	}
}
