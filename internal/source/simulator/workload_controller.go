package simulator

// workloadController keeps each workload class at its pod count. It includes quota admission.
type workloadController struct {
	*Cluster
	retries *watch[*workloadClass]
	// initialCounts is the number of pods of each class that have yet to be created for the first time.
	initialCounts []int
	initialTotal  int
	// preview, if not nil, receives the next pod.
	preview *preview
}

// preview is a short-lived namespace that runs at most one pod.
type preview struct {
	namespace *namespace
	pod       *pod
}

// quotaView is what quota admission knows about a tenant.
type quotaView struct {
	usage resources
	// syncedUsage is usage as of the last watch event, without the pods admitted since.
	syncedUsage resources
}

const initialPodsPerStep = 16

func startWorkloadController(c *Cluster) *workloadController {
	w := &workloadController{Cluster: c, initialTotal: c.topology.desiredPodCount}
	for _, class := range c.topology.classes {
		w.initialCounts = append(w.initialCounts, class.podCount)
	}
	w.retries = newWatch(c, workloadControllerLag, w.createPod)
	c.watchPods(workloadControllerLag, w.replacePod, podUnbound, podRejected)
	c.tasks = append(c.tasks, w.createInitialPods)
	return w
}

func (w *workloadController) createInitialPods() {
	for range min(initialPodsPerStep, w.initialTotal) {
		index, offset := 0, w.random.IntN(w.initialTotal)
		for ; offset >= w.initialCounts[index]; index++ {
			offset -= w.initialCounts[index]
		}
		w.initialCounts[index]--
		w.createPod(w.topology.classes[index])
		w.initialTotal--
		if w.initialTotal == 0 {
			w.timer.send(func() { w.isSteady, w.lastInitialVersion = true, w.store.lastVersion })
		}
	}
}

func (w *workloadController) replacePod(event podEvent) {
	view := &event.pod.namespace.tenant.admission
	view.usage = view.usage.subtract(event.pod.template.requests)
	view.syncedUsage = view.usage
	event.pod.isRemoved = true
	w.createPod(event.pod.class)
}

func (w *workloadController) createPod(class *workloadClass) {
	template := &w.topology.templates[w.random.IntN(len(w.topology.templates))]
	parent := w.pickNamespace(class)
	if !w.admitPod(parent.tenant, template.requests) {
		w.preview = nil
		w.retries.send(class)
		return
	}
	created := &pod{class: class, namespace: parent, template: template}
	if w.preview != nil && w.preview.namespace == parent {
		w.preview.pod, w.preview = created, nil
	}
	if class.device == noDevice {
		w.publishEvent(podCreated, created)
		return
	}
	created.claim = &claim{request: class.device.generateRequest(w.random)}
	w.publishEvent(claimCreated, created)
}

func (w *workloadController) pickNamespace(class *workloadClass) *namespace {
	switch {
	case class.nodes.tenant != nil:
		return pickItem(w.random, class.nodes.tenant.namespaces)
	case w.preview != nil:
		return w.preview.namespace
	default:
		return pickItem(w.random, w.pickTenant().namespaces)
	}
}

func (w *workloadController) admitPod(owner *tenant, requests resources) bool {
	view := &owner.admission
	isAdmitted := view.usage.add(requests).fitsIn(owner.quota) ||
		view.syncedUsage.add(requests).fitsIn(owner.quota) && w.triggerBug(BugStaleCache) || w.triggerReleaseError()
	if isAdmitted {
		view.usage = view.usage.add(requests)
	}
	return isAdmitted
}
