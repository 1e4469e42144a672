//go:build kubernetes

// Package synthetic is an API server for a cluster that is too large for a real one on one machine. It stores nothing: each object
// is a function of the revision, and the revision is a function of the time.
package synthetic

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strconv"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

const (
	podsPerNode      = 25
	podsPerNamespace = 200
	// podStride is a prime, so that consecutive replacements are those of different workloads and reach every pod.
	podStride = 1_000_003
	// originTime is the creation time of the nodes, in Unix seconds.
	originTime = 1_700_000_000
)

// replicaCounts are the sizes of the workloads of each namespace. Their sum is podsPerNamespace.
var replicaCounts = []int{100, 40, 20, 10, 10, 5, 3, 3, 2, 2, 1, 1, 1, 1, 1}

// phase is the last write of a pod. Replacing a pod takes one write of each, in this order.
type phase int64

const (
	phaseDeleted phase = iota
	phaseCreated
	phaseBound
	phaseStarted
	phaseReady
	phaseCount
)

// Cluster has PodCount running pods, and keeps replacing one after another.
type Cluster struct {
	// PodCount is a multiple of podsPerNamespace.
	PodCount        int64
	WritesPerSecond int64
	StartTime       time.Time
}

// The other objects have the revisions up to PodCount, and the first pods those up to this one.
func (c *Cluster) getBaseRevision() int64 { return 2 * c.PodCount }

// GetRevision returns the newest revision at now.
func (c *Cluster) GetRevision(now time.Time) int64 {
	return c.getBaseRevision() + now.Sub(c.StartTime).Milliseconds()*c.WritesPerSecond/1000
}

// GetCommitTime is the inverse of GetRevision.
func (c *Cluster) GetCommitTime(revision int64) time.Time {
	return c.StartTime.Add(time.Duration(revision-c.getBaseRevision()) * time.Second / time.Duration(c.WritesPerSecond))
}

// getEvent returns the write of revision, which is after the base revision.
func (c *Cluster) getEvent(revision int64) (watch.EventType, *corev1.Pod) {
	writeIndex := revision - c.getBaseRevision() - 1
	replacement, written := writeIndex/int64(phaseCount), phase(writeIndex%int64(phaseCount))
	index, generation := replacement*podStride%c.PodCount, replacement/c.PodCount
	switch written {
	case phaseDeleted:
		return watch.Deleted, c.buildPod(index, generation, phaseReady, revision)
	case phaseCreated:
		return watch.Added, c.buildPod(index, generation+1, written, revision)
	default:
		return watch.Modified, c.buildPod(index, generation+1, written, revision)
	}
}

// getPod returns the pod with index at revision, or nil. firstReplacement is the number of replacements before its first.
func (c *Cluster) getPod(index, firstReplacement, revision int64) *corev1.Pod {
	elapsedCount := revision - c.getBaseRevision() - 1 - firstReplacement*int64(phaseCount)
	if elapsedCount < 0 {
		return c.buildPod(index, 0, phaseReady, c.PodCount+index+1)
	}
	eventType, pod := c.getEvent(revision - max(0, elapsedCount%(c.PodCount*int64(phaseCount))-int64(phaseReady)))
	if eventType == watch.Deleted {
		return nil
	}
	return pod
}

func formatNamespace(index int64) string { return fmt.Sprintf("team-%05d", index) }

func formatNode(index int64) string { return fmt.Sprintf("node-%06d.compute.example.com", index) }

func formatUID(digest []byte) types.UID {
	return types.UID(fmt.Sprintf("%x-%x-%x-%x-%x", digest[:4], digest[4:6], digest[6:8], digest[8:10], digest[10:16]))
}

