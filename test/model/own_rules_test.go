package model_test

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/api/resource"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	cel "github.com/to-harbor/plimsoll/internal/engine/expression"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
	"github.com/to-harbor/plimsoll/test/model"
)

// ownPredicates reads every field through every reference. In the loops no element fails, so their order has no effect.
var ownPredicates = map[string][]string{
	"namespace": {`ns.tenant != 'acme'`, `ns.labels['team'] == 'a'`, `!ns.system`, `size(ns.labels) < 2`, `ns.name != 'ns1'`},
	"node":      {`node.tenant == ''`, `node.labels.tier != 'b'`, `'memory' in node.capacity`, `node.capacity['cores'] > 2`},
	"pool":      {`pool.tenant != 'acme'`, `size(pool.devices) < 3`, `has(pool.node)`, `pool.node.tenant == pool.tenant`, `pool.node.labels['team'] == 'a'`},
	"claim": {
		`claim.tenant != 'acme'`, `claim.namespace.tenant == claim.tenant`, `size(claim.devices) < 2`, `claim.namespace.labels.tier == 'a'`,
		`claim.devices.all(d, !d.admin)`, `claim.devices.all(d, d.pool.tenant in ['', claim.tenant])`, `claim.devices.all(d, has(d.pool.node))`,
		`claim.devices.all(d, d.name != 'device1' || d.amounts[?'memory'].orValue(0) < 3)`, `claim.devices.all(d, d.name in d.pool.devices)`,
		`claim.devices.all(d, d.pool.node.labels[?'tier'].orValue('') != 'a')`,
	},
	"pod": {
		`pod.tenant != 'globex'`, `pod.node.labels['team'] == 'a'`, `pod.node.labels[?'tier'] == pod.namespace.labels[?'tier']`, `has(pod.node)`,
		`pod.requests[?'memory'].orValue(0) < 3`, `pod.requests.all(r, pod.requests[r] <= pod.node.capacity[?r].orValue(0))`, `!pod.namespace.system`,
		`pod.name == '' && pod.node.name == 'node0'`, `size(pod.claims) < 2`, `pod.claims.all(c, c.tenant == pod.tenant)`, `cluster == 'other'`,
		`pod.claims.all(c, c.namespace.labels[?'team'].orValue('') != 'b')`, `pod.claims.all(c, c.devices.all(d, d.pool.tenant == ''))`,
		`pod.claims.all(c, c.devices.all(d, d.pool.node.name == pod.node.name))`, `pod.namespace.labels.exists(k, k.startsWith('te'))`,
		`pod.?node.tenant.orValue('') == '' || pod.namespace.labels.team == 'a'`, `!has(pod.namespace) || pod.requests.cores > 2`, `!has(pod.claims)`,
	},
}

func drawOwnRules(t *rapid.T) *config.Evaluation {
	settings := new(config.Config)
	for _, number := range rapid.SliceOfNDistinct(rapid.IntRange(0, 7), 0, 6, rapid.ID).Draw(t, "rules") {
		subject := rapid.SampledFrom([]string{"pod", "pod", "claim", "pool", "node", "namespace"}).Draw(t, "subject")
		predicate := rapid.SampledFrom(ownPredicates[subject])
		rule := config.OwnRule{Name: api.Rule(fmt.Sprint("own-", number)), Subject: subject, Require: predicate.Draw(t, "require")}
		if subject == "pod" {
			rule.MessageExpression = "string(size(pod.node.capacity)) + pod.node.tenant"
		}
		if rapid.Bool().Draw(t, "has_when") {
			rule.When = predicate.Draw(t, "when")
		}
		settings.OwnRules = append(settings.OwnRules, rule)
	}
	for index := range rapid.IntRange(0, 2).Draw(t, "limit_count") {
		measure := rapid.SampledFrom([]config.FleetMeasure{{Resource: "cores"}, {Pool: "*"}, {Resource: "memory", Pool: "pool0", Device: "*1"}}).Draw(t, "measure")
		measure.Tenant = rapid.SampledFrom([]string{"", "acme"}).Draw(t, "tenant")
		measure.NodeSelector = selector.Draw(t, "node_selector")
		settings.FleetLimits = append(settings.FleetLimits, config.FleetLimit{Name: fmt.Sprint("limit", index), FleetMeasure: measure, Limit: new(resource.Quantity)})
	}
	require.NoError(t, settings.Validate())
	return &settings.Evaluation
}

