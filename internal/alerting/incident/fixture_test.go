package incident_test

import (
	"context"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

const (
	criticalRule = api.RuleNodeOvercommit
	warningRule  = api.RuleQuotaExceeded
)

// cell is a control log with the cluster eu-1. It applies every command twice, as a log with retries may.
type cell struct {
	t         *testing.T
	tracker   *incident.Tracker
	settings  config.Config
	ownership cluster.Ownership
	epoch     string
	now       time.Time
	version   int64
	seq       uint64
}

func newWebhook(name string) config.Receiver {
	return config.Receiver{Name: name, Webhook: &config.Webhook{URL: "http://" + name}}
}

func newAlertmanager(name, cellLabel string, urls ...string) config.Receiver {
	return config.Receiver{Name: name, Alertmanager: &config.Alertmanager{URLs: urls, Labels: map[string]string{"cell": cellLabel}}}
}

func newCell(t *testing.T) *cell {
	c := &cell{t: t, tracker: incident.NewTracker(), epoch: "eu-1", now: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)}
	c.setReceivers(newWebhook("pager"))
	return c
}

func (c *cell) applyConfig() { c.tracker.ApplyConfig(new(c.settings), c.now) }

func (c *cell) setReceivers(receivers ...config.Receiver) {
	c.settings.Receivers = receivers
	c.applyConfig()
}

func (c *cell) Propose(_ context.Context, _ string, payload []byte) error {
	err := c.tracker.ApplyCommand(payload, c.now)
	_ = c.tracker.ApplyCommand(payload, c.now)
	c.tracker.RequireExactSchedule(c.t)
	return err
}

func (c *cell) applyEpoch(epoch cluster.EpochOutcome) {
	epoch.Cluster = c.epoch
	outcome := cluster.Outcome{Epochs: []cluster.EpochOutcome{epoch}, State: cluster.State{Ownership: c.ownership}}
	name, _ := action.SplitEpoch(c.epoch)
	c.tracker.ApplyResult(&cluster.Result{Name: name, Outcome: outcome}, c.now)
	c.tracker.RequireExactSchedule(c.t)
}

// applyAction applies the result of the next version.
func (c *cell) applyAction(documents cluster.Documents) {
	c.version++
	for index := range documents.Alerts {
		c.seq++
		alert := &documents.Alerts[index]
		alert.Seq, alert.RaisedAt = c.seq, c.now
		alert.ID, alert.Cluster, alert.Version = action.FormatID(c.epoch, c.version), c.epoch, c.version
	}
	for index := range documents.Activations {
		documents.Activations[index].Version = c.version
	}
	for index := range documents.Cleared {
		documents.Cleared[index].Version = c.version
	}
	c.applyEpoch(cluster.EpochOutcome{Evaluated: []int64{c.version}, Documents: documents, State: cluster.ChainState{End: c.version}})
}

func (c *cell) applyLifecycle(kind cluster.LifecycleKind, generation uint64) {
	change := cluster.Lifecycle{Kind: kind, Name: "eu-1", Generation: generation}
	require.True(c.t, c.ownership.Apply(change))
	c.tracker.ApplyResult(&cluster.Result{Name: "eu-1", Outcome: cluster.Outcome{Lifecycle: &change, State: cluster.State{Ownership: c.ownership}}}, c.now)
}

// newEvidence returns a lasting condition of the counter cpu of name, which is a node or, for warningRule, a tenant.
func newEvidence(rule api.Rule, name string, tenants ...string) api.Evidence {
	subject := api.Subject{Node: name, Counter: "cpu"}
	if rule == warningRule {
		subject = api.Subject{Tenant: name, Counter: "cpu"}
	}
	return api.Evidence{Rule: rule, Subject: subject, Condition: rules.NewConditionKey(rule, subject), Summary: name + " is over", Tenants: tenants}
}

func newAlert(actor string, evidence ...api.Evidence) api.Alert {
	return api.Alert{Actor: actor, Rules: []api.Rule{evidence[0].Rule}, Evidence: evidence}
}

