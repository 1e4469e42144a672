package adapters

import (
	"slices"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/internal/engine/reachability"
)

// Antrea's policies are compiled only as far as their gap needs: each rule may apply to any peer of the pods that it selects.
// They do not isolate.

type antreaPolicy struct {
	Spec struct {
		Tier      string          `json:"tier"`
		AppliedTo []antreaSubject `json:"appliedTo"`
		Ingress   []antreaRule    `json:"ingress"`
		Egress    []antreaRule    `json:"egress"`
	} `json:"spec"`
}

type antreaRule struct {
	Action    string          `json:"action"`
	AppliedTo []antreaSubject `json:"appliedTo"`
}

type antreaSubject struct {
	NamespaceSelector *metav1.LabelSelector `json:"namespaceSelector"`
	PodSelector       *metav1.LabelSelector `json:"podSelector"`
	NodeSelector      *metav1.LabelSelector `json:"nodeSelector"`
}

func init() {
	const group = "crd.antrea.io"
	register(newDialect("Antrea's policies", onPolicy(group, "networkpolicies", compileAntreaPolicy), onPolicy(group, "clusternetworkpolicies", compileAntreaPolicy)))
}

func compileAntreaPolicy(c *Context, policy *antreaPolicy) (policies []reachability.Policy) {
	position := adminTier
	if policy.Spec.Tier == "baseline" {
		position = baselineTier
	}
	for direction, rules := range [...][]antreaRule{reachability.Ingress: policy.Spec.Ingress, reachability.Egress: policy.Spec.Egress} {
		for _, rule := range rules {
			compiled := reachability.Rule{Verdict: reachability.Deny, Match: reachability.Unknown}
			// A rule that passes can only lead to an allow rule of a NetworkPolicy, which is evaluated.
			if rule.Action == "Allow" {
				compiled.Verdict = reachability.Allow
			} else if rule.Action == "Pass" {
				continue
			}
			policies = append(policies, reachability.Policy{
				Position: position, Direction: reachability.Direction(direction), Rules: []reachability.Rule{compiled},
				Subject: matchAny(c, slices.Concat(policy.Spec.AppliedTo, rule.AppliedTo), func(subject antreaSubject) reachability.Match { return subject.matchPods(c) }),
			})
		}
	}
	return policies
}

func (s antreaSubject) matchPods(c *Context) reachability.Match {
	if s.NodeSelector != nil {
		return reachability.Match{}
	}
	return matchSelector(c, reachability.SubjectNamespace, s.NamespaceSelector).And(c, matchSelector(c, reachability.SubjectPod, s.PodSelector))
}
