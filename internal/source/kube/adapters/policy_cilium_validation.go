package adapters

import (
	"net/netip"
	"regexp"
	"regexp/syntax"
	"slices"
	"strconv"
	"strings"
	"unicode"

	networkingv1 "k8s.io/api/networking/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	metav1validation "k8s.io/apimachinery/pkg/apis/meta/v1/validation"
	"k8s.io/apimachinery/pkg/util/intstr"
	"k8s.io/apimachinery/pkg/util/validation"
)

// The API server stores some policies that Cilium's agent then rejects as a whole. Such a policy isolates no pod. This file has
// the checks of Cilium 1.20.

const ciliumRejectionGap = "Cilium rejects some policies, which are taken to have no effect, although its running agents keep an earlier valid version"

const (
	// maxCiliumListLength applies to the ports of one entry of toPorts, and to the fields of one entry of icmps.
	maxCiliumListLength   = 40
	maxCiliumPatternBytes = 255
)

var (
	ciliumDomainName    = regexp.MustCompile(`^[-\w.]*$`)
	ciliumDomainPattern = regexp.MustCompile(`^[-\w.*]*$`)
	ciliumEntities      = []string{
		"all", "world", "world-ipv4", "world-ipv6", "cluster", "cluster-mesh", "host", "init", "ingress", "unmanaged", "remote-node", "health", "none", "kube-apiserver",
	}
	ciliumPortProtocols     = []string{"", "ANY", "TCP", "UDP", "SCTP"}
	ciliumPortlessProtocols = []string{"VRRP", "IGMP", "GRE", "IPIP", "IPV6", "ESP", "AH"}
	// ciliumCommonICMPTypes has the names of types in both families, and ciliumICMPTypes the others of each.
	ciliumCommonICMPTypes = strings.Fields(`EchoReply EchoRequest DestinationUnreachable RouterAdvertisement TimeExceeded ParameterProblem ExtendedEchoRequest ExtendedEchoReply`)
	ciliumICMPTypes       = map[string][]string{
		"IPv4": strings.Fields(`Redirect Echo RouterSelection Timestamp TimestampReply Photuris`),
		"IPv6": strings.Fields(`PacketTooBig MulticastListenerQuery MulticastListenerReport MulticastListenerDone RouterSolicitation NeighborSolicitation
			NeighborAdvertisement RedirectMessage RouterRenumbering ICMPNodeInformationQuery ICMPNodeInformationResponse InverseNeighborDiscoverySolicitation
			InverseNeighborDiscoveryAdvertisement HomeAgentAddressDiscoveryRequest HomeAgentAddressDiscoveryReply MobilePrefixSolicitation
			MobilePrefixAdvertisement DuplicateAddressRequestCodeSuffix DuplicateAddressConfirmationCodeSuffix`),
	}
)

type ciliumHTTP struct {
	Path          string `json:"path"`
	Method        string `json:"method"`
	HeaderMatches []struct {
		Name     string `json:"name"`
		Mismatch string `json:"mismatch"`
		Secret   *struct {
			Name string `json:"name"`
		} `json:"secret"`
	} `json:"headerMatches"`
}

type ciliumDomain struct {
	MatchName    string `json:"matchName"`
	MatchPattern string `json:"matchPattern"`
}

type ciliumICMP struct {
	Fields []ciliumICMPField `json:"fields"`
}

type ciliumICMPField struct {
	Family string              `json:"family"`
	Type   *intstr.IntOrString `json:"type"`
}

// ciliumValidator assumes Cilium's default settings, unless the status of the policy shows others.
type ciliumValidator struct {
	c            *Context
	isNamespaced bool
	// isAccepted permits what needs enable-node-selector-labels or enable-extended-ip-protocols.
	isAccepted      bool
	isProxyDisabled bool
}

func newCiliumValidator(c *Context, policy *ciliumPolicy) ciliumValidator {
	v := ciliumValidator{c: c, isNamespaced: policy.Namespace != ""}
	for _, condition := range policy.Status.Conditions {
		if condition.Type == "Valid" {
			v.isAccepted, v.isProxyDisabled = condition.Status == "True", strings.Contains(condition.Message, "L7 proxy is not enabled")
		}
	}
	return v
}

func areAllValid[Value any](values []Value, isValid func(Value) bool) bool {
	return !slices.ContainsFunc(values, func(value Value) bool { return !isValid(value) })
}

func (v ciliumValidator) isValidSpec(s *ciliumSpec) bool {
	ingress, egress := slices.Concat(s.Ingress, s.IngressDeny), slices.Concat(s.Egress, s.EgressDeny)
	subject, isHostPolicy := s.EndpointSelector, s.NodeSelector != nil
	if len(ingress)+len(egress) == 0 || (subject != nil) == isHostPolicy || isHostPolicy && v.isNamespaced {
		return false
	}
	if isHostPolicy {
		subject = s.NodeSelector
	}
	areValidRequests := func(rules []ciliumRule, isIngress bool) bool {
		return areAllValid(rules, func(rule ciliumRule) bool {
			return areAllValid(rule.ToPorts, func(ports ciliumPorts) bool { return v.isValidRequestFilter(ports, isIngress, isHostPolicy) })
		})
	}
	return isValidCiliumSelector(*subject) && areAllValid(ingress, v.isValidRule) && areAllValid(egress, v.isValidRule) &&
		areValidRequests(s.Ingress, true) && areValidRequests(s.Egress, false)
}

