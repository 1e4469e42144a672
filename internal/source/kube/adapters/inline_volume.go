package adapters

import (
	corev1 "k8s.io/api/core/v1"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

func init() {
	register(Adapter{Name: "inline volumes", Gate: feature.InlineVolumes, Handlers: []Handler{OnObject(commit.Pods, adaptInlineVolumes)}})
}

// convertInlineVolume returns the source of network storage that a pod names itself. It is zero for any other volume.
func convertInlineVolume(volume *corev1.Volume) corev1.PersistentVolumeSource {
	source := corev1.PersistentVolumeSource{
		NFS: volume.NFS, FC: volume.FC, AWSElasticBlockStore: volume.AWSElasticBlockStore, AzureDisk: volume.AzureDisk, VsphereVolume: volume.VsphereVolume,
	}
	if target := volume.ISCSI; target != nil {
		source.ISCSI = &corev1.ISCSIPersistentVolumeSource{
			TargetPortal: target.TargetPortal, Portals: target.Portals, IQN: target.IQN, Lun: target.Lun, ReadOnly: target.ReadOnly,
		}
	}
	return source
}

func isInlineStorage(volume *corev1.Volume) bool {
	return convertInlineVolume(volume) != corev1.PersistentVolumeSource{}
}

// adaptInlineVolumes holds the storage that pod mounts without a PersistentVolume.
func adaptInlineVolumes(c *Context, pod *corev1.Pod) {
	if len(pod.Spec.Volumes) == 0 || !isCharged(pod) {
		return
	}
	holder := newPodHolder(pod, "inline-volumes")
	// Only a tenant's first hold and first write are violations, and not each further pod.
	holder.Existing = true
	var mounts map[string][]corev1.VolumeMount
	for index := range pod.Spec.Volumes {
		volume := &pod.Spec.Volumes[index]
		if !isInlineStorage(volume) {
			continue
		}
		if mounts == nil {
			mounts = listMounts(c, pod)
		}
		stored, isReadOnly := findStorage(c, &corev1.PersistentVolume{Spec: corev1.PersistentVolumeSpec{PersistentVolumeSource: convertInlineVolume(volume)}})
		// A CSI driver serves a cloud disk, and the kubelet does not pass it readOnly.
		if checksStorageWriters(c) && (volume.AWSElasticBlockStore != nil || volume.AzureDisk != nil) {
			isReadOnly = false
		}
		for _, mount := range mounts[volume.Name] {
			if mount.SubPathExpr != "" {
				c.AddObjectGap("inline volumes that are mounted with subPathExpr are not checked")
				continue
			}
			holder.Charges = append(holder.Charges, stored.listHolds(c, action.Charge{Shared: isReadOnly || mount.ReadOnly}, mount.SubPath)...)
		}
	}
	emitPodHolder(c, holder, pod, podRecord{})
}
