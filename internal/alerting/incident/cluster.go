package incident

import (
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// Cluster holds the breaches of one cluster, through all its epochs.
type Cluster struct {
	// Open is in order of opening. Delayed holds the records that have a Timer, in order of creation.
	Open    []*Record `json:"open,omitempty"`
	Delayed []*Record `json:"delayed,omitempty"`
	// HasReported is false for an expected cluster that has no result yet.
	HasReported bool `json:"has_reported,omitempty"`
	// AttachedEpoch is the newest epoch with an evaluated action. Nobody expects the versions before that to be checked.
	AttachedEpoch string `json:"attached_epoch,omitempty"`
	// IsCoverageLost says that the loss at UncoveredVersion has not ended.
	IsCoverageLost bool `json:"is_coverage_lost,omitempty"`
	// IsLost is set from a restore that lacks the cluster until its next evaluated action, whose epoch becomes ReattachedEpoch.
	IsLost          bool   `json:"is_lost,omitempty"`
	ReattachedEpoch string `json:"reattached_epoch,omitempty"`
	// HasPredecessor is set if the cluster has moved here from a cell with a predecessor.
	HasPredecessor bool `json:"has_predecessor,omitempty"`
	// AttachedAt is when the cluster first reported.
	AttachedAt time.Time `json:"attached_at,omitzero"`
	// UncoveredVersion is where the newest loss of coverage in AttachedEpoch began, or 0.
	UncoveredVersion int64 `json:"uncovered_version,omitempty"`
	// StoppedEpoch is the epoch whose ledger has stopped, if any.
	StoppedEpoch string `json:"stopped_epoch,omitempty"`
	// ClosedUnchecked is the summary of the incident cluster-unchecked that an operator has closed, until the cluster is current.
	ClosedUnchecked string `json:"closed_unchecked,omitempty"`
	// UncheckedAtClosure has the cluster's unchecked epochs at that closure. It is replaced, never modified.
	UncheckedAtClosure []UncheckedCluster `json:"unchecked_at_closure,omitempty"`
	// HasUntrackedMembers is set if some member has IsUntracked.
	HasUntrackedMembers bool `json:"has_untracked_members,omitempty"`
	// UncoveredRules and FindingCounts are replaced, never modified.
	UncoveredRules []api.Rule         `json:"uncovered_rules,omitempty"`
	FindingCounts  []api.FindingCount `json:"finding_counts,omitempty"`
	Ownership      cluster.Ownership  `json:"ownership,omitzero"`
	// EnabledRules have begun to page, most recently at EnabledAt, and their findings await a review. It is replaced, never modified.
	EnabledRules []api.Rule `json:"enabled_rules,omitempty"`
	EnabledAt    time.Time  `json:"enabled_at,omitzero"`
	// HeartbeatAt is the cell time of the last heartbeat whose version the chain has reached.
	HeartbeatAt      time.Time        `json:"heartbeat_at,omitzero"`
	PendingHeartbeat pendingHeartbeat `json:"pending_heartbeat,omitzero"`
	// AwaitsArrival is set from the Adopt of a move until its incidents are installed.
	AwaitsArrival bool `json:"awaits_arrival,omitempty"`
	// Handover is set while the cluster moves away.
	Handover *HandoverRequest `json:"handover,omitempty"`
	// Audit is nil until the cluster's source reports on an audit stream.
	Audit *Audit `json:"audit,omitempty"`
	// Silences is set only in Handover.State.
	Silences []api.Silence `json:"silences,omitempty"`
	// Restores is set only in a Handover. Its keys are the target's destinations.
	Restores map[string]ClusterRestore `json:"restores,omitempty"`

	// replayedWindows is that of the result that is being applied.
	replayedWindows []api.VersionRange
	// The indexes cover Open and Delayed. Their order depends on when they were built, so no decision may depend on it.
	byCondition recordIndex[api.ConditionKey]
	byScope     recordIndex[scope]
	// activeKeys has some of the keys whose members are all active. Thousands of records can follow the key of a rule's
	// group, and each alert of a storm names it again.
	activeKeys map[api.ConditionKey]bool
}

// recordIndex lists, for each key, the records that have a member with it.
type recordIndex[K comparable] map[K][]*Record

func (i *recordIndex[K]) add(key K, record *Record) {
	if *i == nil {
		*i = recordIndex[K]{}
	}
	if !slices.Contains((*i)[key], record) {
		(*i)[key] = append((*i)[key], record)
	}
}

func (i *recordIndex[K]) remove(key K, record *Record) {
	if remaining := removeRecord((*i)[key], record); len(remaining) > 0 {
		(*i)[key] = remaining
	} else {
		delete(*i, key)
	}
}

func removeRecord(records []*Record, removed *Record) []*Record {
	return slices.DeleteFunc(records, func(record *Record) bool { return record == removed })
}

// SetCoverage replaces UncoveredRules.
func (c *Cluster) SetCoverage(gaps []action.CoverageGap) {
	c.UncoveredRules = nil
	for _, gap := range gaps {
		for _, rule := range gap.Rules {
			c.UncoveredRules = append(c.UncoveredRules, api.Rule(rule))
		}
	}
}

func (c *Cluster) buildIndexes() {
	for _, record := range slices.Concat(c.Open, c.Delayed) {
		c.indexMembers(record, record.Members)
	}
}

func (c *Cluster) indexMembers(record *Record, members []Member) {
	for index := range members {
		c.byScope.add(members[index].getScope(), record)
		if key := members[index].Condition; key != "" {
			c.byCondition.add(key, record)
		}
	}
}

func (c *Cluster) unindexMembers(record *Record) {
	for index := range record.Members {
		c.byScope.remove(record.Members[index].getScope(), record)
		c.byCondition.remove(record.Members[index].Condition, record)
	}
}

// removeDelayed removes and returns the delayed records for which isSelected is true.
func (c *Cluster) removeDelayed(isSelected func(*Record) bool) (removed []*Record) {
	c.Delayed = slices.DeleteFunc(c.Delayed, func(delayed *Record) bool {
		if !isSelected(delayed) {
			return false
		}
		c.unindexMembers(delayed)
		removed = append(removed, delayed)
		return true
	})
	return removed
}

// setCondition records that the condition key began or ended, in every record that follows it.
func (c *Cluster) setCondition(key api.ConditionKey, isActive bool, at instant) {
	records := c.byCondition[key]
	if isActive && c.activeKeys[key] {
		return
	}
	for _, record := range records {
		record.setCondition(key, isActive, at)
	}
	if !isActive {
		for _, record := range slices.Clone(records) {
			if !record.RestoredAt.IsZero() {
				c.forgetEndedConditions(record)
			}
		}
	}
	delete(c.activeKeys, key)
	if isActive && len(records) > 1 {
		if c.activeKeys == nil {
			c.activeKeys = map[api.ConditionKey]bool{}
		}
		c.activeKeys[key] = true
	}
}

// forgetEndedConditions keeps a restored record from following a recurrence. The lost cell may have resolved it in
// between, and opened another incident, which only the same alert can open again.
func (c *Cluster) forgetEndedConditions(restored *Record) {
	c.unindexMembers(restored)
	for index := range restored.Members {
		if !restored.Members[index].Active {
			restored.Members[index].Condition = ""
		}
	}
	restored.setMembers(restored.Members)
	c.indexMembers(restored, restored.Members)
}

// mergeRecord adds the subjects, tenants and alerts of added to target, which is indexed.
func (c *Cluster) mergeRecord(target, added *Record) {
	if len(target.Members) >= maxMembers && slices.ContainsFunc(target.Members, func(member Member) bool { return !member.Active }) {
		c.removeMembers(target, func(member Member) bool { return !member.Active })
	}
	for index, member := range added.Members {
		if target.addMember(member) {
			c.indexMembers(target, added.Members[index:index+1])
		}
	}
	target.AddTenants(added.Tenants)
	target.addNodes(added.Nodes...)
	for _, deletion := range added.Deletions {
		target.Deletions = appendDeletion(target.Deletions, deletion, maxRecordDeletions)
	}
	// The subjects of one alert can arrive as several records.
	if added.AlertCount > 0 && added.LastAlertID != target.LastAlertID {
		target.AlertCount += added.AlertCount
		target.LastAlertID = added.LastAlertID
	}
	if added.UpdatedAt.After(target.UpdatedAt) {
		target.UpdatedAt = added.UpdatedAt
	}
}

// forgetExpiredMembers removes the members that ended before expiry, and so cover no breach any more. Otherwise a storm
// that never ends would grow to maxMembers. It waits until they are a quarter, which amortizes indexing the others again.
func (c *Cluster) forgetExpiredMembers(open *Record, expiry time.Time) {
	isExpired := func(member Member) bool { return !member.Active && member.EndedAt.Before(expiry) }
	expiredCount := 0
	for _, member := range open.Members {
		if isExpired(member) {
			expiredCount++
		}
	}
	if expiredCount >= len(open.Members)/4 && expiredCount < len(open.Members) {
		c.removeMembers(open, isExpired)
	}
}

func (c *Cluster) removeMembers(record *Record, isRemoved func(Member) bool) {
	c.unindexMembers(record)
	record.setMembers(slices.Clone(slices.DeleteFunc(record.Members, isRemoved))) // The copy frees the former array.
	c.indexMembers(record, record.Members)
}

// findOpen returns the oldest open record for which isSelected is true, or nil.
func (c *Cluster) findOpen(isSelected func(*Record) bool) *Record {
	if index := slices.IndexFunc(c.Open, isSelected); index >= 0 {
		return c.Open[index]
	}
	return nil
}

func (c *Cluster) clone() *Cluster {
	cloned := *c
	cloned.Open = cloneRecords(c.Open)
	cloned.Delayed = cloneRecords(c.Delayed)
	cloned.byCondition = nil
	cloned.byScope = nil
	cloned.activeKeys = nil
	return &cloned
}
