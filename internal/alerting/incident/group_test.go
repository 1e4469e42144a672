package incident_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/config"
)

// pageBoard holds the pages of one webhook or Alertmanager, which several cells can share.
type pageBoard struct {
	// open is keyed by the incident's ID and its group, as the labels of an Alertmanager's alert are.
	open         map[[2]string]api.Incident
	seenKeys     map[string]bool
	openingCount int
}

func newPageBoard() *pageBoard {
	return &pageBoard{open: map[[2]string]api.Incident{}, seenKeys: map[string]bool{}}
}

// receiveEvents accepts all that the receiver name of c can be sent.
func (b *pageBoard) receiveEvents(c *cell, name string) {
	for positions := c.listSendable(name); len(positions) > 0; positions = c.listSendable(name) {
		for _, event := range c.tracker.ListEvents(c.findEndpoint(name), positions) {
			key, page := fmt.Sprint(event.Key, event.Incident.Resolution != ""), [2]string{event.Incident.ID, event.Incident.Group}
			switch {
			case b.seenKeys[key] && c.findEndpoint(name).Webhook != nil:
			case event.Incident.Resolution != "":
				delete(b.open, page)
			default:
				b.open[page] = event.Incident
				b.openingCount++
			}
			b.seenKeys[key] = true
		}
		c.commitProgress(name, incident.ProgressReport{Accepted: positions})
	}
}

func (b *pageBoard) getPage(id string) api.Incident { return b.open[[2]string{id, ""}] }

func newGroupingCell(t *testing.T, name string) *cell {
	c := newNamedCell(t, name)
	c.tracker.ApplyFeatureVersion(feature.Release030, c.now)
	return c
}

func (c *cell) breachIn(cluster, node string, tenants ...string) {
	c.epoch = cluster
	c.breach(node, tenants...)
}

// startGroup pages for ten breaches in us-0, and opens a group with one in cluster.
func (c *cell) startGroup(cluster string, tenants ...string) api.Incident {
	for index := range 10 {
		c.breachIn("us-0", "early"+strconv.Itoa(index))
	}
	c.breachIn(cluster, "first", tenants...)
	groups := c.listGroups()
	require.Len(c.t, groups, 1)
	return groups[0]
}

func (c *cell) listGroups() []api.Incident {
	return slices.DeleteFunc(c.listOpen(), func(open api.Incident) bool { return len(open.Clusters) == 0 })
}

// reviewClusters is reviewAfter for every cluster.
func (c *cell) reviewClusters(delay time.Duration) {
	c.reviewAfter(delay)
	c.applyReview(incident.Review{Current: c.tracker.ListDueClusters(c.now)})
}

func TestReleaseInSixtyClustersPagesAtMostTwelveTimes(t *testing.T) {
	for _, test := range []struct {
		hasGate, isInterleaved bool
		expectedPageCount      int
	}{{false, false, 660}, {true, false, 12}, {true, true, 11}} {
		c, board := newCell(t), newPageBoard()
		if test.hasGate {
			c.tracker.ApplyFeatureVersion(feature.Release030, c.now)
		}
		for index := range 60 * 15 {
			cluster, node := index/15, index%15
			if test.isInterleaved {
				cluster, node = index%60, index/60
			}
			c.now = c.now.Add(10 * time.Millisecond)
			c.breachIn(fmt.Sprint("cluster", cluster), strconv.Itoa(node), "acme")
			board.receiveEvents(c, "pager")
		}
		require.Equal(t, test.expectedPageCount, board.openingCount)

		c.epoch = "cluster7"
		c.raise(newAlert("another-scheduler", newEvidence(criticalRule, "other")))
		c.raise(newAlert("scheduler", newEvidence(api.RuleCounterOvercommit, "other")))
		board.receiveEvents(c, "pager")
		require.Equal(t, test.expectedPageCount+2, board.openingCount, "another actor and another rule page")
	}
}

