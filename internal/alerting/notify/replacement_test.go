package notify

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// pagedCell is a cell whose receivers behave as docs/concepts/notifications.md describes, and outlive its replacements.
type pagedCell struct {
	*fixture
	seenMessageIDs map[string]bool
	webhookPages   map[string]api.Incident
	// pageInstances has the instance that sent each of webhookPages.
	pageInstances map[string]string
	// firingAlerts is keyed by the alert's labels.
	firingAlerts map[string]postableAlert
}

func newPagedCell(t *testing.T) *pagedCell {
	c := &pagedCell{fixture: newFixture(t), seenMessageIDs: map[string]bool{}, webhookPages: map[string]api.Incident{}, firingAlerts: map[string]postableAlert{}}
	c.pageInstances = map[string]string{}
	c.status = &api.Status{Ready: true, Clusters: []api.ClusterStatus{{Cluster: "eu.1", State: api.StateCurrent}}}
	c.answer = func(request Request) *Reply {
		if request.MessageID != "" {
			c.receiveMessage(request)
			return nil
		}
		return c.receiveAlerts(request)
	}
	c.activateFeatures()
	c.applyReceivers()
	return c
}

func (c *pagedCell) receiveMessage(request Request) {
	var received api.Notification
	require.NoError(c.t, json.Unmarshal(request.Body, &received))
	switch {
	case c.seenMessageIDs[request.MessageID]:
	case received.Type == api.NotificationIncidentOpened:
		c.webhookPages[received.Data.Incident.ID], c.pageInstances[received.Data.Incident.ID] = *received.Data.Incident, received.Data.Instance
	case received.Type == api.NotificationIncidentResolved:
		delete(c.webhookPages, received.Data.Incident.ID)
	default:
		maps.DeleteFunc(c.webhookPages, func(id string, page api.Incident) bool {
			isOmittedUnder := func(key string) bool {
				openIDs, isListed := received.Data.OpenIncidents[key]
				isReplaced := slices.Contains(received.Data.OwnedKeys, key) && c.pageInstances[id] != received.Data.Instance
				return isListed && !slices.Contains(openIDs, id) && (page.OpenedAt.Before(received.Data.OpenedBefore) || isReplaced)
			}
			isGroup := len(page.Clusters) > 0
			page.Clusters = slices.DeleteFunc(page.Clusters, isOmittedUnder)
			c.webhookPages[id] = page
			return isOmittedUnder(cmp.Or(page.Cluster, cellKeyPrefix)) || isGroup && len(page.Clusters) == 0
		})
	}
	c.seenMessageIDs[request.MessageID] = true
}

func (c *pagedCell) receiveAlerts(request Request) *Reply {
	if request.Body == nil {
		return &Reply{StatusCode: http.StatusOK, Body: encodeJSON(slices.Collect(maps.Values(c.firingAlerts)))}
	}
	var posted []postableAlert
	require.NoError(c.t, json.Unmarshal(request.Body, &posted))
	for _, alert := range posted {
		alert.UpdatedAt = c.GetCellTime()
		key := fmt.Sprint(alert.Labels)
		delete(c.firingAlerts, key)
		if alert.Labels["alertname"] == incidentAlertName && alert.EndsAt.After(alert.UpdatedAt) {
			c.firingAlerts[key] = alert
		}
	}
	return nil
}

func (c *pagedCell) activateFeatures() {
	for _, node := range c.nodes {
		node.tracker.ApplyFeatureVersion(feature.Release030, c.GetCellTime())
	}
}

func (c *pagedCell) applyReceivers() {
	c.setReceivers(newAlertmanagerReceiver("http://am"), newWebhookReceiver("pager", config.WebhookIncidents))
}

func (c *pagedCell) takeBackup() []byte { return c.nodes[0].tracker.Freeze()() }

// replaceState restarts the nodes with backup, or empty if that is nil.
func (c *pagedCell) replaceState(backup []byte) {
	c.world.RunFor(2 * time.Second)
	c.cellID++
	for _, node := range c.nodes {
		node.machine.Kill()
		require.NoError(c.t, node.tracker.Restore(backup))
		node.startNotifier()
	}
}

