package intervals

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// evaluation says that the actions up to lastVersion were evaluated at a time in Unix microseconds, which is 0 if unknown.
type evaluation struct{ lastVersion, microseconds int64 }

// HolderSearch observes the replay of one cluster. Until the moment of its query it only notes the time of each
// version. It then lists the holders, and follows them until all have ended.
type HolderSearch struct {
	progress
	query api.HolderQuery
	// MaxHolderCount is the argument of CollectHolders.
	MaxHolderCount int
	// completeSince is a time after all input in the checkpoint, or zero for a replay from the empty state.
	completeSince time.Time
	// ledger and ledgerEpoch are those to which evaluations belongs.
	ledger      *ledger.Ledger
	ledgerEpoch string
	// evaluations is sorted. Its first element has the version at which the replay found the ledger.
	evaluations []evaluation
	// evaluatedBefore is progress.evaluatedAt before the current input.
	evaluatedBefore time.Time

	// list is nil before the moment.
	list *api.HolderList
	// hasPassedTime says that the replay has passed query.Time without a ledger.
	hasPassedTime bool
	// hasLaterWork says that the ledger has advanced since the moment. Only that shows whether a lost window includes it.
	hasLaterWork bool
	holders      []*api.Holding
	// open has the holders that have not ended.
	open map[ledger.HolderID]*api.Holding
	// momentGap is the gap that was open at the moment, if any.
	momentGap *api.HistoryGap
	changes   changeSet
	// completeVersion is that of the last snapshot before the moment, or else the first of evaluations. skipped spans the
	// skipped versions from there until the moment.
	completeVersion int64
	skipped         api.VersionRange

	coverage coverageTracker
	// momentCoverageGaps is coverage.open at the moment.
	momentCoverageGaps []*api.HistoryGap
}

// NewHolderSearch returns the observer for a query with a time or a version.
func NewHolderSearch(query api.HolderQuery, completeSince time.Time) *HolderSearch {
	return &HolderSearch{query: query, completeSince: completeSince, MaxHolderCount: math.MaxInt}
}

// ObserveInput precedes an input of the time at.
func (s *HolderSearch) ObserveInput(machine *cluster.Cluster, at time.Time) error {
	if err := s.checkMoment(machine, at.After(s.query.Time)); err != nil {
		return err
	}
	if s.hasLaterWork && len(s.open) == 0 && !s.hasOpenGap {
		return ErrComplete
	}
	s.advanceClock(at)
	s.evaluatedBefore = s.evaluatedAt
	return nil
}

// checkMoment lists the holders if the cluster, between two inputs, is at the moment.
func (s *HolderSearch) checkMoment(machine *cluster.Cluster, hasReachedTime bool) error {
	if s.list != nil {
		return nil
	}
	var momentErr error
	hasLedger, err := readLedger(machine, func(epoch string, current *ledger.Ledger) {
		s.attachLedger(epoch, current)
		if s.query.Version != 0 && s.isAtOrAfterVersion() || s.query.Version == 0 && hasReachedTime {
			momentErr = s.captureHolders()
		}
	})
	s.hasPassedTime = s.hasPassedTime || !hasLedger && s.query.Version == 0 && hasReachedTime
	return cmp.Or(err, momentErr)
}

func (s *HolderSearch) isAtOrAfterVersion() bool {
	order := cluster.CompareEpochs(s.ledgerEpoch, s.query.Cluster)
	return order > 0 || order == 0 && s.ledger.Version() >= s.query.Version
}

// attachLedger starts the times anew for another ledger or epoch.
func (s *HolderSearch) attachLedger(epoch string, current *ledger.Ledger) {
	if s.ledger != current || s.ledgerEpoch != epoch {
		s.ledger, s.ledgerEpoch, s.evaluations = current, epoch, []evaluation{{lastVersion: current.Version()}}
		s.completeVersion = current.Version()
		s.coverage.observeCoverage(epoch, current.Coverage(), s.now)
	}
}

