//go:build kubernetes

package kubernetes

import (
	"errors"
	"fmt"
	"sync"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes/scheme"

	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
	"github.com/to-harbor/plimsoll/test/kubernetes/workload"
)

// podHistory records etcd's writes of pods with none of the agent's code. It outlasts restarts of the API server.
type podHistory struct {
	mutex  sync.Mutex
	events []*clientv3.Event
	// revision is the one up to which events is complete.
	revision int64
	err      error
}

// cpuChange is the state after one write of a pod.
type cpuChange struct {
	revision int64
	// isOvercommit means that the write raised the CPU requests of a node above its allocatable CPU.
	isOvercommit bool
	// hasOvercommittedNode means that the requests of any node are above its allocatable CPU.
	hasOvercommittedNode bool
}

func (e *environment) recordPodHistory() *podHistory {
	responses := e.Etcd.Client.Watch(e.t.Context(), "/registry/pods/", clientv3.WithPrefix(), clientv3.WithRev(e.Etcd.ReadRevision()+1))
	history := &podHistory{}
	go func() {
		for response := range responses {
			history.mutex.Lock()
			history.events = append(history.events, response.Events...)
			if count := len(response.Events); count > 0 {
				history.revision = response.Events[count-1].Kv.ModRevision
			}
			history.err = errors.Join(history.err, response.Err())
			history.mutex.Unlock()
		}
	}()
	return history
}

// listCPUChanges replays history, once it has a write after revision. It assumes that no node changes its size.
func (e *environment) listCPUChanges(history *podHistory, revision int64) []cpuChange {
	var events []*clientv3.Event
	controlplane.WaitForSuccess(e.t, func() error {
		history.mutex.Lock()
		defer history.mutex.Unlock()
		require.NoError(e.t, history.err)
		events = history.events
		if history.revision <= revision {
			return fmt.Errorf("the history of pods ends at revision %d, not after %d", history.revision, revision)
		}
		return nil
	})
	nodes, err := e.Client.CoreV1().Nodes().List(e.t.Context(), metav1.ListOptions{})
	require.NoError(e.t, err)
	freeMillis := map[string]int64{}
	for _, node := range nodes.Items {
		freeMillis[node.Name] = node.Status.Allocatable.Cpu().MilliValue()
	}
	type charge struct {
		node   string
		millis int64
	}
	charges := map[string]charge{}
	var changes []cpuChange
	for _, event := range events {
		var current charge
		if event.Type == clientv3.EventTypePut {
			var pod corev1.Pod
			_, _, err := scheme.Codecs.UniversalDeserializer().Decode(event.Kv.Value, nil, &pod)
			require.NoError(e.t, err)
			if pod.Spec.NodeName != "" && !workload.IsFinished(&pod) {
				current = charge{pod.Spec.NodeName, pod.Spec.Containers[0].Resources.Requests.Cpu().MilliValue()}
			}
		}
		previous := charges[string(event.Kv.Key)]
		charges[string(event.Kv.Key)] = current
		freeMillis[previous.node] += previous.millis
		freeMillis[current.node] -= current.millis
		change := cpuChange{revision: event.Kv.ModRevision, isOvercommit: current.millis > previous.millis && freeMillis[current.node] < 0}
		for _, millis := range freeMillis {
			change.hasOvercommittedNode = change.hasOvercommittedNode || millis < 0
		}
		changes = append(changes, change)
	}
	return changes
}
