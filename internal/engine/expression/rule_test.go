package expression_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/expression"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

func newInput() expression.Input {
	objects := map[string]*rules.Object{
		"web":   {Name: "web", Tenant: "acme", Labels: action.NewLabels(map[string]string{"tier": "gold"})},
		"node7": {Name: "node7", Labels: action.NewLabels(map[string]string{"zone": "b", "region": "eu", "arch": "arm"}), Amounts: action.Amounts{{Name: "cpu", Value: 8000}}},
		"gpus":  {Name: "gpus", Node: "node7", Names: []string{"gpu-0", "gpu-1"}},
		"c1": {Name: "train", Tenant: "acme", Namespace: "web", Entries: []action.Entry{
			{Pool: "gpus", Device: "gpu-1", Amounts: action.Amounts{{Name: "memory", Value: 5}}}, {Pool: "unknown", Device: "x", Admin: true},
		}},
	}
	pod := &rules.Object{Name: "web-1", Tenant: "acme", Namespace: "web", Node: "node7", Amounts: action.Amounts{{Name: "cpu", Value: 500}}, Names: []string{"c1", "released"}}
	return expression.Input{Cluster: "eu-1", Subject: pod, Resolve: func(reference expression.Reference) *rules.Object { return objects[reference.Key] }}
}

func evaluate(t *testing.T, when, requirement string, input expression.Input) (bool, error) {
	t.Helper()
	rule, err := expression.Compile(expression.Definition{Subject: rules.PodObject, When: when, Require: requirement})
	require.NoError(t, err, requirement)
	return rule.Evaluate(input)
}

func TestViewsShowTheirObjects(t *testing.T) {
	for _, fact := range []string{
		`cluster == 'eu-1' && pod.name == 'web-1' && pod.tenant == 'acme' && pod.requests == {'cpu': 500}`,
		`pod.namespace.name == 'web' && pod.namespace.tenant == 'acme' && pod.namespace.labels.tier == 'gold' && !pod.namespace.system`,
		`pod.node.name == 'node7' && pod.node.tenant == '' && pod.node.capacity['cpu'] == 8000`,
		`pod.node.labels.map(key, key) == ['arch', 'region', 'zone']`,
		`has(pod.node) && has(pod.node.labels) && !has(pod.node.tenant) && !has(pod.node.labels.rack) && 'zone' in pod.node.labels`,
		`pod.node.labels[?'rack'].orValue('none') == 'none' && pod.?node.labels.?zone.orValue('') == 'b'`,
		`pod.claims.map(c, c.name) == ['train'] && pod.claims[0].namespace.name == 'web'`,
		`pod.claims[0].devices.exists(d, d.name in d.pool.devices && d.amounts.memory == 5 && !d.admin && d.pool.node.labels.region == 'eu')`,
		`pod.claims[0].devices.exists(d, d.admin && !has(d.pool)) && pod.name.matches('^web-[0-9]+$')`,
	} {
		for requirement, expected := range map[string]bool{fact: false, "!(" + fact + ")": true} {
			isBroken, err := evaluate(t, "", requirement, newInput())
			require.NoError(t, err, requirement)
			require.Equal(t, expected, isBroken, requirement)
		}
	}
}

func TestResultThatDependsOnAnUnknownObjectIsNoViolation(t *testing.T) {
	input := newInput()
	input.Subject.Node = "unknown"
	for requirement, expected := range map[string]bool{
		`pod.node.labels['region'] == 'us'`:                      false,
		`pod.claims.all(c, c.tenant == pod.node.tenant)`:         false,
		`pod.node.labels['region'] == 'us' && pod.tenant == 'x'`: true,
		`has(pod.node)`: true,
	} {
		isBroken, err := evaluate(t, "", requirement, input)
		require.NoError(t, err, requirement)
		require.Equal(t, expected, isBroken, requirement)
	}
}

func TestRunTimeErrorsAreReturned(t *testing.T) {
	_, err := evaluate(t, "", `pod.node.labels['rack'] == 'a'`, newInput())
	require.ErrorContains(t, err, "no such key: rack")
	_, err = evaluate(t, `1 / (pod.requests.cpu - 500) == 1`, "false", newInput())
	require.ErrorContains(t, err, "division by zero")
	_, err = evaluate(t, "false", `pod.node.labels['rack'] == 'a'`, newInput())
	require.NoError(t, err)

	input := newInput()
	for index := range 1000 {
		input.Subject.Amounts = append(input.Subject.Amounts, action.Amount{Name: fmt.Sprint("resource", index)})
	}
	_, err = evaluate(t, "", `pod.requests.all(a, pod.requests.all(b, true))`, input)
	require.ErrorContains(t, err, "cost limit")
}

func TestInvalidExpressionsAreRefusedWithTheirCause(t *testing.T) {
	for requirement, expected := range map[string]string{
		`pod.region == 'eu'`:                               "undefined field 'region'",
		`node.name == 'a'`:                                 "undeclared reference to 'node'",
		`pod.requests['cpu'] == '4'`:                       "no matching overload",
		`pod.tenant`:                                       "has the type string, expected bool",
		`pod.tenant ==`:                                    "Syntax error",
		`pod.name.matches('(')`:                            "invalid matches argument",
		`dyn(pod).name == 'a'`:                             "do not use dyn",
		`[pod, 1][0].name == 'a'`:                          "do not use dyn",
		`pod.claims.all(c, c.namespace == pod.namespace)`:  "compares objects",
		`{'a': 1, 'b': 2}.map(k, k)[0] == 'a'`:             "has no order",
		`timestamp(pod.name).getHours('Europe/Paris') > 8`: "cannot depend on time",
		`Node{name: 'a'}.name == 'a'`:                      "creates an object",
		`pod.node.labels.all(a, pod.node.labels.all(b, pod.node.labels.all(c, a != b)))`: "the limit is 50000",
		strings.Repeat("true && ", 3000) + "true":                                        "size exceeds limit",
	} {
		_, err := expression.Compile(expression.Definition{Subject: rules.PodObject, Require: requirement})
		require.ErrorContains(t, err, expected, "%.100s", requirement)
		require.ErrorContains(t, err, "require: ")
	}
}

type nameEncoder struct{}

func (nameEncoder) AppendReference(encoded []byte, reference expression.Reference) []byte {
	return append(encoded, reference.Key...)
}

func TestInputsHaveOnlyWhatARuleReads(t *testing.T) {
	for requirement, isZoneRead := range map[string]bool{
		`node.labels['region'] == 'eu' && has(node.labels.arch) && 'a' in node.labels && node.labels[?'b'].hasValue()`: false,
		`node.labels.zone == 'a'`:             true,
		`node.labels[node.name] == 'a'`:       true,
		`size(node.labels) > 0`:               true,
		`has(node.labels)`:                    true,
		`{'k': node.labels}['k'].zone == 'a'`: true,
		`[node].all(n, n.labels.zone == 'a')`: true,
		`node.?labels.zone.hasValue()`:        true,
	} {
		rule, err := expression.Compile(expression.Definition{Subject: rules.NodeObject, Require: requirement})
		require.NoError(t, err, requirement)
		encode := func(zone string) string {
			node := &rules.Object{Labels: action.NewLabels(map[string]string{"region": "eu", "zone": zone})}
			return string(rule.Reads.AppendInputs(nil, rules.NodeObject, node, nameEncoder{}))
		}
		require.Equal(t, isZoneRead, encode("a") != encode("b"), requirement)
	}
}
