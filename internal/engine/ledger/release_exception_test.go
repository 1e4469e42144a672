package ledger

import (
	"testing"

	"github.com/to-harbor/plimsoll/api"
)

func TestOpenBugExceptionOfAnActorDoesNotCoverItsRelease(t *testing.T) {
	for _, actor := range []string{"", "tool"} {
		s := newScript(t)
		s.Configure(newExceptionEvaluation(api.RuleReleaseInUse, "", actor), 0)
		s.requireSafe(formatPartitionedPool("memory", 80, 60), formatClaim("c1", "d0"), formatClosedPod("p1", "acme", "c1"), `"actor":"tool","release":{"claim":"c1"}`)
		requireExcepted(t, s, actor == "")
	}
	t.Skip("expected failure")
}

func TestOpenBugExceptionOfALaterPodCoversAReportedRelease(t *testing.T) {
	s := newScript(t)
	s.Configure(newExceptionEvaluation(api.RuleUnallocatedClaim, "", ""), 0)
	s.requireSafe(formatPartitionedPool("memory", 80, 60), formatClaim("c1", "d0"), formatClosedPod("p1", "acme", "c1"))
	s.requireRules(`"release":{"claim":"c1"}`, api.RuleReleaseInUse)
	requireExcepted(t, s, false)
	s.requireSafe(formatClosedPod("p2", "acme", "c1"), `"unbind":{"pod":"p1"}`)
	requireExcepted(t, s, true)
	t.Skip("expected failure")
}