func (c *pagedCell) restoreBackup(backup []byte) {
	c.replaceState(backup)
	loss := incident.DataLoss{ID: uint64(c.world.GetElapsed()), ResumedAt: c.GetCellTime()}
	require.NoError(c.t, c.Propose(c.t.Context(), "", c.nodes[0].tracker.NewDataLossCommand(loss)))
}

// breachPod raises the alert of version, whose condition is named after pod.
func (c *pagedCell) breachPod(version int64, pod string) {
	c.applyDocuments(cluster.Documents{Alerts: []api.Alert{{
		ID: action.FormatID("eu.1", version), Cluster: "eu.1", Version: version, Actor: "kubelet", Rules: []api.Rule{api.RuleForeignClaim}, Tenants: []string{pod},
		Evidence: []api.Evidence{{Rule: api.RuleForeignClaim, Subject: api.Subject{Pod: pod}, Condition: api.ConditionKey(pod)}},
	}}})
}

func (c *pagedCell) evaluateFirstVersion() {
	outcome := cluster.Outcome{Epochs: []cluster.EpochOutcome{{Cluster: "eu.1", Evaluated: []int64{1}}}}
	for _, node := range c.nodes {
		node.tracker.ApplyResult(&cluster.Result{Name: "eu.1", Outcome: outcome}, c.GetCellTime())
	}
}

func (c *pagedCell) repairPod(pod string) {
	c.applyDocuments(cluster.Documents{Cleared: []ledger.Cleared{{Key: api.ConditionKey(pod)}}})
}

func (c *pagedCell) listCurrentNames() []string {
	names := []string{"eu.1"}
	for _, listed := range c.status.Clusters {
		if listed.State == api.StateCurrent && listed.Cluster != names[0] {
			names = append(names, listed.Cluster)
		}
	}
	return names
}

// runReviews lets duration pass while eu.1, and each other cluster that c.status says so of, is current.
func (c *pagedCell) runReviews(duration time.Duration) {
	for range duration / (20 * time.Second) {
		c.world.RunFor(19 * time.Second)
		if payload := c.nodes[0].tracker.NewReviewCommand(incident.Review{CheckedAt: c.GetCellTime(), Current: c.listCurrentNames()}); payload != nil {
			require.NoError(c.t, c.Propose(c.t.Context(), "", payload))
		}
		c.world.RunFor(time.Second)
	}
}

// requirePagesMatch requires that each receiver has exactly one page for each open incident, and returns their number.
// A webhook has none for the member of a group.
func (c *pagedCell) requirePagesMatch() int {
	c.t.Helper()
	var openIDs, pagedIDs, firingIDs []string
	for _, open := range c.nodes[0].tracker.List(api.IncidentFilter{}, false) {
		if !open.Muted {
			openIDs = append(openIDs, open.ID)
		}
		if !open.Muted && open.Group == "" {
			pagedIDs = append(pagedIDs, open.ID)
		}
	}
	for _, alert := range c.firingAlerts {
		firingIDs = append(firingIDs, alert.Labels["incident"])
	}
	require.ElementsMatch(c.t, pagedIDs, slices.Collect(maps.Keys(c.webhookPages)), "webhook")
	require.ElementsMatch(c.t, openIDs, firingIDs, "Alertmanager")
	return len(openIDs)
}

func TestRecurrenceThatJoinsAReplayedIncidentHasAPage(t *testing.T) {
	c := newPagedCell(t)
	backup := c.takeBackup()
	for _, pause := range []time.Duration{6 * time.Minute, 0} {
		c.breachPod(1, "a")
		c.repairPod("a")
		c.runReviews(pause)
		c.breachPod(3, "a")
		if pause > 0 {
			c.restoreBackup(backup)
		}
	}
	c.runReviews(3 * time.Minute)
	require.Equal(t, 1, c.requirePagesMatch())
}

