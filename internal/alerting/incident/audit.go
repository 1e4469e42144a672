package incident

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

const (
	// auditTimeout exceeds the 30 s for which an API server batches its events by default, with room for retries.
	auditTimeout = 2 * time.Minute
	// outageDisplayPeriod is how long the coverage shows an outage of the audit stream after its end.
	outageDisplayPeriod = 24 * time.Hour
	// maxSeenWrites and maxClusterDeletions bound an Audit, and maxRecordDeletions bounds api.Incident.Deletions.
	maxSeenWrites       = 1024
	maxClusterDeletions = 1000
	maxRecordDeletions  = 8
)

// Audit is what the cell keeps of a cluster's audit stream. It is replaced, never modified.
type Audit struct {
	// ReceivedAt is the cell time at which the stream was last known to deliver.
	ReceivedAt time.Time `json:"received_at,omitzero"`
	// OutageStart and OutageEnd bound the newest interruption of over AuditUpdate.RetryPeriod, or a receiver's loss of writes.
	OutageStart time.Time `json:"outage_start,omitzero"`
	OutageEnd   time.Time `json:"outage_end,omitzero"`
	// IsTimeoutReported is set once the absence of events since ReceivedAt has paged.
	IsTimeoutReported bool `json:"is_timeout_reported,omitempty"`
	// SeenWrites has the newest writes that no exception permits, ordered by time.
	SeenWrites []seenWrite `json:"seen_writes,omitempty"`
	// EvictedUntil has, by seenWrite.Tenant, the time of the newest write that has left SeenWrites. A write up to that
	// time counts as seen: it is part of a storm by that tenant, which has paged.
	EvictedUntil map[uint64]time.Time  `json:"evicted_until,omitempty"`
	Deletions    []api.AuditedDeletion `json:"deletions,omitempty"`
	// Receivers has the running processes that have reported, by api.AuditReceiverState.ID.
	Receivers map[string]auditReceiver `json:"receivers,omitempty"`
}

// seenWrite has the hashes of the ID and of the tenant of an api.ForeignWrite.
type seenWrite struct {
	Key    uint64    `json:"key"`
	Tenant uint64    `json:"tenant"`
	Time   time.Time `json:"time"`
}

// AuditUpdate is an api.AuditReport with only the deletions that raised an alert. Applying it again has no effect.
type AuditUpdate struct {
	// Cluster has no epoch.
	Cluster string `json:"cluster"`
	// ReceivedAt is zero unless the report states that the stream delivers.
	ReceivedAt time.Time          `json:"received_at,omitzero"`
	Writes     []api.ForeignWrite `json:"writes,omitempty"`
	Deletions  []AlertedDeletion  `json:"deletions,omitempty"`
	// RetryPeriod is set by ProposeAuditUpdate. It is explicit, so that earlier commands replay unchanged, with auditTimeout.
	RetryPeriod time.Duration        `json:"retry_period,omitempty"`
	Receiver    *AuditReceiverUpdate `json:"receiver,omitempty"`
}

// AlertedDeletion is a deletion with the conditions in the evidence of its alert.
type AlertedDeletion struct {
	api.AuditedDeletion
	Conditions []api.ConditionKey `json:"conditions,omitempty"`
}

// ProposeAuditUpdate returns once update is applied.
func ProposeAuditUpdate(ctx context.Context, proposer Proposer, update *AuditUpdate) error {
	update.RetryPeriod = api.AuditRetryPeriod
	return proposer.Propose(ctx, MachineName, encodeJSON(command{Audit: update}))
}

