package display_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/display"
)

func TestExplanationMatchesFindingOfRelatedRule(t *testing.T) {
	counter, claim := api.Subject{Node: "node1", Counter: "cpu"}, api.Subject{Claim: "c1"}
	for _, testCase := range []struct {
		evidence, finding api.Evidence
		expected          string
	}{
		{api.Evidence{Rule: api.RuleCapacityShrunk, Subject: counter}, api.Evidence{Rule: api.RuleNodeOvercommit, Subject: counter}, "still standing"},
		{api.Evidence{Rule: api.RuleCapacityShrunk, Subject: counter}, api.Evidence{Rule: api.RuleNodeOvercommit}, "no finding"},
		{api.Evidence{Rule: api.RuleReleaseInUse, Subject: claim}, api.Evidence{Rule: api.RuleUnknownDevice, Subject: claim}, "no finding"},
		{
			api.Evidence{Rule: api.RuleReleaseInUse, Subject: claim},
			api.Evidence{Rule: api.RuleUnallocatedClaim, Subject: api.Subject{Pod: "p1", Claim: "c1"}},
			"still standing",
		},
	} {
		var output strings.Builder
		require.NoError(t, display.WriteExplanation(&output, &display.Explanation{
			Alert:    api.Alert{Evidence: []api.Evidence{testCase.evidence}},
			Findings: []api.Finding{{Evidence: testCase.finding}},
			Cluster:  api.ClusterStatus{State: api.StateCurrent},
		}))
		require.Contains(t, output.String(), "Now: "+testCase.expected)
	}
}