type ownCondition struct {
	rule api.Rule
	kind rules.ObjectKind
	key  string
}

// ownState has each condition, with true if its rule is broken and false if its evaluation fails.
type ownState map[ownCondition]bool

// evaluateNaively runs every rule on every object of the model.
func evaluateNaively(t require.TestingT, contents *model.Ledger, evaluation *config.Evaluation) ownState {
	objects, state := contents.ListObjects(), ownState{}
	resolve := func(reference cel.Reference) *rules.Object {
		if object := objects[reference.Kind][reference.Key]; object != nil && (!object.IsDeleted || reference.IsRetaining) {
			return object
		}
		return nil
	}
	for _, rule := range evaluation.OwnRules {
		compiled, err := cel.Compile(rule.GetDefinition())
		require.NoError(t, err)
		kind := rule.GetDefinition().Subject
		for key, subject := range objects[kind] {
			isBroken, err := compiled.Evaluate(cel.Input{Cluster: ledgerCluster, Subject: subject, Resolve: resolve})
			if !subject.IsDeleted && (isBroken || err != nil) {
				state[ownCondition{rule.Name, kind, key}] = isBroken
			}
		}
	}
	return state
}

// sumNaively adds up what the fleet limits count, over every object of the model.
func sumNaively(contents *model.Ledger, evaluation *config.Evaluation) map[string]map[string]int64 {
	objects, usage := contents.ListObjects(), map[string]map[string]int64{}
	for _, limit := range evaluation.FleetLimits {
		sums := map[string]int64{}
		add := func(tenant string, node *rules.Object, amount int64) {
			if isSelected := !limit.HasNodeSelector() || node != nil && limit.NodeSelector.Matches(node.Labels); isSelected && amount > 0 && tenant != "" && cmp.Or(limit.Tenant, tenant) == tenant {
				sums[tenant] += min(amount, math.MaxInt64-sums[tenant])
			}
		}
		for _, pod := range objects[rules.PodObject] {
			requested, _ := pod.Amounts.Get(limit.Resource)
			add(pod.Tenant, objects[rules.NodeObject][pod.Node], requested)
		}
		for _, claim := range objects[rules.ClaimObject] {
			for _, entry := range claim.Entries {
				node := objects[rules.NodeObject][cmp.Or(objects[rules.PoolObject][entry.Pool], &rules.Object{}).Node]
				if node != nil && node.IsDeleted {
					node = nil
				}
				if limit.Pool != "" && !entry.Admin && config.MatchGlob(limit.Pool, entry.Pool) && config.MatchGlob(limit.Device, entry.Device) {
					add(claim.Tenant, node, 1)
				}
			}
		}
		usage[limit.GetID()] = sums
	}
	return usage
}

// ownRuleMachine applies one history to the model, to a ledger that takes one action at a time, and to one with several
// shards that takes batches and is restored from checkpoints.
type ownRuleMachine struct {
	source              source
	history             []*action.Action
	evaluation          *config.Evaluation
	model               *model.Ledger
	state               ownState
	reference, restored *ledger.Ledger
	// namedRules is as in conditionMachine.
	namedRules map[api.ConditionKey]api.Rule
	counts     map[string]int
}

func (m *ownRuleMachine) commitActions(t *rapid.T) {
	var actions []*action.Action
	var expected ledger.Output
	for range rapid.IntRange(1, 8).Draw(t, "action_count") {
		next := m.source.drawAction(t)
		completeChanges(t, next)
		require.NoError(t, next.Normalize())
		actions = append(actions, next)
		m.history = append(m.history, next)
		output := m.reference.Apply([]*action.Action{next}, time.Time{})
		m.checkVerdict(t, next, output)
		m.checkConditions(t, output)
		expected.Alerts = append(expected.Alerts, output.Alerts...)
		expected.Activations = append(expected.Activations, output.Activations...)
		expected.Cleared = append(expected.Cleared, output.Cleared...)
		expected.Unchecked = append(expected.Unchecked, output.Unchecked...)
	}
	m.compareLedgers(t, expected, m.restored.Apply(actions, time.Time{}))
}

