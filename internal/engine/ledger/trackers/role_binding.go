package trackers

import (
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

var roleBindingChecks = rules.SelectChecks[rules.RoleBindingView]()

// roleBindingTracker evaluates foreign-role-binding and cluster-role-binding.
type roleBindingTracker struct {
	*context
	// bindings is keyed by namespace and name.
	bindings records.Table
	// bindingsByNamespace lists each binding under its own namespace and those of its subjects.
	bindingsByNamespace records.Multimap
	// changes has the record that each touched key had before the current action, or 0.
	changes records.Changes[string, handle]
	masks   conditionMasks
}

// roleBinding is a record of roleBindingTracker.bindings.
type roleBinding struct {
	// SubjectNamespaces is sorted, and has neither a duplicate nor Namespace.
	action.PutRoleBinding
	// owner is that of Namespace, and grantees lists, sorted, the other owners of SubjectNamespaces. Both are as of
	// the end of the last action.
	owner    string
	grantees []string
}

// roleBindingView implements rules.RoleBindingView.
type roleBindingView struct {
	*context
	before, after roleBinding
}

func (v *roleBindingView) GetSubject() api.Subject {
	return cloneSubject(api.Subject{Tenant: v.after.owner, Namespace: v.after.Namespace, RoleBinding: v.after.Name})
}

func (v *roleBindingView) AppendTenants(tenants []string) []string {
	return append(tenants, v.after.grantees...)
}

func (v *roleBindingView) GetRole() string { return strings.Clone(v.after.Role) }

func (v *roleBindingView) IsClusterWide() bool { return v.after.Namespace == "" }

func (v *roleBindingView) HasOwner() bool { return v.after.owner != "" }

func (v *roleBindingView) NamesAllNamespaces() bool { return v.after.AllNamespaces }

func (v *roleBindingView) ListGrantees() []string { return v.after.grantees }

func (v *roleBindingView) FindGainedPermission() string {
	return strings.Clone(action.FindGainedPermission(v.before.Permissions, v.after.Permissions))
}

func (v *roleBindingView) IsWidened() bool {
	if v.adoptions.Has(v.after.Namespace) {
		return false
	}
	// A binding in a namespace without an owner reached no other tenant.
	wasEvaluated := v.before.Namespace == "" || v.before.owner != ""
	if wasEvaluated && (v.before.AllNamespaces || len(v.before.grantees) > 0) && v.FindGainedPermission() != "" {
		return true
	}
	if wasEvaluated && v.before.AllNamespaces {
		return false
	}
	return v.after.AllNamespaces || slices.ContainsFunc(v.after.SubjectNamespaces, func(namespace string) bool {
		tenant := v.host.GetOwner(namespace)
		_, wasGrantee := slices.BinarySearch(v.before.grantees, tenant)
		return tenant != "" && tenant != v.after.owner && (!wasEvaluated || !wasGrantee) && !v.adoptions.Has(namespace)
	})
}

func (t *roleBindingTracker) encodeBinding(b *roleBinding) string {
	t.value.Reset().WriteStrings(b.Role).WriteList(b.SubjectNamespaces).WriteFlag(b.AllNamespaces).WriteStrings(b.owner).WriteList(b.grantees)
	if len(b.Permissions) > 0 {
		t.value.WriteList(b.Permissions)
	}
	return t.value.String()
}

func decodeRoleBinding(key, value string) (roleBinding, error) {
	reader := records.NewReader(key + value)
	decoded := roleBinding{
		PutRoleBinding: action.PutRoleBinding{
			Namespace: reader.ReadString(), Name: reader.ReadString(), Role: reader.ReadString(),
			SubjectNamespaces: reader.ReadList(), AllNamespaces: reader.ReadFlag(),
		},
		owner: reader.ReadString(), grantees: reader.ReadList(),
	}
	if reader.HasFields() {
		decoded.Permissions = reader.ReadList()
	}
	return decoded, reader.Finish()
}

// getBinding decodes a record. The zero handle gives a binding without subjects.
func (t *roleBindingTracker) getBinding(record handle) roleBinding {
	if record == 0 {
		return roleBinding{}
	}
	return requireDecoded(decodeRoleBinding(t.bindings.GetKey(record), t.bindings.GetValue(record)))
}

func (t *roleBindingTracker) ListTables() []records.StoredTable {
	return []records.StoredTable{{Table: &t.bindings, Restore: func(key, value string) error {
		restored, err := decodeRoleBinding(key, value)
		if err != nil {
			return err
		}
		t.addRecord(key, &restored)
		return nil
	}}}
}

func (t *roleBindingTracker) ListContainers() []records.Container {
	return []records.Container{&t.bindings, &t.bindingsByNamespace, &t.masks}
}

func (t *roleBindingTracker) addRecord(key string, added *roleBinding) {
	record := t.bindings.Add(key, t.encodeBinding(added))
	t.bindingsByNamespace.Add(added.Namespace, record)
	for _, namespace := range added.SubjectNamespaces {
		t.bindingsByNamespace.Add(namespace, record)
	}
}

func (t *roleBindingTracker) removeRecord(record handle) {
	removed := t.getBinding(record)
	t.bindingsByNamespace.Remove(removed.Namespace, record)
	for _, namespace := range removed.SubjectNamespaces {
		t.bindingsByNamespace.Remove(namespace, record)
	}
	t.bindings.Remove(record)
}

func (t *roleBindingTracker) putBinding(body *action.PutRoleBinding) {
	key, added := records.JoinKey(body.Namespace, body.Name), roleBinding{PutRoleBinding: *body}
	added.SubjectNamespaces = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(body.SubjectNamespaces))),
		func(namespace string) bool { return namespace == body.Namespace })
	t.removeBinding(key)
	t.changes.Touch(key, 0)
	t.addRecord(key, &added)
}