func TestGroupResolvesOnlyWithItsLastMember(t *testing.T) {
	c, board := newGroupingCell(t, "cell"), newPageBoard()
	group := c.startGroup("eu-1")
	c.breachIn("eu-2", "second")
	c.epoch = "eu-1"
	c.clear(criticalRule, "first")
	c.settings.Rules = map[api.Rule]config.RuleSetting{criticalRule: {Mode: config.ModeOff, Clusters: []config.ClusterMode{{Cluster: "*-*", Mode: config.ModePage}}}}
	c.applyConfig()
	c.reviewClusters(time.Hour)
	board.receiveEvents(c, "pager")
	require.Equal(t, 1, board.getPage(group.ID).MemberCount)

	c.epoch = "eu-2"
	c.clear(criticalRule, "second")
	c.reviewClusters(time.Hour)
	c.requirePages("11:group:1798761600 cleared")
}

func TestLaterBreachDoesNotJoinAGroup(t *testing.T) {
	c := newGroupingCell(t, "cell")
	c.startGroup("eu-2")
	c.deliver("pager")
	c.now = c.now.Add(10 * time.Minute)
	c.breachIn("eu-1", "later")
	c.requirePages("12")

	c = newGroupingCell(t, "cell")
	c.startGroup("eu-2")
	for index := range 6 {
		c.now = c.now.Add(9 * time.Minute)
		c.breachIn("eu-2", strconv.Itoa(index))
	}
	c.deliver("pager")
	c.now = c.now.Add(6 * time.Minute)
	c.breachIn("eu-1", "later")
	c.requirePages("18")
}

func TestGroupReachesEachReceiverAndTenant(t *testing.T) {
	c, europe, everyone := newGroupingCell(t, "cell"), newPageBoard(), newPageBoard()
	filtered := newWebhook("europe")
	filtered.Filter.Clusters = []string{"eu-*"}
	c.setReceivers(newWebhook("pager"), filtered)
	receiveEvents := func() {
		europe.receiveEvents(c, "europe")
		everyone.receiveEvents(c, "pager")
	}
	id := c.startGroup("us-1", "acme").ID
	receiveEvents()
	require.Empty(t, europe.open)

	c.breachIn("eu-1", "node", "beta")
	receiveEvents()
	require.Equal(t, []string{"beta"}, europe.getPage(id).Tenants, "the receiver's first page does not wait for an update")
	require.Equal(t, []string{"eu-1"}, europe.getPage(id).Clusters)
	require.NotContains(t, europe.getPage(id).Summary, "us-1")
	c.reviewClusters(250 * time.Millisecond)
	receiveEvents()
	require.Equal(t, []string{"acme", "beta"}, everyone.getPage(id).Tenants)

	c.now = c.now.Add(time.Second)
	c.breachIn("eu-2", "node", "acme")
	receiveEvents()
	require.Equal(t, []string{"acme", "beta"}, europe.getPage(id).Tenants)

	filtered.Filter.Clusters = []string{"asia-*"}
	c.setReceivers(newWebhook("pager"), filtered)
	c.reviewClusters(time.Second)
	require.NoError(t, c.tracker.Close(t.Context(), c, id, c.buildWrite(api.OperatorNote{At: c.now})))
	receiveEvents()
	require.Empty(t, europe.open, "a narrower filter withholds no resolution")
	require.Len(t, c.listOpen(), 10, "closing a group closes its members")
}

func TestSilenceKeepsOnlyItsClusterOutOfAGroup(t *testing.T) {
	c, board := newGroupingCell(t, "cell"), newPageBoard()
	silence := api.Silence{ID: "s", IncidentFilter: api.IncidentFilter{Cluster: "eu-1"}, End: c.now.Add(time.Minute), Created: api.OperatorNote{At: c.now}}
	require.NoError(t, c.tracker.AddSilence(t.Context(), c, silence, c.getRevision()))
	c.breachIn("eu-1", "silenced", "acme")
	id := c.startGroup("eu-2", "beta").ID
	c.reviewClusters(time.Second)
	board.receiveEvents(c, "pager")
	require.Equal(t, []string{"beta"}, board.getPage(id).Tenants)

	c.reviewClusters(time.Minute)
	board.receiveEvents(c, "pager")
	require.Equal(t, []string{"acme", "beta"}, board.getPage(id).Tenants)
	require.Len(t, board.open, 11)
}

