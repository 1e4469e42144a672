package adapters

import (
	"maps"
	"path"
	"slices"

	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// A volume whose affinity selects nodes by their labels holds its path under the name of that affinity, and not on each node. Only
// where a volume with other nodes overlaps it does it also hold the path on one common node, at which the ledger then compares them.

// affinityOverlap is a node that an affinity shares with a volume or with another affinity.
type affinityOverlap struct{ affinity, hostname string }

var (
	// nodeAffinities maps a hostname to each affinity that selects it.
	nodeAffinities = NewIndex[string]("affinities of nodes")
	// affinityOverlaps maps an affinity to the first node that it shares with each other one.
	affinityOverlaps = NewIndex[[]affinityOverlap]("overlaps of volume affinities")
	// The keys of these are an affinity and a path. selectedPaths has that of each volume, innerPaths maps each shorter one to it,
	// and commonNodes has the hostnames on which other volumes overlap it.
	selectedPaths = NewIndex[struct{}]("paths of volume affinities")
	innerPaths    = NewIndex[string]("inner paths of volume affinities")
	commonNodes   = NewIndex[string]("common nodes of volumes")
)

func init() {
	register(Adapter{Name: "the overlaps of local volumes", Gate: feature.StorageNames, Handlers: []Handler{
		OnFirstValue(resolvedAffinities, func(c *Context, hostnames []string) {
			for _, hostname := range hostnames {
				nodeAffinities.Publish(c, hostname, c.Subject)
			}
			overlaps := slices.DeleteFunc(listOverlaps(c, hostnames), func(overlap affinityOverlap) bool { return overlap.affinity == c.Subject })
			if len(overlaps) > 0 {
				affinityOverlaps.Publish(c, c.Subject, overlaps)
			}
		}),
	}})
}

// listOverlaps returns each affinity that selects one of the sorted hostnames, with the first of those.
func listOverlaps(c *Context, hostnames []string) (overlaps []affinityOverlap) {
	firstHostnames := map[string]string{}
	for _, hostname := range slices.Backward(hostnames) {
		for _, affinity := range nodeAffinities.List(c, hostname) {
			firstHostnames[affinity] = hostname
		}
	}
	for _, affinity := range slices.Sorted(maps.Keys(firstHostnames)) {
		overlaps = append(overlaps, affinityOverlap{affinity, firstHostnames[affinity]})
	}
	return overlaps
}

// listOuterPaths returns the directories above a clean, absolute path.
func listOuterPaths(nodePath string) (outerPaths []string) {
	for nodePath != "/" {
		nodePath = path.Dir(nodePath)
		outerPaths = append(outerPaths, nodePath)
	}
	return outerPaths
}

// publishCommonNodes tells the volumes of each affinity in overlaps whose path equals, contains or lies within nodePath.
func publishCommonNodes(c *Context, overlaps []affinityOverlap, nodePath string) {
	for _, overlap := range overlaps {
		for _, other := range append(listOuterPaths(nodePath), nodePath) {
			if selectedPaths.Has(c, overlap.affinity+other) {
				commonNodes.Publish(c, overlap.affinity+other, overlap.hostname)
			}
		}
		for _, inner := range innerPaths.List(c, overlap.affinity+nodePath) {
			commonNodes.Publish(c, overlap.affinity+inner, overlap.hostname)
		}
	}
}

// listCommonNodes returns the hostnames on which other volumes overlap one with affinity and nodePath.
func listCommonNodes(c *Context, affinity, nodePath string) []string {
	selectedPaths.Publish(c, affinity+nodePath, struct{}{})
	for _, outer := range listOuterPaths(nodePath) {
		innerPaths.Publish(c, affinity+outer, nodePath)
	}
	overlaps, _ := affinityOverlaps.Get(c, affinity)
	publishCommonNodes(c, overlaps, nodePath)
	return commonNodes.List(c, affinity+nodePath)
}
