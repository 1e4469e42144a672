package adapters

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	corev1 "k8s.io/api/core/v1"
	resourcev1 "k8s.io/api/resource/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/sets"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// A fabric connects its members outside the reach of network policies, so it must have only one tenant. All members of one
// tenant emit the same holder, which makes a second tenant a second holder.

const (
	// networksAnnotation is where a pod asks Multus for attachments, and where ib-kubernetes writes their GUIDs.
	networksAnnotation  = "k8s.v1.cni.cncf.io/networks"
	computeDomainDriver = "compute-domain.nvidia.com"
	// partitionKeyMask removes the bit of full membership. All its bits are set in the default partition, which every port has.
	partitionKeyMask = 0x7fff
)

var (
	// partitionKeys maps "namespace/name" of a NetworkAttachmentDefinition to its InfiniBand partitions, in hexadecimal.
	partitionKeys = NewIndex[string]("partition keys")
	// joinedPartitions maps the UID of a pod to its partitions.
	joinedPartitions = newRetainedTextIndex("joined partitions")
)

type attachmentDefinition struct {
	metav1.ObjectMeta `json:"metadata"`
	Spec              struct {
		Config string `json:"config"`
	} `json:"spec"`
}

// pluginConfig is the configuration of one CNI plug-in, or a list of them.
type pluginConfig struct {
	Type         string         `json:"type"`
	PartitionKey any            `json:"pkey"`
	Plugins      []pluginConfig `json:"plugins"`
}

// networkSelection is one element of the JSON form of networksAnnotation.
type networkSelection struct {
	Name      string `json:"name"`
	Namespace string `json:"namespace"`
	GUID      string `json:"infiniband-guid"`
	Arguments struct {
		GUID  string `json:"guid"`
		State string `json:"mellanox.infiniband.app"`
	} `json:"cni-args"`
}

func init() {
	register(Adapter{Name: "secondary networks and InfiniBand", Gate: feature.IdentityHolds, PartialRules: []api.Rule{api.RuleFabricConflict}, Handlers: []Handler{
		OnCustomResource(commit.NewCustomKind("k8s.cni.cncf.io", "network-attachment-definitions"), publishPartitionKeys),
		OnObject(commit.Pods, adaptSecondaryNetworks),
	}})
	register(Adapter{Name: "IMEX channels", Gate: feature.IdentityHolds, PartialRules: []api.Rule{api.RuleFabricConflict}, Handlers: []Handler{
		OnObject(commit.ResourceClaims, adaptComputeDomains),
	}})
}

// emitMembership makes the tenant of namespace, if it has one, a member of fabric. description names the object that does.
func emitMembership(c *Context, fabric, namespace, description string) {
	if tenant := getOwner(c, namespace); tenant != "" {
		c.Emit(&action.PutCharges{
			Holder: ShortenName("fabric/" + tenant + "/" + fabric), Namespace: namespace, Name: ShortenName(description),
			Charges: []action.Charge{{Family: action.FamilyFabric, Counter: ShortenName(fabric)}},
		})
	}
}

func publishPartitionKeys(c *Context, definition *attachmentDefinition) {
	const gapReason = "fabric-conflict does not know the InfiniBand partition of a NetworkAttachmentDefinition whose config cannot be parsed"
	// Without a config, Multus reads a file on the node.
	var config pluginConfig
	if err := json.Unmarshal([]byte(cmp.Or(definition.Spec.Config, "{}")), &config); err != nil {
		c.AddObjectGap(gapReason)
		return
	}
	for _, plugin := range append(config.Plugins, config) {
		if plugin.Type != "ib-sriov" || plugin.PartitionKey == nil || plugin.PartitionKey == "" {
			continue
		}
		key, err := strconv.ParseUint(strings.TrimPrefix(strings.ToLower(fmt.Sprint(plugin.PartitionKey)), "0x"), 16, 16)
		if err != nil {
			c.AddObjectGap(gapReason)
		} else if key &= partitionKeyMask; key != partitionKeyMask {
			partitionKeys.Publish(c, FormatKey(definition.Namespace, definition.Name), fmt.Sprintf("%#x", key))
		}
	}
}

