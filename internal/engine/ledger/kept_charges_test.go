package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

const (
	sharedCard    = `"put_counter":{"family":"device","name":"card","limits":{"memory":100}}`
	sharedCardPod = `"bind":{"pod":"p1","namespace":"batch","node":"node1"}`
)

// formatCardShare returns a holder with the further JSON fields of fields.
func formatCardShare(holder string, memory int, fields string) string {
	return fmt.Sprintf(`"put_charges":{"holder":%q,"charges":[{"family":"device","counter":"card","amounts":{"memory":%d}}]%s}`, holder, memory, fields)
}

// requireFreeMemory requires that exactly freeMemory of sharedCard is not charged.
func (s *script) requireFreeMemory(freeMemory int) {
	s.t.Helper()
	s.requireSafe(formatCardShare("probe", freeMemory, ""))
	s.requireRules(formatCardShare("probe", freeMemory+1, ""), api.RuleCounterOvercommit)
	s.requireSafe(`"delete_charges":{"holder":"probe"}`)
}

func TestOnlyTheFirstRecordOrItsSuccessorLowersACharge(t *testing.T) {
	s := newScript(t)
	s.requireSafe(sharedCard, formatCardShare("h1", 60, `,"record":"first"`), formatCardShare("h1", 1, `,"record":"edited"`))
	s.requireFreeMemory(40)
	s.requireSafe(formatSnapshot(sharedCard, formatCardShare("h1", 1, `,"record":"edited"`)))
	s.requireSafe(formatCardShare("h1", 2, `,"record":"moved","former_record":"edited"`))
	s.requireFreeMemory(40)
	s.requireSafe(formatCardShare("h1", 50, `,"record":"first"`))
	s.requireFreeMemory(50)
	s.requireSafe(formatCardShare("h1", 30, `,"record":"moved","former_record":"first"`))
	s.requireFreeMemory(70)
	s.requireSafe(formatCardShare("h1", 20, ""))
	s.requireFreeMemory(80)
}

func TestHolderLastsAsLongAsItsPod(t *testing.T) {
	for _, end := range []string{`"unbind":{"pod":"p1"}`, formatSnapshot(sharedCard)} {
		s := newScript(t)
		s.requireSafe(sharedCard, sharedCardPod, formatCardShare("h1", 60, `,"pod":"p1"`), formatSnapshot(sharedCard, sharedCardPod))
		s.requireFreeMemory(40)
		s.requireSafe(end)
		s.requireFreeMemory(100)
	}
}

func TestTentativeBindKeepsOnlyALivePod(t *testing.T) {
	const node = `"put_node":{"name":"node1","capacity":{"cpu":4}}`
	const tentative = `"bind":{"pod":%q,"namespace":"batch","node":"node1","requests":{"cpu":9},"tentative":true}`
	s := newScript(t)
	s.requireSafe(node, formatBind("p1", "node1", 3), formatSnapshot(node, fmt.Sprintf(tentative, "p1"), fmt.Sprintf(tentative, "p2")))
	s.requireSafe(formatBind("p3", "node1", 1))
	s.requireRules(formatBind("p4", "node1", 1), api.RuleNodeOvercommit)
}

func TestSnapshotKeepsTheObjectsOfAnOmittedSource(t *testing.T) {
	const quota = `"put_counter":{"family":"quota","name":"q1","limits":{"cpu":3},"source":"quotas"}`
	const claim = `"put_charges":{"holder":"claim","charges":[{"family":"quota","counter":"q1","amounts":{"cpu":2}}],"source":"claims"}`
	const pod = `"put_charges":{"holder":"pod","charges":[{"family":"quota","counter":"q1","amounts":{"cpu":2}}]}`
	for source, listed := range map[string]string{"claims": "{" + quota + "},{" + pod + "}", "quotas": `{"put_charges":{"holder":"pod"}}`} {
		s := newScript(t)
		s.requireRules(formatSnapshot(quota, claim, pod), api.RuleQuotaExceeded)
		s.requireSafe(fmt.Sprintf(`"snapshot":{"objects":[%s],"omitted_sources":[%q]}`, listed, source))
		require.Len(t, s.Findings(), 1, source)
		s.requireSafe(formatSnapshot(quota, claim, pod), formatSnapshot(quota, pod))
		require.Empty(t, s.Findings(), source)
	}
}

func TestUnhealthyDeviceKeepsItsLimitAndTakesNoHolder(t *testing.T) {
	s := newScript(t)
	s.requireSafe(sharedCard, formatCardShare("h1", 60, ""), `"put_counter":{"family":"device","name":"card","unhealthy":true}`)
	s.requireRules(formatCardShare("h2", 60, ""), api.RuleCounterOvercommit, api.RuleUnknownDevice)
	s.requireSafe(`"delete_charges":{"holder":"h2"}`, sharedCard)
	require.Empty(t, s.Findings())
}

// The reservation may have ended, which makes the second share safe, or may still hold its part of the card.
func TestExcessBesideAHolderOfAnOmittedSourceIsUnchecked(t *testing.T) {
	reservation := formatCardShare("reservation", 60, `,"source":"reservations"`)
	for findingCount, listed := range [][]string{nil, {reservation}} {
		s := newScript(t)
		s.requireChecked(sharedCard, reservation, `"snapshot":{"objects":[{`+sharedCard+`}],"omitted_sources":["reservations"]}`)
		s.requireUnchecked(formatCardShare("h1", 60, ""), api.RuleCounterOvercommit, "unconfirmed-holders")
		s.requireRules(formatCardShare("h2", 60, ""), api.RuleCounterOvercommit)
		s.requireSafe(formatSnapshot(append(listed, sharedCard, formatCardShare("h1", 60, ""))...))
		require.Len(t, s.Findings(), findingCount)
	}
}
