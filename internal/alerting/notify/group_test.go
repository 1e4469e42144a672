package notify

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

const releaseClusterCount = 4

// newReleaseCell returns a cell whose clusters c0, c1 and so on are current.
func newReleaseCell(t *testing.T) *pagedCell {
	c := newPagedCell(t)
	c.status.Clusters = nil
	for index := range releaseClusterCount {
		c.status.Clusters = append(c.status.Clusters, api.ClusterStatus{Cluster: fmt.Sprint("c", index), State: api.StateCurrent})
	}
	return c
}

// applyReleaseStep evaluates version in the cluster with that index. It breaches the pod of that version, or repairs that of repaired.
func (c *pagedCell) applyReleaseStep(index int, version, repaired int64) {
	name := fmt.Sprint("c", index)
	epoch := cluster.EpochOutcome{Cluster: name, Evaluated: []int64{version}}
	if pod := strconv.FormatInt(version, 10); repaired == 0 {
		epoch.Alerts = []api.Alert{{
			ID: action.FormatID(name, version), Cluster: name, Version: version, Actor: "kubelet", Tenants: []string{"tenant" + pod},
			Evidence: []api.Evidence{{Rule: api.RuleForeignClaim, Subject: api.Subject{Pod: pod}, Condition: api.ConditionKey(pod)}},
		}}
	} else {
		epoch.Cleared = []ledger.Cleared{{Key: api.ConditionKey(strconv.FormatInt(repaired, 10))}}
	}
	for _, node := range c.nodes {
		node.tracker.ApplyResult(&cluster.Result{Name: name, Outcome: cluster.Outcome{Epochs: []cluster.EpochOutcome{epoch}}}, c.GetCellTime())
	}
}

// breachEverywhere breaches the versions from first to last of each cluster, in a random order of the clusters.
func (c *pagedCell) breachEverywhere(random *rand.Rand, first, last int64) {
	for version := first; version <= last; version++ {
		for _, index := range random.Perm(releaseClusterCount) {
			c.applyReleaseStep(index, version, 0)
			c.world.RunFor(time.Duration(random.IntN(100)) * time.Millisecond)
		}
	}
}

func (c *pagedCell) countGroupPages() (count int) {
	for _, page := range c.webhookPages {
		count += min(len(page.Clusters), 1)
	}
	return count
}

// The resent actions arrive in another order, so that other incidents page by themselves and the groups have other IDs.
func TestGroupsMatchTheirPagesAfterRandomRestores(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			c, random, backupVersion := newReleaseCell(t), rand.New(rand.NewPCG(seed, 0)), int64(seed%5)
			repairAll := func() {
				for step := range releaseClusterCount * 6 {
					c.applyReleaseStep(step%releaseClusterCount, 100, int64(1+step/releaseClusterCount))
				}
				c.runReviews(6 * time.Minute)
				require.Zero(t, c.requirePagesMatch())
			}
			c.breachEverywhere(random, 1, backupVersion)
			backup := c.takeBackup()
			c.breachEverywhere(random, backupVersion+1, 6)
			c.runReviews(20 * time.Second)
			require.Len(t, c.webhookPages, 11)
			if seed >= 5 {
				repairAll()
			}
			c.restoreBackup(backup)
			c.breachEverywhere(random, backupVersion+1, backupVersion+random.Int64N(7-backupVersion))
			c.runReviews(4 * time.Minute)
			c.requirePagesMatch()
			repairAll()
		})
	}
}

func TestLostGroupFiresUntilEachOfItsClustersIsChecked(t *testing.T) {
	c := newReleaseCell(t)
	backup := c.takeBackup()
	c.breachEverywhere(rand.New(rand.NewPCG(1, 0)), 1, 6)
	c.runReviews(20 * time.Second)
	c.restoreBackup(backup)
	c.status.Clusters[0].State = api.StateUnchecked
	c.runReviews(4 * time.Minute)
	var firingClusters []string
	for _, alert := range c.firingAlerts {
		firingClusters = append(firingClusters, alert.Labels["cluster"])
	}
	slices.Sort(firingClusters)
	require.Equal(t, []string{"", "c0"}, slices.Compact(firingClusters))
	c.status.Clusters[0].State = api.StateCurrent
	c.runReviews(4 * time.Minute)
	require.Zero(t, c.requirePagesMatch())
}

func TestEmptySingleCellEndsTheGroupOfItsPredecessor(t *testing.T) {
	c, random := newReleaseCell(t), rand.New(rand.NewPCG(1, 0))
	empty := c.takeBackup()
	c.breachEverywhere(random, 1, 6)
	c.runReviews(20 * time.Second)
	require.Equal(t, 1, c.countGroupPages())
	c.replaceState(empty)
	c.breachEverywhere(random, 11, 16)
	c.runReviews(4 * time.Minute)
	c.requirePagesMatch()
	require.Equal(t, 1, c.countGroupPages())
}

// startGroup pages for ten breaches, and applies the first member of a group without running the notifier.
func (c *pagedCell) startGroup() (id string) {
	for version := range int64(10) {
		c.applyReleaseStep(0, version+1, 0)
	}
	c.world.RunFor(time.Second)
	c.applyReleaseStep(1, 1, 0)
	return c.nodes[0].tracker.List(api.IncidentFilter{Cluster: "c1"}, false)[0].Group
}