func adaptSecondaryNetworks(c *Context, pod *corev1.Pod) {
	status, selections := pod.Annotations[networkStatusAnnotation], pod.Annotations[networksAnnotation]
	if status == "" && selections == "" && !establishedDefinitions.Has(c, attachmentDefinitions) || !holdsAddresses(pod) {
		return
	}
	// A request for another namespace's definition can fail, so only the status shows an attachment. adaptAttachments states
	// the gap of a status that cannot be parsed.
	var attachments []networkStatus
	_ = json.Unmarshal([]byte(status), &attachments)
	partitions := sets.New[string]()
	for _, attachment := range attachments {
		namespace, name, isQualified := strings.Cut(attachment.Name, "/")
		if !isQualified {
			namespace, name = pod.Namespace, attachment.Name
		}
		if owner, member := getOwner(c, namespace), getOwner(c, pod.Namespace); owner != "" && member != "" && owner != member {
			emitMembership(c, "network/"+attachment.Name, namespace, "attachment definition "+name)
			emitMembership(c, "network/"+attachment.Name, pod.Namespace, "pod "+pod.Name)
		}
		partitions.Insert(listPartitions(c, namespace, name)...)
	}
	// The other form is a list of names, which has no GUID.
	if !strings.HasPrefix(strings.TrimSpace(selections), "[") {
		selections = "[]"
	}
	adaptGUIDs(c, pod, selections, partitions)
	// Changing a definition or an annotation does not take a pod out of its partition.
	for _, key := range sets.List(keepValues(c, joinedPartitions, string(pod.UID), partitions)) {
		emitMembership(c, "infiniband/"+key, pod.Namespace, "pod "+pod.Name)
	}
}

// listPartitions returns the partitions of a definition. One in a namespace without a tenant is shared deliberately.
func listPartitions(c *Context, namespace, name string) []string {
	if getOwner(c, namespace) == "" {
		return nil
	}
	return partitionKeys.List(c, FormatKey(namespace, name))
}

// adaptGUIDs emits the GUIDs in annotation, and adds the partitions that they are in to partitions.
func adaptGUIDs(c *Context, pod *corev1.Pod, annotation string, partitions sets.Set[string]) {
	var selections []networkSelection
	if err := json.Unmarshal([]byte(annotation), &selections); err != nil {
		c.AddObjectGap("address-conflict does not check InfiniBand GUIDs where the Multus annotation " + networksAnnotation + " cannot be parsed")
		selections = nil
	}
	guids := sets.New[string]()
	for _, selection := range selections {
		if guid := cmp.Or(selection.GUID, selection.Arguments.GUID); guid != "" {
			guids.Insert(ShortenName("infiniband/" + strings.ReplaceAll(strings.ToLower(guid), "-", ":")))
		}
		// ib-kubernetes has then added the GUID to the partition, whether or not Multus attaches the pod.
		if selection.Arguments.State == "configured" {
			partitions.Insert(listPartitions(c, cmp.Or(selection.Namespace, pod.Namespace), selection.Name)...)
		}
	}
	if guids.Len() > 0 {
		addWritableAnnotationGap(c, "InfiniBand GUIDs", networksAnnotation)
	}
	emitAttachmentHolds(c, pod, guidPurpose, action.FamilyAddress, guids)
}

// adaptComputeDomains emits the ComputeDomain and the reserved channel of an allocated claim. Either lets its pods import the
// GPU memory of the other members.
func adaptComputeDomains(c *Context, claim *resourcev1.ResourceClaim) {
	if claim.Status.Allocation == nil {
		return
	}
	decode := func(data []byte, target any) bool {
		err := json.Unmarshal(data, target)
		if err != nil {
			c.AddObjectGap("fabric-conflict does not check the IMEX channel of a claim whose configuration or device status cannot be parsed")
		}
		return err == nil
	}
	for _, config := range claim.Status.Allocation.Devices.Config {
		var parameters struct {
			Kind     string `json:"kind"`
			DomainID string `json:"domainID"`
		}
		if config.Opaque != nil && config.Opaque.Driver == computeDomainDriver && decode(config.Opaque.Parameters.Raw, &parameters) &&
			parameters.Kind == "ComputeDomainChannelConfig" && parameters.DomainID != "" {
			emitMembership(c, "compute-domain/"+parameters.DomainID, claim.Namespace, "claim "+claim.Name)
		}
	}
	for _, device := range claim.Status.Devices {
		var reservation struct {
			Channel int64  `json:"channel"`
			Domain  string `json:"imexDomain"`
		}
		// Channel 0 is not reserved: each ComputeDomain has it on its own nodes.
		if device.Driver == computeDomainDriver && device.Data != nil && decode(device.Data.Raw, &reservation) && reservation.Channel != 0 {
			emitMembership(c, fmt.Sprintf("imex/%s/%d", reservation.Domain, reservation.Channel), claim.Namespace, "claim "+claim.Name)
		}
	}
}
