package adapters

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/sets"
	resourcehelper "k8s.io/component-helpers/resource"
	"k8s.io/utils/ptr"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// rejectionPrefix precedes the resource in the status.reason of a pod that its kubelet had no room for.
const rejectionPrefix = "OutOf"

const resizeSubresource = "resize"

const kubeletManager = "kubelet"

// The keys in managedFields of whoever has added the condition PodScheduled, and of whoever has set status.startTime.
const (
	scheduledConditionField = `"k:{\"type\":\"PodScheduled\"}":{".":{}`
	startTimeField          = `"f:startTime":{}`
)

// resizableResources are the only requests that come from a pod's status.
var resizableResources = []corev1.ResourceName{corev1.ResourceCPU, corev1.ResourceMemory}

// unadmittedPods has the UID of each pod that was created with its node and that the kubelet has not admitted.
var unadmittedPods = newTransientTextIndex("unadmitted pods")

func init() { register(Adapter{Name: "pods", Handlers: []Handler{OnObject(commit.Pods, adaptPod)}}) }

func adaptPod(c *Context, pod *corev1.Pod) {
	if name, isRejected := strings.CutPrefix(pod.Status.Reason, rejectionPrefix); isRejected && name != "" && pod.Status.Phase == corev1.PodFailed && !BypassedScheduler(pod) {
		rejection := &action.Reject{Pod: string(pod.UID), Namespace: pod.Namespace, Name: pod.Name, Node: pod.Spec.NodeName, Resource: ShortenName(name)}
		c.EmitAtRemoval(action.Key{Kind: action.KindBind, Name: rejection.Pod}, rejection)
	}
	if !isCharged(pod) {
		adaptUnchargedPod(c, pod)
		return
	}
	requests, isWhollyGranted := computeGrantedRequests(pod)
	bind := newBind(pod)
	bind.UnchargedRequests = removeUnchargedRequests(c, pod, requests)
	requests[corev1.ResourcePods] = *resource.NewQuantity(1, resource.DecimalSI)
	bind.Requests, bind.Claims, bind.Ingress = convertResources(requests), listClaims(c, pod), getIngress(c, pod)
	// A snapshot cannot tell which pod exceeded a node, so it blames the kubelet only where no scheduler decided.
	bind.Admitted = isAdmitted(pod) && (mayBeResized(pod) || BypassedScheduler(pod)) ||
		c.Options.FeatureVersion.Has(feature.UnexplainedNodes) && (hasUnexplainedNode(pod) || hasKubeletsScheduledCondition(pod))
	bind.Ungranted = pod.Generation > 1 && !isWhollyGranted && !isSpecGranted(pod)
	bind.Unreported = keepsCharges(c) && isResizePending(pod) && omitsGrant(pod)
	change := bindChange{bind: bind, isAdmitted: isAdmitted(pod), isWaiting: isWaitingForClaims(pod), isRunning: pod.Status.Phase == corev1.PodRunning}
	c.Contribute(Contribution{Body: bind, Restate: change.restateBind})
}

// removeUnchargedRequests leaves in requests what the node of pod is charged. It returns the rest, except what a claim serves, which
// a fleet limit would count twice.
func removeUnchargedRequests(c *Context, pod *corev1.Pod, requests corev1.ResourceList) action.Amounts {
	uncharged := corev1.ResourceList{}
	for name, amount := range requests {
		if isServedByClaim(c, pod, name) {
			c.AddExampleGap(getOmittedRequestGap(c), string(name))
			delete(requests, name)
		} else if !isChargedToNode(c, name) {
			uncharged[name] = amount
			delete(requests, name)
		}
	}
	if len(uncharged) == 0 || !c.Options.FeatureVersion.Has(feature.UnchargedRequests) {
		return nil
	}
	return convertResources(uncharged)
}

// newBind returns the placement and the host access of pod, without any charge or ingress.
func newBind(pod *corev1.Pod) *action.Bind {
	bind := &action.Bind{
		Pod: string(pod.UID), Namespace: pod.Namespace, Name: pod.Name, Node: pod.Spec.NodeName,
		Ingress: action.IngressClosed, HostAccess: listHostAccess(pod), Infrastructure: isNodeAgent(pod) || isKAIReservation(pod),
	}
	if len(bind.HostAccess) > 0 {
		bind.Workload = getWorkload(pod)
	}
	return bind
}

