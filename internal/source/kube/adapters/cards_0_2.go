package adapters

import (
	corev1 "k8s.io/api/core/v1"

	"github.com/to-harbor/plimsoll/action"
)

// This file has the counters that a cell without feature.FixedCardCounters gets besides those of the cards.

// koordinatorPodsScheduler names a second counter of each card, which all pods and no Reservation charge. It exists only on
// the koordinatorIgnoringNodes.
const koordinatorPodsScheduler = "koordinator-pods"

var (
	// koordinatorIgnoringNodes has each node with a pod that ignores Reservations.
	koordinatorIgnoringNodes = NewIndex[struct{}]("Koordinator nodes with pods that ignore reservations")
	// unhealthyCards has the counter name of each card that its scheduler must not allocate.
	unhealthyCards = NewIndex[struct{}]("unhealthy cards")
)

// emitUnhealthyCards charges a counter that nothing defines for each unhealthy card, which raises unknown-device at a binding.
func emitUnhealthyCards(c *Context, pod *corev1.Pod, scheduler string, cardCharges []action.Charge) {
	if hasFixedCardCounters(c) {
		return
	}
	holder := newPodHolder(pod, scheduler+"/unhealthy")
	for _, charge := range cardCharges {
		if unhealthyCards.Has(c, charge.Counter) {
			holder.Charges = append(holder.Charges, action.Charge{
				Family: action.FamilyDevice, Counter: charge.Counter + " (unhealthy)", Amounts: action.Amounts{{Name: cardShares, Value: 1}},
			})
		}
	}
	emitCharges(c, holder)
}

// emitSplitKoordinatorCard states a card, and on one of the koordinatorIgnoringNodes its second counter.
func emitSplitKoordinatorCard(c *Context, stated card) {
	if stated.isUnhealthy {
		// Its resources may be empty. The ledger keeps its last limits.
		unhealthyCards.Publish(c, formatCardCounter(stated.scheduler, stated.node, stated.id), struct{}{})
		return
	}
	emitCard(c, stated)
	if koordinatorIgnoringNodes.Has(c, stated.node) {
		stated.scheduler = koordinatorPodsScheduler
		emitCard(c, stated)
	}
}

// emitSplitKoordinatorPod emits holder, which has the charges of usage, and the holder of the second counters.
func emitSplitKoordinatorPod(c *Context, pod *corev1.Pod, holder *action.PutCharges, usage cardUsage, role koordinatorRole) {
	node := pod.Spec.NodeName
	emitUnhealthyCards(c, pod, koordinatorScheduler, holder.Charges)
	if role.ignoresReservations {
		koordinatorIgnoringNodes.Publish(c, node, struct{}{})
	}
	if role.ignoresReservations || !role.isReservation && koordinatorIgnoringNodes.Has(c, node) {
		second := newPodHolder(pod, koordinatorPodsScheduler)
		second.Charges = listCardCharges(koordinatorPodsScheduler, node, usage)
		emitCharges(c, second)
	}
	if !role.ignoresReservations {
		c.Emit(holder)
	}
}