func (s *State) applyAuditUpdate(update *AuditUpdate) error {
	tracked := s.Clusters[update.Cluster]
	if tracked == nil || !tracked.HasReported || tracked.Ownership.IsFenced {
		return fmt.Errorf("%w: cluster %s is moving, or is not attached to this cell", ErrConflict, update.Cluster)
	}
	s.prepareChange(update.Cluster)
	audit := *cmp.Or(tracked.Audit, &Audit{})
	audit.recordReception(update.ReceivedAt, update.ReceivedAt, cmp.Or(update.RetryPeriod, auditTimeout))
	if receiver := update.Receiver; receiver != nil {
		// An older batch ends no timeout. Each report would date it a little differently, and so page again.
		if run := receiver.Reception; run != nil && time.Duration(run.EndAgeMilliseconds)*time.Millisecond < auditTimeout {
			audit.recordReception(receiver.subtractAge(run.StartAgeMilliseconds), receiver.subtractAge(run.EndAgeMilliseconds), update.RetryPeriod)
		}
		if lostSince := audit.recordReceiver(receiver, update.RetryPeriod); !lostSince.IsZero() {
			s.reportAuditLoss(update.Cluster, tracked, &audit, lostSince)
		}
	}
	for index := range update.Writes {
		write := &update.Writes[index]
		if s.isPermitted(update.Cluster, write) {
			continue
		}
		seen := seenWrite{xxh3.HashString(write.ID), xxh3.HashString(write.Tenant), write.Time.UTC()}
		if isNew := audit.addWrite(seen); isNew && !s.isRetired(update.Cluster) {
			s.reportForeignWrite(tracked, cmp.Or(tracked.AttachedEpoch, update.Cluster), write, seen.Key)
		}
	}
	for _, deletion := range update.Deletions {
		audit.Deletions = appendDeletion(audit.Deletions, deletion.AuditedDeletion, maxClusterDeletions)
		tracked.attributeDeletion(deletion)
	}
	tracked.Audit = &audit
	return nil
}

// recordReception records that the stream has delivered without interruption from start to end.
func (a *Audit) recordReception(start, end time.Time, retryPeriod time.Duration) {
	if !end.After(a.ReceivedAt) {
		return
	}
	if !a.ReceivedAt.IsZero() && start.Sub(a.ReceivedAt) > retryPeriod {
		a.OutageStart = a.ReceivedAt
		a.OutageEnd = start
	}
	a.ReceivedAt = end
	a.IsTimeoutReported = false
}

// hasTimedOut reports whether the stream has delivered, but not within auditTimeout before now. a may be nil.
func (a *Audit) hasTimedOut(now time.Time) bool {
	return a != nil && !a.ReceivedAt.IsZero() && now.Sub(a.ReceivedAt) > auditTimeout
}

// hasOutage returns api.ClusterStatus.HasAuditOutage. a may be nil.
func (a *Audit) hasOutage(now time.Time) bool {
	return a.hasTimedOut(now) || a != nil && now.Sub(a.OutageEnd) < outageDisplayPeriod
}

func (a *Audit) isTimeoutUnreported(now time.Time) bool {
	return a.hasTimedOut(now) && !a.IsTimeoutReported
}

// reportAuditTimeout has no condition, because nothing would end it in a cluster whose stream was turned off.
func (s *State) reportAuditTimeout(name string, tracked *Cluster) {
	audit := *tracked.Audit
	audit.IsTimeoutReported = true
	tracked.Audit = &audit
	s.reportProblem(problem{
		rule: api.IncidentWindowLost, severity: api.SeverityWarning, cluster: cmp.Or(tracked.AttachedEpoch, name),
		summary: fmt.Sprintf("%s has delivered no audit event since %s", name, audit.ReceivedAt.Format(time.RFC3339)),
		advice:  "Writes across tenants are not checked. Check the API server's audit webhook, and the agent's log.",
	})
}

// addWrite reports whether added is new.
func (a *Audit) addWrite(added seenWrite) bool {
	if slices.ContainsFunc(a.SeenWrites, func(seen seenWrite) bool { return seen.Key == added.Key }) {
		return false
	}
	if evictedUntil, found := a.EvictedUntil[added.Tenant]; found && !added.Time.After(evictedUntil) {
		return false
	}
	index, _ := slices.BinarySearchFunc(a.SeenWrites, added.Time, func(seen seenWrite, at time.Time) int { return seen.Time.Compare(at) })
	a.SeenWrites = slices.Insert(slices.Clip(a.SeenWrites), index, added)
	if len(a.SeenWrites) > maxSeenWrites {
		a.evictOldestWrite()
	}
	return true
}

func (a *Audit) evictOldestWrite() {
	oldest := a.SeenWrites[0]
	a.SeenWrites = a.SeenWrites[1:]
	evictedUntil := map[uint64]time.Time{}
	// Starting again can repeat a page, but hides none.
	if len(a.EvictedUntil) < maxSeenWrites {
		maps.Copy(evictedUntil, a.EvictedUntil)
	}
	evictedUntil[oldest.Tenant] = oldest.Time
	a.EvictedUntil = evictedUntil
}

