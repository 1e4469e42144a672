package simulator

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
)

// kubelets stands for the agents of all nodes, which finish pods and publish capacity, and for their autoscaler.
type kubelets struct {
	*Cluster
	nodeEvents       *watch[nodeEvent]
	createdNodeCount int
}

// One node change in nodeReplacementPeriod replaces the node. The others restate it.
const nodeReplacementPeriod = 10

var zones = []string{"zone-a", "zone-b", "zone-c"}

func startKubelets(c *Cluster, nodeEvents *watch[nodeEvent]) {
	k := &kubelets{c, nodeEvents, len(c.topology.nodes)}
	for _, target := range slices.Backward(c.topology.nodes) {
		k.publishNode(target, target.capacity)
	}
	c.watchPods(kubeletLag, k.unbindPod, podTerminating)
	c.tasks = append(c.tasks, k.finishPod)
	c.runAtRate(c.config.NodeChangeRate, k.changeNode)
	c.runAtRate(c.config.Bugs[BugCapacityDip], k.reportPartialCapacity)
}

func (c *Cluster) startPod(subject *pod) {
	subject.node.runningPods = append(subject.node.runningPods, subject)
	c.topology.runningPodCount++
	c.publishEvent(podBound, subject)
}

// terminatePod starts the graceful deletion of host.runningPods[index].
func (c *Cluster) terminatePod(host *node, index int) {
	c.publishEvent(podTerminating, host.runningPods[index])
	host.runningPods = removeUnordered(host.runningPods, index)
	c.topology.runningPodCount--
}

// removeUnordered replaces items[index] with the last item.
func removeUnordered[T any](items []*T, index int) []*T {
	last := len(items) - 1
	items[index], items[last] = items[last], nil
	return items[:last]
}

// finishPod terminates a pod, with a probability that falls as more pods are waiting to be replaced.
func (k *kubelets) finishPod() {
	if !k.isSteady {
		return
	}
	runningFraction := float64(k.topology.runningPodCount) / float64(k.topology.desiredPodCount)
	if host := k.pickNode(); len(host.runningPods) > 0 && k.random.Float64() < runningFraction*runningFraction {
		k.terminatePod(host, k.random.IntN(len(host.runningPods)))
	}
}

func (k *kubelets) unbindPod(event podEvent) {
	subject := event.pod
	k.store.deleteObject(&subject.index, writer{"kubelet", subject.namespace.tenant.name}, &action.Unbind{Pod: subject.binding.Pod})
	k.publishEvent(podUnbound, subject)
}

func (k *kubelets) publishNode(target *node, capacity resources) {
	body := &action.PutNode{Name: target.name, Capacity: capacity.toNodeAmounts(), Units: nodeUnits, Labels: action.Labels{
		{Key: "kubernetes.io/hostname", Value: target.name},
		{Key: "topology.kubernetes.io/zone", Value: zones[int(target.name[len(target.name)-1])%len(zones)]},
	}}
	if target.group.tenant != nil {
		body.Tenant = target.group.tenant.name
	}
	k.store.putObject(&target.index, writer{actor: "kubelet"}, body)
	k.nodeEvents.send(nodeEvent{target, capacity})
	target.isChanging = capacity != target.capacity
}

func (k *kubelets) changeNode() {
	switch target := pickItem(k.random, k.topology.nodes); {
	case target.isChanging:
	case target.group == k.topology.classes[noDevice].nodes && k.random.IntN(nodeReplacementPeriod) == 0:
		target.isChanging = true
		k.nodeEvents.send(nodeEvent{node: target})
		k.timer.send(func() { k.replaceCordonedNode(target) })
	default:
		k.publishNode(target, target.capacity)
	}
}

func (k *kubelets) replaceCordonedNode(target *node) {
	for len(target.runningPods) > 0 {
		k.terminatePod(target, 0)
	}
	k.timer.send(func() {
		k.store.deleteObject(&target.index, writer{actor: "cluster-autoscaler"}, &action.DeleteNode{Name: target.name})
		target.name = formatNodeName(k.createdNodeCount)
		k.createdNodeCount++
		k.publishNode(target, target.capacity)
	})
}

func (k *kubelets) reportPartialCapacity() {
	if target := pickItem(k.random, k.topology.nodes); !target.isChanging {
		k.publishNode(target, target.capacity.subtract(resources{memory: target.capacity.memory / 2}))
		k.timer.send(func() { k.publishNode(target, target.capacity) })
	}
}
