package ledger

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/counter"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

var shouldRewrite = flag.Bool("rewrite", false, "rewrite the expected output in testdata/*.txt")

// runScenario replays a file of testdata and returns it with new output. A line is a comment, the word "findings",
// or the fields of an action. Indented lines are output: evidence, and the earlier subjects whose conditions cleared.
func runScenario(t testing.TB, path string, afterLine func(*script)) (expected, actual string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	var output strings.Builder
	printJSON := func(label string, value any) {
		encoded, err := json.Marshal(value)
		require.NoError(t, err)
		fmt.Fprintf(&output, "  %s %s\n", label, encoded)
	}
	s := newScript(t)
	// active holds the evidence whose condition has not cleared.
	var active []api.Evidence
	printEvidence := func(label string, evidence api.Evidence) {
		evidence.Condition = ""
		printJSON(label, evidence)
	}
	for line := range strings.Lines(string(content)) {
		if strings.HasPrefix(line, " ") {
			continue
		}
		output.WriteString(line)
		if line == "findings\n" {
			for _, finding := range s.Findings() {
				printEvidence(string(finding.Severity), finding.Evidence)
			}
		} else if strings.HasPrefix(line, `"`) {
			for _, evidence := range s.applyAction(strings.TrimSpace(line)).Evidence {
				printEvidence("alert", evidence)
				active = append(active, evidence)
			}
			for _, activation := range s.output.Activations {
				for _, evidence := range activation.Evidence {
					printEvidence("activated by "+string(activation.Cause), evidence)
					active = append(active, evidence)
				}
			}
			active = slices.DeleteFunc(active, func(evidence api.Evidence) bool {
				isCleared := evidence.Condition == "" || slices.Contains(s.listClearedKeys(), evidence.Condition)
				require.Equal(t, !isCleared, s.IsConditionActive(evidence.Condition), line)
				if isCleared {
					printJSON("cleared "+string(evidence.Rule), evidence.Subject)
				}
				return isCleared
			})
		}
		afterLine(s)
	}
	require.Empty(t, active, "every scenario clears its conditions")
	return string(content), output.String()
}

func listScenarios(t testing.TB) []string {
	paths, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	return paths
}

func TestEvidenceMatchesScenarios(t *testing.T) {
	var allOutput string
	for _, path := range listScenarios(t) {
		expected, actual := runScenario(t, path, func(*script) {})
		if allOutput += actual; *shouldRewrite {
			require.NoError(t, os.WriteFile(path, []byte(actual), 0o644))
			continue
		}
		require.Equal(t, expected, actual, path)
		_, actual = runScenario(t, path, func(s *script) { s.Ledger = reloadLedger(t, s.Freeze(), Options{Shards: 1 + int(s.Version()%5)}) })
		require.Equal(t, expected, actual, "%s with a checkpoint after each action", path)
	}
	for _, rule := range rules.ListNames() {
		require.True(t, strings.Contains(allOutput, "cleared "+string(rule)+" "), "no scenario breaks and clears %s", rule)
	}
}

func TestLargestHoldersMatchAFullSort(t *testing.T) {
	s, random := newScript(t), rand.New(rand.NewPCG(3, 4))
	s.requireSafe(`"put_node":{"name":"node1"}`, `"put_namespace":{"name":"batch","tenant":"acme"}`,
		`"put_policy":{"namespace":"batch","name":"deny","all_pods":true}`, `"put_quota":{"tenant":"acme","limits":{"cpu":0}}`)
	live := map[string]api.Holder{}
	sortHolders := func() []api.Holder {
		return slices.SortedFunc(maps.Values(live), func(a, b api.Holder) int {
			return cmp.Or(cmp.Compare(b.Charge, a.Charge), cmp.Compare(b.Version, a.Version))
		})
	}
	for step := range 3000 {
		if step%200 == 199 {
			for _, largest := range sortHolders()[:random.IntN(2*counter.RankingSize)] {
				s.requireSafe(fmt.Sprintf(`"unbind":{"pod":%q}`, largest.Pod))
				delete(live, largest.Pod)
			}
		}
		pod, charge := fmt.Sprint("pod", random.IntN(200)), 1+random.Int64N(20)
		if live[pod].Charge >= charge {
			s.requireSafe(fmt.Sprintf(`"unbind":{"pod":%q}`, pod))
		}
		alert := s.requireRules(formatBind(pod, "node1", charge), api.RuleNodeOvercommit, api.RuleQuotaExceeded)
		live[pod] = api.Holder{Pod: pod, Namespace: "batch", Tenant: "acme", Charge: charge, Version: alert.Version}
		for _, evidence := range alert.Evidence {
			require.Equal(t, sortHolders()[:min(len(live), rules.MaxHolders)], evidence.Holders)
			require.Equal(t, len(live), evidence.HolderCount)
		}
	}
}

func TestEvidenceIsBoundedAtEveryShardCount(t *testing.T) {
	var objects []string
	for index := 99; index >= 10; index-- {
		node := fmt.Sprint("node", index)
		objects = append(objects, fmt.Sprintf(`{"put_node":{"name":%q}},{%s}`, node, formatBind("pod-"+node, node, 1)))
	}
	for _, shardCount := range []int{1, 4, 16} {
		s := &script{Ledger: New(scriptCluster, Options{Shards: shardCount, ParallelBatchSize: 1}), t: t}
		alert := s.requireRules(`"snapshot":{"objects":[`+strings.Join(objects, ",")+`]}`, api.RuleNodeOvercommit)
		var nodes []string
		for _, evidence := range alert.Evidence {
			nodes = append(nodes, evidence.Node)
		}
		require.Equal(t, []string{"node10", "node11", "node12", "node13"}, nodes)
		require.Equal(t, 86, alert.OmittedEvidenceCount)
		require.True(t, alert.FirstSnapshot)
		require.Len(t, s.Findings(), 90)
	}
}

func TestAlertDescribesItsAction(t *testing.T) {
	s := newScript(t)
	alert := s.requireRules(`"time":"2027-01-07T12:00:00.123Z","actor":"operator","tenant":"acme",`+
		`"allocate":{"claim":"c1","namespace":"batch","devices":[{"pool":"gpu","device":"gpu-0"}]}`, api.RuleCrossTenantWrite, api.RuleUnknownDevice)
	alert.Evidence = nil
	encoded, err := json.Marshal(alert)
	require.NoError(t, err)
	require.JSONEq(t, `{"seq":0,"id":"eu-1:1","cluster":"eu-1","version":1,"rules":["cross-tenant-write","unknown-device"],"severity":"critical",
		"summary":"tenant acme wrote claim batch/c1, which belongs to no tenant","time":"2027-01-07T12:00:00.123Z",
		"actor":"operator","tenant":"acme","kind":"allocate","evidence":null,"tenants":["acme"]}`, string(encoded))
}

// An incident with more subjects than it lists resolves by the findings.
func TestCrossTenantWriteIsAFindingUntilItClears(t *testing.T) {
	s := newScript(t)
	s.requireRules(`"tenant":"acme",`+formatBind("p1", "node1", 1), api.RuleCrossTenantWrite)
	s.requireRules(`"tenant":"acme","put_quota":{"tenant":"other","limits":{"cpu":1}}`, api.RuleCrossTenantWrite)
	require.Len(t, s.Findings(), 2)
	for _, finding := range s.Findings() {
		require.True(t, s.IsConditionActive(finding.Condition))
	}
	s.requireRules(`"unbind":{"pod":"p1"}`)
	s.requireRules(`"put_quota":{"tenant":"other"}`)
	require.Empty(t, s.Findings())
}
