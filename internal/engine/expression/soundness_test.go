package expression_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/expression"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// conditions reach fields in the ways that could turn an error into a value, or hide a read.
var conditions = []string{
	`pod.tenant == 'acme'`, `has(pod.tenant)`, `pod.?tenant.orValue('') == 'acme'`, `pod.?node.hasValue()`, `has(pod.node)`,
	`has(pod.node.labels.zone)`, `pod.?node.?labels.?zone.orValue('') == 'b'`, `pod.node.labels[?'zone'].or(optional.of('b')).value() == 'b'`,
	`pod.node.labels[?'zone'].optMap(z, z == 'b').orValue(false)`, `[?pod.?node].size() == 1`, `[pod.tenant].size() == 1`, `pod.tenant in ['acme']`,
	`'acme' in [pod.tenant, 'other']`, `'acme' in [pod.tenant, 'acme']`, `{'k': pod.tenant}['k'] == 'acme'`, `{?'k': pod.?tenant}.size() == 1`,
	`(pod.tenant == 'acme' ? pod.node.labels : pod.namespace.labels)[?'zone'].hasValue()`, `has((has(pod.node) ? pod.node.labels : pod.namespace.labels).zone)`,
	`pod.node.labels[?pod.tenant].hasValue()`, `pod.tenant in pod.node.labels`, `pod.namespace.labels.size() > 1`, `pod.node.labels == pod.namespace.labels`,
	`[pod.node].exists(n, n.tenant == 'acme')`, `[pod].all(p, p.tenant == 'acme')`, `[pod][0].tenant == 'acme'`, `optional.of(pod).value().tenant == 'acme'`,
	`optional.ofNonZeroValue(pod.tenant).hasValue()`, `optional.of(pod).?tenant.hasValue()`, `pod.requests[?'cpu'].orValue(0) > 4`, `has(pod.requests)`,
	`pod.requests.exists(name, pod.requests[name] > 4)`, `pod.claims.size() == 0`, `has(pod.claims)`, `pod.claims[?0].hasValue()`, `pod.claims[?0].?tenant.orValue('') == 'acme'`,
	`pod.claims.exists_one(c, c.tenant == pod.tenant)`, `pod.claims.filter(c, has(c.devices)).size() > 0`, `pod.name.startsWith('web')`, `type(pod.tenant) == string`,
}

func selectRandom[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func drawInput(random *rand.Rand) expression.Input {
	drawObject := func(name string) *rules.Object {
		labels := selectRandom(random, nil, map[string]string{"zone": "b"}, map[string]string{"zone": "c", "acme": ""})
		return &rules.Object{Name: name, Tenant: selectRandom(random, "", "acme"), Labels: action.NewLabels(labels)}
	}
	objects := map[string]*rules.Object{"web": drawObject("web"), "node7": drawObject("node7"), "c1": drawObject("c1")}
	pod := &rules.Object{
		Name: selectRandom(random, "web-1", "job-1"), Tenant: selectRandom(random, "", "acme"), Namespace: "web", Node: selectRandom(random, "node7", "node7", "unknown"),
		Amounts: action.NewAmounts(selectRandom(random, nil, map[string]int64{"cpu": 9}, map[string]int64{"memory": 9})), Names: selectRandom(random, nil, []string{"c1"}),
	}
	return expression.Input{Subject: pod, Resolve: func(reference expression.Reference) *rules.Object { return objects[reference.Key] }}
}

// inputEncoder implements expression.ReferenceEncoder.
type inputEncoder struct {
	reads   *expression.Reads
	resolve expression.Resolver
}

func (e inputEncoder) AppendReference(encoded []byte, reference expression.Reference) []byte {
	if object := e.resolve(reference); object != nil {
		return e.reads.AppendInputs(append(encoded, 1), reference.Kind, object, e)
	}
	return encoded
}

func TestExemptionsAndEncodedInputsAgreeWithEvaluation(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, condition := range conditions {
		for _, format := range []string{"%[1]s", "!(%[1]s)", "(%s) || (%s)", "(%s) && !(%s)"} {
			requirement := fmt.Sprintf(format, condition, selectRandom(random, conditions...))
			rule, err := expression.Compile(expression.Definition{Subject: rules.PodObject, Require: requirement})
			require.NoError(t, err, requirement)
			outcomes := map[string][2]bool{}
			for range 100 {
				input := drawInput(random)
				isBroken, err := rule.Evaluate(input)
				for _, part := range []expression.Part{expression.OwnerPart, expression.NodePart, expression.ContentPart} {
					require.False(t, (isBroken || err != nil) && rule.IsExempt(part, input), "part %d exempts %+v from %s", part, input.Subject, requirement)
				}
				key := string(rule.Reads.AppendInputs(nil, rules.PodObject, input.Subject, inputEncoder{&rule.Reads, input.Resolve}))
				outcome := [2]bool{isBroken, err != nil}
				if previous, found := outcomes[key]; found {
					require.Equal(t, previous, outcome, "equal inputs of %s", requirement)
				}
				outcomes[key] = outcome
			}
		}
	}
}
