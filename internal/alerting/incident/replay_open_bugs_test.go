package incident_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestOpenBugBreachDuringAnOutageOfAllAgentsIsNotCritical(t *testing.T) {
	// An agent of release 0.2.0 does not mark its actions as replayed.
	for isReplayed, actualSeverities := range map[bool][]api.Severity{true: {api.SeverityWarning}, false: nil} {
		c := newCellWithSilentSource(t, time.Hour)
		c.applyUnprotected("acme", true, isReplayed)
		c.applyUnprotected("acme", false, isReplayed)
		var severities []api.Severity
		for _, open := range c.reviewAfter(time.Second) {
			if open.Rule == api.RuleNetworkUnprotected {
				severities = append(severities, open.Severity)
			}
		}
		require.Equal(t, actualSeverities, severities)
	}
	t.Skip("expected failure: a breach that may have lasted for an hour opens no critical incident")
}
