package adapters

import (
	"strconv"

	"github.com/zeebo/xxh3"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/utils/ptr"

	"github.com/to-harbor/plimsoll/action"
)

// recyclableBindings maps "volume UID/field" to a hash of that field of the claimRef of a volume with the policy Recycle.
var recyclableBindings = newTransientTextIndex("bindings of recyclable volumes")

// emitRecyclingHolders emits two holders without a tenant, for the namespace and the claim of a volume with the policy Recycle.
// Removing either erases the storage: when claimRef is cleared, or a snapshot shows another binding. A commit that otherwise
// changes claimRef or the policy has erased nothing, so it restates the former holder without Erases, and a later one removes it.
func emitRecyclingHolders(c *Context, volume *corev1.PersistentVolume, hold action.Charge) {
	isRecyclable := volume.Spec.PersistentVolumeReclaimPolicy == corev1.PersistentVolumeReclaimRecycle
	if isRecyclable && volume.Spec.ClaimRef == nil {
		return
	}
	emitHolder := func(field, value string, canErase bool) {
		key, hash := FormatKey(string(volume.UID), field), ""
		formerHash, _ := recyclableBindings.Get(c, key)
		if isRecyclable && value != "" {
			hash = strconv.FormatUint(xxh3.HashString(value), 16)
			formerHash = keepFirstValue(c, recyclableBindings, key, hash)
		}
		if formerHash != "" {
			holder := newObjectHolder(volume, "binding of volume", field+"/"+formerHash)
			hold.Erases = canErase && formerHash == hash
			holder.Charges = []action.Charge{hold}
			c.Emit(holder)
		}
	}
	claim := ptr.Deref(volume.Spec.ClaimRef, corev1.ObjectReference{})
	emitHolder("namespace", claim.Namespace, true)
	emitHolder("uid", string(claim.UID), volume.Status.Phase != corev1.VolumeFailed)
}
