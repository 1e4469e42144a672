package adapters_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/watch"
	"sigs.k8s.io/yaml"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/internal/source/kube/mapping"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// script is a sequence of commits with their verdicts. testdata/scripts/README.md describes the format.
type script struct {
	name  string
	steps []scriptStep
	// needsHistory reports that a verdict depends on more than the objects that exist before its commit.
	needsHistory bool
}

type scriptStep struct {
	location, operation, argument string
	object                        commit.Object
	// isLost marks the steps after a lose, up to its resume.
	isLost        bool
	expectedRules []api.Rule
}

// TestScripts requires the same verdicts from each script, wherever the agent or the ledger is interrupted.
func TestScripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/scripts/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		for _, s := range readScripts(t, path) {
			t.Run(strings.TrimSuffix(filepath.Base(path), ".txt")+"/"+s.name, func(t *testing.T) {
				t.Parallel()
				s.runSteps(t, "uninterrupted", func(*kubetest.Cluster, int) {})
				s.runSteps(t, "with snapshots", func(c *kubetest.Cluster, index int) {
					require.Empty(t, c.ApplySnapshot().Rules, "snapshot before %s", s.steps[index].location)
				})
				s.runSteps(t, "with restarts", func(c *kubetest.Cluster, _ int) {
					c.Mapper, c.Ledger = loadMapper(t, c.Store, c.Mapper.GetHistory()), reloadLedger(t, c.Ledger)
				})
				s.runSteps(t, "with epochs", func(c *kubetest.Cluster, index int) {
					c.Ledger.StartEpoch(kubetest.ClusterName)
					c.Mapper = loadMapper(t, c.Store, c.Mapper.GetHistory())
					require.Empty(t, c.ApplySnapshot().Rules, "epoch before %s", s.steps[index].location)
				})
				for firstIndex := 0; firstIndex < len(s.steps) && !s.needsHistory; firstIndex++ {
					s.runSteps(t, "attached before "+s.steps[firstIndex].location, func(c *kubetest.Cluster, index int) {
						if index == firstIndex {
							c.Mapper, c.Ledger = loadMapper(t, c.Store, stream.History{}), ledger.New(kubetest.ClusterName, ledger.Options{})
							c.ApplySnapshot()
						}
					})
				}
			})
		}
	}
}

func (s *script) runSteps(t *testing.T, variant string, interrupt func(c *kubetest.Cluster, index int), configure ...func(*adapters.Options)) {
	c := kubetest.NewCluster(t, configure...)
	for index, step := range s.steps {
		if !step.isLost {
			interrupt(c, index)
		}
		var rules []api.Rule
		var summaries []string
		switch step.operation {
		case "put", "delete", "unreadable", "lose", "resume":
			alert := step.applyChange(t, c)
			rules, summaries = alert.Rules, []string{alert.Summary}
			rules = append(rules, listUncertainties(c.Output, step.expectedRules)...)
		case "findings":
			for _, finding := range c.Ledger.Findings() {
				rules, summaries = append(rules, finding.Rule), append(summaries, finding.Summary)
			}
		case "gap", "no-gap":
			if coverage := c.FormatCoverage(); strings.Contains(coverage, step.argument) != (step.operation == "gap") {
				t.Errorf("%s, %s: expected %s %q, got:\n%s", step.location, variant, step.operation, step.argument, coverage)
			}
		default:
			t.Fatalf("%s: unknown operation %q", step.location, step.operation)
		}
		if !slices.Equal(slices.Sorted(slices.Values(rules)), step.expectedRules) {
			t.Errorf("%s, %s: expected %v, got %v %q", step.location, variant, step.expectedRules, rules, summaries)
		}
	}
	if t.Failed() {
		t.FailNow()
	}
}

// listUncertainties returns "unchecked" for that verdict, and "?REASON" for each uncertainty in output. It leaves out the reasons
// of an alert unless expected has one.
func listUncertainties(output ledger.Output, expected []api.Rule) (labels []api.Rule) {
	var evidence []api.Evidence
	if len(output.Unchecked) > 0 {
		labels = []api.Rule{"unchecked"}
		for _, activation := range output.Activations {
			evidence = append(evidence, activation.Evidence...)
		}
	} else if len(output.Alerts) > 0 && slices.ContainsFunc(expected, func(label api.Rule) bool { return label[0] == '?' }) {
		evidence = output.Alerts[0].Evidence
	}
	for _, item := range evidence {
		if item.Uncertainty != nil {
			labels = append(labels, api.Rule("?"+item.Uncertainty.Reason))
		}
	}
	return slices.Compact(labels)
}

