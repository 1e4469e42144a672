package adapters

import (
	"cmp"

	networkingv1 "k8s.io/api/networking/v1"
	"k8s.io/utils/ptr"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

const (
	ingressClassAnnotation = "kubernetes.io/ingress.class"
	// awsController gives each Ingress its own load balancer, unless awsGroupAnnotation joins several.
	awsController      = "ingress.k8s.aws/alb"
	awsGroupAnnotation = "alb.ingress.kubernetes.io/group.name"
)

type ingressClass struct {
	name, controller string
	hasParameters    bool
}

// ingressClasses has each IngressClass under its name, and the default ones under the empty key too.
var ingressClasses = NewIndex[ingressClass]("ingress classes")

func init() {
	register(newCaptureAdapter("the hostnames of Ingresses", OnObject(commit.IngressClasses, publishIngressClass), OnObject(commit.Ingresses, adaptIngress)))
}

func publishIngressClass(c *Context, class *networkingv1.IngressClass) {
	published := ingressClass{class.Name, class.Spec.Controller, class.Spec.Parameters != nil}
	ingressClasses.Publish(c, class.Name, published)
	if class.Annotations[networkingv1.AnnotationIsDefaultIngressClass] == "true" {
		ingressClasses.Publish(c, "", published)
	}
}

// findIngressScope returns the Ingresses with which ingress shares a proxy, or false if it has its own.
func findIngressScope(c *Context, ingress *networkingv1.Ingress) (scope routeScope, isShared bool) {
	name := cmp.Or(ptr.Deref(ingress.Spec.IngressClassName, ""), ingress.Annotations[ingressClassAnnotation])
	class, _ := ingressClasses.Get(c, name)
	name = cmp.Or(name, class.name, "(no class)")
	switch group := ingress.Annotations[awsGroupAnnotation]; {
	case name == "gce" || name == "gce-internal":
		return scope, false
	case cmp.Or(class.controller, name) != awsController && cmp.Or(class.controller, name) != "alb":
		return routeScope{name: "ingress/" + name}, true
	default:
		if class.hasParameters {
			c.AddExampleGap("traffic-capture does not read the IngressClassParams that can join Ingresses into a group; classes", name)
		}
		return routeScope{name: "ingress-group/" + group, hasDeepWildcards: true}, group != ""
	}
}

func adaptIngress(c *Context, ingress *networkingv1.Ingress) {
	publisher := newRoutePublisher(c, ingress.Namespace, "ingress "+ingress.Name)
	if publisher.tenant == "" {
		return
	}
	scope, isShared := findIngressScope(c, ingress)
	if !isShared {
		return
	}
	// Each key has the name, which can come from an annotation.
	if hasObjectLimits(c) {
		scope.name = ShortenName(scope.name)
	}
	for _, rule := range ingress.Spec.Rules {
		// The default backend serves a rule without paths.
		paths := []pathMatch{{}}
		if rule.HTTP != nil && len(rule.HTTP.Paths) > 0 {
			paths = nil
			for _, path := range rule.HTTP.Paths {
				paths = append(paths, convertIngressPath(path))
			}
		}
		publisher.publishMatches(c, scope, rule.Host, paths)
	}
}

func convertIngressPath(path networkingv1.HTTPIngressPath) pathMatch {
	switch ptr.Deref(path.PathType, "") {
	case networkingv1.PathTypeExact:
		return newPathMatch(path.Path, exactPath)
	case networkingv1.PathTypePrefix:
		return newPathMatch(path.Path, pathPrefix)
	default:
		return newPatternMatch(path.Path)
	}
}
