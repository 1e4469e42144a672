package incident

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// MayTrailStore lets the publisher call t after the verdict store has gone on, so that a storm's incidents delay no alert.
func (*Tracker) MayTrailStore() {}

// ApplyResult applies a result that the control log has accepted. Its alerts have their Seq and RaisedAt.
func (t *Tracker) ApplyResult(result *cluster.Result, at time.Time) {
	update := t.updateClusters
	if result.Outcome.Lifecycle != nil {
		update = t.updateState
	}
	update(func(s *State) {
		s.Time = at.UTC()
		if change := result.Outcome.Lifecycle; change != nil {
			s.applyLifecycle(change)
		}
		tracked := s.EnsureCluster(result.Name)
		// Most results change no record, and so need no new summary.
		tracked.detachSnapshot()
		tracked.isChanged = tracked.Ownership != result.Outcome.State.Ownership
		tracked.Ownership = result.Outcome.State.Ownership
		for index := range result.Outcome.Epochs {
			s.applyEpoch(tracked, &result.Outcome.Epochs[index])
		}
		if len(tracked.mergedLists) > maxKeptMergedLists || !result.HasAlerts() {
			tracked.mergedLists = nil
		}
		if tracked.isChanged {
			name, _ := action.SplitEpoch(result.Name)
			s.prepareChange(name)
		}
	})
}

func (s *State) applyEpoch(tracked *Cluster, epoch *cluster.EpochOutcome) {
	tracked.HasReported, tracked.isChanged = true, tracked.isChanged || !tracked.HasReported
	if len(epoch.Alerts) > 0 {
		s.LastAlertSeq = epoch.Alerts[len(epoch.Alerts)-1].Seq
	}
	output := ledger.Output{Alerts: epoch.Alerts, Activations: epoch.Activations, Cleared: epoch.Cleared}
	tracked.replayedWindows = epoch.ReplayedWindows
	if epoch.LedgerRestartVersion != 0 {
		var earlier ledger.Output
		earlier, output = output.SplitAfter(epoch.LedgerRestartVersion - 1)
		s.applyOutput(tracked, epoch.Cluster, earlier)
		tracked.markUntracked()
	}
	s.applyOutput(tracked, epoch.Cluster, output)
	tracked.replayedWindows = nil
	if s.hasFeature(feature.ReplayedActions) {
		tracked.trackHeartbeat(epoch, s.Time)
	}

	change := s.applyCoverage(tracked, epoch)
	if epoch.HasFindingCounts {
		tracked.setFindingCounts(epoch.FindingCounts)
	}
	if tracked.HasUntrackedMembers && !epoch.State.Failed && (epoch.HasFindingCounts || epoch.HasCoverage || epoch.SnapshotApplied) {
		tracked.endUntrackedMembers(s.Time, len(epoch.Evaluated) > 0)
	}
	s.reportCoverageChange(tracked, epoch, change)
	s.reportLostWindows(tracked, epoch)
	s.reportStoppedLedger(tracked, epoch)
}

// applyOutput merges the lists of output by version.
func (s *State) applyOutput(tracked *Cluster, epoch string, output ledger.Output) {
	for len(output.Alerts)+len(output.Activations)+len(output.Cleared) > 0 {
		var current ledger.Output
		current, output = output.SplitAfter(getFirstVersion(output))
		for _, cleared := range current.Cleared {
			tracked.setCondition(cleared.Key, false, s.newInstant(tracked, cleared.Version, cleared.Time))
		}
		for index := range current.Alerts {
			s.applyReport(tracked, newAlertReport(&current.Alerts[index]))
		}
		for index := range current.Activations {
			s.applyReport(tracked, newActivationReport(epoch, &current.Activations[index]))
		}
	}
}

// getFirstVersion returns the lowest version of an output that is not empty.
func getFirstVersion(output ledger.Output) int64 {
	versions := make([]int64, 0, 3)
	if len(output.Alerts) > 0 {
		versions = append(versions, output.Alerts[0].Version)
	}
	if len(output.Activations) > 0 {
		versions = append(versions, output.Activations[0].Version)
	}
	if len(output.Cleared) > 0 {
		versions = append(versions, output.Cleared[0].Version)
	}
	return slices.Min(versions)
}