// buildPod returns a pod of a Deployment with the fields that its controller, the scheduler and a kubelet write. Its name ends
// with its index within the namespace.
func (c *Cluster) buildPod(index, generation int64, written phase, revision int64) *corev1.Pod {
	namespace, workload := formatNamespace(index/podsPerNamespace), 0
	for remaining := int(index % podsPerNamespace); remaining >= replicaCounts[workload]; workload++ {
		remaining -= replicaCounts[workload]
	}
	workloadDigest, digest := sha256.Sum256(fmt.Append(nil, namespace, workload)), sha256.Sum256(fmt.Append(nil, index, generation))
	app, hash := fmt.Sprintf("service-%x", workloadDigest[16:19]), fmt.Sprintf("%x", workloadDigest[19:24])
	createdAt := originTime + 1 + generation*1000 + int64(digest[16])
	pod := kubetest.NewPod(namespace, fmt.Sprintf("%s-%s-%x%03d", app, hash, byte(generation)+workloadDigest[index%32], index%podsPerNamespace), "100m")
	pod.GenerateName, pod.UID, pod.ResourceVersion, pod.Generation = app+"-"+hash+"-", formatUID(digest[:]), strconv.FormatInt(revision, 10), 1
	pod.CreationTimestamp = metav1.Unix(createdAt, 0)
	pod.Labels = map[string]string{"app.kubernetes.io/name": app, "app.kubernetes.io/part-of": namespace, "pod-template-hash": hash}
	pod.Annotations = map[string]string{"prometheus.io/scrape": "true", "checksum/config": fmt.Sprintf("%x", workloadDigest)}
	pod.OwnerReferences = []metav1.OwnerReference{{APIVersion: "apps/v1", Kind: "ReplicaSet", Name: app + "-" + hash, UID: formatUID(workloadDigest[:]), Controller: new(true)}}
	pod.ManagedFields = []metav1.ManagedFieldsEntry{{Manager: "kube-controller-manager", Time: &pod.CreationTimestamp, FieldsV1: specFields}}
	spec, container := &pod.Spec, &pod.Spec.Containers[0]
	spec.RestartPolicy, spec.DNSPolicy, spec.ServiceAccountName, spec.SchedulerName = corev1.RestartPolicyAlways, corev1.DNSClusterFirst, app, corev1.DefaultSchedulerName
	spec.Tolerations = []corev1.Toleration{{Key: corev1.TaintNodeNotReady, Operator: corev1.TolerationOpExists}, {Key: corev1.TaintNodeUnreachable, Operator: corev1.TolerationOpExists}}
	container.Image, container.Ports = "registry.example.com/"+app+":"+hash, []corev1.ContainerPort{{Name: "http", ContainerPort: 8080, Protocol: corev1.ProtocolTCP}}
	container.Resources = corev1.ResourceRequirements{Requests: requests[workload%len(requests)], Limits: limits}
	container.Env = []corev1.EnvVar{{Name: "SERVICE", Value: app}, {Name: "LOG_LEVEL", Value: "info"}}
	container.VolumeMounts = []corev1.VolumeMount{{Name: fmt.Sprintf("kube-api-access-%x", digest[17:20]), MountPath: "/var/run/secrets/kubernetes.io/serviceaccount"}}
	spec.Volumes = []corev1.Volume{{Name: container.VolumeMounts[0].Name, VolumeSource: corev1.VolumeSource{Projected: &corev1.ProjectedVolumeSource{}}}}
	pod.Status = corev1.PodStatus{Phase: corev1.PodPending, QOSClass: corev1.PodQOSBurstable}
	if written < phaseBound {
		return pod
	}
	// Each node has podsPerNode pods, and a range of 32 addresses.
	position := index * podStride % c.PodCount
	spec.NodeName = formatNode(position / podsPerNode)
	addCondition := func(conditionType corev1.PodConditionType, delaySeconds int64) {
		pod.Status.Conditions = append(pod.Status.Conditions, corev1.PodCondition{
			Type: conditionType, Status: corev1.ConditionTrue, ObservedGeneration: 1, LastTransitionTime: metav1.Unix(createdAt+delaySeconds, 0),
		})
	}
	addCondition(corev1.PodScheduled, 0)
	if written < phaseStarted {
		return pod
	}
	formatAddress := func(value int64) string {
		octets := binary.BigEndian.AppendUint32(nil, uint32(value))
		return fmt.Sprintf("%d.%d.%d.%d", octets[0], octets[1], octets[2], octets[3])
	}
	status, startedAt := &pod.Status, metav1.Unix(createdAt+2, 0)
	status.Phase, status.StartTime, status.ObservedGeneration = corev1.PodRunning, &startedAt, 1
	status.PodIP, status.HostIP = formatAddress(10<<24+position/podsPerNode*32+position%podsPerNode+2), formatAddress(172<<24+16<<16+position/podsPerNode)
	status.PodIPs, status.HostIPs = []corev1.PodIP{{IP: status.PodIP}}, []corev1.HostIP{{IP: status.HostIP}}
	status.ContainerStatuses = []corev1.ContainerStatus{{
		Name: container.Name, Image: container.Image, ImageID: fmt.Sprintf("%s@sha256:%x", container.Image, workloadDigest), ContainerID: fmt.Sprintf("containerd://%x", digest),
		State: corev1.ContainerState{Running: &corev1.ContainerStateRunning{StartedAt: startedAt}}, Started: new(true), Ready: written == phaseReady,
		AllocatedResources: container.Resources.Requests, Resources: &container.Resources,
	}}
	pod.ManagedFields = append(pod.ManagedFields, metav1.ManagedFieldsEntry{Manager: "kubelet", Subresource: "status", Time: &startedAt, FieldsV1: statusFields})
	addCondition(corev1.PodInitialized, 1)
	addCondition(corev1.PodReadyToStartContainers, 2)
	if written == phaseReady {
		addCondition(corev1.ContainersReady, 3+int64(digest[20]%30))
		addCondition(corev1.PodReady, 3+int64(digest[20]%30))
	}
	return pod
}