// describeOldest names the first state of the ledger that the replay has.
func (s *HolderSearch) describeOldest() string {
	oldest := s.now
	if oldest.Before(s.completeSince) {
		oldest = s.completeSince
	}
	return fmt.Sprintf("the oldest retained time of cluster %s is %s, at version %d", s.ledgerEpoch, FormatTime(oldest), s.ledger.Version())
}

// FormatTime rounds up to a millisecond, so that the oldest time in an error works in a query.
func FormatTime(at time.Time) string {
	return at.Add(time.Millisecond - 1).UTC().Format("2006-01-02T15:04:05.000Z")
}

func (s *HolderSearch) captureHolders() error {
	switch {
	case s.query.Version == 0 && (s.hasPassedTime || s.query.Time.Before(s.completeSince)):
		return fmt.Errorf("the history at %s has %w, or the cell did not have the cluster then: %s", FormatTime(s.query.Time), verdict.ErrExpired, s.describeOldest())
	case s.query.Version != 0 && s.ledgerEpoch != s.query.Cluster:
		return fmt.Errorf("the history of version %d of epoch %s has %w, or the epoch never had it: %s", s.query.Version, s.query.Cluster, verdict.ErrExpired, s.describeOldest())
	case s.query.Version != 0 && s.ledger.Version() > s.query.Version:
		return fmt.Errorf("the history of version %d has %w, or precedes the cell's first action of the cluster: %s", s.query.Version, verdict.ErrExpired, s.describeOldest())
	case !action.SelectsCluster(s.query.Cluster, s.ledgerEpoch):
		return fmt.Errorf("epoch %s at %s: %w; the ledger was that of %s", s.query.Cluster, FormatTime(s.query.Time), verdict.ErrNotFound, s.ledgerEpoch)
	}
	holders, err := CollectHolders(s.ledger, s.query.HolderFilter, s.MaxHolderCount)
	if err != nil {
		return err
	}
	version := s.ledger.Version()
	s.list = &api.HolderList{Cluster: s.ledgerEpoch, Version: version, Time: s.query.Time.UTC(), FollowedVersion: version}
	if s.query.Version != 0 {
		s.list.Time = s.findTime(version)
	}
	s.holders, s.open = holders, map[ledger.HolderID]*api.Holding{}
	for _, holding := range s.holders {
		holding.StartTime = s.findTime(holding.StartVersion)
		s.open[ledger.GetHolderID(holding)] = holding
	}
	if s.hasOpenGap && s.query.Version == 0 {
		s.momentGap = new(s.gaps[len(s.gaps)-1])
	}
	s.evaluations, s.momentCoverageGaps = nil, slices.Clone(s.coverage.open[:])
	return nil
}

// ErrTooManyHolders is in the error of CollectHolders.
var ErrTooManyHolders = errors.New("too many holders")

// CollectHolders returns the holders of source that match filter, unless there are more than maxCount.
func CollectHolders(source *ledger.Ledger, filter api.HolderFilter, maxCount int) (holders []*api.Holding, err error) {
	for holding := range source.IterateHolders(filter) {
		if len(holders) == maxCount {
			return nil, fmt.Errorf("%w: more than %d match, which is the limit for the node's --memory-limit; select a node, a pool or a tenant", ErrTooManyHolders, maxCount)
		}
		holders = append(holders, holding)
	}
	return holders, nil
}

// findTime returns the time of an evaluated version, or the zero time if the replay began after it.
func (s *HolderSearch) findTime(version int64) time.Time {
	index := sort.Search(len(s.evaluations), func(index int) bool { return s.evaluations[index].lastVersion >= version })
	if index == len(s.evaluations) || s.evaluations[index].microseconds == 0 {
		return time.Time{}
	}
	return time.UnixMicro(s.evaluations[index].microseconds).UTC()
}

func (s *HolderSearch) recordEvaluation() {
	recorded := evaluation{lastVersion: s.ledger.Version()}
	if !s.now.IsZero() {
		recorded.microseconds = s.now.UnixMicro()
	}
	s.evaluations = append(s.evaluations, recorded)
	s.coverage.observeCoverage(s.ledgerEpoch, s.ledger.Coverage(), s.now)
}

