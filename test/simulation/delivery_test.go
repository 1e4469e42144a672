package simulation

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/alerting/notify"
	"github.com/to-harbor/plimsoll/internal/alerting/paging"
	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica/replicatest"
)

const (
	resolveAfter  = 2 * time.Second
	maxReplyDelay = 300 * time.Millisecond
	// deliveryTimeout covers the claim of a removed node, and the longest retry delay.
	deliveryTimeout = 45 * time.Second
)

// receivers plays a webhook of incidents, a webhook of alerts and an Alertmanager. Each request can be refused, and
// its reply lost after the receiver has acted.
type receivers struct {
	cell        *cell
	random      *rand.Rand
	failureRate float64
	// messageCounts counts the deliveries of each webhook-id.
	messageCounts map[string]int
	// pages holds the last notification of each incident, and postedEnds its last endsAt at the Alertmanager.
	pages      map[string]api.Notification
	postedEnds map[string]time.Time
	alertIDs   map[string]bool
	// groupTenants has the tenants in the first delivery of each opening of a group, by its ID and the number of the update.
	groupTenants map[string]map[int][]string
	// earlierIDs has the incidents that were resolved before the receivers were configured.
	earlierIDs map[string]bool
}

func newReceivers(c *cell) *receivers {
	random := c.world.NewRandom()
	return &receivers{
		cell: c, random: random, failureRate: simulated.Pick(random, []float64{0, 0.05, 0.3}),
		messageCounts: map[string]int{}, pages: map[string]api.Notification{}, postedEnds: map[string]time.Time{}, alertIDs: map[string]bool{},
		earlierIDs: map[string]bool{}, groupTenants: map[string]map[int][]string{},
	}
}

// addReceivers also shortens the delays, so that incidents resolve within a run.
func addReceivers(settings *config.Config) {
	settings.Incidents = config.Incidents{ResolveAfter: config.Duration(resolveAfter), UncheckedAfter: config.Duration(3 * time.Second)}
	settings.Receivers = []config.Receiver{
		{Name: "pager", Webhook: &config.Webhook{URL: "http://pager", SigningSecret: "key"}},
		{Name: "archive", Webhook: &config.Webhook{URL: "http://archive", SigningSecret: "key", Mode: config.WebhookAlerts}},
		{Name: "alertmanager", Alertmanager: &config.Alertmanager{URLs: []string{"http://alertmanager"}}},
	}
}

// observedTracker tells the receivers which incidents they are not to get.
type observedTracker struct {
	*incident.Tracker
	receivers *receivers
}

// ApplyConfig notes what is resolved when the receivers are first configured. A deletion can have resolved it, or a
// review after a jump of the clocks.
func (o observedTracker) ApplyConfig(settings *config.Config, at time.Time) {
	endpoints := settings.ListEndpoints()
	areReceiversNew := len(endpoints) > 0 && o.GetProgress(&endpoints[0]).CursorID == 0
	o.Tracker.ApplyConfig(settings, at)
	if !areReceiversNew {
		return
	}
	for _, listed := range o.List(api.IncidentFilter{}, true) {
		if listed.Resolution != "" {
			o.receivers.earlierIDs[listed.ID] = true
		}
	}
}

func (r *receivers) startPaging(p *process, environment platform.Platform) {
	p.paging = paging.Start(paging.Options{
		NodeName: p.name, Node: p.node, Tracker: p.incidents, Loop: environment.Loop, Clock: environment.Clock, Transport: r,
	})
}

func (r *receivers) Send(request notify.Request, done func(notify.Reply)) {
	reply := notify.Reply{StatusCode: http.StatusOK}
	switch draw := r.random.Float64(); {
	case draw < r.failureRate/2:
		reply.StatusCode = http.StatusInternalServerError
	case draw < r.failureRate:
		reply = notify.Reply{Err: errors.New("connection reset")}
		r.acceptRequest(&request)
	default:
		r.acceptRequest(&request)
	}
	r.cell.world.Schedule(simulated.DrawDuration(r.random, 0, maxReplyDelay), func() { done(reply) })
}

