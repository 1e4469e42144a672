//go:build kubernetes

package kubernetes

import (
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

const writerCount = 128

type writeFunc func(ctx context.Context, writer, index int) error

// runWriters calls write from writerCount goroutines, with consecutive indexes, while shouldContinue returns true.
func runWriters(ctx context.Context, shouldContinue func(index int) bool, write writeFunc) error {
	var nextIndex atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for writer := range writerCount {
		group.Go(func() (err error) {
			for index := int(nextIndex.Add(1) - 1); err == nil && shouldContinue(index); index = int(nextIndex.Add(1) - 1) {
				err = write(ctx, writer, index)
			}
			return err
		})
	}
	return group.Wait()
}

func (e *environment) createBoundPod(ctx context.Context, name string, index int) error {
	pod := kubetest.NewPod("acme", name, "100m")
	// The variables make the pod larger than a minimal one, as real pods are.
	for variable := range 25 {
		pod.Spec.Containers[0].Env = append(pod.Spec.Containers[0].Env, corev1.EnvVar{Name: fmt.Sprint("SETTING_", variable), Value: name})
	}
	return e.createAndBindPod(ctx, pod, fmt.Sprint("node-", index%largeNodeCount))
}

func (e *environment) createAndBindPod(ctx context.Context, pod *corev1.Pod, node string) error {
	pods := e.Client.CoreV1().Pods(pod.Namespace)
	if _, err := pods.Create(ctx, pod, metav1.CreateOptions{}); err != nil {
		return err
	}
	target := corev1.ObjectReference{Name: node}
	return pods.Bind(ctx, &corev1.Binding{ObjectMeta: pod.ObjectMeta, Target: target}, metav1.CreateOptions{})
}

func (e *environment) runPodLifecycle(ctx context.Context, _, index int) error {
	name := fmt.Sprint("transient-", index)
	if err := e.createBoundPod(ctx, name, index); err != nil {
		return err
	}
	return e.Client.CoreV1().Pods("acme").Delete(ctx, name, *metav1.NewDeleteOptions(0))
}
