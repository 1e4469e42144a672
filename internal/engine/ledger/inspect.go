package ledger

import (
	"slices"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// This file has what commands read of a private copy of a ledger. No cell calls it.

// Pod is a live pod.
type Pod struct {
	ID, Namespace, Name, Tenant, Node string
	// Claims has the sorted identifiers of the claims that it lists.
	Claims []string
}

// GetTime returns the time of the last evaluation.
func (l *Ledger) GetTime() time.Time { return l.context.Now }

// InspectCondition returns the finding of the condition with key, whether or not it was reported. That of a node, pool,
// quota or named counter has all its direct holders, in no order. The version of a holder from an earlier epoch is 0 for the
// last action of the previous epoch, and counts back from there.
func (l *Ledger) InspectCondition(key api.ConditionKey) (api.Finding, bool) {
	l.context.OrdersEarlierEpochs = true
	defer func() { l.context.OrdersEarlierEpochs = false }()
	finding, found := l.tracker.InspectCondition(key, l.getHeader())
	l.finishRead(&finding)
	return finding, found
}

// FindPod returns the live pod with the identifier id.
func (l *Ledger) FindPod(id string) (pod Pod, found bool) {
	var read rules.Object
	if found = (contents{&l.pipeline}).Read(rules.PodObject, id, &read); found {
		pod = Pod{
			ID: id, Namespace: strings.Clone(read.Namespace), Name: strings.Clone(read.Name), Tenant: strings.Clone(read.Tenant),
			Node: strings.Clone(read.Node), Claims: cloneSorted(read.Names),
		}
	}
	l.finishRead(&pod)
	return pod, found
}

// ListClaimPods returns the sorted identifiers of the pods that list claim.
func (l *Ledger) ListClaimPods(claim string) (ids []string) {
	contents{&l.pipeline}.VisitReferrers(rules.ClaimObject, claim, func(id string) { ids = append(ids, id) })
	ids = cloneSorted(ids)
	l.finishRead(&ids)
	return ids
}

func cloneSorted(ids []string) (cloned []string) {
	for _, id := range ids {
		cloned = append(cloned, strings.Clone(id))
	}
	slices.Sort(cloned)
	return slices.Compact(cloned)
}

// ListHolderIDs returns the identifiers of the holders of named counters, in no order.
func (l *Ledger) ListHolderIDs() []string {
	ids := l.trackers.ListHolders()
	l.finishRead(&ids)
	return ids
}
