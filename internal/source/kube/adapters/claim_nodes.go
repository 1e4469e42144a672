package adapters

import (
	"slices"

	corev1 "k8s.io/api/core/v1"
	resourcev1 "k8s.io/api/resource/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	corev1helpers "k8s.io/component-helpers/scheduling/corev1"

	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

var (
	// claimNodeSelectors maps the UID of an allocated claim to the nodes that can reach its devices, unless all can.
	claimNodeSelectors = NewIndex[*corev1.NodeSelector]("claim node selectors")
	// nodeLabelSets maps each Node to its labels.
	nodeLabelSets = NewIndex[map[string]string]("node label sets")
)

func init() {
	register(Adapter{Name: "the nodes of device claims", Gate: feature.IdentityHolds, Handlers: []Handler{
		OnObject(commit.ResourceClaims, func(c *Context, claim *resourcev1.ResourceClaim) {
			if allocation := claim.Status.Allocation; allocation != nil && allocation.NodeSelector != nil {
				claimNodeSelectors.Publish(c, string(claim.UID), allocation.NodeSelector)
			}
		}),
		OnObject(commit.Nodes, func(c *Context, node *corev1.Node) { nodeLabelSets.Publish(c, node.Name, node.Labels) }),
	}})
}

// isAllocatedElsewhere reports whether the node of pod cannot reach the devices of the claim with claimUID.
func isAllocatedElsewhere(c *Context, pod *corev1.Pod, claimUID string) bool {
	selector, found := claimNodeSelectors.Get(c, claimUID)
	if !found {
		return false
	}
	node := &corev1.Node{ObjectMeta: metav1.ObjectMeta{Name: pod.Spec.NodeName}}
	if slices.ContainsFunc(selector.NodeSelectorTerms, func(term corev1.NodeSelectorTerm) bool { return len(term.MatchExpressions) > 0 }) {
		// The labels of a node can change under a pod that has its devices.
		if isAdmitted(pod) && !isWaitingForClaims(pod) {
			return false
		}
		if node.Labels, found = nodeLabelSets.Get(c, node.Name); !found {
			return false
		}
	}
	isMatch, err := corev1helpers.MatchNodeSelectorTerms(node, selector)
	if err != nil {
		c.AddObjectGap("unallocated-claim does not check the node of a pod whose claim has an invalid nodeSelector")
	}
	return !isMatch && err == nil
}
