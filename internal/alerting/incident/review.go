package incident

import (
	"fmt"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// maxReviewedClusters keeps a review within the size limit of a command. The rest waits for the next one.
const maxReviewedClusters = 256

// Review is the leader's statement of how far the clusters are checked. It is the tracker's only timer: applying it
// pages for the delays that have run out, and resolves and unmutes incidents.
type Review struct {
	// Number must be the next one, so that no review applies after a later one.
	Number uint64 `json:"number"`
	// CheckedAt is a cell time before which every acknowledged action of the Current clusters had its result published.
	CheckedAt time.Time `json:"checked_at"`
	// Current lists names without an epoch.
	Current []string `json:"current,omitempty"`
	// Rewound lists those of Current with times from before a backward step of the cell's time. It is explicit, because a
	// review that commits late also finds times after CheckedAt.
	Rewound []string `json:"rewound,omitempty"`
	// AuditTimeouts lists those of Current whose audit stream has stopped. It is explicit, so that earlier reviews replay unchanged.
	AuditTimeouts []string `json:"audit_timeouts,omitempty"`
	// IsAfterOutage says that sources may not have reported on their audit streams since the cell was unavailable.
	IsAfterOutage bool `json:"-"`
	// Unchecked lists the clusters that have been unchecked for long enough to page.
	Unchecked []UncheckedCluster `json:"unchecked,omitempty"`
	// Reassigned lists expected clusters that have never reported here, and for which another cell is now responsible.
	Reassigned []string `json:"reassigned,omitempty"`
	// OverflowCount, unless it is 0, ends the delays of each cluster that has at least that many delayed records.
	OverflowCount int `json:"overflow_count,omitempty"`
}

// UncheckedCluster says where and why the checking of an epoch has stopped.
type UncheckedCluster struct {
	Cluster        string     `json:"cluster"`
	CheckedVersion int64      `json:"checked_version"`
	Reason         api.Reason `json:"reason"`
}

func (u UncheckedCluster) formatSummary() string {
	return fmt.Sprintf("%s is unchecked after version %d: %s", u.Cluster, u.CheckedVersion, u.Reason)
}

// NewReviewCommand returns the command for the part of review that would change something, or nil if there is none.
func (t *Tracker) NewReviewCommand(review Review) []byte {
	t.updateSchedule()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	s := t.state
	due := Review{Number: s.ReviewCount + 1, CheckedAt: review.CheckedAt, OverflowCount: s.findOverflowCount(t.delayedByteLimit.Load())}
	rewound := s.listRewoundClusters(review.CheckedAt)
	for _, name := range append([]string{""}, review.Current...) {
		tracked := s.Clusters[name]
		if tracked == nil || tracked.Ownership.IsFenced || len(due.Current) == maxReviewedClusters {
			continue
		}
		_, needsRewind := slices.BinarySearch(rewound, name)
		if needsRewind {
			due.Rewound = append(due.Rewound, name)
		}
		isAuditDue := !review.IsAfterOutage && tracked.Audit.isTimeoutUnreported(review.CheckedAt)
		if isAuditDue {
			due.AuditTimeouts = append(due.AuditTimeouts, name)
		}
		if needsRewind || isAuditDue || s.isReviewDue(tracked, review.CheckedAt) {
			due.Current = append(due.Current, name)
		}
	}
	for _, unchecked := range review.Unchecked {
		if len(due.Unchecked) < maxReviewedClusters && s.isUncheckedNews(unchecked, review.CheckedAt) {
			due.Unchecked = append(due.Unchecked, unchecked)
		}
	}
	for _, name := range review.Reassigned {
		if tracked := s.Clusters[name]; len(due.Reassigned) < maxReviewedClusters && tracked.isOnlyExpected() && len(tracked.Open) > 0 {
			due.Reassigned = append(due.Reassigned, name)
		}
	}
	if len(due.Current)+len(due.Unchecked)+len(due.Reassigned)+due.OverflowCount == 0 && len(s.listUnmutedClusters(review.CheckedAt)) == 0 {
		return nil
	}
	return encodeJSON(command{Review: &due})
}

func (c *Cluster) isOnlyExpected() bool { return c != nil && !c.HasReported }

func (s *State) isReviewDue(tracked *Cluster, checkedAt time.Time) bool {
	isTimerDue := func(delayed *Record) bool {
		return delayed.Timer.hasRunOut(checkedAt) || delayed.Timer.mayHaveRunOut() || delayed.Timer.isObsolete(checkedAt)
	}
	isIncidentDue := func(open *Record) bool {
		return s.isCleared(tracked, open, checkedAt) || isAnnouncementDue(open, checkedAt) || open.isUpdateDue(checkedAt) || open.isRepetitionDue(checkedAt)
	}
	return tracked.ClosedUnchecked != "" ||
		slices.ContainsFunc(tracked.Delayed, isTimerDue) || slices.ContainsFunc(tracked.Open, isIncidentDue) || tracked.areEnabledRulesDue(checkedAt)
}

// isUncheckedNews reports whether no open incident says that the cluster is unchecked.
func (s *State) isUncheckedNews(unchecked UncheckedCluster, checkedAt time.Time) bool {
	cluster := unchecked.Cluster
	tracked := s.findCluster(cluster)
	if tracked == nil {
		return !s.isRetired(cluster)
	}
	// The predecessor may have resolved an incident from the backup, and only a current cluster has it announced again.
	isReported := func(rule api.Rule) bool {
		return tracked.findOpen(func(open *Record) bool {
			return open.Rule == rule && (!s.awaitsAnnouncement(open) || s.isMuted(open, checkedAt))
		}) != nil
	}
	isStoppedReported := tracked.StoppedEpoch != "" && isReported(api.IncidentLedgerStopped)
	isClosed := tracked.ClosedUnchecked == unchecked.formatSummary() || slices.Contains(tracked.UncheckedAtClosure, unchecked)
	return !s.isRetired(cluster) && !tracked.Ownership.IsDropped && !isStoppedReported && !isClosed && !isReported(api.IncidentClusterUnchecked)
}

func (s *State) isUnmuteDue(open *Record, at time.Time) bool {
	return open.Muted && !s.isMuted(open, at) && !s.isFenced(open.Cluster)
}

// isCleared reports whether open can resolve in a cluster that is checked up to checkedAt.
func (s *State) isCleared(tracked *Cluster, open *Record, checkedAt time.Time) bool {
	return checkedAt.Sub(open.UpdatedAt) >= s.Settings.Incidents.GetResolveAfter() && !s.mayStand(tracked, open)
}

// mayStand reports whether open is a group, or a member of open whose rule is not off is active, or may be hidden.
func (s *State) mayStand(tracked *Cluster, open *Record) bool {
	if open.Membership != nil {
		return true
	}
	isChecked := func(rule api.Rule) bool { return s.Settings.GetMode(open.Cluster, rule) != config.ModeOff }
	for index := range open.members.slots {
		if open.members.slots[index].isActive && isChecked(open.members.getRule(index)) {
			return true
		}
	}
	return len(tracked.UncoveredRules) > 0 &&
		(open.hasMemberRule(func(rule api.Rule) bool { return isChecked(rule) && tracked.isHidden(rule) }) || s.mayHideMember(tracked, open, isChecked))
}

// isHidden reports whether the ledger may lack the objects that are in the condition of the rule name, because the source
// cannot read them. A missing policy cannot hide an unprotected namespace, and an audited write leaves no condition.
func (c *Cluster) isHidden(name api.Rule) bool {
	rule := rules.Find(name)
	return rule != nil && name != api.RuleNetworkUnprotected && (name != api.RuleCrossTenantWrite || c.Audit == nil) &&
		c.lacksObjects(rule)
}

func (s *State) applyReview(review *Review) error {
	if review.Number != s.ReviewCount+1 {
		return fmt.Errorf("%w: review %d does not follow review %d", ErrConflict, review.Number, s.ReviewCount)
	}
	s.ReviewCount++
	for _, name := range review.Current {
		tracked := s.Clusters[name]
		if tracked == nil || tracked.Ownership.IsFenced {
			continue
		}
		s.prepareChange(name)
		if slices.Contains(review.Rewound, name) {
			s.schedule.recordTime(s.Time)
			s.Time = review.CheckedAt
			tracked.rewindTimes(review.CheckedAt)
		}
		if tracked.areEnabledRulesDue(review.CheckedAt) {
			s.reportStandingFindings(name, tracked)
		}
		s.reviewCluster(tracked, review.CheckedAt)
		if slices.Contains(review.AuditTimeouts, name) && tracked.Audit.isTimeoutUnreported(review.CheckedAt) {
			s.reportAuditTimeout(name, tracked)
		}
	}
	if review.OverflowCount > 0 {
		s.endOverflowingDelays(review.OverflowCount, review.CheckedAt)
	}
	for _, unchecked := range review.Unchecked {
		s.reportUnchecked(unchecked, review.CheckedAt)
	}
	for _, name := range review.Reassigned {
		if tracked := s.Clusters[name]; tracked.isOnlyExpected() {
			s.prepareChange(name)
			s.resolveCluster(tracked, api.ResolutionMoved)
		}
	}
	s.updateSummaries()
	for _, name := range s.listUnmutedClusters(review.CheckedAt) {
		s.prepareChange(name)
		for _, open := range s.Clusters[name].Open {
			if s.isUnmuteDue(open, review.CheckedAt) {
				s.announceIncident(open)
			}
		}
	}
	return nil
}

func (s *State) reviewCluster(tracked *Cluster, checkedAt time.Time) {
	tracked.ClosedUnchecked, tracked.UncheckedAtClosure = "", nil
	for _, open := range slices.Clone(tracked.Open) {
		switch {
		case s.isCleared(tracked, open, checkedAt):
			s.resolveIncident(tracked, open, api.ResolutionCleared)
		case isAnnouncementDue(open, checkedAt):
			s.announceIncident(open)
		case open.isUpdateDue(checkedAt):
			s.updateGroup(open)
		case open.isRepetitionDue(checkedAt):
			s.repeatOpening(open)
		}
	}
	s.reviewDelays(tracked, checkedAt)
}

func (s *State) reviewDelays(tracked *Cluster, checkedAt time.Time) {
	for _, ended := range tracked.removeDelayed(func(delayed *Record) bool {
		return delayed.Timer.mayHaveRunOut() && !delayed.Timer.hasRunOut(checkedAt)
	}) {
		if ended.unpackMembers(); s.Settings.IsPaged(ended.Cluster, ended.Members[0].Rule) {
			s.pageReplayedBreach(tracked, ended)
		}
	}
	tracked.removeDelayed(func(delayed *Record) bool { return delayed.Timer.isObsolete(checkedAt) })
	for _, due := range tracked.removeDelayed(func(delayed *Record) bool { return delayed.Timer.hasRunOut(checkedAt) }) {
		s.pageDelayed(tracked, due)
	}
}

// pageDelayed pages for a record that has left tracked.Delayed.
func (s *State) pageDelayed(tracked *Cluster, due *Record) {
	due.unpackMembers()
	if due.Timer.HasReplayedEnd && !due.Timer.isRunning() {
		due.prependDetail(replayedEndDetail)
	}
	if s.Settings.IsPaged(due.Cluster, due.Members[0].Rule) {
		s.pageBreach(tracked, newRecordBreach(due))
	}
}

func (s *State) reportUnchecked(unchecked UncheckedCluster, checkedAt time.Time) {
	if s.isUncheckedNews(unchecked, checkedAt) {
		s.reportProblem(problem{
			rule: api.IncidentClusterUnchecked, severity: api.SeverityCritical, cluster: unchecked.Cluster, version: unchecked.CheckedVersion,
			summary: unchecked.formatSummary(),
			advice:  "Violations in this cluster may go unreported. Run plimsoll status.",
			isLocal: s.isFenced(unchecked.Cluster) || unchecked.Reason == api.ReasonMoving || unchecked.Reason == api.ReasonAwaitingDirectory,
		})
	}
}

// NewReview returns what status, which has quorum, says about the newest epoch of each cluster at checkedAt.
// hasTimedOut reports whether an unchecked epoch has been so for long enough to page.
func NewReview(status *api.Status, checkedAt time.Time, hasTimedOut func(cluster string) bool) Review {
	review := Review{CheckedAt: checkedAt.UTC()}
	newestEpochs := status.IndexNewestEpochs()
	for _, listed := range status.Clusters {
		name, _ := action.SplitEpoch(listed.Cluster)
		switch {
		case listed.Retired:
		case listed.State != api.StateCurrent && hasTimedOut(listed.Cluster):
			review.Unchecked = append(review.Unchecked, UncheckedCluster{listed.Cluster, listed.CheckedVersion, listed.Reason})
		case listed.State == api.StateCurrent && newestEpochs[name].Cluster == listed.Cluster:
			review.Current = append(review.Current, name)
		}
	}
	return review
}

// HasOpenIncident reports whether the cluster name has one.
func (t *Tracker) HasOpenIncident(name string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	tracked := t.state.Clusters[name]
	return tracked != nil && len(tracked.Open) > 0
}

// FindCellIncident returns the lowest ID of the open incidents without a cluster for which isSelected holds, or "".
func (t *Tracker) FindCellIncident(isSelected func(api.Rule, api.Severity) bool) (id string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if tracked := t.state.Clusters[""]; tracked != nil {
		for _, open := range tracked.Open {
			if isSelected(open.Rule, open.Severity) && (id == "" || open.ID < id) {
				id = open.ID
			}
		}
	}
	return id
}

// IsUncheckedClosed reports whether an operator has closed a cluster-unchecked of cluster since it was last current.
func (t *Tracker) IsUncheckedClosed(cluster string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	tracked := t.state.findCluster(cluster)
	return tracked != nil && tracked.ClosedUnchecked != ""
}
