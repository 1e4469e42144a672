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

const (
	defaultISCSIPort            = ":3260"
	boundByControllerAnnotation = "pv.kubernetes.io/bound-by-controller"
)

// recycledNamespaces maps the UID of a bound volume with the policy Recycle to the first namespace of its claimRef.
var recycledNamespaces = newRetainedTextIndex("namespaces of recycled volumes")

// recycledClaims maps the UID of such a volume to the first UID of its claimRef.
var recycledClaims = newRetainedTextIndex("claims of recycled volumes")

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
		if policy == corev1.PersistentVolumeReclaimRecycle {
			// The recycler erases the data and clears claimRef, so each binding is a life of its own.
			holder.Holder = ShortenName(holder.Holder + "/bound/" + getFirstNamespace(c, volume))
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
		Erases:  policy == corev1.PersistentVolumeReclaimDelete || policy == corev1.PersistentVolumeReclaimRecycle,
	}}
	c.Emit(holder)
	if policy == corev1.PersistentVolumeReclaimRecycle && volume.Spec.ClaimRef != nil {
		emitClaimHolder(c, volume, holder.Charges)
	}
}

// emitClaimHolder emits a holder without a tenant, whose removal erases the storage if a snapshot shows another claim in the
// same namespace. The volume's own holder cannot have that UID in its ID: adding the UID to a claimRef erases nothing.
func emitClaimHolder(c *Context, volume *corev1.PersistentVolume, charges []action.Charge) {
	claimUID := string(volume.Spec.ClaimRef.UID)
	if claimUID != "" {
		claimUID = keepFirstValue(c, recycledClaims, string(volume.UID), claimUID)
	} else if !isUnboundByRecycler(c, volume) {
		claimUID, _ = recycledClaims.Get(c, string(volume.UID))
	}
	if claimUID != "" {
		holder := newObjectHolder(volume, "binding of volume", "claim/"+claimUID)
		holder.Holder, holder.Charges = ShortenName(holder.Holder), charges
		c.Emit(holder)
	}
}

// isUnboundByRecycler reports whether volume, whose claimRef has no UID, is as the recycler leaves one that a user has bound in
// advance. It follows unbindVolume in Kubernetes' persistent volume controller.
func isUnboundByRecycler(c *Context, volume *corev1.PersistentVolume) bool {
	return volume.Status.Phase == corev1.VolumeReleased && !metav1.HasAnnotation(volume.ObjectMeta, boundByControllerAnnotation) &&
		getFirstNamespace(c, volume) == volume.Spec.ClaimRef.Namespace
}

// getFirstNamespace returns the namespace that the claimRef of volume named when it was set. It tells two bindings apart across a
// lost window. A commit that replaces claimRef without clearing it has erased nothing, and so does not change the result.
func getFirstNamespace(c *Context, volume *corev1.PersistentVolume) string {
	return keepFirstValue(c, recycledNamespaces, string(volume.UID), volume.Spec.ClaimRef.Namespace)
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
