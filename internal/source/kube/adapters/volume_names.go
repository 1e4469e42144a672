package adapters

import (
	"fmt"
	"net"
	"net/netip"
	"path"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/util/sets"
	"k8s.io/utils/ptr"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// This file names the storage of a volume. journal/storage-names.md has the reasons.

const (
	defaultISCSIPort = ":3260"
	// maxComparedPortals keeps reportSeparatePortals linear.
	maxComparedPortals = 16
)

// iscsiPortals maps "IQN/LUN" to the sorted portals of each volume that names it.
var iscsiPortals = NewIndex[[]string]("iSCSI portals")

func init() {
	register(Adapter{Name: "iSCSI portals", Gate: feature.StorageNames, Handlers: []Handler{OnIndexKey(iscsiPortals, reportSeparatePortals)}})
}

// storage has the names of the data of one volume. Two volumes that share a name have the same data.
type storage struct {
	names []string
	// formerNames are those of release 0.3.0, and held only for reading. So they meet the writers that the ledger has under
	// them, are erased with the volume, and make no conflict between two volumes that only share one of them.
	formerNames []string
	// nodePath is set if names has one name for each of several nodes, or has affinityNames.
	nodePath string
	// affinityNames are those of names that stand for a label affinity or a pair of them, and not for one node.
	affinityNames []string
	// affinity is the key of that label affinity in volumeAffinities.
	affinity string
}

// listHolds returns a copy of hold for subPath under each name.
func (s *storage) listHolds(c *Context, hold action.Charge, subPath string) (holds []action.Charge) {
	hold.Family = action.FamilyVolume
	for index, name := range slices.Concat(s.names, s.formerNames) {
		c.ChargeWork(publicationUnits + len(name))
		hold.Counter, hold.Shared = ShortenName(joinSubPath(name, subPath)), hold.Shared || index >= len(s.names)
		holds = append(holds, hold)
	}
	return holds
}

func joinSubPath(storage, subPath string) string {
	if cleaned := path.Clean("/" + subPath); cleaned != "/" {
		return strings.TrimSuffix(storage, "/") + cleaned
	}
	return storage
}

// findStorage returns no name for a type that it does not know. isReadOnly is the field of the volume's source.
func findStorage(c *Context, volume *corev1.PersistentVolume) (found storage, isReadOnly bool) {
	spelledName, isReadOnly := identifyStorage(volume)
	if spelledName == "" {
		return storage{}, false
	}
	if c.Options.FeatureVersion.Has(feature.StorageNames) {
		found = findCanonicalStorage(c, volume, spelledName)
	}
	if len(found.names) == 0 {
		found.names = []string{spelledName}
	} else if !slices.Contains(found.names, spelledName) && !excludesNodes(volume) {
		found.formerNames = append(found.formerNames, spelledName)
	}
	return found, isReadOnly
}

// findCanonicalStorage returns no name if spelledName is the only one.
func findCanonicalStorage(c *Context, volume *corev1.PersistentVolume, spelledName string) storage {
	var names []string
	switch source := &volume.Spec.PersistentVolumeSource; {
	case source.Local != nil:
		return findLocalStorage(c, volume, source.Local.Path)
	case source.HostPath != nil:
		return findLocalStorage(c, volume, source.HostPath.Path)
	case source.NFS != nil:
		names = []string{formatExport(source.NFS.Server, source.NFS.Path)}
	case source.CSI != nil && source.CSI.Driver == nfsDriver:
		names = append(listDriverExports(c, source.CSI), spelledName)
	case source.ISCSI != nil:
		names = listISCSINames(c, source.ISCSI)
	case source.GCEPersistentDisk != nil:
		for _, zone := range listZones(volume) {
			names = append(names, "gce/"+zone+"/"+source.GCEPersistentDisk.PDName)
		}
	case source.FC != nil:
		for _, port := range source.FC.TargetWWNs {
			names = append(names, fmt.Sprintf("fc/%s/%d", strings.ToLower(port), ptr.Deref(source.FC.Lun, 0)))
		}
		// The kubelet looks a WWID up with underscores for its spaces, and without the LUN.
		for _, id := range source.FC.WWIDs {
			names = append(names, "fc/"+strings.ToLower(strings.ReplaceAll(id, " ", "_"))+"/0")
		}
	}
	slices.Sort(names)
	return storage{names: slices.Compact(names)}
}

// normalizeHost returns one spelling of a DNS name or an IP address.
func normalizeHost(host string) string {
	if address, err := netip.ParseAddr(strings.Trim(host, "[]")); err == nil {
		return address.Unmap().String()
	}
	return strings.ToLower(strings.TrimSuffix(host, "."))
}

func formatExport(server, exportPath string) string {
	return "nfs/" + normalizeHost(server) + path.Clean("/"+exportPath)
}

func listISCSINames(c *Context, source *corev1.ISCSIPersistentVolumeSource) (names []string) {
	unit := fmt.Sprintf("%s/%d", strings.ToLower(source.IQN), source.Lun)
	c.chargeSize(len(source.Portals) * (readUnits + len(unit)))
	portals := sets.New[string]()
	for _, portal := range append([]string{source.TargetPortal}, source.Portals...) {
		if host, port, err := net.SplitHostPort(portal); err != nil {
			portals.Insert(normalizeHost(portal))
		} else if ":"+port == defaultISCSIPort {
			portals.Insert(normalizeHost(host))
		} else {
			portals.Insert(net.JoinHostPort(normalizeHost(host), port))
		}
	}
	sorted := sets.List(portals)
	iscsiPortals.Publish(c, unit, sorted)
	for _, portal := range sorted {
		names = append(names, "iscsi/"+portal+"/"+unit)
	}
	return names
}

// reportSeparatePortals states a gap unless all volumes of unit share a portal. Servers that were set up alike share an IQN, and
// so do the portals of one server.
func reportSeparatePortals(c *Context, unit string, portalLists [][]string) {
	isCommon := func(portal string) bool {
		return !slices.ContainsFunc(portalLists, func(portals []string) bool {
			_, found := slices.BinarySearch(portals, portal)
			return !found
		})
	}
	if !slices.ContainsFunc(portalLists[0][:min(len(portalLists[0]), maxComparedPortals)], isCommon) {
		c.AddExampleGap("volumes with one IQN and LUN and no common portal may have the same storage, and are not compared", ShortenName(unit))
	}
}

// identifyStorage returns a name that is equal for two volumes that spell their storage alike, or "" for a type that it does not know.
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
