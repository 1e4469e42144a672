package ledger

import (
	"runtime"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// ListFindings returns a page of the active conditions, sorted by rule and subject, and the cursor of the next page if
// there is one. It omits the rules that are off or not covered, and ignores exceptions. Its cost follows the page.
func (l *Ledger) ListFindings(query FindingQuery) (findings []api.Finding, next string) {
	findings, next = l.tracker.ListFindings(query, l.getHeader())
	l.finishRead(&findings)
	return findings, next
}

// Findings returns all findings.
func (l *Ledger) Findings() []api.Finding {
	findings, _ := l.ListFindings(FindingQuery{})
	return findings
}

// GetFinding returns the finding of an active condition. Its Condition is the key whose clearing ends it.
func (l *Ledger) GetFinding(key api.ConditionKey) (api.Finding, bool) {
	finding, found := l.tracker.GetFinding(key, l.getHeader())
	l.finishRead(&finding)
	return finding, found
}

// CountFindings returns a count for each rule that has findings, sorted by rule. Its cost does not depend on the state.
// The caller must not modify them.
func (l *Ledger) CountFindings() []FindingCount { return l.tracker.CountFindings() }

// IsConditionActive reports whether the condition or group with key has not cleared.
func (l *Ledger) IsConditionActive(key api.ConditionKey) bool {
	defer runtime.KeepAlive(l)
	return l.tracker.IsActive(key)
}

// ResetConditions forgets how the conditions came about, derives them from the contents and the configuration, and
// sets the clock. All count as reported, so each ends with a Cleared: of its own key for the first
// report.MaxNamedConditions of a rule, and of the rule's group. Ledgers with equal contents are equal afterwards.
func (l *Ledger) ResetConditions(now time.Time) {
	l.checkViews()
	l.context.Now = now
	l.pipeline.router.MarkListedClaimsReleased()
	l.tracker.Free()
	l.tracker = report.NewTracker(&l.context, l.answerQuery)
	l.ownRules.Free()
	l.ownRules = nil
	l.configureOwnRules()
	l.rescan(batch.Rebuild, new(Output))
	l.tracker.AnnounceAll()
	l.finishCall(new(Output))
}

// SuppressExceptedCondition follows ResetConditions, which forgets the actor and the violated rule. If an exception
// covers the condition with key whatever those were, it returns true, and the condition is announced when that exception ends.
func (l *Ledger) SuppressExceptedCondition(key api.ConditionKey) bool {
	defer runtime.KeepAlive(l)
	return l.tracker.SuppressExceptedCondition(key)
}

func (l *Ledger) answerQuery(query *report.Query) bool {
	if rules.IsOwn(query.Rule.Name) {
		return l.ownRules.Answer(query)
	}
	if query.Subject.Family != "" {
		return l.trackers.Answer(query)
	}
	return l.pipeline.router.AnswerQuery(query) || l.pipeline.owners.AnswerQuery(query) || l.pipeline.tenants.AnswerQuery(query) || l.trackers.Answer(query)
}

// expireTimers updates the conditions that depend on the clock.
func (l *Ledger) expireTimers(output *Output) {
	work := workspacePool.Get().(*workspace)
	l.startBatch(work, batch.Rescan, nil, 0)
	l.trackers.ExpireTimers(&work.router.Reporter)
	l.finishBatch(output)
	workspacePool.Put(work)
}

// rescan evaluates the counters for a batch.Rescan, or every subject for a batch.Rebuild. A review must follow.
func (l *Ledger) rescan(purpose batch.Purpose, output *Output) {
	work := workspacePool.Get().(*workspace)
	l.startBatch(work, purpose, nil, 0)
	if purpose == batch.Rebuild {
		l.tracker.StartRebuild()
		l.pipeline.router.Rebuild()
		l.trackers.EvaluateAll(&work.router.Reporter)
		work.tenants[0].Rebuild()
		work.owners[0].Rebuild()
		if l.ownRules != nil {
			l.rebuildOwnRules(output)
		}
		l.needsRebuild = false
	} else {
		work.owners[0].RescanCounters()
	}
	l.finishBatch(output)
	workspacePool.Put(work)
}

// IsReleaseExcepted reports whether an exception of release-in-use covers the claim of listing for every actor.
func (l *Ledger) IsReleaseExcepted(listing api.Subject) bool {
	rule := rules.Find(api.RuleReleaseInUse)
	return l.context.Settings.MatchesException(rule, new(rules.SelectFields(listing, rule.SubjectFields)), "", l.context.Now)
}