// Each round resends, skips or rewrites the steps after a backup, with other pauses and so with other incidents and storms.
func TestPagesMatchTheIncidentsAfterRandomRestores(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			c, random := newPagedCell(t), rand.New(rand.NewPCG(seed, 0))
			runSteps := func(firstVersion int64, historySeed uint64) {
				history := rand.New(rand.NewPCG(seed, historySeed))
				for version := firstVersion; version < firstVersion+30; version++ {
					pod := strconv.Itoa(history.IntN(14))
					c.breachPod(version, pod)
					if history.IntN(4) > 0 {
						c.repairPod(pod)
					}
					if random.IntN(25) == 0 {
						c.runReviews(6 * time.Minute)
					}
				}
			}
			runSteps(1, 0)
			backup := c.takeBackup()
			runSteps(31, 1)
			for range 2 {
				c.restoreBackup(backup)
				if historySeed := random.Uint64N(3); historySeed > 0 {
					runSteps(31, historySeed)
				}
				c.runReviews(3 * time.Minute)
				c.requirePagesMatch()
			}
			for pod := range 14 {
				c.repairPod(strconv.Itoa(pod))
			}
			c.runReviews(6 * time.Minute)
			require.Zero(t, c.requirePagesMatch())
		})
	}
}

func TestNewCellEndsThePagesOfItsPredecessor(t *testing.T) {
	attach := func(c *pagedCell) {
		epoch := cluster.EpochOutcome{Cluster: "eu.1", Evaluated: []int64{10}}
		epoch.LostWindows = []api.VersionRange{{From: 1, To: 9}}
		for _, node := range c.nodes {
			node.tracker.ApplyResult(&cluster.Result{Name: "eu.1", Outcome: cluster.Outcome{Epochs: []cluster.EpochOutcome{epoch}}}, c.GetCellTime())
		}
	}
	startEmpty := func(c *pagedCell) {
		c.replaceState(nil)
		c.activateFeatures()
	}
	for name, replace := range map[string]func(c *pagedCell){
		"empty in a fleet": func(c *pagedCell) {
			startEmpty(c)
			require.NoError(c.t, incident.ProposeLostClusters(c.t.Context(), c, map[string]uint64{"eu.1": 0}, nil))
		},
		"empty outside a fleet": func(c *pagedCell) {
			startEmpty(c)
			attach(c)
		},
		"empty outside a fleet, with a source that starts at version 1": func(c *pagedCell) {
			startEmpty(c)
			c.evaluateFirstVersion()
		},
		"backup of release 0.2.0 without receivers": func(c *pagedCell) {
			c.restoreBackup(nil)
			c.activateFeatures()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newPagedCell(t)
			c.breachPod(1, "a")
			c.runReviews(time.Minute)
			require.Equal(t, 1, c.requirePagesMatch())
			replace(c)
			c.applyReceivers()
			c.breachPod(11, "b")
			c.runReviews(3 * time.Minute)
			require.Equal(t, 1, c.requirePagesMatch())
		})
	}
}

func TestPageOfAnIncidentThatIsMutedInTheBackupEnds(t *testing.T) {
	c := newPagedCell(t)
	c.settings = &config.Config{Receivers: c.settings.Receivers, MaintenanceWindows: []config.MaintenanceWindow{{Start: c.GetCellTime(), End: c.GetCellTime().Add(time.Hour)}}}
	muted := c.settings
	for _, node := range c.nodes {
		node.tracker.ApplyConfig(muted, c.GetCellTime())
	}
	c.breachPod(1, "a")
	backup := c.takeBackup()
	c.applyReceivers()
	c.runReviews(time.Minute)
	require.Equal(t, 1, c.requirePagesMatch())
	c.settings = muted
	c.restoreBackup(backup)
	c.runReviews(3 * time.Minute)
	require.Zero(t, c.requirePagesMatch())
}

func TestTargetOfAMoveRepeatsNoKeyOfTheSourcesPredecessor(t *testing.T) {
	source, target := newPagedCell(t), newPagedCell(t)
	target.seenMessageIDs = source.seenMessageIDs
	backup := source.takeBackup()
	source.breachPod(1, "a")
	source.restoreBackup(backup)
	source.moveCluster(target.fixture)
	target.runReviews(time.Minute)
	target.breachPod(1, "a")
	target.runReviews(time.Minute)
	require.Equal(t, 1, target.requirePagesMatch())
}

