package adapters

import (
	"encoding/json"
	"net/netip"
	"slices"
	"strings"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/sets"
	netutils "k8s.io/utils/net"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

const (
	// primaryNetwork names the cluster's pod network. The name of a Multus network has a slash, so it differs.
	primaryNetwork = "pod-network"
	// primaryInterface is the name that container runtimes give a pod's interface on that network.
	primaryInterface = "eth0"
	// networkStatusAnnotation is where Multus lists a pod's attachments.
	networkStatusAnnotation = "k8s.v1.cni.cncf.io/network-status"
	// firstStatusTolerance exceeds the difference between the times that the kubelet writes into a pod's first status.
	firstStatusTolerance = 5 * time.Second
)

// networkStatus is one attachment in networkStatusAnnotation.
type networkStatus struct {
	Name       string   `json:"name"`
	Interface  string   `json:"interface"`
	IPs        []string `json:"ips"`
	IsDefault  bool     `json:"default"`
	DeviceInfo struct {
		PCI struct {
			Address string `json:"pci-address"`
		} `json:"pci"`
	} `json:"device-info"`
}

// nodeCreationTimes maps each Node to its creationTimestamp, in Unix seconds.
var nodeCreationTimes = NewIndex[int64]("node creation times")

func init() {
	register(Adapter{Name: "pod addresses", Handlers: []Handler{
		OnObject(commit.Nodes, func(c *Context, node *corev1.Node) {
			nodeCreationTimes.Publish(c, node.Name, node.CreationTimestamp.Unix())
		}),
		OnObject(commit.Pods, adaptAddresses),
		OnObject(commit.Pods, adaptAttachments),
	}})
}

// holdsAddresses reports whether the addresses that pod shows are still its own. A kubelet releases those of a deleted pod
// before it reports the terminal phase.
func holdsAddresses(pod *corev1.Pod) bool {
	return pod.Spec.NodeName != "" && !pod.Spec.HostNetwork && !isFinished(pod) && pod.DeletionTimestamp == nil
}

// hasLostSandbox reports whether pod has had a sandbox and has none now, as after its node's reboot. Multus leaves its annotation
// until the next one. That of a first sandbox precedes the kubelet's report, and is not stale.
func hasLostSandbox(c *Context, pod *corev1.Pod) bool {
	index := slices.IndexFunc(pod.Status.Conditions, func(condition corev1.PodCondition) bool {
		return condition.Type == corev1.PodReadyToStartContainers && condition.Status == corev1.ConditionFalse
	})
	if index < 0 || !c.Options.FeatureVersion.Has(feature.SandboxAddresses) {
		return false
	}
	hasEnded := func(status corev1.ContainerStatus) bool {
		return status.State.Terminated != nil || status.LastTerminationState.Terminated != nil
	}
	return pod.Status.Phase == corev1.PodRunning || slices.ContainsFunc(pod.Status.InitContainerStatuses, hasEnded) ||
		slices.ContainsFunc(pod.Status.ContainerStatuses, hasEnded) ||
		pod.Status.StartTime != nil && pod.Status.Conditions[index].LastTransitionTime.After(pod.Status.StartTime.Add(firstStatusTolerance))
}

// isNetworkAddress reports whether address can identify a pod on a network. A virtual kubelet reports a placeholder for a pod that is on none.
func isNetworkAddress(address netip.Addr) bool {
	return !address.IsLoopback() && !address.IsLinkLocalUnicast() && !address.IsUnspecified()
}

// splitPodSubject returns the namespace and name of the pod of c. A publication of these strings takes no further memory.
func splitPodSubject(c *Context) (namespace, name string) {
	namespace, name, _ = strings.Cut(c.Subject, "/")
	return namespace, name
}

// listPodAddresses returns the addresses that pod holds on the pod network.
func listPodAddresses(c *Context, pod *corev1.Pod) (addresses []netip.Addr) {
	if !holdsAddresses(pod) || hasLostSandbox(c, pod) {
		return nil
	}
	for _, listed := range append([]corev1.PodIP{{IP: pod.Status.PodIP}}, pod.Status.PodIPs...) {
		address, isValid := parseAddress(listed.IP)
		if isValid && !slices.Contains(addresses, address) && (isNetworkAddress(address) || !c.Options.FeatureVersion.Has(feature.SandboxAddresses)) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// findPrimaryNetwork returns the name of the network within which the addresses in the status of pod are unique.
func findPrimaryNetwork(c *Context, pod *corev1.Pod) string {
	if c.Options.FeatureVersion.Has(feature.AddressScopes) {
		if vpc := findVPC(c, pod, ovnProvider); vpc != "" {
			return "vpc:" + vpc
		}
	}
	return primaryNetwork
}

func adaptAddresses(c *Context, pod *corev1.Pod) {
	counters := sets.New[string]()
	for _, address := range listPodAddresses(c, pod) {
		counters.Insert(ShortenName(findPrimaryNetwork(c, pod) + "/" + address.String()))
	}
	emitHolds(c, pod, "addresses", action.FamilyAddress, counters)
}

func adaptAttachments(c *Context, pod *corev1.Pod) {
	releaseAttachments(c, pod)
	annotation := pod.Annotations[networkStatusAnnotation]
	if !holdsAddresses(pod) || hasLostSandbox(c, pod) {
		return
	}
	const gapReason = "secondary addresses and SR-IOV functions are not checked where the Multus annotation " + networkStatusAnnotation + " cannot be parsed"
	var attachments []networkStatus
	if annotation == "" || json.Unmarshal([]byte(annotation), &attachments) != nil {
		if annotation != "" {
			c.AddObjectGap(gapReason)
		}
		if isVirtualMachinePod(pod) {
			emitAttachmentHolds(c, pod, secondaryAddressPurpose, action.FamilyAddress, nil)
		}
		return
	}
	addresses, functions := sets.New[string](), sets.New[string]()
	for _, attachment := range attachments {
		if function := attachment.DeviceInfo.PCI.Address; function != "" {
			functions.Insert(ShortenName(pod.Spec.NodeName + "/" + strings.ToLower(function)))
		}
		// The addresses of the default attachment are those of the pod's status. Multus does not always mark it.
		if attachment.IsDefault || attachment.Interface == primaryInterface {
			continue
		}
		network := attachment.Name
		if !strings.Contains(network, "/") {
			network = FormatKey(pod.Namespace, network)
		}
		// The pods of one definition can choose subnets of Kube-OVN in different VPCs.
		if namespace, name, _ := strings.Cut(network, "/"); c.Options.FeatureVersion.Has(feature.AddressScopes) {
			if vpc := findVPC(c, pod, name+"."+namespace+"."+ovnProvider); vpc != "" {
				network += "/vpc:" + vpc
			}
		}
		for _, text := range attachment.IPs {
			switch address, isValid := parseAddress(text); {
			case !isValid:
				c.AddObjectGap(gapReason)
			case isNetworkAddress(address) || address.IsUnspecified() && !c.Options.FeatureVersion.Has(feature.SandboxAddresses):
				addresses.Insert(ShortenName(network + "/" + address.String()))
			}
		}
	}
	if addresses.Len()+functions.Len() > 0 {
		addWritableAnnotationGap(c, "secondary addresses and SR-IOV functions", networkStatusAnnotation)
	}
	emitAttachmentHolds(c, pod, secondaryAddressPurpose, action.FamilyAddress, addresses)
	emitAttachmentHolds(c, pod, virtualFunctionPurpose, action.FamilyVirtualFunction, functions)
}

// emitHolds emits exclusive holds that end with the deletion of the pod's Node, whose range another node may then get.
func emitHolds(c *Context, pod *corev1.Pod, purpose string, family action.Family, counters sets.Set[string]) {
	if counters.Len() == 0 || !isOnCurrentNode(c, pod) {
		return
	}
	// During a live migration, two pods of one virtual machine can have one address. Both then emit the same holder for it.
	if owner := metav1.GetControllerOfNoCopy(pod); isVirtualMachinePod(pod) && family == action.FamilyAddress &&
		c.Options.FeatureVersion.Has(feature.AddressScopes) {
		for _, counter := range sets.List(counters) {
			contributeHolds(c, &action.PutCharges{
				Holder: ShortenName(FormatKey(pod.Namespace, string(owner.UID)) + "/" + counter), Namespace: pod.Namespace,
				Name: ShortenName("virtual machine " + owner.Name), Charges: []action.Charge{{Family: family, Counter: counter}},
			})
		}
		return
	}
	holder := newPodHolder(pod, purpose)
	for _, counter := range sets.List(counters) {
		holder.Charges = append(holder.Charges, action.Charge{Family: family, Counter: counter})
	}
	contributeHolds(c, holder)
}

func isVirtualMachinePod(pod *corev1.Pod) bool {
	owner := metav1.GetControllerOfNoCopy(pod)
	return owner != nil && owner.Kind == "VirtualMachineInstance" && strings.HasPrefix(owner.APIVersion, "kubevirt.io/")
}

func contributeHolds(c *Context, holder *action.PutCharges) {
	c.Contribute(Contribution{Body: holder, Restate: func(_ Contribution, isOwnCommit bool) action.Body {
		// The timestamps are whole seconds and optional, so isOnCurrentNode can miss that a Node has returned.
		if !isOwnCommit {
			return nil
		}
		return holder
	}})
}

// isOnCurrentNode reports whether the Node of pod exists, and is not one that was created under the same name after the
// pod's binding and its newest sandbox. Such a Node does not give the old machine's pods their addresses back.
func isOnCurrentNode(c *Context, pod *corev1.Pod) bool {
	nodeCreationTime, found := nodeCreationTimes.Get(c, pod.Spec.NodeName)
	newestTime, isKnown := pod.CreationTimestamp.Unix(), false
	for _, condition := range pod.Status.Conditions {
		isRelevant := condition.Type == corev1.PodScheduled || condition.Type == corev1.PodReadyToStartContainers
		if isRelevant && condition.Status == corev1.ConditionTrue && !condition.LastTransitionTime.IsZero() {
			newestTime, isKnown = max(newestTime, condition.LastTransitionTime.Unix()), true
		}
	}
	return found && (!isKnown || newestTime >= nodeCreationTime)
}

// parseAddress accepts what the API server does, and a prefix length after it, which some network plug-ins report.
func parseAddress(text string) (address netip.Addr, isValid bool) {
	text, _, _ = strings.Cut(text, "/")
	address, isValid = netip.AddrFromSlice(netutils.ParseIPSloppy(text))
	return address.Unmap(), isValid
}
