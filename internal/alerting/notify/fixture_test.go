package notify

import (
	"cmp"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

const commitDelay = 2 * time.Millisecond

// fixture is a cell of the nodes n0 and n1, and its receivers, in virtual time. n0 leads at first.
type fixture struct {
	t               *testing.T
	world           *simulated.World
	nodes           []*testNode
	settings        *config.Config
	awaitsDirectory bool
	cellName        string
	cellID          uint64
	leader          int
	featureVersion  uint64
	isBehind        bool
	isRemoved       bool
	hasNoQuorum     bool
	// cannotCommit makes every proposal time out, while reads still prove a quorum.
	cannotCommit bool
	// commitDelay, unless it is 0, replaces the constant.
	commitDelay time.Duration
	waits       []api.Wait
	alerts      []api.Alert
	// expiredSeq is the last alert that retention has removed.
	expiredSeq uint64
	version    int64
	// status, unless it is nil, replaces the default.
	status *api.Status

	// replyDelay is the time that a receiver takes. It acts at once.
	replyDelay time.Duration
	// answer, if it returns a reply, replaces the receiver's.
	answer       func(Request) *Reply
	requestCount int
	accepted     map[string][]Request
}

type testNode struct {
	*fixture
	index    int
	machine  *simulated.Machine
	tracker  *incident.Tracker
	notifier *Notifier
	// egressReply, unless it is nil, is the reply to each request of this node, none of which reaches its receiver.
	egressReply *Reply
	// isCutOff takes the quorum from this node alone.
	isCutOff    bool
	isNonMember bool
}

func newFixture(t *testing.T, receivers ...config.Receiver) *fixture {
	f := &fixture{t: t, world: simulated.NewWorld(1), accepted: map[string][]Request{}, answer: func(Request) *Reply { return nil }}
	for index := range 2 {
		name := "n" + strconv.Itoa(index)
		node := &testNode{fixture: f, index: index, machine: f.world.AddMachine(name), tracker: incident.NewTracker()}
		node.startNotifier()
		f.nodes = append(f.nodes, node)
	}
	f.setReceivers(receivers...)
	return f
}

func (n *testNode) startNotifier() {
	environment := n.machine.Start()
	n.notifier = New(Options{
		NodeName: "n" + strconv.Itoa(n.index), Loop: environment.Loop, Clock: environment.Clock, Cell: n, Tracker: n.tracker,
		Disk: environment.Disk, Transport: n, Logger: slog.New(slog.DiscardHandler),
	})
	environment.Loop.Post(n.notifier.Start)
}

func newWebhookReceiver(host string, mode config.WebhookMode) config.Receiver {
	return config.Receiver{Name: host, Webhook: &config.Webhook{URL: "http://" + host, SigningSecret: "key", Mode: mode}}
}

func newAlertmanagerReceiver(urls ...string) config.Receiver {
	return config.Receiver{Name: "am", Alertmanager: &config.Alertmanager{URLs: urls}}
}

func (f *fixture) setReceivers(receivers ...config.Receiver) {
	f.settings = &config.Config{Receivers: receivers}
	for _, node := range f.nodes {
		node.tracker.ApplyConfig(f.settings, f.GetCellTime())
	}
}

func (f *fixture) Config() *config.Config { return f.settings }
func (f *fixture) GetCellID() uint64      { return f.cellID }
func (f *fixture) GetCellTime() time.Time { return simulated.Epoch.Add(f.world.GetElapsed()) }
func (n *testNode) IsControlLeader() bool { return n.leader == n.index }

func (f *fixture) Status() api.Status {
	if f.status != nil {
		return *f.status
	}
	return api.Status{Cell: f.cellName, AwaitsDirectory: f.awaitsDirectory, Clusters: []api.ClusterStatus{{Cluster: "eu.1", State: api.StateCurrent}, {Cluster: "us.1", State: api.StateUnchecked}}}
}

func (f *fixture) GetHealth() *api.Health {
	health := &api.Health{Waits: f.waits, FeatureVersion: f.featureVersion, Removed: f.isRemoved, ControlLeader: "n" + strconv.Itoa(f.leader)}
	for _, node := range f.nodes {
		if node.isNonMember {
			continue
		}
		health.Members = append(health.Members, api.Member{Name: node.notifier.NodeName, Reachable: node.machine.IsRunning(), Phase: api.PhaseServing, CutOff: node.isCutOff})
	}
	return health
}

func (n *testNode) ControlProofAge() time.Duration {
	if n.hasNoQuorum || n.isBehind || n.isCutOff {
		return time.Hour
	}
	return 0
}

func (f *fixture) HasControlQuorum() bool { return !f.hasNoQuorum }

func (f *fixture) ProposeAsync(_ string, payload []byte, done func(error)) {
	if f.cannotCommit {
		f.world.Schedule(3*time.Second, func() { done(errors.New("timeout")) })
		return
	}
	f.world.Schedule(cmp.Or(f.commitDelay, commitDelay), func() {
		for _, node := range f.nodes {
			require.NoError(f.t, node.tracker.ApplyCommand(payload, f.GetCellTime()))
		}
		done(nil)
	})
}

func (f *fixture) ReadAlerts(after, last uint64) ([]api.Alert, error) {
	return slices.Clone(f.alerts[min(max(after, f.expiredSeq), last):last]), nil
}

func (f *fixture) Send(request Request, done func(Reply)) {
	f.requestCount++
	address, err := url.Parse(request.URL)
	require.NoError(f.t, err)
	reply, delay := f.answer(request), f.replyDelay
	if address.Host == "hung" {
		reply, delay = &Reply{Err: errors.New("timeout")}, requestTimeout
	}
	if reply == nil {
		reply = &Reply{StatusCode: http.StatusNoContent}
	}
	if reply.StatusCode/100 == 2 && request.Body != nil {
		f.accepted[address.Host] = append(f.accepted[address.Host], request)
	}
	f.world.Schedule(delay, func() { done(*reply) })
}

func (n *testNode) Send(request Request, done func(Reply)) {
	switch reply := n.egressReply; {
	case reply == nil:
		n.fixture.Send(request, done)
	case reply.Err != nil:
		n.world.Schedule(acknowledgementTimeout, func() { done(*reply) })
	default:
		n.world.Schedule(0, func() { done(*reply) })
	}
}

// refuse makes every receiver refuse the message id.
func (f *fixture) refuse(id string) {
	f.answer = func(request Request) *Reply {
		if request.MessageID == id {
			return &Reply{StatusCode: http.StatusBadRequest}
		}
		return nil
	}
}

func (f *fixture) applyDocuments(documents cluster.Documents) {
	for _, node := range f.nodes {
		outcome := cluster.Outcome{Epochs: []cluster.EpochOutcome{{Cluster: "eu.1", Documents: documents}}}
		node.tracker.ApplyResult(&cluster.Result{Name: "eu.1", Outcome: outcome}, f.GetCellTime())
	}
}

// raiseAlerts raises count alerts, each of which opens an incident about the condition named after its version.
func (f *fixture) raiseAlerts(count int) {
	for range count {
		f.version++
		name := strconv.FormatInt(f.version, 10)
		f.alerts = append(f.alerts, api.Alert{
			Seq: uint64(len(f.alerts) + 1), ID: action.FormatID("eu.1", f.version), Cluster: "eu.1", Version: f.version, Actor: name,
			Rules: []api.Rule{api.RuleForeignClaim}, RaisedAt: f.GetCellTime(), Tenants: []string{"acme"},
			Evidence: []api.Evidence{{Rule: api.RuleForeignClaim, Subject: api.Subject{Pod: name}, Condition: api.ConditionKey(name)}},
		})
	}
	f.applyDocuments(cluster.Documents{Alerts: f.alerts[len(f.alerts)-count:]})
}

func (f *fixture) review() {
	payload := f.nodes[0].tracker.NewReviewCommand(incident.Review{CheckedAt: f.GetCellTime().Add(time.Hour), Current: []string{"eu.1"}})
	for _, node := range f.nodes {
		require.NoError(f.t, node.tracker.ApplyCommand(payload, f.GetCellTime()))
	}
}

func (f *fixture) recordDataLoss() {
	f.ProposeAsync("", f.nodes[0].tracker.NewDataLossCommand(incident.DataLoss{ID: 1, ResumedAt: f.GetCellTime()}), func(error) {})
}

// resolve resolves the incident of the first alert.
func (f *fixture) resolve() {
	f.applyDocuments(cluster.Documents{Cleared: []ledger.Cleared{{Key: "1"}}})
	f.review()
}

// takeRequests waits for delay and returns what host has accepted since the last call.
func (f *fixture) takeRequests(host string, delay time.Duration) []Request {
	f.world.RunFor(delay)
	defer delete(f.accepted, host)
	return f.accepted[host]
}

func (f *fixture) takeMessageIDs(host string, delay time.Duration) (ids []string) {
	for _, request := range f.takeRequests(host, delay) {
		ids = append(ids, request.MessageID)
	}
	return ids
}

// takeAlerts returns the last posted alert of each alertname.
func (f *fixture) takeAlerts(host string, delay time.Duration) map[string]postableAlert {
	newest := map[string]postableAlert{}
	for _, request := range f.takeRequests(host, delay) {
		var alerts []postableAlert
		require.NoError(f.t, json.Unmarshal(request.Body, &alerts))
		for _, alert := range alerts {
			newest[alert.Labels["alertname"]] = alert
		}
	}
	return newest
}

func (f *fixture) countPending(index int) uint64 {
	return f.nodes[0].tracker.GetProgress(&f.settings.ListEndpoints()[index]).PendingCount
}
