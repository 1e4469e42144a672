//go:build kubernetes

package workload

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/util/wait"
)

const (
	churnLabel = "test.plimsoll.io/churn"
	// pendingPodCount is the number of unscheduled pods that Churn maintains, so that freed capacity is used at once.
	pendingPodCount = 12
	createInterval  = 5 * time.Millisecond
)

// Churn creates short-lived pods as fast as the scheduler finds capacity for them.
type Churn struct {
	// CreatedCount is the number of pods created so far.
	CreatedCount atomic.Int64
	cancel       context.CancelFunc
	creator      sync.WaitGroup
}

// StartChurn creates the pods of newPod, each running for lifetime, until Stop or the end of the test.
// It continues through outages of the API server.
func (k *Kubelets) StartChurn(t testing.TB, lifetime time.Duration, newPod func(index int) *corev1.Pod) *Churn {
	ctx, cancel := context.WithCancel(t.Context())
	churn := &Churn{cancel: cancel}
	index := 0
	churn.creator.Go(func() {
		wait.UntilWithContext(ctx, func(ctx context.Context) {
			if k.countPendingPods() >= pendingPodCount {
				return
			}
			index++
			pod := newPod(index)
			pod.Labels, pod.Annotations = labels.Set{churnLabel: "true"}, map[string]string{LifetimeAnnotation: lifetime.String()}
			if _, err := k.client.CoreV1().Pods(pod.Namespace).Create(ctx, pod, metav1.CreateOptions{}); err != nil {
				time.Sleep(retryDelay)
				return
			}
			churn.CreatedCount.Add(1)
		}, createInterval)
	})
	t.Cleanup(churn.Stop)
	return churn
}

// Stop ends the creation of pods.
func (c *Churn) Stop() {
	c.cancel()
	c.creator.Wait()
}

// ListChurnPods returns the pods of every Churn that are not deleted yet.
func (k *Kubelets) ListChurnPods() []*corev1.Pod {
	// A list from the cache does not fail.
	pods, _ := k.Pods.List(labels.SelectorFromSet(labels.Set{churnLabel: "true"}))
	return pods
}

func (k *Kubelets) countPendingPods() (count int) {
	for _, pod := range k.ListChurnPods() {
		if pod.Spec.NodeName == "" {
			count++
		}
	}
	return count
}
