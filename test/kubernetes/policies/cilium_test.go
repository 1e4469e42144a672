package policies_test

import (
	"fmt"
	"testing"
)

var ciliumNode = object{"apiVersion": "cilium.io/v2", "kind": "CiliumNode", "metadata": object{"name": "node"}}

func TestVerdictsAgreeWithCilium(t *testing.T) {
	runDifferentialTest(t, oracle{
		setup: []object{ciliumNode},
		drawPolicies: func(g *generator) []object {
			if g.drawPercent(50) {
				g.podKeys = append(g.podKeys, appKey, g.drawCiliumKey(""), g.drawCiliumKey(""))
				g.namespaceKeys, g.blocks = append(g.namespaceKeys, betaTeamKey), append(g.blocks, "192.000.2.0/24")
			}
			return drawList(g, 1, 7, func() object {
				return drawOne(g, g.drawNetworkPolicyForCilium, g.drawClusterNetworkPolicyForCilium, g.drawCiliumPolicy, g.drawCiliumPolicy)()
			})
		},
		newDecider: newProgramPool(t, "cilium").newDecider,
	})
}

func (g *generator) drawCiliumPolicy() object {
	drawEndpoints := func(emptyPercent int) object {
		source := drawOne(g, "", "", "", "", "k8s:", "k8s:", "any:", "any:", "unspec:")
		if g.drawPercent(15) {
			return g.drawSelector(0, g.drawCiliumKey(source), g.drawCiliumKey(source), labelKey{drawOne(g, "reserved:world", "reserved:init", "node:app"), []string{""}})
		}
		return g.drawSelector(emptyPercent,
			labelKey{source + appKey.key, appKey.values},
			labelKey{source + "io.cilium.k8s.policy.serviceaccount", []string{"robot"}},
			labelKey{source + "io.kubernetes.pod.namespace", tenantNames},
			labelKey{source + "io.cilium.k8s.namespace.labels." + teamKey.key, teamKey.values})
	}
	drawPort := func() object {
		protocol, first, last := g.drawPortRange()
		if g.drawPercent(10) {
			first, last = 0, 0
		}
		if g.drawPercent(2) {
			first, last = 443, 80
		}
		return object{"protocol": drawOne(g, protocol, protocol, "ANY", ""), "port": fmt.Sprint(first), "endPort": last}
	}
	addPeers := func(rule object, prefix string) {
		switch g.IntN(10) {
		case 0: // No peer.
		case 1:
			rule[prefix+"CIDR"] = drawList(g, 0, 1, func() string { return drawOne(g, "0.0.0.0/0", "10.0.0.0/8") })
		case 2, 3:
			rule[prefix+"Entities"] = drawList(g, 0, 2, func() string { return drawOne(g, "all", "cluster", "cluster-mesh", "world", "host", "none") })
		default:
			rule[prefix+"Endpoints"] = drawList(g, 0, 2, func() object { return drawEndpoints(20) })
		}
	}
	drawPortRule := func() object {
		rule := object{"ports": drawList(g, 0, 2, drawPort)}
		if g.drawPercent(8) {
			rule["rules"] = object{"http": []object{{"method": "GET"}}}
		}
		return rule
	}
	// Some of the rules are invalid in ways that the API server does not check.
	drawRule := func(d direction, isDenial bool) object {
		rule := object{}
		if addPeers(rule, d.selectText("from", "to")); g.drawPercent(5) {
			addPeers(rule, d.selectText("from", "to"))
		}
		if g.drawPercent(3) {
			rule["icmps"] = []object{{"fields": []object{{"type": 8}}}}
		}
		if g.drawPercent(40) {
			rule["toPorts"] = drawList(g, 0, 2, func() object {
				if isDenial {
					return object{"ports": drawPortRule()["ports"]}
				}
				return drawPortRule()
			})
		}
		if g.drawPercent(10) {
			return g.drawCiliumEdgeCase(d, isDenial)
		}
		return rule
	}
	drawSpec := func() object {
		spec, defaults := object{"endpointSelector": drawEndpoints(60)}, object{}
		for _, d := range g.drawDirections() {
			field := d.selectText("ingress", "egress")
			for _, suffix := range drawOne(g, []string{""}, []string{""}, []string{"Deny"}, []string{"", "Deny"}) {
				spec[field+suffix] = drawList(g, drawOne(g, 0, 1, 1, 1, 1), 2, func() object { return drawRule(d, suffix != "") })
			}
			if g.drawPercent(30) {
				defaults[drawOne(g, field, field, "ingress")], spec["enableDefaultDeny"] = g.drawPercent(30), defaults
			}
		}
		if g.drawPercent(3) {
			spec["nodeSelector"] = object{}
			if g.drawPercent(80) {
				delete(spec, "endpointSelector")
			}
		}
		return spec
	}
	manifest := g.newObject("cilium.io/v2", "CiliumClusterwideNetworkPolicy", "", drawSpec())
	if g.drawPercent(60) {
		manifest["kind"], manifest["metadata"].(object)["namespace"] = "CiliumNetworkPolicy", drawOne(g, tenantNames...)
	}
	if g.drawPercent(20) {
		manifest["specs"] = drawList(g, 1, 2, drawSpec)
		if g.drawPercent(50) {
			delete(manifest, "spec")
		}
	}
	return manifest
}
