package adapters

import (
	"encoding/json"
	"strconv"
	"strings"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/quantity"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// A card's counter is charged by Reservations and by the pods that respect them. A pod may also ignore Reservations,
// so on a node with such a pod each card has a second counter, which all pods and no Reservation charge.
const (
	koordinatorScheduler             = "koordinator"
	koordinatorPodsScheduler         = "koordinator-pods"
	koordinatorGroup                 = "scheduling.koordinator.sh"
	koordinatorDeviceAnnotation      = koordinatorGroup + "/device-allocated"
	koordinatorReservationAnnotation = koordinatorGroup + "/reservation-allocated"
)

var (
	// koordinatorIgnoringNodes has each node with a pod that ignores Reservations.
	koordinatorIgnoringNodes = NewIndex[struct{}]("Koordinator nodes with pods that ignore reservations")
	// koordinatorUsedReservations has the UID of each Reservation that a pod draws from.
	koordinatorUsedReservations = NewIndex[struct{}]("used Koordinator reservations")
)

func init() {
	partialRules := []api.Rule{api.RuleCounterOvercommit, api.RuleUnknownDevice}
	register(Adapter{Name: "Koordinator's devices", Rules: []api.Rule{api.RuleUnknownDevice}, PartialRules: partialRules, Handlers: []Handler{
		OnCustomResource(commit.NewCustomKind(koordinatorGroup, "devices", "v1alpha1"), handleKoordinatorDevice),
		OnCustomResource(commit.NewCustomKind(koordinatorGroup, "reservations", "v1alpha1"), handleKoordinatorReservation),
		OnObject(commit.Pods, handleKoordinatorPod),
	}})
}

// koordinatorCard is a device's capacity in a Device object, or a share of it in an allocation.
type koordinatorCard struct {
	ID        string                     `json:"id"`
	Type      string                     `json:"type"`
	Minor     int32                      `json:"minor"`
	IsHealthy bool                       `json:"health"`
	Resources map[string]boundedQuantity `json:"resources"`
}

func (k koordinatorCard) formatID(deviceType string) string {
	return deviceType + "-" + strconv.Itoa(int(k.Minor))
}

// convertResources names resources without their domain, so that the deprecated names equal the current ones.
func (k koordinatorCard) convertResources() map[string]int64 {
	amounts := map[string]int64{}
	for name, amount := range k.Resources {
		name = strings.TrimPrefix(strings.TrimPrefix(name, "koordinator.sh/"), "kubernetes.io/")
		amounts[name] = max(amounts[name], min(quantity.TruncateToUnit(amount.Quantity, action.UnitCount), 1<<48))
	}
	return amounts
}

type koordinatorDevice struct {
	metav1.ObjectMeta `json:"metadata"`
	Spec              struct {
		Devices []koordinatorCard `json:"devices"`
	} `json:"spec"`
}

type koordinatorReservation struct {
	metav1.ObjectMeta `json:"metadata"`
	Spec              struct {
		PreAllocation bool `json:"preAllocation"`
	} `json:"spec"`
	Status struct {
		Phase    string `json:"phase"`
		NodeName string `json:"nodeName"`
	} `json:"status"`
}

func handleKoordinatorDevice(c *Context, device *koordinatorDevice) {
	claimResources(c, "koordinator.sh/gpu.shared", "kubernetes.io/gpu", "kubernetes.io/gpu-core", "kubernetes.io/gpu-memory", "kubernetes.io/gpu-memory-ratio")
	node, units := device.Name, map[string]string{"gpu-memory": action.UnitBytes}
	annotatedNodes.Publish(c, FormatKey(node, koordinatorDeviceAnnotation), struct{}{})
	addWritableAnnotationGap(c, "Koordinator's devices", koordinatorDeviceAnnotation)
	hasIgnoringPod := koordinatorIgnoringNodes.Has(c, node)
	for _, card := range device.Spec.Devices {
		id := card.formatID(card.Type)
		if !card.IsHealthy {
			// Its resources may be empty. The ledger keeps its last limits.
			unhealthyCards.Publish(c, formatCardCounter(koordinatorScheduler, node, id), struct{}{})
			continue
		}
		// The Device can outlive its Node, and is then rewritten for the new machine.
		uid := types.UID(ShortenName(string(device.UID) + "/" + card.ID))
		if card.Type == "gpu" && card.ID != "" {
			// That is the GPU's UUID, which outlasts a deletion of the Device.
			uid = types.UID(ShortenName(card.ID))
		}
		emitCard(c, koordinatorScheduler, node, id, uid, card.convertResources(), units)
		if hasIgnoringPod {
			emitCard(c, koordinatorPodsScheduler, node, id, uid, card.convertResources(), units)
		}
	}
}

func parseKoordinatorUsage(c *Context, annotation string) cardUsage {
	var allocations map[string][]koordinatorCard
	if json.Unmarshal([]byte(annotation), &allocations) != nil {
		addAnnotationGap(c, koordinatorDeviceAnnotation)
		return nil
	}
	usage := cardUsage{}
	for deviceType, cards := range allocations {
		for _, card := range cards {
			usage.addAll(cardUsage{card.formatID(deviceType): card.convertResources()})
		}
	}
	return usage
}

// formatReservationHolder names the holder of a Reservation, or of a pod that acts as one. An ordinary pod's differs, so
// that no annotation can draw from it.
func formatReservationHolder(uid string) string {
	return uid + "/" + koordinatorScheduler + "/reservation"
}

func handleKoordinatorReservation(c *Context, reservation *koordinatorReservation) {
	annotation, status := reservation.Annotations[koordinatorDeviceAnnotation], reservation.Status
	if annotation == "" || status.NodeName == "" || status.Phase != "Available" && status.Phase != "Waiting" {
		return
	}
	// Such a Reservation covers the devices of a running pod, which names it only in a later commit.
	if reservation.Spec.PreAllocation && !koordinatorUsedReservations.Has(c, string(reservation.UID)) {
		return
	}
	if charges := listCardCharges(koordinatorScheduler, status.NodeName, parseKoordinatorUsage(c, annotation)); len(charges) > 0 {
		c.Emit(&action.PutCharges{Holder: formatReservationHolder(string(reservation.UID)), Name: "reservation " + reservation.Name, Charges: charges})
	}
}

func handleKoordinatorPod(c *Context, pod *corev1.Pod) {
	if !isCharged(pod) {
		return
	}
	annotation, isAllocated := readPodAnnotation(c, pod, koordinatorDeviceAnnotation, "koordinator.sh/gpu.shared", "koordinator.sh/gpu",
		"koordinator.sh/gpu-core", "koordinator.sh/gpu-memory", "koordinator.sh/gpu-memory-ratio", nvidiaResource)
	if !isAllocated {
		return
	}
	node, usage := pod.Spec.NodeName, parseKoordinatorUsage(c, annotation)
	charges := listCardCharges(koordinatorScheduler, node, usage)
	if len(charges) == 0 {
		return
	}
	emitUnhealthyCards(c, pod, koordinatorScheduler, charges)
	ignoresReservations := pod.Labels[koordinatorGroup+"/reservation-ignored"] == "true"
	isReservation := pod.Labels[koordinatorGroup+"/operating-mode"] == "Reservation"
	if ignoresReservations {
		koordinatorIgnoringNodes.Publish(c, node, struct{}{})
	}
	if ignoresReservations || !isReservation && koordinatorIgnoringNodes.Has(c, node) {
		emitSchedulerCharges(c, pod, koordinatorPodsScheduler, listCardCharges(koordinatorPodsScheduler, node, usage))
	}
	if !ignoresReservations {
		holder := newPodHolder(pod, koordinatorScheduler)
		holder.Charges = charges
		if isReservation {
			holder.Holder = formatReservationHolder(string(pod.UID))
		}
		holder.DrawsFrom = findKoordinatorReservation(c, pod)
		c.Emit(holder)
	}
}

// findKoordinatorReservation returns the holder that pod draws from, if any.
func findKoordinatorReservation(c *Context, pod *corev1.Pod) string {
	annotation := pod.Annotations[koordinatorReservationAnnotation]
	if annotation == "" {
		return ""
	}
	var reservation struct {
		UID string `json:"uid"`
	}
	if json.Unmarshal([]byte(annotation), &reservation) != nil || reservation.UID == "" || reservation.UID == string(pod.UID) {
		addAnnotationGap(c, koordinatorReservationAnnotation)
		return ""
	}
	koordinatorUsedReservations.Publish(c, reservation.UID, struct{}{})
	return formatReservationHolder(reservation.UID)
}
