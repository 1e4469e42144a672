package check_test

import (
	"encoding/xml"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/offline/check"
	"github.com/to-harbor/plimsoll/internal/source/actionfile"
)

// initialSnapshot has an over-committed node, a free one, and a GPU that the claim "held" fills.
const initialSnapshot = `{"cluster":"a","version":1,"snapshot":{"objects":[{"put_namespace":{"name":"web","tenant":"acme"}},` +
	`{"put_policy":{"namespace":"web","name":"deny","all_pods":true}},` +
	`{"put_node":{"name":"full","capacity":{"cpu":1}}},{"put_node":{"name":"free<&>","capacity":{"cpu":1}}},` +
	`{"bind":{"pod":"old","namespace":"web","node":"full","requests":{"cpu":2}}},` +
	`{"put_pool":{"name":"gpu","counters":{"memory":80},"devices":[{"name":"whole","consumes":{"memory":80}}]}},` +
	`{"allocate":{"claim":"held","namespace":"web","devices":[{"pool":"gpu","device":"whole"}]}}]}}`

func formatAction(version int, actor, body string) string {
	return fmt.Sprintf("\n"+`{"cluster":"a","version":%d,"actor":%q,%s}`, version, actor, body)
}

func TestFilterExcludesOnlyViolationsWithAnotherKnownCause(t *testing.T) {
	const (
		overcommit = `"bind":{"pod":"new","namespace":"web","node":"free<&>","requests":{"cpu":2}}`
		republish  = `"put_pool":{"name":"gpu","counters":{"memory":80},"devices":[{"name":"half","consumes":{"memory":40}}]}`
		allocation = `"allocate":{"claim":"new","namespace":"web","devices":[{"pool":"gpu","device":"half"}]}`
		harmless   = `"put_node":{"name":"spare"}`
	)
	failingRule, err := config.Read(strings.NewReader(`own_rules: [{name: own-label, subject: pod, require: "pod.node.labels['missing'] == 'x'", message: label}]`))
	require.NoError(t, err)
	initialOnly := check.Filter{IgnoreInitial: true}
	driverOnly := check.Filter{IgnoreInitial: true, Actors: []string{"driver"}}
	start := initialSnapshot + formatAction(2, "driver", harmless)
	for name, test := range map[string]struct {
		input                        string
		filter                       check.Filter
		config                       *config.Evaluation
		violationCount, ignoredCount int
		isIncomplete                 bool
	}{
		"no filter":               {input: start, violationCount: 1},
		"initial violation":       {input: start, filter: initialOnly, ignoredCount: 1},
		"actor without initial":   {input: start, filter: check.Filter{Actors: []string{"driver"}}, violationCount: 1},
		"later violation":         {input: start + formatAction(3, "scheduler", overcommit), filter: initialOnly, violationCount: 1, ignoredCount: 1},
		"initial made worse":      {input: start + formatAction(3, "scheduler", strings.Replace(overcommit, "free<&>", "full", 1)), filter: initialOnly, violationCount: 1, ignoredCount: 1},
		"selected actor":          {input: start + formatAction(3, "driver", overcommit), filter: driverOnly, violationCount: 1, ignoredCount: 1},
		"other actor":             {input: start + formatAction(3, "scheduler", overcommit), filter: driverOnly, ignoredCount: 2},
		"unknown actor":           {input: start + formatAction(3, "", overcommit), filter: driverOnly, violationCount: 1, ignoredCount: 1},
		"later snapshot":          {input: start + formatAction(3, "agent", `"snapshot":{"objects":[{"put_namespace":{"name":"web"}},{"put_node":{"name":"free<&>","capacity":{"cpu":1}}},{`+overcommit+`}]}`), filter: driverOnly, violationCount: 1, ignoredCount: 1},
		"selected republish":      {input: start + formatAction(3, "driver", republish) + formatAction(4, "scheduler", allocation), filter: driverOnly, violationCount: 1, ignoredCount: 1},
		"other republish":         {input: start + formatAction(3, "other", republish) + formatAction(4, "scheduler", allocation), filter: driverOnly, ignoredCount: 2},
		"gap of another actor":    {input: start + formatAction(4, "scheduler", harmless), filter: driverOnly, ignoredCount: 1, isIncomplete: true},
		"lost coverage":           {input: start + formatAction(3, "", `"put_coverage":{"gaps":[{"reason":"forbidden","rules":["node-overcommit"]}]}`), filter: initialOnly, ignoredCount: 1, isIncomplete: true},
		"failed rule under alert": {input: initialSnapshot, filter: initialOnly, config: &failingRule.Evaluation, isIncomplete: true},
	} {
		t.Run(name, func(t *testing.T) {
			report, err := check.Run(t.Context(), check.Options{
				Paths: []string{actionfile.StandardStream}, Stdin: strings.NewReader(test.input), Filter: test.filter, Config: test.config,
			})
			require.NoError(t, err)
			var text, junit, verdicts strings.Builder
			require.NoError(t, report.WriteText(&text))
			require.Equal(t, test.violationCount, report.ViolationCount, text.String())
			require.Equal(t, test.ignoredCount, report.IgnoredCount, text.String())
			require.Equal(t, test.ignoredCount, strings.Count(text.String(), "IGNORED a:"))
			require.Equal(t, test.isIncomplete, !report.IsComplete(), text.String())
			require.Equal(t, test.isIncomplete, strings.Contains(text.String(), "UNCHECKED"))

			require.NoError(t, report.WriteJSON(&verdicts))
			require.Equal(t, test.violationCount, strings.Count(verdicts.String(), `"violation"`))
			require.NotContains(t, verdicts.String(), `"safe"`)

			require.NoError(t, report.WriteJUnit(&junit))
			var parsed struct {
				FailureCount int      `xml:"failures,attr"`
				ErrorCount   int      `xml:"errors,attr"`
				Failures     []string `xml:"testsuite>testcase>failure"`
				Errors       []string `xml:"testsuite>testcase>error"`
				Skipped      []string `xml:"testsuite>testcase>skipped"`
			}
			require.NoError(t, xml.Unmarshal([]byte(junit.String()), &parsed))
			require.Len(t, parsed.Failures, test.violationCount)
			require.Equal(t, test.violationCount, parsed.FailureCount)
			require.Len(t, parsed.Errors, parsed.ErrorCount)
			require.Equal(t, test.isIncomplete, parsed.ErrorCount > 0)
			require.Len(t, parsed.Skipped, test.ignoredCount)
			for _, failure := range parsed.Failures {
				require.Contains(t, text.String(), failure)
			}
		})
	}
}

func TestFilterRefusesActorWithoutActions(t *testing.T) {
	for _, actor := range []string{"drvier", ""} {
		_, err := check.Run(t.Context(), check.Options{
			Paths: []string{actionfile.StandardStream}, Stdin: strings.NewReader(initialSnapshot + formatAction(2, "driver", `"unbind":{"pod":"old"}`)),
			Filter: check.Filter{Actors: []string{"driver", actor}},
		})
		require.EqualError(t, err, fmt.Sprintf("no action of the input has the actor %q", actor))
	}
}
