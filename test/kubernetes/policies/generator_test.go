package policies_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	corev1 "k8s.io/api/core/v1"
)

// generator draws the objects of one policy set. This file has the kinds of Kubernetes.
type generator struct {
	*rand.Rand
	// priorities has the unused priorities of admin policies, since equal ones have no defined order.
	priorities  []int
	objectCount int
	// podKeys, namespaceKeys and blocks are what the policies of Kubernetes may name.
	podKeys, namespaceKeys []labelKey
	blocks                 []string
}

func newGenerator(seed uint64) *generator {
	random := rand.New(rand.NewPCG(seed, 0))
	return &generator{
		Rand: random, priorities: random.Perm(32),
		podKeys: []labelKey{appKey}, namespaceKeys: []labelKey{teamKey, nameKey}, blocks: []string{"0.0.0.0/0", "192.0.2.0/24"},
	}
}

func sortKeys[Value any](values map[string]Value) []string { return slices.Sorted(maps.Keys(values)) }

func drawOne[Value any](g *generator, values ...Value) Value { return values[g.IntN(len(values))] }

func drawList[Value any](g *generator, minimum, maximum int, draw func() Value) []Value {
	values := []Value{}
	for range minimum + g.IntN(maximum-minimum+1) {
		values = append(values, draw())
	}
	return values
}

func (g *generator) drawPercent(percent int) bool { return g.IntN(100) < percent }

func (g *generator) drawTeams() map[string]string {
	teams := map[string]string{}
	for _, name := range tenantNames {
		teams[name] = drawOne(g, "x", "y", "")
	}
	return teams
}

// drawDirections prefers ingress, because a sender that cannot send hides the receiver's rules.
func (g *generator) drawDirections() []direction {
	return drawOne(g, []direction{ingress}, []direction{ingress}, []direction{ingress}, []direction{egress}, []direction{ingress, egress})
}

// selectText returns the text for d.
func (d direction) selectText(ingressText, egressText string) string {
	return [...]string{ingressText, egressText}[d]
}

func (g *generator) newObject(apiVersion, kind, namespace string, spec object) object {
	g.objectCount++
	metadata := object{"name": fmt.Sprint(drawOne(g, "a", "m", "z"), g.objectCount)}
	if namespace != "" {
		metadata["namespace"] = namespace
	}
	return object{"apiVersion": apiVersion, "kind": kind, "metadata": metadata, "spec": spec}
}

// labelKey is a key with the values that a selector may name.
type labelKey struct {
	key    string
	values []string
}

var (
	appKey  = labelKey{"app", []string{"web"}}
	teamKey = labelKey{"team", []string{"x", "y"}}
	nameKey = labelKey{corev1.LabelMetadataName, tenantNames}
)

// drawSelector returns a selector that is empty in emptyPercent of the cases.
func (g *generator) drawSelector(emptyPercent int, keys ...labelKey) object {
	selector, labels := object{}, object{}
	if g.drawPercent(emptyPercent) {
		return selector
	}
	var expressions []object
	for range drawOne(g, 1, 1, 1, 2) {
		label := drawOne(g, keys...)
		switch operator := drawOne(g, "", "", "", "In", "NotIn", "NotIn", "Exists", "DoesNotExist"); operator {
		case "":
			labels[label.key], selector["matchLabels"] = drawOne(g, label.values...), labels
		case "In", "NotIn":
			expressions = append(expressions, object{"key": label.key, "operator": operator, "values": drawList(g, 1, 2, func() string { return drawOne(g, label.values...) })})
		default:
			expressions = append(expressions, object{"key": label.key, "operator": operator})
		}
	}
	if expressions != nil {
		selector["matchExpressions"] = expressions
	}
	return selector
}

// drawPortRange returns a protocol and an inclusive range. last is 0 for a single port.
func (g *generator) drawPortRange() (protocol string, first, last int) {
	bounds := drawOne(g, [2]int{80, 0}, [2]int{80, 0}, [2]int{443, 0}, [2]int{80, 443}, [2]int{81, 443})
	return drawOne(g, "TCP", "TCP", "TCP", "TCP", "UDP", "SCTP"), bounds[0], bounds[1]
}

// listIsolatingPolicies returns default-deny policies for most namespaces. Without them, nearly every set would leave each one open.
func (g *generator) listIsolatingPolicies() (policies []object) {
	ingressPercent, egressPercent := drawOne(g, 0, 90, 90, 100), drawOne(g, 0, 0, 0, 50, 100)
	for _, namespace := range tenantNames {
		for d, percent := range []int{ingressPercent, egressPercent} {
			if g.drawPercent(percent) {
				spec := object{"podSelector": object{}, "policyTypes": []string{direction(d).selectText("Ingress", "Egress")}}
				policies = append(policies, g.newObject("networking.k8s.io/v1", "NetworkPolicy", namespace, spec))
			}
		}
	}
	return policies
}

