package adapters

import (
	"path"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

func init() {
	register(Adapter{Name: "inline volumes", Gate: feature.InlineVolumes, Handlers: []Handler{OnObject(commit.Pods, adaptInlineVolumes)}})
}

// identifyInlineStorage is identifyStorage for network storage that a pod names itself. It returns "" for any other volume.
func identifyInlineStorage(volume *corev1.Volume) (name string, isReadOnly bool) {
	source := corev1.PersistentVolumeSource{
		NFS: volume.NFS, FC: volume.FC, AWSElasticBlockStore: volume.AWSElasticBlockStore, AzureDisk: volume.AzureDisk, VsphereVolume: volume.VsphereVolume,
	}
	if target := volume.ISCSI; target != nil {
		source.ISCSI = &corev1.ISCSIPersistentVolumeSource{TargetPortal: target.TargetPortal, IQN: target.IQN, Lun: target.Lun, ReadOnly: target.ReadOnly}
	}
	if source == (corev1.PersistentVolumeSource{}) {
		return "", false
	}
	return identifyStorage(&corev1.PersistentVolume{Spec: corev1.PersistentVolumeSpec{PersistentVolumeSource: source}})
}

func isInlineStorage(volume corev1.Volume) bool {
	name, _ := identifyInlineStorage(&volume)
	return name != ""
}

func joinSubPath(storage, subPath string) string {
	if cleaned := path.Clean("/" + subPath); cleaned != "/" {
		return strings.TrimSuffix(storage, "/") + cleaned
	}
	return storage
}

// adaptInlineVolumes holds the storage that pod mounts without a PersistentVolume.
func adaptInlineVolumes(c *Context, pod *corev1.Pod) {
	if len(pod.Spec.Volumes) == 0 || !isCharged(pod) {
		return
	}
	holder := newPodHolder(pod, "inline-volumes")
	// Only a tenant's first hold is a violation, and not each further pod.
	holder.Existing = true
	for index := range pod.Spec.Volumes {
		volume := &pod.Spec.Volumes[index]
		storage, isReadOnly := identifyInlineStorage(volume)
		if storage == "" {
			continue
		}
		// The kubelet gives a container no access to a volume that it does not mount.
		for _, container := range slices.Concat(pod.Spec.InitContainers, pod.Spec.Containers) {
			for _, mount := range container.VolumeMounts {
				switch {
				case mount.Name != volume.Name:
				case mount.SubPathExpr != "":
					c.AddObjectGap("inline volumes that are mounted with subPathExpr are not checked")
				default:
					holder.Charges = append(holder.Charges, action.Charge{
						Family: action.FamilyVolume, Counter: ShortenName(joinSubPath(storage, mount.SubPath)), Shared: isReadOnly || mount.ReadOnly,
					})
				}
			}
		}
	}
	emitPodHolder(c, holder, pod, podRecord{})
}
