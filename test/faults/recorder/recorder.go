// Package recorder loads a cell with a simulated fleet, and records what its clients send and get back.
//
// It needs only the URLs of an empty cell, and knows nothing of the faults that others inject. Call Start, then
// Finish exactly once, and pass the result to history.Check.
package recorder

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
	"github.com/to-harbor/plimsoll/test/faults/history"
)

// Options configures a Recorder.
type Options struct {
	// Client configures the Go client that sends the actions. The recorder observes each of its Servers.
	Client client.Options
	Fleet  simulator.Config
	// WebhookAddress, if set, is a local HOST:PORT that the nodes can reach. The recorder then replaces the
	// configuration of the cell, so that it pushes every alert and incident there.
	WebhookAddress string
	// HasOperator, which needs WebhookAddress, adds history.BreachCluster and a writer of the configuration. It reads
	// the configuration, incidents and findings from every node, and lets incidents resolve after resolveAfter.
	HasOperator bool
}

const resolveAfter = "2s"

// Recorder runs one source for each cluster and one observer for each node.
type Recorder struct {
	start   time.Time
	client  *client.Client
	sources []*Source
	// observers is keyed by URL.
	observers      map[string]*observer
	failoverFeed   feed
	webhook        webhookReceiver
	finalIncidents *history.IncidentList
	// settings is the configuration that the recorder gave the cell. breaches is nil without an operator.
	settings     map[string]any
	configWrites []history.ConfigWrite
	breaches     *breachGenerator
	cancel       context.CancelFunc
	goroutines   sync.WaitGroup
}

// NewFleetConfig returns the fleet of preset at scale. Its bugs are frequent enough to give over 1,000 alerts in
// 10 s at the reference rate, so that the p99 around a fault is meaningful.
func NewFleetConfig(preset simulator.Preset, scale float64) (simulator.Config, error) {
	config, err := simulator.NewConfig(preset)
	config.Scale, config.Bugs = scale, simulator.NewBugRates(0.0004)
	return config, err
}

// Start begins to observe the nodes and to send the fleet's initial state. SetRate starts the steady load.
func Start(ctx context.Context, options Options) (*Recorder, error) {
	if options.HasOperator && options.WebhookAddress == "" {
		return nil, errors.New("an operator needs a webhook address")
	}
	fleet, err := simulator.NewFleet(options.Fleet)
	if err != nil {
		return nil, err
	}
	r := &Recorder{start: time.Now(), observers: map[string]*observer{}}
	if r.client, err = client.New(options.Client); err != nil {
		return nil, err
	}
	ctx, r.cancel = context.WithCancel(ctx)
	if options.WebhookAddress != "" {
		if err := r.configureCell(ctx, options); err != nil {
			r.cancel()
			return nil, fmt.Errorf("start the webhook receiver: %w", err)
		}
	}
	for _, cluster := range fleet.Clusters {
		r.sources = append(r.sources, newSource(r, cluster.Name, cluster, cluster.Weight, cluster.DeriveSeed()))
	}
	if options.HasOperator {
		r.breaches = &breachGenerator{}
		r.sources = append(r.sources, newSource(r, history.BreachCluster, r.breaches, 0, options.Fleet.Seed))
	}
	for _, source := range r.sources {
		r.goroutines.Go(func() { source.sendActions(ctx) })
	}
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: options.Client.TLS, MaxIdleConnsPerHost: 16}}
	for _, url := range options.Client.Servers {
		node := &observer{recorder: r, httpClient: httpClient, url: url, token: options.Client.Token}
		r.observers[url] = node
		r.goroutines.Go(func() { repeatCall(ctx, statusInterval, node.recordStatus) })
		r.goroutines.Go(func() { repeatCall(ctx, probeInterval, node.recordProbe) })
		r.goroutines.Go(func() { repeatCall(ctx, reconnectInterval, node.followAlerts) })
		r.goroutines.Go(func() { repeatCall(ctx, listInterval, node.recordNewestAlert) })
		if options.HasOperator {
			r.goroutines.Go(func() { repeatCall(ctx, probeInterval, node.recordConfig) })
			r.goroutines.Go(func() { repeatCall(ctx, listInterval, node.recordIncidents) })
			r.goroutines.Go(func() { repeatCall(ctx, listInterval, node.recordFindings) })
		}
	}
	if options.HasOperator {
		r.goroutines.Go(func() { repeatCall(ctx, configWriteInterval, r.writeConfig) })
	}
	r.goroutines.Go(func() { repeatCall(ctx, reconnectInterval, r.followWithFailover) })
	return r, nil
}