func (s *State) applyReport(tracked *Cluster, reported report) {
	reported.start = s.newInstant(tracked, reported.Version, reported.Time)
	if !s.isRetired(reported.Cluster) {
		s.addBreaches(tracked, s.listBreaches(reported))
	}
	// Other records may follow the same conditions, also under a related rule.
	for index := range reported.Evidence {
		tracked.setCondition(reported.Evidence[index].Condition, true, reported.start)
	}
	for _, omitted := range reported.OmittedEvidence {
		tracked.setCondition(omitted.Condition, true, reported.start)
	}
}

func (c *Cluster) markUntracked() {
	for _, record := range slices.Concat(c.Open, c.Delayed) {
		for index := range record.members.slots {
			if slot := &record.members.slots[index]; slot.isActive && rules.Find(record.members.getRule(index)) != nil {
				slot.setActive(true, time.Time{})
				slot.isUntracked, c.HasUntrackedMembers = true, true
			}
		}
	}
}

// SetUntracked makes a member of a record that the cluster is about to hold active and untracked.
func (c *Cluster) SetUntracked(member *Member) {
	member.setActive(true, time.Time{})
	member.IsUntracked = true
	c.HasUntrackedMembers = true
}

// endUntrackedMembers takes counts without an evaluated action as evidence only for what a configuration has opened.
func (c *Cluster) endUntrackedMembers(at time.Time, hasAction bool) {
	c.HasUntrackedMembers, c.isChanged = false, true
	clear(c.activeKeys)
	for _, record := range slices.Concat(c.Open, c.Delayed) {
		hasEnded := func(rule api.Rule) bool {
			return hasAction && !c.HasFinding(rule) || record.Cause == string(ledger.CauseConfiguration) && c.countUnexceptedFindings(listFindingRules(rule)) == 0
		}
		for index := range record.members.slots {
			slot := &record.members.slots[index]
			if !slot.isUntracked {
				continue
			}
			if rule := record.members.getRule(index); !c.areFindingsHidden(rule) && hasEnded(rule) {
				slot.setActive(false, at)
			} else {
				c.HasUntrackedMembers = true
			}
		}
		record.updateTimer(instant{Cell: at})
	}
}

func listFindingRules(name api.Rule) []api.Rule {
	if rule := rules.Find(name); rule != nil {
		return rule.ListFindingRules()
	}
	return []api.Rule{name}
}

// isFindingOf reports whether name is one of findingRules, or names the findings of one while that is off.
func isFindingOf(findingRules []api.Rule, name api.Rule) bool {
	isListed := func(listed api.Rule) bool { return slices.Contains(findingRules, listed) }
	rule := rules.Find(name)
	return isListed(name) || rule != nil && !rule.HasFindings() && slices.ContainsFunc(rule.FindingRules, isListed)
}

// HasFinding reports whether some finding of the cluster can be a condition that a violation of name left.
func (c *Cluster) HasFinding(name api.Rule) bool {
	related := listFindingRules(name)
	return slices.ContainsFunc(c.FindingCounts, func(count api.FindingCount) bool { return count.Count > 0 && isFindingOf(related, count.Rule) })
}

func (s *State) reportLostWindows(tracked *Cluster, epoch *cluster.EpochOutcome) {
	for _, window := range epoch.LostWindows {
		isLost := tracked.IsLost && !tracked.LostAttachment.isAfter(epoch.Cluster, window.To)
		isAttached := isLost || tracked.AttachedEpoch == epoch.Cluster || len(epoch.Evaluated) > 0 && epoch.Evaluated[0] < window.From
		// Only the first attachment of a cluster may skip versions. A later epoch does so after a restore of its store, for example.
		skipsCommits := tracked.AttachedEpoch != "" && s.hasFeature(feature.LaterEpochPages) && !slices.Contains(epoch.ReplayedWindows, window)
		if (isAttached || skipsCommits) && !epoch.State.Retired {
			s.reportProblem(problem{
				rule: api.IncidentWindowLost, severity: api.SeverityWarning, cluster: epoch.Cluster, version: window.From,
				summary: fmt.Sprintf("%s lost versions %d to %d", epoch.Cluster, window.From, window.To),
				advice:  s.adviseOnLostWindow(tracked, window),
			})
		}
	}
	if len(epoch.Evaluated) > 0 && !epoch.State.Retired {
		s.recordAttachment(tracked)
		tracked.AttachedEpoch = epoch.Cluster
		if tracked.IsLost && !tracked.LostAttachment.isAfter(epoch.Cluster, epoch.Evaluated[0]-1) {
			tracked.ReattachedEpoch = epoch.Cluster
		}
		tracked.IsLost, tracked.LostAttachment = false, Attachment{}
	}
}

