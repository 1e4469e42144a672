package policies_test

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	corev1 "k8s.io/api/core/v1"
	networkingv1 "k8s.io/api/networking/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/util/intstr"
	"k8s.io/utils/ptr"
)

// A model of what Calico's Felix enforces between two pods. Its facts are from these files of github.com/projectcalico/calico at
// ba4493466afd, and none is from Plimsoll's adapter:
//
//	libcalico-go/lib/backend/syncersv1/updateprocessors   the scope of selectors
//	libcalico-go/lib/backend/k8s/conversion               the labels of an endpoint, and the order of a NetworkPolicy
//	libcalico-go/lib/validator/v1, felix/calc/validation_filter.go   the policies that are discarded
//	felix/rules/policy.go                                 the IP families of a rule
//	felix/calc/policy_sorter.go                           the order of tiers and policies, and absent types
//	felix/rules/endpoints.go                              the end of a tier, and the profile

const calicoNamespaceLabelPrefix = "pcns."

type calicoObject struct {
	metav1.TypeMeta   `json:",inline"`
	metav1.ObjectMeta `json:"metadata"`
	Spec              struct {
		Tier, Selector, NamespaceSelector, DefaultAction string
		Order                                            *float64
		Types                                            []string
		Ingress, Egress                                  []calicoRule
		DoNotTrack, PreDNAT                              bool
	}
}

type calicoRule struct {
	Action                string
	Protocol, NotProtocol *intstr.IntOrString
	IPVersion             int
	Source, Destination   calicoEntity
}

type calicoEntity struct {
	Selector, NotSelector, NamespaceSelector string
	Nets, NotNets                            []string
	Ports, NotPorts                          []intstr.IntOrString
	ServiceAccounts                          *struct{ Names []string }
}

// calicoPolicy is a policy of any kind.
type calicoPolicy struct {
	tier  string
	order float64
	// key orders the policies with one order.
	key       string
	isApplied func(direction, endpoint) bool
	// findAction returns that of the first matching rule, or an empty string.
	findAction func(d direction, from, to endpoint, p port) string
}

type calicoTier struct {
	name, defaultAction string
	order               float64
	// isMissing marks a tier that only a policy names. It follows all others.
	isMissing bool
	policies  []calicoPolicy
}

func newCalicoDecider(u *universe, manifests []object) decider {
	model := calicoModel{selectors: map[[2]string]predicate{}}
	for _, member := range u.endpoints {
		model.endpointLabels = append(model.endpointLabels, getCalicoLabels(member))
	}
	tiers := map[string]*calicoTier{"default": {name: "default", order: 1_000_000}}
	var policies []calicoPolicy
	for _, manifest := range manifests {
		if manifest["apiVersion"] == "networking.k8s.io/v1" {
			policies = append(policies, convertKubernetesPolicy(decodeObject[networkingv1.NetworkPolicy](manifest)))
		} else if decoded := decodeObject[calicoObject](manifest); decoded.Kind == "Tier" {
			tiers[decoded.Name] = &calicoTier{name: decoded.Name, defaultAction: decoded.Spec.DefaultAction, order: ptr.Deref(decoded.Spec.Order, math.Inf(1))}
		} else if !decoded.Spec.DoNotTrack && !decoded.Spec.PreDNAT && decoded.isValid() { // Those two apply only to the endpoints of hosts.
			policies = append(policies, model.convertPolicy(decoded))
		}
	}
	slices.SortFunc(policies, func(a, b calicoPolicy) int { return cmp.Or(cmp.Compare(a.order, b.order), cmp.Compare(a.key, b.key)) })
	for _, policy := range policies {
		if tiers[policy.tier] == nil {
			tiers[policy.tier] = &calicoTier{name: policy.tier, isMissing: true, order: math.Inf(1)}
		}
		tiers[policy.tier].policies = append(tiers[policy.tier].policies, policy)
	}
	sorted := slices.SortedFunc(maps.Values(tiers), func(a, b *calicoTier) int {
		return cmp.Or(cmp.Compare(strconv.FormatBool(a.isMissing), strconv.FormatBool(b.isMissing)), cmp.Compare(a.order, b.order), cmp.Compare(a.name, b.name))
	})
	return func(d direction, subject, peer endpoint, portIndex int) bool {
		for _, tier := range sorted {
			if action := tier.findAction(d, subject, peer, ports[portIndex]); action != "Pass" {
				return action == "Allow"
			}
		}
		return true // The namespace's profile allows everything.
	}
}

func (t *calicoTier) findAction(d direction, subject, peer endpoint, p port) string {
	from, to, finalAction := peer, subject, "Pass"
	if d == egress {
		from, to = to, from
	}
	for _, policy := range t.policies {
		if policy.isApplied(d, subject) {
			if action := policy.findAction(d, from, to, p); action != "" {
				return action
			}
			finalAction = cmp.Or(t.defaultAction, "Deny")
		}
	}
	return finalAction
}

