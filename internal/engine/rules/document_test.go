package rules

import (
	"flag"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

const (
	documentPath    = "../../../docs/reference/rules.md"
	generatedMarker = "<!-- The rest is generated from internal/engine/rules by: go test ./internal/engine/rules -rewrite -->\n"
)

var shouldRewrite = flag.Bool("rewrite", false, "rewrite the generated part of docs/reference/rules.md")

func describeSnapshotMode(rule *Rule) string {
	check := reflect.ValueOf(rule.Checks[0])
	switch mode := SnapshotMode(check.FieldByName("InSnapshots").Uint()); {
	case rule.Kind == FindingOnly || mode == SnapshotNever:
		return "never"
	case mode == SnapshotAsUsual || mode == SnapshotIfGated:
		return "as usual"
	default:
		return "as usual, or if new"
	}
}

func describePaging(rule *Rule) string {
	switch delay := rule.GetPageAfter(rule.Severity); {
	case rule.Kind == FindingOnly:
		return "never"
	case rule.Kind == Event || delay == 0:
		return "at once"
	default:
		return fmt.Sprintf("after %g s", delay.Seconds())
	}
}

func generateReference() string {
	var table, sections strings.Builder
	table.WriteString("\n## Reference\n\n| Rule | Default severity | Pages | Violated by a snapshot | Subject fields |\n|---|---|---|---|---|\n")
	for _, rule := range List() {
		fmt.Fprintf(&table, "| [`%s`](#%[1]s) | %s | %s | %s | `%s` |\n",
			rule.Name, rule.Severity, describePaging(rule), describeSnapshotMode(rule), strings.Join(rule.SubjectFields, "`, `"))
		fmt.Fprintf(&sections, "\n### %s\n\n%s\n\n- **Check** %s\n- **Fix:** %s\n- **Clears** %s\n",
			rule.Name, rule.Runbook.Violation, rule.Runbook.Check, rule.Runbook.Fix, rule.Runbook.Clears)
	}
	return table.String() + sections.String()
}

func TestDocumentMatchesRegistry(t *testing.T) {
	document, err := os.ReadFile(documentPath)
	require.NoError(t, err)
	written, generated, found := strings.Cut(string(document), generatedMarker)
	require.True(t, found)
	if *shouldRewrite {
		require.NoError(t, os.WriteFile(documentPath, []byte(written+generatedMarker+generateReference()), 0o644))
		return
	}
	require.Equal(t, generateReference(), generated, "run this test with -rewrite")
}

// An omission in a rule would otherwise show only when the rule is first violated, or never.
func TestEveryRuleIsComplete(t *testing.T) {
	for _, rule := range List() {
		t.Run(string(rule.Name), func(t *testing.T) {
			require.Contains(t, []api.Severity{api.SeverityCritical, api.SeverityWarning}, rule.Severity)
			require.Positive(t, rule.FeatureVersion)
			require.NotContains(t, []string{rule.Runbook.Violation, rule.Runbook.Check, rule.Runbook.Fix, rule.Runbook.Clears}, "")
			require.NotEmpty(t, rule.SubjectFields)
			require.Subset(t, SubjectFieldNames[:], rule.SubjectFields)
			require.Subset(t, rule.SubjectFields, rule.IncidentFields)
			require.NotEmpty(t, rule.Checks)
			hasCondition := rule.ConditionRule != nil
			for _, check := range rule.Checks {
				isSet := func(name string) bool { return !reflect.ValueOf(check).FieldByName(name).IsNil() }
				require.True(t, isSet("Describe"))
				require.True(t, isSet("Holds") || isSet("Occurs") && !isSet("IsCaused"), "a check needs Holds, or Occurs alone")
				require.Subset(t, rule.SubjectFields, check.GetSnapshotFields())
				hasCondition = hasCondition || isSet("Holds")
			}
			require.Equal(t, rule.Kind != Event, hasCondition)
			for _, related := range append(slices.Clone(rule.FindingRules), rule.Parent) {
				require.True(t, related == "" || Find(related) != nil, related)
			}
		})
	}
}

func TestSubjectFieldsAreThoseOfTheAPI(t *testing.T) {
	var subject api.Subject
	value := reflect.ValueOf(&subject).Elem()
	require.Len(t, SubjectFieldNames, value.NumField())
	for index := range value.NumField() {
		name, _, _ := strings.Cut(value.Type().Field(index).Tag.Get("json"), ",")
		value.Field(index).SetString(name)
	}
	for index, field := range ListSubjectFields(&subject) {
		require.Equal(t, SubjectFieldNames[index], *field)
	}
}

// Keys are stored in incidents and compared between nodes, so no release may change them.
func TestConditionKeysAreStable(t *testing.T) {
	require.EqualValues(t, "722671616a565092c655ade01f1dc67f", NewConditionKey(api.RuleCounterOvercommit, api.Subject{Pool: "node1/gpu", Counter: "memory"}))
	require.EqualValues(t, "82ada33b0da0615d63a9cdaf2e51dbc9", NewConditionKey(api.RuleNetworkExposed, api.Subject{Tenant: "any", Namespace: "acme-prod", Policy: "web"}))
}

// The replay of a log of release 0.1.0 compares conditions by these fields, so a change would alter stored verdicts.
func TestLegacySnapshotFieldsAreStable(t *testing.T) {
	actual := map[api.Rule][]string{}
	for _, rule := range List() {
		for _, check := range rule.Checks {
			if fields := check.GetSnapshotFields(); fields != nil {
				actual[rule.Name] = append(actual[rule.Name], fields...)
			}
		}
	}
	expected := map[api.Rule][]string{api.RuleDedicatedResource: {"node", "pool"}, api.RuleForeignClaim: {"pod"}, api.RuleUnknownDevice: {"claim"}}
	require.Equal(t, expected, actual)
}