func (r *Recorder) configureCell(ctx context.Context, options Options) error {
	r.webhook.start = r.start
	receivers, err := r.webhook.startServing(ctx, options.WebhookAddress)
	if err != nil {
		return err
	}
	r.settings = map[string]any{"receivers": receivers}
	if options.HasOperator {
		r.settings["incidents"] = map[string]string{"resolve_after": resolveAfter}
	}
	revision, err := r.client.GetConfigRevision(ctx)
	// Release 0.1.0 has no revisions.
	if client.GetStatusCode(err) == http.StatusNotFound {
		return r.client.Call(ctx, http.MethodPut, "/v1/config", r.settings, nil)
	}
	if err != nil {
		return err
	}
	return r.client.ApplyConfig(ctx, r.settings, client.ConfigChange{ExpectedRevision: revision})
}

// Now returns the current offset in the history.
func (r *Recorder) Now() time.Duration { return time.Since(r.start) }

// Sources returns the source of each cluster, busiest first.
func (r *Recorder) Sources() []*Source { return r.sources }

// SetRate sets the open-loop load of the fleet. An action that is already due stays due.
func (r *Recorder) SetRate(actionsPerSecond float64) {
	for _, source := range r.sources {
		if source.name == history.BreachCluster {
			source.setRate(min(actionsPerSecond, breachActionRate))
		} else {
			source.setRate(actionsPerSecond * source.weight)
		}
	}
}

// AddBacklog makes the sources send at least actionCount further actions, as fast as the cell accepts them.
func (r *Recorder) AddBacklog(actionCount int) {
	for _, source := range r.sources {
		source.addBacklog(int(float64(actionCount)*source.weight) + 1)
	}
}

// SetSilent stops or resumes the heartbeats of every source.
func (r *Recorder) SetSilent(isSilent bool) {
	for _, source := range r.sources {
		source.updateState(func() { source.isSilent = isSilent })
	}
}

// GetLastVersions returns the version of each cluster's newest action.
func (r *Recorder) GetLastVersions() map[string]int64 {
	versions := map[string]int64{}
	for _, source := range r.sources {
		versions[source.Name()] = source.getProgress().lastVersion
	}
	return versions
}

// CountActions returns the number of actions that the sources have committed.
func (r *Recorder) CountActions() int {
	actionCount := 0
	for _, source := range r.sources {
		actionCount += source.getProgress().actionCount
	}
	return actionCount
}

// WaitUntilSent waits until the initial state and every backlog are sent, and no source is behind its schedule.
func (r *Recorder) WaitUntilSent(ctx context.Context) error {
	return r.waitForSources(ctx, "has a backlog", func(progress sourceProgress) bool { return !progress.hasBacklog })
}

func (r *Recorder) waitForSources(ctx context.Context, failure string, isDone func(sourceProgress) bool) error {
	return retryCall(ctx, func() error {
		for _, source := range r.sources {
			if progress := source.getProgress(); !isDone(progress) {
				return fmt.Errorf("source %s %s: %+v", source.Name(), failure, progress)
			}
		}
		return nil
	})
}

