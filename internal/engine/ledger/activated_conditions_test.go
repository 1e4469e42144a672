package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestActivatedConditionOutlastsTheWarningThatBeganIt(t *testing.T) {
	s := newScript(t)
	s.switchRulesOff(api.RuleCapacityShrunk)
	s.requireSafe(largeNode, formatBind("p1", "node1", 3), shrunkNode)
	requireActivation(t, s.Configure(nil, 0), CauseConfiguration, api.RuleNodeOvercommit)
	s.switchRulesOff(api.RuleCapacityShrunk)
	require.Zero(t, s.output)
}
