package adapters

import (
	"net/netip"
	"regexp"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	networkingv1 "k8s.io/api/networking/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// This file runs only before feature.OrderedPolicies, for a cell that still has a node of release 0.2.0.
//
// The policies of network plug-ins are not evaluated. Where one can restrict a pod's ingress, network-unprotected would be
// a guess, so those namespaces become a coverage gap. A selector is widened wherever it cannot be translated.

// foreignPolicy holds the fields of every kind in this file that say where a policy applies.
type foreignPolicy struct {
	metav1.ObjectMeta `json:"metadata"`
	Spec              foreignPolicySpec `json:"spec"`
	// Specs is Cilium's.
	Specs []foreignPolicySpec `json:"specs"`
}

type foreignPolicySpec struct {
	Ingress []foreignRule `json:"ingress"`
	Egress  []foreignRule `json:"egress"`
	// Cilium's fields.
	IngressDeny       []foreignRule         `json:"ingressDeny"`
	EndpointSelector  *metav1.LabelSelector `json:"endpointSelector"`
	EnableDefaultDeny struct {
		Ingress bool `json:"ingress"`
	} `json:"enableDefaultDeny"`
	// Calico's fields.
	Types             []string `json:"types"`
	Selector          string   `json:"selector"`
	NamespaceSelector string   `json:"namespaceSelector"`
	// Subject is the field of the admin policies.
	Subject struct {
		Namespaces *metav1.LabelSelector `json:"namespaces"`
		Pods       *foreignPeer          `json:"pods"`
	} `json:"subject"`
	// AppliedTo is Antrea's.
	AppliedTo []foreignPeer `json:"appliedTo"`
}

type foreignRule struct {
	AppliedTo []foreignPeer `json:"appliedTo"`
}

type foreignPeer struct {
	NamespaceSelector metav1.LabelSelector `json:"namespaceSelector"`
}

// foreignSelection is namespaces that a cluster-wide policy of kind can affect.
type foreignSelection struct {
	kind     string
	selector action.Selector
}

var (
	// foreignSelections has the selections under the keys of listForeignSelectorKeys. With one policy for each tenant, a commit of
	// one then evaluates only that tenant's namespaces.
	foreignSelections = NewIndex[foreignSelection]("foreign policy selections")
	// foreignNamespaces has a key for each namespace in which network-unprotected is not checked.
	foreignNamespaces = NewIndex[struct{}]("namespaces with foreign policies")
)

func init() {
	handlers := []Handler{OnObject(commit.Namespaces, func(c *Context, namespace *corev1.Namespace) {
		labels := action.NewLabels(namespace.Labels)
		selections := foreignSelections.List(c, "")
		for _, label := range labels {
			selections = append(selections, foreignSelections.List(c, formatLabel(label.Key, label.Value))...)
		}
		for _, selection := range selections {
			if selection.selector.Matches(labels) {
				excludeNamespace(c, selection.kind, namespace.Name)
			}
		}
	})}
	addKinds := func(group string, selectNamespaces func(*foreignPolicySpec) []action.Selector, plurals ...string) {
		for _, plural := range plurals {
			kind := commit.NewCustomKind(group, plural)
			handlers = append(handlers, OnCustomResource(kind, func(c *Context, policy *foreignPolicy) { adaptForeignPolicy(c, kind, policy, selectNamespaces) }))
		}
	}
	addKinds("cilium.io", selectCiliumNamespaces, "ciliumnetworkpolicies", "ciliumclusterwidenetworkpolicies")
	addKinds("crd.projectcalico.org", selectCalicoNamespaces, "networkpolicies", "globalnetworkpolicies")
	addKinds("projectcalico.org", selectCalicoNamespaces, "networkpolicies", "globalnetworkpolicies")
	addKinds("policy.networking.k8s.io", selectAdminNamespaces, "adminnetworkpolicies", "baselineadminnetworkpolicies", "clusternetworkpolicies")
	addKinds("crd.antrea.io", selectAntreaNamespaces, "networkpolicies", "clusternetworkpolicies")
	register(Adapter{Name: "policies of network plug-ins", Rules: []api.Rule{api.RuleNetworkUnprotected}, ReplacedBy: orderedPoliciesGate, Handlers: handlers})
}

func adaptForeignPolicy(c *Context, kind *commit.Kind, policy *foreignPolicy, selectNamespaces func(*foreignPolicySpec) []action.Selector) {
	var selectors []action.Selector
	for _, spec := range append(policy.Specs, policy.Spec) {
		selectors = append(selectors, selectNamespaces(&spec)...)
	}
	switch {
	case len(selectors) == 0:
	case policy.Namespace == "":
		for _, selector := range selectors {
			for _, key := range listForeignSelectorKeys(selector) {
				foreignSelections.Publish(c, key, foreignSelection{kind.String(), selector})
			}
		}
	default:
		excludeNamespace(c, kind.String(), policy.Namespace)
	}
}

// listForeignSelectorKeys returns labels of which every namespace that selector matches has one, or else the empty key.
func listForeignSelectorKeys(selector action.Selector) (keys []string) {
	if len(selector.MatchLabels) > 0 {
		return []string{formatLabel(selector.MatchLabels[0].Key, selector.MatchLabels[0].Value)}
	}
	for _, expression := range selector.MatchExpressions {
		if expression.Operator == action.OperatorIn {
			for _, value := range expression.Values {
				keys = append(keys, formatLabel(expression.Key, value))
			}
			return keys
		}
	}
	return []string{""}
}

func excludeNamespace(c *Context, kind, namespace string) {
	foreignNamespaces.Publish(c, namespace, struct{}{})
	c.AddExampleGap(kind+" are not evaluated, so network-unprotected is not checked in the namespaces that they select", namespace)
}

func selectAdminNamespaces(spec *foreignPolicySpec) []action.Selector {
	switch {
	case len(spec.Ingress) == 0:
		return nil
	case spec.Subject.Namespaces != nil:
		return []action.Selector{convertSelector(spec.Subject.Namespaces)}
	case spec.Subject.Pods != nil:
		return []action.Selector{convertSelector(&spec.Subject.Pods.NamespaceSelector)}
	default:
		return []action.Selector{{}}
	}
}

func selectAntreaNamespaces(spec *foreignPolicySpec) (selectors []action.Selector) {
	for _, rule := range spec.Ingress {
		for _, peer := range slices.Concat(spec.AppliedTo, rule.AppliedTo) {
			selectors = append(selectors, convertSelector(&peer.NamespaceSelector))
		}
	}
	return selectors
}

func selectCiliumNamespaces(spec *foreignPolicySpec) []action.Selector {
	// A policy with a nodeSelector instead of an endpointSelector applies to hosts.
	if spec.EndpointSelector == nil || len(spec.Ingress)+len(spec.IngressDeny) == 0 && !spec.EnableDefaultDeny.Ingress {
		return nil
	}
	endpoints := convertSelector(spec.EndpointSelector)
	for _, label := range endpoints.MatchLabels {
		endpoints.MatchExpressions = append(endpoints.MatchExpressions, action.Expression{Key: label.Key, Operator: action.OperatorIn, Values: []string{label.Value}})
	}
	var namespaces action.Selector
	for _, expression := range endpoints.MatchExpressions {
		key := strings.TrimPrefix(strings.TrimPrefix(expression.Key, "k8s:"), "any:")
		label, isNamespaceLabel := strings.CutPrefix(key, "io.cilium.k8s.namespace.labels.")
		switch {
		case strings.HasPrefix(key, "reserved:") && (expression.Operator == action.OperatorIn || expression.Operator == action.OperatorExists):
			return nil
		case key == "io.kubernetes.pod.namespace":
			expression.Key = corev1.LabelMetadataName
		case isNamespaceLabel:
			expression.Key = label
		default:
			continue
		}
		namespaces.MatchExpressions = append(namespaces.MatchExpressions, expression)
	}
	return []action.Selector{namespaces}
}

func selectCalicoNamespaces(spec *foreignPolicySpec) (selectors []action.Selector) {
	// Without types, a policy applies to ingress unless it has only egress rules.
	if !slices.Contains(spec.Types, "Ingress") && (len(spec.Types) > 0 || len(spec.Ingress) == 0 && len(spec.Egress) > 0) {
		return nil
	}
	byNamespace := widenCalicoSelector(spec.NamespaceSelector, func(key string) string {
		if key == "projectcalico.org/name" {
			return corev1.LabelMetadataName
		}
		return key
	})
	byPod := widenCalicoSelector(spec.Selector, func(key string) string {
		if key == "projectcalico.org/namespace" {
			return corev1.LabelMetadataName
		}
		return ""
	})
	for _, first := range byNamespace {
		for _, second := range byPod {
			selectors = append(selectors, action.Selector{MatchExpressions: slices.Concat(first, second)})
		}
	}
	return selectors
}

// maxCalicoAlternatives bounds the operands of || that are translated.
const maxCalicoAlternatives = 32

var (
	calicoPresence   = regexp.MustCompile(`^(!?)\s*has\(\s*([\w./-]+)\s*\)$`)
	calicoComparison = regexp.MustCompile(`^([\w./-]+)\s*(==|!=|\sin|\snot\s+in)\s*\{?((?:\s*["'][\w.-]*["']\s*,?)+)\}?$`)
	calicoValue      = regexp.MustCompile(`["']([\w.-]*)["']`)
	calicoCall       = regexp.MustCompile(`(has|all|global)\([^()]*\)`)
)

// widenCalicoSelector returns alternatives, each a conjunction, that together match every namespace that expression does.
// translateKey returns the namespace label that a key stands for, or "".
func widenCalicoSelector(expression string, translateKey func(string) string) (alternatives [][]action.Expression) {
	if strings.Contains(calicoCall.ReplaceAllString(expression, ""), "(") || strings.Count(expression, "||") >= maxCalicoAlternatives {
		return [][]action.Expression{nil}
	}
	for alternative := range strings.SplitSeq(expression, "||") {
		// global() selects only what has no namespace.
		if strings.TrimSpace(alternative) == "global()" {
			continue
		}
		var conjunction []action.Expression
		for term := range strings.SplitSeq(alternative, "&&") {
			parsed := parseCalicoTerm(strings.TrimSpace(term))
			parsed.Key = translateKey(parsed.Key)
			if parsed.Key != "" {
				conjunction = append(conjunction, parsed)
			}
		}
		alternatives = append(alternatives, conjunction)
	}
	return alternatives
}

// parseCalicoTerm returns an expression without a key for a term that it does not know.
func parseCalicoTerm(term string) action.Expression {
	if match := calicoPresence.FindStringSubmatch(term); match != nil {
		if match[1] == "!" {
			return action.Expression{Key: match[2], Operator: action.OperatorDoesNotExist}
		}
		return action.Expression{Key: match[2], Operator: action.OperatorExists}
	}
	match := calicoComparison.FindStringSubmatch(term)
	if match == nil {
		return action.Expression{}
	}
	parsed := action.Expression{Key: match[1], Operator: action.OperatorNotIn}
	if operator := strings.TrimSpace(match[2]); operator == "==" || operator == "in" {
		parsed.Operator = action.OperatorIn
	}
	for _, value := range calicoValue.FindAllStringSubmatch(match[3], -1) {
		parsed.Values = append(parsed.Values, value[1])
	}
	return parsed
}

func listAdmittedNamespaces(c *Context, policy *networkingv1.NetworkPolicy) (selectors []action.Selector) {
	for _, rule := range policy.Spec.Ingress {
		switch {
		case len(rule.From) > 0:
		case isVirtualClusterAPIRule(c, policy, &rule):
			c.AddObjectGap(virtualClusterGap)
		default:
			selectors = append(selectors, action.Selector{})
		}
		for _, peer := range rule.From {
			if peer.NamespaceSelector != nil {
				selectors = append(selectors, convertSelector(peer.NamespaceSelector))
			}
			if peer.IPBlock == nil {
				continue
			}
			if block := buildIPSet(parseCIDRs(peer.IPBlock.CIDR), parseCIDRs(peer.IPBlock.Except...)); admitsPodAddresses(c, block) {
				selectors = append(selectors, action.Selector{})
			} else {
				selectors = append(selectors, selectForeignPods(c, policy.Namespace, block.Prefixes())...)
			}
		}
	}
	return selectors
}

// selectForeignPods returns a selector of the result of findForeignPods. Beyond maxPrefixNamespaces, it selects every namespace.
func selectForeignPods(c *Context, namespace string, prefixes []netip.Prefix) []action.Selector {
	switch pods := findForeignPods(c, namespace, prefixes); {
	case pods.tenant == "":
		return nil
	case pods.namespaces == nil:
		return []action.Selector{{}}
	default:
		return []action.Selector{{MatchExpressions: []action.Expression{{Key: corev1.LabelMetadataName, Operator: action.OperatorIn, Values: pods.namespaces}}}}
	}
}
