package tenant

import (
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/counter"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/router"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// Rebuild evaluates every subject of the stage, for a batch.Rebuild in which the worker serves all shards.
func (w *Worker) Rebuild() {
	for index := range w.state.tenants {
		w.counterUpdater.Rescan(getQuotaScope(uint32(index)), &w.state.tenants[index].counters)
	}
	for claim := range w.directory.IterateLiveClaims() {
		source := batch.Operation{Tenant: w.directory.GetTenant(router.Claim, claim), Object: claim}
		w.selectTenant(source.Tenant)
		w.evaluateClaim(&source)
	}
}

// AnswerQuery is the stage's report.Finder.
func (s *State) AnswerQuery(query *report.Query) bool {
	directory := s.records.directory
	if query.Subject.Claim != "" {
		claim := directory.FindLiveObject(router.Claim, query.Subject.Claim)
		return claim != 0 && report.Answer[rules.ClaimView](query, claimChecks, &claimView{records: &s.records, claim: claim})
	}
	index, found := directory.FindTenant(query.Subject.Tenant)
	return found && index != router.NoTenant && counter.AnswerQuery(query, s.context, quotas{s}, getQuotaScope(index))
}

// VisitQuotaCounters visits the counters of a tenant's quota.
func (s *State) VisitQuotaCounters(tenant string, visit func(rules.CounterView) bool) {
	if index, found := s.records.directory.FindTenant(tenant); found && index != router.NoTenant {
		counter.VisitViews(s.context, quotas{s}, getQuotaScope(index), visit)
	}
}
