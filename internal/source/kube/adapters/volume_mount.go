package adapters

import (
	"slices"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/component-helpers/storage/ephemeral"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

var (
	// volumeClaimUIDs maps "namespace/name" of a PersistentVolumeClaim to its UID.
	volumeClaimUIDs = NewIndex[string]("volume claim UIDs")
	// claimedStorage maps that UID to the storage of the volume that is bound to it.
	claimedStorage = NewIndex[boundStorage]("claimed storage")
	// volumeClaimNamespaces has each namespace with a PersistentVolumeClaim.
	volumeClaimNamespaces = NewIndex[struct{}]("namespaces with volume claims")
	// firstVolumeOwners maps such a namespace to its first tenant since it has had one.
	firstVolumeOwners = newRetainedTextIndex("first owners of volume claims")
	// transferredNamespaces has those that now have another tenant.
	transferredNamespaces = NewIndex[struct{}]("transferred namespaces")
)

// boundStorage is what a pod needs of the volume of its claim.
type boundStorage struct {
	storage
	// isShared reports that the volume is meant for reading. Only isWriteProtected keeps a pod from writing to it.
	isShared, isWriteProtected bool
}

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

func checksStorageWriters(c *Context) bool {
	return c.Options.FeatureVersion.Has(feature.StorageWriters)
}

func findBoundStorage(c *Context, namespace, claimName string) (bound boundStorage, isBound bool) {
	if uid, exists := volumeClaimUIDs.Get(c, FormatKey(namespace, claimName)); exists {
		return claimedStorage.Get(c, uid)
	}
	return boundStorage{}, false
}

// listMounts returns the mounts of the containers of pod by their volume. A block device is a writable mount. The kubelet gives a
// container no access to a volume that it does not mount.
func listMounts(c *Context, pod *corev1.Pod) map[string][]corev1.VolumeMount {
	mounts := map[string][]corev1.VolumeMount{}
	addMounts := func(volumeMounts []corev1.VolumeMount, devices []corev1.VolumeDevice) {
		for _, mount := range volumeMounts {
			mounts[mount.Name] = append(mounts[mount.Name], mount)
		}
		for _, device := range devices {
			mounts[device.Name] = append(mounts[device.Name], corev1.VolumeMount{})
		}
	}
	for _, container := range slices.Concat(pod.Spec.InitContainers, pod.Spec.Containers) {
		addMounts(container.VolumeMounts, container.VolumeDevices)
	}
	if checksStorageWriters(c) {
		for _, container := range pod.Spec.EphemeralContainers {
			addMounts(container.VolumeMounts, container.VolumeDevices)
		}
	}
	return mounts
}

// adaptVolumeMounts holds the storage that pod mounts. A volume's own holder keeps the tenant that it was bound for, so only
// this shows that a later owner of the namespace uses it, or that a pod writes to a volume that is meant for reading.
func adaptVolumeMounts(c *Context, pod *corev1.Pod) {
	if len(pod.Spec.Volumes) == 0 || !isCharged(pod) {
		return
	}
	holder := newPodHolder(pod, "volumes")
	isComplete, mounts := true, listMounts(c, pod)
	for _, volume := range pod.Spec.Volumes {
		claim := volume.PersistentVolumeClaim
		if volume.Ephemeral != nil && checksStorageWriters(c) {
			claim = &corev1.PersistentVolumeClaimVolumeSource{ClaimName: ephemeral.VolumeClaimName(pod, &volume)}
		}
		if claim == nil {
			continue
		}
		bound, isBound := findBoundStorage(c, pod.Namespace, claim.ClaimName)
		isComplete = isComplete && isBound
		reached := bound.selectNode(c, pod.Spec.NodeName)
		holder.Charges = append(holder.Charges, reached.listHolds(c, action.Charge{Shared: bound.isShared}, "")...)
		if !bound.isShared || bound.isWriteProtected || claim.ReadOnly || !checksStorageWriters(c) {
			continue
		}
		// The kubelet ignores the access modes and the readOnly of a PersistentVolume.
		for _, mount := range mounts[volume.Name] {
			if !mount.ReadOnly {
				holder.Charges = append(holder.Charges, reached.listHolds(c, action.Charge{}, mount.SubPath)...)
			}
		}
	}
	// Elsewhere a conflict has alerted at the volume's binding. After a transfer that transferredNamespaces lacks, the
	// ledger still blames the new tenant's first hold, and any tenant's first write.
	holder.Existing = !transferredNamespaces.Has(c, pod.Namespace)
	emitPodHolder(c, holder, pod, podRecord{derivation: describeDerivation(isComplete)})
}
