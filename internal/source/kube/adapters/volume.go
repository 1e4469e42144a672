package adapters

import (
	"fmt"
	"path"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/sets"
	"k8s.io/utils/ptr"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

const defaultISCSIPort = ":3260"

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
	storage, isReadOnly := identifyStorage(volume)
	if storage == "" {
		storage = "persistentvolume/" + volume.Name + "/" + string(volume.UID)
		c.AddObjectGap("two volumes with the same storage are not detected for some in-tree volume types")
	}
	holder.Charges = []action.Charge{{
		Family:  action.FamilyVolume,
		Counter: ShortenName(storage),
		Shared:  isReadOnly || slices.Contains(volume.Spec.MountOptions, "ro") || slices.Equal(volume.Spec.AccessModes, []corev1.PersistentVolumeAccessMode{corev1.ReadOnlyMany}),
		Erases:  policy == corev1.PersistentVolumeReclaimDelete,
	}}
	hold := holder.Charges[0]
	holder.Charges[0].ErasureUncertain = statesUncertainErasures(c) && isStorageErasureUncertain(volume)
	c.Emit(holder)
	if claim := volume.Spec.ClaimRef; claim != nil && claim.UID != "" {
		claimedStorage.Publish(c, string(claim.UID), hold)
	}
	emitRecyclingHolders(c, volume, hold)
}

// identifyStorage returns a name that is equal for two volumes with the same data, or "" for a type that it does not know.
func identifyStorage(volume *corev1.PersistentVolume) (name string, isReadOnly bool) {
	switch source := &volume.Spec.PersistentVolumeSource; {
	case source.CSI != nil:
		return source.CSI.Driver + "/" + source.CSI.VolumeHandle, source.CSI.ReadOnly
	case source.NFS != nil:
		return "nfs/" + source.NFS.Server + path.Clean("/"+source.NFS.Path), source.NFS.ReadOnly
	case source.ISCSI != nil:
		return fmt.Sprintf("iscsi/%s/%s/%d", strings.TrimSuffix(source.ISCSI.TargetPortal, defaultISCSIPort), source.ISCSI.IQN, source.ISCSI.Lun), source.ISCSI.ReadOnly
	case source.Local != nil:
		return "local/" + describeNodes(volume) + path.Clean("/"+source.Local.Path), false
	case source.HostPath != nil:
		return "local/" + describeNodes(volume) + path.Clean("/"+source.HostPath.Path), false
	case source.FC != nil:
		targets := slices.Sorted(slices.Values(slices.Concat(source.FC.TargetWWNs, source.FC.WWIDs)))
		return fmt.Sprintf("fc/%s/%d", strings.Join(targets, ","), ptr.Deref(source.FC.Lun, 0)), source.FC.ReadOnly
	case source.AWSElasticBlockStore != nil:
		// The CSI driver that serves this type has the last element of aws://ZONE/ID as its handle.
		return "ebs.csi.aws.com/" + path.Base(source.AWSElasticBlockStore.VolumeID), source.AWSElasticBlockStore.ReadOnly
	case source.GCEPersistentDisk != nil:
		return "gce/" + describeNodes(volume) + "/" + source.GCEPersistentDisk.PDName, source.GCEPersistentDisk.ReadOnly
	case source.AzureDisk != nil:
		return "disk.csi.azure.com/" + source.AzureDisk.DataDiskURI, ptr.Deref(source.AzureDisk.ReadOnly, false)
	case source.Cinder != nil:
		return "cinder.csi.openstack.org/" + source.Cinder.VolumeID, source.Cinder.ReadOnly
	case source.VsphereVolume != nil:
		return "vsphere/" + source.VsphereVolume.VolumePath, false
	default:
		return "", false
	}
}

// describeNodes returns the values of the volume's node affinity, of a term that names nodes only those.
func describeNodes(volume *corev1.PersistentVolume) string {
	affinity := volume.Spec.NodeAffinity
	if affinity == nil || affinity.Required == nil {
		return "*"
	}
	namesNode := func(requirement corev1.NodeSelectorRequirement) bool {
		return requirement.Operator == corev1.NodeSelectorOpIn && (requirement.Key == corev1.LabelHostname || requirement.Key == metav1.ObjectNameField)
	}
	values := sets.New[string]()
	for _, term := range affinity.Required.NodeSelectorTerms {
		requirements := slices.Concat(term.MatchExpressions, term.MatchFields)
		hasNode := slices.ContainsFunc(requirements, namesNode)
		for _, requirement := range requirements {
			if !hasNode || namesNode(requirement) {
				values.Insert(requirement.Values...)
			}
		}
	}
	return strings.Join(sets.List(values), ",")
}
