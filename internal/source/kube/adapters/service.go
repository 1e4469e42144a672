package adapters

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	corev1 "k8s.io/api/core/v1"
	discoveryv1 "k8s.io/api/discovery/v1"
	"k8s.io/utils/ptr"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// A Service's externalIPs divert the traffic for any address (CVE-2020-8554), and an EndpointSlice makes a shared proxy forward
// to any address (CVE-2021-25740).

// addressOwner is a pod or a Service that the cluster has given an address.
type addressOwner struct {
	namespace, name string
	isService       bool
	// isInVPC reports a pod that the default network cannot reach under that address.
	isInVPC bool
}

// externalPort is one port of a Service on an address outside the cluster.
type externalPort struct {
	claimant
	// isRequested reports an element of externalIPs, and not an address that a load balancer has assigned.
	isRequested bool
}

var (
	// addressOwners maps each pod address and cluster IP to its owners.
	addressOwners = NewIndex[addressOwner]("address owners")
	// externalPorts has the key "ADDRESS/PROTOCOL/PORT".
	externalPorts = NewIndex[externalPort]("external ports")
)

func init() {
	register(newCaptureAdapter("the addresses of Services",
		OnObject(commit.Pods, publishPodAddresses),
		OnObject(commit.Services, adaptService),
		OnIndexKey(externalPorts, adaptExternalPort),
	))
	register(newCaptureAdapter("the addresses of endpoints", OnObject(commit.EndpointSlices, adaptEndpointSlice)))
}

func publishPodAddresses(c *Context, pod *corev1.Pod) {
	for _, address := range listPodAddresses(c, pod) {
		if isOnCurrentNode(c, pod) {
			namespace, name := splitPodSubject(c)
			addressOwners.Publish(c, address.String(), addressOwner{namespace: namespace, name: name, isInVPC: findVPC(c, pod, ovnProvider) != ""})
		}
	}
}

// parseAddresses returns the distinct valid addresses in texts.
func parseAddresses(texts ...string) (addresses []netip.Addr) {
	for _, text := range texts {
		if address, isValid := parseAddress(text); isValid {
			addresses = append(addresses, address)
		}
	}
	slices.SortFunc(addresses, netip.Addr.Compare)
	return slices.Compact(addresses)
}

func adaptService(c *Context, service *corev1.Service) {
	// No proxy handles these, whatever their externalIPs.
	if service.Spec.Type == corev1.ServiceTypeExternalName || service.Spec.ClusterIP == corev1.ClusterIPNone {
		return
	}
	for _, address := range parseAddresses(append([]string{service.Spec.ClusterIP}, service.Spec.ClusterIPs...)...) {
		addressOwners.Publish(c, address.String(), addressOwner{namespace: service.Namespace, name: service.Name, isService: true})
	}
	if len(service.Spec.ExternalIPs)+len(service.Status.LoadBalancer.Ingress) == 0 {
		return
	}
	own := newClaimant(c, service.Namespace, "service "+service.Name)
	if own.tenant == "" {
		return
	}
	publishPorts := func(address netip.Addr, isRequested bool) {
		for _, port := range service.Spec.Ports {
			externalPorts.Publish(c, fmt.Sprintf("%s/%s/%d", address, cmp.Or(port.Protocol, corev1.ProtocolTCP), port.Port), externalPort{own, isRequested})
		}
	}
	for _, assigned := range service.Status.LoadBalancer.Ingress {
		if address, isValid := parseAddress(assigned.IP); isValid {
			publishPorts(address, false)
		}
	}
	for _, address := range parseAddresses(service.Spec.ExternalIPs...) {
		publishPorts(address, true)
		for _, owner := range addressOwners.List(c, address.String()) {
			// Every tenant sends to a system namespace, as to the cluster's DNS.
			tenant := getOwner(c, owner.namespace)
			if !owner.isInVPC && tenant != own.tenant && (tenant != "" || slices.Contains(c.Options.SystemNamespaces, owner.namespace)) {
				emitAddressCapture(c, action.FamilyRoute, "external-ip/"+address.String(), own, owner)
			}
		}
	}
}

// adaptExternalPort finds a port that one tenant has requested and another has too. Tenants can share an address on different ports.
func adaptExternalPort(c *Context, key string, ports []externalPort) {
	var claimants []claimant
	for _, port := range ports {
		claimants = append(claimants, port.claimant)
	}
	if claimants = listFirstClaimants(claimants, len(claimants)); len(claimants) > 1 && slices.ContainsFunc(ports, func(port externalPort) bool { return port.isRequested }) {
		emitClaims(c, action.FamilyRoute, "external-ip/"+key, claimants...)
	}
}

// emitAddressCapture states that the object of c, which is capturer, claims the address of owner.
func emitAddressCapture(c *Context, family action.Family, counter string, capturer claimant, owner addressOwner) {
	noun := "pod "
	if owner.isService {
		noun = "service "
	}
	captured := newClaimant(c, owner.namespace, noun+owner.name).newHolder(family, counter)
	captured.Existing = true
	c.Emit(captured)
	emitClaims(c, family, counter, capturer)
}

func adaptEndpointSlice(c *Context, slice *discoveryv1.EndpointSlice) {
	own := newClaimant(c, slice.Namespace, "endpoint slice "+slice.Name)
	if own.tenant == "" || slice.AddressType == discoveryv1.AddressTypeFQDN {
		return
	}
	isOwn := func(owner addressOwner) bool {
		return owner.namespace == slice.Namespace || getOwner(c, owner.namespace) == own.tenant
	}
	for _, endpoint := range slice.Endpoints {
		if !ptr.Deref(endpoint.Conditions.Ready, true) {
			continue
		}
		// The endpoint of an own pod outlives it for a moment, in which its address can be assigned again.
		target, family := ptr.Deref(endpoint.TargetRef, corev1.ObjectReference{}), action.FamilyRoute
		if target.Kind == "Pod" && cmp.Or(target.Namespace, slice.Namespace) == slice.Namespace {
			family = action.FamilyAddress
		}
		for _, address := range parseAddresses(endpoint.Addresses...) {
			owners := addressOwners.List(c, address.String())
			if slices.ContainsFunc(owners, isOwn) {
				continue
			}
			for _, owner := range owners {
				if !owner.isInVPC && getOwner(c, owner.namespace) != "" && (family == action.FamilyRoute || !hasOnlyCustomVPCs(c, slice.Namespace)) {
					emitAddressCapture(c, family, "endpoint/"+address.String(), own, owner)
				}
			}
		}
	}
}

// hasOnlyCustomVPCs reports whether the pods of namespace take their addresses from other networks than the default one.
func hasOnlyCustomVPCs(c *Context, namespace string) bool {
	vpcs, found := distinctVPCs.Get(c, namespace)
	return found && !slices.Contains(vpcs, "") || isNetworkUnknown(c, namespace)
}
