package router

import (
	"strings"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// Writes are evaluated at once, not at the end of the action, because a later change cannot undo who made them.

var writeChecks = rules.SelectChecks[rules.WriteView]()

// writeMark is what a namespace, policy or quota remembers of its newest write.
type writeMark struct {
	// isForeign reports that it was made on behalf of a tenant that was not the owner.
	isForeign bool
	mask      rules.Mask
}

// isForeignWrite reports whether the current action is made on behalf of a tenant that is not owner.
func (r *Router) isForeignWrite(owner string) bool {
	writer := r.work.Reporter.GetAction().Tenant
	return writer != "" && writer != owner && r.context.Purpose == batch.Actions
}

func (r *Router) getQuotaSubject(tenantIndex uint32) api.Subject {
	return api.Subject{Tenant: r.directory.GetTenantName(tenantIndex)}
}

func (r *Router) newDefinitionWriteView(subject api.Subject, owner uint32) rules.WriteView {
	return &writeView{router: r, subject: subject, name: rules.FormatDefinition(subject), owner: owner}
}

// evaluateDefinitionWrite evaluates a write of a namespace, policy or quota.
// A snapshot repairs a foreign write only if isChanged reports that it states something else.
func (r *Router) evaluateDefinitionWrite(mark *writeMark, subject api.Subject, owner uint32, isChanged bool) {
	if r.context.Purpose == batch.Snapshot && !isChanged && r.context.Settings.Has(feature.LastingForeignWrites) {
		return
	}
	if !r.isForeignWrite(r.directory.GetTenantName(owner)) {
		r.removeDefinitionWrite(mark, subject)
		return
	}
	mark.isForeign = true
	report.Evaluate(&r.work.Reporter, writeChecks, r.newDefinitionWriteView(subject, owner), &mark.mask)
}

func (r *Router) removeDefinitionWrite(mark *writeMark, subject api.Subject) {
	if mark.isForeign {
		report.Remove(&r.work.Reporter, writeChecks, r.newDefinitionWriteView(subject, NoTenant), mark.mask)
		r.removeSeizedOwners(subject)
		*mark = writeMark{}
	}
}

func (r *Router) newObjectWriteView(ref objectRef) rules.WriteView {
	identity := r.directory.DescribeObject(ref.kind, ref.handle)
	owner := r.directory.namespaces.Get(r.getObject(ref.kind, ref.handle).namespace).tenant
	return &writeView{router: r, subject: rules.GetObjectSubject(identity), name: rules.FormatObject(identity), owner: owner}
}

// evaluateObjectWrite evaluates a write of a live pod or claim.
func (r *Router) evaluateObjectWrite(kind ObjectKind, handle store.Handle) {
	if r.isForeignWrite(r.directory.namespaces.Get(r.getObject(kind, handle).namespace).tenantName.String()) {
		r.evaluateForeignObject(objectRef{kind, handle})
	}
}

func (r *Router) evaluateForeignObject(ref objectRef) {
	mask := r.foreignObjects[ref]
	report.Evaluate(&r.work.Reporter, writeChecks, r.newObjectWriteView(ref), &mask)
	store.Put(&r.foreignObjects, ref, mask)
}

func (r *Router) removeObjectWrite(ref objectRef) {
	if mask, isForeign := r.foreignObjects[ref]; isForeign {
		report.Remove(&r.work.Reporter, writeChecks, r.newObjectWriteView(ref), mask)
		delete(r.foreignObjects, ref)
	}
}

// findDefinitionWrite returns the mark of a policy, namespace or quota, or nil if it has no row.
func (r *Router) findDefinitionWrite(subject api.Subject) *writeMark {
	switch {
	case subject.Policy != "":
		if index, found := r.findPolicy(subject.Namespace, subject.Policy); found {
			return &r.policies.Get(index).write
		}
	case subject.Namespace != "":
		if index, found := r.directory.namespaces.Find(subject.Namespace); found && r.directory.namespaces.Get(index).definition.isKnown {
			return &r.directory.namespaces.Get(index).write
		}
	default:
		if index, found := r.directory.tenants.Find(subject.Tenant); found {
			return &r.directory.tenants.Get(index).quotaWrite
		}
	}
	return nil
}

// writeView implements rules.WriteView.
type writeView struct {
	router  *Router
	subject api.Subject
	name    string
	owner   uint32
}

func (v *writeView) GetSubject() api.Subject { return v.subject }

func (v *writeView) AppendTenants(tenants []string) []string {
	if index, found := v.router.findSeizedNamespace(v.subject); found {
		tenants = append(tenants, v.router.seizedOwners[index]...)
	}
	return append(tenants, v.router.directory.GetTenantName(v.owner))
}

func (v *writeView) FormatName() string { return v.name }

func (v *writeView) GetWrite() (writer, owner, kind string) {
	r := v.router
	return strings.Clone(r.work.Reporter.GetAction().Tenant), r.directory.GetTenantName(v.owner), r.current.Kind().String()
}
