package adapters

import (
	"cmp"
	"slices"
	"strings"

	networkingv1 "k8s.io/api/networking/v1"
	"k8s.io/utils/ptr"

	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// This file finds the Ingresses that share a proxy or a load balancer. See journal/bugs/ingresses-with-separate-load-balancers.md.

const (
	ingressClassAnnotation = "kubernetes.io/ingress.class"
	// awsController gives each Ingress its own load balancer, unless awsGroupAnnotation joins several.
	awsController        = "ingress.k8s.aws/alb"
	awsGroupAnnotation   = "alb.ingress.kubernetes.io/group.name"
	ciliumController     = "cilium.io/ingress-controller"
	ciliumModeAnnotation = "ingress.cilium.io/loadbalancer-mode"
	// maxIngressAddresses bounds the addresses of a status that are compared. A proxy on the host's network lists each of its nodes.
	maxIngressAddresses = 4
)

var (
	// dedicatedControllers give each Ingress its own load balancer by default. A class without an IngressClass is listed by its name.
	dedicatedControllers = []string{awsController, "alb", "eks.amazonaws.com/alb", ciliumController, "tailscale.com/ts-ingress", "openstack", "qcloud"}
	// sharedProxies are parts of the names of controllers that serve a whole class with one proxy.
	sharedProxies = []string{"nginx", "traefik", "haproxy", "contour", "kong", "istio", "apisix"}
)

type ingressClass struct {
	name, controller string
	hasParameters    bool
}

// classAddress is an address in the status of an Ingress of class.
type classAddress struct{ class, address string }

var (
	// ingressClasses has each IngressClass under its name, and the default ones under the empty key too.
	ingressClasses = NewIndex[ingressClass]("ingress classes")
	// ingressAddresses has the first address of each Ingress. classAddresses and addressClasses have each distinct one, by its two fields.
	ingressAddresses = NewIndex[classAddress]("ingress addresses")
	classAddresses   = NewIndex[classAddress]("addresses of ingress classes")
	addressClasses   = NewIndex[classAddress]("ingress classes of addresses")
	// splitClasses has each class with several classAddresses.
	splitClasses = NewIndex[struct{}]("ingress classes with several addresses")
)

func init() {
	adapter := newCaptureAdapter("the addresses of Ingresses",
		OnFirstValue(ingressAddresses, func(c *Context, first classAddress) {
			classAddresses.Publish(c, first.class, first)
			addressClasses.Publish(c, first.address, first)
		}),
		OnIndexKey(classAddresses, func(c *Context, class string, addresses []classAddress) {
			if len(addresses) > 1 {
				splitClasses.Publish(c, class, struct{}{})
			}
		}),
		OnIndexKey(addressClasses, func(c *Context, _ string, classes []classAddress) {
			if len(classes) > 1 {
				c.AddObjectGap("traffic-capture does not compare the Ingresses of different classes that have one address")
			}
		}),
	)
	adapter.Gate = feature.IngressAddresses
	register(adapter)
}

func publishIngressClass(c *Context, class *networkingv1.IngressClass) {
	published := ingressClass{class.Name, class.Spec.Controller, class.Spec.Parameters != nil}
	ingressClasses.Publish(c, class.Name, published)
	if class.Annotations[networkingv1.AnnotationIsDefaultIngressClass] == "true" {
		ingressClasses.Publish(c, "", published)
	}
}

// findIngressClass returns the class of ingress. Without an IngressClass, its controller is its name.
func findIngressClass(c *Context, ingress *networkingv1.Ingress) ingressClass {
	name := cmp.Or(ptr.Deref(ingress.Spec.IngressClassName, ""), ingress.Annotations[ingressClassAnnotation])
	class, _ := ingressClasses.Get(c, name)
	class.name = cmp.Or(name, class.name, "(no class)")
	class.controller = cmp.Or(class.controller, class.name)
	return class
}

func (class ingressClass) isAWS() bool {
	return class.controller == awsController || class.controller == "alb"
}

func (class ingressClass) isGKE() bool { return class.name == "gce" || class.name == "gce-internal" }

func (class ingressClass) hasController(nameParts []string) bool {
	return slices.ContainsFunc(nameParts, func(part string) bool { return strings.Contains(class.controller, part) })
}

// publishIngressAddress returns the addresses in the status of ingress that are compared.
func publishIngressAddress(c *Context, ingress *networkingv1.Ingress, class ingressClass) (addresses []string) {
	if !c.Options.FeatureVersion.Has(feature.IngressAddresses) {
		return nil
	}
	c.ChargeWork(len(ingress.Status.LoadBalancer.Ingress) * elementUnits)
	for _, point := range ingress.Status.LoadBalancer.Ingress {
		if address, isValid := parseAddress(point.IP); isValid {
			addresses = append(addresses, address.String())
		}
		if point.Hostname != "" {
			addresses = append(addresses, point.Hostname)
		}
	}
	if len(addresses) == 0 {
		return nil
	}
	slices.Sort(addresses)
	addresses = slices.Compact(addresses)
	first := classAddress{ShortenName(class.name), addresses[0]}
	ingressAddresses.Publish(c, FormatKey(first.class, first.address), first)
	return addresses[:min(len(addresses), maxIngressAddresses)]
}

// listIngressScopes returns the sets of Ingresses with which ingress competes. addresses is the result of publishIngressAddress.
func listIngressScopes(c *Context, ingress *networkingv1.Ingress, class ingressClass, addresses []string) (scopes []routeScope) {
	wholeClass, group := routeScope{name: "ingress/" + class.name, hasDeepWildcards: class.isAWS()}, ingress.Annotations[awsGroupAnnotation]
	isAWS := class.isAWS() && !class.isGKE()
	if isAWS && group != "" {
		scopes = append(scopes, routeScope{name: "ingress-group/" + group, hasDeepWildcards: true})
	}
	if isAWS && class.hasParameters && len(addresses) == 0 {
		c.AddExampleGap("traffic-capture does not read the IngressClassParams that can join Ingresses into a group; classes", class.name)
	}
	if !c.Options.FeatureVersion.Has(feature.IngressAddresses) {
		if isAWS || class.isGKE() {
			return scopes
		}
		return []routeScope{wholeClass}
	}
	// The parameters of a class take precedence over the annotation.
	if len(scopes) > 0 && !class.hasParameters {
		return scopes
	}
	isDedicated := class.isGKE() || slices.Contains(dedicatedControllers, class.controller)
	if !isDedicated && isOneProxy(c, class) {
		return []routeScope{wholeClass}
	}
	if class.controller == ciliumController && ingress.Annotations[ciliumModeAnnotation] == "shared" {
		scopes = append(scopes, wholeClass)
	}
	for _, address := range addresses {
		scopes = append(scopes, routeScope{wholeClass.name, address, wholeClass.hasDeepWildcards})
	}
	mayBeShared := !isDedicated || class.controller == ciliumController || class.hasParameters && !isAWS
	if len(scopes) == 0 && mayBeShared {
		c.AddObjectGap("traffic-capture does not compare an Ingress whose class can have several load balancers until its status has an address")
	}
	return scopes
}

// isOneProxy reports whether all Ingresses of class compete, whatever their status. The addresses decide for an unknown
// controller that reports any, and for a known one that reports several.
func isOneProxy(c *Context, class ingressClass) bool {
	if class.hasController(sharedProxies) {
		return !splitClasses.Has(c, ShortenName(class.name))
	}
	return !classAddresses.Has(c, ShortenName(class.name))
}
