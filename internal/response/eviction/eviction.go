// Package eviction carries out a plan on a Kubernetes cluster, with the operator's credentials.
package eviction

import (
	"context"
	"errors"
	"fmt"

	corev1 "k8s.io/api/core/v1"
	policyv1 "k8s.io/api/policy/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/kubernetes/scheme"
	coreclient "k8s.io/client-go/kubernetes/typed/core/v1"

	"github.com/to-harbor/plimsoll/internal/response"
)

const fieldManager = "plimsoll-remediate"

// Executor applies plans to one cluster.
type Executor struct {
	Client coreclient.CoreV1Interface
	// Identity is the one that the cell has for the cluster of the plan.
	Identity string
	// ReportChange is called after each change, with text such as "Cordoned node7".
	ReportChange func(string)
}

// Check changes nothing. It returns an error if the cluster is another one, the plan is stale, or the API server refuses
// a dry run of a step.
func (e *Executor) Check(ctx context.Context, plan *response.Plan) error {
	if err := e.checkIdentity(ctx, plan.Cluster); err != nil {
		return err
	}
	for _, condition := range plan.Conditions {
		if condition.Uncertainty != nil {
			return fmt.Errorf("the condition %q is uncertain, so its pods may be innocent", condition.Before)
		}
	}
	if len(plan.NewAlerts) > 0 {
		return fmt.Errorf("the evictions would raise the alert %q", plan.NewAlerts[0])
	}
	for _, planned := range plan.Evictions {
		pod, err := e.getPod(ctx, planned)
		if err != nil {
			return err
		}
		if _, isMirror := pod.Annotations[corev1.MirrorPodAnnotationKey]; isMirror {
			return fmt.Errorf("pod %s/%s is a static pod, which an eviction does not stop", pod.Namespace, pod.Name)
		}
	}
	for _, kept := range plan.Kept {
		pod, err := e.getPod(ctx, kept)
		if err != nil {
			return err
		}
		if pod.DeletionTimestamp != nil {
			return fmt.Errorf("the plan is stale: pod %s/%s is terminating, so fewer evictions may be enough once it has ended", pod.Namespace, pod.Name)
		}
	}
	return e.runSteps(ctx, plan, []string{metav1.DryRunAll}, func(string) {})
}

// Apply cordons the nodes of a plan that has passed Check, and then evicts its pods. It stops at the first error.
func (e *Executor) Apply(ctx context.Context, plan *response.Plan) error {
	return e.runSteps(ctx, plan, nil, e.ReportChange)
}

func (e *Executor) checkIdentity(ctx context.Context, cluster string) error {
	if e.Identity == "" {
		return fmt.Errorf("the cell reports no identity for cluster %s, so the kubeconfig cannot be matched with it", cluster)
	}
	namespace, err := e.Client.Namespaces().Get(ctx, metav1.NamespaceSystem, metav1.GetOptions{})
	if err != nil {
		return fmt.Errorf("read the namespace %s: %w", metav1.NamespaceSystem, err)
	}
	if string(namespace.UID) != e.Identity {
		return fmt.Errorf("the kubeconfig is not that of cluster %s: its namespace %s has the UID %s, expected %s; pass --kubeconfig or --context",
			cluster, metav1.NamespaceSystem, namespace.UID, e.Identity)
	}
	return nil
}

// getPod returns an error unless the pod is as the ledger has it.
func (e *Executor) getPod(ctx context.Context, planned response.Pod) (*corev1.Pod, error) {
	pod, err := e.Client.Pods(planned.Namespace).Get(ctx, planned.Name, metav1.GetOptions{})
	var difference string
	switch {
	case apierrors.IsNotFound(err):
		difference = "no longer exists"
	case err != nil:
		return nil, fmt.Errorf("read pod %s/%s: %w", planned.Namespace, planned.Name, err)
	case string(pod.UID) != planned.UID:
		difference = fmt.Sprintf("has the UID %s, expected %s", pod.UID, planned.UID)
	case !planned.MayHaveFinished && (pod.Status.Phase == corev1.PodSucceeded || pod.Status.Phase == corev1.PodFailed):
		difference = "has finished"
	default:
		return pod, nil
	}
	return nil, fmt.Errorf("the plan is stale: pod %s/%s %s", planned.Namespace, planned.Name, difference)
}

func (e *Executor) runSteps(ctx context.Context, plan *response.Plan, dryRun []string, reportChange func(string)) error {
	for _, node := range plan.Cordons {
		options := metav1.PatchOptions{DryRun: dryRun, FieldManager: fieldManager}
		if _, err := e.Client.Nodes().Patch(ctx, node, types.MergePatchType, []byte(`{"spec":{"unschedulable":true}}`), options); err != nil {
			return fmt.Errorf("cordon node %s: %w", node, err)
		}
		reportChange("Cordoned " + node)
	}
	for _, pod := range plan.Evictions {
		// Admission webhooks learn of a dry run only from the query, which EvictV1 cannot set.
		err := e.Client.RESTClient().Post().Namespace(pod.Namespace).Resource("pods").Name(pod.Name).SubResource("eviction").
			VersionedParams(&metav1.CreateOptions{DryRun: dryRun}, scheme.ParameterCodec).Body(&policyv1.Eviction{
			ObjectMeta:    metav1.ObjectMeta{Namespace: pod.Namespace, Name: pod.Name},
			DeleteOptions: &metav1.DeleteOptions{DryRun: dryRun, Preconditions: metav1.NewUIDPreconditions(pod.UID)},
		}).Do(ctx).Error()
		if err != nil {
			return fmt.Errorf("evict pod %s/%s: %w%s", pod.Namespace, pod.Name, err, describeCauses(err))
		}
		reportChange("Evicted " + pod.Namespace + "/" + pod.Name)
	}
	return nil
}

// describeCauses returns the details of a refusal, which name a disruption budget.
func describeCauses(err error) (text string) {
	if refusal, isStatus := errors.AsType[*apierrors.StatusError](err); isStatus && refusal.ErrStatus.Details != nil {
		for _, cause := range refusal.ErrStatus.Details.Causes {
			text += " (" + cause.Message + ")"
		}
	}
	return text
}