func (r *receivers) acceptRequest(request *notify.Request) {
	t := r.cell.t
	if request.Body == nil {
		return // The cell lists the alerts of a predecessor, and it has none.
	}
	if request.Endpoint.Alertmanager != nil {
		var alerts []struct {
			Labels           map[string]string
			StartsAt, EndsAt time.Time
		}
		require.NoError(t, json.Unmarshal(request.Body, &alerts))
		for _, alert := range alerts {
			require.False(t, alert.EndsAt.Before(alert.StartsAt), "Alertmanager refuses %v", alert)
			if id := alert.Labels["incident"]; id != "" {
				r.postedEnds[id] = alert.EndsAt
			}
		}
		return
	}
	var received api.Notification
	require.NoError(t, json.Unmarshal(request.Body, &received))
	r.messageCounts[request.MessageID]++
	switch {
	case r.messageCounts[request.MessageID] > 1:
	case received.Data.Alert != nil:
		require.NotContains(t, r.alertIDs, received.Data.Alert.ID, "an alert has two webhook IDs")
		r.alertIDs[received.Data.Alert.ID] = true
	case received.Data.Incident != nil:
		id := received.Data.Incident.ID
		expectedPrevious := map[api.NotificationType]api.NotificationType{api.NotificationIncidentResolved: api.NotificationIncidentOpened}[received.Type]
		require.Empty(t, received.Data.Incident.Group, "a webhook gets no member of a group")
		if len(received.Data.Incident.Clusters) > 0 && received.Type == api.NotificationIncidentOpened {
			r.recordGroupOpening(request.MessageID, received.Data.Incident)
			if r.pages[id].Type == api.NotificationIncidentOpened {
				expectedPrevious = api.NotificationIncidentOpened // checkGroupOpenings requires a further tenant for each.
			}
		}
		require.Equal(t, expectedPrevious, r.pages[id].Type, "%s of %s is out of order", received.Type, id)
		r.pages[id] = received
	}
}

var updatePattern = regexp.MustCompile(`:update-(\d+):opened$`)

func (r *receivers) recordGroupOpening(messageID string, group *api.Incident) {
	updateNumber := 0
	if match := updatePattern.FindStringSubmatch(messageID); match != nil {
		updateNumber, _ = strconv.Atoi(match[1])
	}
	if r.groupTenants[group.ID] == nil {
		r.groupTenants[group.ID] = map[int][]string{}
	}
	require.NotContains(r.cell.t, r.groupTenants[group.ID], updateNumber, "an opening of %s has two webhook IDs", group.ID)
	r.groupTenants[group.ID][updateNumber] = group.Tenants
}

// checkGroupOpenings requires that update n of group has at least n tenants beyond those of its first alert. It cannot
// require more than the previous opening has, because a body may be newer than its webhook ID.
func (r *receivers) checkGroupOpenings(group *api.Incident) {
	t := r.cell.t
	// The ID of a group begins with that of its first member, and so with that of an alert.
	firstIndex := slices.IndexFunc(r.cell.checker.alerts, func(alert api.Alert) bool { return strings.HasPrefix(group.ID, alert.ID+":") })
	firstCount := 0
	if firstIndex >= 0 && len(r.cell.checker.alerts[firstIndex].Rules) == 1 {
		firstCount = min(len(r.cell.checker.alerts[firstIndex].Tenants), 1)
	}
	openings := r.groupTenants[group.ID]
	for updateNumber, tenants := range openings {
		require.GreaterOrEqual(t, len(tenants), firstCount+updateNumber, "update %d of %s adds no tenant", updateNumber, group.ID)
		require.Subset(t, group.Tenants, tenants, group.ID)
		for _, otherTenants := range openings {
			if len(otherTenants) >= len(tenants) {
				require.Subset(t, otherTenants, tenants, "an opening of %s has dropped a tenant", group.ID)
			}
		}
	}
}

