package display_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

func TestExplanationSaysWhetherEachSubjectStillStands(t *testing.T) {
	standing, cleared := api.Subject{Node: "node1", Counter: "cpu"}, api.Subject{Node: "node2", Counter: "cpu"}
	explanation := display.Explanation{
		Alert:   api.Alert{Evidence: []api.Evidence{{Rule: api.RuleCapacityShrunk, Subject: standing}, {Rule: api.RuleCapacityShrunk, Subject: cleared}}},
		Cluster: api.ClusterStatus{State: api.StateCurrent},
	}
	require.Contains(t, explanation.DescribeState(1), "unknown")
	require.NoError(t, explanation.LoadFindings(func(query api.FindingQuery, visit func(api.FindingLine) error) error {
		if query.Condition != rules.NewConditionKey(api.RuleNodeOvercommit, standing) {
			return nil
		}
		return visit(api.FindingLine{Finding: api.Finding{Evidence: api.Evidence{Summary: "node1 is over"}}})
	}))
	var output strings.Builder
	require.NoError(t, display.WriteExplanation(&output, &explanation))
	require.Regexp(t, `(?s)Now: still standing: node1 is over.*Now: no finding`, output.String())

	explanation.Cluster = api.ClusterStatus{State: api.StateUnchecked, Reason: api.ReasonGap, CheckedVersion: 9}
	require.Contains(t, explanation.DescribeState(1), "At version 9, after which the cluster is unchecked (gap)")
}