// isPermitted reports whether an exception covers write in the cluster name.
func (s *State) isPermitted(name string, write *api.ForeignWrite) bool {
	return slices.ContainsFunc(s.Settings.Exceptions, func(exception config.Exception) bool {
		return exception.Rule == api.RuleCrossTenantWrite && config.MatchGlob(exception.Cluster, name) &&
			exception.Matches(&api.Subject{Namespace: write.Namespace}, write.User, s.Time)
	})
}

func (s *State) reportForeignWrite(tracked *Cluster, epoch string, write *api.ForeignWrite, key uint64) {
	evidence := api.Evidence{
		Rule: api.RuleCrossTenantWrite, Subject: api.Subject{Namespace: write.Namespace},
		Tenants: slices.DeleteFunc([]string{write.Tenant, write.Owner}, func(tenant string) bool { return tenant == "" }),
		Summary: fmt.Sprintf("%s of %s wrote into namespace %s, which belongs to %s",
			write.User, rules.FormatTenant(write.Tenant), write.Namespace, rules.FormatTenant(write.Owner)),
		Change: fmt.Sprintf("requested %s at %s, according to the audit stream", write.Request, write.Time.UTC().Format(time.RFC3339)),
	}
	for _, added := range s.listBreaches(report{Alert: &api.Alert{Cluster: epoch, Actor: write.User, Evidence: []api.Evidence{evidence}}}) {
		// The write has no version, so its key makes the ID unique.
		added.ID += fmt.Sprintf(":%016x", key)
		s.addBreach(tracked, added)
	}
}

// attributeDeletion adds deletion to the records that its alert has opened or joined.
func (c *Cluster) attributeDeletion(deletion AlertedDeletion) {
	records := slices.DeleteFunc(slices.Concat(c.Open, c.Delayed), func(record *Record) bool {
		return record.FirstAlertID != deletion.AlertID && record.LastAlertID != deletion.AlertID
	})
	for _, key := range deletion.Conditions {
		records = slices.AppendSeq(records, c.byCondition.find(hashCondition(key)))
	}
	for _, record := range records {
		record.Deletions = appendDeletion(record.Deletions, deletion.AuditedDeletion, maxRecordDeletions)
	}
}

// appendDeletion returns the last limit of deletions and added. It does not modify deletions, which readers may share.
func appendDeletion(deletions []api.AuditedDeletion, added api.AuditedDeletion, limit int) []api.AuditedDeletion {
	if slices.ContainsFunc(deletions, func(known api.AuditedDeletion) bool { return known.AlertID == added.AlertID }) {
		return deletions
	}
	return append(slices.Clip(deletions[max(len(deletions)+1-limit, 0):]), added)
}

// FindDeleter returns the user whose deletion raised alert, or "" if none is known.
func (t *Tracker) FindDeleter(alert *api.Alert) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if tracked := t.state.findCluster(alert.Cluster); tracked != nil && tracked.Audit != nil {
		for _, deletion := range tracked.Audit.Deletions {
			if deletion.AlertID == alert.ID {
				return deletion.User
			}
		}
	}
	return ""
}

// adjustCoverage returns gaps with the state of the stream in place of the source's gap of cross-tenant-write.
func (a *Audit) adjustCoverage(gaps []action.CoverageGap, now time.Time) []action.CoverageGap {
	if a == nil || a.ReceivedAt.IsZero() {
		return gaps
	}
	rule := []string{string(api.RuleCrossTenantWrite)}
	gaps = slices.DeleteFunc(slices.Clone(gaps), func(gap action.CoverageGap) bool { return slices.Equal(gap.Rules, rule) })
	if count := a.countPendingWrites(); count > 0 {
		gaps = append(gaps, action.CoverageGap{Reason: fmt.Sprintf("the check of %s is pending", english.Plural(count, "suspected write", ""))})
	}
	if a.hasTimedOut(now) {
		return append(gaps, action.CoverageGap{Reason: "no audit event has arrived since " + a.ReceivedAt.Format(time.RFC3339), Rules: rule})
	}
	if a.hasOutage(now) {
		gaps = append(gaps, action.CoverageGap{Reason: fmt.Sprintf("writers may be unknown from %s to %s, when audit events did not arrive or were lost",
			a.OutageStart.Format(time.RFC3339), a.OutageEnd.Format(time.RFC3339))})
	}
	return append(gaps, action.CoverageGap{Reason: "writers are known from the audit stream only, whose events can be late or lost"})
}
