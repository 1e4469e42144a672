package adapters

import (
	"cmp"
	"math"
	"slices"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/internal/engine/reachability"
)

// AdminNetworkPolicy, BaselineAdminNetworkPolicy and their successor, ClusterNetworkPolicy. None of them isolates.

type adminPolicy struct {
	Spec struct {
		Tier     string      `json:"tier"`
		Priority float64     `json:"priority"`
		Subject  adminPeer   `json:"subject"`
		Ingress  []adminRule `json:"ingress"`
		Egress   []adminRule `json:"egress"`
	} `json:"spec"`
}

type adminRule struct {
	Action string      `json:"action"`
	From   []adminPeer `json:"from"`
	To     []adminPeer `json:"to"`
	// Protocols replaces Ports in a ClusterNetworkPolicy.
	Ports     []adminPort `json:"ports"`
	Protocols []adminPort `json:"protocols"`
}

type adminPeer struct {
	Namespaces *adminNamespaces `json:"namespaces"`
	Pods       *struct {
		Namespaces        *adminNamespaces      `json:"namespaces"`
		NamespaceSelector *metav1.LabelSelector `json:"namespaceSelector"`
		PodSelector       *metav1.LabelSelector `json:"podSelector"`
	} `json:"pods"`
	Networks    []string              `json:"networks"`
	Nodes       *metav1.LabelSelector `json:"nodes"`
	DomainNames []string              `json:"domainNames"`
}

// adminNamespaces is a selector. The other fields are those of the first release of the API.
type adminNamespaces struct {
	metav1.LabelSelector `json:",inline"`
	NamespaceSelector    *metav1.LabelSelector `json:"namespaceSelector"`
	SameLabels           []string              `json:"sameLabels"`
	NotSameLabels        []string              `json:"notSameLabels"`
}

type adminPort struct {
	PortNumber           *adminPortRange `json:"portNumber"`
	PortRange            *adminPortRange `json:"portRange"`
	NamedPort            string          `json:"namedPort"`
	TCP                  *adminProtocol  `json:"tcp"`
	UDP                  *adminProtocol  `json:"udp"`
	SCTP                 *adminProtocol  `json:"sctp"`
	DestinationNamedPort string          `json:"destinationNamedPort"`
}

type adminPortRange struct {
	Protocol string `json:"protocol"`
	Port     int64  `json:"port"`
	Start    int64  `json:"start"`
	End      int64  `json:"end"`
}

type adminProtocol struct {
	DestinationPort struct {
		Number int64          `json:"number"`
		Range  adminPortRange `json:"range"`
	} `json:"destinationPort"`
}

var adminVerdicts = map[string]reachability.Verdict{
	"Allow": reachability.Allow, "Accept": reachability.Allow, "Deny": reachability.Deny, "Pass": reachability.Pass,
}

func init() {
	const group = "policy.networking.k8s.io"
	register(newDialect("admin network policies",
		onPolicy(group, "adminnetworkpolicies", compileFormerAdminPolicy),
		onPolicy(group, "clusternetworkpolicies", func(c *Context, policy *adminPolicy) []reachability.Policy {
			if policy.isRejectedByCilium() && isEnforcedByCilium(c) {
				c.AddObjectGap(ciliumRejectionGap)
				return nil
			}
			policies := compileAdminPolicy(c, policy)
			// Unlike the API's specification, Cilium applies the default denial of an isolated pod only after the baseline.
			for index := range policies {
				policies[index].IgnoresIsolation = policy.Spec.Tier == "Baseline" && isCiliumRunning(c)
			}
			return policies
		}),
		onPolicy(group, "baselineadminnetworkpolicies", func(c *Context, policy *adminPolicy) []reachability.Policy {
			policy.Spec.Tier, policy.Spec.Priority = "Baseline", math.MaxFloat64
			return compileFormerAdminPolicy(c, policy)
		}),
	))
}

// compileFormerAdminPolicy compiles the two kinds that precede ClusterNetworkPolicy.
func compileFormerAdminPolicy(c *Context, policy *adminPolicy) []reachability.Policy {
	if isEnforcedByCilium(c) {
		c.AddObjectGap("Cilium enforces neither AdminNetworkPolicies nor their baseline, so they are taken to have no effect")
		return nil
	}
	return compileAdminPolicy(c, policy)
}

