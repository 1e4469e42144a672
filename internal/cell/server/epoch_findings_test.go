package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestFindingsOfAClusterFollowItsEpochs(t *testing.T) {
	s := startServer(t, Options{})
	requireFinding := func(expectedEpoch string, filters ...string) {
		t.Helper()
		for _, filter := range filters {
			findings, err := s.client.Findings(t.Context(), filter)
			require.NoError(t, err)
			require.Len(t, findings, 1, "filter %q", filter)
			require.Equal(t, expectedEpoch, findings[0].Cluster)
			require.Equal(t, api.RuleNodeOvercommit, findings[0].Rule)
		}
	}
	s.checkActions(t, formatOvercommit("eu-1", 1))
	// The earlier epoch keeps the ledger until the snapshot of the new one is complete.
	s.checkActions(t, `{"cluster":"eu-1@2","version":5,"prev_version":0,"snapshot":{"part":0,"parts":2,"objects":[`+
		`{"put_node":{"name":"other","capacity":{"cpu":1}}}]}}`)
	requireFinding("eu-1", "eu-1", "")
	s.checkActions(t, `{"cluster":"eu-1@2","version":5,"prev_version":0,"snapshot":{"part":1,"parts":2,"objects":[`+
		`{"bind":{"pod":"p","namespace":"n","node":"other","requests":{"cpu":2}}}]}}`)
	requireFinding("eu-1@2", "eu-1", "eu-1@2", "")
}
