package agent

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// readinessTimeout is how long an agent stays ready without an answer of the cell, or as the holder of the lease without
// a proof that it is caught up.
const readinessTimeout = 10 * time.Second

// Monitor serves an agent's probes and metrics.
type Monitor struct {
	registry      *prometheus.Registry
	actionCount   prometheus.Counter
	snapshotCount prometheus.Counter
	recordedBytes prometheus.Gauge
	// cellContactTime is when the cell last answered a request for the lease, in Unix nanoseconds.
	cellContactTime atomic.Int64
	// outbox is nil while the agent stands by.
	outbox atomic.Pointer[outbox]
	// isStandbyReady reports that the agent could take over without a loss or a long delay.
	isStandbyReady atomic.Bool
	// coverageGapCount has no label for the reasons: they name namespaces and objects, and the metrics need no token.
	coverageGapCount prometheus.Gauge
	// refusal is nil, or the error with which the cell refuses the next batch.
	refusal atomic.Pointer[string]
	// components is fixed before NewHandler is called.
	components []Component
}

// Component is an optional part of a source that has metrics and a status of its own.
type Component interface {
	prometheus.Collector
	// FormatStatus returns lines of text.
	FormatStatus() string
}

// NoteSource is a Component that has something to say in the cell's status.
type NoteSource interface {
	// FormatNote returns one line, or "" if nothing needs attention.
	FormatNote() string
}

// NewMonitor returns the Monitor of an agent that has not started.
func NewMonitor() *Monitor {
	m := &Monitor{registry: prometheus.NewRegistry()}
	m.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(m.registry)
	m.actionCount = factory.NewCounter(prometheus.CounterOpts{Name: "plimsoll_agent_actions_total", Help: "Actions that the agent has produced, without snapshots."})
	m.snapshotCount = factory.NewCounter(prometheus.CounterOpts{Name: "plimsoll_agent_snapshots_total", Help: "Snapshots that the agent has produced."})
	m.recordedBytes = factory.NewGauge(prometheus.GaugeOpts{Name: "plimsoll_agent_recorded_bytes", Help: "Bytes of commits that are recorded because of an outage of the cell."})
	m.coverageGapCount = factory.NewGauge(prometheus.GaugeOpts{Name: "plimsoll_agent_coverage_gaps", Help: "Things that are not checked. The cell's status names them."})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "plimsoll_agent_cell_contact_timestamp_seconds", Help: "When the cell last answered a request for the lease."},
		func() float64 { return time.Duration(m.cellContactTime.Load()).Seconds() })
	addOutboxGauge := func(name, help string, readValue func(*outbox) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			if active := m.outbox.Load(); active != nil {
				return readValue(active)
			}
			return 0
		})
	}
	addOutboxGauge("plimsoll_agent_active", "1 if the agent holds the lease, 0 if it stands by.", func(*outbox) float64 { return 1 })
	addOutboxGauge("plimsoll_agent_buffered_bytes", "Bytes of actions that wait for the cell.", func(o *outbox) float64 { return float64(o.getQueuedBytes()) })
	addOutboxGauge("plimsoll_agent_delivered_timestamp_seconds", "Every commit before this time is acknowledged.",
		func(o *outbox) float64 {
			return float64(max(0, o.getDeliveredProgress().completeAt.UnixMilli())) / 1000
		})
	return m
}

// AddComponent adds component to /metrics and /status. Call it before NewHandler.
func (m *Monitor) AddComponent(component Component) {
	m.registry.MustRegister(component)
	m.components = append(m.components, component)
}

// NewHandler returns the handler of /healthz, /readyz, /status and /metrics.
func (m *Monitor) NewHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /status", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		fmt.Fprintln(w, "holds the lease:", m.outbox.Load() != nil)
		for _, component := range m.components {
			fmt.Fprint(w, component.FormatStatus())
		}
	})
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		switch active := m.outbox.Load(); {
		case m.getCellSilence() > readinessTimeout:
			http.Error(w, "the cell does not answer requests for the lease", http.StatusServiceUnavailable)
		case active != nil && time.Since(active.getDeliveredProgress().completeAt) > readinessTimeout:
			http.Error(w, "the agent is behind its cluster", http.StatusServiceUnavailable)
		case active == nil && !m.isStandbyReady.Load():
			http.Error(w, "the standby has not caught up with the holder of the lease", http.StatusServiceUnavailable)
		default:
			fmt.Fprintln(w, "ok")
		}
	})
	return mux
}

// getCellSilence returns the time since the cell last answered a request for the lease.
func (m *Monitor) getCellSilence() time.Duration {
	return time.Since(time.Unix(0, m.cellContactTime.Load()))
}

// formatNote returns the api.Lease.Note of the agent.
func (m *Monitor) formatNote() string {
	var notes []string
	if refusal := m.refusal.Load(); refusal != nil {
		notes = append(notes, *refusal)
	}
	for _, component := range m.components {
		if source, hasNote := component.(NoteSource); hasNote {
			notes = append(notes, source.FormatNote())
		}
	}
	note := strings.Join(slices.DeleteFunc(notes, func(note string) bool { return note == "" }), "; ")
	return strings.ToValidUTF8(note[:min(len(note), api.MaxLeaseFieldBytes)], "")
}

func (m *Monitor) setCoverage(gaps []action.CoverageGap) { m.coverageGapCount.Set(float64(len(gaps))) }