// stoppedCondition is the key of the condition that a cluster's ledger has stopped.
const stoppedCondition = api.ConditionKey(api.IncidentLedgerStopped)

func (s *State) reportStoppedLedger(tracked *Cluster, epoch *cluster.EpochOutcome) {
	isStopped := epoch.State.Failed || epoch.State.OverLimit
	if epoch.State.Retired || isStopped == (tracked.StoppedEpoch != "") {
		return
	}
	if !isStopped {
		tracked.StoppedEpoch = ""
		tracked.setCondition(stoppedCondition, false, instant{Cell: s.Time})
		return
	}
	tracked.StoppedEpoch = epoch.Cluster
	stopped := problem{
		rule: api.IncidentLedgerStopped, severity: api.SeverityCritical, cluster: epoch.Cluster, version: epoch.State.End, condition: stoppedCondition,
		summary: fmt.Sprintf("%s is not checked after version %d: its ledger would exceed the size limit", epoch.Cluster, epoch.State.End),
		advice:  "Its frozen charges are kept. Raise limits.ledger_bytes or --memory-limit, or send a snapshot that fits.",
	}
	if epoch.State.Failed {
		stopped.summary = epoch.Cluster + " is not checked: its evaluation failed"
		stopped.advice = "Checking resumes at the next snapshot. The nodes' logs have the stack trace; please report it."
	}
	s.reportProblem(stopped)
}

// ApplyDispute records that a majority of the nodes disagrees with the published verdicts of window.
func (t *Tracker) ApplyDispute(epoch string, window api.VersionRange, at time.Time) {
	t.updateState(func(s *State) {
		s.Time = at.UTC()
		s.reportProblem(problem{
			rule: api.IncidentWindowDisputed, severity: api.SeverityCritical, cluster: epoch, version: window.From,
			summary: fmt.Sprintf("The verdicts of %s from version %d to %d are disputed", epoch, window.From, window.To),
			advice:  "A majority of the nodes computed other verdicts, so the window reads unchecked. Run plimsoll findings, and test the hardware of the node that differed.",
		})
		// The disputed results may have named or cleared conditions that the majority's ledger did not.
		s.EnsureCluster(epoch).markUntracked()
	})
}

// problem is a fault of the checking itself.
type problem struct {
	rule     api.Rule
	severity api.Severity
	// cluster is empty for a problem of the cell.
	cluster string
	version int64
	// condition is empty for an event.
	condition api.ConditionKey
	// qualifier, if it is set, is part of the ID, and gives each condition an incident of its own.
	qualifier       string
	summary, advice string
	isLocal         bool
}

// reportProblem opens an incident, or adds to the cluster's open one of the same rule.
func (s *State) reportProblem(reported problem) {
	if s.isRetired(reported.cluster) {
		return
	}
	member := Member{
		IncidentSubject: api.IncidentSubject{Rule: reported.rule, Condition: reported.condition, Summary: reported.summary},
		Details:         []string{reported.advice},
	}
	member.setActive(reported.condition != "", s.Time)
	// An idle cluster can have the same problem twice at one version, so the ID includes the time.
	kind := strings.TrimSuffix(string(reported.rule)+":"+reported.qualifier, ":")
	id := fmt.Sprintf("%s:%d:%s:%d", cmp.Or(reported.cluster, "cell"), reported.version, kind, s.Time.Unix())
	added := &Record{
		Incident: api.Incident{ID: id, Cluster: reported.cluster, Rule: reported.rule, Severity: reported.severity, UpdatedAt: s.Time},
		Members:  []Member{member},
		IsLocal:  reported.isLocal,
	}
	name, _ := action.SplitEpoch(reported.cluster)
	s.prepareChange(name)
	tracked := s.EnsureCluster(name)
	// A lasting condition must not hide the later events of its rule.
	isSameKind := func(open *Record) bool {
		// An incident from the backup is withheld while its cluster may have left, and a local one must page meanwhile.
		if reported.isLocal && !open.IsLocal && s.awaitsAnnouncement(open) {
			return false
		}
		if open.Rule != reported.rule {
			return false
		}
		condition := open.members.getSubject(0).Condition
		isQualified := isUnevaluatedCondition(condition) || condition == archiveIndexCondition
		return condition == reported.condition || condition != "" && reported.condition != "" && reported.qualifier == "" && !isQualified
	}
	if open := tracked.findOpen(isSameKind); open != nil {
		s.joinIncident(tracked, open, added)
	} else {
		s.openIncident(tracked, added)
	}
}
