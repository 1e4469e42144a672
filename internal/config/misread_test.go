package config_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/to-harbor/plimsoll/internal/config"
)

func TestValueThatWouldBeMisreadIsRefusedWithItsLine(t *testing.T) {
	const ownRule, tagError = "# é!\r\nown_rules:\n- name: own-a\n  subject: namespace\n  require: ", `line 5: YAML reads the "!"`
	for content, expectedError := range map[string]string{
		ownRule + "! ('debug' in ns.labels)":              tagError,
		ownRule + "!('debug' in ns.labels)":               tagError,
		ownRule + "&shared ! ('debug' in ns.labels)":      tagError,
		ownRule + "&shared # text\n    ! (true)":          tagError,
		ownRule + "!Ref other":                            tagError,
		"own_rules: [{name: é, when: ! true}]":            `line 1: YAML reads the "!"`,
		"incidents: {resolve_after: 0s}":                  `line 1: resolve_after is "0s": expected a value above 0`,
		"incidents: {unchecked_after: 0}":                 "expected a value above 0",
		"retention: {alert_age: 0d}":                      "expected a value above 0",
		"limits: {ledger_bytes: 0Gi}":                     "expected a value above 0",
		"fleet_limits: [{name: a, for: 0s}]":              "expected a value above 0",
		"receivers: [{name: a, filter: {clusters: []}}]":  `"clusters" has no value`,
		"incidents:\n  resolve_after: 90":                 `line 2: resolve_after is "90"`,
		"fleet_limits: [{name: a, limit: 80GB}]":          `line 1: limit is "80GB"`,
		"fleet_limits: [{name: a, limit: 1e-999999999}]":  "line 1: limit: ",
		"rules:\n\thost-access: {}":                       "line 2 is indented with a tab",
		"rules:\n\u00a0 host-access: {mode: record}":      "line 2 has a no-break",
		"rules:\u00a0{host-access: {mode: record}}":       "line 1 has a no-break",
		"receivers:\n-\u00a0name: a":                      "line 2 has a no-break",
		"```yaml\nrules: {}\n```":                         "line 1 is a Markdown code fence",
		"receivers: {name: a}":                            `line 1: "receivers" must be a list`,
		"oversubscription: [{resource: cpu, ratio: inf}]": "expected a number",
	} {
		_, err := config.Read(strings.NewReader(content))
		require.ErrorContains(t, err, expectedError, content)
	}
}

func TestVariantReadsLikeItsCleanFile(t *testing.T) {
	const (
		rules     = "rules: {host-access: {mode: record}}\n"
		exception = `{"exceptions": [{"rule": "node-overcommit", "expires": "2027-03-01", "reason": "`
		ownRule   = "own_rules:\n- name: own-a\n  subject: namespace\n  require: "
		limit     = "fleet_limits: [{name: a, resource: gpu, limit: &two 2}]\noversubscription: [{resource: cpu, ratio: "
		label     = "exceptions: [{rule: node-overcommit, reason: a, expires: &date 2027-03-01}]\noversubscription: [{resource: cpu, ratio: 2, node_selector: {match_labels: {until: "
	)
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("# 配置\n" + rules)
	require.NoError(t, err)
	for variant, clean := range map[string]string{
		utf16Text:                          rules,
		"# text\n%YAML 1.2\n---\n" + rules: rules,
		"\t" + exception + `\ud83d\udc4d a\/b \\/"}]}`:  exception + `👍 a/b \\/"}]}`,
		ownRule + ">-\n    ! ('debug' in ns.labels)":    ownRule + `"! ('debug' in ns.labels)"`,
		ownRule + "!!str ns.name != 'a' # not! a tag\n": ownRule + `ns.name != 'a'`,
		limit + "*two}]":    limit + "2}]",
		label + "*date}}}]": label + "2027-03-01}}}]",
	} {
		expected, err := config.Read(strings.NewReader(clean))
		require.NoError(t, err, clean)
		actual, err := config.Read(strings.NewReader(variant))
		require.NoError(t, err, variant)
		require.Equal(t, expected, actual, variant)
	}
}
