package adapters

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	networkingv1 "k8s.io/api/networking/v1"
	"k8s.io/utils/ptr"

	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// This file finds the Ingresses that share a proxy or a load balancer. See journal/bugs/ingresses-with-separate-load-balancers.md.
// The function of an Ingress reads nothing that another Ingress's status changes, or one tenant could have all evaluated again.

const (
	ingressScopePrefix     = "ingress/"
	ingressClassAnnotation = "kubernetes.io/ingress.class"
	// awsController gives each Ingress its own load balancer, unless awsGroupAnnotation joins several.
	awsController        = "ingress.k8s.aws/alb"
	awsGroupAnnotation   = "alb.ingress.kubernetes.io/group.name"
	ciliumController     = "cilium.io/ingress-controller"
	ciliumModeAnnotation = "ingress.cilium.io/loadbalancer-mode"
	// maxIngressAddresses bounds the addresses of a status that are compared. A proxy on the host's network lists each of its nodes.
	maxIngressAddresses = 4
	awaitedAddressGap   = "traffic-capture does not compare an Ingress whose class can have several load balancers until its status has an address"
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
	// addressedClasses maps "UID/HASH" of an Ingress and its addresses to a hash of the class in which it got them.
	addressedClasses = newRetainedTextIndex("classes of ingress addresses")
	// awaitingIngresses maps the class of an unknown controller to its Ingresses without an address.
	awaitingIngresses = NewIndex[string]("ingresses that await an address")
)

func init() {
	adapter := newCaptureAdapter("the addresses of Ingresses",
		OnFirstValue(ingressAddresses, func(c *Context, first classAddress) {
			classAddresses.Publish(c, first.class, first)
			addressClasses.Publish(c, first.address, first)
		}),
		OnFirstValue(awaitingIngresses, func(c *Context, ingress string) {
			if classAddresses.Has(c, c.Subject) {
				c.AddExampleGap(awaitedAddressGap, ingress)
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

func getStatedClass(ingress *networkingv1.Ingress) string {
	return cmp.Or(ptr.Deref(ingress.Spec.IngressClassName, ""), ingress.Annotations[ingressClassAnnotation])
}

// findIngressClass returns the class of ingress. Without an IngressClass, its controller is its name.
func findIngressClass(c *Context, ingress *networkingv1.Ingress) ingressClass {
	name := getStatedClass(ingress)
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

// ingressStatus has the addresses of an Ingress that are compared.
type ingressStatus struct {
	addresses []string
	// isStale reports that it got them in another class. A controller leaves the status of an Ingress that it no longer serves.
	isStale bool
	// isTruncated reports that it has more than maxIngressAddresses.
	isTruncated bool
}

func (s ingressStatus) isKnown() bool { return len(s.addresses) > 0 && !s.isStale }

func publishIngressStatus(c *Context, ingress *networkingv1.Ingress, class ingressClass) ingressStatus {
	if !c.Options.FeatureVersion.Has(feature.IngressAddresses) {
		return ingressStatus{}
	}
	var addresses []string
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
		return ingressStatus{}
	}
	slices.Sort(addresses)
	addresses = slices.Compact(addresses)
	status := ingressStatus{addresses: addresses[:min(len(addresses), maxIngressAddresses)], isTruncated: len(addresses) > maxIngressAddresses}
	// A change of the default class is no move, and would need a retained value for each Ingress.
	statedClass := hashRecord(getStatedClass(ingress))
	status.isStale = keepFirstValue(c, addressedClasses, FormatKey(string(ingress.UID), hashRecord(status.addresses)), statedClass) != statedClass
	if first := (classAddress{ShortenName(class.name), addresses[0]}); !status.isStale {
		ingressAddresses.Publish(c, FormatKey(first.class, first.address), first)
	}
	return status
}

// listIngressScopes returns the sets of Ingresses with which ingress competes. It sets the proxies of own.
func listIngressScopes(c *Context, ingress *networkingv1.Ingress, class ingressClass, status ingressStatus, own *claimant) (scopes []routeScope) {
	wholeClass, group := routeScope{name: ingressScopePrefix + class.name, hasDeepWildcards: class.isAWS()}, ingress.Annotations[awsGroupAnnotation]
	isAWS := class.isAWS() && !class.isGKE()
	if isAWS && group != "" {
		scopes = append(scopes, routeScope{name: "ingress-group/" + group, hasDeepWildcards: true})
	}
	if isAWS && class.hasParameters && len(status.addresses) == 0 {
		c.AddExampleGap("traffic-capture does not read the IngressClassParams that can join Ingresses into a group; classes", class.name)
	}
	isDedicated := class.isGKE() || slices.Contains(dedicatedControllers, class.controller)
	switch {
	case !c.Options.FeatureVersion.Has(feature.IngressAddresses):
		if isAWS || class.isGKE() {
			return scopes
		}
		return []routeScope{wholeClass}
	case len(scopes) > 0 && !class.hasParameters: // The parameters of a class take precedence over the annotation.
		return scopes
	case !isDedicated && class.hasController(sharedProxies):
		if status.isKnown() && !status.isTruncated {
			own.proxies = joinValues(status.addresses, ",")
		}
		return []routeScope{wholeClass}
	case !isDedicated && !status.isKnown():
		awaitingIngresses.Publish(c, ShortenName(class.name), c.Subject)
		scopes = append(scopes, routeScope{name: wholeClass.name, awaitedClass: ShortenName(class.name)})
	case class.controller == ciliumController && ingress.Annotations[ciliumModeAnnotation] == "shared":
		scopes = append(scopes, wholeClass)
	}
	if status.isTruncated {
		c.AddExampleGap(fmt.Sprintf("traffic-capture compares only the first %d addresses of an Ingress; classes", maxIngressAddresses), ShortenName(class.name))
	}
	for _, address := range status.addresses {
		scopes = append(scopes, routeScope{name: wholeClass.name, listener: address, hasDeepWildcards: wholeClass.hasDeepWildcards})
	}
	if len(scopes) == 0 && (class.controller == ciliumController || class.hasParameters && !isAWS) {
		c.AddObjectGap(awaitedAddressGap)
	}
	return scopes
}

// isAwaitingAddresses reports whether the routes of s are Ingresses without an address, of a controller that reports those.
func (s routeScope) isAwaitingAddresses(c *Context) bool {
	return s.awaitedClass != "" && classAddresses.Has(c, s.awaitedClass)
}
