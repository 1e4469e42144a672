package ledger

import (
	"testing"

	"github.com/to-harbor/plimsoll/api"
)

func TestShareThatStatesFormerNameChargesRenamedCapacity(t *testing.T) {
	newRenamed := func() *script {
		s := newScript(t)
		s.requireSafe(formatSharedPool(`"memory":8000`, ""), formatShare("c1", `"memory":2000`), formatSharedPool(`"vram":8`, ""))
		s.reloadLedger()
		return s
	}
	s := newRenamed()
	s.requireSafe(formatShare("c2", `"memory":4000`), `"release":{"claim":"c1"}`, formatShare("c3", `"vram":4`))
	s.reloadLedger()
	s.requireRules(formatShare("c4", `"memory":1000`), api.RuleCounterOvercommit)

	s = newRenamed()
	s.requireSafe(formatShare("c1", `"memory":6000`))
	s.requireRules(formatShare("c2", `"vram":3`), api.RuleCounterOvercommit)

	// No share was moved to cores, so it has not replaced encoders.
	newScript(t).requireSafe(formatSharedPool(`"encoders":2,"memory":80`, ""), formatShare("c1", `"encoders":1`),
		formatSharedPool(`"cores":100,"memory":80`, ""), formatShare("c2", `"encoders":1`), formatShare("c3", `"cores":100`))
}

func TestShareThatStatesWithdrawnNameFollowsNoOtherRename(t *testing.T) {
	newScript(t).requireSafe(formatSharedPool(`"cores":100,"mem":100`, ""), formatShare("c1", `"cores":10,"mem":10`), formatSharedPool(`"mem":100`, ""),
		formatSharedPool(`"x/mem":100`, ""), formatShare("c2", `"cores":90,"x/mem":10`), formatShare("c3", `"x/mem":10`))
}

func TestShareFollowsRecordedRename(t *testing.T) {
	for name, history := range map[string][]string{
		"beside a withdrawn capacity": {formatSharedPool(`"cores":100,"mem":80`, ""), formatShare("c1", `"cores":10,"mem":10`), formatSharedPool(`"mem":80`, "")},
		"after two renames":           {formatSharedPool(`"mem":80`, ""), formatShare("c1", `"mem":5`), formatSharedPool(`"ram":160`, ""), formatShare("c4", `"ram":10`)},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.requireSafe(append(history, formatSharedPool(`"vram":80`, ""))...)
			s.reloadLedger()
			s.requireSafe(formatShare("c2", `"mem":70`))
			s.requireRules(formatShare("c3", `"vram":1`), api.RuleCounterOvercommit)
		})
	}
}

func TestRecordedRenameFollowsChangedUnit(t *testing.T) {
	s := newScript(t)
	s.requireSafe(formatSharedPool(`"a":80`, `"a":"count"`), formatShare("c1", `"a":20`), formatSharedPool(`"b":80`, `"b":"count"`),
		formatSharedPool(`"b":80000`, `"b":"milli"`), formatShare("c2", `"a":50`), formatShare("c3", `"b":10000`))
	s.requireRules(formatShare("c4", `"b":1`), api.RuleCounterOvercommit)
}
