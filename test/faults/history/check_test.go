package history

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

// newCorrectHistory returns a run in which versions 1 to 3 are sent at 1 s, and version 2 is a violation.
func newCorrectHistory() *History {
	rules := []api.Rule{api.RuleDeviceConflict}
	newLog := func() VerdictLog {
		return VerdictLog{Versions: []int64{1, 2, 3}, NotSafe: map[int64]Verdict{2: {api.OutcomeViolation, rules}}}
	}
	alerts := []Alert{{Seq: 1, Cluster: "eu-1", Version: 2, Rules: rules, Digest: 7, ReceivedAt: 1100 * time.Millisecond}}
	return &History{
		FailoverAlerts: slices.Clone(alerts),
		Clusters: map[string]*Cluster{"eu-1": {
			Expected:     newLog(),
			DueTimes:     map[int64]time.Duration{2: time.Second},
			Sent:         Watermark{{time.Second, 3}},
			Acknowledged: Watermark{{time.Second, 3}},
		}},
		Nodes: map[string]*Node{"n1": {
			Statuses: []Status{
				{Interval{3 * time.Second, 3 * time.Second}, true, []ClusterStatus{{Cluster: "eu-1", CheckedVersion: 3, IsCurrent: true}}},
				{Interval{5 * time.Second, 5 * time.Second}, false, []ClusterStatus{{Cluster: "eu-1", CheckedVersion: 3, IsExplained: true}}},
			},
			Probes:         []Probe{{Interval{2 * time.Second, 2 * time.Second}, "eu-1", api.VersionRange{From: 1, To: 3}, api.WindowViolations, newLog()}},
			FollowedAlerts: slices.Clone(alerts),
			Final:          &FinalState{Alerts: alerts, Verdicts: map[string]VerdictLog{"eu-1": newLog()}},
		}},
	}
}

func TestCheckRequiresOneWebhookKeyForEachViolation(t *testing.T) {
	recorded := newCorrectHistory()
	recorded.PushCounts = map[string]int{}
	require.ErrorIs(t, Check(recorded, Expectations{}), ErrAlertFeed)
	recorded.PushCounts["eu-1:2:raised"] = 2
	require.NoError(t, Check(recorded, Expectations{}))
	recorded.PushCounts["eu-1:3:raised"] = 1
	require.ErrorIs(t, Check(recorded, Expectations{}), ErrAlertFeed)
}

func TestCheckComparesPagesWithStatuses(t *testing.T) {
	const lost, restored, second = "n1:77:quorum_lost", "n1:77:quorum_restored", time.Second
	required := Expectations{PagedPeriods: []Interval{{4 * second, 6 * second}}}
	for name, testCase := range map[string]struct {
		pageTimes    map[string]time.Duration
		expectations Expectations
		expected     error
	}{
		"required page":           {map[string]time.Duration{lost: 5 * second, restored: 9 * second}, required, nil},
		"optional page":           {map[string]time.Duration{lost: 5 * second}, Expectations{}, nil},
		"no page":                 {nil, required, ErrFalseStatus},
		"late page":               {map[string]time.Duration{lost: 7 * second, restored: 9 * second}, required, ErrFalseStatus},
		"page that never ends":    {map[string]time.Duration{lost: 5 * second}, required, ErrFalseStatus},
		"page with quorum":        {map[string]time.Duration{lost: 9 * second}, Expectations{}, ErrFalseStatus},
		"page of another node":    {map[string]time.Duration{"n2:77:quorum_lost": 5 * second}, Expectations{}, ErrFalseStatus},
		"end without a start":     {map[string]time.Duration{restored: 9 * second}, Expectations{}, ErrFalseStatus},
		"end before quorum is up": {map[string]time.Duration{lost: 5 * second, restored: 6 * second}, Expectations{}, ErrFalseStatus},
	} {
		recorded := newCorrectHistory()
		node := recorded.Nodes["n1"]
		node.Name, node.Statuses = "n1", append(node.Statuses, Status{Interval: Interval{9 * second, 9 * second}, Quorum: true})
		recorded.PageTimes = testCase.pageTimes
		require.ErrorIs(t, Check(recorded, testCase.expectations), testCase.expected, name)
	}
}

