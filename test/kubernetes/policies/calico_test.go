package policies_test

import (
	"fmt"
	"strings"
	"testing"
)

const calicoAPIVersion = "crd.projectcalico.org/v1"

var calicoTierNames = []string{"platform", "security"}

func TestVerdictsAgreeWithModelOfCalico(t *testing.T) { runDifferentialTest(t, newCalicoOracle(nil)) }

func TestVerdictsAgreeIfATenantHasTwoNamespaces(t *testing.T) {
	runDifferentialTest(t, newCalicoOracle(map[string]string{"c": "a"}))
}

func newCalicoOracle(owners map[string]string) oracle {
	return oracle{
		owners:        owners,
		extraAccounts: []string{strings.Repeat("n", 63)},
		drawPolicies: func(g *generator) []object {
			policies := drawList(g, 1, 6, func() object { return drawOne(g, g.drawNetworkPolicy, g.drawCalicoPolicy, g.drawCalicoPolicy)() })
			for _, name := range calicoTierNames {
				spec := g.omitFields(object{"order": drawOne(g, 100, 100, 200, 2_000_000), "defaultAction": drawOne(g, "Deny", "Pass", "Pass")}, 20)
				policies = append(policies, object{"apiVersion": calicoAPIVersion, "kind": "Tier", "metadata": object{"name": name}, "spec": spec})
			}
			return policies
		},
		newDecider: newCalicoDecider,
	}
}

// omitFields removes each field of fields in percent of the cases, and returns it.
func (g *generator) omitFields(fields object, percent int) object {
	for _, key := range sortKeys(fields) {
		if g.drawPercent(percent) {
			delete(fields, key)
		}
	}
	return fields
}

func (g *generator) drawCalicoSelector(keys ...labelKey) string {
	label := drawOne(g, keys...)
	first, second := drawOne(g, label.values...), drawOne(g, label.values...)
	if g.drawPercent(2) {
		return fmt.Sprintf(drawOne(g, "%s = '%s'", "%s == %s", "%s == '%s'\n", "%s in {'%s' 'a'}", "%s in ('%s')", "(%s == '%s'", "%s == '%s' &&", "%s == '%s' and all()",
			"has (%s) || a == '%s'", "%s notIn {'%s'}", "%s\tnot \t in{'%s',}", "!!%s=='%s'", "%s in {,'%s'}", "%sin {'%s'}"), label.key, first)
	}
	switch g.IntN(14) {
	case 0:
		return g.drawCalicoSelector(keys...) + " && " + g.drawCalicoSelector(keys...)
	case 1:
		return g.drawCalicoSelector(keys...) + " || " + g.drawCalicoSelector(keys...)
	case 2:
		return drawOne(g, "!", "") + "(" + g.drawCalicoSelector(keys...) + ")"
	case 3, 4:
		return drawOne(g, "all()", "all()", "all()", "all( )", "global()")
	case 5, 6:
		return fmt.Sprintf("%shas(%s)", drawOne(g, "!", ""), label.key)
	case 7, 8:
		return fmt.Sprintf(`%s %s {'%s', "%s"}`, label.key, drawOne(g, "in", "in", "not in", "notin"), first, second)
	default:
		return fmt.Sprintf("%s %s '%s'", label.key, drawOne(g, "==", "==", "!="), first)
	}
}

func (g *generator) drawCalicoPolicy() object {
	drawPods := func() string {
		return g.drawCalicoSelector(appKey, appKey, appKey, labelKey{"projectcalico.org/namespace", tenantNames}, labelKey{"projectcalico.org/serviceaccount", []string{"robot"}},
			labelKey{calicoNamespaceLabelPrefix + teamKey.key, teamKey.values}, labelKey{"projectcalico.org/orchestrator", []string{"k8s"}})
	}
	drawNamespaces := func() string {
		return g.drawCalicoSelector(teamKey, teamKey, nameKey, labelKey{"projectcalico.org/name", tenantNames})
	}
	drawNets := func() []string {
		return drawList(g, 1, 2, func() string {
			return drawOne(g, "0.0.0.0/0", "10.0.0.0/8", "192.0.2.0/24", "192.0.2.1", "fd00::/8", "fd00::1", "010.0.0.0/8", "office")
		})
	}
	drawEntity := func(omitPercent int) object {
		entity := g.omitFields(object{"selector": drawPods(), "namespaceSelector": drawOne(g, drawNamespaces(), drawNamespaces(), drawNamespaces(), drawNamespaces(), "global()")}, omitPercent)
		for key, value := range g.omitFields(object{"notSelector": drawPods(), "serviceAccounts": object{"names": []string{"robot"}}, "nets": drawNets(), "notNets": drawNets()}, 93) {
			entity[key] = value
		}
		return entity
	}
	drawRule := func(d direction) object {
		rule := g.omitFields(object{"notProtocol": drawOne[any](g, "UDP", 6), "ipVersion": drawOne(g, 4, 4, 6)}, 93)
		rule["action"] = drawOne(g, "Allow", "Allow", "Allow", "Deny", "Deny", "Pass", "Log", drawOne(g, "allow", "deny", "pass"))
		rule[d.selectText("source", "destination")], rule[d.selectText("destination", "source")] = drawEntity(45), drawEntity(92)
		if g.drawPercent(35) {
			rule["protocol"] = drawOne[any](g, "TCP", "TCP", 6, "UDP", 17, "SCTP", drawOne[any](g, "tcp", "6", "ICMP", "HTTP", 0, nil))
			if g.drawPercent(80) {
				rule["destination"].(object)[drawOne(g, "ports", "ports", "notPorts")] = drawList(g, 1, 2, func() any {
					if g.drawPercent(4) {
						return drawOne[any](g, 0, "0:80", "443:80")
					}
					return drawOne[any](g, 80, 443, "80:443", "81:443")
				})
			}
		}
		return rule
	}
	spec := g.omitFields(object{"order": drawOne(g, 10, 10, 500.5, 1000, 2000), "tier": drawOne(g, "default", "default", calicoTierNames[0], calicoTierNames[1])}, 20)
	if g.drawPercent(40) {
		spec["selector"] = drawPods()
	}
	var types []string
	for _, d := range g.drawDirections() {
		spec[d.selectText("ingress", "egress")] = drawList(g, 0, 3, func() object { return drawRule(d) })
		if g.drawPercent(90) {
			types = append(types, d.selectText("Ingress", "Egress"))
			spec["types"] = types
		}
	}
	if g.drawPercent(50) {
		return g.newObject(calicoAPIVersion, "NetworkPolicy", drawOne(g, tenantNames...), spec)
	}
	if g.drawPercent(40) {
		spec["namespaceSelector"] = drawNamespaces()
	}
	if g.drawPercent(4) {
		spec[drawOne(g, "doNotTrack", "preDNAT")], spec["applyOnForward"] = true, true
	}
	return g.newObject(calicoAPIVersion, "GlobalNetworkPolicy", "", spec)
}
