package adapters

import (
	"fmt"
	"maps"
	"slices"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/reachability"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// Each dialect of network policy has one file, which compiles an object into reachability policies. This file has what they share.
// policy_ingress.go and policy_egress.go evaluate the result. See journal/network-policy-tiers.md.

// The tiers that every dialect has in common. Their orders are Calico's, whose own tiers can lie between them.
var (
	// networkTier separates networks, which no policy connects.
	networkTier  = reachability.Position{TierOrder: -1, TierName: "network"}
	adminTier    = reachability.Position{TierOrder: 1_000, TierName: "kube-admin"}
	overrideTier = reachability.Position{TierOrder: 999_999, TierName: "deny"}
	// defaultTier has the Order of a NetworkPolicy.
	defaultTier  = reachability.Position{TierOrder: 1_000_000, TierName: "default", Order: 1_000}
	baselineTier = reachability.Position{TierOrder: 10_000_000, TierName: "kube-baseline"}
)

// The labels that the evaluation adds to those of a pod. No valid key has a space.
const (
	serviceAccountLabel = "service account"
	// calicoServiceAccountLabel is absent if the name is longer than maxCalicoServiceAccountBytes.
	calicoServiceAccountLabel = "short service account"
	vpcLabel                  = "virtual private cloud"
)

func hasEnforcedPolicies(c *Context) bool {
	return c.Options.FeatureVersion.Has(feature.EnforcedPolicies)
}

// unmodelledScope is the scope of the partial rules in the gap of a policy that is not evaluated exactly.
const unmodelledScope = "unmodelled"

// policyObject is one compiled object.
type policyObject struct {
	kind string
	// name is that of its put_policy, and the ID of its policies. namespace is empty for a cluster-wide object.
	namespace, name string
	isPublic        bool
	policies        []reachability.Policy
	// isBound reports that bindNamespace would change nothing.
	isBound bool
}

var (
	// namespacedPolicies maps, for each direction, a namespace to its objects.
	namespacedPolicies = [...]Index[*policyObject]{
		reachability.Ingress: NewIndex[*policyObject]("namespaced ingress policies"),
		reachability.Egress:  NewIndex[*policyObject]("namespaced egress policies"),
	}
	// orderedNamespaces has each namespace with an object that does more than a NetworkPolicy for ingress can.
	orderedNamespaces = NewIndex[struct{}]("namespaces with ordered policies")
	// unevaluatedNamespaces has, for each direction, each namespace whose policies exceed the limits. Its pods are taken to be
	// isolated, and to send everywhere.
	unevaluatedNamespaces = [...]Index[struct{}]{
		reachability.Ingress: NewIndex[struct{}]("namespaces with unevaluated ingress"),
		reachability.Egress:  NewIndex[struct{}]("namespaces with unevaluated egress"),
	}
	// clusterPolicies has, for each direction, each cluster-wide object under the keys of listSelectorKeys. With one policy for each
	// tenant, a commit of one then evaluates only that tenant's namespaces.
	clusterPolicies = [...]Index[*policyObject]{
		reachability.Ingress: NewIndex[*policyObject]("cluster-wide ingress policies"),
		reachability.Egress:  NewIndex[*policyObject]("cluster-wide egress policies"),
	}
)

// newDialect returns the adapter of some kinds of policy. Without one of them, a protected pod can look unprotected.
func newDialect(name string, handlers ...Handler) Adapter {
	return Adapter{
		Name: name, Gate: orderedPoliciesGate, Handlers: handlers,
		Rules: []api.Rule{api.RuleNetworkUnprotected}, PartialRules: []api.Rule{api.RuleNetworkExposed},
	}
}

// onPolicy is OnCustomResource for a kind of policy. An object that cannot be decoded may isolate or expose any pod in its scope.
func onPolicy[Object any](group, plural string, compile func(*Context, *Object) []reachability.Policy) Handler {
	kind := commit.NewCustomKind(group, plural)
	formatName := func(object commit.Object) string {
		return object.GetObjectKind().GroupVersionKind().GroupKind().String() + "/" + object.GetName()
	}
	handleFailure := func(c *Context, object commit.Object) {
		describeUnevaluatedPolicy(c, object.GetNamespace(), formatName(object), reachability.Ingress, reachability.Egress)
	}
	return Handler{Kind: kind, HandleFailure: handleFailure, HandleObject: func(c *Context, object commit.Object) {
		compiled := newPolicyObject(c, kind, object, formatName(object))
		if decoded, isValid := decodeCustomResource[Object](c, kind, object); isValid {
			compiled.policies = compile(c, decoded)
		} else {
			compiled.policies = []reachability.Policy{{
				Position: defaultTier, Subject: reachability.Unknown, Isolates: true,
				Rules: []reachability.Rule{{Verdict: reachability.Allow, Match: reachability.Unknown}},
			}}
		}
		publishPolicy(c, compiled)
		if compiled.namespace != "" {
			orderedNamespaces.Publish(c, compiled.namespace, struct{}{})
			emitNamespacedPolicy(c, compiled, false)
		}
	}}
}

func newPolicyObject(c *Context, kind *commit.Kind, object metav1.Object, name string) *policyObject {
	isPublic := object.GetAnnotations()[PublicAnnotation] == "true"
	if isPublic && object.GetNamespace() != "" && c.Options.FeatureVersion.Has(feature.OperatorExemptions) && getOwner(c, object.GetNamespace()) != "" {
		c.AddObjectGap("the annotation " + PublicAnnotation + " has no effect on a tenant's policy, which only an exception in the configuration exempts")
		isPublic = false
	}
	return &policyObject{kind: kind.String(), namespace: object.GetNamespace(), name: name, isPublic: isPublic}
}

// describeUnevaluatedPolicy keeps the put_policy name, and publishes that its object has unknown rules for directions. namespace is
// empty for a cluster-wide object.
func describeUnevaluatedPolicy(c *Context, namespace, name string, directions ...reachability.Direction) {
	if namespace == "" {
		return
	}
	c.KeepBody(&action.PutPolicy{Namespace: namespace, Name: name})
	for _, direction := range directions {
		unevaluatedNamespaces[direction].Publish(c, namespace, struct{}{})
	}
}

// publishPolicy makes object part of the plans of the namespaces that it can select.
func publishPolicy(c *Context, object *policyObject) {
	for index := range object.policies {
		object.policies[index].ID = object.name
	}
	for _, direction := range []reachability.Direction{reachability.Ingress, reachability.Egress} {
		part := object.selectDirection(direction)
		if len(part.policies) > 0 && part.namespace != "" {
			namespacedPolicies[direction].Publish(c, part.namespace, part)
			continue
		}
		var keys []string
		for _, policy := range part.policies {
			for _, selector := range policy.Subject.GetRegion(reachability.Upper).ListSelectors(c, reachability.SubjectNamespace) {
				keys = append(keys, listSelectorKeys(c.Options, selector)...)
			}
		}
		for _, key := range slices.Compact(slices.Sorted(slices.Values(keys))) {
			clusterPolicies[direction].Publish(c, key, part)
		}
	}
}

// selectDirection returns o with only its policies of direction.
func (o *policyObject) selectDirection(direction reachability.Direction) *policyObject {
	part := *o
	part.policies = slices.DeleteFunc(slices.Clone(o.policies), func(policy reachability.Policy) bool { return policy.Direction != direction })
	part.isBound = !slices.ContainsFunc(part.policies, func(policy reachability.Policy) bool { return !policy.AppliesToEveryNamespace() })
	return &part
}

// listSelectorKeys returns labels of which every namespace that selector matches has one, or else the empty key. It prefers those
// that few namespaces have.
func listSelectorKeys(options *Options, selector action.Selector) (keys []string) {
	requirements := slices.Clone(selector.MatchExpressions)
	for _, label := range selector.MatchLabels {
		requirements = append(requirements, action.Expression{Key: label.Key, Operator: action.OperatorIn, Values: []string{label.Value}})
	}
	requirements = slices.DeleteFunc(requirements, func(required action.Expression) bool { return required.Operator != action.OperatorIn })
	if len(requirements) == 0 {
		return []string{""}
	}
	chosen := requirements[max(0, slices.IndexFunc(requirements, func(required action.Expression) bool {
		return required.Key == corev1.LabelMetadataName || slices.Contains(options.TenantLabels, required.Key)
	}))]
	for _, value := range chosen.Values {
		keys = append(keys, formatLabel(chosen.Key, value))
	}
	return keys
}

// listLabelKeys returns each key of listSelectorKeys under which a selector that matches labels can be.
func listLabelKeys(labels map[string]string) []string {
	keys := []string{""}
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		keys = append(keys, formatLabel(key, labels[key]))
	}
	return keys
}

