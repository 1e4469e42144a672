package adapters

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"maps"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// This file states holders so that only an observed release or the pod's end lowers their charges. The ledger remembers them,
// so that holds across a restart of the agent and a lost window too. journal/kept-charges.md has the reasons.

func keepsCharges(c *Context) bool { return c.Options.FeatureVersion.Has(feature.KeptCharges) }

// recordHashBytes is enough that a tenant cannot find a second input with the same hash.
const recordHashBytes = 12

// hashRecord identifies values by their content. They must have no pointers.
func hashRecord(values ...any) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%#v", values))
	return base64.RawURLEncoding.EncodeToString(digest[:recordHashBytes])
}

// podRecord is the part of a pod's labels and annotations that the charges of one holder are derived from.
type podRecord struct {
	// request is the hashRecord of what the pod takes, and cards that of where it takes it. Either may be empty.
	request, cards string
	// derivation says whether the other objects that the charges depend on are known.
	derivation derivation
}

type derivation uint8

const (
	// selfContained charges depend on no other object.
	selfContained derivation = iota
	// complete charges replace incomplete ones.
	complete
	// incomplete charges are a lower bound.
	incomplete
)

func describeDerivation(isComplete bool) derivation {
	if isComplete {
		return complete
	}
	return incomplete
}

// newCardRecord returns the record of an allocation with one entry for each container, or with one for the whole pod.
func newCardRecord(entries []cardUsage, otherInputs ...any) podRecord {
	var shares, cards [][]string
	for _, entry := range entries {
		ids := slices.Sorted(maps.Keys(entry))
		var amounts []string
		for _, id := range ids {
			amounts = append(amounts, fmt.Sprint(entry[id]))
		}
		cards = append(cards, ids, slices.Clone(amounts))
		slices.Sort(amounts)
		shares = append(shares, amounts)
	}
	return podRecord{request: hashRecord(shares, otherInputs), cards: hashRecord(cards)}
}

// tieHolder makes holder last as long as pod is bound.
func tieHolder(c *Context, holder *action.PutCharges, pod *corev1.Pod, record podRecord) {
	if !keepsCharges(c) {
		return
	}
	holder.Pod, holder.Record = string(pod.UID), record.request+"."+record.cards
	switch incompleteRecord := holder.Record + "?"; record.derivation {
	case complete:
		holder.FormerRecord = incompleteRecord
	case incomplete:
		holder.Record = incompleteRecord
	case selfContained:
	}
}

// IsTiedToPod reports whether the ledger keeps holder for as long as its pod is bound. The holder of a claim without a record
// names a pod only so that snapshots keep it.
func IsTiedToPod(holder *action.PutCharges) bool {
	return holder.Pod != "" && (holder.Record != "" || strings.HasPrefix(holder.Holder, holder.Pod+"/"))
}

// emitPodHolder emits holder, unless it has no charge, for as long as pod is bound.
func emitPodHolder(c *Context, holder *action.PutCharges, pod *corev1.Pod, record podRecord) {
	tieHolder(c, holder, pod, record)
	// The kubelet hands out the cards when it admits the pod. Until then a scheduler may move the request to others.
	if !keepsCharges(c) || record.cards == "" || isAdmitted(pod) || len(holder.Charges) == 0 {
		emitCharges(c, holder)
		return
	}
	c.Contribute(Contribution{Body: holder, Restate: func(previous Contribution, isOwnCommit bool) action.Body {
		restated := *holder
		restated.Existing = !isOwnCommit
		if former, exists := previous.Body.(*action.PutCharges); exists && strings.HasPrefix(former.Record, record.request+".") {
			restated.FormerRecord = former.Record
		}
		return &restated
	}})
}

// emitRelease states that the holder of purpose has no charge, although pod is still bound.
func emitRelease(c *Context, pod *corev1.Pod, purpose string) {
	if keepsCharges(c) && pod.Spec.NodeName != "" && !isFinished(pod) {
		c.Emit(newPodHolder(pod, purpose))
	}
}

// emitTentativeBind states a pod that has a node and shows no admission. A client may have erased that from its status.
func emitTentativeBind(c *Context, pod *corev1.Pod) {
	if keepsCharges(c) {
		c.Contribute(newTentativeBind(string(pod.UID), pod.Namespace, pod.Spec.NodeName))
	}
}

// newTentativeBind changes nothing, so only a snapshot needs it.
func newTentativeBind(pod, namespace, node string) Contribution {
	return Contribution{Body: &action.Bind{Pod: pod, Namespace: namespace, Node: node, Tentative: true}, Restate: func(Contribution, bool) action.Body { return nil }}
}
