package display_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
)

func TestUncheckedActionNamesItsLostWindowOrTheUncertainFindings(t *testing.T) {
	unchecked := display.UncheckedAction{Cluster: api.ClusterStatus{Cluster: "eu-1", LostWindows: []api.VersionRange{{From: 4, To: 19}}}}
	for range 23 {
		evidence := api.Evidence{Summary: "over-committed\x1b", Uncertainty: &api.Uncertainty{IfSafe: "safe", IfViolated: "violated"}}
		require.NoError(t, unchecked.AddFinding(api.FindingLine{Finding: api.Finding{Evidence: evidence}}))
	}
	for version, expected := range map[int64]string{
		3:  "has 23 uncertain findings",
		4:  "lost window from version 4 to 19",
		19: "lost window from version 4 to 19",
		20: "also lists the other 3.",
	} {
		var output strings.Builder
		unchecked.Version = version
		require.NoError(t, display.WriteUncheckedAction(&output, &unchecked))
		require.Contains(t, output.String(), expected)
		require.NotContains(t, output.String(), "\x1b")
	}
}