func TestRetiringAnUnknownClusterEndsItsAlerts(t *testing.T) {
	c := newPagedCell(t)
	backup := c.takeBackup()
	c.breachPod(1, "a")
	c.restoreBackup(backup)
	c.status.Clusters = nil
	c.runReviews(3 * time.Minute)
	require.Len(t, c.firingAlerts, 1, "the breach may still stand")
	c.settings = &config.Config{Receivers: c.settings.Receivers}
	c.settings.RetiredClusters = []string{"eu.1"}
	c.runReviews(time.Minute)
	require.Empty(t, c.firingAlerts)
}

func TestReplacementEndsItsOwnPageOfAClusterThatItNeverGets(t *testing.T) {
	c := newPagedCell(t)
	c.restoreBackup(c.takeBackup())
	unchecked := incident.UncheckedCluster{Cluster: "eu.1", Reason: api.ReasonSourceSilent}
	review := incident.Review{CheckedAt: c.GetCellTime(), Unchecked: []incident.UncheckedCluster{unchecked}}
	require.NoError(t, c.Propose(t.Context(), "", c.nodes[0].tracker.NewReviewCommand(review)))
	c.world.RunFor(time.Second)
	require.Equal(t, 1, c.requirePagesMatch())
	c.applyLifecycle(cluster.Drop)
	c.world.RunFor(5 * time.Second)
	require.Zero(t, c.requirePagesMatch())
}

func TestChangesOfLeaderDoNotDelayTheEndOfLostPages(t *testing.T) {
	c := newPagedCell(t)
	backup := c.takeBackup()
	c.breachPod(1, "a")
	c.restoreBackup(backup)
	c.world.RunFor(45 * time.Second)
	c.leader = 1
	c.world.RunFor(80 * time.Second)
	require.Zero(t, c.requirePagesMatch())
}

// restoreAfterPageFromAheadClock restores a cell that has paged while its clock was ahead by lead.
func (c *pagedCell) restoreAfterPageFromAheadClock(lead time.Duration) {
	backup := c.takeBackup()
	c.breachPod(1, "a")
	c.restoreBackup(backup)
	require.Len(c.t, c.webhookPages, 1)
	for id, page := range c.webhookPages {
		page.OpenedAt = page.OpenedAt.Add(lead)
		c.webhookPages[id] = page
	}
	require.Len(c.t, c.firingAlerts, 1)
	for key, alert := range c.firingAlerts {
		alert.StartsAt = alert.StartsAt.Add(lead)
		c.firingAlerts[key] = alert
	}
	c.runReviews(3 * time.Minute)
}

func TestPagesOfAPredecessorWhoseClockWasAheadEnd(t *testing.T) {
	c := newPagedCell(t)
	c.restoreAfterPageFromAheadClock(time.Hour)
	require.Empty(t, c.firingAlerts)
	require.Empty(t, c.webhookPages)
}

func TestRecurrenceHasAPageInAnEmptySingleCell(t *testing.T) {
	c := newPagedCell(t)
	empty := c.takeBackup()
	c.breachPod(2, "a")
	c.repairPod("a")
	c.runReviews(6 * time.Minute)
	c.replaceState(empty)
	c.evaluateFirstVersion()
	c.breachPod(2, "a")
	c.repairPod("a")
	c.breachPod(4, "a")
	c.runReviews(3 * time.Minute)
	require.Equal(t, 1, c.requirePagesMatch())
	c.repairPod("a")
	c.runReviews(6 * time.Minute)
	require.Zero(t, c.requirePagesMatch())
}

func TestRecurrenceOfAnIncidentThatWasArrivingDuringTheBackupHasAPage(t *testing.T) {
	source, target := newPagedCell(t), newPagedCell(t)
	source.breachPod(1, "a")
	source.repairPod("a")
	source.runReviews(time.Minute)
	source.prepareMove(target.fixture)
	backup := target.takeBackup()
	target.applyLifecycle(cluster.Unfence)
	target.runReviews(6 * time.Minute)
	target.restoreBackup(backup)
	target.applyLifecycle(cluster.Unfence)
	target.breachPod(3, "a")
	target.runReviews(6 * time.Minute)
	require.Equal(t, 1, target.requirePagesMatch())
}
