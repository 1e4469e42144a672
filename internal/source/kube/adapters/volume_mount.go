package adapters

import (
	corev1 "k8s.io/api/core/v1"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

var (
	// volumeClaimUIDs maps "namespace/name" of a PersistentVolumeClaim to its UID.
	volumeClaimUIDs = NewIndex[string]("volume claim UIDs")
	// claimedStorage maps that UID to the hold of the volume that is bound to it.
	claimedStorage = NewIndex[action.Charge]("claimed storage")
	// volumeClaimNamespaces has each namespace with a PersistentVolumeClaim.
	volumeClaimNamespaces = NewIndex[struct{}]("namespaces with volume claims")
	// firstVolumeOwners maps such a namespace to its first tenant since it has had one.
	firstVolumeOwners = newRetainedTextIndex("first owners of volume claims")
	// transferredNamespaces has those that now have another tenant.
	transferredNamespaces = NewIndex[struct{}]("transferred namespaces")
)

func init() {
	register(Adapter{Name: "mounted volumes", PartialRules: []api.Rule{api.RuleVolumeConflict}, Handlers: []Handler{
		OnObject(commit.PersistentVolumeClaims, publishVolumeClaim), OnObject(commit.Namespaces, publishTransfer), OnObject(commit.Pods, adaptVolumeMounts),
	}})
}

func publishVolumeClaim(c *Context, claim *corev1.PersistentVolumeClaim) {
	volumeClaimUIDs.Publish(c, FormatKey(claim.Namespace, claim.Name), string(claim.UID))
	volumeClaimNamespaces.Publish(c, claim.Namespace, struct{}{})
	claimedVolumeNames.Publish(c, hashBindingField(string(claim.UID)), claim.Spec.VolumeName)
}

func publishTransfer(c *Context, namespace *corev1.Namespace) {
	tenant := c.Options.FindTenant(namespace.Labels)
	if tenant != "" && volumeClaimNamespaces.Has(c, namespace.Name) && keepFirstValue(c, firstVolumeOwners, namespace.Name, tenant) != tenant {
		transferredNamespaces.Publish(c, namespace.Name, struct{}{})
	}
}

// adaptVolumeMounts holds the storage that pod mounts. A volume's own holder keeps the tenant that it was bound for, so only
// this shows that a later owner of the namespace uses it.
func adaptVolumeMounts(c *Context, pod *corev1.Pod) {
	if len(pod.Spec.Volumes) == 0 || !isCharged(pod) {
		return
	}
	holder := newPodHolder(pod, "volumes")
	claimCount := 0
	for _, volume := range pod.Spec.Volumes {
		if volume.PersistentVolumeClaim == nil {
			continue
		}
		claimCount++
		if uid, exists := volumeClaimUIDs.Get(c, FormatKey(pod.Namespace, volume.PersistentVolumeClaim.ClaimName)); exists {
			if hold, isBound := claimedStorage.Get(c, uid); isBound {
				hold.Erases = false
				holder.Charges = append(holder.Charges, hold)
			}
		}
	}
	// Elsewhere a conflict has alerted at the volume's binding. After a transfer that transferredNamespaces lacks, the
	// ledger still blames the new tenant's first hold.
	holder.Existing = !transferredNamespaces.Has(c, pod.Namespace)
	emitPodHolder(c, holder, pod, podRecord{derivation: describeDerivation(len(holder.Charges) == claimCount)})
}