func formatLabel(key, value string) string { return key + "=" + value }

// matchSelector returns reachability.Everything for a nil selector.
func matchSelector(c *Context, scope reachability.Scope, selector *metav1.LabelSelector) reachability.Match {
	return matchRequirements(c, selector, func(key string, operator action.Operator, values ...string) reachability.Match {
		return reachability.MatchLabel(scope, key, operator, values...)
	})
}

// matchStandardPods matches the selectors of a policy of Kubernetes, which any plug-in can enforce. Each can be nil.
func matchStandardPods(c *Context, namespaceScope, podScope reachability.Scope, namespaces, pods *metav1.LabelSelector) reachability.Match {
	if isChangedByCilium(c, namespaces, pods) {
		return matchCiliumEndpoints(c, mergeCiliumSelectors(namespaces, pods), namespaceScope, podScope)
	}
	if namespaces == nil {
		return matchSelector(c, podScope, pods)
	}
	if pods == nil {
		return matchSelector(c, namespaceScope, namespaces)
	}
	return matchSelector(c, namespaceScope, namespaces).And(c, matchSelector(c, podScope, pods))
}

// labelMatcher compiles one requirement, in a dialect in which its key decides whose label it tests.
type labelMatcher func(key string, operator action.Operator, values ...string) reachability.Match

