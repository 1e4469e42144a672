package verdict

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/base/versionmap"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

const (
	// ClusterState lists only the newest lost windows and source faults. Window queries use all of them.
	maxListedLostWindows = 100
	maxListedFaults      = 20

	// The value of a violation is its alert's seq, shifted left by ruleSetBits, and an index of epoch.RuleSets.
	ruleSetBits = 24
	valueBytes  = 8

	evaluatedTable  = 'e'
	violationsTable = 'v'
)

// ClusterState is the committed state of one epoch of a cluster. Its slices are immutable.
type ClusterState struct {
	Cluster string `json:"cluster"`
	cluster.ChainState
	LostWindows  []api.VersionRange   `json:"lost_windows,omitempty"`
	SourceFaults []api.SourceFault    `json:"source_faults,omitempty"`
	Coverage     []action.CoverageGap `json:"coverage,omitempty"`
	// Generation is that of the ownership under which this cell began to evaluate the epoch.
	Generation uint64 `json:"generation,omitempty"`
	// AdoptedVersion is the end of the chain when the cluster last moved to this cell.
	AdoptedVersion int64 `json:"adopted_version,omitempty"`
	// LostWindowCount counts all lost windows, also those that LostWindows has dropped.
	LostWindowCount int64 `json:"lost_window_count,omitempty"`
	// DisputedWindows has the versions whose published verdicts a majority of the nodes contradicted.
	DisputedWindows []api.VersionRange `json:"disputed_windows,omitempty"`
	// UncoveredWindows has the versions at which the source had lost the coverage of a rule.
	UncoveredWindows []api.VersionRange          `json:"uncovered_windows,omitempty"`
	DisabledRules    cluster.DisabledRuleHistory `json:"disabled_rules,omitempty"`
	// FindingCounts is set only in the epoch that has the cluster's ledger.
	FindingCounts []ledger.FindingCount `json:"finding_counts,omitempty"`
	// ExpiredVersion is the version up to which retention has removed the verdicts.
	ExpiredVersion int64 `json:"expired_version,omitempty"`
	// WindowOnlyCount is the number of versions, up to ExpiredVersion, for which a window query still has its data.
	WindowOnlyCount int64 `json:"window_only_count,omitempty"`
	// MigratedVersion is the end of the chain at the upgrade from release 0.1.0.
	MigratedVersion int64 `json:"migrated_version,omitempty"`
}

// GetWindowExpiredVersion returns the version up to which every window reads unchecked.
func (c *ClusterState) GetWindowExpiredVersion() int64 { return c.ExpiredVersion - c.WindowOnlyCount }

// epoch has the verdicts of one epoch of a cluster. A shallow copy can be read while the original is modified.
type epoch struct {
	ClusterState
	// Evaluated has the safe and the violating actions.
	Evaluated  versionmap.Map `json:"evaluated"`
	Violations versionmap.Map `json:"violations"`
	Unchecked  versionmap.Map `json:"unchecked"`
	// Faults has the source faults, and the arrivals that were too old to be told from one.
	Faults versionmap.Map `json:"faults"`
	// Lost maps the last version of each lost window to its first. It never expires, because an action in a lost
	// window can arrive at any time.
	Lost     versionmap.Map `json:"lost"`
	RuleSets [][]api.Rule   `json:"rule_sets,omitempty"`
	Late     lateVerdicts   `json:"late,omitzero"`
	// ExpiredAlertVersion is the version up to which retention has removed the alerts.
	ExpiredAlertVersion int64 `json:"expired_alert_version,omitempty"`
	// HasUnmatchedFault reports a skipped version, since the last snapshot, that was too old for the chain to notice.
	HasUnmatchedFault bool `json:"has_unmatched_fault,omitempty"`
	// OpenSize is what the epoch has added to the growing segment of the verdicts.
	OpenSize dataSize `json:"open_size,omitzero"`
	// ImportedVersion is the version up to which another cell may have raised the alerts.
	ImportedVersion int64 `json:"imported_version,omitempty"`
	// Tag is state.DeletionCount at the creation or import of the epoch, and the tag of its sealed blocks.
	Tag uint64 `json:"tag,omitempty"`

	// incarnation is the original of the copies. It differs after a deletion or an import.
	incarnation *epoch
}

func (c *epoch) attach(store *kv.Store) {
	c.incarnation = c
	c.Evaluated.Attach(store, kv.NewPrefix(c.Cluster, evaluatedTable), 0)
	c.Violations.Attach(store, kv.NewPrefix(c.Cluster, violationsTable), valueBytes)
	c.Evaluated.Seal(c.Tag)
	c.Violations.Seal(c.Tag)
	c.Unchecked.Attach(store, kv.NewPrefix(c.Cluster, 'u'), 0)
	c.Faults.Attach(store, kv.NewPrefix(c.Cluster, 'f'), 0)
	c.Lost.Attach(store, kv.NewPrefix(c.Cluster, 'l'), valueBytes)
	c.Late.Ordinals.Attach(store, kv.NewPrefix(c.Cluster, 'a'), valueBytes)
}