func (v ciliumValidator) isValidRule(r ciliumRule) bool {
	nodes := slices.Concat(r.FromNodes, r.ToNodes)
	return r.countPeerLists() <= 1 && (len(r.ICMPs) == 0 || len(r.ToPorts) == 0) && (len(nodes) == 0 || v.isAccepted) &&
		areAllValid(slices.Concat(r.FromEndpoints, r.ToEndpoints, nodes), isValidCiliumSelector) &&
		areAllValid(slices.Concat(r.FromEntities, r.ToEntities), func(entity string) bool { return slices.Contains(ciliumEntities, entity) }) &&
		areAllValid(slices.Concat(r.FromCIDR, r.ToCIDR), func(text string) bool {
			_, err := netip.ParseAddr(text)
			return err == nil || isValidPrefix(text)
		}) &&
		areAllValid(slices.Concat(r.FromCIDRSet, r.ToCIDRSet), ciliumCIDR.isValid) &&
		areAllValid(r.ToFQDNs, func(domain ciliumDomain) bool {
			return domain.isValid() && (domain.MatchName == "" || domain.MatchPattern == "")
		}) &&
		areAllValid(r.ICMPs, func(icmp ciliumICMP) bool {
			return len(icmp.Fields) <= maxCiliumListLength && areAllValid(icmp.Fields, ciliumICMPField.isValid)
		}) &&
		areAllValid(r.ToPorts, func(ports ciliumPorts) bool {
			return len(ports.Ports) <= maxCiliumListLength && areAllValid(ports.Ports, v.isValidPort)
		})
}

// isValidCiliumSelector applies the rules of Kubernetes to the keys without their sources.
func isValidCiliumSelector(selector metav1.LabelSelector) bool {
	requirements := slices.Clone(selector.MatchExpressions)
	for key, value := range selector.MatchLabels {
		requirements = append(requirements, metav1.LabelSelectorRequirement{Key: key, Operator: metav1.LabelSelectorOpIn, Values: []string{value}})
	}
	return areAllValid(requirements, func(required metav1.LabelSelectorRequirement) bool {
		if source, name, hasSource := strings.Cut(required.Key, ":"); hasSource && ciliumSource.MatchString(source) {
			required.Key = name
		}
		return len(metav1validation.ValidateLabelSelectorRequirement(required, metav1validation.LabelSelectorValidationOptions{}, nil)) == 0
	})
}

// isValidPrefix is stricter than the API server, which accepts leading zeros.
func isValidPrefix(text string) bool {
	_, err := netip.ParsePrefix(text)
	return err == nil
}

func (b ciliumCIDR) isValid() bool {
	if b.GroupName != "" || b.GroupSelector != nil {
		return b.CIDR == "" && (b.GroupSelector == nil || b.GroupName == "" && isValidCiliumSelector(*b.GroupSelector)) && areAllValid(b.Except, isValidPrefix)
	}
	block, err := netip.ParsePrefix(b.CIDR)
	return err == nil && areAllValid(b.Except, func(text string) bool {
		exception, err := netip.ParsePrefix(text)
		return err == nil && exception.Bits() >= block.Bits() && block.Contains(exception.Addr())
	})
}

func (d ciliumDomain) isValid() bool {
	return len(d.MatchPattern) <= maxCiliumPatternBytes && ciliumDomainName.MatchString(d.MatchName) && ciliumDomainPattern.MatchString(d.MatchPattern)
}

func (f ciliumICMPField) isValid() bool {
	if f.Family == "" {
		f.Family = "IPv4"
	}
	switch names, isKnown := ciliumICMPTypes[f.Family]; {
	case !isKnown || f.Type == nil:
		return false
	case f.Type.Type == intstr.String:
		return slices.Contains(names, f.Type.StrVal) || slices.Contains(ciliumCommonICMPTypes, f.Type.StrVal)
	default:
		return f.Type.IntVal >= 0 && f.Type.IntVal <= 255
	}
}

// parseCiliumPort reads a number as a literal of Go, so a leading zero makes it octal. An empty text is the number 0.
func parseCiliumPort(text string) (number int64, isNamed, isValid bool) {
	if text == "" {
		return 0, false, true
	}
	if strings.ContainsFunc(text, unicode.IsLetter) && len(validation.IsValidPortName(strings.ToLower(text))) == 0 {
		return 0, true, true
	}
	parsed, err := strconv.ParseUint(text, 0, 16)
	return int64(parsed), false, err == nil
}

