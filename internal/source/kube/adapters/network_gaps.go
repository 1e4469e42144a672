package adapters

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// This file names the objects that use a feature of a network plug-in which can connect tenants, and which is not evaluated.

// segmentDefinitions maps a bridge, a host's interface or a VLAN to the NetworkAttachmentDefinitions for it.
var segmentDefinitions = NewIndex[segmentDefinition]("definitions of a network segment")

type segmentDefinition struct{ tenant, subject string }

// segmentConfig is the configuration of one CNI plug-in, or a list of them.
type segmentConfig struct {
	Type    string          `json:"type"`
	Bridge  string          `json:"bridge"`
	Master  string          `json:"master"`
	VLAN    int             `json:"vlan"`
	VLANID  int             `json:"vlanId"`
	Plugins []segmentConfig `json:"plugins"`
}

type kubeOVNRouting struct {
	metav1.ObjectMeta `json:"metadata"`
	Spec              struct {
		ACLs         []any `json:"acls"`
		StaticRoutes []any `json:"staticRoutes"`
	} `json:"spec"`
}

func init() {
	register(Adapter{Name: "features of network plug-ins that are not evaluated", Gate: feature.EnforcedPolicies, Handlers: []Handler{
		OnObject(commit.Pods, func(c *Context, pod *corev1.Pod) {
			if pod.Annotations[ovnProvider+".kubernetes.io/security_groups"] != "" && establishedDefinitions.Has(c, "security-groups."+kubeOVNGroup) {
				c.AddExampleGap("the security groups of Kube-OVN are not evaluated, and may protect or expose a pod; namespaces", pod.Namespace)
			}
		}),
		OnCustomResource(subnetKind, func(c *Context, subnet *kubeOVNRouting) {
			if len(subnet.Spec.ACLs) > 0 {
				c.AddObjectGap("the ACLs of some Subnets of Kube-OVN are not evaluated, and may protect or expose a pod")
			}
		}),
		OnCustomResource(vpcKind, func(c *Context, vpc *kubeOVNRouting) {
			if len(vpc.Spec.StaticRoutes) > 0 && vpc.Name != defaultVPC {
				c.AddObjectGap("the static routes of some Vpcs of Kube-OVN, such as those to a NAT gateway, are not evaluated, and may connect them")
			}
		}),
		OnCustomResource(ovnClusterNetworkKind, func(c *Context, network *ovnClusterNetwork) {
			if network.Spec.Network.isPrimary() && establishedDefinitions.Has(c, "routeadvertisements."+ovnGroup) {
				c.AddObjectGap("the route advertisements of OVN-Kubernetes are not read, and may connect these networks")
			}
		}),
		OnCustomResource(commit.NewCustomKind("k8s.cni.cncf.io", "network-attachment-definitions"), publishSegments),
		OnIndexKey(segmentDefinitions, func(c *Context, _ string, definitions []segmentDefinition) {
			if index := slices.IndexFunc(definitions, func(other segmentDefinition) bool { return other.tenant != definitions[0].tenant }); index >= 0 {
				for _, definition := range []segmentDefinition{definitions[0], definitions[index]} {
					c.AddExampleGap("NetworkAttachmentDefinitions of different owners name one bridge, interface or VLAN, whose traffic and addresses are not checked across them", definition.subject)
				}
			}
		}),
	}})
}

func publishSegments(c *Context, definition *attachmentDefinition) {
	// publishPartitionKeys states the gap of a config that cannot be parsed.
	var config segmentConfig
	_ = json.Unmarshal([]byte(definition.Spec.Config), &config)
	// The first plug-in of a list creates the interface.
	if len(config.Plugins) > 0 {
		config = config.Plugins[0]
	}
	if segment := config.formatSegment(); segment != "" {
		segmentDefinitions.Publish(c, ShortenName(segment), segmentDefinition{getOwner(c, definition.Namespace), c.Subject})
	}
}

// formatSegment returns "" for a type of plug-in that is not known here.
func (s *segmentConfig) formatSegment() string {
	switch s.Type {
	case "bridge", "cnv-bridge", "ovs":
		return fmt.Sprint("bridge/", cmp.Or(s.Bridge, "cni0"), "/", s.VLAN)
	case "macvlan", "ipvlan":
		return "interface/" + s.Master
	case "vlan":
		return fmt.Sprint("interface/", s.Master, ".", s.VLANID)
	case "sriov":
		return fmt.Sprint("sriov/", s.VLAN)
	default:
		return ""
	}
}

// describeNetworkSetGap states a gap if rules, which are the ingress of a policy, can admit the addresses of a network set. A selector
// matches such a set by its labels, as it does a pod.
func describeNetworkSetGap(c *Context, rules []calicoRule, group string) {
	selectsPeers := func(rule calicoRule) bool {
		return (rule.Action == "Allow" || rule.Action == "Pass") && rule.Source.Selector+rule.Source.NamespaceSelector+rule.Source.NotSelector != ""
	}
	if slices.ContainsFunc(rules, selectsPeers) && (establishedDefinitions.Has(c, "networksets."+group) || establishedDefinitions.Has(c, "globalnetworksets."+group)) {
		c.AddObjectGap("Calico's network sets are not read, so network-exposed misses one that has the addresses of pods and that these policies select")
	}
}
