package mapping

import (
	"net/netip"
	"slices"
	"sync"

	"go4.org/netipx"
	networkingv1 "k8s.io/api/networking/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	netutils "k8s.io/utils/net"

	"github.com/to-harbor/plimsoll/action"
)

// privateRanges lists, for each IP family, the ranges from which pod addresses are normally taken.
var privateRanges = [][]netip.Prefix{
	parseCIDRs("10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "100.64.0.0/10"),
	parseCIDRs("::/0"),
}

type policyRecord struct {
	// body lacks the effect of ipBlocks, which buildPolicy compares with the pod addresses of each revision.
	body     action.PutPolicy
	ipBlocks []*netipx.IPSet
}

func (m *Mapper) applyPolicy(policy *networkingv1.NetworkPolicy, isDeleted bool) action.Body {
	key := getKey(policy)
	if isDeleted {
		delete(m.policies, key)
		return &action.DeletePolicy{Namespace: key.Namespace, Name: key.Name}
	}
	previous, current := m.policies[key], newPolicyRecord(policy)
	m.policies[key] = current
	return omitUnchanged(m.buildPolicy(previous), m.buildPolicy(current))
}

func newPolicyRecord(policy *networkingv1.NetworkPolicy) policyRecord {
	record := policyRecord{body: action.PutPolicy{
		Namespace: policy.Namespace,
		Name:      policy.Name,
		Public:    policy.Annotations[PublicAnnotation] == "true",
	}}
	if !slices.Contains(policy.Spec.PolicyTypes, networkingv1.PolicyTypeIngress) {
		return record
	}
	record.body.AllPods = len(policy.Spec.PodSelector.MatchLabels)+len(policy.Spec.PodSelector.MatchExpressions) == 0
	for _, rule := range policy.Spec.Ingress {
		if len(rule.From) == 0 {
			record.body.FromNamespaces = append(record.body.FromNamespaces, action.Selector{})
		}
		for _, peer := range rule.From {
			if peer.NamespaceSelector != nil {
				record.body.FromNamespaces = append(record.body.FromNamespaces, convertSelector(peer.NamespaceSelector))
			}
			if peer.IPBlock != nil {
				record.ipBlocks = append(record.ipBlocks, convertIPBlock(peer.IPBlock))
			}
		}
	}
	return record
}

func (m *Mapper) buildPolicy(record policyRecord) *action.PutPolicy {
	if len(record.ipBlocks) > 0 && record.admitsPodAddresses(m.listPodCIDRs("")) {
		record.body.FromNamespaces = []action.Selector{{}}
	}
	return &record.body
}

// isPolicyChangedByNode reports whether some result of buildPolicy differed while nodeName had previousCIDRs.
func (m *Mapper) isPolicyChangedByNode(nodeName string, previousCIDRs []netip.Prefix) bool {
	currentCIDRs := m.nodes[nodeName].podCIDRs
	listOtherCIDRs := sync.OnceValue(func() []netip.Prefix { return m.listPodCIDRs(nodeName) })
	for _, record := range m.policies {
		switch {
		case len(record.ipBlocks) == 0 || record.body.Public:
		case len(listOtherCIDRs()) == 0:
			if record.admitsPodAddresses(previousCIDRs) != record.admitsPodAddresses(currentCIDRs) {
				return true
			}
		case record.overlapsAny(previousCIDRs) != record.overlapsAny(currentCIDRs) && !record.overlapsAny(listOtherCIDRs()):
			return true
		}
	}
	return false
}

func (r *policyRecord) overlapsAny(prefixes []netip.Prefix) bool {
	return slices.ContainsFunc(r.ipBlocks, func(block *netipx.IPSet) bool { return slices.ContainsFunc(prefixes, block.OverlapsPrefix) })
}

// admitsPodAddresses reports whether an ipBlock contains an address that a pod can have. If no pod range is known, only
// a block that contains every private range of its family is certain to.
func (r *policyRecord) admitsPodAddresses(podCIDRs []netip.Prefix) bool {
	if len(podCIDRs) > 0 {
		return r.overlapsAny(podCIDRs)
	}
	return slices.ContainsFunc(r.ipBlocks, containsPrivateRanges)
}

func containsPrivateRanges(block *netipx.IPSet) bool {
	return slices.ContainsFunc(privateRanges, func(family []netip.Prefix) bool {
		return !slices.ContainsFunc(family, func(prefix netip.Prefix) bool { return !block.ContainsPrefix(prefix) })
	})
}

func (m *Mapper) listPodCIDRs(excludedNode string) []netip.Prefix {
	podCIDRs := slices.Clone(m.options.PodCIDRs)
	for name, node := range m.nodes {
		if name != excludedNode {
			podCIDRs = append(podCIDRs, node.podCIDRs...)
		}
	}
	return podCIDRs
}

func convertSelector(selector *metav1.LabelSelector) action.Selector {
	converted := action.Selector{MatchLabels: action.NewLabels(selector.MatchLabels)}
	for _, requirement := range selector.MatchExpressions {
		converted.MatchExpressions = append(converted.MatchExpressions,
			action.Expression{Key: requirement.Key, Operator: action.Operator(requirement.Operator), Values: requirement.Values})
	}
	return converted
}

func convertIPBlock(block *networkingv1.IPBlock) *netipx.IPSet {
	var builder netipx.IPSetBuilder
	for _, prefix := range parseCIDRs(block.CIDR) {
		builder.AddPrefix(prefix)
	}
	for _, prefix := range parseCIDRs(block.Except...) {
		builder.RemovePrefix(prefix)
	}
	// IPSet fails only for an invalid prefix, and parseCIDRs returns none.
	set, _ := builder.IPSet()
	return set
}

// parseCIDRs uses the parser of the API server's validation, which accepts leading zeros, and skips invalid values.
func parseCIDRs(values ...string) []netip.Prefix {
	var prefixes []netip.Prefix
	for _, value := range values {
		if _, network, err := netutils.ParseCIDRSloppy(value); err == nil {
			if prefix, isValid := netipx.FromStdIPNet(network); isValid && prefix.IsValid() {
				prefixes = append(prefixes, prefix)
			}
		}
	}
	return prefixes
}
