package policies_test

import (
	"encoding/json"
	"slices"
	"strings"
)

// This file draws what Cilium ignores or rejects, each beside a look-alike that it accepts.

var (
	// A pod has the value of its label app under each of ciliumIgnoredKeys, and a namespace that of its label team under betaTeamKey.
	ciliumIgnoredKeys = []string{
		"pod-template-hash", "statefulset.kubernetes.io/pod-name", "apps.kubernetes.io/pod-index", "batch.kubernetes.io/job-completion-index",
		"batch.kubernetes.io/controller-uid", "controller-uid", "controller-revision-hash", "pod-template-generation", "annotations/a", "etcd_node",
		"kubernetes.io/a", "io.kubernetes.a", "k8s.io/a", "topology.kubernetes.io/zone", "app.kubernetes.io/beta.kubernetes.io", "io.cilium.k8s.a",
	}
	betaTeamKey = labelKey{"beta.kubernetes.io/team", teamKey.values}
)

// drawCiliumKey returns a key that has a special meaning for Cilium.
func (g *generator) drawCiliumKey(source string) labelKey {
	const namespacePrefix = "io.cilium.k8s.namespace.labels."
	ignored := labelKey{drawOne(g, ciliumIgnoredKeys...), appKey.values}
	label := drawOne(g, ignored, ignored, ignored, labelKey{"io.kubernetes.pod.namespace", tenantNames}, labelKey{"io.cilium.k8s.policy.serviceaccount", []string{"robot"}},
		labelKey{namespacePrefix + teamKey.key, teamKey.values}, labelKey{namespacePrefix + betaTeamKey.key, teamKey.values})
	return labelKey{source + label.key, label.values}
}

func (g *generator) drawNetworkPolicyForCilium() object {
	policy := g.drawNetworkPolicy()
	if g.drawPercent(10) {
		policy["spec"].(object)["policyTypes"] = []string{drawOne(g, "Ingress", "Egress")}
	}
	return policy
}

func (g *generator) drawClusterNetworkPolicyForCilium() object {
	policy := g.drawClusterNetworkPolicy()
	if g.drawPercent(6) {
		policy["spec"].(object)["egress"] = []object{{"action": "Deny", "to": []object{drawOne(g, object{"nodes": object{}}, object{"domainNames": []string{"a.example"}})}}}
	}
	return policy
}

// drawFragment decodes one line of fragments, each of which has the fields of an object in JSON.
func (g *generator) drawFragment(fragments string) (fields object) {
	requireNoError(json.Unmarshal([]byte("{"+drawOne(g, strings.Split(strings.TrimSpace(fragments), "\n")...)+"}"), &fields))
	return fields
}

