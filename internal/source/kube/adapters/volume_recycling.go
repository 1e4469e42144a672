package adapters

import (
	"strconv"

	"github.com/zeebo/xxh3"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/utils/ptr"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// recyclableBindings maps "volume UID/field" to a hash of that field of the claimRef of a volume with the policy Recycle.
var recyclableBindings = newTransientTextIndex("bindings of recyclable volumes")

// claimedVolumeNames maps the hash of a PersistentVolumeClaim's UID to its spec.volumeName.
var claimedVolumeNames = NewIndex[string]("claimed volume names")

// boundByControllerAnnotation is removed by the same write with which the recycler clears claimRef.
const boundByControllerAnnotation = "pv.kubernetes.io/bound-by-controller"

func hashBindingField(value string) string { return strconv.FormatUint(xxh3.HashString(value), 16) }

// mayBeRecycled reports whether the recycler can have cleared the claimRef of volume. It never does while the claim can use the volume.
func mayBeRecycled(c *Context, volume *corev1.PersistentVolume) bool {
	if metav1.HasAnnotation(volume.ObjectMeta, boundByControllerAnnotation) {
		return false
	}
	formerHash, _ := recyclableBindings.Get(c, FormatKey(string(volume.UID), "uid"))
	volumeName, isClaimLive := claimedVolumeNames.Get(c, formerHash)
	return !isClaimLive || volumeName != "" && volumeName != volume.Name
}

func statesUncertainErasures(c *Context) bool {
	return c.Options.FeatureVersion.Has(feature.UncertainErasures)
}

// isStorageErasureUncertain reports whether the object does not show what the deletion of volume does to its storage.
func isStorageErasureUncertain(volume *corev1.PersistentVolume) bool {
	switch volume.Spec.PersistentVolumeReclaimPolicy {
	case corev1.PersistentVolumeReclaimDelete:
		// The controller retries a failed deleter, and after a success deletes the volume in the same phase as an administrator would.
		return volume.Status.Phase == corev1.VolumeFailed
	case corev1.PersistentVolumeReclaimRecycle:
		// An available volume can be bound, recycled and deleted in a lost window.
		return volume.Spec.ClaimRef == nil || volume.Spec.ClaimRef.UID == ""
	default:
		return false
	}
}

// emitRecyclingHolders emits two holders without a tenant, for the namespace and the claim of a volume with the policy Recycle.
// Removing either erases the storage: when the recycler clears claimRef, or a snapshot shows another binding. A commit that otherwise
// changes claimRef or the policy has erased nothing, so it restates the former holder without Erases, and a later one removes it.
func emitRecyclingHolders(c *Context, volume *corev1.PersistentVolume, stored storage, hold action.Charge) {
	isRecyclable := volume.Spec.PersistentVolumeReclaimPolicy == corev1.PersistentVolumeReclaimRecycle
	isRecycled := isRecyclable && volume.Spec.ClaimRef == nil && mayBeRecycled(c, volume)
	// The holders of a terminating volume have an uncertain erasure, so they are restated with a certain one before their removal.
	confirmsErasure := isRecycled && statesUncertainErasures(c) && volume.DeletionTimestamp != nil && volume.Status.Phase == corev1.VolumeReleased
	if isRecycled && !confirmsErasure {
		return
	}
	hasFailed := volume.Status.Phase == corev1.VolumeFailed
	isDeletedUnrecycled := volume.DeletionTimestamp != nil && (hasFailed || volume.Status.Phase == corev1.VolumeBound)
	claim := ptr.Deref(volume.Spec.ClaimRef, corev1.ObjectReference{})
	emitHolder := func(field, value string, canErase bool) {
		key, hash := FormatKey(string(volume.UID), field), ""
		formerHash, _ := recyclableBindings.Get(c, key)
		if isRecyclable && value != "" {
			hash = hashBindingField(value)
			formerHash = keepFirstValue(c, recyclableBindings, key, hash)
		}
		if formerHash != "" {
			holder := newObjectHolder(volume, "binding of volume", field+"/"+formerHash)
			hold.Erases = confirmsErasure || canErase && formerHash == hash && !isDeletedUnrecycled
			// Without a UID, the recycler or an administrator has cleared it, or the claim was never bound. And a recycler
			// that has failed, or whose volume is being deleted, may or may not finish.
			isAmbiguous := claim.UID == "" && claim.Namespace != "" || hasFailed && !hold.Erases || volume.DeletionTimestamp != nil
			hold.ErasureUncertain = statesUncertainErasures(c) && isRecyclable && isAmbiguous && !confirmsErasure
			holder.Charges = stored.listHolds(c, hold, "")
			c.Emit(holder)
		}
	}
	// Without the annotation, a retry of the recycler clears only the UID.
	emitHolder("namespace", claim.Namespace, !hasFailed || metav1.HasAnnotation(volume.ObjectMeta, boundByControllerAnnotation))
	emitHolder("uid", string(claim.UID), !hasFailed)
}
