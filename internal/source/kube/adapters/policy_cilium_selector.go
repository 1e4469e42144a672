package adapters

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/reachability"
)

// Cilium evaluates the selectors of every kind of policy on a pod's identity. That has some of the pod's labels, those of its
// namespace under a prefix, and a few that Cilium adds.

const (
	ciliumNamespaceKey         = "io.kubernetes.pod.namespace"
	ciliumLabelPrefix          = "io.cilium.k8s"
	ciliumNamespaceLabelPrefix = ciliumLabelPrefix + ".namespace.labels."
	ciliumAccountKey           = ciliumLabelPrefix + ".policy.serviceaccount"
	ciliumClusterKey           = ciliumLabelPrefix + ".policy.cluster"
	ciliumNamedPortsPrefix     = ciliumLabelPrefix + ".named-ports"
)

// ciliumIgnoredPrefixes starts the keys that Cilium's default filter omits from an identity.
var ciliumIgnoredPrefixes = []string{
	"io.kubernetes", "kubernetes.io", "k8s.io", "topology.kubernetes.io", "statefulset.kubernetes.io/pod-name", "apps.kubernetes.io/pod-index",
	"batch.kubernetes.io/job-completion-index", "batch.kubernetes.io/controller-uid",
	"pod-template-generation", "pod-template-hash", "controller-revision-hash", "controller-uid", "annotation", "etcd_node",
}

var ciliumSource = regexp.MustCompile(`^[A-Za-z0-9]+$`)

// isIgnoredByCilium reports whether no identity has the label name, which has no source.
func isIgnoredByCilium(name string) bool {
	hasPrefix := func(prefix string) bool { return strings.HasPrefix(name, prefix) }
	switch {
	case hasPrefix(ciliumNamespaceKey), name == ciliumAccountKey, name == ciliumClusterKey:
		return false
	case strings.Contains(name, "beta.kubernetes.io"):
		return true
	default:
		return hasPrefix(ciliumLabelPrefix) && !hasPrefix(ciliumNamespaceLabelPrefix) || slices.ContainsFunc(ciliumIgnoredPrefixes, hasPrefix)
	}
}

// hasSelectorKey reports whether isMatch holds for a key of selector, which can be nil.
func hasSelectorKey(selector *metav1.LabelSelector, isMatch func(key string) bool) bool {
	if selector == nil {
		return false
	}
	for key := range selector.MatchLabels {
		if isMatch(key) {
			return true
		}
	}
	return slices.ContainsFunc(selector.MatchExpressions, func(required metav1.LabelSelectorRequirement) bool { return isMatch(required.Key) })
}

// isChangedByCilium reports whether the selectors of a policy of Kubernetes have a key that means something else in this cluster.
func isChangedByCilium(c *Context, namespaces, pods *metav1.LabelSelector) bool {
	return (hasSelectorKey(namespaces, func(key string) bool { return isIgnoredByCilium(ciliumNamespaceLabelPrefix + key) }) ||
		hasSelectorKey(pods, func(key string) bool {
			return key == ciliumNamespaceKey || strings.HasPrefix(key, ciliumLabelPrefix) || strings.Contains(key, ":") || isIgnoredByCilium(key)
		})) && isEnforcedByCilium(c)
}

// mergeCiliumSelectors returns the selector of identities that Cilium makes of the two. Of two matchLabels with one key, that of pods wins.
func mergeCiliumSelectors(namespaces, pods *metav1.LabelSelector) *metav1.LabelSelector {
	merged := &metav1.LabelSelector{MatchLabels: map[string]string{}}
	if namespaces != nil {
		for key, value := range namespaces.MatchLabels {
			merged.MatchLabels[ciliumNamespaceLabelPrefix+key] = value
		}
		for _, required := range namespaces.MatchExpressions {
			required.Key = ciliumNamespaceLabelPrefix + required.Key
			merged.MatchExpressions = append(merged.MatchExpressions, required)
		}
	}
	if pods != nil {
		maps.Copy(merged.MatchLabels, pods.MatchLabels)
		merged.MatchExpressions = append(merged.MatchExpressions, pods.MatchExpressions...)
	}
	return merged
}

// cutCiliumSource returns key without its source, and reports whether the labels of a pod have that source.
func cutCiliumSource(key string) (name string, isPodLabel bool) {
	source, name, hasSource := strings.Cut(key, ":")
	if !hasSource {
		return key, true
	}
	return name, source == "k8s" || source == "any"
}

// namesCiliumNamespace reports whether selector leaves the namespace of its policy.
func namesCiliumNamespace(c *Context, selector *metav1.LabelSelector) bool {
	return hasSelectorKey(selector, func(key string) bool {
		name, isPodLabel := cutCiliumSource(key)
		return isPodLabel && (name == ciliumNamespaceKey || strings.HasPrefix(name, ciliumNamespaceLabelPrefix)) ||
			strings.HasPrefix(key, "reserved:") && hasEnforcedPolicies(c)
	})
}

func matchCiliumEndpoints(c *Context, selector *metav1.LabelSelector, namespaceScope, podScope reachability.Scope) reachability.Match {
	isEnforced := hasEnforcedPolicies(c)
	var hasIgnoredLabel bool
	match := matchRequirements(c, selector, func(key string, operator action.Operator, values ...string) reachability.Match {
		name, isPodLabel := cutCiliumSource(key)
		isPodLabel = isPodLabel || isEnforced && strings.HasPrefix(key, "unspec:")
		namespaceLabel, isNamespaceLabel := strings.CutPrefix(name, ciliumNamespaceLabelPrefix)
		switch {
		case isEnforced && (strings.HasPrefix(name, ciliumNamedPortsPrefix) || hasCollidingLabel(selector, name)):
			return reachability.Unknown
		case !isPodLabel, isEnforced && isIgnoredByCilium(name): // No pod has reserved:host, for example.
			hasIgnoredLabel = hasIgnoredLabel || isPodLabel
			return reachability.MatchLabel(podScope, key, operator, values...).Bind(c, podScope, nil)
		case name == ciliumNamespaceKey:
			return matchNamespaceName(namespaceScope, operator, values)
		case isNamespaceLabel:
			return reachability.MatchLabel(namespaceScope, namespaceLabel, operator, values...)
		case name == ciliumAccountKey:
			return matchPresentLabel(podScope, serviceAccountLabel, operator, values)
		case name == ciliumClusterKey && operator == action.OperatorExists:
			return reachability.Everything
		case name == ciliumClusterKey: // Only Cilium's configuration has the name of this cluster.
			return reachability.Unknown
		default:
			return reachability.MatchLabel(podScope, name, operator, values...)
		}
	})
	if hasIgnoredLabel {
		c.AddObjectGap("some policies select by a label that Cilium omits from a pod's identity, so no pod is taken to have it, unless Cilium's setting labels, which is not read, includes it")
	}
	return match
}

// hasCollidingLabel reports whether selector requires two values of name, with the source any and without a source. Cilium keeps one at random.
func hasCollidingLabel(selector *metav1.LabelSelector, name string) bool {
	value, hasPlainKey := selector.MatchLabels[name]
	if !hasPlainKey {
		return false
	}
	other, hasSourceKey := selector.MatchLabels["any:"+name]
	return hasSourceKey && other != value
}