func (c *cell) raise(alert api.Alert) { c.applyAction(cluster.Documents{Alerts: []api.Alert{alert}}) }

// breach raises a critical alert on a node.
func (c *cell) breach(node string, tenants ...string) {
	c.raise(newAlert("scheduler", newEvidence(criticalRule, node, tenants...)))
}

func (c *cell) activate(cause ledger.Cause, evidence ...api.Evidence) {
	c.applyAction(cluster.Documents{Activations: []ledger.Activation{{Cause: cause, Evidence: evidence}}})
}

func (c *cell) clear(rule api.Rule, names ...string) {
	var cleared []ledger.Cleared
	for _, name := range names {
		cleared = append(cleared, ledger.Cleared{Key: newEvidence(rule, name).Condition})
	}
	c.applyAction(cluster.Documents{Cleared: cleared})
}

func (c *cell) applyReview(review incident.Review) {
	review.CheckedAt = c.now
	dueNames, scheduled := c.tracker.ListDueClusters(c.now), review
	scheduled.Current = slices.DeleteFunc(slices.Clone(review.Current), func(name string) bool { return !slices.Contains(dueNames, name) })
	require.Equal(c.t, c.tracker.NewReviewCommand(review), c.tracker.NewReviewCommand(scheduled), "a cluster is due before its deadline")
	if payload := c.tracker.NewReviewCommand(review); payload != nil {
		require.NoError(c.t, c.Propose(c.t.Context(), "", payload))
	}
	require.Nil(c.t, c.tracker.NewReviewCommand(review), "a review is still due after it has applied")
}

// reviewAfter advances the clock, passes the state through a checkpoint, and says that the cluster is current.
func (c *cell) reviewAfter(delay time.Duration) []api.Incident {
	c.now = c.now.Add(delay)
	require.NoError(c.t, c.tracker.Restore(c.tracker.Freeze()()))
	c.applyReview(incident.Review{Current: []string{"eu-1"}})
	return c.listOpen()
}

func (c *cell) listOpen() []api.Incident { return c.tracker.List(api.IncidentFilter{}, false) }

func (c *cell) findEndpoint(name string) *config.Endpoint {
	for _, endpoint := range c.settings.ListEndpoints() {
		if endpoint.Name == name {
			return &endpoint
		}
	}
	c.t.Fatalf("no receiver is named %s", name)
	return nil
}

func (c *cell) listSendable(name string) []uint64 {
	endpoint := c.findEndpoint(name)
	span := incident.Span{Last: c.tracker.GetProgress(endpoint).LastDeliverable}
	return c.tracker.ListSendable(endpoint, span, math.MaxInt, func(uint64) bool { return false })
}

func (c *cell) commitProgress(name string, report incident.ProgressReport) {
	endpoint := c.findEndpoint(name)
	report.EndpointKey, report.CursorID = endpoint.Key, c.tracker.GetProgress(endpoint).CursorID
	require.NoError(c.t, c.Propose(c.t.Context(), "", report.NewCommand()))
}

// deliver accepts all that a receiver can be sent, and returns it as "KEY" or "KEY RESOLUTION" without "eu-1:".
func (c *cell) deliver(name string) (delivered []string) {
	for positions := c.listSendable(name); len(positions) > 0; positions = c.listSendable(name) {
		for _, event := range c.tracker.ListEvents(c.findEndpoint(name), positions) {
			key := strings.NewReplacer("eu-1:", "", ":"+string(criticalRule), "").Replace(event.Key)
			delivered = append(delivered, strings.TrimSpace(key+" "+string(event.Incident.Resolution)))
		}
		c.commitProgress(name, incident.ProgressReport{Accepted: positions})
	}
	return delivered
}

// requirePages requires what the receiver "pager" gets next.
func (c *cell) requirePages(expected ...string) {
	c.t.Helper()
	require.Equal(c.t, expected, c.deliver("pager"))
	require.Zero(c.t, c.tracker.GetProgress(c.findEndpoint("pager")).PendingCount)
}
