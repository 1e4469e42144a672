package backfill

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/to-harbor/plimsoll/internal/base/condition"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

var remainingDescription = prometheus.NewDesc("plimsoll_agent_backfill_remaining_revisions", "Revisions that the backfill of a kind has not delivered yet.", []string{"kind"}, nil)

// registry holds the running jobs, which share their events, and reports their progress.
type registry struct {
	requestCount *prometheus.CounterVec
	mutex        sync.Mutex
	changed      *sync.Cond
	jobs         []*job
}

func newRegistry() *registry {
	r := &registry{requestCount: prometheus.NewCounterVec(
		prometheus.CounterOpts{Name: "plimsoll_agent_backfill_requests_total", Help: "Lists, counts and reads by name that backfills have made."}, []string{"type"})}
	r.changed = sync.NewCond(&r.mutex)
	return r
}

func (r *registry) addJob(j *job) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	j.leaseWrites = r.findLeaseWrites(j.Receiver)
	r.jobs = append(r.jobs, j)
}

func (r *registry) removeJob(j *job) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.jobs = slices.DeleteFunc(r.jobs, func(other *job) bool { return other == j })
	r.changed.Broadcast()
}

func (r *registry) setTracedWindow(j *job, w *window) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	j.tracedWindow = w
	r.changed.Broadcast()
}

// waitUntilTraced returns the revision up to which every job for receiver has traced its windows, once that is at least revision.
// No commit can be released before that anyway. The job that is furthest behind never waits, so there is no deadlock.
func (r *registry) waitUntilTraced(ctx context.Context, receiver commit.Receiver, revision int64) (tracedRevision int64, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	err = condition.WaitUntil(ctx, r.changed, func() bool {
		tracedRevision = math.MaxInt64
		for _, j := range r.jobs {
			switch {
			case j.Receiver != receiver:
			case j.tracedWindow == nil:
				tracedRevision = min(tracedRevision, j.startRevision)
			case j.tracedWindow.end.revision < j.EndRevision:
				tracedRevision = min(tracedRevision, j.tracedWindow.end.revision)
			}
		}
		return tracedRevision >= revision
	})
	return tracedRevision, err
}

// hasEvent reports whether a job for receiver has derived an event of revision. Those of earlier windows are in the receiver.
func (r *registry) hasEvent(receiver commit.Receiver, revision int64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.jobs, func(j *job) bool {
		if j.Receiver != receiver || j.tracedWindow == nil {
			return false
		}
		_, found := j.tracedWindow.getEvent(revision)
		return found
	})
}

// progress is the state of one job.
type progress struct {
	kind                       string
	remainingCount, totalCount int64
}

// listProgress returns the job with the most remaining revisions first.
func (r *registry) listProgress() (result []progress) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, j := range r.jobs {
		result = append(result, progress{j.Kind.String(), max(0, j.EndRevision-j.Receiver.GetWatermark(j.Kind)), j.EndRevision - j.startRevision})
	}
	slices.SortFunc(result, func(a, b progress) int {
		return cmp.Or(cmp.Compare(b.remainingCount, a.remainingCount), cmp.Compare(a.kind, b.kind))
	})
	return result
}

func (p progress) String() string {
	return fmt.Sprintf("backfill: %d of %d revisions of %s remain", p.remainingCount, p.totalCount, p.kind)
}

// FormatNote implements agent.NoteSource.
func (r *registry) FormatNote() string {
	if jobs := r.listProgress(); len(jobs) > 0 {
		return jobs[0].String()
	}
	return ""
}

// FormatStatus implements agent.Component.
func (r *registry) FormatStatus() (lines string) {
	for _, p := range r.listProgress() {
		lines += p.String() + "\n"
	}
	return lines
}

// Describe implements prometheus.Collector.
func (r *registry) Describe(descriptions chan<- *prometheus.Desc) {
	r.requestCount.Describe(descriptions)
	descriptions <- remainingDescription
}

// Collect implements prometheus.Collector.
func (r *registry) Collect(metrics chan<- prometheus.Metric) {
	r.requestCount.Collect(metrics)
	remainingCounts := map[string]int64{}
	for _, p := range r.listProgress() {
		remainingCounts[p.kind] += p.remainingCount
	}
	for kind, count := range remainingCounts {
		metrics <- prometheus.MustNewConstMetric(remainingDescription, prometheus.GaugeValue, float64(count), kind)
	}
}
