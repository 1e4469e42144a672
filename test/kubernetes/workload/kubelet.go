//go:build kubernetes

// Package workload stands in for the kubelets and the tenants of a control plane.
package workload

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/equality"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/informers"
	"k8s.io/client-go/kubernetes"
	corelisters "k8s.io/client-go/listers/core/v1"
	"k8s.io/client-go/tools/cache"
	"k8s.io/client-go/util/workqueue"
)

const (
	// LifetimeAnnotation holds the duration after which a running pod succeeds. Without it a pod runs until deleted.
	LifetimeAnnotation = "test.plimsoll.io/lifetime"
	kubeletWorkerCount = 8
	retryDelay         = 100 * time.Millisecond
)

// Kubelets writes the pod statuses of all nodes. It admits a pod, or grants a resize, unless the CPU request alone
// exceeds the node's allocatable CPU.
type Kubelets struct {
	// Pods is a cache of all pods.
	Pods   corelisters.PodLister
	nodes  corelisters.NodeLister
	client kubernetes.Interface
	queue  workqueue.TypedDelayingInterface[cache.ObjectName]
	// startTimes maps the UID of a pod to the time of its admission. status.startTime has only whole seconds.
	startTimes sync.Map
}

// StartKubelets runs the kubelets until the end of the test.
func StartKubelets(t testing.TB, client kubernetes.Interface) *Kubelets {
	factory := informers.NewSharedInformerFactory(client, 0)
	k := &Kubelets{
		Pods:   factory.Core().V1().Pods().Lister(),
		nodes:  factory.Core().V1().Nodes().Lister(),
		client: client,
		queue:  workqueue.NewTypedDelayingQueue[cache.ObjectName](),
	}
	enqueuePod := func(pod any) { k.queue.Add(cache.MetaObjectToName(pod.(*corev1.Pod))) }
	_, err := factory.Core().V1().Pods().Informer().AddEventHandler(cache.ResourceEventHandlerFuncs{
		AddFunc:    enqueuePod,
		UpdateFunc: func(_, pod any) { enqueuePod(pod) },
	})
	require.NoError(t, err)
	factory.Start(t.Context().Done())
	var workers sync.WaitGroup
	for range kubeletWorkerCount {
		workers.Go(func() { k.processQueue(t.Context()) })
	}
	t.Cleanup(func() {
		k.queue.ShutDown()
		workers.Wait()
	})
	return k
}

func (k *Kubelets) processQueue(ctx context.Context) {
	for key, isShutDown := k.queue.Get(); !isShutDown; key, isShutDown = k.queue.Get() {
		if pod, err := k.Pods.Pods(key.Namespace).Get(key.Name); err == nil && pod.Spec.NodeName != "" {
			// After a conflict, the cache delivers the newer pod.
			if err := k.syncPod(ctx, pod.DeepCopy()); err != nil && !apierrors.IsConflict(err) {
				k.queue.AddAfter(key, retryDelay)
			}
		}
		k.queue.Done(key)
	}
}

func (k *Kubelets) syncPod(ctx context.Context, pod *corev1.Pod) error {
	pods := k.client.CoreV1().Pods(pod.Namespace)
	if IsFinished(pod) {
		// A finished pod of Churn is deleted here too, which saves a second controller.
		if pod.DeletionTimestamp == nil && pod.Labels[churnLabel] == "" {
			return nil
		}
		return pods.Delete(ctx, pod.Name, *metav1.NewDeleteOptions(0))
	}
	previous := pod.Status.DeepCopy()
	if pod.DeletionTimestamp != nil || k.hasExpired(pod) {
		pod.Status.Phase = corev1.PodSucceeded
	} else if err := k.grantRequests(pod); err != nil {
		return err
	}
	if equality.Semantic.DeepEqual(previous, &pod.Status) {
		return nil
	}
	_, err := pods.UpdateStatus(ctx, pod, metav1.UpdateOptions{FieldManager: "kubelet"})
	return err
}

// hasExpired reports whether the lifetime of pod is over. Otherwise it schedules a sync for that time.
func (k *Kubelets) hasExpired(pod *corev1.Pod) bool {
	lifetime, err := time.ParseDuration(pod.Annotations[LifetimeAnnotation])
	if err != nil {
		return false
	}
	startTime, _ := k.startTimes.LoadOrStore(pod.UID, time.Now())
	remaining := lifetime - time.Since(startTime.(time.Time))
	if remaining > 0 {
		k.queue.AddAfter(cache.MetaObjectToName(pod), remaining)
	}
	return remaining <= 0
}

func (k *Kubelets) grantRequests(pod *corev1.Pod) error {
	node, err := k.nodes.Get(pod.Spec.NodeName)
	if err != nil {
		return err
	}
	container := pod.Spec.Containers[0]
	switch {
	case container.Resources.Requests.Cpu().Cmp(*node.Status.Allocatable.Cpu()) <= 0:
		pod.Status.Phase = corev1.PodRunning
		pod.Status.ContainerStatuses = []corev1.ContainerStatus{{
			Name:               container.Name,
			AllocatedResources: container.Resources.Requests,
			Resources:          &corev1.ResourceRequirements{Requests: container.Resources.Requests},
		}}
	case pod.Status.Phase == corev1.PodRunning:
		pod.Status.Conditions = []corev1.PodCondition{{Type: corev1.PodResizePending, Status: corev1.ConditionTrue, Reason: corev1.PodReasonInfeasible}}
	default:
		pod.Status.Phase, pod.Status.Reason = corev1.PodFailed, "OutOfcpu"
	}
	return nil
}

// IsFinished reports whether pod is in a terminal phase.
func IsFinished(pod *corev1.Pod) bool {
	return pod.Status.Phase == corev1.PodSucceeded || pod.Status.Phase == corev1.PodFailed
}
