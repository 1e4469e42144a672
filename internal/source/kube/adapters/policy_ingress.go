package adapters

import (
	"maps"
	"slices"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/labels"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/reachability"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// This file states who can connect to the pods of a namespace. Each object that allows ingress becomes a put_policy with the
// namespaces that are left after the rules before it, and a pod that nothing restricts is open.

const orderedPoliciesGate = feature.OrderedPolicies

// implicitPolicyName is that of the put_policy for the senders that no rule decides. No object has such a name.
const implicitPolicyName = "(no policy)"

// restrictions is the plan of a namespace, with the number of terms in it that cluster-wide objects have.
type restrictions struct {
	plan              reachability.Plan
	platformTermCount int
}

// ingressPlan is what the pods of a namespace need to know of its policies.
type ingressPlan struct {
	restrictions
	// podSubjects has the connections that cluster-wide objects allow to only some pods, under the keys of GroupByScope.
	podSubjects map[string]reachability.Region
}

var (
	// ingressPlans has each namespace that an object other than a NetworkPolicy for ingress selects, unless isolatedNamespaces
	// gives its pods the same result.
	ingressPlans = NewIndex[*ingressPlan]("ingress plans")
	// restrictingPlans maps "namespace/name" of a put_policy to the plan of its namespace, if that can change the body. A cluster-wide
	// object then evaluates only the policies that it affects.
	restrictingPlans = NewIndex[*restrictions]("plans that restrict a policy")
	// namespaceLabels maps each namespace to its labels.
	namespaceLabels = NewIndex[map[string]string]("namespace labels")
	// populatedSubjects has the key "namespace/key" while a reachable pod is in that element of podSubjects.
	populatedSubjects = NewIndex[struct{}]("policy subjects with a pod")
	// undecidedSenders maps a namespace to the selectors of those that reach one of its pods because no rule decides them.
	undecidedSenders = NewIndex[action.Selector]("undecided senders")
)

// closedPlan stands for each plan that leaves no connection undecided, so that a change among those evaluates no pod.
var closedPlan = &ingressPlan{restrictions: restrictions{
	plan: reachability.NewPlan(reachability.Unmetered, reachability.Lower, []reachability.Policy{{Subject: reachability.Everything, Isolates: true}}),
}}

func init() {
	register(Adapter{Name: "the order of network policies", Gate: orderedPoliciesGate, Handlers: []Handler{
		OnObject(commit.Namespaces, func(c *Context, namespace *corev1.Namespace) {
			namespaceLabels.Publish(c, namespace.Name, namespace.Labels)
		}),
		onNamespaceKey(OnFirstValue(namespaceLabels, evaluateIngress), func(c *Context, _ commit.Object) {
			unevaluatedNamespaces[reachability.Ingress].Publish(c, c.Subject, struct{}{})
		}),
		OnIndexKey(undecidedSenders, func(c *Context, namespace string, selectors []action.Selector) {
			distinct := map[string]action.Selector{}
			for _, selector := range selectors {
				distinct[formatSelector(selector)] = selector
			}
			body := &action.PutPolicy{Namespace: namespace, Name: implicitPolicyName}
			for _, key := range slices.Sorted(maps.Keys(distinct)) {
				body.FromNamespaces = append(body.FromNamespaces, distinct[key])
			}
			c.Emit(body)
		}),
	}})
}

// listSelectingObjects returns the objects that can select a pod of namespace, with their policies of direction bound to it. It
// returns nil if all are NetworkPolicies for ingress.
func listSelectingObjects(c *Context, namespace tenantNamespace, direction reachability.Direction) (objects []*policyObject) {
	addObjects := func(candidates []*policyObject) {
		objects = slices.Grow(objects, len(candidates))
		for _, object := range candidates {
			if bound := object.bindNamespace(c, namespace.labels); len(bound.policies) > 0 {
				objects = append(objects, bound)
			}
		}
	}
	addObjects(listNetworkBoundaries(c, namespace, direction))
	var clusterWide []*policyObject
	isListed := map[*policyObject]bool{}
	for _, key := range listLabelKeys(namespace.labels) {
		for _, object := range clusterPolicies[direction].List(c, key) {
			if !isListed[object] {
				clusterWide, isListed[object] = append(clusterWide, object), true
			}
		}
	}
	c.allowForPlatformRules(len(clusterWide) + countPlatformTerms(clusterWide))
	addObjects(clusterWide)
	if len(objects) > 0 || orderedNamespaces.Has(c, namespace.name) {
		addObjects(namespacedPolicies[direction].List(c, namespace.name))
	}
	return objects
}

// bindNamespace returns o with the policies that can select a pod in a namespace with labels.
func (o *policyObject) bindNamespace(c *Context, labels map[string]string) *policyObject {
	if o.isBound {
		return o
	}
	bound := *o
	bound.policies = nil
	for _, policy := range o.policies {
		if policy = policy.BindNamespace(c, labels); len(policy.Subject.GetRegion(reachability.Upper)) > 0 {
			bound.policies = append(bound.policies, policy)
		}
	}
	return &bound
}

// countPlatformTerms counts the alternatives in the rules of the cluster-wide ones among objects that deny or pass.
func countPlatformTerms(objects []*policyObject) (count int) {
	for _, object := range objects {
		for _, policy := range object.policies {
			for _, rule := range policy.Rules {
				if object.namespace == "" && rule.Verdict != reachability.Allow {
					count += len(rule.Match.GetRegion(reachability.Upper))
				}
			}
		}
	}
	return count
}

func listPolicies(objects []*policyObject) []reachability.Policy {
	policies := make([]reachability.Policy, 0, len(objects))
	for _, object := range objects {
		policies = append(policies, object.policies...)
	}
	return policies
}

// evaluateIngress evaluates the namespace c.Subject, which has labels.
func evaluateIngress(c *Context, labels map[string]string) {
	namespace := tenantNamespace{c.Subject, getOwner(c, c.Subject), labels}
	objects := listSelectingObjects(c, namespace, reachability.Ingress)
	if len(objects) == 0 {
		return
	}
	published := &ingressPlan{restrictions: restrictions{reachability.NewPlan(c, reachability.Lower, listPolicies(objects)), countPlatformTerms(objects)}}
	hasPass := published.plan.HasPass()
	mayRestrict := func(policy reachability.Policy) bool { return published.plan.MayRestrict(c, policy) }
	for _, object := range objects {
		if namespace.tenant != "" {
			describeRestrictionGaps(c, namespace.name, object)
		}
		if object.namespace != "" {
			if object.name != "" && (hasPass || slices.ContainsFunc(object.policies, mayRestrict)) {
				restrictingPlans.Publish(c, FormatKey(namespace.name, object.name), &published.restrictions)
			}
			continue
		}
		selectPods := func(region reachability.Region) reachability.Region {
			return published.selectExistingPods(c, namespace.name, region)
		}
		if body := buildPolicyBody(c, namespace.name, object, published.plan, selectPods); len(body.FromNamespaces) > 0 {
			c.Emit(body)
		}
	}
	switch {
	case len(published.podSubjects) > 0 || !published.plan.IsolatesEveryPod():
		ingressPlans.Publish(c, namespace.name, published)
	case !isolatedNamespaces.Has(c, namespace.name):
		ingressPlans.Publish(c, namespace.name, closedPlan)
	}
}

// selectExistingPods returns the connections of region to every pod of namespace, or to pods of which it has one. A cluster-wide
// rule for some pods, such as those of the cluster's DNS, is not meant for each namespace.
func (p *ingressPlan) selectExistingPods(c *Context, namespace string, region reachability.Region) (selected reachability.Region) {
	groups := region.GroupByScope(c, reachability.SubjectPod)
	for _, key := range slices.Sorted(maps.Keys(groups)) {
		if key != "" {
			if p.podSubjects == nil {
				p.podSubjects = map[string]reachability.Region{}
			}
			p.podSubjects[key] = groups[key][:1]
		}
		if key == "" || populatedSubjects.Has(c, FormatKey(namespace, key)) {
			selected = append(selected, groups[key]...)
		}
	}
	return selected
}

// describeRestrictionGaps states a gap if object is assumed to deny more ingress than it may.
func describeRestrictionGaps(c *Context, namespace string, object *policyObject) {
	for _, policy := range object.policies {
		if policy.HasApproximateRestriction(c) {
			addUnmodelledGap(c, object.kind, namespace, api.RuleNetworkExposed, api.RuleNetworkUnprotected)
		}
	}
}

// emitNamespacedPolicy emits the put_policy of object, which isolates each pod of its namespace if selectsAllPods is set.
func emitNamespacedPolicy(c *Context, object *policyObject, selectsAllPods bool) {
	var plan reachability.Plan
	if restricting, found := restrictingPlans.Get(c, FormatKey(object.namespace, object.name)); found {
		plan = restricting.plan
		c.allowForPlatformRules(restricting.platformTermCount)
	}
	labels, _ := namespaceLabels.Get(c, object.namespace)
	body := buildPolicyBody(c, object.namespace, object.selectDirection(reachability.Ingress).bindNamespace(c, labels), plan, slices.Clip)
	body.AllPods = selectsAllPods && !plan.HasPass()
	contributePolicy(c, body)
}

// buildPolicyBody returns the put_policy of object, whose policies are for ingress and bound to namespace. selectPods returns the connections that count.
func buildPolicyBody(c *Context, namespace string, object *policyObject, plan reachability.Plan, selectPods func(reachability.Region) reachability.Region) *action.PutPolicy {
	body := &action.PutPolicy{Namespace: namespace, Name: object.name, Public: object.isPublic}
	var allowed reachability.Region
	var mayMissSenders bool
	for _, policy := range object.policies {
		// selectSenders would drop the own pods after each denial has split them.
		if object.namespace != "" && hasObjectLimits(c) {
			policy = policy.DropPeerNamespace(corev1.LabelMetadataName, namespace)
		}
		region, isComplete := plan.FindAllowed(c, &policy)
		allowed = append(allowed, region...)
		mayMissSenders = mayMissSenders || !isComplete || slices.ContainsFunc(policy.Rules, func(rule reachability.Rule) bool {
			if rule.Verdict != reachability.Allow {
				return false
			}
			match := policy.Subject.And(c, rule.Match)
			return match.IsApproximate() && admitsOtherTenant(c, namespace, selectPods(match.GetRegion(reachability.Upper)))
		})
	}
	if mayMissSenders && !body.Public && getOwner(c, namespace) != "" {
		addUnmodelledGap(c, object.kind, namespace, api.RuleNetworkExposed)
	}
	body.FromNamespaces = selectSenders(c, namespace, selectPods(allowed), nil)
	return body
}

// admitsOtherTenant reports whether region has a peer of another tenant than that of namespace.
func admitsOtherTenant(c *Context, namespace string, region reachability.Region) bool {
	return slices.ContainsFunc(region.ListSelectors(c, reachability.PeerNamespace), func(selector action.Selector) bool {
		return hasOtherTenant(querySenders(c, senderQuery{selector: selector, ignoresEgress: true}).tenants, getOwner(c, namespace))
	})
}

func getOwner(c *Context, namespace string) string {
	owner, _ := namespaceOwners.Get(c, namespace)
	return owner
}

// isReachable reports whether pod can get connections that policies apply to. They do not apply on the host's network.
func isReachable(pod *corev1.Pod) bool {
	hasStarted := pod.Status.PodIP != "" || len(pod.Status.PodIPs) > 0 || pod.Status.Phase == corev1.PodRunning
	return hasStarted && pod.DeletionTimestamp == nil && !pod.Spec.HostNetwork
}

// getIngress returns whether any namespace can connect to pod because no policy restricts it.
func getIngress(c *Context, pod *corev1.Pod) action.Ingress {
	if !isReachable(pod) || !c.State.IsReadable(commit.NetworkPolicies) {
		return action.IngressClosed
	}
	if !c.Options.FeatureVersion.Has(orderedPoliciesGate) {
		if foreignNamespaces.Has(c, pod.Namespace) || isSelectedByNetworkPolicy(c, pod) {
			return action.IngressClosed
		}
		return action.IngressOpen
	}
	undecided := findUndecidedIngress(c, pod)
	switch selectors := selectSenders(c, pod.Namespace, undecided, pod); {
	case len(selectors) == 0:
	case undecided.CoversScope(c, reachability.PeerNamespace):
		return action.IngressOpen
	default:
		// Some rule restricts the senders. Only the ledger knows whether another tenant is among the rest.
		for _, selector := range selectors {
			undecidedSenders.Publish(c, pod.Namespace, selector)
		}
	}
	return action.IngressClosed
}

// getPolicyLabels returns the labels by which policies select pod.
func getPolicyLabels(c *Context, pod *corev1.Pod) map[string]string {
	merged := labels.Merge(pod.Labels, labels.Set{serviceAccountLabel: pod.Spec.ServiceAccountName, vpcLabel: findVPC(c, pod, ovnProvider)})
	if len(pod.Spec.ServiceAccountName) <= maxCalicoServiceAccountBytes {
		merged[calicoServiceAccountLabel] = pod.Spec.ServiceAccountName
	}
	return merged
}

// findUndecidedIngress returns the connections to pod that nothing denies.
func findUndecidedIngress(c *Context, pod *corev1.Pod) reachability.Region {
	published, found := ingressPlans.Get(c, pod.Namespace)
	if !found && isSelectedByNetworkPolicy(c, pod) || unevaluatedNamespaces[reachability.Ingress].Has(c, pod.Namespace) {
		return nil
	}
	if !found {
		return reachability.AllConnections
	}
	c.allowForPlatformRules(published.platformTermCount)
	podLabels := getPolicyLabels(c, pod)
	for _, key := range slices.Sorted(maps.Keys(published.podSubjects)) {
		if len(published.podSubjects[key].Bind(c, reachability.SubjectPod, podLabels)) > 0 {
			populatedSubjects.Publish(c, FormatKey(pod.Namespace, key), struct{}{})
		}
	}
	undecided, isComplete := published.plan.BindPod(c, podLabels).FindUnrestricted(c)
	if !isComplete {
		addUnmodelledGap(c, "combinations of deny rules", pod.Namespace, api.RuleNetworkUnprotected)
	}
	return undecided
}
