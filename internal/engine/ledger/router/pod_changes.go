package router

import (
	"strings"

	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// podChangeLog lists what the current action has done to pods. The shards compare each bind with the record that it
// replaces. That is not the difference that the whole action makes if it changes a pod twice, or a unit after a pod.
type podChangeLog struct {
	changes []podChange
	// conversionsByNode has the changes of unit that follow some element of changes.
	conversionsByNode map[uint32][]nodeConversion
	// hasRepeatedPod misses a pod that is bound after its unbind.
	hasRepeatedPod, hasUnbind, hasExisting bool
}

// podChange is a bind that changes a pod's node or requests, or an unbind. Its key is empty in a snapshot.
type podChange struct {
	key string
	// requests, node and tenant are those before the change. requests is empty for a new pod.
	requests     amount.Packed
	node, tenant uint32
	// isOrphan reports that the pod has no tenant after the change.
	isExisting, isOrphan bool
}

type nodeConversion struct {
	units amount.UnitChanges
	// changeCount is the number of podChangeLog.changes that precede it.
	changeCount int
}

// logPodChange logs that the record pod replaces former, which is 0 for a new pod. For an unbind both are the same.
func (r *Router) logPodChange(pod, former store.Handle, isExisting bool) {
	if !r.flags.Has(batch.Compound) || !r.context.Settings.Has(feature.TransactionPodChanges) {
		return
	}
	log, change := &r.work.podChanges, podChange{isExisting: isExisting, isOrphan: r.directory.GetPod(pod).GetTenant() == NoTenant}
	if former != 0 {
		record := r.directory.GetPod(former)
		change.requests, change.node, change.tenant = record.GetRequests(), record.GetNode(), record.GetTenant()
		log.hasRepeatedPod = log.hasRepeatedPod || record.GetOrigin().GetStamp() == r.stamp
	}
	switch {
	case r.isTransaction():
		change.key = r.directory.GetKey(Pod, pod)
		log.hasUnbind, log.hasExisting = log.hasUnbind || pod == former, log.hasExisting || isExisting
	case pod == former && r.directory.tenants.Get(change.tenant).hasQuota:
		// Only the unbinds of a snapshot precede its nodes, and it frees their records at once.
		change.requests = amount.Packed(strings.Clone(string(change.requests)))
	default:
		return
	}
	log.changes = append(log.changes, change)
}

func (l *podChangeLog) addConversion(node uint32, units amount.UnitChanges) {
	if len(units) > 0 && len(l.changes) > 0 {
		store.Put(&l.conversionsByNode, node, append(l.conversionsByNode[node], nodeConversion{units, len(l.changes)}))
	}
}

// hasRepeatedKey reports whether two changes have one pod. Unlike hasRepeatedPod, it detects a bind that follows an unbind.
func (l *podChangeLog) hasRepeatedKey() bool {
	isChanged := map[string]bool{}
	for index := range l.changes {
		isChanged[l.changes[index].key] = true
	}
	return len(isChanged) < len(l.changes)
}

// finishPodChanges empties the log, after correcting the comparisons of the shards if they need it.
func (r *Router) finishPodChanges() {
	log := &r.work.podChanges
	if log.hasRepeatedPod || log.hasUnbind && (log.hasExisting || log.hasRepeatedKey()) || len(log.conversionsByNode) > 0 {
		r.shards.Flush(r.work.Reporter.ActionIndex)
		r.compareChangedPods(log)
	}
	clear(log.changes)
	store.Truncate(&log.changes)
	*log = podChangeLog{changes: log.changes}
}

func (r *Router) compareChangedPods(log *podChangeLog) {
	firstByKey, lastIndexByKey := map[string]podChange{}, map[string]int{}
	// exemptionsByKey has the last existing bind that follows a change which is not.
	exemptionsByKey := map[string]podChange{}
	// adoptedByKey has the requests of each pod that was adopted between two of its changes.
	adoptedByKey := map[string]amount.Packed{}
	for index, change := range log.changes {
		if previous, found := lastIndexByKey[change.key]; found && change.isExisting && !log.changes[previous].isExisting {
			exemptionsByKey[change.key] = change
		}
		if previous, found := lastIndexByKey[change.key]; found && log.changes[previous].isOrphan && change.tenant != NoTenant {
			adoptedByKey[change.key] = change.requests
		}
		lastIndexByKey[change.key] = index
		if first, found := firstByKey[change.key]; found && r.isTransaction() {
			if first.isExisting {
				firstByKey[change.key] = change // what was stated as existing counts as there before
			}
			continue
		}
		stated := change.requests
		for _, conversion := range log.conversionsByNode[change.node] {
			if index < conversion.changeCount {
				change.requests = conversion.units.ConvertPacked(change.requests)
			}
		}
		if change.tenant != NoTenant {
			r.shards.NoteConversion(change.tenant, stated, change.requests)
		}
		firstByKey[change.key] = change
	}
	if !r.isTransaction() {
		return
	}
	var comparisons []PodComparison
	for index, last := range log.changes {
		pod := r.directory.findObject(objectKey{last.key, store.HashKey(last.key), Pod})
		if pod == 0 || lastIndexByKey[last.key] != index {
			continue
		}
		first, compared := firstByKey[last.key], PodComparison{Pod: r.directory.GetPod(pod), IsExisting: last.isExisting}
		compared.Requests = compared.Pod.GetRequests()
		if first.node == compared.Pod.GetNode() {
			compared.NodeRequests = first.requests
		}
		switch adopted, isAdopted := adoptedByKey[last.key]; {
		case last.isOrphan:
			compared.QuotaRequests = compared.Requests // a later adoption raises no quota
		case isAdopted:
			compared.QuotaRequests = adopted
		case first.tenant == compared.Pod.GetTenant():
			compared.QuotaRequests = first.requests
		}
		comparisons = append(comparisons, compared)
		// An existing bind does not exempt what remains of an earlier one.
		if exemption, found := exemptionsByKey[last.key]; found && last.isExisting {
			compared.Requests = amount.Packed(strings.Clone(string(r.limitRequests(compared.Requests.Unpack(), exemption.requests))))
			compared.IsExisting = false
			if exemption.node != compared.Pod.GetNode() {
				compared.NodeRequests = compared.Requests
			}
			comparisons = append(comparisons, compared)
		}
	}
	r.shards.ComparePods(comparisons)
}

// PodComparison is a live pod that the current transaction has bound.
type PodComparison struct {
	Pod PodRecord
	// NodeRequests and QuotaRequests are what it charged its present node and quota before the action, in the present units.
	NodeRequests, QuotaRequests amount.Packed
	// Requests is at most what it charges now, and IsExisting is Bind.Existing of the bind that stated it.
	Requests   amount.Packed
	IsExisting bool
}
