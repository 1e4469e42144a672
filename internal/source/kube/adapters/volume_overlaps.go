package adapters

import (
	"path"

	"k8s.io/apimachinery/pkg/util/sets"

	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// A volume whose affinity selects nodes by their labels holds its path under the name of that affinity, and not on each node. Only
// where a volume with other nodes overlaps it does it also hold the path in a common scope, in which the ledger then compares them.

// affinityScopePrefix starts the scope of an affinity or of a pair of them. No hostname has a colon.
const affinityScopePrefix = "affinity:"

// affinityOverlap is a scope that an affinity shares: a hostname that a volume lists, or its pair with another affinity.
type affinityOverlap struct{ affinity, scope string }

var (
	// nodeAffinities maps a hostname to each affinity that selects it.
	nodeAffinities = NewIndex[string]("affinities of nodes")
	// mountedAffinities has each node on which a pod mounts a volume with an affinity. That node counts as selected, whatever its labels.
	mountedAffinities = NewIndex[affinityOverlap]("mounted volume affinities")
	// affinityOverlaps maps an affinity to its pair with each other one that shares a node.
	affinityOverlaps = NewIndex[[]affinityOverlap]("overlaps of volume affinities")
	// The keys of these are an affinity and a path. selectedPaths has that of each volume, innerPaths maps each shorter one to it,
	// and commonNodes has the scopes in which other volumes overlap it.
	selectedPaths = NewIndex[struct{}]("paths of volume affinities")
	innerPaths    = NewIndex[string]("inner paths of volume affinities")
	commonNodes   = NewIndex[string]("common nodes of volumes")
)

func init() {
	register(Adapter{Name: "the overlaps of local volumes", Gate: feature.StorageNames, Handlers: []Handler{
		OnFirstValue(mountedAffinities, func(c *Context, mounted affinityOverlap) { nodeAffinities.Publish(c, mounted.scope, mounted.affinity) }),
		OnFirstValue(resolvedAffinities, func(c *Context, hostnames []string) {
			for _, hostname := range hostnames {
				nodeAffinities.Publish(c, hostname, c.Subject)
			}
			overlaps := listAffinityPairs(c, c.Subject, hostnames)
			if len(overlaps) > 0 {
				affinityOverlaps.Publish(c, c.Subject, overlaps)
			}
		}),
	}})
}

// listOverlaps returns each of hostnames with each affinity that selects it.
func listOverlaps(c *Context, hostnames []string) (overlaps []affinityOverlap) {
	for _, hostname := range hostnames {
		for _, affinity := range nodeAffinities.List(c, hostname) {
			overlaps = append(overlaps, affinityOverlap{affinity, hostname})
		}
	}
	return overlaps
}

// listAffinityPairs returns each other affinity that selects one of hostnames, with a scope that does not depend on the common nodes.
func listAffinityPairs(c *Context, affinity string, hostnames []string) (pairs []affinityOverlap) {
	others := sets.New[string]()
	for _, overlap := range listOverlaps(c, hostnames) {
		others.Insert(overlap.affinity)
	}
	for _, other := range sets.List(others.Delete(affinity)) {
		pairs = append(pairs, affinityOverlap{other, affinityScopePrefix + min(affinity, other) + "+" + max(affinity, other)})
	}
	return pairs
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
				commonNodes.Publish(c, overlap.affinity+other, overlap.scope)
			}
		}
		for _, inner := range innerPaths.List(c, overlap.affinity+nodePath) {
			commonNodes.Publish(c, overlap.affinity+inner, overlap.scope)
		}
	}
}

// listCommonNodes returns the scopes in which other volumes overlap one with affinity and nodePath.
func listCommonNodes(c *Context, affinity, nodePath string) []string {
	selectedPaths.Publish(c, affinity+nodePath, struct{}{})
	for _, outer := range listOuterPaths(nodePath) {
		innerPaths.Publish(c, affinity+outer, nodePath)
	}
	overlaps, _ := affinityOverlaps.Get(c, affinity)
	publishCommonNodes(c, overlaps, nodePath)
	return commonNodes.List(c, affinity+nodePath)
}
