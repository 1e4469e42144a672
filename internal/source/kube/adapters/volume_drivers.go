package adapters

import (
	"maps"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/utils/ptr"

	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// This file has what the source of particular CSI drivers shows.

const nfsDriver = "nfs.csi.k8s.io"

// readOnlyManyDrivers mount a ReadOnlyMany file system read-only. An operator may put a prefix before the name.
var readOnlyManyDrivers = []string{"cephfs.csi.ceph.com", "rbd.csi.ceph.com", "csi.juicefs.com", "s3.csi.aws.com"}

// isMountedReadOnlyByDriver reports whether the CSI driver of volume keeps every pod from writing.
func isMountedReadOnlyByDriver(volume *corev1.PersistentVolume) bool {
	spec := &volume.Spec
	return spec.CSI != nil && ptr.Deref(spec.VolumeMode, "") != corev1.PersistentVolumeBlock && isReadOnlyMany(volume) &&
		slices.ContainsFunc(readOnlyManyDrivers, func(driver string) bool { return strings.HasSuffix("."+spec.CSI.Driver, "."+driver) })
}

func isReadOnlyMany(volume *corev1.PersistentVolume) bool {
	return slices.Equal(volume.Spec.AccessModes, []corev1.PersistentVolumeAccessMode{corev1.ReadOnlyMany})
}

// isKeptByDriver reports whether the CSI driver of volume deletes none of the data under names. nfsDriver deletes the directory
// in the handle, which is SERVER#SHARE#DIRECTORY[#UUID[#POLICY]] or SERVER/SHARE/DIRECTORY, and nothing for another handle.
func isKeptByDriver(c *Context, volume *corev1.PersistentVolume, names []string) bool {
	source := volume.Spec.CSI
	if source == nil || source.Driver != nfsDriver || !c.Options.FeatureVersion.Has(feature.StorageNames) {
		return false
	}
	fields := strings.Split(source.VolumeHandle, "#")
	if len(fields) < 3 {
		fields = strings.SplitN(source.VolumeHandle, "/", 3)
	}
	if len(fields) < 3 || len(fields) > 4 && strings.EqualFold(fields[4], "retain") {
		return true
	}
	return len(names) > 1 && !slices.Contains(names, formatExport(fields[0], fields[1]+"/"+fields[2]))
}

// listDriverExports returns the export that nfsDriver mounts. It reads the attributes, in any case, and not the handle.
func listDriverExports(c *Context, source *corev1.CSIPersistentVolumeSource) []string {
	attributes := map[string]string{}
	for _, key := range slices.Sorted(maps.Keys(source.VolumeAttributes)) {
		attributes[strings.ToLower(key)] = source.VolumeAttributes[key]
	}
	if strings.Contains(attributes["subdir"], "${") {
		c.AddObjectGap("volumes of " + nfsDriver + " with a variable in subDir are compared only by their handles")
		return nil
	}
	if attributes["server"] == "" || attributes["share"] == "" {
		return nil
	}
	return []string{formatExport(attributes["server"], attributes["share"]+"/"+attributes["subdir"])}
}
