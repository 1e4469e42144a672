package adapters

import (
	"cmp"
	"slices"
	"strings"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/utils/ptr"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// A route that loses a request to another stays Accepted, so only the specs show which listeners it is attached to.

const gatewayGroup = "gateway.networking.k8s.io"

// gatewayListeners maps "namespace/name" to the listeners of a Gateway.
var gatewayListeners = NewIndex[[]gatewayListener]("gateway listeners")

type gateway struct {
	Spec struct {
		Listeners []gatewayListener `json:"listeners"`
	} `json:"spec"`
	Status struct {
		Addresses []struct {
			Value string `json:"value"`
		} `json:"addresses"`
	} `json:"status"`
}

type gatewayListener struct {
	Name          string `json:"name"`
	Hostname      string `json:"hostname"`
	Port          int64  `json:"port"`
	Protocol      string `json:"protocol"`
	AllowedRoutes struct {
		Namespaces struct {
			From     string                `json:"from"`
			Selector *metav1.LabelSelector `json:"selector"`
		} `json:"namespaces"`
		Kinds []gatewayReference `json:"kinds"`
	} `json:"allowedRoutes"`
}

// gatewayReference is an element of a route's parentRefs, or with only Group and Kind, of a listener's kinds.
type gatewayReference struct {
	Group       *string `json:"group"`
	Kind        string  `json:"kind"`
	Namespace   string  `json:"namespace"`
	Name        string  `json:"name"`
	SectionName string  `json:"sectionName"`
	Port        int64   `json:"port"`
}

func (r gatewayReference) isInGatewayGroup() bool {
	return ptr.Deref(r.Group, gatewayGroup) == gatewayGroup
}

// gatewayRoute is an HTTPRoute, a GRPCRoute or a TLSRoute.
type gatewayRoute struct {
	metav1.ObjectMeta `json:"metadata"`
	Spec              struct {
		ParentRefs []gatewayReference `json:"parentRefs"`
		Hostnames  []string           `json:"hostnames"`
		Rules      []struct {
			Matches []gatewayMatch `json:"matches"`
		} `json:"rules"`
	} `json:"spec"`
}

type gatewayMatch struct {
	Path struct {
		Type  string `json:"type"`
		Value string `json:"value"`
	} `json:"path"`
	// Method is a string in an HTTPRoute, and an object in a GRPCRoute.
	Method any `json:"method"`
}

func init() {
	register(newCaptureAdapter("the hostnames of Gateways",
		OnCustomResource(commit.NewCustomKind(gatewayGroup, "gateways"), func(c *Context, published *gateway) {
			gatewayListeners.Publish(c, c.Subject, published.Spec.Listeners)
			describeGatewayGaps(c, published)
		}),
		onRoute("HTTPRoute", "HTTP", "HTTPS"), onRoute("GRPCRoute", "HTTP", "HTTPS"), onRoute("TLSRoute", "TLS"),
	))
}

// onRoute returns the handler of a kind of route, which listeners with one of protocols admit by default.
func onRoute(kind string, protocols ...string) Handler {
	return OnCustomResource(commit.NewCustomKind(gatewayGroup, strings.ToLower(kind)+"s"), func(c *Context, route *gatewayRoute) {
		publisher, paths := newRoutePublisher(c, route.Namespace, kind+" "+route.Name), route.listPaths(c)
		if publisher.tenant == "" {
			return
		}
		for _, parent := range route.Spec.ParentRefs {
			// A route of a Service mesh has no listener.
			if !parent.isInGatewayGroup() && ptr.Deref(parent.Group, "") != "gateway.networking.x-k8s.io" {
				describeMeshGap(c, parent)
				continue
			}
			if cmp.Or(parent.Kind, "Gateway") != "Gateway" {
				c.AddObjectGap("traffic-capture does not check the hostnames of a route under a ListenerSet")
				continue
			}
			parent.Namespace = cmp.Or(parent.Namespace, route.Namespace)
			listeners, _ := gatewayListeners.Get(c, FormatKey(parent.Namespace, parent.Name))
			c.ChargeWork(len(listeners) * (elementUnits + 4*len(route.Spec.Hostnames)))
			for _, listener := range listeners {
				if !listener.isSelectedBy(parent) || !listener.admitsKind(kind, protocols) || !listener.admitsNamespace(c, parent.Namespace, route.Namespace) {
					continue
				}
				scope := routeScope{name: "gateway/" + FormatKey(parent.Namespace, parent.Name), listener: listener.Name, hasDeepWildcards: true}
				for _, hostname := range listener.intersectHostnames(route.Spec.Hostnames) {
					publisher.publishMatches(c, scope, hostname, paths)
				}
			}
		}
	})
}

func (l *gatewayListener) isSelectedBy(parent gatewayReference) bool {
	return cmp.Or(parent.SectionName, l.Name) == l.Name && cmp.Or(parent.Port, l.Port) == l.Port
}

func (l *gatewayListener) admitsKind(kind string, protocols []string) bool {
	if len(l.AllowedRoutes.Kinds) == 0 {
		return slices.Contains(protocols, l.Protocol)
	}
	return slices.ContainsFunc(l.AllowedRoutes.Kinds, func(allowed gatewayReference) bool { return allowed.isInGatewayGroup() && allowed.Kind == kind })
}

func (l *gatewayListener) admitsNamespace(c *Context, gatewayNamespace, routeNamespace string) bool {
	switch allowed := l.AllowedRoutes.Namespaces; cmp.Or(allowed.From, "Same") {
	case "All":
		return true
	case "Same":
		return routeNamespace == gatewayNamespace
	case "Selector":
		if allowed.Selector == nil {
			return false
		}
		labels, _ := namespaceLabels.Get(c, routeNamespace)
		selector := convertSelector(allowed.Selector)
		return selector.Matches(action.NewLabels(labels))
	default:
		return false
	}
}

// intersectHostnames returns the hostnames that both l and a route with hostnames match.
func (l *gatewayListener) intersectHostnames(hostnames []string) (common []string) {
	if len(hostnames) == 0 {
		return []string{l.Hostname}
	}
	contains := func(outer, inner string) bool {
		return outer == "" || outer == inner || isWildcard(outer) && strings.HasSuffix(inner, outer[1:])
	}
	for _, hostname := range hostnames {
		if contains(l.Hostname, hostname) {
			common = append(common, hostname)
		} else if contains(hostname, l.Hostname) {
			common = append(common, l.Hostname)
		}
	}
	return common
}

// listPaths ignores the HTTP method, headers and query of a match, because those give it precedence over one without them.
func (r *gatewayRoute) listPaths(c *Context) (paths []pathMatch) {
	if len(r.Spec.Rules) == 0 {
		return []pathMatch{{}}
	}
	for _, rule := range r.Spec.Rules {
		if len(rule.Matches) == 0 {
			paths = append(paths, pathMatch{})
		}
		for _, match := range rule.Matches {
			if _, isGRPC := match.Method.(map[string]any); !isGRPC && match.Path.Type == "RegularExpression" {
				paths = append(paths, listPatternMatches(c, match.Path.Value)...)
			} else {
				paths = append(paths, match.convertPath())
			}
		}
	}
	return paths
}

func (m *gatewayMatch) convertPath() pathMatch {
	if call, isGRPC := m.Method.(map[string]any); isGRPC {
		service, _ := call["service"].(string)
		method, _ := call["method"].(string)
		switch {
		case service == "" || call["type"] == "RegularExpression":
			return pathMatch{}
		case method == "":
			return newPathMatch(service, pathPrefix)
		default:
			return newPathMatch(service+"/"+method, exactPath)
		}
	}
	if m.Path.Type == "Exact" {
		return newPathMatch(m.Path.Value, exactPath)
	}
	return newPathMatch(m.Path.Value, pathPrefix)
}
