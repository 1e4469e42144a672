package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

func newExceptionEvaluation(rule api.Rule, node, actor string) *config.Evaluation {
	return &config.Evaluation{Exceptions: []config.Exception{{Rule: rule, Subject: api.Subject{Node: node}, Actor: actor, Expires: time.Unix(100, 0)}}}
}

func requireExcepted(t *testing.T, s *script, expected bool) {
	t.Helper()
	require.Equal(t, expected, s.Findings()[0].Excepted)
	require.Equal(t, expected, s.CountFindings()[0].ExceptedCount == 1)
}

func TestLateExceptionCoversFindingUntilItExpires(t *testing.T) {
	for _, actor := range []string{"", "tool"} {
		s := newScript(t)
		s.requireSafe(largeNode)
		s.requireRules(`"actor":"tool",`+formatBind("p1", "node1", 5), api.RuleNodeOvercommit)
		s.reload(nil)
		for _, unrelated := range [][2]string{{"node2", actor}, {"node1", "other"}} {
			s.Configure(newExceptionEvaluation(api.RuleNodeOvercommit, unrelated[0], unrelated[1]), 0)
			requireExcepted(t, s, false)
		}
		excepted := newExceptionEvaluation(api.RuleNodeOvercommit, "node1", actor)
		require.Zero(t, s.Configure(excepted, 0))
		requireExcepted(t, s, true)
		s.reload(excepted)
		requireExcepted(t, s, true)
		require.Zero(t, s.Apply(nil, excepted.Exceptions[0].Expires))
		requireExcepted(t, s, false)
	}
}

func TestLateExceptionCoversNoViolationOfAnotherActorOrRule(t *testing.T) {
	for _, rule := range []api.Rule{api.RuleNodeOvercommit, api.RuleCapacityShrunk} {
		s := newScript(t)
		s.requireSafe(largeNode, formatBind("p1", "node1", 4))
		s.requireRules(`"actor":"tool",`+overcommitActions[rule], rule)
		excepted := newExceptionEvaluation(rule, "node1", "tool")
		s.Configure(excepted, 0)
		requireExcepted(t, s, true)
		actor := map[api.Rule]string{api.RuleNodeOvercommit: "other", api.RuleCapacityShrunk: "tool"}[rule]
		s.requireRules(`"actor":"`+actor+`",`+formatBind("p2", "node1", 1), api.RuleNodeOvercommit)
		requireExcepted(t, s, false)
		s.reload(excepted)
		requireExcepted(t, s, false)
	}
}

func TestOnlyAnExceptionOfTheViolatedRuleCoversAFinding(t *testing.T) {
	for violated, actions := range map[api.Rule][]string{
		api.RuleCapacityShrunk: {largeNode, formatBind("p1", "node1", 4), shrunkNode},
		api.RuleReleaseInUse:   {formatPartitionedPool("memory", 80, 60), formatClaim("c1", "d0"), formatClosedPod("p1", "acme", "c1"), `"release":{"claim":"c1"}`},
	} {
		s := newScript(t)
		s.requireSafe(actions[:len(actions)-1]...)
		s.requireRules(actions[len(actions)-1], violated)
		s.Configure(newExceptionEvaluation(s.Findings()[0].Rule, "", ""), 0)
		requireExcepted(t, s, false)
		s.Configure(newExceptionEvaluation(violated, "", ""), 0)
		requireExcepted(t, s, true)
	}
}

func TestFindingOfAReleaseNeedsAnExceptionForItsClaim(t *testing.T) {
	for _, podNamespace := range []string{"acme", "other"} {
		s := newScript(t)
		excepted := newExceptionEvaluation(api.RuleReleaseInUse, "", "")
		excepted.Exceptions[0].Subject.Namespace = podNamespace
		s.Configure(excepted, 0)
		s.requireSafe(formatPartitionedPool("memory", 80, 60), formatClaim("c1", "d0"))
		s.applyAction(formatClosedPod("p1", podNamespace, "c1"))
		isSafe := s.applyAction(`"release":{"claim":"c1"}`).Rules == nil
		requireExcepted(t, s, isSafe)
		s.reload(excepted)
		requireExcepted(t, s, isSafe)
		if isSafe {
			s.Configure(newExceptionEvaluation(api.RuleUnallocatedClaim, "", ""), 0)
			s.ResetConditions(s.now)
			requireExcepted(t, s, false)
		}
	}
}

func TestExceptedFindingOfARuleThatIsSwitchedOffLeavesTheCount(t *testing.T) {
	s := newScript(t)
	s.requireSafe(largeNode, formatBind("p1", "node1", 4), `"put_node":{"name":"node2","capacity":{"cpu":1}}`)
	s.requireRules(shrunkNode, api.RuleCapacityShrunk)
	s.requireRules(formatBind("p2", "node2", 2), api.RuleNodeOvercommit)
	s.Configure(newExceptionEvaluation(api.RuleNodeOvercommit, "node2", ""), 0)
	off := newExceptionEvaluation(api.RuleNodeOvercommit, "node2", "")
	off.Rules = map[api.Rule]config.RuleSetting{api.RuleNodeOvercommit: {Mode: config.ModeOff}}
	s.Configure(off, 0)
	require.Len(t, s.Findings(), 1)
	requireExcepted(t, s, false)
}