var (
	requests = []corev1.ResourceList{
		kubetest.NewResources("cpu", "100m", "memory", "128Mi"), kubetest.NewResources("cpu", "250m", "memory", "512Mi"), kubetest.NewResources("cpu", "1", "memory", "2Gi"),
	}
	limits     = kubetest.NewResources("memory", "2Gi")
	specFields = metav1.NewFieldsV1(`{"f:metadata":{"f:annotations":{".":{},"f:checksum/config":{},"f:prometheus.io/scrape":{}},"f:generateName":{},"f:labels":{".":{},` +
		`"f:app.kubernetes.io/name":{},"f:app.kubernetes.io/part-of":{},"f:pod-template-hash":{}},"f:ownerReferences":{".":{}}},"f:spec":{"f:containers":{"k:{\"name\":\"main\"}":` +
		`{".":{},"f:env":{},"f:image":{},"f:imagePullPolicy":{},"f:name":{},"f:ports":{},"f:resources":{".":{},"f:limits":{".":{},"f:memory":{}},"f:requests":{".":{},"f:cpu":{},` +
		`"f:memory":{}}},"f:terminationMessagePath":{}}},"f:dnsPolicy":{},"f:enableServiceLinks":{},"f:restartPolicy":{},"f:schedulerName":{},"f:serviceAccountName":{}}}`)
	statusFields = metav1.NewFieldsV1(`{"f:status":{"f:conditions":{"k:{\"type\":\"ContainersReady\"}":{".":{},"f:lastProbeTime":{},"f:lastTransitionTime":{},"f:status":{},"f:type":{}},` +
		`"k:{\"type\":\"Initialized\"}":{".":{},"f:lastProbeTime":{},"f:lastTransitionTime":{},"f:status":{},"f:type":{}},"k:{\"type\":\"Ready\"}":{".":{},"f:lastProbeTime":{},` +
		`"f:lastTransitionTime":{},"f:status":{},"f:type":{}}},"f:containerStatuses":{},"f:hostIP":{},"f:hostIPs":{},"f:phase":{},"f:podIP":{},"f:podIPs":{},"f:startTime":{}}}`)
)

// listFixedObjects returns the objects of each other kind than pods. Every namespace has a tenant, a policy and a quota.
func (c *Cluster) listFixedObjects() map[*commit.Kind][]commit.Object {
	objects := map[*commit.Kind][]commit.Object{}
	var revision int64
	addObject := func(kind *commit.Kind, object commit.Object) {
		revision++
		digest := sha256.Sum256(fmt.Append(nil, revision))
		object.SetResourceVersion(strconv.FormatInt(revision, 10))
		object.SetUID(formatUID(digest[:]))
		object.SetCreationTimestamp(metav1.Unix(originTime, 0))
		objects[kind] = append(objects[kind], object)
	}
	addObject(commit.Namespaces, &corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: metav1.NamespaceSystem}})
	for index := range c.PodCount / podsPerNamespace {
		name := formatNamespace(index)
		addObject(commit.Namespaces, kubetest.NewNamespace(name, name))
		addObject(commit.NetworkPolicies, kubetest.NewPolicy(name, "deny"))
		addObject(commit.ResourceQuotas, kubetest.NewQuota(name, "compute", "cpu", "1000", "pods", "1000"))
	}
	for index := range c.PodCount / podsPerNode {
		addObject(commit.Nodes, kubetest.NewNode(formatNode(index), "64"))
	}
	return objects
}
