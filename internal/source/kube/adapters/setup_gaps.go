package adapters

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	networkingv1 "k8s.io/api/networking/v1"
	resourcev1 "k8s.io/api/resource/v1"

	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// This file states what no rule checks, for the objects that show it to be in use. As in isolation_gaps.go, the gaps name no rule.

const (
	migResourcePrefix = "nvidia.com/mig-"
	// deviceIDMinorVersion is the first Kubernetes version whose kubelet reports device IDs by default.
	deviceIDMinorVersion = 36
)

var (
	// migNodes has each node for which NVIDIA's DRA driver lists a MIG device.
	migNodes = NewIndex[struct{}]("nodes with MIG devices")
	// gatewayAddresses maps an address in the status of a Gateway and a port of its listeners to that Gateway.
	gatewayAddresses = NewIndex[string]("gateway addresses")

	// routingAnnotations begin the names, after their prefix, of the annotations that give an Ingress further hostnames or paths.
	routingAnnotations = []string{"server-alias", "from-to-www-redirect", "server-snippet", "conditions.", "host-aliases"}
	// slurmGroups are the API groups of the operators that run Slurm in a cluster.
	slurmGroups = []string{"slinky.slurm.net", "slurm.nebius.ai"}
)

func init() {
	register(Adapter{Name: "setups that no rule checks", Gate: feature.SetupGaps, Handlers: []Handler{
		OnObject(commit.ResourceSlices, publishMIGNode),
		OnObject(commit.Nodes, describeDevicePluginGaps),
		OnObject(commit.Services, func(c *Context, service *corev1.Service) {
			if service.Spec.Type == corev1.ServiceTypeExternalName && getOwner(c, service.Namespace) != "" {
				c.AddObjectGap("traffic-capture does not resolve the target of an ExternalName Service")
			}
		}),
		OnObject(commit.Ingresses, describeIngressGaps),
		OnIndexKey(gatewayAddresses, func(c *Context, _ string, gateways []string) {
			if first, last := gateways[0], gateways[len(gateways)-1]; first != last {
				c.AddExampleGap("traffic-capture does not compare the routes of different Gateways that have one address and port", first+" and "+last)
			}
		}),
		OnCluster(func(c *Context) {
			if slices.ContainsFunc(slurmGroups, func(group string) bool { return definedGroups.Has(c, group) }) {
				c.AddGap("no rule checks the jobs of Slurm that are not pods")
			}
		}),
	}})
}

func publishMIGNode(c *Context, slice *resourcev1.ResourceSlice) {
	if slice.Spec.Driver != nvidiaDriver || slice.Spec.NodeName == nil {
		return
	}
	for index := range slice.Spec.Devices {
		if getStringAttribute(nvidiaDriver, &slice.Spec.Devices[index], "type") == "mig" {
			migNodes.Publish(c, *slice.Spec.NodeName, struct{}{})
			return
		}
	}
}

func describeDevicePluginGaps(c *Context, node *corev1.Node) {
	var hasDevices, hasGPUs, hasMIGDevices bool
	for name, capacity := range node.Status.Capacity {
		if isExtendedResource(name) && !capacity.IsZero() {
			hasDevices, hasGPUs = true, hasGPUs || strings.HasPrefix(string(name), string(nvidiaResource))
			hasMIGDevices = hasMIGDevices || strings.HasPrefix(string(name), migResourcePrefix)
		}
	}
	if version := c.Options.ServerMinorVersion; hasDevices && version != 0 && version < deviceIDMinorVersion {
		c.AddGap(fmt.Sprintf("device-id-conflict needs the IDs of a plug-in's devices, which a kubelet reports by default from Kubernetes 1.%d", deviceIDMinorVersion))
	}
	// With the strategy "single", the plug-in publishes its MIG devices as nvidia.com/gpu.
	hasMIGDevices = hasMIGDevices || hasGPUs && strings.Contains(node.Labels["nvidia.com/gpu.product"], "-MIG-")
	if hasMIGDevices && nvidiaPools.Has(c, node.Name) || migNodes.Has(c, node.Name) && (hasGPUs || nvidiaPluginUnits.Has(c, node.Name)) {
		c.AddObjectGap("counter-overcommit does not add MIG devices where both NVIDIA's device plug-in and its DRA driver publish a node's GPUs")
	}
}

func describeIngressGaps(c *Context, ingress *networkingv1.Ingress) {
	if getOwner(c, ingress.Namespace) == "" {
		return
	}
	isRouting := func(key string) bool {
		_, name, _ := strings.Cut(key, "/")
		return slices.ContainsFunc(routingAnnotations, func(start string) bool { return strings.HasPrefix(name, start) })
	}
	for key := range ingress.Annotations {
		if isRouting(key) {
			c.AddObjectGap("traffic-capture does not read the hostnames and paths in the annotations of an Ingress")
			break
		}
	}
	isRouted := map[string]bool{}
	for _, rule := range ingress.Spec.Rules {
		isRouted[rule.Host] = true
	}
	if slices.ContainsFunc(ingress.Spec.TLS, func(entry networkingv1.IngressTLS) bool {
		return slices.ContainsFunc(entry.Hosts, func(hostname string) bool { return !isRouted[hostname] })
	}) {
		c.AddObjectGap("traffic-capture does not compare a hostname that an Ingress has only in spec.tls")
	}
}

func describeGatewayGaps(c *Context, published *gateway) {
	listeners, addresses := published.Spec.Listeners, published.Status.Addresses
	if !c.Options.FeatureVersion.Has(feature.SetupGaps) {
		return
	}
	if slices.ContainsFunc(listeners, func(listener gatewayListener) bool {
		return (listener.Protocol == "TCP" || listener.Protocol == "UDP") && cmp.Or(listener.AllowedRoutes.Namespaces.From, "Same") != "Same"
	}) {
		c.AddObjectGap("traffic-capture does not compare the TCPRoutes and UDPRoutes of a listener that admits other namespaces")
	}
	if len(addresses) > 0 && addresses[0].Value != "" {
		for _, listener := range listeners {
			gatewayAddresses.Publish(c, fmt.Sprint(ShortenName(addresses[0].Value), "/", listener.Port), c.Subject)
		}
	}
}

// describeMeshGap takes a parent of a tenant's route that is no Gateway.
func describeMeshGap(c *Context, parent gatewayReference) {
	if parent.Kind == "Service" && c.Options.FeatureVersion.Has(feature.SetupGaps) {
		c.AddObjectGap("traffic-capture does not check the routes of a service mesh")
	}
}
