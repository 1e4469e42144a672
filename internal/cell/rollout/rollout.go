// Package rollout replaces the outdated pods of a cell's StatefulSet, one at a time, and restarts its nodes for new keys.
package rollout

import (
	"context"
	"fmt"
	"slices"
	"time"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	policyv1 "k8s.io/api/policy/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	appsclient "k8s.io/client-go/kubernetes/typed/apps/v1"
	coreclient "k8s.io/client-go/kubernetes/typed/core/v1"
)

const pollInterval = 500 * time.Millisecond

// Rollout updates one StatefulSet whose update strategy is OnDelete.
type Rollout struct {
	StatefulSets appsclient.StatefulSetInterface
	Pods         coreclient.PodInterface
	Name         string
	// MinReadyDuration is how long all pods must have been ready before a ready one is evicted.
	MinReadyDuration time.Duration
	// ReportProgress is called with each eviction, and with each new reason for waiting.
	ReportProgress func(string)

	// allReadySince is zero unless all pods were ready at the last poll.
	allReadySince time.Time
}

// Run returns nil once every pod has the StatefulSet's update revision and is ready. It stores nothing, so a later run
// continues an interrupted one.
func (r *Rollout) Run(ctx context.Context) error {
	var lastProgress string
	for {
		progress, isComplete, err := r.runStep(ctx)
		switch {
		case isComplete:
			return nil
		case apierrors.IsForbidden(err), apierrors.IsUnauthorized(err), isPermanent(err):
			return err
		case err != nil:
			r.allReadySince, progress = time.Time{}, err.Error()
		}
		if progress != lastProgress && ctx.Err() == nil {
			lastProgress = progress
			r.ReportProgress(progress)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("the rollout of %s is incomplete (%w): %s", r.Name, context.Cause(ctx), lastProgress)
		case <-time.After(pollInterval):
		}
	}
}

// permanentError is an error that a retry cannot clear.
type permanentError struct{ error }

func isPermanent(err error) bool {
	_, isMatch := err.(permanentError) //nolint:errorlint // It is never wrapped.
	return isMatch
}

// runStep evicts at most one pod.
func (r *Rollout) runStep(ctx context.Context) (progress string, isComplete bool, err error) {
	set, err := r.StatefulSets.Get(ctx, r.Name, metav1.GetOptions{})
	switch {
	case apierrors.IsNotFound(err):
		return "", false, permanentError{err}
	case err != nil:
		return "", false, fmt.Errorf("read StatefulSet %s: %w", r.Name, err)
	case set.Spec.UpdateStrategy.Type != appsv1.OnDeleteStatefulSetStrategyType:
		return "", false, permanentError{fmt.Errorf("StatefulSet %s has the update strategy %s, expected OnDelete", r.Name, set.Spec.UpdateStrategy.Type)}
	case set.Status.ObservedGeneration < set.Generation:
		return "waiting for the StatefulSet controller", false, nil
	}
	// One list is a consistent view of all pods.
	list, err := r.Pods.List(ctx, metav1.ListOptions{LabelSelector: metav1.FormatLabelSelector(set.Spec.Selector)})
	if err != nil {
		return "", false, fmt.Errorf("list the pods of %s: %w", r.Name, err)
	}
	outdated, unavailableName := classifyPods(set, list.Items)
	if unavailableName != "" {
		r.allReadySince = time.Time{}
	} else if r.allReadySince.IsZero() {
		r.allReadySince = time.Now()
	}
	switch {
	case outdated != nil && !isReady(outdated):
		// It may have a revision that never becomes ready. The disruption budget refuses unless the other pods are ready.
	case unavailableName != "":
		return "waiting until pod " + unavailableName + " is ready", false, nil
	case outdated == nil:
		return "", true, nil
	case time.Since(r.allReadySince) < r.MinReadyDuration:
		return fmt.Sprintf("waiting until all pods have been ready for %s", r.MinReadyDuration), false, nil
	}
	err = r.Pods.EvictV1(ctx, &policyv1.Eviction{
		ObjectMeta:    metav1.ObjectMeta{Namespace: outdated.Namespace, Name: outdated.Name},
		DeleteOptions: &metav1.DeleteOptions{Preconditions: metav1.NewUIDPreconditions(string(outdated.UID))},
	})
	if err != nil {
		return "", false, fmt.Errorf("evict pod %s: %w", outdated.Name, err)
	}
	r.allReadySince = time.Time{}
	return "evicted pod " + outdated.Name, false, nil
}

// classifyPods returns the next pod to replace, which is an unready one if possible, and the name of a pod that is
// missing, terminating or not ready.
func classifyPods(set *appsv1.StatefulSet, pods []corev1.Pod) (outdated *corev1.Pod, unavailableName string) {
	for ordinal := range *set.Spec.Replicas {
		name := fmt.Sprintf("%s-%d", set.Name, ordinal)
		index := slices.IndexFunc(pods, func(pod corev1.Pod) bool { return pod.Name == name })
		if index < 0 || pods[index].DeletionTimestamp != nil {
			unavailableName = name
			continue
		}
		pod := &pods[index]
		if !isReady(pod) {
			unavailableName = name
		}
		if pod.Labels[appsv1.StatefulSetRevisionLabel] != set.Status.UpdateRevision && (outdated == nil || isReady(outdated)) {
			outdated = pod
		}
	}
	return outdated, unavailableName
}

func isReady(pod *corev1.Pod) bool {
	return slices.ContainsFunc(pod.Status.Conditions, func(condition corev1.PodCondition) bool {
		return condition.Type == corev1.PodReady && condition.Status == corev1.ConditionTrue
	})
}