// recordSnapshots takes the actions of work that the ledger has just applied.
func (s *HolderSearch) recordSnapshots(work *cluster.Work, applied []*action.Action) {
	if work.Assembled != nil && work.Assembled.IsSnapshot {
		s.completeVersion = s.ledger.Version()
	}
	for _, next := range applied {
		if next.IsSnapshot() {
			s.completeVersion = next.Version
		}
	}
}

// ApplyWork implements cluster.Options.ApplyWork. The replay needs no alerts, so it returns none of a work that it splits.
func (s *HolderSearch) ApplyWork(work *cluster.Work, target *ledger.Ledger) (ledger.Output, error) {
	s.observeWork(work)
	if s.list != nil {
		return s.followHolders(work, target)
	}
	s.attachLedger(work.Cluster, target)
	versions := work.ListVersions()
	earlierCount := sort.Search(len(versions), func(index int) bool { return versions[index] > s.query.Version })
	if s.query.Version == 0 || work.Cluster != s.query.Cluster || earlierCount == len(versions) || earlierCount == 0 && target.Version() == 0 {
		output, err := work.ApplyTo(target)
		s.recordSnapshots(work, work.Actions)
		s.recordEvaluation()
		return output, err
	}
	remaining := *work
	if earlierCount > 0 {
		target.Apply(work.Actions[:earlierCount], work.Now)
		s.recordSnapshots(work, work.Actions[:earlierCount])
		s.recordEvaluation()
		remaining.Actions = work.Actions[earlierCount:]
	}
	if err := s.captureHolders(); err != nil {
		return ledger.Output{}, err
	}
	return s.followHolders(&remaining, target)
}

// followHolders applies work, and looks at the open holders after each action that can end one.
func (s *HolderSearch) followHolders(work *cluster.Work, target *ledger.Ledger) (output ledger.Output, err error) {
	s.hasLaterWork = true
	defer func() { s.coverage.observeCoverage(work.Cluster, target.Coverage(), s.now) }()
	if s.ledger != target {
		clear(s.open) // The cluster has moved away and back, or was deleted, so the ends are not known here.
	}
	if len(s.open) == 0 {
		return work.ApplyTo(target)
	}
	isNewEpoch := s.ledgerEpoch != work.Cluster
	s.ledgerEpoch = work.Cluster
	if work.Assembled != nil {
		if output, err = work.ApplyTo(target); err == nil {
			s.checkAllHolders()
		}
	}
	appliedCount := 0
	for index, next := range work.Actions {
		s.changes.reset()
		s.changes.addBody(next.Body, target)
		changesAll := next.IsSnapshot() || isNewEpoch && index == 0
		if !changesAll && index < len(work.Actions)-1 && !slices.ContainsFunc(s.changes.holders, func(id ledger.HolderID) bool { return s.open[id] != nil }) {
			continue
		}
		target.Apply(work.Actions[appliedCount:index+1], work.Now)
		if appliedCount = index + 1; changesAll {
			s.checkAllHolders()
		}
		for _, id := range s.changes.holders {
			s.checkHolder(id)
		}
	}
	if work.Cluster == s.list.Cluster {
		s.list.FollowedVersion = target.Version()
	}
	return output, err
}

func (s *HolderSearch) checkAllHolders() {
	for id := range s.open {
		s.checkHolder(id)
	}
}

// checkHolder ends the holder id at the ledger's last action, unless it still has a charge that it had at the moment.
func (s *HolderSearch) checkHolder(id ledger.HolderID) {
	listed := s.open[id]
	if listed == nil {
		return
	}
	// In a later epoch, everything from an earlier one has version 0.
	isSameStart := func(before, after int64) bool {
		return after == 0 || s.ledgerEpoch == s.list.Cluster && before == after
	}
	if current := s.ledger.FindHolder(id, api.HolderFilter{}); current != nil {
		if !id.IsClaim && isSameStart(listed.StartVersion, current.StartVersion) {
			return
		}
		for _, before := range listed.Devices {
			if slices.ContainsFunc(current.Devices, func(after api.HeldDevice) bool {
				return before.Pool == after.Pool && before.Device == after.Device && isSameStart(before.StartVersion, after.StartVersion)
			}) {
				return
			}
		}
	}
	listed.EndVersion, listed.EndTime = s.ledger.Version(), s.now
	if s.ledgerEpoch != s.list.Cluster {
		listed.EndCluster = s.ledgerEpoch
	}
	delete(s.open, id)
}

