package adapters

import (
	"maps"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/util/sets"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// publishedResources has a key for each extended resource that some node lists, even with an amount of 0.
var publishedResources = NewIndex[struct{}]("published resources")

// nodeResources has the key "node/resource" for each of those.
var nodeResources = NewIndex[struct{}]("node resources")

// nodeUIDs maps the name of each Node to its UID.
var nodeUIDs = NewIndex[string]("node UIDs")

func init() {
	register(Adapter{Name: "nodes", Handlers: []Handler{
		OnObject(commit.Nodes, adaptNode),
		OnCluster(func(c *Context) {
			for _, name := range c.Options.IgnoredResources {
				c.AddExampleGap("--ignore-resource exempts requests from node-overcommit", name)
			}
		}),
	}})
}

func adaptNode(c *Context, node *corev1.Node) {
	body := &action.PutNode{Name: node.Name, UID: string(node.UID), Tenant: node.Labels[c.Options.DedicatedLabel], Labels: action.NewLabels(node.Labels)}
	nodeUIDs.Publish(c, node.Name, body.UID)
	allocatable := maps.Clone(node.Status.Allocatable)
	for _, name := range sets.List(sets.KeySet(node.Status.Allocatable).Union(sets.KeySet(node.Status.Capacity))) {
		if !isExtendedResource(name) {
			continue
		}
		publishedResources.Publish(c, string(name), struct{}{})
		nodeResources.Publish(c, FormatKey(node.Name, string(name)), struct{}{})
		// A kubelet that restarts reports a capacity of 0 until the device plug-in has registered again. Unhealthy devices
		// lower only the allocatable amount.
		if capacity, isListed := node.Status.Capacity[name]; isListed && capacity.IsZero() {
			body.Retained = append(body.Retained, string(name))
			delete(allocatable, name)
		}
	}
	body.Capacity = convertResources(allocatable)
	body.Units = listUnits(getResourceUnit, convertResources(node.Status.Allocatable))
	c.Emit(body)
}

// getNodeUID returns "" if there is no such Node.
func getNodeUID(c *Context, name string) string {
	uid, _ := nodeUIDs.Get(c, name)
	return uid
}

// isExtendedResource reports whether name is not one of the resources that every kubelet accounts for.
func isExtendedResource(name corev1.ResourceName) bool { return strings.Contains(string(name), "/") }

// getOmittedRequestGap returns the reason for a request that a bind omits, because it is charged to something else than the node.
func getOmittedRequestGap(c *Context) string {
	if c.Options.FeatureVersion.Has(feature.UnchargedRequests) {
		return "own rules and fleet limits see the requests that a claim serves only as its devices"
	}
	return "own rules and fleet limits do not see the requests that a GPU scheduler or a claim serves"
}

// isChargedToNode reports whether a pod's request for name is compared with its node. If no node publishes a resource,
// a scheduler extender manages it, and a limit of 0 would make every correct pod a violation.
func isChargedToNode(c *Context, name corev1.ResourceName) bool {
	switch {
	case slices.Contains(c.Options.IgnoredResources, string(name)):
		return false
	case !isExtendedResource(name):
		return true
	case claimedResources.Has(c, string(name)):
		if !c.Options.FeatureVersion.Has(feature.UnchargedRequests) {
			c.AddExampleGap(getOmittedRequestGap(c), string(name))
		}
		return false
	case publishedResources.Has(c, string(name)):
		return true
	default:
		c.AddExampleGap("pods request resources that no node publishes", string(name))
		return false
	}
}