// insertion adds entries to maps, and sums their logical size: the varint differences and the values.
type insertion struct {
	addedBytes int64
	// windowBytes is the part of addedBytes that outlasts the list of evaluated actions.
	windowBytes int64
	err         error
}

// insertForWindows is insert for a map that window queries read.
func (i *insertion) insertForWindows(target *versionmap.Map, entries versionmap.Block) {
	previousBytes := i.addedBytes
	i.insert(target, entries)
	i.windowBytes += i.addedBytes - previousBytes
}

func (i *insertion) insert(target *versionmap.Map, entries versionmap.Block) {
	if len(entries.Versions) == 0 || i.err != nil {
		return
	}
	previous := entries.Versions[0]
	for _, version := range entries.Versions {
		i.addedBytes += int64(bits.Len64(uint64(version-previous)|1)+6) / 7
		previous = version
	}
	i.addedBytes += int64(len(entries.Values)) * valueBytes
	i.err = target.Insert(entries)
}

// applyResult adds result, whose first alert has firstSeq.
func (c *epoch) applyResult(result *cluster.EpochOutcome, firstSeq uint64) (added insertion, err error) {
	c.addUnchecked(&added, result.Unchecked)
	added.insert(&c.Evaluated, versionmap.Block{Versions: result.Evaluated})
	added.insertForWindows(&c.Violations, c.encodeViolations(result.Alerts, firstSeq))
	c.addLostWindows(&added, result.LostWindows)
	c.addFaults(&added, result.Faults)
	err = c.addUnmatched(&added, result)
	if result.SnapshotApplied {
		c.HasUnmatchedFault = false
	}
	if result.HasCoverage {
		c.Coverage = result.Coverage
	}
	if result.DisabledRules != nil {
		c.DisabledRules = result.DisabledRules
	}
	if result.UncoveredWindows != nil {
		c.UncoveredWindows = result.UncoveredWindows
	}
	if result.HasFindingCounts {
		c.FindingCounts = result.FindingCounts
	}
	c.ChainState = result.State
	c.NeedsSnapshot = c.NeedsSnapshot || c.HasUnmatchedFault
	return added, cmp.Or(added.err, err)
}

func (c *epoch) encodeViolations(alerts []api.Alert, firstSeq uint64) (entries versionmap.Block) {
	for index := range alerts {
		alert := &alerts[index]
		ruleSet := slices.IndexFunc(c.RuleSets, func(rules []api.Rule) bool { return slices.Equal(rules, alert.Rules) })
		if ruleSet < 0 {
			ruleSet, c.RuleSets = len(c.RuleSets), append(c.RuleSets, alert.Rules)
		}
		entries.Versions = append(entries.Versions, alert.Version)
		entries.Values = append(entries.Values, (firstSeq+uint64(index))<<ruleSetBits|uint64(ruleSet))
	}
	return entries
}

func (c *epoch) addLostWindows(added *insertion, windows []api.VersionRange) {
	var entries versionmap.Block
	for _, window := range windows {
		entries.Versions, entries.Values = append(entries.Versions, window.To), append(entries.Values, uint64(window.From))
		// A gap that timed out repeatedly is listed as one window.
		if last := len(c.LostWindows) - 1; last >= 0 && c.LostWindows[last].To+1 == window.From {
			window.From = c.LostWindows[last].From
			c.LostWindows = slices.Clip(c.LostWindows[:last])
		} else {
			c.LostWindowCount++
		}
		c.LostWindows = keepLast(append(c.LostWindows, window), maxListedLostWindows)
	}
	added.insert(&c.Lost, entries)
}

func (c *epoch) addFaults(added *insertion, faults []api.SourceFault) {
	var versions []int64
	for _, fault := range faults {
		versions = append(versions, fault.Version)
	}
	added.insertForWindows(&c.Faults, versionmap.Block{Versions: slices.Compact(versions)})
	for _, fault := range keepLast(faults, maxListedFaults) {
		if !slices.Contains(c.SourceFaults, fault) {
			c.SourceFaults = keepLast(append(c.SourceFaults, fault), maxListedFaults)
		}
	}
}

func (c *epoch) addUnchecked(added *insertion, versions []int64) {
	entries := versionmap.Block{Versions: versions}
	late, _ := entries.SplitAfter(c.getLastDecided())
	c.Late.add(added, late.Versions)
	_, unexpired := entries.SplitAfter(c.GetWindowExpiredVersion())
	added.insertForWindows(&c.Unchecked, unexpired)
}