func TestCheckDetectsEachDefect(t *testing.T) {
	expectations := Expectations{
		LatencyLimits:    []LatencyLimit{{Selection: Selection{Interval: Interval{0, time.Minute}, FeedCount: 1}, Max: time.Second}},
		UncheckedPeriods: []UncheckedPeriod{{Interval: Interval{3 * time.Second, 6 * time.Second}, Delay: NoQuorumDelay, Nodes: []string{"n1"}}},
	}
	require.NoError(t, Check(newCorrectHistory(), expectations))

	setFinalVersions := func(versions ...int64) func(*Node) {
		return func(node *Node) {
			node.Final.Verdicts["eu-1"] = VerdictLog{versions, node.Final.Verdicts["eu-1"].NotSafe}
		}
	}
	for name, testCase := range map[string]struct {
		addDefect func(*Node)
		expected  error
	}{
		"missing verdict":        {setFinalVersions(1, 2), ErrVerdictCount},
		"repeated verdict":       {setFinalVersions(1, 2, 2, 3), ErrVerdictCount},
		"verdict of no action":   {setFinalVersions(1, 2, 3, 4), ErrVerdictCount},
		"wrong final verdict":    {func(n *Node) { clear(n.Final.Verdicts["eu-1"].NotSafe) }, ErrWrongVerdict},
		"verdict that changed":   {func(n *Node) { clear(n.Probes[0].Verdicts.NotSafe) }, ErrWrongVerdict},
		"false alert":            {func(n *Node) { n.Final.Alerts[0].Version = 3 }, ErrWrongVerdict},
		"late alert":             {func(n *Node) { n.FollowedAlerts[0].ReceivedAt = 3 * time.Second }, ErrLatency},
		"lost alert":             {func(n *Node) { n.Final.Alerts = nil }, ErrAlertFeed},
		"repeated alert":         {func(n *Node) { n.FollowedAlerts = slices.Repeat(n.FollowedAlerts, 2) }, ErrAlertFeed},
		"skipped seq":            {func(n *Node) { n.FollowedAlerts[0].Seq = 2 }, ErrAlertFeed},
		"changed evidence":       {func(n *Node) { n.Final.Alerts[0].Digest++ }, ErrAlertFeed},
		"current while behind":   {func(n *Node) { n.Statuses[0].Clusters[0].CheckedVersion = 2 }, ErrFalseStatus},
		"current without quorum": {func(n *Node) { n.Statuses[0].Quorum = false }, ErrFalseStatus},
		"checked beyond a gap":   {func(n *Node) { n.Statuses[0].Clusters[0].CheckedVersion = 4 }, ErrFalseStatus},
		"unchecked, no reason":   {func(n *Node) { n.Statuses[1].Clusters[0].IsExplained = false }, ErrFalseStatus},
		"false lost window":      {func(n *Node) { n.Statuses[0].Clusters[0].LostWindows = []api.VersionRange{{From: 1, To: 1}} }, ErrFalseStatus},
		"current in a partition": {func(n *Node) { n.Statuses[0].Interval = n.Statuses[1].Interval }, ErrFalseStatus},
		"silent in a partition":  {func(n *Node) { n.Statuses = n.Statuses[:1] }, ErrFalseStatus},
		"clear with a violation": {func(n *Node) { n.Probes[0].Window = api.WindowClear }, ErrFalseStatus},
		"window beyond the end":  {func(n *Node) { n.Probes[0].Range.To = 4 }, ErrFalseStatus},
		"window lacks a verdict": {func(n *Node) { n.Probes[0].Verdicts.Versions = []int64{1, 2} }, ErrFalseStatus},
	} {
		t.Run(name, func(t *testing.T) {
			defective := newCorrectHistory()
			testCase.addDefect(defective.Nodes["n1"])
			require.ErrorIs(t, Check(defective, expectations), testCase.expected)
		})
	}
}

func TestCheckBoundsWhenALostWindowIsListed(t *testing.T) {
	lost := []api.VersionRange{{From: 4, To: 8}}
	for name, testCase := range map[string]struct {
		reported    ClusterStatus
		sentVersion int64
		isValid     bool
	}{
		"after the snapshot":          {ClusterStatus{CheckedVersion: 9, LostWindows: lost}, 9, true},
		"absent after the snapshot":   {ClusterStatus{CheckedVersion: 9}, 9, false},
		"while the chain passes it":   {ClusterStatus{CheckedVersion: 3, LostWindows: lost}, 9, true},
		"absent before the snapshot":  {ClusterStatus{CheckedVersion: 3}, 9, true},
		"before the snapshot is sent": {ClusterStatus{CheckedVersion: 3, LostWindows: lost}, 8, false},
		"before the chain reaches it": {ClusterStatus{CheckedVersion: 2, LostWindows: lost}, 9, false},
		"in a current cluster":        {ClusterStatus{CheckedVersion: 3, LostWindows: lost, IsCurrent: true}, 9, false},
	} {
		cluster := &Cluster{LostWindows: lost, Sent: Watermark{{0, testCase.sentVersion}}}
		c := checker{History: &History{Clusters: map[string]*Cluster{"": cluster}}}
		testCase.reported.IsExplained = true
		defect := c.findStatusDefect(Status{Interval: Interval{time.Second, time.Second}, Quorum: true}, testCase.reported)
		require.Equal(t, testCase.isValid, defect == "", "%s: %s", name, defect)
	}
}

func TestCheckRequiresEveryAcknowledgedClusterInACurrentStatus(t *testing.T) {
	for acknowledgedAt, expected := range map[time.Duration]error{time.Second: ErrFalseStatus, 2500 * time.Millisecond: nil} {
		recorded := newCorrectHistory()
		recorded.Clusters["us-1"] = &Cluster{Acknowledged: Watermark{{acknowledgedAt, 1}}}
		require.ErrorIs(t, Check(recorded, Expectations{}), expected)
	}
}

func TestCheckAllowsAnOmittedClusterOnlyBeforeTheUpgrade(t *testing.T) {
	recorded := newCorrectHistory()
	recorded.Clusters["eu-2"] = &Cluster{Acknowledged: Watermark{{time.Second, 1}}}
	require.ErrorIs(t, Check(recorded, Expectations{}), ErrFalseStatus)
	require.ErrorIs(t, Check(recorded, Expectations{UpgradeStart: 3 * time.Second, UpgradeEnd: time.Minute}), ErrFalseStatus)
	require.NotErrorIs(t, Check(recorded, Expectations{UpgradeStart: 4 * time.Second}), ErrFalseStatus)
}
