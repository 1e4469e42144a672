package proof

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/runtime/schema"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// The reasons for which the proof is not in use.
const (
	reasonInactive      = "inactive"
	reasonServerVersion = "server-version"
	reasonDiscovery     = "discovery"
	reasonSeparateStore = "separate-store"
	reasonViolation     = "violation"
)

// The outcomes of a hole for one kind. After outcomeOverBudget the list may still follow. After outcomeTooLarge and
// outcomeListFailed, the kind waits for its next event or bookmark.
const (
	outcomeListed     = "listed"
	outcomeTooLarge   = "too-large"
	outcomeOverBudget = "over-budget"
	outcomeListFailed = "list-failed"
)

const (
	metricPrefix    = "plimsoll_agent_order_proof_"
	warningInterval = 30 * time.Second
)

var (
	errInactive = errors.New("the agent is not following its cluster")

	fallbackDescription  = prometheus.NewDesc(metricPrefix+"fallback", "1 for the reason why only bookmarks prove the order.", []string{"reason"}, nil)
	watchesDescription   = prometheus.NewDesc(metricPrefix+"watches", "Open watches of kinds that are not followed.", nil, nil)
	unwatchedDescription = prometheus.NewDesc(metricPrefix+"unwatched", "1 for each admitted kind whose writes are holes.", []string{"kind", "reason"}, nil)
	holesDescription     = prometheus.NewDesc(metricPrefix+"holes_total", "Revisions that no watch delivered, for each kind that lagged.", []string{"kind", "outcome"}, nil)
)

type holeKey struct{ kind, outcome string }

// status is what a Prover reports.
type status struct {
	logger      *slog.Logger
	listWarning rate.Sometimes

	mutex sync.Mutex
	// fallbackReason is empty while the proof is in use.
	fallbackReason string
	fallbackCause  error
	watchCount     int
	// unwatched maps a resource to "forbidden" or "failed".
	unwatched  map[schema.GroupResource]string
	holeCounts map[holeKey]int
	// delayTimes has the last time of each outcome that delays the proof.
	delayTimes map[holeKey]time.Time
}

func newStatus(logger *slog.Logger) *status {
	return &status{
		logger: logger, listWarning: rate.Sometimes{Interval: warningInterval}, fallbackReason: reasonInactive, fallbackCause: errInactive,
		unwatched: map[schema.GroupResource]string{}, holeCounts: map[holeKey]int{}, delayTimes: map[holeKey]time.Time{},
	}
}

func (s *status) setFallback(reason string, cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch reason {
	case s.fallbackReason, reasonInactive:
	case "":
		s.logger.Info("proving the order by revisions")
	default:
		s.logger.Warn("proving the order by bookmarks only", "reason", reason, "cause", cause)
	}
	s.fallbackReason, s.fallbackCause = reason, cause
}

func (s *status) isActive() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.fallbackReason == ""
}

func (s *status) countHole(kind *commit.Kind, outcome string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.holeCounts[holeKey{kind.String(), outcome}]++
	if outcome != outcomeListed {
		s.delayTimes[holeKey{kind.String(), outcome}] = time.Now()
	}
}

func (s *status) recordWatchStart(resource schema.GroupResource) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.watchCount++
	delete(s.unwatched, resource)
}

func (s *status) recordWatchEnd(resource schema.GroupResource, wasOpened bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if wasOpened {
		s.watchCount--
	}
	if apierrors.IsForbidden(err) {
		s.unwatched[resource] = "forbidden"
	} else if err != nil {
		s.unwatched[resource] = "failed"
	}
}

// retainUnwatched forgets the resources that are not in admitted.
func (s *status) retainUnwatched(admitted map[schema.GroupResource]string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.unwatched, func(resource schema.GroupResource, _ string) bool { return admitted[resource] == "" })
}

// Describe implements prometheus.Collector.
func (s *status) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{fallbackDescription, watchesDescription, unwatchedDescription, holesDescription} {
		descriptions <- description
	}
}

// Collect implements prometheus.Collector.
func (s *status) Collect(metrics chan<- prometheus.Metric) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.fallbackReason != "" {
		metrics <- prometheus.MustNewConstMetric(fallbackDescription, prometheus.GaugeValue, 1, s.fallbackReason)
	}
	metrics <- prometheus.MustNewConstMetric(watchesDescription, prometheus.GaugeValue, float64(s.watchCount))
	for resource, reason := range s.unwatched {
		metrics <- prometheus.MustNewConstMetric(unwatchedDescription, prometheus.GaugeValue, 1, resource.String(), reason)
	}
	for key, count := range s.holeCounts {
		metrics <- prometheus.MustNewConstMetric(holesDescription, prometheus.CounterValue, float64(count), key.kind, key.outcome)
	}
}

func (s *status) formatFallback() string {
	return fmt.Sprintf("order proof: bookmarks only (%s): %v", s.fallbackReason, s.fallbackCause)
}

// FormatNote implements agent.NoteSource.
func (s *status) FormatNote() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.fallbackReason != "" {
		return s.formatFallback()
	}
	var delays []string
	for key, delayedAt := range s.delayTimes {
		if time.Since(delayedAt) < time.Minute {
			delays = append(delays, fmt.Sprintf("%s (%s)", key.kind, key.outcome))
		}
	}
	if len(delays) == 0 {
		return ""
	}
	slices.Sort(delays)
	return "order proof: in the last minute, holes have waited for " + strings.Join(delays, ", ")
}

// FormatStatus implements agent.Component.
func (s *status) FormatStatus() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	heading := fmt.Sprintf("order proof: revisions, with watches of %d other kinds\n", s.watchCount)
	if s.fallbackReason != "" {
		heading = s.formatFallback() + "\n"
	}
	var lines []string
	for resource, reason := range s.unwatched {
		lines = append(lines, fmt.Sprintf("not watched: %s (%s)\n", resource, reason))
	}
	for key, count := range s.holeCounts {
		lines = append(lines, fmt.Sprintf("holes: %s: %d %s\n", key.kind, count, key.outcome))
	}
	slices.Sort(lines)
	return heading + strings.Join(lines, "")
}
