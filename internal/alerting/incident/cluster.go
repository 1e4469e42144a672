package incident

import (
	"slices"
	"strings"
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
	// LostAttachment accompanies IsLost. A source that starts from there again has lost nothing, and sets no ReattachedEpoch.
	LostAttachment Attachment `json:"lost_attachment,omitzero"`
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
	// Removals is set only in Handover.State.
	Removals []Removal `json:"removals,omitempty"`

	// replayedWindows is that of the result that is being applied.
	replayedWindows []api.VersionRange
	// The indexes cover Open and Delayed. Their order depends on when they were built, so no decision may depend on it.
	byCondition, byScope recordIndex
	// byOrigin has Open, in the same order.
	byOrigin map[origin][]*Record
	// activeKeys has some of the keys whose members are all active. Thousands of records can follow the key of a rule's
	// group, and each alert of a storm names it again.
	activeKeys map[digest]bool
	// mergedLists has the last long list of tenants that the cluster's latest results have added to each record.
	mergedLists map[*Record][]string
	// isChanged is set by each step of a result that can affect the cluster's summary in the schedule.
	isChanged bool
	// snapshot is set while a frozen state refers to this cluster instead of a copy.
	snapshot *frozenCluster
}

// origin is what the incidents of a storm have in common.
type origin struct {
	rule  api.Rule
	actor string
}

func (r *Record) getOrigin() origin { return origin{r.Rule, r.Actor} }

// SetCoverage replaces UncoveredRules.
func (c *Cluster) SetCoverage(gaps []action.CoverageGap) {
	c.UncoveredRules, c.isChanged = nil, true
	for _, gap := range gaps {
		for _, rule := range gap.Rules {
			c.UncoveredRules = append(c.UncoveredRules, api.Rule(rule))
		}
	}
}

// buildIndexes follows the decoding of c.
func (c *Cluster) buildIndexes(names nameTable) {
	open := c.Open
	c.Open = nil
	for _, record := range open {
		c.addOpen(record, names)
	}
	for _, delayed := range c.Delayed {
		c.holdRecord(delayed, names)
	}
}

// holdRecord packs and indexes a record that enters Open or Delayed.
func (c *Cluster) holdRecord(record *Record, names nameTable) {
	record.packMembers(names)
	c.indexMembers(record, record.members.slots)
}

func (c *Cluster) addOpen(opened *Record, names nameTable) {
	c.holdRecord(opened, names)
	if c.byOrigin == nil {
		c.byOrigin = map[origin][]*Record{}
	}
	c.Open = append(c.Open, opened)
	c.byOrigin[opened.getOrigin()] = append(c.byOrigin[opened.getOrigin()], opened)
}

func (c *Cluster) removeOpen(open *Record) {
	c.unindexMembers(open)
	c.Open = removeRecord(c.Open, open)
	if remaining := removeRecord(c.byOrigin[open.getOrigin()], open); len(remaining) > 0 {
		c.byOrigin[open.getOrigin()] = remaining
	} else {
		delete(c.byOrigin, open.getOrigin())
	}
}

func (c *Cluster) indexMembers(record *Record, slots []memberSlot) {
	c.isChanged = true
	for index := range slots {
		c.byScope.add(slots[index].scope, record)
		if key := slots[index].condition; key != (digest{}) {
			c.byCondition.add(key, record)
		}
	}
}

func (c *Cluster) unindexMembers(record *Record) {
	c.isChanged = true
	for index := range record.members.slots {
		c.byScope.remove(record.members.slots[index].scope, record)
		c.byCondition.remove(record.members.slots[index].condition, record)
	}
}

