package incident_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestLagOfTheIndexAndOfTheLogsAreSeparateIncidents(t *testing.T) {
	for _, isIndexFirst := range []bool{false, true} {
		c := newCell(t)
		reportLags := func(logLag, indexLag string) (severities []api.Severity) {
			for _, payload := range [][]byte{c.tracker.NewArchiveCommand(logLag, c.now), c.tracker.NewArchiveIndexCommand(indexLag, c.now)} {
				if payload != nil {
					require.NoError(t, c.Propose(t.Context(), "", payload))
				}
			}
			require.NoError(t, c.tracker.Restore(c.tracker.Freeze()()))
			for _, open := range c.listOpen() {
				require.Equal(t, api.IncidentArchiveBehind, open.Rule)
				severities = append(severities, open.Severity)
			}
			return severities
		}
		if isIndexFirst {
			require.Equal(t, []api.Severity{api.SeverityWarning}, reportLags("", "index"))
		} else {
			require.Equal(t, []api.Severity{api.SeverityCritical}, reportLags("logs", ""))
		}
		require.ElementsMatch(t, []api.Severity{api.SeverityCritical, api.SeverityWarning}, reportLags("logs", "index"))
		require.Len(t, c.deliver("pager"), 2)
		if isIndexFirst {
			require.Equal(t, []api.Severity{api.SeverityCritical}, reportLags("logs", ""))
		} else {
			require.Equal(t, []api.Severity{api.SeverityWarning}, reportLags("", "index"))
		}
		require.Empty(t, reportLags("", ""))
	}
}
