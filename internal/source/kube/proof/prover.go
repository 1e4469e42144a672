// Package proof supplies a merge.Merger with the facts of the revision proof: the revisions of the kinds that are not
// followed, and a list of each lagging kind at each revision that no watch delivers.
//
// Bookmarks run regardless, so whatever fails here costs only time. See journal/revision-proof.md.
package proof

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"k8s.io/apimachinery/pkg/runtime/schema"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/merge"
)

const (
	// minServerMinorVersion is the first version whose watch cache serves exact lists by default.
	minServerMinorVersion = 34
	// The delay before a list lets a slow watch deliver the missing revision. It grows as the budget is spent, so that slow
	// watches do not exhaust it. It saves lists, and is no part of the proof.
	minHoleDelay = 10 * time.Millisecond
	maxHoleDelay = 200 * time.Millisecond
	// maxListCost bounds one list, and costPerSecond all lists. An object costs 1, a definition definitionCost because of
	// its schemas, and a request requestCost.
	maxListCost    = 5000
	costPerSecond  = 10_000
	maxBurstCost   = 3 * costPerSecond
	definitionCost = 10
	requestCost    = 100
)

// Store is the API server. Its methods are safe for concurrent use.
type Store interface {
	ReadRevision(ctx context.Context) (int64, error)
	ReadSummary(ctx context.Context, kind *commit.Kind, revision int64) (commit.Summary, error)
	WatchRevisions(ctx context.Context, resource schema.GroupVersionResource, startRevision int64, onOpen func(), visit func(int64)) error
	CountStoreOverrides(ctx context.Context) (int, error)
	ListLocalResources(ctx context.Context) (map[schema.GroupResource]string, error)
}

// Prover serves one merge.Merger at a time. It implements agent.Component.
type Prover struct {
	*status
	store             Store
	separateResources []string
	budget            *rate.Limiter
	isDisabled        atomic.Bool
}

// New returns a Prover. separateResources is the operator's list of the plural names in --etcd-servers-overrides.
func New(store Store, separateResources []string, logger *slog.Logger) *Prover {
	return &Prover{status: newStatus(logger), store: store, separateResources: separateResources, budget: rate.NewLimiter(costPerSecond, maxBurstCost)}
}

// Disable ends the use of the proof in this process. violation is a result of merge.Merger.GetViolation.
func (p *Prover) Disable(violation error) {
	p.isDisabled.Store(true)
	p.setFallback(reasonViolation, violation)
}

// AttachMerger enables the proof in a new merger, whose kinds have objectCounts. It returns a task that supplies the facts
// until ctx ends, and never fails.
func (p *Prover) AttachMerger(ctx context.Context, merger *merge.Merger, objectCounts map[*commit.Kind]int, scope commit.Scope) func() error {
	if p.isDisabled.Load() {
		return func() error { return nil }
	}
	if scope.ServerMinorVersion < minServerMinorVersion {
		p.setFallback(reasonServerVersion, fmt.Errorf("version 1.%d of Kubernetes is older than 1.%d", scope.ServerMinorVersion, minServerMinorVersion))
		return func() error { return nil }
	}
	merger.EnableProof(objectCounts)
	watches := &watchSet{prover: p, merger: merger, followed: map[schema.GroupResource]bool{}, ended: make(chan struct{}, 1)}
	for kind := range objectCounts {
		watches.followed[kind.Resource.GroupResource()] = true
	}
	return func() error {
		defer p.setFallback(reasonInactive, errInactive)
		var group sync.WaitGroup
		for kind := range objectCounts {
			group.Go(func() { p.clearHoles(ctx, merger, kind) })
		}
		watches.runAdmissions(ctx)
		group.Wait()
		return nil
	}
}

// clearHoles lists each hole of kind at most once. One that remains waits for the kind's next event or bookmark.
func (p *Prover) clearHoles(ctx context.Context, merger *merge.Merger, kind *commit.Kind) {
	// A list whose hole a slow watch has filled must not delay that of the next hole. The budget bounds their number.
	var lists sync.WaitGroup
	defer lists.Wait()
	var hole merge.Hole
	for ctx.Err() == nil {
		var err error
		hole, err = merger.WaitForHole(ctx, kind, hole.Revision)
		if err != nil {
			return
		}
		if p.waitForListPermit(ctx, merger, kind, hole) {
			revision := hole.Revision
			lists.Go(func() { p.listAtRevision(ctx, merger, kind, revision) })
		}
	}
}

// waitForListPermit charges a list at hole to the budget. It returns false if the list is not needed or not affordable.
func (p *Prover) waitForListPermit(ctx context.Context, merger *merge.Merger, kind *commit.Kind, hole merge.Hole) bool {
	cost := hole.ObjectCount
	if kind == commit.Definitions {
		cost *= definitionCost
	}
	for attempt := 0; ; attempt++ {
		spentFraction := 1 - p.budget.Tokens()/maxBurstCost
		delayContext, cancel := context.WithTimeout(ctx, minHoleDelay+time.Duration(spentFraction*float64(maxHoleDelay-minHoleDelay)))
		isCleared := merger.WaitUntilClear(delayContext, kind, hole.Revision)
		cancel()
		switch {
		// Without the other kinds' watches, most revisions are holes, and lists would only load the API server.
		case isCleared || ctx.Err() != nil || !p.isActive():
			return false
		case cost > maxListCost:
			p.countHole(kind, outcomeTooLarge)
			return false
		case p.budget.AllowN(time.Now(), requestCost+cost):
			return true
		case attempt == 0:
			p.countHole(kind, outcomeOverBudget)
		}
	}
}

func (p *Prover) listAtRevision(ctx context.Context, merger *merge.Merger, kind *commit.Kind, revision int64) {
	summary, err := p.store.ReadSummary(ctx, kind, revision)
	if err == nil {
		merger.AddSummary(kind, revision, summary)
		p.countHole(kind, outcomeListed)
	} else if ctx.Err() == nil {
		p.countHole(kind, outcomeListFailed)
		p.listWarning.Do(func() { p.logger.Warn("a list of the revision proof failed; waiting for a bookmark", "error", err) })
	}
}