// ObserveOutcome takes the outcome of a step.
func (s *HolderSearch) ObserveOutcome(outcome *cluster.Outcome, _ time.Time) error {
	s.observeOutcome(outcome, s.evaluatedBefore)
	for index := range outcome.Epochs {
		s.addSkips(outcome.Epochs[index].Cluster, outcome.Epochs[index].Faults)
	}
	return nil
}

// Finish takes the cluster at the end of the replay, which must have reached the time of the query.
func (s *HolderSearch) Finish(final *cluster.Cluster) error {
	if err := s.checkMoment(final, true); err != nil || s.list != nil {
		return err
	}
	if s.query.Version == 0 || s.epoch != s.query.Cluster || s.ledgerEpoch != s.query.Cluster || s.state.Highest < s.query.Version {
		return nil
	}
	// The version waits in a gap, or is lost.
	var captureErr error
	_, err := readLedger(final, func(string, *ledger.Ledger) { captureErr = s.captureHolders() })
	return cmp.Or(err, captureErr)
}

// FindUnconfirmedEnd returns the end of the chain if the finished replay has nothing after the moment. A later snapshot
// can then declare a lost window that includes the moment.
func (s *HolderSearch) FindUnconfirmedEnd() (end ChainEnd, isFound bool) {
	return s.getChainEnd(), s.list != nil && !s.hasLaterWork
}

// GetList returns the answer once the replay has finished or returned ErrComplete. listLostWindows returns those that
// the caller knows, which can precede the replay. laterGaps are those of a Continuation.
func (s *HolderSearch) GetList(listLostWindows func(epoch string) []api.VersionRange, laterGaps ...api.HistoryGap) (api.HolderList, error) {
	switch {
	case s.list == nil && s.query.Version != 0 && s.epoch != "":
		return api.HolderList{}, fmt.Errorf("version %d of cluster %s: %w; the last known version is %d of %s", s.query.Version, s.query.Cluster, verdict.ErrNotFound, s.state.Highest, s.epoch)
	case s.list == nil && s.query.Version == 0 && s.query.Time.Before(s.completeSince):
		// The cluster may have been deleted before the history starts.
		return api.HolderList{}, fmt.Errorf("the history at %s has %w: the oldest retained time is %s, and has no cluster %s", FormatTime(s.query.Time), verdict.ErrExpired, FormatTime(s.completeSince), s.query.Cluster)
	case s.list == nil:
		return api.HolderList{}, fmt.Errorf("a ledger of cluster %s at that time or version: %w", s.query.Cluster, verdict.ErrNotFound)
	}
	list := *s.list
	gaps := slices.DeleteFunc(slices.Clone(s.gaps), func(gap api.HistoryGap) bool { return gap.Reason == api.GapDelayed && !s.isAtMoment(gap) })
	if s.momentGap != nil && !slices.ContainsFunc(gaps, s.isAtMoment) {
		gaps = append(gaps, *s.momentGap)
	}
	gaps = mergeLaterGaps(gaps, laterGaps)
	skip := api.HistoryGap{Cluster: list.Cluster, Reason: api.GapNeedsSnapshot, From: s.skipped.From, To: s.skipped.To}
	if skip.From != 0 {
		gaps = append(gaps, skip)
	}
	finishList(&list, s.holders, append(gaps, listEarlierGaps(list.Cluster, gaps, listLostWindows(list.Cluster))...), func(gap api.HistoryGap) bool {
		return gap == skip || s.isAtMoment(gap)
	})
	s.coverage.markHolders(&list, s.momentCoverageGaps)
	return list, nil
}