func listChanges(next *action.Action) []action.Body {
	switch body := next.Body.(type) {
	case *action.Transaction:
		return body.Changes
	case *action.Snapshot:
		return body.Objects
	default:
		return []action.Body{body}
	}
}

// completeChanges replaces the nodes and pools of an action by copies that suit the test.
func completeChanges(t *rapid.T, next *action.Action) {
	changes := listChanges(next)
	for index, change := range changes {
		switch body := change.(type) {
		case *action.PutNode:
			node := *body
			node.Labels = labels.Draw(t, "labels")
			changes[index] = &node
		case *action.PutPool:
			// The model has no use for the node of an incomplete pool's last inventory. So one pool never changes its
			// node, and the other is never incomplete.
			pool := *body
			pool.Incomplete = pool.Incomplete && pool.Name == "pool0"
			if pool.Name == "pool0" && !pool.Continued {
				pool.Node = "node0"
			}
			changes[index] = &pool
		}
	}
	if kind := next.Body.Kind(); kind != action.KindTransaction && kind != action.KindSnapshot {
		next.Body = changes[0]
	}
}

// listStated returns the objects that an action names. It also reports whether the action is an adoption.
func (m *ownRuleMachine) listStated(next *action.Action) (stated map[ownCondition]bool, isAdoption bool) {
	kinds := map[action.Kind]rules.ObjectKind{
		action.KindPutNamespace: rules.NamespaceObject, action.KindPutNode: rules.NodeObject, action.KindPutPool: rules.PoolObject,
		action.KindAllocate: rules.ClaimObject, action.KindBind: rules.PodObject,
	}
	stated = map[ownCondition]bool{}
	for _, change := range listChanges(next) {
		if bind, isBind := change.(*action.Bind); isBind && bind.Tentative {
			continue
		}
		if kind, isObject := kinds[change.Kind()]; isObject {
			stated[ownCondition{kind: kind, key: action.GetKey(change).Name}] = true
		}
		if namespace, isNamespace := change.(*action.PutNamespace); isNamespace && namespace.Tenant != "" && !namespace.System {
			isAdoption = isAdoption || m.model.IsAdoptable(namespace.Name)
		}
	}
	return stated, isAdoption
}

func (m *ownRuleMachine) checkVerdict(t *rapid.T, next *action.Action, output ledger.Output) {
	stated, isAdoption := m.listStated(next)
	expected, before := m.model.Apply(next), m.state
	m.state = evaluateNaively(t, m.model, m.evaluation)
	hasFailure, hasNewFailure := false, false
	for condition, isBroken := range m.state {
		wasBroken, wasActive := before[condition]
		isStated := next.IsSnapshot() || stated[ownCondition{kind: condition.kind, key: condition.key}]
		if isBroken && !wasBroken && (isStated || !isAdoption) {
			expected = append(expected, condition.rule)
			m.counts[fmt.Sprintf("violation of a %s, stated: %t", condition.kind, isStated)]++
		}
		hasFailure = hasFailure || !isBroken
		hasNewFailure = hasNewFailure || !isBroken && (isStated || wasBroken || !wasActive)
	}
	slices.Sort(expected)
	var actual []api.Rule
	for _, alert := range output.Alerts {
		requireCompleteAlert(t, next, alert)
		actual = alert.Rules
	}
	require.Equal(t, slices.Compact(expected), actual, "rules of %s", next.ID())
	// An action that changes the inputs of a rule that goes on failing is unchecked too.
	if len(actual) > 0 || !hasFailure && !m.model.IsUnchecked() {
		require.Empty(t, output.Unchecked)
	} else if hasNewFailure || m.model.IsUnchecked() {
		require.Equal(t, []int64{next.Version}, output.Unchecked)
		m.counts["unchecked"]++
	}
}