// WaitUntilCurrent waits until each node of urls calls every cluster current, has checked all actions so far, and
// has delivered all alerts so far in its live feed.
func (r *Recorder) WaitUntilCurrent(ctx context.Context, urls ...string) error {
	versions, alertCount := r.GetLastVersions(), int(r.failoverFeed.getLastSeq())
	for _, url := range urls {
		if err := r.observers[url].feed.waitForAlerts(ctx, "the feed of "+url, alertCount); err != nil {
			return err
		}
		if err := retryCall(ctx, func() error { return r.observers[url].checkCurrent(ctx, versions) }); err != nil {
			return err
		}
	}
	return nil
}

// Finish stops the load, waits for the nodes of memberURLs to check all of it, and reads every verdict and alert
// from each. What the cell has not done when ctx ends is recorded in History.ProgressErrors.
func (r *Recorder) Finish(ctx context.Context, memberURLs []string) *history.History {
	for _, source := range r.sources {
		source.stopCommitting()
	}
	progressErrors := make([]error, len(memberURLs))
	progressErrors = append(progressErrors, r.waitForSources(ctx, "has unacknowledged actions", func(progress sourceProgress) bool {
		return !progress.hasBacklog && progress.unacknowledgedCount == 0
	}))
	violationCount := 0
	for _, source := range r.sources {
		violationCount += source.getProgress().violationCount
	}
	var finalReads sync.WaitGroup
	for index, url := range memberURLs {
		finalReads.Go(func() { progressErrors[index] = r.observers[url].recordFinalState(ctx, violationCount) })
	}
	finalReads.Wait()
	progressErrors = append(progressErrors, r.failoverFeed.waitForAlerts(ctx, "the failover feed", violationCount), r.webhook.waitForAlerts(ctx, violationCount))
	if r.breaches != nil {
		progressErrors = append(progressErrors, r.webhook.waitForBreaches(ctx, r.listBreaches()))
	}
	if r.settings != nil {
		progressErrors = append(progressErrors, r.recordFinalIncidents(ctx))
	}
	r.cancel()
	r.goroutines.Wait()
	r.client.Close()
	return r.buildHistory(progressErrors)
}

func (r *Recorder) buildHistory(progressErrors []error) *history.History {
	result := &history.History{
		Start: r.start, Clusters: map[string]*history.Cluster{}, Nodes: map[string]*history.Node{},
		FailoverAlerts: r.failoverFeed.alerts, PushCounts: r.webhook.getPushCounts(), PageTimes: r.webhook.getPageTimes(),
		Pages: r.webhook.listPages(), FinalIncidents: r.finalIncidents, Breaches: r.listBreaches(), ConfigWrites: r.configWrites,
	}
	for _, source := range r.sources {
		result.Clusters[source.Name()] = &source.record
	}
	for url, node := range r.observers {
		node.record.FollowedAlerts = node.feed.alerts
		result.Nodes[url] = &node.record
	}
	for _, err := range progressErrors {
		if err != nil {
			result.ProgressErrors = append(result.ProgressErrors, err.Error())
		}
	}
	return result
}

func (r *Recorder) listBreaches() (breaches []history.Breach) {
	if r.breaches != nil {
		r.sources[len(r.sources)-1].updateState(func() { breaches = slices.Clone(r.breaches.breaches) })
	}
	return breaches
}

func (r *Recorder) followWithFailover(ctx context.Context) error {
	return r.client.FollowAlerts(ctx, api.AlertQuery{After: r.failoverFeed.getLastSeq()}, func(alert api.Alert) error {
		return r.failoverFeed.addAlert(alert, r.Now())
	})
}

// repeatCall calls request every interval until ctx ends. It ignores errors: a request may fail during a fault.
func repeatCall(ctx context.Context, interval time.Duration, request func(context.Context) error) {
	for ; ctx.Err() == nil; time.Sleep(interval) {
		_ = request(ctx)
	}
}

// retryCall calls attempt until it succeeds or ctx ends, and returns its last error.
func retryCall(ctx context.Context, attempt func() error) error {
	for ; ; time.Sleep(reconnectInterval) {
		if err := attempt(); err == nil || ctx.Err() != nil {
			return err
		}
	}
}