// findDifference returns what the receivers lack of the incidents and alerts of p, or "".
func (r *receivers) findDifference(p *process) string {
	incidents := slices.DeleteFunc(p.incidents.List(api.IncidentFilter{}, true), func(listed api.Incident) bool {
		return r.earlierIDs[listed.ID]
	})
	memberCount := 0
	for _, expected := range incidents {
		page, end := r.pages[expected.ID], r.postedEnds[expected.ID]
		if group := r.pages[expected.Group]; expected.Group != "" {
			if memberCount++; expected.Resolution == "" && group.Type != api.NotificationIncidentOpened || group.Type == "" {
				return "the webhook's state of the group of " + expected.ID
			}
		} else if page.Type == "" || page.Data.Incident.Resolution != expected.Resolution ||
			len(expected.Clusters) > 0 && !slices.Equal(page.Data.Incident.Tenants, expected.Tenants) {
			return "the webhook's state of " + expected.ID
		}
		if end.IsZero() || end.Equal(expected.ResolvedAt) != (expected.Resolution != "") {
			return "Alertmanager's state of " + expected.ID
		}
	}
	if len(r.pages) != len(incidents)-memberCount || len(r.postedEnds) != len(incidents) {
		return "an incident that the cell does not have"
	}
	// The archive gets the alerts from its creation on.
	alerts := r.cell.checker.alerts
	for _, alert := range alerts[max(len(alerts)-len(r.alertIDs), 0):] {
		if !r.alertIDs[alert.ID] {
			return "alert " + alert.ID
		}
	}
	for _, endpoint := range p.node.Config().ListEndpoints() {
		if p.incidents.GetProgress(&endpoint).PendingCount > 0 {
			return "the cursor of " + endpoint.Key
		}
	}
	return ""
}

// requireCompletion runs once every cluster is current. A run in which the operator never configured has no receiver.
func (r *receivers) requireCompletion() {
	c := r.cell
	first := c.processes[c.GetMembers()[0]]
	if len(first.node.Config().Receivers) == 0 {
		return
	}
	r.failureRate = 0
	c.world.RunFor(resolveAfter + time.Second)
	for deadline := c.world.GetElapsed() + deliveryTimeout; ; c.world.RunFor(pollInterval) {
		difference := r.findDifference(first)
		expected := first.incidents.List(api.IncidentFilter{}, true)
		for _, name := range c.GetMembers() {
			if !reflect.DeepEqual(expected, c.processes[name].incidents.List(api.IncidentFilter{}, true)) {
				difference = "the incidents of " + name
			}
		}
		if difference == "" {
			r.checkIncidents(first, expected)
			return
		}
		require.Less(c.t, c.world.GetElapsed(), deadline, "delivery has not converged: %s differs", difference)
	}
}

// findJoinedRule returns the rule whose incident may page for the violation of name in alert, or "". The alert must
// violate that rule on every node on which it violates name.
func findJoinedRule(alert *api.Alert, name api.Rule) api.Rule {
	joined := rules.Find(name).JoinsRule
	for _, evidence := range alert.Evidence {
		isOnSameNode := func(other api.Evidence) bool { return other.Rule == joined && other.Node == evidence.Subject.Node }
		if evidence.Rule == name && !slices.ContainsFunc(alert.Evidence, isOnSameNode) {
			return ""
		}
	}
	return joined
}