// ciliumPeerCases has "from" in place of the prefix of the direction.
const ciliumPeerCases = `
"fromCIDR": ["192.0.2.1"]
"fromCIDR": ["192.000.2.0/24"]
"fromCIDR": [""]
"fromCIDRSet": [{}]
"fromCIDRSet": [{"cidr": "192.0.2.1"}]
"fromCIDRSet": [{"cidr": "192.0.2.0/24", "except": ["192.0.2.0/24", "192.0.2.9/25"]}]
"fromCIDRSet": [{"cidr": "192.0.2.0/24", "except": ["192.0.2.0/23"]}]
"fromCIDRSet": [{"cidr": "192.0.2.0/24", "except": ["192.0.2.1"]}]
"fromCIDRSet": [{"cidr": "0.0.0.0/0", "except": ["fd00::/8"]}]
"fromCIDRSet": [{"cidr": "192.0.2.0/24", "cidrGroupRef": "a"}]
"fromCIDRSet": [{"cidrGroupRef": "a", "except": ["10.0.0.0/8"]}]
"fromCIDRSet": [{"cidrGroupRef": "a", "except": ["a"]}]
"fromCIDRSet": [{"cidrGroupRef": "a", "cidrGroupSelector": {}}]
"fromCIDRSet": [{"cidrGroupSelector": {"matchLabels": {"a": "b"}}}]
"fromCIDRSet": [{"cidrGroupSelector": {"matchLabels": {"a": "*"}}}]
"fromEntities": ["pods", "cluster"]
"fromEntities": ["world-ipv4", "world-ipv6", "init", "ingress", "unmanaged", "remote-node", "health", "kube-apiserver"]
"fromNodes": [{}]
"fromNodes": []
"fromEndpoints": [{"matchLabels": {"app": "*"}}]
"fromEndpoints": [{"matchLabels": {"k8s:any:app": "web"}}]
"fromEndpoints": [{"matchLabels": {":app": "web"}}]
"fromEndpoints": [{"matchLabels": {"k-8:app": "web"}}]
"fromEndpoints": [{"matchLabels": {"$host": ""}}]
"fromEndpoints": [{"matchLabels": {"k8s:io.cilium.k8s.namespace.labels.Example.com/team": "x"}}]
"fromEndpoints": [{"matchLabels": {"k8s:io.cilium.k8s.namespace.labels.a-key-with-thirty-three-character": "x"}}]
"fromEndpoints": [{"matchLabels": {"k8s:io.cilium.k8s.namespace.labels.a-key-with-thirty-two-characters": "x"}}]
"fromEndpoints": [{"matchExpressions": [{"key": "app", "operator": "In"}]}]
"fromEndpoints": [{"matchExpressions": [{"key": "app", "operator": "NotIn", "values": []}]}]
"fromEndpoints": [{"matchExpressions": [{"key": "app", "operator": "Exists", "values": ["web"]}]}]
"fromEndpoints": [{"matchExpressions": [{"key": "app", "operator": "Equals", "values": ["web"]}]}]
"icmps": [{"fields": [{"type": "EchoRequest", "family": "IPv6"}, {"type": "Echo"}, {"type": 255}]}]
"icmps": [{"fields": [{"type": "PacketTooBig"}]}]
"icmps": [{"fields": [{"type": "8"}]}]
"icmps": [{"fields": [{"type": 256}]}]
"icmps": [{"fields": [{"type": 8, "family": "IPv5"}]}]
"icmps": [{"fields": []}], "fromEntities": ["all"]
"icmps": [], "fromEntities": ["all"]
`

const ciliumDomainCases = `
"matchName": "a_b.example."
"matchName": "*.example"
"matchPattern": "**.example"
"matchPattern": "a?.example"
"matchName": "a.example", "matchPattern": "*"
`

const ciliumRequestCases = `
"rules": {"http": [{"path": "/api/.*", "method": "GET|PUT"}]}
"rules": {"http": [{"path": "/api/**"}]}
"rules": {"http": [{"path": "/(?!admin).*"}]}
"rules": {"http": [{"method": "*"}]}
"rules": {"http": [{"headerMatches": [{"name": "a", "mismatch": "LOG"}]}]}
"rules": {"http": [{"headerMatches": [{"name": "a", "mismatch": "DROP"}]}]}
"rules": {"http": [{"headerMatches": [{"name": ""}]}]}
"rules": {"http": [{"headerMatches": [{"name": "a", "secret": {"name": ""}}]}]}
"rules": {"http": [{}], "dns": []}
"rules": {"http": [], "dns": []}
"rules": {"http": [{}]}, "serverNames": ["a"]
"rules": {"http": [{}]}, "listener": {"name": "a", "envoyConfig": {"name": "a"}}
"serverNames": [""]
`

func (g *generator) drawCiliumEdgeCase(d direction, isDenial bool) object {
	switch kind := g.IntN(10); {
	case kind < 4:
		return g.drawFragment(strings.ReplaceAll(ciliumPeerCases, `"from`, d.selectText(`"from`, `"to`)))
	case kind == 4 && d == egress && !isDenial:
		return object{"toFQDNs": []object{g.drawFragment(ciliumDomainCases)}}
	}
	// 0120 is 80, and 0673 is 443.
	port := object{"port": drawOne(g, "80", "80", "80", "80", "0120", "0673", "080", "8_0", "0", "00", "65536", "80-443", "-1", ""), "protocol": drawOne(g, "TCP", "TCP", "TCP", "tcp", "ANY", "GRE", "ICMP")}
	ports := object{}
	if !isDenial && g.drawPercent(70) {
		ports = drawOne(g, g.drawFragment(ciliumRequestCases), g.drawFragment(ciliumRequestCases), object{"rules": object{"dns": []object{g.drawFragment(ciliumDomainCases)}}})
		if g.drawPercent(60) {
			port = object{"port": "80", "protocol": "TCP"}
		}
	}
	port["endPort"] = drawOne(g, 0, 0, 0, 443)
	ports["ports"] = slices.Repeat([]object{port}, drawOne(g, 1, 1, 1, 1, 1, 1, 0, 40, 41))
	return object{"toPorts": []object{ports}}
}
