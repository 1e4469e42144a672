package adapters

import (
	"cmp"
	"path"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/sets"
	"k8s.io/component-helpers/scheduling/corev1/nodeaffinity"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// This file finds the nodes on which a local or host path volume has its path. A node is named by its hostname label.

// maxAffinityNodes bounds the nodes of an affinity that selects them by other labels, because each change of one visits them all.
const maxAffinityNodes = 64

// anyLabel stands for the label of a term that requires no particular value of any.
const anyLabel = "*"

// Only the labels that an affinity selects by are indexed, and each distinct affinity is resolved once.
var (
	// volumeAffinities maps the hashRecord of the terms that name no node to those terms, and resolvedAffinities to the
	// sorted hostnames of their nodes. wideAffinities has those with too many instead.
	volumeAffinities   = NewIndex[[]corev1.NodeSelectorTerm]("volume affinities")
	resolvedAffinities = NewIndex[[]string]("resolved volume affinities")
	wideAffinities     = NewIndex[struct{}]("wide volume affinities")
	// affinityLabels maps the findSelectingLabel of each such term to itself. The key "" of indexedLabels has each of those once.
	affinityLabels = NewIndex[string]("labels of volume affinities")
	indexedLabels  = NewIndex[string]("indexed node labels")
	// labelledNodes maps "label=value" for those labels to the name and labels of each Node.
	labelledNodes = NewIndex[*corev1.Node]("labelled nodes")
	// nodeHostnames maps the name of a Node to its hostname label, if they differ.
	nodeHostnames = NewIndex[string]("node hostnames")
)

func init() {
	register(Adapter{Name: "the nodes of local volumes", Gate: feature.StorageNames, Handlers: []Handler{
		OnFirstValue(affinityLabels, func(c *Context, label string) { indexedLabels.Publish(c, "", label) }),
		OnObject(commit.Nodes, publishLabelledNode),
		OnFirstValue(volumeAffinities, resolveAffinity),
	}})
}

func getHostname(node *corev1.Node) string {
	return cmp.Or(node.Labels[corev1.LabelHostname], node.Name)
}

func publishLabelledNode(c *Context, node *corev1.Node) {
	if hostname := getHostname(node); hostname != node.Name {
		nodeHostnames.Publish(c, node.Name, hostname)
	}
	for _, label := range indexedLabels.List(c, "") {
		if value, isLabelled := node.Labels[label]; isLabelled || label == anyLabel {
			labelledNodes.Publish(c, label+"="+value, &corev1.Node{ObjectMeta: metav1.ObjectMeta{Name: node.Name, Labels: node.Labels}})
		}
	}
}

// findSelectingLabel returns a label of which each node that term selects has one of values.
func findSelectingLabel(term corev1.NodeSelectorTerm) (label string, values []string) {
	for _, requirement := range term.MatchExpressions {
		if requirement.Operator == corev1.NodeSelectorOpIn {
			return requirement.Key, requirement.Values
		}
	}
	return anyLabel, []string{""}
}

func resolveAffinity(c *Context, terms []corev1.NodeSelectorTerm) {
	hostnames := sets.New[string]()
	for _, term := range terms {
		label, values := findSelectingLabel(term)
		affinityLabels.Publish(c, label, label)
		selector := nodeaffinity.NewLazyErrorNodeSelector(&corev1.NodeSelector{NodeSelectorTerms: []corev1.NodeSelectorTerm{term}})
		for _, value := range values {
			for _, node := range labelledNodes.List(c, label+"="+value) {
				c.ChargeWork(elementUnits * (1 + len(term.MatchExpressions)))
				// The kubelet mounts nothing for an invalid term.
				if isMatch, _ := selector.Match(node); isMatch {
					hostnames.Insert(getHostname(node))
				}
				if hostnames.Len() > maxAffinityNodes {
					wideAffinities.Publish(c, c.Subject, struct{}{})
					return
				}
			}
		}
	}
	resolvedAffinities.Publish(c, c.Subject, sets.List(hostnames))
}

// isNodeRequirement reports whether requirement lists nodes.
func isNodeRequirement(requirement corev1.NodeSelectorRequirement) bool {
	return requirement.Operator == corev1.NodeSelectorOpIn && (requirement.Key == corev1.LabelHostname || requirement.Key == metav1.ObjectNameField)
}

func selectsEveryNode(term corev1.NodeSelectorTerm) bool {
	return len(term.MatchFields) == 0 && len(term.MatchExpressions) == 1 &&
		term.MatchExpressions[0].Key == corev1.LabelHostname && term.MatchExpressions[0].Operator == corev1.NodeSelectorOpExists
}

// findLocalStorage names nodePath on each node that volume lists, and under the terms that select nodes by other labels.
func findLocalStorage(c *Context, volume *corev1.PersistentVolume, nodePath string) (found storage) {
	nodePath = path.Clean("/" + nodePath)
	affinity := volume.Spec.NodeAffinity
	if affinity == nil || affinity.Required == nil || slices.ContainsFunc(affinity.Required.NodeSelectorTerms, selectsEveryNode) {
		return storage{names: []string{action.FormatLocalVolume(action.AnyNode, nodePath)}}
	}
	scopes := sets.New[string]()
	var selectingTerms []corev1.NodeSelectorTerm
	for _, term := range affinity.Required.NodeSelectorTerms {
		if hostnames, namesNodes := listNamedNodes(c, term); namesNodes {
			scopes.Insert(hostnames...)
		} else {
			selectingTerms = append(selectingTerms, term)
		}
	}
	publishCommonNodes(c, listOverlaps(c, sets.List(scopes)), nodePath)
	if len(selectingTerms) > 0 {
		key := hashRecord(selectingTerms)
		found.affinity = key
		volumeAffinities.Publish(c, key, selectingTerms)
		scopes.Insert(affinityScopePrefix + key).Insert(listCommonNodes(c, key, nodePath)...)
		if wideAffinities.Has(c, key) {
			c.AddObjectGap("local and hostPath volumes whose affinity selects over 64 nodes are compared only with those that have the same affinity or none")
		}
	}
	for _, scope := range sets.List(scopes) {
		name := action.FormatLocalVolume(scope, nodePath)
		found.names = append(found.names, name)
		if strings.HasPrefix(scope, affinityScopePrefix) {
			found.affinityNames = append(found.affinityNames, name)
		}
	}
	if len(found.names) > 1 || len(selectingTerms) > 0 {
		found.nodePath = nodePath
	}
	return found
}

// listNamedNodes returns the hostnames that each list of nodes in term has, whether or not their Nodes exist.
func listNamedNodes(c *Context, term corev1.NodeSelectorTerm) (hostnames []string, namesNodes bool) {
	for _, requirement := range slices.Concat(term.MatchExpressions, term.MatchFields) {
		if !isNodeRequirement(requirement) {
			continue
		}
		listed := sets.New[string]()
		for _, value := range requirement.Values {
			if requirement.Key == metav1.ObjectNameField {
				value = findHostname(c, value)
			}
			listed.Insert(value)
		}
		if namesNodes {
			listed = listed.Intersection(sets.New(hostnames...))
		}
		hostnames, namesNodes = sets.List(listed), true
	}
	return hostnames, namesNodes
}

func findHostname(c *Context, nodeName string) string {
	hostname, _ := nodeHostnames.Get(c, nodeName)
	return cmp.Or(hostname, nodeName)
}

// selectNode returns the part of s that a pod on nodeName reaches.
func (s storage) selectNode(c *Context, nodeName string) storage {
	if s.nodePath == "" {
		return s
	}
	c.ChargeWork(len(s.names))
	hostname := findHostname(c, nodeName)
	if s.affinity != "" {
		mountedAffinities.Publish(c, s.affinity+"/"+hostname, affinityOverlap{s.affinity, hostname})
	}
	name := action.FormatLocalVolume(hostname, s.nodePath)
	switch {
	case slices.Contains(s.names, name):
		s.names = append([]string{name}, s.affinityNames...)
	case len(s.affinityNames) > 0:
		s.names = s.affinityNames
	default:
		// The node's labels may have changed under the pod.
		s.names = s.names[:1]
	}
	return s
}

func listAffinityRequirements(volume *corev1.PersistentVolume) (requirements []corev1.NodeSelectorRequirement) {
	if affinity := volume.Spec.NodeAffinity; affinity != nil && affinity.Required != nil {
		for _, term := range affinity.Required.NodeSelectorTerms {
			requirements = append(append(requirements, term.MatchExpressions...), term.MatchFields...)
		}
	}
	return requirements
}

// excludesNodes reports whether describeNodes can name nodes that cannot mount volume.
func excludesNodes(volume *corev1.PersistentVolume) bool {
	return slices.ContainsFunc(listAffinityRequirements(volume), func(requirement corev1.NodeSelectorRequirement) bool {
		return requirement.Operator == corev1.NodeSelectorOpNotIn
	})
}

// listZones returns the zones that the affinity or the labels of volume name. The label of a regional disk has several.
func listZones(volume *corev1.PersistentVolume) (zones []string) {
	for _, label := range []string{corev1.LabelTopologyZone, corev1.LabelFailureDomainBetaZone} {
		if value := volume.Labels[label]; value != "" {
			zones = append(zones, strings.Split(value, "__")...)
		}
		for _, requirement := range listAffinityRequirements(volume) {
			if requirement.Key == label && requirement.Operator == corev1.NodeSelectorOpIn {
				zones = append(zones, requirement.Values...)
			}
		}
	}
	return zones
}

// describeNodes returns the values of the volume's node affinity, of a term that names nodes only those.
func describeNodes(volume *corev1.PersistentVolume) string {
	affinity := volume.Spec.NodeAffinity
	if affinity == nil || affinity.Required == nil {
		return "*"
	}
	values := sets.New[string]()
	for _, term := range affinity.Required.NodeSelectorTerms {
		requirements := slices.Concat(term.MatchExpressions, term.MatchFields)
		hasNode := slices.ContainsFunc(requirements, isNodeRequirement)
		for _, requirement := range requirements {
			if !hasNode || isNodeRequirement(requirement) {
				values.Insert(requirement.Values...)
			}
		}
	}
	return strings.Join(sets.List(values), ",")
}