// requireCoverage requires that the webhook has a page for each open incident of cells, or for its group, and no other.
// Alertmanager has each of them.
func requireCoverage(t *testing.T, webhook, alertmanager *pageBoard, cells ...*cell) {
	var expectedPages, expectedAlerts, pages, alerts [][2]string
	for _, c := range cells {
		c.reviewClusters(time.Second)
		webhook.receiveEvents(c, "pager")
		alertmanager.receiveEvents(c, "am")
	}
	for _, c := range cells {
		for _, open := range c.listOpen() {
			if expectedAlerts = append(expectedAlerts, [2]string{open.ID, open.Group}); open.Group == "" {
				expectedPages = append(expectedPages, [2]string{open.ID, ""})
				continue
			}
			require.Subset(t, webhook.getPage(open.Group).Tenants, open.Tenants[:min(len(open.Tenants), 1)], "the group of %s", open.ID)
			require.Contains(t, webhook.open, [2]string{open.Group, ""})
		}
	}
	for page := range webhook.open {
		pages = append(pages, page)
	}
	for alert := range alertmanager.open {
		alerts = append(alerts, alert)
	}
	require.ElementsMatch(t, expectedPages, pages)
	require.ElementsMatch(t, expectedAlerts, alerts)
}

func TestMembersKeepAPageThroughRandomMoves(t *testing.T) {
	for seed := range uint64(12) {
		random, webhook, alertmanager := rand.New(rand.NewPCG(seed, 0)), newPageBoard(), newPageBoard()
		owner, other := newGroupingCell(t, "a"), newGroupingCell(t, "b")
		other.version = 1000
		// applyAction passes the ownership of eu-1 for every cluster, which is unfenced between moves.
		breachFixedCluster := func(c *cell) {
			c.breachIn(c.settings.Receivers[1].Webhook.URL[7:]+strconv.Itoa(random.IntN(3)), strconv.Itoa(random.IntN(50)), "acme")
		}
		for range 11 {
			breachFixedCluster(owner)
		}
		generation := uint64(0)
		for range 40 {
			owner.now = slices.MaxFunc([]time.Time{owner.now, other.now}, time.Time.Compare).Add(time.Duration(random.IntN(20)) * time.Second)
			other.now, owner.epoch = owner.now, "eu-1"
			node := strconv.Itoa(random.IntN(6))
			switch random.IntN(8) {
			case 0, 1:
				owner.breach(node, "tenant"+node)
			case 2:
				owner.clear(criticalRule, node)
			case 3:
				for range 4 {
					breachFixedCluster([]*cell{owner, other}[random.IntN(2)])
				}
			case 4, 5:
				generation++
				version := max(owner.version, other.version)
				prepareMove(t, owner, other, generation)
				other.finishMove(owner, generation)
				owner, other = other, owner
				owner.version, other.version = version, version
			default:
				requireCoverage(t, webhook, alertmanager, owner, other)
			}
		}
		requireCoverage(t, webhook, alertmanager, owner, other)
	}
}

// Alertmanager would end the returned member at each repetition of its earlier resolution, which has the same labels.
func TestReturnedMemberDoesNotRejoinItsGroup(t *testing.T) {
	first, second := newGroupingCell(t, "first"), newGroupingCell(t, "second")
	id := first.startGroup("eu-2").ID
	first.breachIn("eu-1", "node")
	second.startGroup("eu-3")
	for generation, cells := range [][2]*cell{{first, second}, {second, first}} {
		prepareMove(t, cells[0], cells[1], uint64(generation+1))
		cells[1].finishMove(cells[0], uint64(generation+1))
	}
	returned := first.tracker.List(api.IncidentFilter{Cluster: "eu-1"}, false)
	require.Len(t, returned, 1)
	require.NotContains(t, []string{"", id}, returned[0].Group)
}

func TestGroupNamesTheTenantsThatJoinTheStormOfAMember(t *testing.T) {
	c, board := newGroupingCell(t, "cell"), newPageBoard()
	id := c.startGroup("eu-1", "acme").ID
	for index := range 10 {
		c.breachIn("eu-1", strconv.Itoa(index), "acme")
	}
	c.reviewClusters(time.Second)
	board.receiveEvents(c, "pager")
	c.breachIn("eu-1", "later", "beta")
	c.reviewClusters(time.Second)
	board.receiveEvents(c, "pager")
	require.Equal(t, 11, board.getPage(id).MemberCount)
	require.Equal(t, []string{"acme", "beta"}, board.getPage(id).Tenants)
}
