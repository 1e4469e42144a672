package minimize_test

import (
	"fmt"
	"html"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/offline/check"
	"github.com/to-harbor/plimsoll/internal/engine/offline/minimize"
	"github.com/to-harbor/plimsoll/internal/source/actionfile"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

func runMinimize(t *testing.T, input, alertID string) (*minimize.Result, error) {
	return minimize.Run(t.Context(), minimize.Options{Paths: []string{actionfile.StandardStream}, Stdin: strings.NewReader(input), AlertID: alertID})
}

func encodeActions(actions []action.Action) string {
	var lines []byte
	for index := range actions {
		lines = action.AppendJSON(lines, &actions[index])
	}
	return string(lines)
}

// findAlertText returns what `plimsoll check` prints for alertID, and requires that nothing is unchecked.
func findAlertText(t *testing.T, input, alertID string) string {
	report, err := check.Run(t.Context(), check.Options{Paths: []string{actionfile.StandardStream}, Stdin: strings.NewReader(input)})
	require.NoError(t, err)
	require.True(t, report.IsComplete())
	var junit strings.Builder
	require.NoError(t, report.WriteJUnit(&junit))
	_, testCase, isFound := strings.Cut(junit.String(), fmt.Sprintf("<testcase name=%q", alertID))
	require.True(t, isFound, junit.String())
	testCase, _, _ = strings.Cut(testCase, "</testcase>")
	return html.UnescapeString(testCase)
}

func TestSimulatedAlertsKeepTheirRulesAndCounters(t *testing.T) {
	settings, err := simulator.NewConfig(simulator.PresetTinyGPUCloud)
	require.NoError(t, err)
	fleet, err := simulator.NewFleet(settings)
	require.NoError(t, err)
	actions := make([]action.Action, 6000)
	lastAlertIDs := map[string]string{}
	for index := range actions {
		commit := fleet.Next(1)
		actions[index] = *commit.Action.Clone()
		if commit.Rules != nil {
			lastAlertIDs[fmt.Sprint(commit.Rules)] = commit.Action.ID()
		}
	}
	require.GreaterOrEqual(t, len(lastAlertIDs), 3)
	actions = append(actions, actions[:100]...)
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(actions), func(a, b int) { actions[a], actions[b] = actions[b], actions[a] })
	input := encodeActions(actions)
	for rules, alertID := range lastAlertIDs {
		t.Run(rules, func(t *testing.T) {
			t.Parallel()
			result, err := runMinimize(t, input, alertID)
			require.NoError(t, err)
			output := encodeActions(result.Actions)
			require.Equal(t, rules, fmt.Sprint(result.Alert.Rules))
			text, originalText := findAlertText(t, output, alertID), findAlertText(t, input, alertID)
			var chargeCount int
			for _, evidence := range result.Alert.Evidence {
				require.Contains(t, text, evidence.Rule)
				if evidence.Counter != nil {
					chargeCount = strings.Count(output, `"put_charges"`) + strings.Count(output, `"bind"`)
					require.Contains(t, text, evidence.Summary)
					require.Contains(t, originalText, evidence.Summary)
				}
			}
			require.Equal(t, alertID, result.Actions[len(result.Actions)-1].ID())
			require.Less(t, result.After.ActionCount-chargeCount, 20, "actions besides the charges that a counter sums")

			again, err := runMinimize(t, output, alertID)
			require.NoError(t, err)
			require.Equal(t, output, encodeActions(again.Actions))
		})
	}
}

func TestSnapshotsAndTransactionsLoseUnneededBodies(t *testing.T) {
	const (
		namespace = `{"put_namespace":{"name":"web"}}`
		poolStart = `{"put_pool":{"name":"gpu","counters":{"memory":80}}}`
		poolRest  = `{"put_pool":{"name":"gpu","devices":[{"name":"whole","consumes":{"memory":80}}],"continued":true}}`
		heldClaim = `{"allocate":{"claim":"held","namespace":"web","devices":[{"pool":"gpu","device":"whole"}]}}`
		republish = `{"put_pool":{"name":"gpu","counters":{"memory":80},"devices":[{"name":"half","consumes":{"memory":40}}]}}`
		newClaim  = `"allocate":{"claim":"new","namespace":"web","devices":[{"pool":"gpu","device":"half"}]}`
		otherNode = `{"put_node":{"name":"other"}}`
	)
	input := strings.Join([]string{
		`{"cluster":"a","version":5,"prev_version":0,"snapshot":{"part":0,"parts":3,"objects":[` + namespace + `,` + poolStart + `]}}`,
		`{"cluster":"a","version":5,"prev_version":0,"snapshot":{"part":1,"parts":3,"objects":[` + poolRest + `,` + heldClaim + `]}}`,
		`{"cluster":"a","version":5,"prev_version":0,"snapshot":{"part":2,"parts":3,"objects":[` + otherNode + `]}}`,
		`{"cluster":"a","version":6,"bind":{"pod":"p","namespace":"web","node":"other"}}`,
		`{"cluster":"a","version":6,"heartbeat":{}}`,
		`{"cluster":"a","version":7,"actor":"driver","transaction":{"changes":[{"unbind":{"pod":"p"}},` + republish + `]}}`,
		`{"cluster":"a","version":8,"delete_node":{"name":"other"}}`,
		`{"cluster":"a","version":9,` + newClaim + `}`,
		`{"cluster":"a","version":10,"release":{"claim":"new"}}`,
		`{"cluster":"b","version":1,"release":{"claim":"new"}}`,
	}, "\n")
	expected, err := action.ParseJSONLines([]byte(strings.Join([]string{
		`{"cluster":"a","version":5,"prev_version":0,"snapshot":{"part":0,"parts":2,"objects":[` + poolStart + `]}}`,
		`{"cluster":"a","version":5,"prev_version":0,"snapshot":{"part":1,"parts":2,"objects":[` + poolRest + `,` + heldClaim + `]}}`,
		`{"cluster":"a","version":7,"prev_version":5,"actor":"driver","transaction":{"changes":[` + republish + `]}}`,
		`{"cluster":"a","version":9,"prev_version":7,` + newClaim + `}`,
	}, "\n")))
	require.NoError(t, err)
	result, err := runMinimize(t, input, "a:9")
	require.NoError(t, err)
	require.Equal(t, encodeActions(expected), encodeActions(result.Actions))
	require.Equal(t, minimize.Size{ActionCount: 5, ChangeCount: 9}, result.Before)
	require.Equal(t, minimize.Size{ActionCount: 3, ChangeCount: 4}, result.After)
}

