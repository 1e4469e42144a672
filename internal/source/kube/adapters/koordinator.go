package adapters

import (
	"encoding/json"
	"maps"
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

// Each resource of a card is charged by Reservations and by the pods that respect them. A pod may also ignore Reservations,
// so each has a twin with koordinatorPodsSuffix, which all pods and no Reservation charge.
const (
	koordinatorScheduler             = "koordinator"
	koordinatorPodsSuffix            = "-of-pods"
	koordinatorGroup                 = "scheduling.koordinator.sh"
	koordinatorDeviceAnnotation      = koordinatorGroup + "/device-allocated"
	koordinatorReservationAnnotation = koordinatorGroup + "/reservation-allocated"
)

var (
	koordinatorDevices = commit.NewCustomKind(koordinatorGroup, "devices", "v1alpha1")
	// koordinatorPreAllocations has the UID of each Reservation that may cover the devices of a running pod.
	koordinatorPreAllocations = NewIndex[struct{}]("Koordinator reservations with preAllocation")
	// koordinatorUsedReservations has the UID of each Reservation that a pod draws from.
	koordinatorUsedReservations = NewIndex[struct{}]("used Koordinator reservations")
)

func init() {
	partialRules := []api.Rule{api.RuleCounterOvercommit, api.RuleUnknownDevice}
	register(Adapter{Name: "Koordinator's devices", Rules: []api.Rule{api.RuleUnknownDevice}, PartialRules: partialRules, Handlers: []Handler{
		OnCustomResource(koordinatorDevices, handleKoordinatorDevice),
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
	for _, listed := range device.Spec.Devices {
		// The Device can outlive its Node, and is then rewritten for the new machine.
		uid := types.UID(ShortenName(string(device.UID) + "/" + listed.ID))
		if listed.Type == "gpu" && listed.ID != "" {
			// That is the GPU's UUID, which outlasts a deletion of the Device.
			uid = types.UID(ShortenName(listed.ID))
		}
		stated := card{
			scheduler: koordinatorScheduler, node: node, id: listed.formatID(listed.Type), uid: uid,
			limits: listed.convertResources(), units: units, isUnhealthy: !listed.IsHealthy,
		}
		switch {
		case !hasFixedCardCounters(c):
			emitSplitKoordinatorCard(c, stated)
			continue
		case stated.isUnhealthy:
			// Its resources may be empty or 0. The ledger keeps its last limits.
			stated.limits = nil
		default:
			stated.limits, stated.units = addPodResources(stated.limits), addPodResources(units)
		}
		emitCard(c, stated)
	}
}

// addPodResources returns a copy of values in which each resource has its twin.
func addPodResources[Value any](values map[string]Value) map[string]Value {
	extended := maps.Clone(values)
	for name, value := range values {
		extended[name+koordinatorPodsSuffix] = value
	}
	return extended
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
	if reservation.Spec.PreAllocation {
		koordinatorPreAllocations.Publish(c, string(reservation.UID), struct{}{})
	}
	if status.NodeName == "" || status.Phase != "Available" && status.Phase != "Waiting" {
		return
	}
	// Such a Reservation covers the devices of a running pod, which names it only in a later commit.
	if reservation.Spec.PreAllocation && !koordinatorUsedReservations.Has(c, string(reservation.UID)) {
		return
	}
	holder := &action.PutCharges{Holder: formatReservationHolder(string(reservation.UID)), Name: "reservation " + reservation.Name}
	if annotation != "" {
		holder.Charges = listCardCharges(koordinatorScheduler, status.NodeName, parseKoordinatorUsage(c, annotation))
	}
	if !keepsCharges(c) {
		emitCharges(c, holder)
		return
	}
	// It is stated without charges too, because a removal of the annotation releases nothing.
	holder.Record = hashRecord(holder.Charges)
	c.Emit(holder)
}

// koordinatorRole is how the labels of a pod relate it to Reservations.
type koordinatorRole struct{ ignoresReservations, isReservation bool }

func handleKoordinatorPod(c *Context, pod *corev1.Pod) {
	if !isCharged(pod) {
		return
	}
	annotation, isAllocated := readPodAnnotation(c, pod, koordinatorDeviceAnnotation, "koordinator.sh/gpu.shared", "koordinator.sh/gpu",
		"koordinator.sh/gpu-core", "koordinator.sh/gpu-memory", "koordinator.sh/gpu-memory-ratio", nvidiaResource)
	if !isAllocated {
		return
	}
	usage := parseKoordinatorUsage(c, annotation)
	if len(usage) == 0 {
		return
	}
	role := koordinatorRole{pod.Labels[koordinatorGroup+"/reservation-ignored"] == "true", pod.Labels[koordinatorGroup+"/operating-mode"] == "Reservation"}
	holder, reservationUID := newPodHolder(pod, koordinatorScheduler), ""
	if !role.ignoresReservations {
		if reservationUID = findKoordinatorReservation(c, pod); reservationUID != "" {
			holder.DrawsFrom = formatReservationHolder(reservationUID)
		}
		if role.isReservation {
			holder.Holder = formatReservationHolder(string(pod.UID))
		}
	}
	if !hasFixedCardCounters(c) {
		holder.Charges = listCardCharges(koordinatorScheduler, pod.Spec.NodeName, usage)
		emitSplitKoordinatorPod(c, pod, holder, usage, role)
		return
	}
	if !c.State.IsReadable(commit.Definitions) {
		// No Device is read then, and only such a pod shows that the cluster has any.
		c.Output.Gaps = append(c.Output.Gaps, c.Options.NewKindGap(koordinatorDevices, c.State.GetUnreadableCause(commit.Definitions)))
	}
	// Only such a Reservation legitimately gains a pod after its binding.
	if reservationUID != "" && koordinatorPreAllocations.Has(c, reservationUID) {
		reservationUID = ""
	}
	holder.Charges = listCardCharges(koordinatorScheduler, pod.Spec.NodeName, role.selectResources(usage))
	emitPodHolder(c, holder, pod, newCardRecord([]cardUsage{usage}, role, reservationUID))
}

// selectResources returns what a pod with usage charges.
func (r koordinatorRole) selectResources(usage cardUsage) cardUsage {
	charged := cardUsage{}
	for id, amounts := range usage {
		for name, amount := range amounts {
			if !r.ignoresReservations {
				charged.add(id, name, amount)
			}
			if r.ignoresReservations || !r.isReservation {
				charged.add(id, name+koordinatorPodsSuffix, amount)
			}
		}
	}
	return charged
}

// findKoordinatorReservation returns the UID of the Reservation that pod draws from, if any.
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
	return reservation.UID
}