// addUnmatched gives the verdict unchecked to each unmatched arrival that has no verdict.
func (c *epoch) addUnmatched(added *insertion, result *cluster.EpochOutcome) error {
	var unchecked, undecidable []int64
	var faults []api.SourceFault
	for _, version := range result.Unmatched {
		hasVerdict, err := c.hasRetainedVerdict(version)
		if err != nil {
			return err
		}
		if hasVerdict {
			// Without a digest, this may be a conflicting duplicate, which was never evaluated.
			if version > c.GetWindowExpiredVersion() {
				undecidable = append(undecidable, version)
			}
			continue
		}
		isLost, err := c.overlapsLostWindow(version, version)
		if err != nil {
			return err
		}
		// Outside its lost windows the chain had every action, so this is a duplicate whose verdict has expired.
		// A version that the chain skipped cannot be told from one any more (journal/verdict-store.md), so no window
		// that has it may read clear.
		if !isLost && version <= min(c.ExpiredVersion, result.State.End) {
			if version > c.GetWindowExpiredVersion() {
				undecidable = append(undecidable, version)
			}
			continue
		}
		unchecked = append(unchecked, version)
		if !isLost && !result.State.Failed {
			faults = append(faults, api.SourceFault{Version: version, Kind: api.FaultSkippedVersion})
			c.HasUnmatchedFault = true
		}
	}
	c.addUnchecked(added, unchecked)
	c.addFaults(added, faults)
	return c.markUndecidable(added, undecidable)
}

// markUndecidable makes the windows with versions read unchecked. It stores, and counts, no version that has that effect already.
func (c *epoch) markUndecidable(added *insertion, versions []int64) error {
	var unmarked []int64
	for _, version := range versions {
		isMarked, err := containsAny(version, version, &c.Faults, &c.Unchecked)
		if err != nil {
			return err
		}
		if !isMarked {
			unmarked = append(unmarked, version)
		}
	}
	added.insertForWindows(&c.Faults, versionmap.Block{Versions: unmarked})
	return nil
}

func (c *epoch) hasRetainedVerdict(version int64) (bool, error) {
	if version <= c.ExpiredVersion {
		return containsAny(version, version, &c.Late.Ordinals)
	}
	hasVerdict, err := containsAny(version, version, &c.Unchecked, &c.Evaluated)
	if kv.IsLost(err) { // Outside the lost windows the chain had every action that it did not skip.
		isInLostWindow, err := c.overlapsLostWindow(version, version)
		return !isInLostWindow, err
	}
	return hasVerdict, err
}

// hasSameBlocks reports that nothing has deleted blocks of the epoch between the copies c and other.
func (c *epoch) hasSameBlocks(other *epoch) bool {
	return c.incarnation == other.incarnation && c.ExpiredVersion == other.ExpiredVersion &&
		c.WindowOnlyCount == other.WindowOnlyCount && c.ExpiredAlertVersion == other.ExpiredAlertVersion
}

// getLastDecided returns the version above which only retracted actions have a verdict. The chain has yet to evaluate
// the versions below those, so neither retention nor a dispute may cover them.
func (c *epoch) getLastDecided() int64 {
	lastUnchecked := getLastKey(&c.Unchecked)
	if !c.Failed {
		lastUnchecked = min(lastUnchecked, getLastKey(&c.Lost))
	}
	last := max(c.End, c.ExpiredVersion, lastUnchecked)
	// A dispute takes End back if the wrong results had gone further than the majority's.
	for _, window := range c.DisputedWindows {
		last = max(last, window.To)
	}
	return last
}

// expireUpTo removes the evaluated actions up to version, and what window queries read up to windowVersion. The alerts
// up to alertVersion have expired. A violation stays until its window and its alert have, because it locates the alert.
func (c *epoch) expireUpTo(version, windowVersion, alertVersion int64) error {
	if version <= c.ExpiredVersion && windowVersion <= c.GetWindowExpiredVersion() && alertVersion <= c.ExpiredAlertVersion {
		return nil
	}
	windowVersion = max(windowVersion, c.GetWindowExpiredVersion())
	c.ExpiredVersion = max(version, windowVersion, c.ExpiredVersion)
	c.WindowOnlyCount = c.ExpiredVersion - windowVersion
	c.ExpiredAlertVersion = max(alertVersion, c.ExpiredAlertVersion)
	c.LostWindows = slices.DeleteFunc(slices.Clone(c.LostWindows), func(window api.VersionRange) bool { return window.To <= windowVersion })
	c.SourceFaults = slices.DeleteFunc(slices.Clone(c.SourceFaults), func(fault api.SourceFault) bool { return fault.Version <= windowVersion })
	return cmp.Or(
		c.Evaluated.ReleaseUpTo(c.ExpiredVersion), c.Unchecked.ReleaseUpTo(windowVersion), c.Faults.ReleaseUpTo(windowVersion),
		c.Violations.ReleaseUpTo(min(windowVersion, c.ExpiredAlertVersion)))
}

func getLastKey(entries *versionmap.Map) int64 {
	last := entries.SealedEnd
	for _, version := range keepLast(entries.Tail.Versions, 1) {
		last = max(last, version)
	}
	return last
}

func keepLast[T any](items []T, count int) []T { return items[max(0, len(items)-count):] }