func (s *HolderSearch) isAtMoment(gap api.HistoryGap) bool {
	if s.query.Version == 0 {
		return (!gap.Since.IsZero() || gap.Reason != api.GapLostWindow) && overlapsPeriod(gap, s.query.Time, s.query.Time) ||
			gap.Cluster == s.list.Cluster && gap.Reason == api.GapLostWindow && gap.From-1 == s.list.Version
	}
	// The ledger has an earlier version than the query if the versions are sparse, too.
	isLacking := s.list.Version < gap.From && gap.From <= s.query.Version
	if gap.Reason == api.GapDelayed { // The chain can advance during a delay.
		isLacking = gap.Until.IsZero() && gap.From != 0 && s.state.End < s.query.Version
	}
	return gap.Cluster == s.list.Cluster && isLacking ||
		gap.Reason == api.GapNeedsSnapshot && gap.From == 0 && overlapsPeriod(gap, s.list.Time, s.list.Time)
}

// listEarlierGaps returns those of lostWindows that known lacks.
func listEarlierGaps(epoch string, known []api.HistoryGap, lostWindows []api.VersionRange) (gaps []api.HistoryGap) {
	for _, lost := range lostWindows {
		isKnown := slices.ContainsFunc(known, func(gap api.HistoryGap) bool {
			return gap.Cluster == epoch && gap.Reason == api.GapLostWindow && gap.From <= lost.From && lost.To <= gap.To
		})
		if lost.From > 1 && !isKnown {
			gaps = append(gaps, api.HistoryGap{Cluster: epoch, Reason: api.GapLostWindow, From: lost.From, To: lost.To})
		}
	}
	return gaps
}

// finishList sets list.Holders to the sorted holders, and list.Gaps to those of gaps that are at the moment or touch one.
func finishList(list *api.HolderList, holders []*api.Holding, gaps []api.HistoryGap, isAtMoment func(api.HistoryGap) bool) {
	for _, gap := range gaps {
		touchesAll := isAtMoment(gap)
		isReported := touchesAll
		for _, holding := range holders {
			if touchesAll || gap.Reason == api.GapLostWindow && touchesHolder(gap, list, holding) {
				holding.Uncertain, isReported = true, true
			}
		}
		if isReported {
			list.Gaps = append(list.Gaps, gap)
		}
	}
	slices.SortFunc(holders, func(a, b *api.Holding) int {
		return cmp.Or(cmp.Compare(a.StartVersion, b.StartVersion), cmp.Compare(a.Claim, b.Claim), cmp.Compare(a.Pod, b.Pod))
	})
	list.Holders = make([]api.Holding, len(holders))
	for index, holding := range holders {
		list.Holders[index] = *holding
	}
}

// touchesHolder reports whether a lost window lies within the interval of holding, or ends at the snapshot that starts it.
func touchesHolder(lost api.HistoryGap, list *api.HolderList, holding *api.Holding) bool {
	if lost.Cluster != list.Cluster {
		return cluster.CompareEpochs(lost.Cluster, list.Cluster) > 0 && (holding.EndVersion == 0 || holding.EndCluster != "")
	}
	return holding.StartVersion <= lost.To+1 && (holding.EndVersion == 0 || holding.EndCluster != "" || lost.From < holding.EndVersion)
}

// DescribePresent returns the list of holders, which the ledger of published has at version now.
func DescribePresent(published verdict.ClusterState, version int64, now time.Time, holders []*api.Holding) api.HolderList {
	list := api.HolderList{Cluster: published.Cluster, Version: version, Time: now.UTC(), FollowedVersion: version}
	current := progress{epoch: published.Cluster, state: published.ChainState}
	current.observeOutcome(&cluster.Outcome{}, time.Time{})
	gaps := append(listEarlierGaps(list.Cluster, nil, published.LostWindows), current.gaps...)
	finishList(&list, holders, gaps, func(gap api.HistoryGap) bool { return gap.Reason != api.GapLostWindow || gap.From > version })
	var coverage coverageTracker
	coverage.observeCoverage(list.Cluster, published.Coverage, time.Time{})
	coverage.markHolders(&list, coverage.gaps)
	return list
}
