package mapping

import (
	"net/netip"
	"slices"

	corev1 "k8s.io/api/core/v1"

	"github.com/to-harbor/plimsoll/action"
)

type nodeRecord struct {
	body     *action.PutNode
	podCIDRs []netip.Prefix
}

func (m *Mapper) applyNode(node *corev1.Node, isDeleted bool) action.Body {
	previousCIDRs := m.nodes[node.Name].podCIDRs
	body := m.storeNode(node, isDeleted)
	if !slices.Equal(previousCIDRs, m.nodes[node.Name].podCIDRs) && m.isPolicyChangedByNode(node.Name, previousCIDRs) {
		return snapshotMarker
	}
	return body
}

func (m *Mapper) storeNode(node *corev1.Node, isDeleted bool) action.Body {
	if isDeleted {
		delete(m.nodes, node.Name)
		return &action.DeleteNode{Name: node.Name}
	}
	capacity := convertResources(node.Status.Allocatable)
	body := &action.PutNode{
		Name:     node.Name,
		Tenant:   node.Labels[m.options.DedicatedLabel],
		Capacity: capacity,
		Labels:   action.NewLabels(node.Labels),
		Units:    listUnits(getResourceUnit, capacity),
	}
	previous := m.nodes[node.Name]
	m.nodes[node.Name] = nodeRecord{body: body, podCIDRs: parseCIDRs(node.Spec.PodCIDRs...)}
	return omitUnchanged(previous.body, body)
}