// checkConditions compares the findings, and requires that every condition is reported when it begins and when it ends.
func (m *ownRuleMachine) checkConditions(t *rapid.T, output ledger.Output) {
	actual, keys := ownState{}, map[api.ConditionKey]bool{}
	for _, finding := range m.reference.Findings() {
		index := slices.IndexFunc(m.evaluation.OwnRules, func(rule config.OwnRule) bool { return rule.Name == finding.Rule })
		require.Equal(t, rules.IsOwn(finding.Rule), index >= 0)
		if subject := finding.Subject; index >= 0 {
			key := cmp.Or(subject.Pod, subject.Claim, subject.Pool, subject.Node, subject.Namespace)
			actual[ownCondition{finding.Rule, m.evaluation.OwnRules[index].GetDefinition().Subject, key}] = !strings.Contains(finding.Summary, "cannot be evaluated")
			keys[finding.Condition] = true
		}
	}
	require.Equal(t, m.state, actual)
	require.Equal(t, sumNaively(m.model, m.evaluation), m.reference.ListUsage())
	for _, cleared := range output.Cleared {
		delete(m.namedRules, cleared.Key)
	}
	var evidence []api.Evidence
	for _, alert := range output.Alerts {
		evidence = append(evidence, alert.Evidence...)
	}
	for _, activation := range output.Activations {
		evidence = append(evidence, activation.Evidence...)
	}
	for _, item := range evidence {
		if rules.IsOwn(item.Rule) {
			m.namedRules[item.Condition] = item.Rule
		}
	}
	// No rule has more subjects here than one alert lists.
	require.Len(t, m.namedRules, len(keys))
	for key := range keys {
		require.Contains(t, m.namedRules, key)
	}
}

func (m *ownRuleMachine) compareLedgers(t *rapid.T, expected, actual ledger.Output) {
	requireSameJSON(t, []ledger.Output{expected}, []ledger.Output{actual})
	requireSameJSON(t, m.reference.Findings(), m.restored.Findings())
	requireSameJSON(t, m.reference.Coverage(), m.restored.Coverage())
	require.Equal(t, m.reference.ListUsage(), m.restored.ListUsage())
	require.Equal(t, m.reference.CountBytes(), m.restored.CountBytes())
}

func (m *ownRuleMachine) replaceRules(t *rapid.T) {
	m.evaluation = drawOwnRules(t)
	t.Logf("after %d actions: %+v", len(m.history), m.evaluation.OwnRules)
	m.state = evaluateNaively(t, m.model, m.evaluation)
	output := m.reference.Configure(m.evaluation, 0)
	m.checkConditions(t, output)
	m.compareLedgers(t, output, m.restored.Configure(m.evaluation, 0))
}

func (m *ownRuleMachine) restoreCheckpoint(t *rapid.T) {
	var checkpoint bytes.Buffer
	_, err := m.restored.Freeze().WriteTo(&checkpoint)
	require.NoError(t, err)
	m.restored, err = ledger.Load(&checkpoint, ledgerCluster, drawLedgerOptions(t, rapid.SampledFrom(shardCounts).Draw(t, "shard_count")))
	require.NoError(t, err)
	m.compareLedgers(t, ledger.Output{}, m.restored.Configure(m.evaluation, 0))
}

var ownRuleActionKinds = []action.Kind{
	action.KindPutNamespace, action.KindPutNode, action.KindPutPool, action.KindBind, action.KindAllocate, action.KindTransaction,
	action.KindPutNamespace, action.KindPutNode, action.KindPutPool, action.KindBind, action.KindAllocate, action.KindSnapshot,
	action.KindUnbind, action.KindRelease, action.KindDeleteNamespace, action.KindDeleteNode, action.KindDeletePool,
}

func TestOwnRulesMatchNaiveEvaluation(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	rapid.Check(t, func(t *rapid.T) {
		machine := &ownRuleMachine{
			source: source{cluster: ledgerCluster, kinds: ownRuleActionKinds, families: action.Families}, model: model.NewLedger(model.PricingFrozen),
			reference: ledger.New(ledgerCluster, ledger.Options{Shards: 1}), restored: ledger.New(ledgerCluster, drawLedgerOptions(t, 4)),
			namedRules: map[api.ConditionKey]api.Rule{}, counts: counts,
		}
		defer func() { t.Logf("history:\n%s", formatActions(machine.history)) }()
		machine.replaceRules(t)
		t.Repeat(map[string]func(*rapid.T){
			"commit": machine.commitActions, "commit again": machine.commitActions, "commit once more": machine.commitActions,
			"rules": machine.replaceRules, "checkpoint": machine.restoreCheckpoint,
		})
	})
	// Each kind is violated by an action that names it. Pools, claims and pods are also violated through a reference.
	require.Len(t, counts, 1+5+3, "%v", counts)
}