// applyChange runs a step of the operation put, delete, unreadable, lose or resume.
func (step *scriptStep) applyChange(t *testing.T, c *kubetest.Cluster) api.Alert {
	switch step.operation {
	case "lose":
		return api.Alert{}
	case "resume":
		c.Mapper = loadMapper(t, c.Store, stream.History{})
		return c.ApplySnapshot()
	case "unreadable":
		unreadable := map[string]string{}
		for kind := range strings.SplitSeq(step.argument, " ") {
			unreadable[kind] = "forbidden"
		}
		c.Store.SetScope(commit.Scope{Unreadable: unreadable})
		c.Mapper = loadMapper(t, c.Store, c.Mapper.GetHistory())
		return c.ApplySnapshot()
	}
	event := step.commitChange(c.Store)
	scope, err := c.Store.DiscoverScope(t.Context(), nil)
	require.NoError(t, err)
	if step.isLost || scope.Unreadable[event.Kind.String()] != "" {
		return api.Alert{}
	}
	return c.ApplyEvent(event)
}

func (step *scriptStep) commitChange(store *kubetest.Store) commit.Event {
	return store.CommitChange(map[string]watch.EventType{"put": watch.Modified, "delete": watch.Deleted}[step.operation], step.object)
}

func loadMapper(t *testing.T, store *kubetest.Store, history stream.History) *mapping.Mapper {
	revision, err := store.ReadRevision(t.Context())
	require.NoError(t, err)
	return loadMapperAt(t, store, revision, history)
}

func loadMapperAt(t *testing.T, store *kubetest.Store, revision int64, history stream.History) *mapping.Mapper {
	scope, err := store.DiscoverScope(t.Context(), nil)
	require.NoError(t, err)
	mapper := mapping.New(adapters.NewDefaultOptions(), commit.Scope{ServerMinorVersion: kubetest.ServerMinorVersion, Unreadable: scope.Unreadable}, history)
	for _, kind := range adapters.ListKinds() {
		if scope.Unreadable[kind.String()] == "" {
			require.NoError(t, store.ListObjects(t.Context(), kind, revision, func(object commit.Object) { mapper.LoadObject(kind, object) }))
		}
	}
	mapper.FinishLoading()
	return mapper
}

func reloadLedger(t *testing.T, original *ledger.Ledger) *ledger.Ledger {
	var checkpoint bytes.Buffer
	_, err := original.Freeze().WriteTo(&checkpoint)
	require.NoError(t, err)
	loaded, err := ledger.Load(&checkpoint, kubetest.ClusterName, ledger.Options{})
	require.NoError(t, err)
	return loaded
}

var macroCall = regexp.MustCompile(`@([\w-]+)\(([^()]*)\)`)

// scriptParser holds the macros of one file, and the objects of its current script.
type scriptParser struct {
	t       *testing.T
	macros  map[string]string
	objects map[string]any
	// creationCounts numbers the UIDs of each name.
	creationCounts map[string]int
	isLost         bool
}

func readScripts(t *testing.T, path string) (scripts []*script) {
	parser := scriptParser{t: t, macros: map[string]string{}}
	var setupLines [][2]string
	for _, path := range []string{"testdata/scripts/prelude", path} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for index, line := range strings.Split(string(content), "\n") {
			location := fmt.Sprintf("%s:%d", filepath.Base(path), index+1)
			switch keyword, rest, _ := strings.Cut(line, " "); {
			case keyword == "" || keyword == "#":
			case keyword == "define":
				name, body, _ := strings.Cut(rest, " ")
				parser.macros[name] = body
			case keyword == "==":
				parser.objects, parser.creationCounts = map[string]any{}, map[string]int{}
				current := &script{name: rest}
				for _, setup := range setupLines {
					current.steps = append(current.steps, parser.parseStep(setup[0], setup[1]))
				}
				scripts = append(scripts, current)
			case len(scripts) == 0:
				setupLines = append(setupLines, [2]string{location, line})
			case keyword == "needs-history":
				scripts[len(scripts)-1].needsHistory = true
			default:
				scripts[len(scripts)-1].steps = append(scripts[len(scripts)-1].steps, parser.parseStep(location, line))
			}
		}
	}
	return scripts
}