func (v ciliumValidator) isValidPort(p ciliumPort) bool {
	text, protocol := p.formatPort(""), strings.ToUpper(p.Protocol)
	switch number, isNamed, isValid := parseCiliumPort(text); {
	case !isValid || !slices.Contains(ciliumPortProtocols, protocol) && !slices.Contains(ciliumPortlessProtocols, protocol):
		return false
	case text == "":
		return v.isAccepted
	case isNamed:
		return p.EndPort == 0
	default:
		return (p.EndPort == 0 || p.EndPort >= number) && (text == "0" || !slices.Contains(ciliumPortlessProtocols, p.Protocol))
	}
}

// isValidRequestFilter checks the fields of p that only an allow rule has.
func (v ciliumValidator) isValidRequestFilter(p ciliumPorts, isIngress, isHostPolicy bool) bool {
	hasHTTP, hasDNS := len(p.Rules.HTTP) > 0, len(p.Rules.DNS) > 0
	switch {
	case slices.Contains(p.ServerNames, ""), isIngress && (hasDNS || p.Listener != nil):
		return false
	case !hasHTTP && !hasDNS:
		return true
	case v.isProxyDisabled, p.Listener != nil, len(p.ServerNames) > 0 && p.TerminatingTLS == nil, p.Rules.HTTP != nil && p.Rules.DNS != nil,
		hasDNS && len(p.Ports) == 0, hasHTTP && isHostPolicy:
		return false
	}
	return areAllValid(p.Rules.HTTP, v.isValidHTTP) && areAllValid(p.Rules.DNS, ciliumDomain.isValid) && areAllValid(p.Ports, func(port ciliumPort) bool {
		text := port.formatPort("")
		number, isNamed, _ := parseCiliumPort(text)
		return (isNamed || text == "" || number != 0 && (hasHTTP || port.EndPort <= number)) && (hasDNS || strings.EqualFold(port.Protocol, "TCP"))
	})
}

func (v ciliumValidator) isValidHTTP(h ciliumHTTP) bool {
	for _, header := range h.HeaderMatches {
		if header.Name == "" || header.Secret != nil && header.Secret.Name == "" || !slices.Contains([]string{"", "LOG", "ADD", "DELETE", "REPLACE"}, header.Mismatch) {
			return false
		}
	}
	return areAllValid([]string{h.Path, h.Method}, func(pattern string) bool {
		v.c.ChargeWork(computePatternCost(pattern))
		_, err := syntax.Parse(pattern, syntax.Perl)
		return err == nil
	})
}

// computePatternCost bounds the work to parse a regular expression. A Unicode class has hundreds of ranges, and the flag i makes the
// parser visit each character of a range.
func computePatternCost(pattern string) int {
	const classUnits, foldedByteUnits, foldedRangeUnits = 1 << 15, 1 << 9, 1 << 20
	units := len(pattern)*elementUnits + (strings.Count(pattern, `\p`)+strings.Count(pattern, `\P`))*classUnits
	if !strings.Contains(pattern, "(?") {
		return units
	}
	if strings.Contains(pattern, `\x{`) || strings.ContainsFunc(pattern, func(r rune) bool { return r > unicode.MaxASCII }) {
		units += strings.Count(pattern, "-") * foldedRangeUnits
	}
	return units + len(pattern)*foldedByteUnits
}

// isRejectedByCilium takes a ClusterNetworkPolicy. A peer of nodes needs enable-node-selector-labels, which is off by default.
func (p *adminPolicy) isRejectedByCilium() bool {
	return !areAllValid(p.Spec.Egress, func(rule adminRule) bool {
		return areAllValid(rule.To, func(peer adminPeer) bool {
			return peer.Nodes == nil && (peer.DomainNames == nil || rule.Action == "Accept")
		})
	})
}

// applyCiliumParser returns policy with the policyTypes that Cilium enforces, if it runs: none if it rejects a block, and otherwise
// also each direction that has a rule.
func applyCiliumParser(c *Context, policy *networkingv1.NetworkPolicy) *networkingv1.NetworkPolicy {
	types, isValid := policy.Spec.PolicyTypes, true
	addRule := func(name networkingv1.PolicyType, peers []networkingv1.NetworkPolicyPeer) {
		if !slices.Contains(types, name) {
			types = append(slices.Clip(types), name)
		}
		isValid = isValid && areAllValid(peers, func(peer networkingv1.NetworkPolicyPeer) bool {
			return peer.IPBlock == nil || isValidPrefix(peer.IPBlock.CIDR) && areAllValid(peer.IPBlock.Except, isValidPrefix)
		})
	}
	for _, rule := range policy.Spec.Ingress {
		addRule(networkingv1.PolicyTypeIngress, rule.From)
	}
	for _, rule := range policy.Spec.Egress {
		addRule(networkingv1.PolicyTypeEgress, rule.To)
	}
	if isValid && len(types) == len(policy.Spec.PolicyTypes) || !isEnforcedByCilium(c) {
		return policy
	}
	if !isValid {
		c.AddObjectGap(ciliumRejectionGap)
		types = nil
	}
	parsed := *policy
	parsed.Spec.PolicyTypes = types
	return &parsed
}