func TestUpdatesOfAGroupDoNotDelayItsFirstPage(t *testing.T) {
	c := newReleaseCell(t)
	c.commitDelay = 400 * time.Millisecond
	c.world.RunFor(5 * time.Second)
	id := c.startGroup()
	for version := range int64(30) {
		c.world.RunFor(100 * time.Millisecond)
		c.applyReleaseStep(int(1+version%3), version+2, 0)
	}
	require.Contains(t, c.webhookPages, id)
	require.Contains(t, c.webhookPages[id].Tenants, "tenant10")
	require.True(t, slices.ContainsFunc(slices.Collect(maps.Values(c.firingAlerts)), func(alert postableAlert) bool { return alert.Labels["incident"] == id }))
}

func TestResolutionOfAGroupFollowsEachOpeningInFlight(t *testing.T) {
	c := newReleaseCell(t)
	id := c.startGroup()
	c.replyDelay = 10 * time.Second
	c.world.RunFor(time.Second)
	c.replyDelay = 0
	c.applyReleaseStep(2, 2, 0)
	c.world.RunFor(time.Second)
	require.Contains(t, c.webhookPages[id].Tenants, "tenant2", "an update does not wait for the first opening")

	c.applyReleaseStep(1, 3, 1)
	c.applyReleaseStep(2, 3, 2)
	review := incident.Review{CheckedAt: c.GetCellTime().Add(time.Hour), Current: c.listCurrentNames()}
	require.NoError(t, c.Propose(t.Context(), "", c.nodes[0].tracker.NewReviewCommand(review)))
	c.world.RunFor(5 * time.Second)
	require.Contains(t, c.webhookPages, id, "the first opening is still in flight")
	c.world.RunFor(5 * time.Second)
	require.NotContains(t, c.webhookPages, id)
}

// The event of the first member follows the group's opening, and a webhook's cursor accepts it at once.
func TestRefusedMessageDoesNotDelayAGroup(t *testing.T) {
	c := newReleaseCell(t)
	receiveRequest := c.answer
	c.answer = func(request Request) *Reply {
		if request.MessageID == "c0:1:foreign-claim:opened" {
			return &Reply{StatusCode: http.StatusBadRequest}
		}
		return receiveRequest(request)
	}
	c.startGroup()
	for version := range int64(30) {
		c.world.RunFor(time.Second)
		c.applyReleaseStep(int(1+version%3), version+2, 0)
		c.world.RunFor(100 * time.Millisecond)
		id := c.nodes[0].tracker.List(api.IncidentFilter{Cluster: "c1"}, false)[0].Group
		require.Contains(t, c.webhookPages[id].Tenants, fmt.Sprint("tenant", version+2))
	}
}

// failFirstOpening starts a group whose first opening gets reply until an update has replaced it, and then resolves the
// group. It returns that request, and the IDs of the group's messages that the webhook has accepted.
func (c *pagedCell) failFirstOpening(reply Reply, afterUpdate func()) (failed Request, acceptedIDs []string) {
	receiveRequest, isFailing := c.answer, true
	c.answer = func(request Request) *Reply {
		_, suffix, isGroup := strings.Cut(request.MessageID, ":group:")
		if isGroup && isFailing {
			failed = request
			return &reply
		}
		if isGroup {
			_, suffix, _ = strings.Cut(suffix, ":")
			acceptedIDs = append(acceptedIDs, suffix)
		}
		return receiveRequest(request)
	}
	c.startGroup()
	c.world.RunFor(3 * time.Second)
	c.applyReleaseStep(2, 2, 0)
	isFailing = false
	c.world.RunFor(10 * time.Second)
	afterUpdate()
	c.applyReleaseStep(1, 3, 1)
	c.applyReleaseStep(2, 3, 2)
	review := incident.Review{CheckedAt: c.GetCellTime().Add(time.Hour), Current: c.listCurrentNames()}
	require.NoError(c.t, c.Propose(c.t.Context(), "", c.nodes[0].tracker.NewReviewCommand(review)))
	c.world.RunFor(time.Minute)
	return failed, acceptedIDs
}

func TestLateOpeningOfAResolvedGroupIsARepetition(t *testing.T) {
	for _, reply := range []Reply{{Err: errors.New("timeout")}, {StatusCode: http.StatusGatewayTimeout}} {
		for _, isRestarted := range []bool{false, true} {
			c := newReleaseCell(t)
			late, acceptedIDs := c.failFirstOpening(reply, func() {
				if isRestarted {
					c.replaceState(c.takeBackup())
				}
			})
			c.receiveMessage(late)
			require.Zero(t, c.countGroupPages(), "the late opening has opened the page again")
			require.Equal(t, []string{"update-1:opened", "opened", "resolved"}, acceptedIDs)
		}
	}
}

func TestRefusedOpeningOfAGroupIsNotRepeatedAfterItsUpdate(t *testing.T) {
	for _, reply := range []Reply{{StatusCode: http.StatusServiceUnavailable}, {Err: &net.OpError{Op: "dial", Err: errors.New("connection refused")}}} {
		_, acceptedIDs := newReleaseCell(t).failFirstOpening(reply, func() {})
		require.Equal(t, []string{"update-1:opened", "resolved"}, acceptedIDs)
	}
}