func getCalicoLabels(e endpoint) labels.Set {
	merged := labels.Merge(e.pod.Labels, labels.Set{
		"projectcalico.org/namespace": e.namespace.Name, "projectcalico.org/orchestrator": "k8s", "projectcalico.org/serviceaccount": e.pod.Spec.ServiceAccountName,
		calicoNamespaceLabelPrefix + "projectcalico.org/name": e.namespace.Name,
	})
	if len(e.pod.Spec.ServiceAccountName) >= 63 {
		delete(merged, "projectcalico.org/serviceaccount")
	}
	for key, value := range e.namespace.Labels {
		merged[calicoNamespaceLabelPrefix+key] = value
	}
	return merged
}

type calicoModel struct {
	endpointLabels []labels.Set
	// selectors caches the parsed ones by their prefix and text.
	selectors map[[2]string]predicate
}

func (o *calicoObject) isValid() bool {
	selectors := []string{o.Spec.Selector}
	for _, rule := range slices.Concat(o.Spec.Ingress, o.Spec.Egress) {
		protocol := formatProtocol(rule.Protocol)
		if !slices.Contains([]string{"", "TCP", "UDP", "SCTP", "ICMP"}, protocol) {
			return false
		}
		for _, text := range slices.Concat(rule.Destination.Ports, rule.Destination.NotPorts) {
			if first, last := parsePortRange(text); protocol == "" || protocol == "ICMP" || first < 1 || first > last {
				return false
			}
		}
		for _, entity := range []calicoEntity{rule.Source, rule.Destination} {
			selectors = append(selectors, entity.Selector, entity.NotSelector, entity.NamespaceSelector)
		}
	}
	return !slices.ContainsFunc(selectors, func(selector string) bool { return parseSelector("", selector) == nil })
}

func formatProtocol(protocol *intstr.IntOrString) string {
	if protocol == nil {
		return ""
	}
	return cmp.Or(map[string]string{"1": "ICMP", "6": "TCP", "17": "UDP", "132": "SCTP"}[protocol.String()], strings.ToUpper(protocol.String()))
}

func (m calicoModel) convertPolicy(policy *calicoObject) calicoPolicy {
	spec := policy.Spec
	if parseSelector("", spec.NamespaceSelector) == nil {
		spec.NamespaceSelector = ""
	}
	return calicoPolicy{
		tier: cmp.Or(spec.Tier, "default"), order: ptr.Deref(spec.Order, math.Inf(1)), key: policy.Name + "/" + policy.Namespace + "/" + policy.Kind,
		isApplied: func(d direction, subject endpoint) bool {
			return (len(spec.Types) == 0 || slices.Contains(spec.Types, d.selectText("Ingress", "Egress"))) &&
				(policy.Namespace == "" || policy.Namespace == subject.namespace.Name) &&
				m.isSelected(subject, "", spec.Selector) && m.isSelected(subject, calicoNamespaceLabelPrefix, spec.NamespaceSelector)
		},
		findAction: func(d direction, from, to endpoint, p port) string {
			for _, rule := range [...][]calicoRule{ingress: spec.Ingress, egress: spec.Egress}[d] {
				isProtocol := func(protocol *intstr.IntOrString) bool { return formatProtocol(protocol) == p.Protocol }
				if rule.Action != "Log" && rule.IPVersion != 6 && (rule.Protocol == nil || isProtocol(rule.Protocol)) && (rule.NotProtocol == nil || !isProtocol(rule.NotProtocol)) &&
					(len(rule.Destination.Ports) == 0 || containsPort(rule.Destination.Ports, p)) && !containsPort(rule.Destination.NotPorts, p) &&
					m.matchEntity(policy.Namespace, rule.Source, from) && m.matchEntity(policy.Namespace, rule.Destination, to) {
					return strings.ToUpper(rule.Action[:1]) + rule.Action[1:]
				}
			}
			return ""
		},
	}
}

func containsPort(ranges []intstr.IntOrString, p port) bool {
	return slices.ContainsFunc(ranges, func(text intstr.IntOrString) bool {
		first, last := parsePortRange(text)
		return first <= p.Number && p.Number <= last
	})
}

func parsePortRange(text intstr.IntOrString) (first, last uint16) {
	if text.Type == intstr.Int {
		return uint16(text.IntVal), uint16(text.IntVal)
	}
	_, err := fmt.Sscanf(text.StrVal, "%d:%d", &first, &last)
	requireNoError(err)
	return first, last
}