func (p *scriptParser) expandMacros(text string) string {
	for macroCall.MatchString(text) {
		text = macroCall.ReplaceAllStringFunc(text, func(call string) string {
			match := macroCall.FindStringSubmatch(call)
			if match[1] == "repeat" {
				return p.expandRepetition(match[2])
			}
			body, found := p.macros[match[1]]
			require.True(p.t, found, "undefined macro in %s", call)
			arguments := append(strings.Split(match[2], "|"), make([]string, 9)...)
			for index, argument := range arguments[:9] {
				body = strings.ReplaceAll(body, fmt.Sprint("$", index+1), argument)
			}
			return body
		})
	}
	return text
}

// expandRepetition takes "COUNT|ELEMENT" or "COUNT|ELEMENT|SEPARATOR".
func (p *scriptParser) expandRepetition(text string) string {
	arguments := append(strings.Split(text, "|"), ", ")
	count, err := strconv.Atoi(arguments[0])
	require.NoError(p.t, err)
	elements := make([]string, count)
	for index := range elements {
		elements[index] = strings.ReplaceAll(arguments[1], "#", strconv.Itoa(index+1))
	}
	return strings.Join(elements, arguments[2])
}

func (p *scriptParser) parseStep(location, line string) scriptStep {
	line, rules, _ := strings.Cut(line, " =>")
	step := scriptStep{location: location}
	for _, rule := range slices.Sorted(strings.FieldsSeq(rules)) {
		step.expectedRules = append(step.expectedRules, api.Rule(rule))
	}
	step.operation, step.argument, _ = strings.Cut(line, " ")
	step.isLost = p.isLost
	p.isLost = step.operation == "lose" || p.isLost && step.operation != "resume"
	if step.operation != "put" && step.operation != "delete" {
		return step
	}
	fields := append(strings.SplitN(step.argument, " ", 3), "")
	key, patches := fields[0]+" "+fields[1], fields[2]
	if p.objects[key] == nil {
		require.Equal(p.t, "put", step.operation, "%s: %s does not exist", location, key)
		name := filepath.Base(fields[1])
		p.creationCounts[name]++
		patches = fmt.Sprintf("@%s(%[3]s), {metadata: {namespace: %[2]q, name: %[3]q, uid: %[3]s-%[4]d}}, %[5]s",
			fields[0], strings.TrimSuffix(strings.TrimSuffix(fields[1], name), "/"), name, p.creationCounts[name], patches)
	}
	var parsedPatches []any
	require.NoError(p.t, yaml.Unmarshal([]byte("["+p.expandMacros(patches)+"]"), &parsedPatches), location)
	for _, patch := range parsedPatches {
		p.objects[key] = applyMergePatch(p.objects[key], patch)
	}
	manifest, err := json.Marshal(p.objects[key])
	require.NoError(p.t, err, location)
	step.object = kubetest.ParseObject(p.t, string(manifest))
	require.NotNil(p.t, kubetest.FindKind(step.object), "%s: no adapter reads %s", location, fields[0])
	if step.operation == "delete" {
		delete(p.objects, key)
	}
	return step
}

// applyMergePatch implements RFC 7386. It modifies target.
func applyMergePatch(target, patch any) any {
	patchFields, isObject := patch.(map[string]any)
	if !isObject {
		return patch
	}
	fields, isObject := target.(map[string]any)
	if !isObject {
		fields = map[string]any{}
	}
	for name, value := range patchFields {
		if fields[name] = applyMergePatch(fields[name], value); value == nil {
			delete(fields, name)
		}
	}
	return fields
}

func TestScriptsOfFeatureVersion3(t *testing.T) {
	for _, s := range readScripts(t, "testdata/feature-version-3.txt") {
		s.runSteps(t, s.name, func(*kubetest.Cluster, int) {}, selectRelease030)
	}
}
