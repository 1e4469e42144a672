package adapters_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

const (
	historyCount  = 150
	historyLength = 40
)

// holderTemplate is an object that takes capacity. Each patch has the syntax of a script, and # is replaced by 0 or 1.
type holderTemplate struct {
	kind, creation string
	// edits release nothing, and releases do.
	edits, releases []string
}

var (
	podReleases     = []string{"@phase(Succeeded)", "@terminating()"}
	holderTemplates = []holderTemplate{
		{"Pod", "@running(a), @requests(cpu: 3)", []string{"{status: null}, @phase(Pending)"}, podReleases},
		{"Pod", "@running(a), @port()", []string{"{status: null}, @phase(Pending)"}, podReleases},
		{"Pod", "@running(a), @hami(G#,NVIDIA,600,0:;)", []string{"@hami(G#,NVIDIA,1,0:;)", "@hami()", "{status: null}, @phase(Pending)"}, podReleases},
		{"Pod", "@running(a), @vgpu(V0,NVIDIA,400,0:)", []string{"@vgpu(V0,NVIDIA,1,0:)", "@vgpu(x)"}, podReleases},
		{"Pod", `@running(a), @kai(g#|gpu-fraction: "0.6")`, []string{`@annotations(gpu-fraction: "0.1")`, "@labels(runai-gpu-group: null)"}, podReleases},
		{"Pod", "@running(a), @koordinator(40)", []string{"@koordinator(1)"}, podReleases},
		{"Pod", "@running(a), @volcano(g)", []string{"@volcano(null)"}, podReleases},
		{"Reservation", "@koordinator(40)", []string{"@koordinator(1)"}, []string{"@phase(Failed)"}},
		{"Workload", "", nil, []string{"{spec: {active: false}}"}},
		{"VolumeClaim", "", nil, nil},
		{"Claim", "@allocated(gpu-#)", nil, []string{"@released()"}},
	}
	// inventoryChanges leave every limit as it is.
	inventoryChanges = []string{
		`put Node a @annotations(volcano.sh/node-vgpu-register: null)`, `put Node a @annotations(volcano.sh/node-vgpu-register: "V0,10,1000,T4,true:")`,
		`put Node a @labels(nvidia.com/gpu.memory: null)`, `put Node a @labels(nvidia.com/gpu.memory: "1000")`,
		`put Device a @health(false)`, `put Device a @health(true)`,
	}
	revocableKinds = []string{
		"persistentvolumeclaims", "resourcequotas", "resourceclaims.resource.k8s.io", "resourceslices.resource.k8s.io", "workloads.kueue.x-k8s.io",
		"clusterqueues.kueue.x-k8s.io", "podgroups.scheduling.volcano.sh", "queues.scheduling.volcano.sh",
		"reservations.scheduling.koordinator.sh", "devices.scheduling.koordinator.sh",
	}
)

// interruption affects the steps from start up to end. It is a lost window unless it has a revokedKind.
type interruption struct {
	start, end  int
	revokedKind string
}

// generateHistory returns the lines of a script. It edits no object that was created during the interruption before that ends,
// because no input shows what such an object held.
func generateHistory(random *rand.Rand, interrupted interruption) (lines []string) {
	type holder struct {
		template  holderTemplate
		name      string
		createdAt int
	}
	var live []holder
	// A few kinds of holder meet more often than many.
	templates := []holderTemplate{selectOne(random, holderTemplates), selectOne(random, holderTemplates), selectOne(random, holderTemplates)}
	if strings.HasSuffix(interrupted.revokedKind, "koordinator.sh") {
		templates = append(templates, holderTemplates[5], holderTemplates[7])
	}
	for len(lines) < historyLength {
		now, choice, index := len(lines), random.IntN(10), random.IntN(max(len(live), 1))
		putHolder := func(target holder, patch string) {
			lines = append(lines, fmt.Sprintf("put %s %s %s", target.template.kind, target.name, strings.ReplaceAll(patch, "#", fmt.Sprint(random.IntN(2)))))
		}
		switch {
		case choice < 4 || len(live) == 0:
			created := holder{selectOne(random, templates), fmt.Sprint("acme/holder-", now), now}
			if created.template.kind == "Reservation" {
				created.name = filepath.Base(created.name)
			}
			live = append(live, created)
			putHolder(created, created.template.creation)
		case choice < 6:
			isUnobserved := live[index].createdAt >= interrupted.start && now < interrupted.end
			if edits := live[index].template.edits; len(edits) > 0 && !isUnobserved {
				putHolder(live[index], selectOne(random, edits))
			}
		case choice == 6 && len(live[index].template.releases) > 0:
			putHolder(live[index], selectOne(random, live[index].template.releases))
			live[index].template.edits, live[index].template.releases = nil, nil
		case choice < 9:
			lines = append(lines, fmt.Sprintf("delete %s %s", live[index].template.kind, live[index].name))
			live = slices.Delete(live, index, index+1)
		default:
			// If the label's removal is lost, no input shows the memory of a later fraction in a new group.
			if change := selectOne(random, inventoryChanges); !strings.Contains(change, "gpu.memory: null") || now >= interrupted.end || interrupted.revokedKind != "" {
				lines = append(lines, change)
			}
		}
	}
	return lines[:historyLength]
}

func selectOne[T any](random *rand.Rand, values []T) T { return values[random.IntN(len(values))] }

// historyRun passes commits through a mapper to a ledger, and records what would page.
type historyRun struct {
	*kubetest.Cluster
	t        *testing.T
	reported map[api.ConditionKey]bool
}

