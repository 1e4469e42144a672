package adapters

import (
	"slices"

	corev1 "k8s.io/api/core/v1"
	resourcev1 "k8s.io/api/resource/v1"

	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// This file states the ways between tenants that a cluster has and no rule checks. A rule that would cover one has never seen it,
// so these gaps name it only in their text, and leave the cluster's windows checked.

var (
	// classServedResources has each extended resource that a DeviceClass serves.
	classServedResources = NewIndex[struct{}]("resources of device classes")
	// nodesWithSlices has each node with a ResourceSlice.
	nodesWithSlices = NewIndex[struct{}]("nodes with slices")
)

func init() {
	register(Adapter{Name: "resources of both a device plug-in and DRA", Gate: feature.IsolationGaps, Handlers: []Handler{
		OnObject(commit.DeviceClasses, func(c *Context, class *resourcev1.DeviceClass) {
			if name := class.Spec.ExtendedResourceName; name != nil {
				classServedResources.Publish(c, *name, struct{}{})
			}
		}),
		OnObject(commit.ResourceSlices, func(c *Context, slice *resourcev1.ResourceSlice) {
			if slice.Spec.NodeName != nil {
				nodesWithSlices.Publish(c, *slice.Spec.NodeName, struct{}{})
			}
		}),
		OnObject(commit.Pods, describeMigrationGap),
	}})
}

// describeMigrationGap finds a device of a plug-in on a node where DRA can hand out the same resource. Only NVIDIA's are added up.
func describeMigrationGap(c *Context, pod *corev1.Pod) {
	if !isCharged(pod) {
		return
	}
	for _, container := range slices.Concat(pod.Spec.InitContainers, pod.Spec.Containers) {
		for name := range container.Resources.Requests {
			if isExtendedResource(name) && name != nvidiaResource && classServedResources.Has(c, string(name)) &&
				nodesWithSlices.Has(c, pod.Spec.NodeName) && !isServedByClaim(c, pod, name) {
				c.AddExampleGap("counter-overcommit does not add the devices of a device plug-in to those that DRA allocates on the same node", string(name))
			}
		}
	}
}
