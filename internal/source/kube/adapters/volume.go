package adapters

import (
	"fmt"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/utils/ptr"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

func init() {
	register(Adapter{Name: "persistent volumes", Rules: []api.Rule{api.RuleVolumeConflict}, Handlers: []Handler{OnObject(commit.PersistentVolumes, adaptVolume)}})
}

// adaptVolume holds the volume's storage for its whole life, on behalf of the namespace that it is bound to, if any.
// The ledger remembers who has written to that storage.
func adaptVolume(c *Context, volume *corev1.PersistentVolume) {
	holder := newObjectHolder(volume, "volume", "storage")
	policy := volume.Spec.PersistentVolumeReclaimPolicy
	if claim := volume.Spec.ClaimRef; claim != nil {
		holder.Namespace = ShortenName(claim.Namespace)
		if claim.UID != "" {
			// A holder with a new name takes the present owner of its namespace, which may have been created again.
			holder.Name = ShortenName(fmt.Sprintf("%s for claim %s", holder.Name, claim.UID))
		}
	}
	stored, isReadOnly := findStorage(c, volume)
	if len(stored.names) == 0 {
		stored.names = []string{"persistentvolume/" + volume.Name + "/" + string(volume.UID)}
		c.AddObjectGap("two volumes with the same storage are not detected for some in-tree volume types")
	}
	hasReadOnlyOption, isKept := hasReadOnlyMountOption(c, volume), isKeptByDriver(c, volume, stored.names)
	hold := action.Charge{
		Shared: isReadOnly || hasReadOnlyOption || isReadOnlyMany(volume),
		Erases: policy == corev1.PersistentVolumeReclaimDelete && !isKept,
	}
	if claim := volume.Spec.ClaimRef; claim != nil && claim.UID != "" {
		claimedStorage.Publish(c, string(claim.UID), boundStorage{
			storage: storage{names: stored.names, nodePath: stored.nodePath, affinityNames: stored.affinityNames, affinity: stored.affinity}, isShared: hold.Shared,
			isWriteProtected: hasReadOnlyOption || isMountedReadOnlyByDriver(volume),
		})
	}
	hold.ErasureUncertain = statesUncertainErasures(c) && isStorageErasureUncertain(volume) && !isKept
	holder.Charges = stored.listHolds(c, hold, "")
	c.Emit(holder)
	emitRecyclingHolders(c, volume, stored, hold)
}

// hasReadOnlyMountOption reports whether the mount options of volume keep every pod from writing.
func hasReadOnlyMountOption(c *Context, volume *corev1.PersistentVolume) bool {
	options := volume.Spec.MountOptions
	if !checksStorageWriters(c) {
		return slices.Contains(options, "ro")
	}
	if ptr.Deref(volume.Spec.VolumeMode, "") == corev1.PersistentVolumeBlock {
		return false
	}
	// The kubelet's own plug-ins prefer the annotation, and sort the elements.
	if source := volume.Spec.PersistentVolumeSource; source.NFS != nil || source.ISCSI != nil || source.FC != nil || source.Local != nil || source.HostPath != nil {
		if annotated, isAnnotated := volume.Annotations[corev1.MountOptionAnnotation]; isAnnotated {
			options = strings.Split(annotated, ",")
		}
		options = slices.Sorted(slices.Values(options))
	}
	// Of ro and rw, mount applies the last.
	isReadOnly := false
	for option := range strings.SplitSeq(strings.Join(options, ","), ",") {
		if option = strings.TrimSpace(option); option == "ro" || option == "rw" {
			isReadOnly = option == "ro"
		}
	}
	return isReadOnly
}
