package audit

import (
	"bytes"
	"slices"
	"sync"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
)

// maxClockSkew is how far the agent's clock may be behind the API server's.
const maxClockSkew = 5 * time.Second

// owner is the zero value for a namespace that has no tenant yet, or whose owner is unknown.
type owner struct {
	tenant   string
	isSystem bool
}

// ownership is a period in which a namespace had one owner.
type ownership struct {
	owner
	// start is a time of the API server from which the period certainly held. It is zero if the period follows a known one.
	start time.Time
	// end is never early: when the next owner's label was written if that is known, and otherwise when the agent saw it. It is
	// zero while the period lasts.
	end time.Time
	// writtenAt is the newest start that describeNamespace has found, and hasLabelManager says that it is that of the label's writer.
	writtenAt       time.Time
	hasLabelManager bool
}

// ownerHistory holds the owners that each namespace has had within api.MaxAuditAge, because an event can arrive after
// its namespace was relabelled or deleted.
type ownerHistory struct {
	options adapters.Options
	mutex   sync.Mutex
	periods map[string][]ownership
}

func (h *ownerHistory) describeNamespace(namespace *metav1.PartialObjectMetadata) ownership {
	described := ownership{start: namespace.CreationTimestamp.Time}
	described.isSystem = slices.Contains(h.options.SystemNamespaces, namespace.Name)
	if described.isSystem {
		return described
	}
	described.tenant = h.options.FindTenant(namespace.Labels)
	// A label that an admission webhook sets has no manager, so any update can have set it.
	entries, key := namespace.ManagedFields, ""
	if index := slices.IndexFunc(h.options.TenantLabels, func(label string) bool { return namespace.Labels[label] != "" }); index >= 0 {
		key = h.options.TenantLabels[index]
	}
	lacksLabel := func(entry metav1.ManagedFieldsEntry) bool {
		return entry.FieldsV1 == nil || !bytes.Contains(entry.FieldsV1.GetRawBytes(), []byte(`"f:`+key+`":`))
	}
	if managers := slices.DeleteFunc(slices.Clone(entries), lacksLabel); len(managers) > 0 {
		entries, described.hasLabelManager = managers, true
	}
	for _, entry := range entries {
		if entry.Time != nil && (entry.Subresource == "" || !lacksLabel(entry)) && entry.Time.After(described.start) {
			described.start = entry.Time.Time
		}
	}
	described.writtenAt = described.start
	return described
}

// recordNamespace returns the end of the former period if namespace has a new owner, and otherwise zero.
func (h *ownerHistory) recordNamespace(namespace *metav1.PartialObjectMetadata, now time.Time) (changedAt time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	current := h.describeNamespace(namespace)
	periods := h.periods[namespace.Name]
	if len(periods) > 0 {
		current.start = time.Time{}
		last := &periods[len(periods)-1]
		if last.end.IsZero() && last.owner == current.owner {
			last.writtenAt = current.writtenAt
			return changedAt
		}
		if last.end.IsZero() {
			last.end = now
		}
		// The times of managedFields are whole seconds. One that has not advanced is not that of this change.
		if labelledAt := current.writtenAt.Add(time.Second); current.hasLabelManager && current.writtenAt.After(last.writtenAt) && labelledAt.Before(last.end) {
			last.end = labelledAt
		}
		changedAt = last.end
	}
	h.periods[namespace.Name] = append(periods, current)
	return changedAt
}

func (h *ownerHistory) recordDeletion(name string, now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if periods := h.periods[name]; len(periods) > 0 {
		periods[len(periods)-1].end = now
	}
}

// listOwners returns every owner that the namespace may have had at a time, or has had since.
func (h *ownerHistory) listOwners(name string, at time.Time) (owners []owner) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, period := range h.periods[name] {
		if period.end.IsZero() || period.end.After(at.Add(-maxClockSkew)) {
			owners = append(owners, period.listOwners(at)...)
		}
	}
	return owners
}

func (o ownership) listOwners(at time.Time) []owner {
	if at.Before(o.start) {
		return []owner{{}, o.owner}
	}
	return []owner{o.owner}
}

func (h *ownerHistory) removeExpired(now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for name, periods := range h.periods {
		h.periods[name] = slices.DeleteFunc(periods, func(period ownership) bool {
			return !period.end.IsZero() && now.Sub(period.end) > api.MaxAuditAge+maxClockSkew
		})
		if len(h.periods[name]) == 0 {
			delete(h.periods, name)
		}
	}
}
