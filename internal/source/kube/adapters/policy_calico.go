package adapters

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/intstr"
	"k8s.io/utils/ptr"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/reachability"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// Calico takes the first match: by the order of the tier, the order of the policy, its name, and the index of the rule.

const calicoStorageGroup = "crd.projectcalico.org"

// maxCalicoServiceAccountBytes is the longest name of a service account that Calico states in a label.
const maxCalicoServiceAccountBytes = 62

// calicoLastOrder stands for a missing order.
const calicoLastOrder = math.MaxFloat64

// awaitedTierOrder is that of a tier for which isCalicoTierAwaited holds. It lies between defaultTier and baselineTier.
const awaitedTierOrder = 5_000_000

// calicoFamilies maps an ipVersion to its element of ipFamilies.
var calicoFamilies = map[int]netip.Prefix{4: ipFamilies[0], 6: ipFamilies[1]}

// calicoTiers maps the name of each Tier to its spec.
var calicoTiers = NewIndex[calicoTierSpec]("Calico tiers")

type calicoTier struct {
	metav1.ObjectMeta `json:"metadata"`
	Spec              calicoTierSpec `json:"spec"`
}

type calicoTierSpec struct {
	Order         *float64 `json:"order"`
	DefaultAction string   `json:"defaultAction"`
}

type calicoPolicy struct {
	metav1.ObjectMeta `json:"metadata"`
	Spec              struct {
		Tier                   string       `json:"tier"`
		Order                  *float64     `json:"order"`
		Types                  []string     `json:"types"`
		Selector               string       `json:"selector"`
		NamespaceSelector      string       `json:"namespaceSelector"`
		ServiceAccountSelector string       `json:"serviceAccountSelector"`
		Ingress                []calicoRule `json:"ingress"`
		Egress                 []calicoRule `json:"egress"`
		DoNotTrack             bool         `json:"doNotTrack"`
		PreDNAT                bool         `json:"preDNAT"`
		PerformanceHints       []string     `json:"performanceHints"`
	} `json:"spec"`
}

type calicoRule struct {
	Action      string              `json:"action"`
	IPVersion   int                 `json:"ipVersion"`
	Protocol    *intstr.IntOrString `json:"protocol"`
	NotProtocol *intstr.IntOrString `json:"notProtocol"`
	Source      calicoEntity        `json:"source"`
	Destination calicoEntity        `json:"destination"`
	ICMP        calicoICMP          `json:"icmp"`
	NotICMP     calicoICMP          `json:"notICMP"`
}

type calicoICMP struct {
	Type *int `json:"type"`
	Code *int `json:"code"`
}

type calicoEntity struct {
	Selector          string               `json:"selector"`
	NotSelector       string               `json:"notSelector"`
	NamespaceSelector string               `json:"namespaceSelector"`
	Nets              []string             `json:"nets"`
	NotNets           []string             `json:"notNets"`
	Ports             []intstr.IntOrString `json:"ports"`
	NotPorts          []intstr.IntOrString `json:"notPorts"`
	ServiceAccounts   *struct {
		Names    []string `json:"names"`
		Selector string   `json:"selector"`
	} `json:"serviceAccounts"`
	Services *struct {
		Namespace string `json:"namespace"`
	} `json:"services"`
}

func init() {
	var policyHandlers, tierHandlers []Handler
	for _, group := range []string{calicoStorageGroup, "projectcalico.org"} {
		tierKind := commit.NewCustomKind(group, "tiers")
		compile := func(c *Context, policy *calicoPolicy) []reachability.Policy {
			return compileCalicoPolicy(c, policy, tierKind)
		}
		policyHandlers = append(policyHandlers, onPolicy(group, "networkpolicies", compile), onPolicy(group, "globalnetworkpolicies", compile))
		tierHandlers = append(tierHandlers, OnCustomResource(tierKind, func(c *Context, tier *calicoTier) { calicoTiers.Publish(c, tier.Name, tier.Spec) }))
	}
	register(newDialect("Calico's policies", policyHandlers...))
	register(Adapter{Name: "Calico's tiers", Gate: orderedPoliciesGate, PartialRules: networkRules, Handlers: tierHandlers})
}

// isCalicoTierAwaited reports whether the tier name is not built in, and no agent has ever been able to read tierKind, as with the role of
// release 0.2.0. No coverage is lost then, so the tier must hide no exposure that the other policies show.
func isCalicoTierAwaited(c *Context, name string, tierKind *commit.Kind) bool {
	return hasEnforcedPolicies(c) && !slices.Contains([]string{"", defaultTier.TierName, adminTier.TierName, baselineTier.TierName}, name) &&
		!c.State.IsReadable(tierKind) && newKindSet(tierKind)&c.State.GetReadKinds() == 0
}

