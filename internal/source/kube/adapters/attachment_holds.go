package adapters

import (
	"bytes"
	"slices"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/sets"

	"github.com/to-harbor/plimsoll/action"
)

// This file keeps the holds that a tenant removes from networkStatusAnnotation. Multus itself rewrites that annotation for each
// new sandbox, but through the status subresource, which tenants cannot write.

const (
	attachmentDefinitions = "network-attachment-definitions.k8s.cni.cncf.io"
	statusSubresource     = "status"
	// networkStatusField is the key of networkStatusAnnotation in managedFields.
	networkStatusField = `"f:` + networkStatusAnnotation + `":`

	secondaryAddressPurpose = "secondary-addresses"
	virtualFunctionPurpose  = "virtual-functions"
	// guidPurpose holds what networksAnnotation lists, which Multus does not rewrite.
	guidPurpose = "guids"
)

// machineAddresses maps "UID/purpose" of a virtual machine's pod to the counters that its annotations have listed.
var machineAddresses = newRetainedTextIndex("virtual machine addresses")

// isNetworkStatusReported reports whether the status subresource last wrote the networkStatusAnnotation of pod.
func isNetworkStatusReported(pod *corev1.Pod) bool {
	return slices.ContainsFunc(pod.ManagedFields, func(entry metav1.ManagedFieldsEntry) bool {
		return entry.Subresource == statusSubresource && entry.FieldsV1 != nil && bytes.Contains(entry.FieldsV1.GetRawBytes(), []byte(networkStatusField))
	})
}

// releaseAttachments frees the secondary addresses and functions of a bound pod that no longer has any.
func releaseAttachments(c *Context, pod *corev1.Pod) {
	annotation, isAnnotated := pod.Annotations[networkStatusAnnotation]
	_, hasNetworks := pod.Annotations[networksAnnotation]
	if !keepsCharges(c) || pod.Spec.NodeName == "" || pod.Spec.HostNetwork || !isAnnotated && !hasNetworks && !establishedDefinitions.Has(c, attachmentDefinitions) {
		return
	}
	isCleared := (annotation == "" || annotation == "[]") && isNetworkStatusReported(pod)
	hasLeftNode := !holdsAddresses(pod) || !isOnCurrentNode(c, pod)
	if hasLeftNode {
		emitRelease(c, pod, guidPurpose)
	}
	if isCleared || hasLeftNode || hasLostSandbox(c, pod) {
		emitRelease(c, pod, secondaryAddressPurpose)
		emitRelease(c, pod, virtualFunctionPurpose)
	}
}

// emitAttachmentHolds is emitHolds for what an annotation of Multus lists.
func emitAttachmentHolds(c *Context, pod *corev1.Pod, purpose string, family action.Family, counters sets.Set[string]) {
	if !keepsCharges(c) {
		emitHolds(c, pod, purpose, family, counters)
		return
	}
	// The addresses of a virtual machine belong to none of its pods, so the ledger cannot keep them with one.
	if key := FormatKey(string(pod.UID), purpose); family == action.FamilyAddress && isVirtualMachinePod(pod) {
		handOverHolds(c, pod, purpose, counters)
		if purpose != guidPurpose && isNetworkStatusReported(pod) {
			replaceValues(c, machineAddresses, key, counters)
		} else {
			counters = keepValues(c, machineAddresses, key, counters)
		}
		emitHolds(c, pod, purpose, family, counters)
		return
	}
	// Most pods have only the default network, and need no empty holder.
	_, hasNetworks := pod.Annotations[networksAnnotation]
	if counters.Len() == 0 && (!hasNetworks || purpose == guidPurpose) || !isOnCurrentNode(c, pod) {
		return
	}
	holder := newPodHolder(pod, purpose)
	holder.Pod = string(pod.UID)
	for _, counter := range sets.List(counters) {
		holder.Charges = append(holder.Charges, action.Charge{Family: family, Counter: counter})
	}
	if purpose == guidPurpose || !isNetworkStatusReported(pod) {
		holder.Record = hashRecord(sets.List(counters))
	}
	contributeHolds(c, holder)
}

// handOverHolds ends the holds that pod had before a virtual machine became its controller, unless its tenant has edited them.
func handOverHolds(c *Context, pod *corev1.Pod, purpose string, counters sets.Set[string]) {
	if counters.Len() == 0 {
		return
	}
	holder := newPodHolder(pod, purpose)
	if purpose == guidPurpose || !isNetworkStatusReported(pod) {
		holder.Pod, holder.Record, holder.FormerRecord = string(pod.UID), "virtual machine", hashRecord(sets.List(counters))
	}
	c.Emit(holder)
}
