package paging

import (
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/base/platform"
)

const (
	reviewInterval = 250 * time.Millisecond
	// maxReviewedProofAge is above the age at which no cluster is current.
	maxReviewedProofAge = 5 * time.Second
	// After its start, or over maxQuorumInterruption without quorum, a node gives the audit streams auditGracePeriod to report.
	maxQuorumInterruption = 10 * time.Second
	auditGracePeriod      = time.Minute
	// The interval between two reads of every cluster's status grows with their number, within these bounds.
	fullStatusIntervalPerCluster                 = 500 * time.Microsecond
	minFullStatusInterval, maxFullStatusInterval = time.Second, 5 * time.Second
)

// reviewer tells the tracker, through the control log, how far the clusters are checked.
type reviewer struct {
	cell    cell
	tracker *incident.Tracker
	loop    platform.Loop
	clock   platform.Clock
	// uncheckedTimers is kept on followers too, so that an election does not restart the delay.
	uncheckedTimers map[string]uncheckedTimer
	// lastQuorumTime and auditGraceEnd are monotonic times. The second is 0 until the first quorum.
	lastQuorumTime, auditGraceEnd time.Duration
	// nextFullStatusTime is monotonic too.
	nextFullStatusTime time.Duration
}

// uncheckedTimer holds monotonic times. An outage is a period in which the status describes this node rather than the cluster.
type uncheckedTimer struct {
	startTime time.Duration
	// outageStart and outageEnd bound the newest outage. It does not count, because every cluster is behind after one.
	outageStart, outageEnd time.Duration
	isInOutage, isMoving   bool
}

// runTick does not wait for an earlier proposal, which a change of leader can lose: at most one of them applies.
func (r *reviewer) runTick() {
	r.loop.PostAfter(reviewInterval, r.runTick)
	r.tracker.UpdateByteCount()
	// The time is read first, so that the status proves at least this much.
	checkedAt := r.cell.GetCellTime().Add(-r.cell.ControlProofAge())
	var dueNames []string
	isLeader := r.cell.IsControlLeader()
	if isLeader && r.cell.ControlProofAge() <= maxReviewedProofAge {
		dueNames = r.tracker.ListDueClusters(checkedAt)
	}
	status := r.readStatus(dueNames)
	r.recordUnchecked(&status)
	isAfterOutage := status.Quorum && r.recordQuorum(r.clock.Elapsed())
	if !status.Quorum || !isLeader {
		return
	}
	review := incident.NewReview(&status, checkedAt, r.hasTimedOut)
	review.Current = slices.DeleteFunc(review.Current, func(name string) bool {
		_, isDue := slices.BinarySearch(dueNames, name)
		return !isDue
	})
	review.Reassigned = slices.DeleteFunc(listOmittedClusters(&status, dueNames), func(name string) bool {
		return !slices.Contains(r.cell.Config().ExpectedClusters, name)
	})
	review.IsAfterOutage = isAfterOutage
	if payload := r.tracker.NewReviewCommand(review); payload != nil {
		// After an error, the next tick finds the same changes due.
		r.cell.ProposeAsync(incident.MachineName, payload, func(error) {})
	}
}

// readStatus returns the status of at least the clusters dueNames, and those that have a timer or need one. A cluster that
// is unchecked only because it moves gets its timer at the next full status.
func (r *reviewer) readStatus(dueNames []string) api.Status {
	now := r.clock.Elapsed()
	if now < r.nextFullStatusTime {
		names := slices.Clone(dueNames)
		for epoch := range r.uncheckedTimers {
			name, _ := action.SplitEpoch(epoch)
			names = append(names, name)
		}
		if status := r.cell.GetPartialStatus(names); !status.AwaitsDirectory && !status.Replaced {
			return status
		}
	}
	status := r.cell.Status()
	r.nextFullStatusTime = now + min(max(time.Duration(len(status.Clusters))*fullStatusIntervalPerCluster, minFullStatusInterval), maxFullStatusInterval)
	return status
}

func listOmittedClusters(status *api.Status, names []string) []string {
	if len(names) == 0 {
		return nil
	}
	listed := status.IndexNewestEpochs()
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return listed[name].Cluster != "" })
}

// recordQuorum records that the node has quorum at now, and reports whether that is within auditGracePeriod.
func (r *reviewer) recordQuorum(now time.Duration) bool {
	if r.auditGraceEnd == 0 || now-r.lastQuorumTime > maxQuorumInterruption {
		r.auditGraceEnd = now + auditGracePeriod
	}
	r.lastQuorumTime = now
	return now < r.auditGraceEnd
}

// recordUnchecked starts no timer during an outage, and ends none.
func (r *reviewer) recordUnchecked(status *api.Status) {
	previous, now := r.uncheckedTimers, r.clock.Elapsed()
	r.uncheckedTimers = map[string]uncheckedTimer{}
	for _, cluster := range status.Clusters {
		timer, isRunning := previous[cluster.Cluster]
		isInOutage := cluster.Reason == api.ReasonNoQuorum || cluster.Reason == api.ReasonCatchingUp
		switch {
		case !cluster.IsUnchecked() || isInOutage && !isRunning:
			continue
		case !isRunning:
			timer.startTime = now
		case timer.isInOutage:
			timer.outageEnd = now
		case isInOutage:
			timer.outageStart = now
		}
		// The new reason would page at once for a cluster whose incident is closed, however brief the move is.
		isMoving := cluster.Reason == api.ReasonMoving || isInOutage && timer.isMoving
		if isMoving && !timer.isMoving && r.tracker.IsUncheckedClosed(cluster.Cluster) {
			timer = uncheckedTimer{startTime: now}
		}
		timer.isInOutage, timer.isMoving = isInOutage, isMoving
		r.uncheckedTimers[cluster.Cluster] = timer
	}
}

func (r *reviewer) hasTimedOut(cluster string) bool {
	timer, isRunning := r.uncheckedTimers[cluster]
	duration := r.clock.Elapsed() - timer.startTime - (timer.outageEnd - timer.outageStart)
	return isRunning && !timer.isInOutage && duration >= r.cell.Config().Incidents.GetUncheckedAfter()
}