func (t *roleBindingTracker) removeBinding(key string) {
	if record := t.bindings.Find(key); record != 0 {
		t.changes.Touch(key, record)
		t.removeRecord(record)
	}
}

func (t *roleBindingTracker) touchNamespace(namespace string) {
	for record := range t.bindingsByNamespace.All(namespace) {
		t.changes.Touch(t.bindings.GetKey(record), record)
	}
}

// updateGrantees brings a record up to date with the owners of its namespaces.
func (t *roleBindingTracker) updateGrantees(key string, record handle) roleBinding {
	current := t.getBinding(record)
	current.owner, current.grantees = t.host.GetOwner(current.Namespace), nil
	for _, namespace := range current.SubjectNamespaces {
		if tenant := t.host.GetOwner(namespace); tenant != "" && tenant != current.owner {
			current.grantees = append(current.grantees, tenant)
		}
	}
	slices.Sort(current.grantees)
	current.grantees = slices.Compact(current.grantees)
	if t.encodeBinding(&current) != t.bindings.GetValue(record) {
		t.removeRecord(record)
		t.addRecord(key, &current)
	}
	return current
}

func (t *roleBindingTracker) TouchAll() {
	for _, key := range t.bindings.ListKeys() {
		t.changes.Touch(key, t.bindings.Find(key))
	}
}

func (t *roleBindingTracker) FinishAction(reporter *report.Reporter) {
	for key, beforeRecord := range t.changes.All() {
		view := &roleBindingView{context: t.context, before: t.getBinding(beforeRecord)}
		if record := t.bindings.Find(key); record != 0 {
			view.after = t.updateGrantees(key, record)
		} else {
			view.after.Namespace, view.after.Name = view.before.Namespace, view.before.Name
		}
		evaluateSubject[rules.RoleBindingView](reporter, roleBindingChecks, view, &t.masks, key)
	}
	t.changes.Reset()
}

func (t *roleBindingTracker) answer(query *report.Query) bool {
	key := records.JoinKey(query.Subject.Namespace, query.Subject.RoleBinding)
	record := t.bindings.Find(key)
	return record != 0 && report.Answer[rules.RoleBindingView](query, roleBindingChecks, &roleBindingView{context: t.context, after: t.updateGrantees(key, record)})
}
