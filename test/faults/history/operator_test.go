package history

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func newInstant(seconds time.Duration) Interval {
	return Interval{seconds * time.Second, seconds * time.Second}
}

func newIncidentPage(id, event string, seconds time.Duration) Page {
	page := Page{
		Key: id + ":" + event, Type: api.NotificationType("incident." + event), ReceivedAt: seconds * time.Second,
		IncidentID: id, Cluster: BreachCluster, Rule: api.RuleNodeOvercommit,
	}
	if event == "resolved" {
		page.Resolution = api.ResolutionCleared
	}
	return page
}

// newOperatorHistory returns a run with a breach at version 1 and 1 s, which version 2 repeats and version 3 repairs at
// 5 s. Write 1 of the configuration is abandoned, write 2 is acknowledged at 3 s, and write 3 is refused.
func newOperatorHistory() *History {
	const id = "breaches:1:node-overcommit"
	violation := Verdict{api.OutcomeViolation, []api.Rule{api.RuleNodeOvercommit}}
	verdicts := VerdictLog{Versions: []int64{1, 2, 3}, NotSafe: map[int64]Verdict{1: violation, 2: violation}}
	return &History{
		Clusters:       map[string]*Cluster{BreachCluster: {Expected: verdicts, Sent: Watermark{{time.Second, 2}, {5 * time.Second, 3}}}},
		FailoverAlerts: []Alert{{Seq: 1, Cluster: BreachCluster, Version: 1, Rules: violation.Rules, ReceivedAt: 2 * time.Second}},
		Breaches:       []Breach{{Node: "node-1", Version: 1, RepairVersion: 3}},
		Pages: []Page{
			newIncidentPage(id, "opened", 2), newIncidentPage(id, "opened", 3), newIncidentPage(id, "resolved", 6),
		},
		ConfigWrites: []ConfigWrite{{Interval: newInstant(1)}, {Interval: newInstant(3), IsAcknowledged: true}, {Interval: newInstant(5), IsRefused: true}},
		Nodes: map[string]*Node{"n1": {
			Name:          "n1",
			Statuses:      []Status{{newInstant(6), false, []ClusterStatus{{Cluster: BreachCluster, CheckedVersion: 3, IsExplained: true}}}},
			Probes:        []Probe{{newInstant(7), BreachCluster, api.VersionRange{From: 1, To: 3}, api.WindowUnchecked, verdicts}},
			FeedReads:     []FeedRead{{newInstant(1), 0}, {newInstant(3), 1}},
			IncidentReads: []ListRead{{newInstant(1), nil}, {newInstant(3), []string{id}}},
			FindingReads:  []ListRead{{newInstant(3), []string{"node-1"}}, {newInstant(7), nil}},
			ConfigReads:   []ConfigRead{{newInstant(2), 1}, {newInstant(6), 2}},
		}},
	}
}

func TestCheckDetectsEachDefectOfPagesListsAndConfiguration(t *testing.T) {
	require.NoError(t, Check(newOperatorHistory(), Expectations{}))
	addOpening := func(id string) func(*History, *Node) {
		return func(h *History, _ *Node) { h.Pages = append(h.Pages, newIncidentPage(id, "opened", 4)) }
	}
	for name, testCase := range map[string]struct {
		addDefect func(*History, *Node)
		expected  error
	}{
		"no page":                  {func(h *History, _ *Node) { h.Pages = nil }, ErrPage},
		"second page of a breach":  {addOpening("breaches:2:node-overcommit"), ErrPage},
		"page of a safe action":    {addOpening("breaches:3:node-overcommit"), ErrPage},
		"repeat under another key": {func(h *History, _ *Node) { h.Pages[1].Key += ":2" }, ErrPage},
		"repeat under a timed key": {func(h *History, _ *Node) {
			h.Pages[1].Key, h.Pages[1].OpenedAt = h.Pages[1].IncidentID+":at-2:opened", time.Unix(2, 0)
		}, ErrPage},
		"resolution before the repair": {func(h *History, _ *Node) { h.Pages[2].ReceivedAt = 4 * time.Second }, ErrPage},
		"resolution without a repair":  {func(h *History, _ *Node) { h.Breaches[0].RepairVersion = 0 }, ErrPage},
		"resolution before opening":    {func(h *History, _ *Node) { slices.Reverse(h.Pages) }, ErrPage},
		"no resolution":                {func(h *History, _ *Node) { h.Pages = h.Pages[:2] }, ErrPage},
		"short alert list":             {func(_ *History, n *Node) { n.FeedReads[1].Seq = 0 }, ErrStaleRead},
		"short verdict list":           {func(_ *History, n *Node) { n.Probes[0].Verdicts.Versions = []int64{1, 2} }, ErrStaleRead},
		"short incident list":          {func(_ *History, n *Node) { n.IncidentReads[1].Items = nil }, ErrStaleRead},
		"short finding list":           {func(_ *History, n *Node) { n.FindingReads[0].Items = nil }, ErrStaleRead},
		"repaired finding":             {func(_ *History, n *Node) { n.FindingReads[1].Items = []string{"node-1"} }, ErrStaleRead},
		"abandoned write applies late": {func(_ *History, n *Node) { n.ConfigReads[1].Number = 1 }, ErrConfig},
		"refused write applies":        {func(_ *History, n *Node) { n.ConfigReads[1].Number = 3 }, ErrConfig},
		"write from the future":        {func(_ *History, n *Node) { n.ConfigReads[0].Number = 2 }, ErrConfig},
	} {
		t.Run(name, func(t *testing.T) {
			defective := newOperatorHistory()
			testCase.addDefect(defective, defective.Nodes["n1"])
			require.ErrorIs(t, Check(defective, Expectations{}), testCase.expected)
		})
	}
}