// applyAction returns the rules that next breaks, and reports whether it is unchecked.
func (r *historyRun) applyAction(next action.Action) (broken []api.Rule, isUnchecked bool) {
	var output ledger.Output
	if next.Body != nil {
		output = r.Ledger.Apply([]*action.Action{&next}, time.Time{})
	}
	for _, cleared := range output.Cleared {
		delete(r.reported, cleared.Key)
	}
	for _, alert := range output.Alerts {
		broken = alert.Rules
		r.addReports(alert.Evidence, alert.OmittedEvidence)
	}
	for _, activation := range output.Activations {
		r.addReports(activation.Evidence, activation.OmittedEvidence)
	}
	return broken, len(output.Unchecked) > 0
}

func (r *historyRun) addReports(evidence []api.Evidence, omitted []api.OmittedEvidence) {
	for _, summary := range omitted {
		// A report names only the first subjects of a rule, and pages for the others together.
		findings, _ := r.Ledger.ListFindings(ledger.FindingQuery{Rule: summary.Rule})
		for _, finding := range findings {
			r.reported[finding.Condition] = true
		}
	}
	for _, item := range evidence {
		r.reported[item.Condition] = true
	}
}

// restartAgent loads a mapper that cannot read revokedKind, and sends its snapshot.
func (r *historyRun) restartAgent(revokedKind string, history stream.History) {
	r.Store.SetScope(commit.Scope{Unreadable: map[string]string{revokedKind: "forbidden"}})
	r.Mapper = loadMapper(r.t, r.Store, history)
	r.applyAction(action.Action{Cluster: kubetest.ClusterName, Version: r.Ledger.Version() + 1, Body: &action.Snapshot{
		Parts: 1, Objects: r.Mapper.ListObjects(), Coverage: r.Mapper.ListCoverageGaps(), OmittedSources: r.Mapper.ListOmittedSources(),
	}})
}

// isUncovered reports whether a coverage gap names rule, so that the cluster's windows read unchecked.
func (r *historyRun) isUncovered(rule api.Rule) bool {
	return slices.ContainsFunc(r.Ledger.Coverage(), func(gap action.CoverageGap) bool {
		return slices.ContainsFunc(gap.Rules, func(name string) bool {
			named, _ := action.ParseGapRule(name)
			return named == string(rule)
		})
	})
}

func (r *historyRun) listFindings() map[api.ConditionKey]string {
	findings := map[api.ConditionKey]string{}
	for _, finding := range r.Ledger.Findings() {
		findings[finding.Condition] = finding.Summary
		if rules.Find(finding.Rule).Severity == api.SeverityCritical {
			require.True(r.t, r.reported[finding.Condition], "nothing pages for: %s", finding.Summary)
		}
	}
	return findings
}

// TestInterruptionChangesNoVerdict requires that a lost window, a lost permission and restarts of the agent give each action its
// uninterrupted verdict or leave it unchecked, that the findings are equal afterwards, and that each critical one was reported.
func TestInterruptionChangesNoVerdict(t *testing.T) {
	setup, err := os.ReadFile("testdata/interruption-setup")
	require.NoError(t, err)
	for seed := range uint64(historyCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			interrupted := interruption{start: 5 + random.IntN(15)}
			interrupted.end = interrupted.start + 1 + random.IntN(12)
			if seed%2 == 1 {
				interrupted.revokedKind = selectOne(random, revocableKinds)
			}
			lines, path := generateHistory(random, interrupted), filepath.Join(t.TempDir(), "history")
			require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "%s== history\n%s\n", setup, strings.Join(lines, "\n")), 0o600))
			t.Cleanup(func() {
				if t.Failed() {
					t.Logf("%+v in:\n%s", interrupted, strings.Join(lines, "\n"))
				}
			})
			compareRuns(t, readScripts(t, path)[0].steps, interrupted, random)
		})
	}
}

func compareRuns(t *testing.T, steps []scriptStep, interrupted interruption, random *rand.Rand) {
	reference := &historyRun{kubetest.NewCluster(t), t, map[api.ConditionKey]bool{}}
	tested := &historyRun{kubetest.NewCluster(t), t, map[api.ConditionKey]bool{}}
	for stepIndex, step := range steps {
		index := stepIndex - (len(steps) - historyLength)
		isInterrupted, isLost := index >= interrupted.start && index < interrupted.end, interrupted.revokedKind == ""
		switch {
		case index == interrupted.start && !isLost:
			tested.restartAgent(interrupted.revokedKind, tested.Mapper.GetHistory())
		case index == interrupted.end && isLost:
			tested.restartAgent("", stream.History{})
		case index == interrupted.end:
			tested.restartAgent("", tested.Mapper.GetHistory())
		case index >= 0 && (!isInterrupted || !isLost) && random.IntN(10) == 0:
			tested.Mapper, tested.Ledger = loadMapper(t, tested.Store, tested.Mapper.GetHistory()), reloadLedger(t, tested.Ledger)
		}
		expected, _ := reference.applyAction(reference.MapEvent(step.commitChange(reference.Store)))
		event := step.commitChange(tested.Store)
		if isInterrupted && (isLost || event.Kind.String() == interrupted.revokedKind) {
			continue
		}
		actual, isUnchecked := tested.applyAction(tested.MapEvent(event))
		require.True(t, isInterrupted || !isUnchecked, "step %d is unchecked without an interruption", index)
		require.Subset(t, expected, actual, "false alert at step %d", index)
		for _, rule := range expected {
			require.True(t, slices.Contains(actual, rule) || isUnchecked || tested.isUncovered(rule), "step %d misses %s", index, rule)
		}
		if !isInterrupted {
			expectedFindings, actualFindings := reference.listFindings(), tested.listFindings()
			require.ElementsMatch(t, slices.Collect(maps.Values(expectedFindings)), slices.Collect(maps.Values(actualFindings)), "findings after step %d", index)
		}
	}
}
