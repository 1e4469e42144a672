package cluster_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

func TestCorrectionGivesOmittedActionsAVerdictAndRestoresTheState(t *testing.T) {
	c, store := newTestCluster(t, cluster.Options{}), openVerdicts(t)
	publish := func(outcome cluster.Outcome) {
		_, err := store.Apply(&cluster.Result{Name: "a", Outcome: outcome}, startTime)
		require.NoError(t, err)
	}
	coverage := []action.CoverageGap{{Reason: "not observed"}}
	publish(c.apply(cluster.Input{}, newAction("a", 1, &action.Snapshot{Parts: 1, Coverage: coverage})))
	c.reload()
	correction := c.NewCorrection()
	verified := c.apply(cluster.Input{}, newSafeAction("a", 1, 2))
	correction.Add(&verified)
	correction.Verify()
	publish(verified)

	right := c.apply(cluster.Input{}, newSafeActions("a", 2, 3)...)
	correction.Add(&right)
	publish(cluster.Outcome{Epochs: []cluster.EpochOutcome{{
		Cluster: "a", Evaluated: []int64{3}, Documents: cluster.Documents{HasCoverage: true}, State: cluster.ChainState{End: 3, Highest: 5, Gap: true},
	}}})

	parts := correction.Split()
	outcome, isLast := parts.TakeNext()
	require.True(t, isLast)
	windows := parts.Windows
	require.Equal(t, []api.VersionRange{{From: 3, To: 5}}, windows)
	require.NoError(t, store.Dispute("a", windows[0]))
	publish(outcome)
	require.Equal(t, `{"id":"a:1","verdict":"safe"}
{"id":"a:2","verdict":"safe"}
{"id":"a:3","verdict":"safe"}
{"id":"a:4","verdict":"unchecked"}
{"id":"a:5","verdict":"unchecked"}
`, readVerdictLines(t, store, "a"))
	state, _ := store.FindCluster("a")
	require.Equal(t, cluster.ChainState{End: 5, Highest: 5}, state.ChainState)
	require.Equal(t, coverage, state.Coverage)
}

// With steps of one action, a part has 64 versions.
func TestLargeCorrectionGivesEveryOmittedActionAVerdict(t *testing.T) {
	const actionCount = 150
	c, store := newTestCluster(t, cluster.Options{StepActionCount: 1}), openVerdicts(t)
	correction := c.NewCorrection()
	addAction := func(version int64) {
		omitted := c.apply(cluster.Input{}, newSafeAction("a", version-1, version))
		correction.Add(&omitted)
	}
	for version := int64(1); version <= actionCount; version++ {
		addAction(version)
	}
	parts := correction.Split()
	addAction(actionCount + 1)
	require.Equal(t, []api.VersionRange{{From: 1, To: actionCount}}, parts.Windows)

	var partSizes []int
	for isLast := false; !isLast; {
		var outcome cluster.Outcome
		outcome, isLast = parts.TakeNext()
		partSizes = append(partSizes, len(outcome.Epochs[0].Unchecked))
		require.NoError(t, store.Dispute("a", parts.Windows[0]))
		_, err := store.Apply(&cluster.Result{Name: "a", Outcome: outcome}, startTime)
		require.NoError(t, err)
	}
	require.Equal(t, []int{64, 64, 22}, partSizes)
	var expected strings.Builder
	for version := 1; version <= actionCount; version++ {
		fmt.Fprintf(&expected, "{\"id\":\"a:%d\",\"verdict\":\"unchecked\"}\n", version)
	}
	require.Equal(t, expected.String(), readVerdictLines(t, store, "a"))
}

func TestCheaperAdditionsOfVerifiedStepsYieldTheSameCorrection(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newTestCluster(t, cluster.Options{})
		expected, actual := c.NewCorrection(), c.NewCorrection()
		lastVersions := map[string]int64{}
		for step := range rapid.IntRange(1, 20).Draw(t, "stepCount") {
			name := rapid.SampledFrom([]string{"a", "a", "a@2", "a@3"}).Draw(t, "epoch")
			last := lastVersions[name]
			var outcome cluster.Outcome
			switch rapid.IntRange(0, 9).Draw(t, "kind") {
			case 0:
				outcome = c.applyLifecycle(cluster.Delete, c.Ownership().Generation+1)
			case 1:
				snapshot := newSnapshot(name, last, last+1)
				snapshot.Body.(*action.Snapshot).Coverage = []action.CoverageGap{{Reason: fmt.Sprint("reason ", step)}}
				outcome, lastVersions[name] = c.apply(cluster.Input{}, snapshot), last+1
			default:
				outcome, lastVersions[name] = c.apply(cluster.Input{}, newSafeAction(name, last, last+1)), last+1
			}
			expected.Add(&outcome)
			switch {
			case rapid.IntRange(0, 3).Draw(t, "verification") == 0:
				actual.Add(&outcome)
				continue
			case outcome.IsPlain():
				actual.AddPlain(&outcome)
			default:
				actual.AddVerified(&outcome)
			}
			expected.Verify()
			actual.Verify()
		}
		require.Equal(t, expected.Split(), actual.Split())
	})
}