// removeDelayed removes and returns the delayed records for which isSelected is true. Their members stay packed.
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
func (c *Cluster) setCondition(condition api.ConditionKey, isActive bool, at instant) {
	key := hashCondition(condition)
	if isActive && c.activeKeys[key] {
		return
	}
	var restored []*Record
	recordCount := 0
	for record := range c.byCondition.find(key) {
		recordCount++
		c.isChanged = true
		record.setCondition(key, isActive, at)
		if !isActive && !record.RestoredAt.IsZero() {
			restored = append(restored, record)
		}
	}
	for _, record := range restored {
		c.forgetEndedConditions(record)
	}
	delete(c.activeKeys, key)
	if isActive && recordCount > 1 {
		if c.activeKeys == nil {
			c.activeKeys = map[digest]bool{}
		}
		c.activeKeys[key] = true
	}
}

// forgetEndedConditions keeps a restored record from following a recurrence. The lost cell may have resolved it in
// between, and opened another incident, which only the same alert can open again.
func (c *Cluster) forgetEndedConditions(restored *Record) {
	c.unindexMembers(restored)
	for index := range restored.members.slots {
		if slot := &restored.members.slots[index]; !slot.isActive {
			slot.condition = digest{}
		}
	}
	restored.members.index = nil
	c.indexMembers(restored, restored.members.slots)
}

// mergeRecord adds the subjects, tenants and alerts of added, which no cluster holds, to target, which c holds.
func (c *Cluster) mergeRecord(target, added *Record, names nameTable) {
	c.isChanged = true
	if added.HasCompleteLists && !target.Nodes.IsFull() || !added.HasCompleteLists && added.Nodes.IsFull() {
		target.HasCompleteLists = added.HasCompleteLists
	}
	hasEnded := func(slot *memberSlot) bool { return !slot.isActive }
	if len(target.members.slots) >= maxMembers && target.members.countSlots(hasEnded) > 0 {
		c.removeMembers(target, hasEnded)
	}
	for index := range added.Members {
		if target.addMember(&added.Members[index]) {
			c.indexMembers(target, target.members.slots[len(target.members.slots)-1:])
		}
	}
	c.mergeTenants(target, added.Tenants, names)
	target.addNodes(added.Nodes...)
	for _, deletion := range added.Deletions {
		target.Deletions = appendDeletion(target.Deletions, deletion, maxRecordDeletions)
	}
	// The subjects of one alert can arrive as several records.
	if added.AlertCount > 0 && added.LastAlertID != target.LastAlertID {
		target.AlertCount += added.AlertCount
		target.LastAlertID = strings.Clone(added.LastAlertID)
	}
	if added.UpdatedAt.After(target.UpdatedAt) {
		target.UpdatedAt = added.UpdatedAt
	}
}

// forgetExpiredMembers removes the members that ended before expiry, and so cover no breach any more. Otherwise a storm
// that never ends would grow to maxMembers. It waits until they are a quarter, which amortizes indexing the others again.
func (c *Cluster) forgetExpiredMembers(open *Record, expiry time.Time) {
	expirySeconds := expiry.Unix()
	isExpired := func(slot *memberSlot) bool {
		return !slot.isActive && slot.endedSeconds <= expirySeconds && slot.getEndedAt().Before(expiry)
	}
	if count, expiredCount := len(open.members.slots), open.members.countSlots(isExpired); expiredCount >= count/4 && expiredCount < count {
		c.removeMembers(open, isExpired)
	}
}

func (c *Cluster) removeMembers(record *Record, isRemoved func(*memberSlot) bool) {
	c.unindexMembers(record)
	record.members.removeSlots(isRemoved)
	c.indexMembers(record, record.members.slots)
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
	cloned.byCondition, cloned.byScope = recordIndex{}, recordIndex{}
	cloned.byOrigin, cloned.activeKeys, cloned.mergedLists, cloned.snapshot = nil, nil, nil, nil
	return &cloned
}

// newDocument returns a copy of c in the form that is encoded.
func (c *Cluster) newDocument() *Cluster {
	document := c.clone()
	for _, record := range slices.Concat(document.Open, document.Delayed) {
		record.unpackMembers()
	}
	return document
}