// The second epoch's snapshot restates the claim, whose charge was frozen in the first.
func TestAlertThatNeedsAnEarlierEpoch(t *testing.T) {
	formatSnapshot := func(cluster string, version, cost int) string {
		return fmt.Sprintf(`{"cluster":%q,"version":%d,"prev_version":0,"snapshot":{"objects":[{"put_namespace":{"name":"web"}},{"put_node":{"name":"other"}},`+
			`{"put_pool":{"name":"gpu","counters":{"memory":80},"devices":[{"name":"x","consumes":{"memory":%d}},{"name":"y","consumes":{"memory":40}}]}},`+
			`{"allocate":{"claim":"held","namespace":"web","devices":[{"pool":"gpu","device":"x"}]}}]}}`+"\n", cluster, version, cost)
	}
	input := formatSnapshot("a", 50, 80) + formatSnapshot("a@2", 3, 40) +
		`{"cluster":"a@2","version":4,"allocate":{"claim":"new","namespace":"web","devices":[{"pool":"gpu","device":"y"}]}}`
	result, err := runMinimize(t, input, "a@2:4")
	require.NoError(t, err)
	output := encodeActions(result.Actions)
	require.Equal(t, findAlertText(t, input, "a@2:4"), findAlertText(t, output, "a@2:4"))
	require.Equal(t, "a:50", result.Actions[0].ID())
	require.NotContains(t, output, "other")
}

// Other subsets break the same rule by another amount: those that keep the claim "old" or omit the pod "first".
func TestCounterKeepsTheCauseOfItsExcess(t *testing.T) {
	formatClaim := func(claim, device string) string {
		return fmt.Sprintf(`"allocate":{"claim":%q,"namespace":"web","devices":[{"pool":"gpu","device":%q}]}`, claim, device)
	}
	var input string
	for index, body := range []string{
		`"put_pool":{"name":"gpu","counters":{"memory":80},"devices":[{"name":"x","consumes":{"memory":60}},{"name":"y","consumes":{"memory":20}},{"name":"z","consumes":{"memory":70}}]}`,
		formatClaim("old", "x"), `"release":{"claim":"old"}`, formatClaim("small", "y"), formatClaim("new", "z"),
		`"put_node":{"name":"n","capacity":{"cpu":4}}`, `"bind":{"pod":"first","namespace":"web","node":"n","requests":{"cpu":1}}`,
		`"bind":{"pod":"second","namespace":"web","node":"n","requests":{"cpu":5}}`,
	} {
		input += fmt.Sprintf(`{"cluster":"a","version":%d,%s}`+"\n", index+1, body)
	}
	for alertID, expectedVersions := range map[string][]int64{"a:5": {1, 4, 5}, "a:8": {6, 7, 8}} {
		result, err := runMinimize(t, input, alertID)
		require.NoError(t, err)
		var versions []int64
		for _, kept := range result.Actions {
			versions = append(versions, kept.Version)
		}
		require.Equal(t, expectedVersions, versions)
	}
}

func TestErrorsNameTheirCause(t *testing.T) {
	const input = `{"cluster":"a","version":1,"put_node":{"name":"n"}}` + "\n" + `{"cluster":"a","version":3,"put_node":{"name":"n"}}`
	for _, test := range []struct{ input, alertID, expectedMessage string }{
		{input, "a:1", "action a:1 raises no alert"},
		{input, "a:2", "the input has no action a:2"},
		{input, "b:1", "the input has no action b:1"},
		{input, "a:3", "action a:3 is unchecked"},
		{input, "7", `"7"`},
		{input + "\n{", "a:1", "line 3"},
		{`{"export":{"format":2,"cluster":"a","from":1,"to":1}}`, "a:1", "an export cannot be minimized"},
	} {
		_, err := runMinimize(t, test.input, test.alertID)
		require.ErrorContains(t, err, test.expectedMessage)
	}
}