func compileAdminPolicy(c *Context, policy *adminPolicy) (policies []reachability.Policy) {
	position := adminTier
	if policy.Spec.Tier == "Baseline" {
		position = baselineTier
	}
	position.Order = policy.Spec.Priority
	for direction, rules := range [...][]adminRule{reachability.Ingress: policy.Spec.Ingress, reachability.Egress: policy.Spec.Egress} {
		compiled := reachability.Policy{
			Position: position, Direction: reachability.Direction(direction),
			Subject: policy.Spec.Subject.matchPods(c, reachability.SubjectNamespace, reachability.SubjectPod),
		}
		for _, rule := range rules {
			verdict, isKnown := adminVerdicts[rule.Action]
			peers := matchAny(c, slices.Concat(rule.From, rule.To), func(peer adminPeer) reachability.Match {
				if len(peer.Networks)+len(peer.DomainNames) > 0 || peer.Nodes != nil {
					return matchBlock(c, blockRule{"", compiled.Direction, verdict}, peer.Networks, nil)
				}
				return peer.matchPods(c, reachability.PeerNamespace, reachability.PeerPod)
			})
			// The definitions require a peer, so the rule has fields of a version that is not known here.
			if len(rule.From)+len(rule.To) == 0 {
				peers = reachability.Unknown
			}
			match := peers.And(c, matchAnyOrAll(c, slices.Concat(rule.Ports, rule.Protocols), adminPort.matchPorts))
			compiled.Rules = appendRule(c, compiled.Rules, verdict, isKnown, match)
		}
		if len(compiled.Rules) > 0 {
			policies = append(policies, compiled)
		}
	}
	return policies
}

// appendRule appends a rule for match. Unless isVerdictKnown is set, that may both deny and allow it.
func appendRule(c *Context, rules []reachability.Rule, verdict reachability.Verdict, isVerdictKnown bool, match reachability.Match) []reachability.Rule {
	if isVerdictKnown {
		return append(rules, reachability.Rule{Verdict: verdict, Match: match})
	}
	match = match.And(c, reachability.Unknown)
	return append(rules, reachability.Rule{Verdict: reachability.Allow, Match: match}, reachability.Rule{Verdict: reachability.Deny, Match: match})
}

func (p adminPeer) matchPods(c *Context, namespaceScope, podScope reachability.Scope) reachability.Match {
	switch {
	case p.Namespaces != nil:
		return p.Namespaces.matchPods(c, namespaceScope, podScope, nil)
	case p.Pods == nil:
		return reachability.Unknown
	case p.Pods.Namespaces != nil:
		return p.Pods.Namespaces.matchPods(c, namespaceScope, podScope, p.Pods.PodSelector)
	default:
		return matchStandardPods(c, namespaceScope, podScope, p.Pods.NamespaceSelector, p.Pods.PodSelector)
	}
}

func (n *adminNamespaces) matchPods(c *Context, namespaceScope, podScope reachability.Scope, pods *metav1.LabelSelector) reachability.Match {
	if n.SameLabels != nil || n.NotSameLabels != nil {
		return reachability.Unknown.And(c, matchSelector(c, podScope, pods))
	}
	return matchStandardPods(c, namespaceScope, podScope, cmp.Or(n.NamespaceSelector, &n.LabelSelector), pods)
}

func (p adminPort) matchPorts() reachability.Match {
	if numbers := cmp.Or(p.PortNumber, p.PortRange); numbers != nil {
		return reachability.MatchPorts(cmp.Or(numbers.Protocol, "TCP"), cmp.Or(numbers.Port, numbers.Start), numbers.End)
	}
	if name := cmp.Or(p.NamedPort, p.DestinationNamedPort); name != "" {
		return reachability.MatchNamedPort("", name)
	}
	for index, protocol := range [...]*adminProtocol{p.TCP, p.UDP, p.SCTP} {
		if protocol != nil {
			port := protocol.DestinationPort
			return reachability.MatchPorts([...]string{"TCP", "UDP", "SCTP"}[index], cmp.Or(port.Number, port.Range.Start), port.Range.End)
		}
	}
	return reachability.Unknown
}