// checkIncidents requires an incident for each violation that pages at once, and none open without a finding.
func (r *receivers) checkIncidents(p *process, incidents []api.Incident) {
	t := r.cell.t
	for _, alert := range r.cell.checker.alerts {
		for _, name := range alert.Rules {
			if rule := rules.Find(name); alert.FirstSnapshot || isOperated(alert.Cluster) || rule.GetPageAfter(rule.Severity) > 0 {
				continue
			}
			require.True(t, slices.ContainsFunc(incidents, func(candidate api.Incident) bool {
				_, firstVersion, _ := action.ParseID(candidate.FirstAlertID)
				_, lastVersion, _ := action.ParseID(candidate.LastAlertID)
				isResponsible := candidate.Rule == name || candidate.Rule == findJoinedRule(&alert, name)
				return candidate.Cluster == alert.Cluster && isResponsible && firstVersion <= alert.Version && alert.Version <= lastVersion
			}), "no incident has %s of %s", name, alert.ID)
		}
	}
	status := p.node.Status()
	newestEpochs := status.IndexNewestEpochs()
	for _, open := range incidents {
		rule := rules.Find(open.Rule)
		isOpenMember := func(member api.Incident) bool { return member.Group == open.ID && member.Resolution == "" }
		if len(open.Clusters) > 0 {
			r.checkGroupOpenings(&open)
			require.Equal(t, open.Resolution == "", slices.ContainsFunc(incidents, isOpenMember), "the group %s must end with its last member", open.ID)
			continue
		}
		if rule == nil || open.Resolution != "" || isOperated(open.Cluster) || p.node.GetCellTime().Sub(open.UpdatedAt) < resolveAfter+time.Second {
			continue
		}
		require.True(t, slices.ContainsFunc(newestEpochs[open.Cluster].Findings, func(count api.FindingCount) bool {
			return slices.Contains(rule.ListFindingRules(), count.Rule)
		}), "%s is open without a finding", open.ID)
	}
}

func TestReceiversAreToGetAllButWhatWasResolvedBeforeThem(t *testing.T) {
	tracker, now := observedTracker{incident.NewTracker(), &receivers{earlierIDs: map[string]bool{}}}, simulated.Epoch
	resolveIncidents := func(name string) {
		now = now.Add(time.Hour)
		require.NoError(t, tracker.ApplyCommand(tracker.NewReviewCommand(incident.Review{CheckedAt: now, Current: []string{name}}), now))
	}
	tracker.ApplyDispute("earlier", api.VersionRange{From: 1, To: 1}, now)
	earlierID := tracker.List(api.IncidentFilter{}, false)[0].ID
	tracker.ApplyDispute("later", api.VersionRange{From: 1, To: 1}, now)
	resolveIncidents("earlier")
	var settings config.Config
	addReceivers(&settings)
	tracker.ApplyConfig(&settings, now)
	resolveIncidents("later")
	tracker.ApplyConfig(&settings, now)
	require.Equal(t, map[string]bool{earlierID: true}, tracker.receivers.earlierIDs)
	require.EqualValues(t, 2, tracker.GetProgress(&settings.ListEndpoints()[0]).PendingCount)
}

func TestPlannedStopsOfTheLeaderRepeatNoNotification(t *testing.T) {
	replicatest.RunSeeds(t, 4, func(t *testing.T, seed uint64) {
		world := simulated.NewWorld(seed)
		c := startCell(t, world, 3, drawOptions(world.NewRandom()))
		c.receivers.failureRate = 0
		world.RunFor(warmUpPeriod)
		c.operator.isRunning = true
		c.operator.applyConfig()
		for range 3 {
			world.RunFor(3 * time.Second)
			c.waitForStatus(time.Minute, "ready", func(status api.Status) bool { return status.Ready && status.ControlLeader != "" })
			leader := c.processes[c.GetMembers()[0]].node.Status().ControlLeader
			isDrained := false
			c.processes[leader].paging.Drain(func() { isDrained = true })
			require.True(t, world.RunUntil(5*time.Second, func() bool { return isDrained }))
			c.StopNode(leader)
			world.RunFor(2 * time.Second)
			c.StartNode(leader)
		}
		c.requireCompletion()
		require.NotEmpty(t, c.receivers.pages)
		for id, count := range c.receivers.messageCounts {
			require.Equal(t, 1, count, id)
		}
	})
}
