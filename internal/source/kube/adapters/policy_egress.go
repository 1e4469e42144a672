package adapters

import (
	"fmt"
	"maps"
	"slices"
	"strconv"

	corev1 "k8s.io/api/core/v1"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/reachability"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// This file removes the senders whose egress rules stop them from the ones that a namespace admits.
//
// A tenant's namespace is confined if its pods, whatever their labels, can send to other tenants only through rules that name a
// label of the receiving namespace. Those rules are its grants. Any other namespace is open, and can send everything everywhere,
// unless policy_limited_senders.go finds a limit.
// No function reads all pairs of namespaces: a receiver gets the grants under its own labels, and equal selectors share a query.

// maxOpenSenders bounds the open senders that a put_policy lists by name.
const maxOpenSenders = 256

// maxGrantCost bounds the work for one pass over a grant. That is about 500 pairs of a rule and a peer.
const maxGrantCost = 1 << 15

const dnsPort = 53

// nonDNSConnections has all egress but that which policies commonly allow to every namespace, in order to reach the cluster's DNS.
var nonDNSConnections = reachability.MatchPorts("", dnsPort, dnsPort).
	Or(reachability.Unmetered, reachability.MatchLabel(reachability.PeerPod, "k8s-app", action.OperatorIn, "kube-dns")).Not(reachability.Unmetered).GetRegion(reachability.Upper)

type tenantNamespace struct {
	name, tenant string
	labels       map[string]string
}

// sender is a tenant's namespace with the result of its egress rules.
type sender struct {
	tenantNamespace
	isConfined, hasPods bool
	// isNetworkUnknown is the result of the function of that name.
	isNetworkUnknown bool
	limits           []sendLimit
}

// grant is connections that the egress rules of a confined namespace allow. Their subject is the receiver.
type grant struct {
	sender tenantNamespace
	region reachability.Region
	// isWidened reports that region has more connections than the rules allow.
	isWidened bool
}

// senderQuery asks for the tenants' namespaces that selector matches.
type senderQuery struct {
	selector action.Selector
	// ignoresEgress asks only for senderSummary.tenants. The evaluation of egress rules can depend on no other query.
	ignoresEgress bool
	// needsPods omits the open namespaces without a reachable pod.
	needsPods bool
	// needsNetwork counts the namespaces with sender.isNetworkUnknown as confined.
	needsNetwork bool
}

// senderSummary answers a senderQuery. It changes less often than the namespaces do.
type senderSummary struct {
	// tenants and confinedTenants have up to two of the tenants of all the namespaces, and of the confined ones.
	tenants, confinedTenants []string
	// open has the names and tenants of up to maxOpenSenders+1 open namespaces that are in none of groups.
	open   [][2]string
	groups []senderGroup
}

var (
	// labelledTenants and senders have each namespace of a tenant under the keys of listLabelKeys.
	labelledTenants = NewIndex[tenantNamespace]("labelled tenants")
	senders         = NewIndex[sender]("senders")
	// confinedNamespaces has each confined namespace under its name.
	confinedNamespaces = NewIndex[struct{}]("confined namespaces")
	// egressNamespaces has each namespace of a tenant under its name.
	egressNamespaces = NewIndex[tenantNamespace]("namespaces with egress")
	// populatedNamespaces has each namespace with a reachable pod.
	populatedNamespaces = NewIndex[struct{}]("populated namespaces")
	// grants has each grant under the keys of listSelectorKeys, and inboundGrants maps a namespace to those of other tenants for it.
	grants        = NewIndex[grant]("egress grants")
	inboundGrants = NewIndex[grant]("inbound grants")
	// senderQueries and senderSummaries have the same keys.
	senderQueries   = NewIndex[senderQuery]("sender queries")
	senderSummaries = NewIndex[senderSummary]("sender summaries")
)

func init() {
	register(Adapter{Name: "egress rules", Gate: orderedPoliciesGate, Handlers: []Handler{
		OnFirstValue(senderQueries, answerSenderQuery),
		OnFirstValue(portQueries, answerPortQuery),
		OnObject(commit.Namespaces, publishSender),
		OnCluster(publishListableSenders),
		onNamespaceKey(OnFirstValue(egressNamespaces, evaluateEgress), nil),
		OnObject(commit.Pods, func(c *Context, pod *corev1.Pod) {
			if isReachable(pod) && !isFinished(pod) {
				populatedNamespaces.Publish(c, pod.Namespace, struct{}{})
			}
		}),
	}})
}

func formatSelector(selector action.Selector) string {
	var text []byte
	for _, label := range selector.MatchLabels {
		text = strconv.AppendQuote(strconv.AppendQuote(text, label.Key), label.Value)
	}
	for _, required := range selector.MatchExpressions {
		text = append(strconv.AppendQuote(append(text, ' '), required.Key), required.Operator...)
		for _, value := range required.Values {
			text = strconv.AppendQuote(text, value)
		}
	}
	return string(text)
}

func (q senderQuery) formatKey() string {
	return fmt.Sprint(formatSelector(q.selector), q.ignoresEgress, q.needsPods, q.needsNetwork)
}

func querySenders(c *Context, query senderQuery) senderSummary {
	summary, _ := senderSummaries.Get(c, publishSenderQuery(c, query))
	return summary
}

// publishSenderQuery returns the key of the answer.
func publishSenderQuery(c *Context, query senderQuery) string {
	// The answer to a selector without a required label scans all namespaces. The queries of pods are few, and shared.
	if c.Kind != commit.Pods && !isUnconstrained(query.selector) && slices.Contains(listSelectorKeys(c.Options, query.selector), "") {
		c.chargeSize(8 * bodyUnits)
	}
	key := query.formatKey()
	senderQueries.Publish(c, key, query)
	return key
}

func answerSenderQuery(c *Context, query senderQuery) {
	var summary senderSummary
	addTenant := func(tenants *[]string, tenant string) {
		if len(*tenants) < 2 && !slices.Contains(*tenants, tenant) {
			*tenants = append(*tenants, tenant)
		}
	}
	isSelected := func(namespace tenantNamespace) bool {
		return isUnconstrained(query.selector) || query.selector.Matches(action.NewLabels(namespace.labels))
	}
	for _, key := range listSelectorKeys(c.Options, query.selector) {
		if query.ignoresEgress {
			for _, namespace := range labelledTenants.List(c, key) {
				if len(summary.tenants) < 2 && isSelected(namespace) {
					addTenant(&summary.tenants, namespace.tenant)
				}
			}
			continue
		}
		for _, namespace := range senders.List(c, key) {
			// A limited sender that needsPods omits counts as confined. Otherwise the selector would stand for it, without its limits.
			isOmitted := query.needsPods && !namespace.hasPods && len(namespace.limits) > 0
			switch isConfined := namespace.isConfined || isOmitted || namespace.isNetworkUnknown && query.needsNetwork; {
			case isConfined && len(summary.confinedTenants) < 2 && isSelected(namespace.tenantNamespace):
				addTenant(&summary.confinedTenants, namespace.tenant)
			case !isConfined && (namespace.hasPods || !query.needsPods) && len(summary.open) <= maxOpenSenders && isSelected(namespace.tenantNamespace):
				summary.addOpenSender(&namespace)
			}
		}
	}
	// With that many open senders, the groups change no result, and need not evaluate the receivers again.
	if len(summary.open) > maxOpenSenders {
		summary.groups = nil
	}
	senderSummaries.Publish(c, c.Subject, summary)
}

func hasOtherTenant(tenants []string, tenant string) bool {
	return slices.ContainsFunc(tenants, func(other string) bool { return other != tenant })
}

// evaluateEgress publishes what namespace can send.
func evaluateEgress(c *Context, namespace tenantNamespace) {
	if unevaluatedNamespaces[reachability.Egress].Has(c, namespace.name) {
		return
	}
	if policies := listPolicies(listSelectingObjects(c, namespace, reachability.Egress)); len(policies) > 0 && publishGrants(c, namespace, policies) {
		confinedNamespaces.Publish(c, namespace.name, struct{}{})
	}
}

// publishSender publishes a tenant's namespace with the result of evaluateEgress, and the grants that it receives.
func publishSender(c *Context, object *corev1.Namespace) {
	namespace := tenantNamespace{object.Name, getOwner(c, object.Name), object.Labels}
	if namespace.tenant == "" {
		return
	}
	egressNamespaces.Publish(c, namespace.name, namespace)
	keys := listLabelKeys(namespace.labels)
	for _, key := range keys {
		labelledTenants.Publish(c, key, namespace)
	}
	isConfined := confinedNamespaces.Has(c, namespace.name)
	hasUnknownNetwork := isNetworkUnknown(c, namespace.name)
	limits, isLimited := sendLimits.Get(c, namespace.name)
	published := sender{namespace, isConfined, !isConfined && populatedNamespaces.Has(c, namespace.name), hasUnknownNetwork, limits}
	for _, key := range keys {
		senders.Publish(c, key, published)
		if isConfined || isLimited || hasUnknownNetwork {
			confinedLabels.Publish(c, key, struct{}{})
		}
		for _, granted := range grants.List(c, key) {
			if granted.sender.tenant == namespace.tenant {
				continue
			}
			if granted.region = granted.region.Bind(c, reachability.SubjectNamespace, namespace.labels); len(granted.region) > 0 {
				inboundGrants.Publish(c, namespace.name, granted)
				if granted.isWidened {
					c.AddExampleGap("network-exposed and network-unprotected take very large egress rules to allow all pods and ports of the namespaces that they name; senders", granted.sender.name)
				}
			}
		}
	}
}

// publishGrants reports whether policies confine namespace, and publishes its grants if they confine or limit it. Unknown egress is open.
func publishGrants(c *Context, namespace tenantNamespace, policies []reachability.Policy) (isConfined bool) {
	plan := reachability.NewPlan(c, reachability.Upper, policies)
	allowed, isComplete := plan.FindUnrestricted(c)
	for index := 0; isComplete && index < len(policies); index++ {
		var region reachability.Region
		region, isComplete = plan.FindAllowed(c, &policies[index])
		allowed = append(allowed, region...)
	}
	if !isComplete || !allowed.CanListSelectors(c, reachability.PeerNamespace) {
		return false
	}
	named, namedCount := map[string]reachability.Region{}, 0
	var open reachability.Region
	for index := range allowed {
		part := allowed[index : index+1]
		if partKeys, isOpen := listGrantKeys(c, namespace.tenant, part); !isOpen {
			namedCount++
			c.ChargeWork(len(partKeys) * elementUnits)
			for _, key := range slices.Compact(slices.Sorted(slices.Values(partKeys))) {
				named[key] = append(named[key], part...)
			}
		} else if rest, _ := part.Intersect(c, nonDNSConnections); len(rest) > 0 {
			if !c.Options.FeatureVersion.Has(feature.LimitedSenders) || part.HasUnconstrainedBox() {
				return false
			}
			open = append(open, part...)
		}
	}
	if len(open) > 0 && !publishSendLimits(c, namespace.name, open) {
		return false
	}
	if namedCount+len(open) < len(allowed) {
		c.AddExampleGap("network-exposed and network-unprotected ignore egress rules for DNS, although they reach port 53 or pods with the label k8s-app=kube-dns in every namespace; senders", namespace.name)
	}
	for _, key := range slices.Sorted(maps.Keys(named)) {
		grants.Publish(c, key, newGrant(c, namespace, named[key]))
	}
	return len(open) == 0
}

// newGrant returns the grant of allowed, whose receivers share one key. They evaluate it at the cost of their own tenant, so a large
// one keeps only its namespaces, or if those are too many, only that key.
func newGrant(c *Context, sender tenantNamespace, allowed reachability.Region) grant {
	if allowed.ComputeCost() <= maxGrantCost || !c.Options.FeatureVersion.Has(feature.BoundedEgress) {
		return grant{sender: sender, region: allowed.Reverse()}
	}
	var widened reachability.Region
	groups := allowed.GroupByScope(c, reachability.PeerNamespace)
	for _, key := range slices.Sorted(maps.Keys(groups)) {
		widened = append(widened, groups[key][:1].Project(c, reachability.PeerNamespace)...)
	}
	if widened.ComputeCost() > maxGrantCost {
		widened = reachability.AllConnections
	}
	return grant{sender: sender, region: widened.Reverse(), isWidened: true}
}

// listGrantKeys returns the keys of the receivers in allowed, or reports that it reaches other tenants without naming a label.
func listGrantKeys(c *Context, tenant string, allowed reachability.Region) (keys []string, isOpen bool) {
	for _, selector := range allowed.ListSelectors(c, reachability.PeerNamespace) {
		selectorKeys := listSelectorKeys(c.Options, selector)
		if selectorKeys[0] != "" {
			keys = append(keys, selectorKeys...)
		} else if isUnconstrained(selector) || hasOtherTenant(querySenders(c, senderQuery{selector: selector, ignoresEgress: true}).tenants, tenant) {
			return nil, true
		}
	}
	return keys, false
}

func isUnconstrained(selector action.Selector) bool {
	return len(selector.MatchLabels)+len(selector.MatchExpressions) == 0
}

// selectSenders returns selectors of the other namespaces that have a connection in allowed, which is ingress of namespace, and
// whose egress rules permit it. receiver is the pod that allowed is bound to, or nil.
func selectSenders(c *Context, namespace string, allowed reachability.Region, receiver *corev1.Pod) (selectors []action.Selector) {
	if !allowed.CanListSelectors(c, reachability.PeerNamespace) {
		addUnmodelledGap(c, "combinations of selectors", namespace, api.RuleNetworkExposed)
	}
	var names []string
	var hasConfinedSender bool
	admitted := allowed.ListSelectors(c, reachability.PeerNamespace)
	// A denial of some ports splits the senders of an open pod. A part that matches no tenant must not count as an open sender.
	if receiver != nil && len(admitted) > 1 && allowed.CoversScope(c, reachability.PeerNamespace) {
		admitted = []action.Selector{{}}
	}
	filter := &senderFilter{namespace: namespace, allowed: allowed, receiver: receiver}
	for _, selector := range admitted {
		if slices.Contains(selector.MatchLabels, action.Label{Key: corev1.LabelMetadataName, Value: namespace}) {
			continue
		}
		if open, hasConfined := listOpenSenders(c, filter, selector); hasConfined {
			names, hasConfinedSender = append(names, open...), true
		} else {
			selectors = append(selectors, selector)
		}
	}
	if !hasConfinedSender {
		return selectors
	}
	for _, granted := range inboundGrants.List(c, namespace) {
		if receiver != nil {
			granted.region = granted.region.Bind(c, reachability.SubjectPod, getPolicyLabels(c, receiver))
		} else if isNetworkUnknown(c, granted.sender.name) {
			continue
		}
		if common, _ := allowed.Bind(c, reachability.PeerNamespace, granted.sender.labels).Intersect(c, granted.region); len(common) > 0 {
			names = append(names, granted.sender.name)
		}
	}
	return append(selectors, matchNamespaces(names...).GetRegion(reachability.Lower).ListSelectors(c, reachability.PeerNamespace)...)
}

// listOpenSenders returns the open namespaces that selector matches and filter keeps, of other tenants than the receiver's. It returns
// false if selector can stand for them, because it matches none that is confined or that filter omits.
func listOpenSenders(c *Context, filter *senderFilter, selector action.Selector) (names []string, hasConfined bool) {
	namespace := filter.namespace
	// Where tenants are isolated at the sender, a new namespace is open until it gets its policy, which precedes its pods.
	query := senderQuery{selector: selector, needsPods: confinedNamespaces.Has(c, namespace), needsNetwork: filter.receiver == nil}
	if !mayHaveConfinedSenders(c, query) {
		return nil, false
	}
	getSummary := querySenders
	if c.Options.FeatureVersion.Has(feature.LimitedSenders) {
		getSummary = filter.querySenders
	}
	owner, summary := getOwner(c, namespace), getSummary(c, query)
	if owner == "" {
		return nil, false
	}
	limited, hasOmitted := filter.selectMembers(c, summary.groups, owner)
	if !hasOmitted && !hasOtherTenant(summary.confinedTenants, owner) {
		return nil, false
	}
	if len(summary.open)+len(limited) > maxOpenSenders {
		c.AddExampleGap(openSendersGap+"; namespaces", namespace)
		return nil, false
	}
	for _, open := range slices.Concat(summary.open, limited) {
		if open[1] != owner {
			names = append(names, open[0])
		}
	}
	return names, true
}