// matchNets evaluates one list of addresses for a connection of IPv4. A list that has only IPv6 removes its rule, even if it is negated.
func matchNets(nets []string, e endpoint, isNegated bool) bool {
	var prefixes []netip.Prefix
	for _, text := range nets {
		if address, err := netip.ParseAddr(text); err == nil {
			prefixes = append(prefixes, netip.PrefixFrom(address, address.BitLen()))
		} else if prefix, err := netip.ParsePrefix(text); err == nil {
			prefixes = append(prefixes, prefix)
		}
	}
	return len(prefixes) == 0 || slices.ContainsFunc(prefixes, func(prefix netip.Prefix) bool { return prefix.Addr().Is4() }) && containsPod(prefixes, e) != isNegated
}

func containsPod(prefixes []netip.Prefix, e endpoint) bool {
	return slices.ContainsFunc(prefixes, func(prefix netip.Prefix) bool { return prefix.Contains(netip.MustParseAddr(e.pod.Status.PodIP)) })
}

// matchEntity evaluates the source or destination of a rule, whose policy is in namespace or global.
func (m calicoModel) matchEntity(namespace string, entity calicoEntity, e endpoint) bool {
	var accounts []string
	if entity.ServiceAccounts != nil {
		accounts = entity.ServiceAccounts.Names
	}
	// Any selector of endpoints limits a namespaced rule to its namespace, unless it has a selector of namespaces.
	isLocal := namespace != "" && entity.NamespaceSelector == "" && (entity.Selector != "" || entity.NotSelector != "" || len(accounts) > 0)
	return (!isLocal || e.namespace.Name == namespace) && m.isSelected(e, calicoNamespaceLabelPrefix, strings.ReplaceAll(entity.NamespaceSelector, "global()", "!all()")) &&
		m.isSelected(e, "", entity.Selector) && (entity.NotSelector == "" || !m.isSelected(e, "", entity.NotSelector)) &&
		(len(accounts) == 0 || slices.Contains(accounts, e.pod.Spec.ServiceAccountName)) &&
		matchNets(entity.Nets, e, false) && matchNets(entity.NotNets, e, true)
}

// isSelected evaluates selector with prefix before each of its keys. An empty one matches everything.
func (m calicoModel) isSelected(e endpoint, prefix, selector string) bool {
	if selector == "" {
		return true
	}
	key := [2]string{prefix, selector}
	if m.selectors[key] == nil {
		m.selectors[key] = parseSelector(prefix, selector)
	}
	return m.selectors[key](m.endpointLabels[e.index])
}

// convertKubernetesPolicy returns policy as one of the default tier, with only allow rules.
func convertKubernetesPolicy(policy *networkingv1.NetworkPolicy) calicoPolicy {
	isSelected := func(selector *metav1.LabelSelector, set labels.Set) bool {
		parsed, err := metav1.LabelSelectorAsSelector(selector)
		requireNoError(err)
		return selector == nil || parsed.Matches(set)
	}
	matchRule := func(peers []networkingv1.NetworkPolicyPeer, ports []networkingv1.NetworkPolicyPort, e endpoint, p port) bool {
		return (len(ports) == 0 || slices.ContainsFunc(ports, func(allowed networkingv1.NetworkPolicyPort) bool {
			return *allowed.Protocol == corev1.Protocol(p.Protocol) &&
				(allowed.Port == nil || allowed.Port.IntVal <= int32(p.Number) && int32(p.Number) <= ptr.Deref(allowed.EndPort, allowed.Port.IntVal))
		})) && (len(peers) == 0 || slices.ContainsFunc(peers, func(peer networkingv1.NetworkPolicyPeer) bool {
			if peer.IPBlock != nil {
				return containsPod([]netip.Prefix{netip.MustParsePrefix(peer.IPBlock.CIDR)}, e)
			}
			return (peer.NamespaceSelector != nil || e.namespace.Name == policy.Namespace) &&
				isSelected(peer.NamespaceSelector, e.namespace.Labels) && isSelected(peer.PodSelector, e.pod.Labels)
		}))
	}
	return calicoPolicy{
		tier: "default", order: 1000, key: policy.Name + "/" + policy.Namespace + "/KubernetesNetworkPolicy",
		isApplied: func(d direction, subject endpoint) bool {
			return subject.namespace.Name == policy.Namespace && slices.Contains(policy.Spec.PolicyTypes, networkingv1.PolicyType(d.selectText("Ingress", "Egress"))) &&
				isSelected(&policy.Spec.PodSelector, subject.pod.Labels)
		},
		findAction: func(d direction, from, to endpoint, p port) string {
			if d == ingress && slices.ContainsFunc(policy.Spec.Ingress, func(rule networkingv1.NetworkPolicyIngressRule) bool {
				return matchRule(rule.From, rule.Ports, from, p)
			}) ||
				d == egress && slices.ContainsFunc(policy.Spec.Egress, func(rule networkingv1.NetworkPolicyEgressRule) bool { return matchRule(rule.To, rule.Ports, to, p) }) {
				return "Allow"
			}
			return ""
		},
	}
}
