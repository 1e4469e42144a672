package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestExceptionOfAnActorCoversOnlyItsOwnRelease(t *testing.T) {
	for _, actor := range []string{"tool", "other"} {
		s := newScript(t)
		excepted := newExceptionEvaluation(api.RuleReleaseInUse, "", "tool")
		s.Configure(excepted, 0)
		s.requireSafe(formatSharedPool(`"mem":80`, ""), formatShare("c1", `"mem":20`), formatClosedPod("p1", "acme", "c1"))
		s.requireSafe(`"actor":"tool",` + formatShare("c1", `"mem":10`))
		requireExcepted(t, s, true)
		isSafe := s.applyAction(`"actor":"`+actor+`","release":{"claim":"c1"}`).Rules == nil
		require.Equal(t, actor == "tool", isSafe)
		requireExcepted(t, s, isSafe)
		s.reload(excepted)
		requireExcepted(t, s, isSafe)
		s.Apply(nil, excepted.Exceptions[0].Expires)
		requireExcepted(t, s, false)
	}
}

func TestExceptionOfALaterPodCoversNoReportedRelease(t *testing.T) {
	onlyPods := newExceptionEvaluation(api.RuleUnallocatedClaim, "", "")
	both := newExceptionEvaluation(api.RuleReleaseInUse, "", "")
	both.Exceptions = append(both.Exceptions, onlyPods.Exceptions...)
	for _, isReleaseExcepted := range []bool{false, true} {
		s := newScript(t)
		s.Configure(onlyPods, 0)
		if isReleaseExcepted {
			s.Configure(both, 0)
		}
		s.requireSafe(formatPartitionedPool("memory", 80, 60), formatClaim("c1", "d0"), formatClosedPod("p1", "acme", "c1"))
		s.applyAction(`"release":{"claim":"c1"}`)
		s.requireSafe(formatClosedPod("p2", "acme", "c1"), `"unbind":{"pod":"p1"}`)
		requireExcepted(t, s, isReleaseExcepted)
		s.Configure(onlyPods, 0)
		requireExcepted(t, s, false)
		s.reload(onlyPods)
		requireExcepted(t, s, false)
		s.Configure(both, 0)
		requireExcepted(t, s, true)
	}
}

func TestExceptionOutlastsATransientAllocationAndARestart(t *testing.T) {
	s := newScript(t)
	s.requireSafe(formatPartitionedPool("memory", 80, 60))
	s.requireRules(formatClosedPod("p1", "acme", "c1"), api.RuleUnallocatedClaim)
	excepted := newExceptionEvaluation(api.RuleUnallocatedClaim, "", "")
	s.Configure(excepted, 0)
	s.requireSafe(formatTransaction(formatClaim("c1", "d0"), `"release":{"claim":"c1"}`))
	s.reload(excepted)
	requireExcepted(t, s, true)
}

func TestWorkOfAReleaseDoesNotGrowWithTheFindings(t *testing.T) {
	countAllocations := func(findingCount int) float64 {
		s := newScript(t)
		s.Configure(newExceptionEvaluation(api.RuleReleaseInUse, "", "tool"), 0)
		s.requireSafe(formatSharedPool(`"mem":80`, ""))
		index := 0
		releaseClaim := func() {
			index++
			name := fmt.Sprint("c", index)
			s.requireSafe(formatShare(name, `"mem":1`), formatClosedPod(name, "acme", name))
			s.requireRules(`"release":{"claim":"`+name+`"}`, api.RuleReleaseInUse)
		}
		for range findingCount {
			releaseClaim()
		}
		return testing.AllocsPerRun(5, releaseClaim)
	}
	// Each comparison of a finding allocates its subject.
	require.Less(t, countAllocations(1000), countAllocations(0)+500)
}

func TestExceptedReleaseInAnotherNamespaceCoversNoReportedRelease(t *testing.T) {
	s := newScript(t)
	excepted := newExceptionEvaluation(api.RuleReleaseInUse, "", "")
	excepted.Exceptions[0].Subject.Namespace = "other"
	s.Configure(excepted, 0)
	s.requireSafe(formatPartitionedPool("memory", 80, 10, 10), formatClaim("c1", "d0"), formatClosedPod("p1", "acme", "c1"))
	s.requireRules(`"actor":"tool","release":{"claim":"c1"}`, api.RuleReleaseInUse)
	s.requireSafe(`"allocate":{"claim":"c1","namespace":"other","devices":[{"pool":"gpu","device":"d1"}]}`, `"release":{"claim":"c1"}`)
	requireExcepted(t, s, false)
	s.reload(excepted)
}