// adaptUnchargedPod binds a pod that went from unadmitted to finished in one commit, if it ran. The unbind needs a later
// action, because a transaction is evaluated at its end, and that action must not be another tenant's.
func adaptUnchargedPod(c *Context, pod *corev1.Pod) {
	switch {
	case pod.Spec.NodeName == "":
	case !isFinished(pod):
		unadmittedPods.Publish(c, string(pod.UID), "")
		emitTentativeBind(c, pod)
	case hasRun(pod):
		if _, wasUnadmitted := unadmittedPods.Get(c, string(pod.UID)); wasUnadmitted {
			bind, keepsHolders := newBind(pod), keepsCharges(c)
			c.Contribute(Contribution{Body: bind, Restate: func(Contribution, bool) action.Body {
				if !keepsHolders {
					return bind
				}
				// If a client has erased its admission, the ledger has kept its holders, which only an unbind ends.
				return &action.Transaction{Changes: []action.Body{&action.Unbind{Pod: bind.Pod}, bind}}
			}})
		}
	}
}

// hasRun reports whether a finished pod ever started. The kubelet also reports a container that never did as terminated.
func hasRun(pod *corev1.Pod) bool {
	hasStartTime := func(state corev1.ContainerState) bool {
		return state.Terminated != nil && !state.Terminated.StartedAt.IsZero()
	}
	return pod.Status.Phase == corev1.PodSucceeded ||
		slices.ContainsFunc(slices.Concat(pod.Status.InitContainerStatuses, pod.Status.ContainerStatuses), func(status corev1.ContainerStatus) bool {
			return hasStartTime(status.State) || hasStartTime(status.LastTerminationState)
		})
}

// mayBeResized reports whether an update of the spec of pod may have been a resize. Without managedFields, any may.
func mayBeResized(pod *corev1.Pod) bool {
	return pod.Generation > 1 && (hasResizeManager(pod) || !wasCreatedUnbound(pod))
}

func hasResizeManager(pod *corev1.Pod) bool {
	return slices.ContainsFunc(pod.ManagedFields, func(entry metav1.ManagedFieldsEntry) bool { return entry.Subresource == resizeSubresource })
}

// isSpecGranted reports whether the kubelet has seen the newest spec and holds back nothing of it. It grants a resize as a
// whole, also to containers that do not exist yet. It drops the condition of a deleted pod without granting anything.
func isSpecGranted(pod *corev1.Pod) bool {
	return pod.Status.ObservedGeneration >= pod.Generation && pod.DeletionTimestamp == nil && !isResizePending(pod)
}

func isResizePending(pod *corev1.Pod) bool {
	return slices.ContainsFunc(pod.Status.Conditions, func(condition corev1.PodCondition) bool { return condition.Type == corev1.PodResizePending })
}

// bindChange is what decides how a change of a pod's bind is sent.
type bindChange struct {
	bind                  *action.Bind
	isAdmitted, isWaiting bool
	// isRunning says that containers have started, so the pod cannot get another claim.
	isRunning bool
}

func (b bindChange) restateBind(contribution Contribution, isOwnCommit bool) action.Body {
	restated := *b.bind
	// Once the kubelet has the pod, it decides whatever rises.
	restated.Admitted = b.isAdmitted
	previous, wasBound := contribution.Body.(*action.Bind)
	if !wasBound || previous.Tentative {
		return &restated
	}
	// If the former requests were those of the spec, this status is the first to show what is not granted.
	restated.Unreported = restated.Unreported && (previous.Unreported || !previous.Ungranted)
	if !isOwnCommit {
		restated.Existing = true
		// The pod goes on using a claim that is released or deleted.
		switch previousClaims := sets.New(previous.Claims...); {
		case b.isWaiting:
			restated.Claims = sets.List(previousClaims.Insert(b.bind.Claims...))
		// A new claim must be sent now: the mapper stores b.bind, so no later commit differs in it.
		case b.isRunning || previousClaims.HasAll(b.bind.Claims...):
			restated.Claims = previous.Claims
		}
	}
	compared := restated
	compared.Admitted, compared.Unreported = previous.Admitted, previous.Unreported && b.bind.Unreported
	compared.Existing = false
	if action.AreBodiesEqual(&compared, previous) {
		return nil
	}
	return &restated
}