// findCalicoTier returns the position of the tier name, and whether it ends with a denial. isKnown is false if tierKind is
// needed and cannot be read.
func findCalicoTier(c *Context, name string, tierKind *commit.Kind) (position reachability.Position, isolates, isKnown bool) {
	switch name {
	case "", defaultTier.TierName:
		return defaultTier, true, true
	case adminTier.TierName:
		return adminTier, false, true
	case baselineTier.TierName:
		return baselineTier, false, true
	}
	if isCalicoTierAwaited(c, name, tierKind) {
		return reachability.Position{TierOrder: awaitedTierOrder, TierName: name}, true, true
	}
	if !c.State.IsReadable(tierKind) {
		return reachability.Position{TierName: name}, true, false
	}
	tier, found := calicoTiers.Get(c, name)
	// A tier that does not exist follows even those without an order.
	if !found && hasEnforcedPolicies(c) {
		tier.Order = ptr.To(math.Inf(1))
	}
	return reachability.Position{TierOrder: ptr.Deref(tier.Order, calicoLastOrder), TierName: name}, tier.DefaultAction != "Pass", true
}

func compileCalicoPolicy(c *Context, policy *calicoPolicy, tierKind *commit.Kind) (policies []reachability.Policy) {
	spec := &policy.Spec
	if hasEnforcedPolicies(c) {
		if !policy.isValid(c) {
			c.AddObjectGap("Calico discards some invalid policies, which are taken to have no effect")
			return nil
		}
		// Felix appends the namespace to the enclosed text, so a selector such as "all()) || (all()" is not limited to it.
		if policy.Namespace != "" && strings.Contains(spec.Selector, "||") && !isValidCalicoSelector(c, spec.Selector) {
			c.AddObjectGap("the selectors of some of Calico's policies have unbalanced parentheses, by which they can apply in every namespace")
		}
		policy.normalizeSpec(c)
		describeNetworkSetGap(c, spec.Ingress, tierKind.Resource.Group)
	}
	// Such a policy applies only to hosts.
	if spec.DoNotTrack || spec.PreDNAT {
		return nil
	}
	position, isolates, isTierKnown := findCalicoTier(c, spec.Tier, tierKind)
	position.Order, position.Name = ptr.Deref(spec.Order, calicoLastOrder), formatCalicoSortKey(strings.TrimPrefix(policy.Name, position.TierName+"."), policy.Namespace)
	subject := parseCalicoPodSelector(c, spec.Selector, reachability.SubjectNamespace, reachability.SubjectPod).
		And(c, parseCalicoNamespaceSelector(c, spec.NamespaceSelector, reachability.SubjectNamespace, matchCalicoGlobal(c)))
	if !isTierKnown || !isCalicoWildcard(spec.ServiceAccountSelector) {
		subject = subject.And(c, reachability.Unknown)
	}
	// In a global policy, Calico takes this all() to require the label of a service account.
	if hasEnforcedPolicies(c) && policy.Namespace == "" && strings.TrimSpace(spec.ServiceAccountSelector) == "all()" {
		subject = subject.And(c, reachability.MatchLabel(reachability.SubjectPod, calicoServiceAccountLabel, action.OperatorExists))
	}
	// Calico's API fills in absent types: each direction that has rules, or else ingress. An object that was written to the storage
	// group directly keeps none, and Felix applies it to both.
	applies := [...]bool{reachability.Ingress: len(spec.Ingress) > 0 || len(spec.Egress) == 0, reachability.Egress: len(spec.Egress) > 0}
	if tierKind.Resource.Group == calicoStorageGroup {
		applies = [...]bool{true, true}
	}
	if len(spec.Types) > 0 {
		applies = [2]bool{}
		for _, name := range spec.Types {
			applies[reachability.Ingress] = applies[reachability.Ingress] || name == "Ingress"
			applies[reachability.Egress] = applies[reachability.Egress] || name == "Egress"
		}
	}
	for direction, rules := range [...][]calicoRule{reachability.Ingress: spec.Ingress, reachability.Egress: spec.Egress} {
		if !applies[direction] {
			continue
		}
		compiled := reachability.Policy{Position: position, Direction: reachability.Direction(direction), Subject: subject, Isolates: isolates}
		for _, rule := range rules {
			if verdict, isKnown := adminVerdicts[rule.Action]; rule.Action != "Log" {
				compiled.Rules = appendRule(c, compiled.Rules, verdict, isKnown, rule.compile(c, blockRule{policy.Namespace, compiled.Direction, verdict}))
			}
		}
		if isCalicoTierAwaited(c, spec.Tier, tierKind) {
			c.AddObjectGap("Calico's tiers cannot be read, so some policies are taken to follow the default tier, to isolate their pods and to allow all their egress")
			if compiled.Direction == reachability.Egress {
				compiled.Position.TierOrder, compiled.Rules = 0, []reachability.Rule{{Verdict: reachability.Allow, Match: reachability.Everything}}
			}
		}
		policies = append(policies, compiled)
	}
	return policies
}

