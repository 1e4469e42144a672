package history

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// The error of Check wraps one of these for each promise that the history breaks.
var (
	ErrVerdictCount = errors.New("promise 1 (exactly one verdict) is broken")
	ErrWrongVerdict = errors.New("promise 2 (version order) is broken")
	ErrLatency      = errors.New("promise 3 (alert latency) is broken")
	ErrFalseStatus  = errors.New("promise 4 (unchecked, never all-clear) is broken")
	ErrAlertFeed    = errors.New("promise 5 (durable alerts, never repeated) is broken")
	ErrPage         = errors.New("a breach did not page exactly once, or resolved without evidence")
	ErrStaleRead    = errors.New("a stale or short list looked complete")
	ErrConfig       = errors.New("a write of the configuration was lost or applied late")
	ErrNoProgress   = errors.New("the cell made no progress after the faults ended")
)

const maxErrorsPerPromise = 5

// Expectations is what the faults of a run imply, beyond the promises that always hold.
type Expectations struct {
	LatencyLimits    []LatencyLimit
	UncheckedPeriods []UncheckedPeriod
	// PagedPeriods lists the periods in which a node must report to the webhook that it has no quorum.
	PagedPeriods []Interval
	// UpgradeStart is when the first node of this build started in a cell of release 0.1.0, whose status listed a cluster
	// only from its first result on. It is 0 without an upgrade.
	UpgradeStart time.Duration
	// UpgradeEnd is when the last node of release 0.1.0 stopped, whose lists could be stale. It is 0 without an upgrade.
	UpgradeEnd time.Duration
	// HasRestore allows the keys under which a cell that was restored from a backup announces its open incidents again.
	HasRestore bool
}

// Check returns nil if h keeps every promise and meets expectations.
func Check(h *History, expectations Expectations) error {
	c := &checker{History: h, errorCounts: map[error]int{}}
	for _, message := range h.ProgressErrors {
		c.reportError(ErrNoProgress, "%s", message)
	}
	digests := map[uint64]uint64{}
	for _, name := range slices.Sorted(maps.Keys(h.Nodes)) {
		node := h.Nodes[name]
		c.checkStatuses(name, node.Statuses, expectations.UpgradeStart)
		c.checkProbes(name, node.Probes)
		c.checkFeed("live feed of "+name, node.FollowedAlerts, digests)
		if node.Final != nil {
			c.checkFeed("final feed of "+name, node.Final.Alerts, digests)
			c.checkFinalState(name, node)
		}
	}
	c.checkFeed("failover feed", h.FailoverAlerts, digests)
	if h.PushCounts != nil {
		c.checkPushes()
	}
	c.checkIncidentPages(expectations.HasRestore)
	c.checkLists(expectations.UpgradeEnd)
	c.checkConfigReads()
	for _, period := range expectations.UncheckedPeriods {
		c.checkUncheckedPeriod(period)
	}
	c.checkPages()
	for _, period := range expectations.PagedPeriods {
		c.checkPagedPeriod(period)
	}
	for _, limit := range expectations.LatencyLimits {
		c.checkLatency(limit)
	}
	for promise, count := range c.errorCounts {
		if count > maxErrorsPerPromise {
			c.errors = append(c.errors, fmt.Errorf("%w: %d more cases", promise, count-maxErrorsPerPromise))
		}
	}
	return errors.Join(c.errors...)
}

type checker struct {
	*History
	errors      []error
	errorCounts map[error]int
}

func (c *checker) reportError(promise error, format string, arguments ...any) {
	c.errorCounts[promise]++
	if c.errorCounts[promise] <= maxErrorsPerPromise {
		c.errors = append(c.errors, fmt.Errorf("%w: %s", promise, fmt.Sprintf(format, arguments...)))
	}
}