// BypassedScheduler reports whether pod was created with spec.nodeName. The binding subresource leaves no entry in
// managedFields, so a manager of that field is the pod's creator.
func BypassedScheduler(pod *corev1.Pod) bool { return findSpecManager(pod, "nodeName") != "" }

// hasBinding reports whether the binding subresource set the spec.nodeName of pod. That adds the condition PodScheduled, whose
// status does not matter: a scheduler that got no response sets it to False. Any writer of the status can erase it, so
// managedFields are evidence too, unless they were cleared.
func hasBinding(pod *corev1.Pod) bool { return hasScheduledCondition(pod) || wasCreatedUnbound(pod) }

func hasScheduledCondition(pod *corev1.Pod) bool {
	return slices.ContainsFunc(pod.Status.Conditions, func(condition corev1.PodCondition) bool { return condition.Type == corev1.PodScheduled })
}

// hasKubeletsScheduledCondition reports whether the kubelet has added the condition PodScheduled of pod, which a binding would
// have done before. A manager with another name can also be the scheduler's, as in a single binary.
func hasKubeletsScheduledCondition(pod *corev1.Pod) bool {
	return slices.ContainsFunc(pod.ManagedFields, func(entry metav1.ManagedFieldsEntry) bool {
		return entry.Manager == kubeletManager && entry.Subresource == statusSubresource && entry.FieldsV1 != nil &&
			bytes.Contains(entry.FieldsV1.GetRawBytes(), []byte(scheduledConditionField)) && bytes.Contains(entry.FieldsV1.GetRawBytes(), []byte(startTimeField))
	}) && wasCreatedUnbound(pod)
}

func wasCreatedUnbound(pod *corev1.Pod) bool {
	return findSpecManager(pod, "containers") != "" && !BypassedScheduler(pod)
}

// isNodeAgent reports whether pod is a DaemonSet's or a kubelet's own, which run on every node.
func isNodeAgent(pod *corev1.Pod) bool {
	_, isMirror := pod.Annotations[corev1.MirrorPodAnnotationKey]
	owner := metav1.GetControllerOfNoCopy(pod)
	return isMirror || owner != nil && owner.Kind == "DaemonSet"
}

// computePodRequests returns the total requests of pod, with the kubelet's grant wherever it has reported one.
func computePodRequests(pod *corev1.Pod) corev1.ResourceList {
	requests, _ := computeGrantedRequests(pod)
	return requests
}

// mayRequest reports whether computePodRequests can have name, which is not resizable. It allocates nothing.
func mayRequest(pod *corev1.Pod, name corev1.ResourceName) bool {
	hasRequest := func(container corev1.Container) bool {
		_, found := container.Resources.Requests[name]
		return found
	}
	_, hasOverhead := pod.Spec.Overhead[name]
	return hasOverhead || pod.Spec.Resources != nil || slices.ContainsFunc(pod.Spec.Containers, hasRequest) || slices.ContainsFunc(pod.Spec.InitContainers, hasRequest)
}

// computeGrantedRequests is computePodRequests, and also reports whether every container that can be resized has a grant.
// PodResourcesOptions.UseStatusResources does not fit: it also counts a deferred resize.
func computeGrantedRequests(pod *corev1.Pod) (requests corev1.ResourceList, isWhollyGranted bool) {
	requests = resourcehelper.PodRequests(copyForSumming(pod), resourcehelper.PodResourcesOptions{})
	var allocated, actuated corev1.ResourceList
	if resourcehelper.IsPodLevelRequestsSet(pod) && len(pod.Status.AllocatedResources) > 0 {
		allocated, isWhollyGranted = addOmittedRequests(pod, pod.Status.AllocatedResources, requests)
		actuated = ptr.Deref(pod.Status.Resources, corev1.ResourceRequirements{}).Requests
	} else {
		allocated, isWhollyGranted = sumGrants(pod, false)
		actuated, _ = sumGrants(pod, true)
	}
	// The scheduler charges a decrease until it is actuated.
	for _, name := range resizableResources {
		requests[name] = allocated[name]
		if amount := actuated[name]; amount.Cmp(allocated[name]) > 0 {
			requests[name] = amount
		}
	}
	maps.DeleteFunc(requests, func(_ corev1.ResourceName, amount resource.Quantity) bool { return amount.IsZero() })
	return requests, isWhollyGranted
}