// formatCalicoSortKey returns the text by which Calico sorts the policies of one order.
func formatCalicoSortKey(name, namespace string) string { return name + "/" + namespace + "/" }

func isCalicoWildcard(selector string) bool {
	return cmp.Or(strings.TrimSpace(selector), "all()") == "all()"
}

func (r *calicoRule) compile(c *Context, rule blockRule) reachability.Match {
	if hasEnforcedPolicies(c) && (r.ICMP != calicoICMP{} || !r.normalizeNets(c)) {
		return reachability.Match{}
	}
	peer, subject := &r.Source, &r.Destination
	if rule.direction == reachability.Egress {
		peer, subject = subject, peer
	}
	match := peer.matchPods(c, rule.namespace, reachability.PeerNamespace, reachability.PeerPod).
		And(c, subject.matchPods(c, rule.namespace, reachability.SubjectNamespace, reachability.SubjectPod))
	if len(peer.Nets)+len(peer.NotNets) > 0 {
		match = match.And(c, matchPodAddresses(c, rule, peer.listNets(), peer.NotNets))
	}
	if len(subject.Nets)+len(subject.NotNets) > 0 {
		match = match.And(c, matchSubjectAddresses(c, subject.listNets(), subject.NotNets))
	}
	if r.IPVersion != 0 {
		match = match.And(c, matchIPFamily(c, calicoFamilies[r.IPVersion]))
	}
	// The sender chooses its own port, and so whether the rule matches.
	if len(r.Source.Ports)+len(r.Source.NotPorts) > 0 && rule.verdict != reachability.Allow {
		match = match.And(c, reachability.MatchProperty(fmt.Sprint("source port ", r.Source.Ports, r.Source.NotPorts)))
	}
	if r.Protocol != nil {
		match = match.And(c, matchCalicoProtocol(r.Protocol))
	}
	// Whether this matches another protocol than ICMP depends on the data plane.
	if hasEnforcedPolicies(c) && (r.NotICMP != calicoICMP{}) {
		match = match.And(c, reachability.Unknown)
	}
	if r.NotProtocol != nil {
		match = match.And(c, matchCalicoProtocol(r.NotProtocol).Not(c))
	}
	return match.And(c, matchAnyOrAll(c, r.Destination.Ports, matchCalicoPort)).And(c, matchAny(c, r.Destination.NotPorts, matchCalicoPort).Not(c))
}

func (e *calicoEntity) listNets() []string {
	if len(e.Nets) == 0 {
		return []string{"0.0.0.0/0", "::/0"}
	}
	return e.Nets
}

// matchPods matches the selectors of e, in a policy of namespace, which is empty for a global one.
func (e *calicoEntity) matchPods(c *Context, namespace string, namespaceScope, podScope reachability.Scope) reachability.Match {
	if e.Services != nil {
		return matchNamespaceName(namespaceScope, action.OperatorIn, []string{cmp.Or(e.Services.Namespace, namespace)}).And(c, reachability.Unknown)
	}
	match := parseCalicoPodSelector(c, e.Selector, namespaceScope, podScope).And(c, parseCalicoNamespaceSelector(c, e.NamespaceSelector, namespaceScope, reachability.Match{}))
	if e.NotSelector != "" {
		match = match.And(c, parseCalicoPodSelector(c, e.NotSelector, namespaceScope, podScope).Not(c))
	}
	if accounts := e.ServiceAccounts; accounts != nil {
		if len(accounts.Names) > 0 {
			match = match.And(c, reachability.MatchLabel(podScope, calicoServiceAccountLabel, action.OperatorIn, accounts.Names...))
		}
		if !isCalicoWildcard(accounts.Selector) {
			match = match.And(c, reachability.Unknown)
		}
	}
	if namespace != "" && e.NamespaceSelector == "" && (e.Selector != "" || e.NotSelector != "" || e.ServiceAccounts != nil && (len(e.ServiceAccounts.Names) > 0 || e.ServiceAccounts.Selector != "")) {
		match = match.And(c, matchNamespaceName(namespaceScope, action.OperatorIn, []string{namespace}))
	}
	return match
}

func matchCalicoProtocol(protocol *intstr.IntOrString) reachability.Match {
	names := map[string]string{"6": "TCP", "17": "UDP", "132": "SCTP"}
	return reachability.MatchPorts(cmp.Or(names[protocol.String()], protocol.String()), 0, 0)
}

// matchCalicoPort matches a number, "FIRST:LAST" or a name.
func matchCalicoPort(port intstr.IntOrString) reachability.Match {
	firstText, lastText, _ := strings.Cut(port.String(), ":")
	first, firstErr := strconv.ParseInt(firstText, 10, 32)
	last, lastErr := strconv.ParseInt(cmp.Or(lastText, firstText), 10, 32)
	if firstErr != nil || lastErr != nil {
		return reachability.MatchNamedPort("", port.String())
	}
	return reachability.MatchPorts("", max(first, 1), last)
}
