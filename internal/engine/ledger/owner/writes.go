package owner

import (
	"cmp"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/counter"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/router"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

var writeChecks = rules.SelectChecks[rules.WriteView]()

// foreignWrite marks a dedicated node or pool that has been written on behalf of another tenant.
type foreignWrite struct {
	// owner is the tenant that it was dedicated to, which the write may have changed.
	owner string
	mask  rules.Mask
}

func (s *State) getForeignWrites(scope counter.Scope) *map[counter.Scope]foreignWrite {
	return &s.shards[batch.GetShard(scope.Target, len(s.shards))].foreignWrites
}

// evaluateWrite must precede a put or delete of a node or pool, which leaves it dedicated to dedication.
func (w *Worker) evaluateWrite(scope counter.Scope, kind action.Kind, dedication string) {
	writes, writer := w.getForeignWrites(scope), w.Reporter.GetAction().Tenant
	write := (*writes)[scope]
	switch owner := cmp.Or(write.owner, w.getDedicatedTenant(scope)); {
	case w.context.Purpose == batch.Snapshot:
		if dedication != w.getDedicatedTenant(scope) {
			w.removeForeignWrite(scope)
		}
	case w.context.Purpose != batch.Actions || !w.context.Settings.Has(feature.DedicatedScopeWrites):
	case router.IsOtherTenant(writer, owner):
		write.owner = strings.Clone(owner)
		report.Evaluate[rules.WriteView](&w.Reporter, writeChecks, &writeView{w.getSubject(scope), strings.Clone(writer), write.owner, kind}, &write.mask)
		store.Put(writes, scope, write)
	default:
		w.removeForeignWrite(scope)
	}
}

func (w *Worker) removeForeignWrite(scope counter.Scope) {
	writes := *w.getForeignWrites(scope)
	if write, found := writes[scope]; found {
		report.Remove[rules.WriteView](&w.Reporter, writeChecks, &writeView{subject: w.getSubject(scope)}, write.mask)
		delete(writes, scope)
	}
}

func (w *Worker) rebuildForeignWrites(writes map[counter.Scope]foreignWrite) {
	for scope, write := range writes {
		report.Evaluate[rules.WriteView](&w.Reporter, writeChecks, &writeView{subject: w.getSubject(scope), owner: write.owner}, &write.mask)
		writes[scope] = write
	}
}

func (s *State) answerWriteQuery(query *report.Query, scope counter.Scope) bool {
	write, found := (*s.getForeignWrites(scope))[scope]
	return found && report.Answer[rules.WriteView](query, writeChecks, &writeView{subject: s.getSubject(scope), owner: write.owner})
}

// writeView implements rules.WriteView.
type writeView struct {
	subject       api.Subject
	writer, owner string
	kind          action.Kind
}

func (v *writeView) GetSubject() api.Subject { return v.subject }

func (v *writeView) AppendTenants(tenants []string) []string { return append(tenants, v.owner) }

func (v *writeView) FormatName() string { return rules.FormatScope(v.subject) }

func (v *writeView) GetWrite() (writer, owner, kind string) {
	return v.writer, v.owner, v.kind.String()
}
