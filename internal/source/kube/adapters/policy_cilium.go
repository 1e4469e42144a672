package adapters

import (
	"slices"
	"strconv"
	"strings"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/intstr"
	"k8s.io/utils/ptr"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/reachability"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// Cilium adds its allow rules to those of NetworkPolicies. Its deny rules override both, but not an admin policy.

const ciliumGroup = "cilium.io"

const ciliumSettingsGap = "Cilium is taken to enforce policies with its default settings, which are not read: policy-audit-mode, enable-policy and " +
	"enable-k8s-networkpolicy can turn them off, and a ClusterNetworkPolicy is taken as enabled"

var (
	ciliumNodeKind = commit.NewCustomKind(ciliumGroup, "ciliumnodes")
	// ciliumNodes has a value under the empty key for each CiliumNode.
	ciliumNodes = NewIndex[struct{}]("Cilium nodes")
)

type ciliumPolicy struct {
	metav1.ObjectMeta `json:"metadata"`
	Spec              *ciliumSpec  `json:"spec"`
	Specs             []ciliumSpec `json:"specs"`
	// Status has the result of the validation by Cilium's operator, which has the settings of its agents.
	Status struct {
		Conditions []struct {
			Type    string `json:"type"`
			Status  string `json:"status"`
			Message string `json:"message"`
		} `json:"conditions"`
	} `json:"status"`
}

type ciliumSpec struct {
	EndpointSelector  *metav1.LabelSelector `json:"endpointSelector"`
	NodeSelector      *metav1.LabelSelector `json:"nodeSelector"`
	Ingress           []ciliumRule          `json:"ingress"`
	IngressDeny       []ciliumRule          `json:"ingressDeny"`
	Egress            []ciliumRule          `json:"egress"`
	EgressDeny        []ciliumRule          `json:"egressDeny"`
	EnableDefaultDeny struct {
		Ingress *bool `json:"ingress"`
		Egress  *bool `json:"egress"`
	} `json:"enableDefaultDeny"`
}

// ciliumRule has the fields of both directions.
type ciliumRule struct {
	FromEndpoints []metav1.LabelSelector `json:"fromEndpoints"`
	ToEndpoints   []metav1.LabelSelector `json:"toEndpoints"`
	FromEntities  []string               `json:"fromEntities"`
	ToEntities    []string               `json:"toEntities"`
	FromCIDR      []string               `json:"fromCIDR"`
	ToCIDR        []string               `json:"toCIDR"`
	FromCIDRSet   []ciliumCIDR           `json:"fromCIDRSet"`
	ToCIDRSet     []ciliumCIDR           `json:"toCIDRSet"`
	ToPorts       []ciliumPorts          `json:"toPorts"`
	// These select no pod.
	FromNodes  []metav1.LabelSelector `json:"fromNodes"`
	ToNodes    []metav1.LabelSelector `json:"toNodes"`
	FromGroups []any                  `json:"fromGroups"`
	ToGroups   []any                  `json:"toGroups"`
	ToFQDNs    []ciliumDomain         `json:"toFQDNs"`
	ICMPs      []ciliumICMP           `json:"icmps"`
	// These are not modelled.
	ToServices   []any `json:"toServices"`
	FromRequires []any `json:"fromRequires"`
}

type ciliumCIDR struct {
	CIDR          string                `json:"cidr"`
	Except        []string              `json:"except"`
	GroupName     string                `json:"cidrGroupRef"`
	GroupSelector *metav1.LabelSelector `json:"cidrGroupSelector"`
}

type ciliumPorts struct {
	Ports []ciliumPort `json:"ports"`
	// The other fields narrow the requests of an allowed connection, so only their validity matters.
	Rules struct {
		HTTP []ciliumHTTP   `json:"http"`
		DNS  []ciliumDomain `json:"dns"`
	} `json:"rules"`
	ServerNames    []string `json:"serverNames"`
	TerminatingTLS any      `json:"terminatingTLS"`
	Listener       any      `json:"listener"`
}

type ciliumPort struct {
	Port     *intstr.IntOrString `json:"port"`
	EndPort  int64               `json:"endPort"`
	Protocol string              `json:"protocol"`
}

func init() {
	register(newDialect("Cilium's policies",
		onPolicy(ciliumGroup, "ciliumnetworkpolicies", compileCiliumPolicy),
		onPolicy(ciliumGroup, "ciliumclusterwidenetworkpolicies", compileCiliumPolicy),
	))
	register(Adapter{Name: "address blocks under Cilium", Gate: orderedPoliciesGate, PartialRules: []api.Rule{api.RuleNetworkExposed}, Handlers: []Handler{
		OnObject(ciliumNodeKind, func(c *Context, _ commit.Object) { ciliumNodes.Publish(c, "", struct{}{}) }),
		OnCluster(func(c *Context) {
			if isEnforcedByCilium(c) {
				c.AddGap(ciliumSettingsGap)
			}
		}),
	}})
}

// isCiliumRunning takes the definition as evidence if the agent cannot read its objects.
func isCiliumRunning(c *Context) bool {
	return ciliumNodes.Has(c, "") || establishedDefinitions.Has(c, ciliumNodeKind.String()) && !c.State.IsReadable(ciliumNodeKind)
}

// isEnforcedByCilium reports whether Cilium's reading of the policies of Kubernetes applies. Call it only for a policy for which
// that differs, so that the first CiliumNode evaluates no other.
func isEnforcedByCilium(c *Context) bool { return hasEnforcedPolicies(c) && isCiliumRunning(c) }

// matchCiliumBlock returns no pod, and states a gap if block is what an allow rule for ingress would match in Cilium's other mode.
func matchCiliumBlock(c *Context, rule blockRule, block reachability.Match) reachability.Match {
	if rule.direction == reachability.Ingress && rule.verdict == reachability.Allow && len(block.GetRegion(reachability.Upper)) > 0 {
		c.AddObjectGap("Cilium matches no pod by its address, unless its policy-cidr-match-mode says so, which network-exposed does not read; policies with a pod's address")
	}
	return reachability.Match{}
}

func compileCiliumPolicy(c *Context, policy *ciliumPolicy) (policies []reachability.Policy) {
	specs := policy.Specs
	if policy.Spec != nil {
		specs = append(specs, *policy.Spec)
	}
	if hasEnforcedPolicies(c) {
		c.AddGap(ciliumSettingsGap)
	}
	if slices.ContainsFunc(specs, func(spec ciliumSpec) bool {
		if !hasEnforcedPolicies(c) {
			return spec.isRejectedByRelease030(policy.Namespace)
		}
		return !newCiliumValidator(c, policy).isValidSpec(&spec)
	}) {
		c.AddObjectGap(ciliumRejectionGap)
		return nil
	}
	for _, spec := range specs {
		// A policy with a nodeSelector instead applies to hosts.
		if spec.EndpointSelector == nil {
			continue
		}
		// Cilium overwrites exactly this key with the policy's namespace.
		if policy.Namespace != "" {
			delete(spec.EndpointSelector.MatchLabels, "k8s:"+ciliumNamespaceKey)
		}
		subject := matchCiliumEndpoints(c, spec.EndpointSelector, reachability.SubjectNamespace, reachability.SubjectPod)
		addDirection := func(direction reachability.Direction, allowRules, denyRules []ciliumRule, enablesDefaultDeny *bool) {
			if len(allowRules)+len(denyRules) == 0 {
				return
			}
			allowing := reachability.Policy{Position: defaultTier, Direction: direction, Subject: subject, Isolates: ptr.Deref(enablesDefaultDeny, true)}
			denying := reachability.Policy{Position: overrideTier, Direction: direction, Subject: subject}
			for _, rule := range allowRules {
				allowing.Rules = append(allowing.Rules, rule.compile(c, blockRule{policy.Namespace, direction, reachability.Allow}))
				// A requirement also narrows the allow rules of other policies.
				if len(rule.FromRequires) > 0 {
					denying.Rules = append(denying.Rules, reachability.Rule{Verdict: reachability.Deny, Match: reachability.Unknown})
				}
			}
			for _, rule := range denyRules {
				denying.Rules = append(denying.Rules, rule.compile(c, blockRule{policy.Namespace, direction, reachability.Deny}))
			}
			policies = append(policies, allowing)
			if len(denying.Rules) > 0 {
				policies = append(policies, denying)
			}
		}
		addDirection(reachability.Ingress, spec.Ingress, spec.IngressDeny, spec.EnableDefaultDeny.Ingress)
		addDirection(reachability.Egress, spec.Egress, spec.EgressDeny, spec.EnableDefaultDeny.Egress)
	}
	return policies
}

func (r *ciliumRule) compile(c *Context, rule blockRule) reachability.Rule {
	peers := matchAny(c, slices.Concat(r.FromEndpoints, r.ToEndpoints), func(selector metav1.LabelSelector) reachability.Match {
		match := matchCiliumEndpoints(c, &selector, reachability.PeerNamespace, reachability.PeerPod)
		if rule.namespace != "" && !namesCiliumNamespace(c, &selector) {
			return match.And(c, matchNamespaces(rule.namespace))
		}
		return match
	})
	blocks := slices.Concat(r.FromCIDRSet, r.ToCIDRSet)
	for _, cidr := range slices.Concat(r.FromCIDR, r.ToCIDR) {
		blocks = append(blocks, ciliumCIDR{CIDR: cidr})
	}
	for _, block := range blocks {
		matchCiliumBlock(c, rule, matchPodAddresses(c, rule, []string{block.CIDR}, block.Except))
	}
	entities := slices.Concat(r.FromEntities, r.ToEntities)
	switch {
	case r.hasEmptyPeerList():
		peers = reachability.Match{}
	case r.countPeerLists() == 0 && len(r.ToPorts) > 0, slices.Contains(entities, "all"), slices.Contains(entities, "cluster"), slices.Contains(entities, "cluster-mesh"):
		peers = reachability.Everything
	case len(r.ToServices) > 0:
		peers = peers.Or(c, reachability.Unknown)
	}
	if len(r.ICMPs) > 0 && len(r.ToPorts) == 0 {
		return reachability.Rule{Verdict: rule.verdict}
	}
	ports := matchAnyOrAll(c, r.ToPorts, func(ports ciliumPorts) reachability.Match {
		return matchAny(c, ports.Ports, func(port ciliumPort) reachability.Match { return port.matchPorts(c) })
	})
	return reachability.Rule{Verdict: rule.verdict, Match: peers.And(c, ports)}
}

// countPeerLists counts those that are not empty.
func (r *ciliumRule) countPeerLists() (count int) {
	for _, length := range []int{
		len(r.FromEndpoints), len(r.ToEndpoints), len(r.FromEntities), len(r.ToEntities), len(r.FromCIDR), len(r.ToCIDR), len(r.FromCIDRSet), len(r.ToCIDRSet),
		len(r.FromNodes), len(r.ToNodes), len(r.FromGroups), len(r.ToGroups), len(r.ToFQDNs), len(r.ToServices),
	} {
		count += min(length, 1)
	}
	return count
}

// hasEmptyPeerList reports whether r has one of the lists that make a rule match nobody if they are present and empty.
func (r *ciliumRule) hasEmptyPeerList() bool {
	return hasEmptyList(r.FromEndpoints, r.ToEndpoints) || hasEmptyList(r.FromEntities, r.ToEntities, r.FromCIDR, r.ToCIDR) ||
		hasEmptyList(r.FromCIDRSet, r.ToCIDRSet) || hasEmptyList(r.FromNodes, r.ToNodes)
}

func hasEmptyList[Value any](lists ...[]Value) bool {
	return slices.ContainsFunc(lists, func(list []Value) bool { return list != nil && len(list) == 0 })
}

// formatPort returns the text of the port, or fallback if it is absent.
func (p ciliumPort) formatPort(fallback string) string {
	if p.Port == nil {
		return fallback
	}
	return p.Port.String()
}

func (p ciliumPort) matchPorts(c *Context) reachability.Match {
	if strings.EqualFold(p.Protocol, "ANY") {
		p.Protocol = ""
	}
	text := p.formatPort("")
	number, err := strconv.ParseInt(text, 10, 32)
	isNamed := err != nil && text != "" && p.Port.Type == intstr.String
	if hasEnforcedPolicies(c) {
		text = strings.ToLower(text)
		number, isNamed, _ = parseCiliumPort(text)
	}
	if isNamed {
		return reachability.MatchNamedPort(p.Protocol, text)
	}
	return reachability.MatchPorts(p.Protocol, number, p.EndPort)
}

// matchNamespaceName matches a requirement on the name of a namespace, which it always has.
func matchNamespaceName(scope reachability.Scope, operator action.Operator, values []string) reachability.Match {
	return matchPresentLabel(scope, corev1.LabelMetadataName, operator, values)
}

// matchPresentLabel matches a requirement on a key that no object lacks.
func matchPresentLabel(scope reachability.Scope, key string, operator action.Operator, values []string) reachability.Match {
	switch operator {
	case action.OperatorExists:
		return reachability.Everything
	case action.OperatorDoesNotExist:
		return reachability.Match{}
	default:
		return reachability.MatchLabel(scope, key, operator, values...)
	}
}