func matchRequirements(c *Context, selector *metav1.LabelSelector, matchLabel labelMatcher) reachability.Match {
	if selector == nil {
		return reachability.Everything
	}
	c.ChargeWork((len(selector.MatchLabels) + len(selector.MatchExpressions)) * elementUnits)
	var matches []reachability.Match
	for _, key := range slices.Sorted(maps.Keys(selector.MatchLabels)) {
		matches = append(matches, matchLabel(key, action.OperatorIn, selector.MatchLabels[key]))
	}
	for _, required := range selector.MatchExpressions {
		matches = append(matches, matchLabel(required.Key, action.Operator(required.Operator), required.Values...))
	}
	return reachability.IntersectAll(c, matches...)
}

// matchNamespaces matches the peers in the namespaces with one of names.
func matchNamespaces(names ...string) reachability.Match {
	return reachability.MatchLabel(reachability.PeerNamespace, corev1.LabelMetadataName, action.OperatorIn, names...)
}

// matchAny returns the union of the matches of values, which is empty if they are.
func matchAny[Value any](c *Context, values []Value, compile func(Value) reachability.Match) reachability.Match {
	c.ChargeWork(len(values) * elementUnits)
	matches := make([]reachability.Match, len(values))
	for index, value := range values {
		matches[index] = compile(value)
	}
	return reachability.UniteAll(c, matches...)
}

// matchAnyOrAll is matchAny for a list that matches everything if it is empty.
func matchAnyOrAll[Value any](c *Context, values []Value, compile func(Value) reachability.Match) reachability.Match {
	if len(values) == 0 {
		return reachability.Everything
	}
	return matchAny(c, values, compile)
}

// addUnmodelledGap states that a policy of kind can keep rules from finding a violation in namespace.
func addUnmodelledGap(c *Context, kind, namespace string, rules ...api.Rule) {
	for _, rule := range rules {
		c.addGap(Gap{
			Reason:  fmt.Sprintf("some %s cannot be evaluated, so %s can miss violations in these namespaces", kind, rule),
			Example: namespace, Rules: []api.Rule{api.Rule(action.FormatPartialRule(string(rule), unmodelledScope))},
		})
	}
}
