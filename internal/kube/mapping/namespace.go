package mapping

import (
	"cmp"

	corev1 "k8s.io/api/core/v1"

	"github.com/to-harbor/plimsoll/action"
)

type namespaceRecord struct {
	body          *action.PutNamespace
	isTerminating bool
}

func (m *Mapper) applyNamespace(namespace *corev1.Namespace, isDeleted bool) action.Body {
	if isDeleted {
		delete(m.namespaces, namespace.Name)
		return &action.DeleteNamespace{Name: namespace.Name}
	}
	body := &action.PutNamespace{Name: namespace.Name, Labels: action.NewLabels(namespace.Labels)}
	for _, label := range m.options.TenantLabels {
		body.Tenant = cmp.Or(body.Tenant, namespace.Labels[label])
	}
	previous := m.namespaces[namespace.Name]
	m.namespaces[namespace.Name] = namespaceRecord{body: body, isTerminating: namespace.DeletionTimestamp != nil}
	changed := omitUnchanged(previous.body, body)
	if changed == nil && namespace.DeletionTimestamp != nil {
		return m.restateQuota(namespace.Name)
	}
	return changed
}

func (m *Mapper) getOwner(namespace string) string {
	if record, found := m.namespaces[namespace]; found {
		return record.body.Tenant
	}
	return ""
}

// HasTenants reports whether any namespace has an owner. Without one, no isolation rule can be broken.
func (m *Mapper) HasTenants() bool {
	for _, record := range m.namespaces {
		if record.body.Tenant != "" {
			return true
		}
	}
	return false
}
