package node

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// latencyBuckets includes the 50 ms target and the 3 s promise.
var latencyBuckets = []float64{.002, .005, .01, .02, .035, .05, .1, .15, .25, .5, 1, 1.5, 3, 10, 60}

// Collector returns the node's metrics. docs/reference/metrics.md lists them.
func (n *Node) Collector() prometheus.Collector { return n.metrics.registry }

// AdjustStatusMetrics makes the metrics show the status as the API does, which knows of moves. It must precede the first scrape.
func (n *Node) AdjustStatusMetrics(adjustStatus func(api.Status) api.Status) {
	n.metrics.getStatus = func() api.Status { return adjustStatus(n.Status()) }
}

// metrics counts events. statusCollector reports the current state.
type metrics struct {
	registry  *prometheus.Registry
	getStatus func() api.Status

	acknowledgedActions, digestMismatches, checkpointFailures, checkpointDownloads prometheus.Counter
	fetchedBytes, droppedCopies                                                    prometheus.Counter
	leaderChanges                                                                  prometheus.Counter
	refusedRequests, verdicts, violations                                          *prometheus.CounterVec
	acknowledgementLatency, alertLatency, checkpointDuration                       prometheus.Histogram
	clockOffset                                                                    prometheus.Gauge
}

func newMetrics(getStatus func() api.Status) (created *metrics) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(statusCollector(func() api.Status { return created.getStatus() }))
	factory := promauto.With(registry)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	newCounters := func(name, help, label string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	}
	newHistogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: latencyBuckets})
	}
	return &metrics{
		getStatus:              getStatus,
		registry:               registry,
		acknowledgedActions:    newCounter("plimsoll_acknowledged_actions_total", "Actions and heartbeats that this node acknowledged."),
		digestMismatches:       newCounter("plimsoll_digest_mismatches_total", "Times that a cluster's local result differed from the published result."),
		checkpointFailures:     newCounter("plimsoll_checkpoint_failures_total", "Checkpoints that could not be written."),
		checkpointDownloads:    newCounter("plimsoll_checkpoint_downloads_total", "Checkpoints that were copied from a peer."),
		fetchedBytes:           newCounter("plimsoll_history_fetched_bytes_total", "Older verdicts, alerts and digests that were fetched from peers."),
		droppedCopies:          newCounter("plimsoll_dropped_copies_total", "Batches of one cluster that this node, as the leader, kept out of a log because they equal an earlier one."),
		leaderChanges:          newCounter("plimsoll_leader_changes_total", "Terms of the control log in which this node has known a leader."),
		refusedRequests:        newCounters("plimsoll_refused_requests_total", "Requests with actions that were not acknowledged.", "reason"),
		verdicts:               newCounters("plimsoll_verdicts_total", "Verdicts that this node published after it had caught up.", "verdict"),
		violations:             newCounters("plimsoll_violations_total", "Broken rules in those verdicts.", "rule"),
		acknowledgementLatency: newHistogram("plimsoll_acknowledgement_latency_seconds", "Time from a parsed request to its acknowledgement."),
		alertLatency:           newHistogram("plimsoll_alert_latency_seconds", "Time from an action's stated commit time to its alert on this node."),
		clockOffset:            factory.NewGauge(prometheus.GaugeOpts{Name: "plimsoll_clock_offset_seconds", Help: "How far this node's clock is ahead of the cell's."}),
		checkpointDuration:     newHistogram("plimsoll_checkpoint_duration_seconds", "Time to write a checkpoint."),
	}
}

func (m *metrics) observeSubmit(actionCount int, latency time.Duration, err error) {
	switch {
	case err == nil:
		m.acknowledgedActions.Add(float64(actionCount))
		m.acknowledgementLatency.Observe(latency.Seconds())
	case errors.Is(err, ErrOverloaded):
		m.refusedRequests.WithLabelValues("overloaded").Inc()
	default:
		m.refusedRequests.WithLabelValues("unavailable").Inc()
	}
}

func (m *metrics) observeResults(results []*cluster.Result, now time.Time) {
	var safeCount, violationCount, uncheckedCount int
	for _, result := range results {
		for index := range result.Outcome.Epochs {
			outcome := &result.Outcome.Epochs[index]
			safeCount += max(0, len(outcome.Evaluated)-len(outcome.Alerts))
			violationCount += len(outcome.Alerts)
			uncheckedCount += len(outcome.Unchecked)
			m.observeAlerts(outcome.Alerts, now)
		}
	}
	m.verdicts.WithLabelValues(string(api.OutcomeSafe)).Add(float64(safeCount))
	m.verdicts.WithLabelValues(string(api.OutcomeViolation)).Add(float64(violationCount))
	m.verdicts.WithLabelValues(string(api.OutcomeUnchecked)).Add(float64(uncheckedCount))
}

func (m *metrics) observeAlerts(alerts []api.Alert, now time.Time) {
	for index := range alerts {
		alert := &alerts[index]
		for _, rule := range alert.Rules {
			m.violations.WithLabelValues(string(rule)).Inc()
		}
		if !alert.Time.IsZero() {
			m.alertLatency.Observe(max(0, now.Sub(alert.Time).Seconds()))
		}
	}
}
