package display_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
)

// formatAlert returns the description and the explanation of an alert at eu-1:9.
func formatAlert(t *testing.T, kind string, evidence api.Evidence) (description, explanation string) {
	evidence.HolderCount = len(evidence.Holders)
	alert := api.Alert{ID: "eu-1:9", Cluster: "eu-1", Version: 9, Kind: kind, Evidence: []api.Evidence{evidence}}
	var output strings.Builder
	require.NoError(t, display.WriteExplanation(&output, &display.Explanation{Alert: alert}))
	return strings.Join(display.DescribeAlert(&alert), "\n"), output.String()
}

func TestAlertNamesEveryHolderThatItsActionAdded(t *testing.T) {
	holders := []api.Holder{{Namespace: "x", Claim: "a", Version: 9}, {Namespace: "x", Claim: "b", Version: 9}}
	description, explanation := formatAlert(t, "snapshot", api.Evidence{Holders: holders})
	require.Regexp(t, `(?s)x/a.*x/b`, description)
	require.Regexp(t, `(?s)x/a.*x/b`, explanation)

	holders = []api.Holder{{Namespace: "x", Claim: "a", Device: "d0", Version: 9}, {Namespace: "x", Claim: "a", Device: "d1", Version: 9}}
	_, explanation = formatAlert(t, "allocate", api.Evidence{Change: "gave d1 to x/a", Holders: holders})
	require.Contains(t, explanation, "x/a, d0")
}

func TestDescriptionKeepsEqualChargesOfOneClaim(t *testing.T) {
	evidence := api.Evidence{Counter: &api.CounterUsage{}}
	for _, device := range []string{"d0", "d1", "d1"} {
		evidence.Holders = append(evidence.Holders, api.Holder{Namespace: "x", Claim: "big", Device: device, Charge: 20, Version: 2})
	}
	description, _ := formatAlert(t, "allocate", evidence)
	require.Equal(t, "At risk: x/big, d0, 20 since eu-1:2.\nAt risk: x/big, d1, 20 since eu-1:2.\nAt risk: x/big, d1, 20 since eu-1:2.", description)
}

func TestExplanationHasNoActionIDForHolderWithoutVersion(t *testing.T) {
	_, explanation := formatAlert(t, "release", api.Evidence{Change: "released x/a", Holders: []api.Holder{{Namespace: "x", Pod: "user"}}})
	require.NotContains(t, explanation, "eu-1:0")
	require.Contains(t, explanation, "In use by x/user.")
}