// sumGrants returns the total of what the kubelet has allocated to the containers of pod. If prefersActuated is set, the
// requests that a container reports to be running with replace its allocation.
func sumGrants(pod *corev1.Pod, prefersActuated bool) (requests corev1.ResourceList, isWhollyGranted bool) {
	isWhollyGranted = !resourcehelper.IsPodLevelRequestsSet(pod)
	applyGrants := func(containers []corev1.Container, statuses []corev1.ContainerStatus) []corev1.Container {
		containers = slices.Clone(containers)
		for index := range containers {
			container, status := &containers[index], &corev1.ContainerStatus{}
			if position := slices.IndexFunc(statuses, func(status corev1.ContainerStatus) bool { return status.Name == container.Name }); position >= 0 {
				status = &statuses[position]
			}
			grant, isGranted := findGrant(container, status, isResizePending(pod))
			grant, isComplete := addOmittedRequests(pod, grant, container.Resources.Requests)
			if prefersActuated && status.Resources != nil && len(status.Resources.Requests) > 0 {
				grant = status.Resources.Requests
			}
			container.Resources.Requests = grant
			isWhollyGranted = isWhollyGranted && isGranted && isComplete
		}
		return containers
	}
	granted := *copyForSumming(pod)
	granted.Spec.Containers = applyGrants(pod.Spec.Containers, pod.Status.ContainerStatuses)
	granted.Spec.InitContainers = applyGrants(pod.Spec.InitContainers, pod.Status.InitContainerStatuses)
	return resourcehelper.PodRequests(&granted, resourcehelper.PodResourcesOptions{}), isWhollyGranted
}

// addOmittedRequests returns grant with each resizable request of specified that it omits, and reports whether it added none.
// A resize cannot remove a request, so an omission is a grant of 0 only while a resize that may add the request is pending.
func addOmittedRequests(pod *corev1.Pod, grant, specified corev1.ResourceList) (requests corev1.ResourceList, isComplete bool) {
	requests = grant
	for _, name := range resizableResources {
		amount := specified[name]
		if _, isReported := grant[name]; !isReported && !amount.IsZero() && !isResizePending(pod) {
			extended := corev1.ResourceList{name: amount}
			maps.Copy(extended, requests)
			requests = extended
		}
	}
	return requests, len(requests) == len(grant)
}

// copyForSumming returns a copy of pod for one call of resourcehelper, which adds the overhead to a pod-level quantity in
// place if that quantity is held as a decimal, as 1.2Gi is. It returns pod itself if that has no such quantity.
func copyForSumming(pod *corev1.Pod) *corev1.Pod {
	if pod.Spec.Resources == nil {
		return pod
	}
	copied := *pod
	copied.Spec.Resources = pod.Spec.Resources.DeepCopy()
	return &copied
}

// findGrant returns the requests that the kubelet has granted to container, or those of its spec if status reports none.
func findGrant(container *corev1.Container, status *corev1.ContainerStatus, isResizePending bool) (requests corev1.ResourceList, isGranted bool) {
	switch {
	case status.Resources != nil && len(status.AllocatedResources) > 0:
		return status.AllocatedResources, true
	// Empty requests are a grant only if a resize that may add the container's first request is pending.
	case status.Resources != nil && (len(status.Resources.Requests) > 0 || isResizePending):
		return status.Resources.Requests, true
	case len(status.AllocatedResources) == 0:
		return container.Resources.Requests, len(container.Resources.Requests) == 0 || status.State.Terminated != nil
	default:
		// The container does not exist, so the scheduler charges its spec, and a decrease frees capacity at once.
		requests = maps.Clone(status.AllocatedResources)
		for name, granted := range requests {
			if specified := container.Resources.Requests[name]; specified.Cmp(granted) < 0 {
				requests[name] = specified
			}
		}
		return requests, true
	}
}
