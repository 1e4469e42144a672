package intervals

import (
	"cmp"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// The cell learns of a skipped version only when its action arrives. The ledger has lacked that action since the chain
// passed its version, and until a snapshot.

const (
	versionTimeResolution = time.Second
	// maxVersionTimeCount bounds a versionClock, which then gives earlier times for its older versions.
	maxVersionTimeCount = 1024
)

// versionTime relates a version of a chain to a time.
type versionTime struct {
	version    int64
	at         time.Time
	isSnapshot bool
}

// versionClock has times at which the chain of epoch ended at a version, in ascending order.
type versionClock struct {
	epoch string
	times []versionTime
}

func (c *versionClock) record(end ChainEnd, isSnapshot bool) {
	if end.Epoch != c.epoch {
		*c = versionClock{epoch: end.Epoch}
	}
	added, last := versionTime{end.Version, end.EvaluatedAt, isSnapshot}, len(c.times)-1
	switch {
	case last < 0 || isSnapshot:
	case added.at.Sub(c.times[last].at) < versionTimeResolution:
		return
	case added.version == c.times[last].version && !c.times[last].isSnapshot:
		c.times = c.times[:last]
	}
	if c.times = append(c.times, added); len(c.times) < maxVersionTimeCount {
		return
	}
	for index := range maxVersionTimeCount / 4 {
		c.times[index] = c.times[2*index]
	}
	c.times = slices.Delete(c.times, maxVersionTimeCount/4, maxVersionTimeCount/2)
}

// dateSkip returns the time in which the ledger lacked version, which arrived at arrivedAt, or later than the replay if that is
// zero. isDated is false, and Since zero, if the clock starts after that version.
func (c *versionClock) dateSkip(epoch string, version int64, arrivedAt time.Time) (gap api.HistoryGap, isDated bool) {
	gap = api.HistoryGap{Cluster: epoch, Reason: api.GapNeedsSnapshot, From: version, To: version, Until: arrivedAt}
	if epoch != c.epoch {
		return gap, false
	}
	for _, passed := range c.times {
		if passed.version < version {
			gap.Since, isDated = passed.at, true
		} else if passed.isSnapshot && !passed.at.IsZero() {
			gap.Until = passed.at
			break
		}
	}
	return gap, isDated
}

// listSkippedVersions returns the versions of such faults.
func listSkippedVersions(faults []api.SourceFault) (versions []int64) {
	for _, fault := range faults {
		if fault.Kind == api.FaultSkippedVersion {
			versions = append(versions, fault.Version)
		}
	}
	return versions
}

// observeVersions takes the outcome of the ledger's epoch, whose chain ends at end at the time now.
func (h *ClusterHistory) observeVersions(changed *cluster.EpochOutcome, end ChainEnd, now time.Time) {
	h.clock.record(end, changed.SnapshotApplied)
	for _, version := range listSkippedVersions(changed.Faults) {
		if gap, _ := h.clock.dateSkip(changed.Cluster, version, now); !now.IsZero() {
			h.addSkip(gap)
		}
	}
}

// addSkip joins added with the last element of h.Skips if their times overlap.
func (h *ClusterHistory) addSkip(added api.HistoryGap) {
	last := len(h.Skips) - 1
	if last < 0 || h.Skips[last].Cluster != added.Cluster || !overlapsPeriod(h.Skips[last], added.Since, getEndOrLatest(added)) {
		h.Skips = append(h.Skips, added)
		return
	}
	joined := &h.Skips[last]
	if getEndOrLatest(added).After(getEndOrLatest(*joined)) {
		joined.Until = added.Until
	}
	joined.From, joined.To, joined.Since = min(joined.From, added.From), max(joined.To, added.To), findEarliest(joined.Since, added.Since)
}

func getEndOrLatest(gap api.HistoryGap) time.Time {
	if gap.Until.IsZero() {
		return latestTime
	}
	return gap.Until
}

// appendSkips takes those of a replay from boundary on, and dates the ones that precede it.
func (h *ClusterHistory) appendSkips(later *ClusterHistory, boundary time.Time) {
	if h.End.Epoch != "" {
		h.clock.record(h.End, false)
	}
	for _, gap := range later.Skips {
		if gap.Since.IsZero() {
			dated, _ := h.clock.dateSkip(gap.Cluster, gap.From, gap.Until)
			gap.Since = dated.Since
		}
		h.addSkip(gap)
	}
	if h.End.Epoch != "" && later.End.Epoch != "" && later.End.Epoch != h.End.Epoch {
		h.clock.record(ChainEnd{Epoch: later.End.Epoch, EvaluatedAt: boundary}, false) // That epoch had no version before.
	}
}

// AddLaterSkips adds the skipped versions that have arrived after the replay, for a caller that knows the source faults of each
// epoch. It returns the clusters with such a fault from before the replay, of which only a longer one shows whether it matters.
func (s *Summary) AddLaterSkips(listFaults func(epoch string) []api.SourceFault) (undated []string) {
	for _, name := range s.listClusterNames() {
		history := s.Clusters[name]
		end, until := history.End, time.Time{}
		if end.Epoch == "" {
			end, until = history.departedEnd, history.departedAt
		}
		for _, version := range listSkippedVersions(listFaults(end.Epoch)) {
			isKnown := slices.ContainsFunc(history.Skips, func(gap api.HistoryGap) bool {
				return gap.Cluster == end.Epoch && gap.From <= version && version <= gap.To
			})
			switch gap, isDated := history.clock.dateSkip(end.Epoch, version, until); {
			case isKnown || version > end.Version:
			case isDated:
				history.addSkip(gap)
			default:
				undated = append(undated, name)
			}
		}
	}
	return slices.Compact(undated)
}

// ReplaceSkips takes the skipped versions of each cluster of longer, which is from an earlier start of the same query.
func (s *Summary) ReplaceSkips(longer *Summary) {
	for name, history := range longer.Clusters {
		if own := s.Clusters[name]; own != nil {
			own.Skips = history.Skips
		}
	}
}

// AddLaterSkips is that of a Summary. It precedes GetList.
func (s *HolderSearch) AddLaterSkips(listFaults func(epoch string) []api.SourceFault) {
	if s.list != nil {
		s.addSkips(s.list.Cluster, listFaults(s.list.Cluster))
	}
}

func (s *HolderSearch) addSkips(epoch string, faults []api.SourceFault) {
	for _, version := range listSkippedVersions(faults) {
		// A snapshot before the replay may have followed an earlier version.
		if s.list != nil && epoch == s.list.Cluster && version > s.completeVersion && version <= s.list.Version {
			s.skipped.From, s.skipped.To = min(cmp.Or(s.skipped.From, version), version), max(s.skipped.To, version)
		}
	}
}
