package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

const (
	largeNode  = `"put_node":{"name":"node1","capacity":{"cpu":4}}`
	shrunkNode = `"put_node":{"name":"node1","capacity":{"cpu":2}}`
)

func TestSwitchingAWarningOffKeepsTheCriticalCondition(t *testing.T) {
	s := newScript(t)
	s.requireSafe(largeNode, formatBind("p1", "node1", 3))
	key := s.requireRules(shrunkNode, api.RuleCapacityShrunk).Evidence[0].Condition
	s.requireRules(formatBind("p2", "node1", 3), api.RuleNodeOvercommit)
	s.switchRulesOff(api.RuleCapacityShrunk)
	require.Zero(t, s.output)
	require.False(t, s.Findings()[0].Excepted)
	s.requireSafe(`"unbind":{"pod":"p1"}`, `"unbind":{"pod":"p2"}`)
	require.Equal(t, []api.ConditionKey{key}, s.listClearedKeys())
}

func TestExceptedOvercommitIsActivatedDespiteAWarning(t *testing.T) {
	exception := config.Exception{Rule: api.RuleNodeOvercommit, Actor: "tool", Expires: time.Unix(100, 0)}
	excepted := &config.Evaluation{Exceptions: []config.Exception{exception}}
	bind := `"actor":"tool",` + formatBind("p2", "node1", 30)
	for _, actions := range [][]string{{shrunkNode, bind}, {bind, shrunkNode}} {
		s := newScript(t)
		s.Configure(excepted, 0)
		s.requireSafe(largeNode, formatBind("p1", "node1", 3))
		var key api.ConditionKey
		for _, fields := range actions {
			if alert := s.applyAction(fields); fields == shrunkNode {
				key = alert.Evidence[0].Condition
			}
		}
		s.reload(excepted)
		s.now = exception.Expires
		requireActivation(t, s.Apply(nil, s.now), CauseExceptionExpired, api.RuleNodeOvercommit)
		s.reload(nil)
		s.requireSafe(`"unbind":{"pod":"p1"}`, `"unbind":{"pod":"p2"}`)
		require.Equal(t, []api.ConditionKey{key}, s.listClearedKeys())
	}
}

func TestUncoveredOvercommitIsActivatedDespiteAWarning(t *testing.T) {
	for offAt := range 3 {
		s := newScript(t)
		s.requireSafe(largeNode, formatBind("p1", "node1", 3))
		if offAt == 1 {
			s.switchRulesOff(api.RuleCapacityShrunk)
		}
		s.applyAction(shrunkNode)
		s.requireSafe(`"put_coverage":{"gaps":[{"reason":"a test","rules":["node-overcommit"]}]}`, formatBind("p2", "node1", 30))
		if offAt == 2 {
			s.switchRulesOff(api.RuleCapacityShrunk)
		}
		s.requireSafe(`"put_coverage":{}`)
		requireActivation(t, s.output, CauseCoverage, api.RuleNodeOvercommit)
	}
}

// overcommitActions has, for each rule that shares the condition of node-overcommit, an action that violates it on a full largeNode.
var overcommitActions = map[api.Rule]string{
	api.RuleNodeOvercommit:      formatBind("scheduled", "node1", 1),
	api.RuleAdmissionOvercommit: `"bind":{"pod":"admitted","namespace":"batch","node":"node1","requests":{"cpu":1},"admitted":true}`,
	api.RuleCapacityShrunk:      shrunkNode,
}

func newOffEvaluation(names ...api.Rule) *config.Evaluation {
	evaluation := &config.Evaluation{Rules: map[api.Rule]config.RuleSetting{}}
	for _, name := range names {
		evaluation.Rules[name] = config.RuleSetting{Mode: config.ModeOff}
	}
	return evaluation
}

func TestSharedConditionLastsUntilEveryRuleThatReportedItIsOff(t *testing.T) {
	const own, admission, shrunk = api.RuleNodeOvercommit, api.RuleAdmissionOvercommit, api.RuleCapacityShrunk
	// The first two rules are violated in that order, and the third is switched off.
	for _, names := range [][3]api.Rule{
		{shrunk, admission, shrunk}, {shrunk, admission, admission}, {admission, shrunk, shrunk}, {admission, shrunk, admission},
		{shrunk, own, shrunk}, {shrunk, own, own}, {own, shrunk, own}, {admission, own, admission},
	} {
		t.Run(fmt.Sprint(names), func(t *testing.T) {
			s := newScript(t)
			s.requireSafe(largeNode, formatBind("p1", "node1", 4))
			key := s.requireRules(overcommitActions[names[0]], names[0]).Evidence[0].Condition
			s.requireRules(overcommitActions[names[1]], names[1])
			oneOff, bothOff := newOffEvaluation(names[2]), newOffEvaluation(names[:2]...)
			s.reload(nil)
			require.Zero(t, s.Configure(oneOff, 0))
			require.False(t, s.Findings()[0].Excepted)
			s.reload(oneOff)
			s.output = s.Configure(bothOff, 0)
			require.Equal(t, []api.ConditionKey{key}, s.listClearedKeys())
			s.reload(bothOff)
			if names[2] == own {
				oneOff = nil // An activation needs the condition's own rule.
			}
			requireActivation(t, s.Configure(oneOff, 0), CauseConfiguration, own)
		})
	}
}