func (c *checker) checkFinalState(name string, node *Node) {
	violationCount := 0
	for clusterName, cluster := range c.Clusters {
		c.compareVerdicts("final read of "+name, clusterName, cluster.Expected, node.Final.Verdicts[clusterName], true)
		violationCount += len(cluster.DueTimes)
	}
	// checkFeed has shown that every alert is a distinct violation, so equal counts mean that none is missing.
	if len(node.FollowedAlerts) != violationCount || len(node.Final.Alerts) != violationCount {
		c.reportError(ErrAlertFeed, "%s has %d alerts in its live feed and %d in its final feed, expected %d",
			name, len(node.FollowedAlerts), len(node.Final.Alerts), violationCount)
	}
}

// checkPushes allows a push to repeat, but only under the same key.
func (c *checker) checkPushes() {
	unmatched := maps.Clone(c.PushCounts)
	for name, cluster := range c.Clusters {
		for version := range cluster.DueTimes {
			key := fmt.Sprintf("%s:%d:raised", name, version)
			if unmatched[key] == 0 {
				c.reportError(ErrAlertFeed, "the webhook never received %s", key)
			}
			delete(unmatched, key)
		}
	}
	for key := range unmatched {
		c.reportError(ErrAlertFeed, "the webhook received %s, which is no violation", key)
	}
}

// compareVerdicts checks that actual is a part of expected, and all of it if mustBeComplete is set.
func (c *checker) compareVerdicts(origin, cluster string, expected, actual VerdictLog, mustBeComplete bool) {
	remaining := expected.Versions
	skipMissing := func(isMissing func(version int64) bool) {
		for ; len(remaining) > 0 && isMissing(remaining[0]); remaining = remaining[1:] {
			if mustBeComplete {
				c.reportError(ErrVerdictCount, "%s has no verdict for %s:%d", origin, cluster, remaining[0])
			}
		}
	}
	for _, version := range actual.Versions {
		skipMissing(func(expectedVersion int64) bool { return expectedVersion < version })
		if len(remaining) == 0 || remaining[0] != version {
			c.reportError(ErrVerdictCount, "%s has a verdict for %s:%d that is repeated, out of order or of no action", origin, cluster, version)
			continue
		}
		remaining = remaining[1:]
		expectedVerdict, actualVerdict := expected.getVerdict(version), actual.getVerdict(version)
		if expectedVerdict.Outcome != actualVerdict.Outcome || !slices.Equal(expectedVerdict.Rules, actualVerdict.Rules) {
			c.reportError(ErrWrongVerdict, "%s has %v for %s:%d, expected %v", origin, actualVerdict, cluster, version, expectedVerdict)
		}
	}
	skipMissing(func(int64) bool { return true })
}

// checkFeed checks one feed. digests maps each seq to the digest of the first feed that had it.
func (c *checker) checkFeed(origin string, alerts []Alert, digests map[uint64]uint64) {
	type actionID struct {
		cluster string
		version int64
	}
	seqs := map[actionID]uint64{}
	previousSeq := uint64(0)
	for _, alert := range alerts {
		if alert.Seq != previousSeq+1 {
			c.reportError(ErrAlertFeed, "%s has seq %d after seq %d", origin, alert.Seq, previousSeq)
		}
		previousSeq = alert.Seq

		id := actionID{alert.Cluster, alert.Version}
		if earlierSeq, isRepeated := seqs[id]; isRepeated {
			c.reportError(ErrAlertFeed, "%s has %s:%d at seq %d and at seq %d", origin, alert.Cluster, alert.Version, earlierSeq, alert.Seq)
		}
		seqs[id] = alert.Seq

		if digest, isKnown := digests[alert.Seq]; !isKnown {
			digests[alert.Seq] = alert.Digest
		} else if digest != alert.Digest {
			c.reportError(ErrAlertFeed, "%s differs from another feed at seq %d (%s:%d)", origin, alert.Seq, alert.Cluster, alert.Version)
		}

		var expected Verdict
		if cluster := c.Clusters[alert.Cluster]; cluster != nil {
			expected = cluster.Expected.getVerdict(alert.Version)
		}
		if expected.Rules == nil || !slices.Equal(expected.Rules, alert.Rules) {
			c.reportError(ErrWrongVerdict, "%s alerts %v for %s:%d, expected %v", origin, alert.Rules, alert.Cluster, alert.Version, expected)
		}
	}
}