func (g *generator) drawNetworkPolicy() object {
	drawPeer := func() object {
		switch g.IntN(10) {
		case 0:
			return object{"ipBlock": object{"cidr": drawOne(g, g.blocks...)}}
		case 1:
			return object{"podSelector": g.drawSelector(40, g.podKeys...)}
		case 2, 3, 4:
			return object{"podSelector": g.drawSelector(20, g.podKeys...), "namespaceSelector": g.drawSelector(20, g.namespaceKeys...)}
		default:
			return object{"namespaceSelector": g.drawSelector(15, g.namespaceKeys...)}
		}
	}
	drawPort := func() object {
		protocol, first, last := g.drawPortRange()
		switch {
		case g.drawPercent(15):
			return object{"protocol": protocol}
		case last == 0:
			return object{"protocol": protocol, "port": first}
		default:
			return object{"protocol": protocol, "port": first, "endPort": last}
		}
	}
	spec := object{"podSelector": g.drawSelector(60, g.podKeys...)}
	var types []string
	for _, d := range g.drawDirections() {
		types = append(types, d.selectText("Ingress", "Egress"))
		spec[d.selectText("ingress", "egress")] = drawList(g, 0, 2, func() object {
			return object{d.selectText("from", "to"): drawList(g, 0, 2, drawPeer), "ports": drawList(g, 0, 1, drawPort)}
		})
	}
	spec["policyTypes"] = types
	return g.newObject("networking.k8s.io/v1", "NetworkPolicy", drawOne(g, tenantNames...), spec)
}

// drawAdminSpec returns the spec of an admin policy, whose rules have their ports in portField.
func (g *generator) drawAdminSpec(actions []string, portField string, drawPort func() object) object {
	drawPods := func() object {
		if g.drawPercent(70) {
			return object{"namespaces": g.drawSelector(40, g.namespaceKeys...)}
		}
		return object{"pods": object{"namespaceSelector": g.drawSelector(40, g.namespaceKeys...), "podSelector": g.drawSelector(10, g.podKeys...)}}
	}
	spec := object{"subject": drawPods(), "priority": g.priorities[0]}
	g.priorities = g.priorities[1:]
	for _, d := range g.drawDirections() {
		spec[d.selectText("ingress", "egress")] = drawList(g, 1, 3, func() object {
			rule := object{"action": drawOne(g, actions...), d.selectText("from", "to"): drawList(g, 1, 2, drawPods)}
			if g.drawPercent(40) {
				rule[portField] = drawList(g, 1, 2, drawPort)
			}
			return rule
		})
	}
	return spec
}

func (g *generator) drawClusterNetworkPolicy() object {
	spec := g.drawAdminSpec([]string{"Accept", "Deny", "Deny", "Pass"}, "protocols", func() object {
		protocol, first, last := g.drawPortRange()
		destination := object{"number": first}
		if last != 0 {
			destination = object{"range": object{"start": first, "end": last}}
		}
		return object{map[string]string{"TCP": "tcp", "UDP": "udp", "SCTP": "sctp"}[protocol]: object{"destinationPort": destination}}
	})
	spec["tier"] = drawOne(g, "Admin", "Admin", "Baseline")
	return g.newObject("policy.networking.k8s.io/v1alpha2", "ClusterNetworkPolicy", "", spec)
}

func (g *generator) drawAdminPort() object {
	protocol, first, last := g.drawPortRange()
	if last == 0 {
		return object{"portNumber": object{"protocol": protocol, "port": first}}
	}
	return object{"portRange": object{"protocol": protocol, "start": first, "end": last}}
}

func (g *generator) drawAdminNetworkPolicy() object {
	spec := g.drawAdminSpec([]string{"Allow", "Deny", "Deny", "Pass"}, "ports", g.drawAdminPort)
	return g.newObject("policy.networking.k8s.io/v1alpha1", "AdminNetworkPolicy", "", spec)
}

func (g *generator) drawBaselineAdminNetworkPolicy() object {
	spec := g.drawAdminSpec([]string{"Allow", "Deny", "Deny"}, "ports", g.drawAdminPort)
	delete(spec, "priority")
	policy := g.newObject("policy.networking.k8s.io/v1alpha1", "BaselineAdminNetworkPolicy", "", spec)
	policy["metadata"] = object{"name": "default"}
	return policy
}
