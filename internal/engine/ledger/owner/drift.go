package owner

import (
	"strings"

	"github.com/google/btree"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/counter"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

const treeDegree = 16

var driftChecks = rules.SelectChecks[rules.DriftView]()

// drift holds the republishes because of which the charges on one pool counter are not as published, one for each
// held device. Between actions it has at least one.
type drift struct {
	republishes *btree.BTreeG[api.Republish]
	// difference is the sum of their After less the sum of their Before, modulo 2^128.
	difference uint128.Value
	mask       rules.Mask
	// isTouched reports that the drift is in Worker.touchedDrifts.
	isTouched bool
}

type driftRef struct {
	pool    uint32
	counter string
}

// indexDrift adds (1) or removes (-1) what a device's republishes contribute to the drift of its pool's counters.
func (w *Worker) indexDrift(poolIndex, deviceIndex uint32, delta int64) {
	target := &w.pools[poolIndex]
	republishes := target.republishes.GetMap()[deviceIndex]
	w.counterUpdater.ByteDelta += delta * republishBytes * int64(len(republishes))
	if dropped := republishes[len(republishes)-1].Republish; dropped.Effect == api.EffectDropped {
		for name, charged := range target.devices.Get(deviceIndex).frozen.get().All() {
			if charged > 0 {
				dropped.Before = charged
				w.countDrift(driftRef{poolIndex, name}, dropped, delta)
			}
		}
		return
	}
	for _, republish := range republishes {
		if republish.Effect == api.EffectRepriced {
			w.countDrift(driftRef{poolIndex, republish.counter}, republish.Republish, delta)
		}
	}
}

func (w *Worker) countDrift(ref driftRef, republish api.Republish, delta int64) {
	target := &w.pools[ref.pool]
	current := target.drifts.GetMap()[ref.counter]
	if current == nil {
		isLess := func(a, b api.Republish) bool { return compareRepublishes(a, b) < 0 }
		current = &drift{republishes: btree.NewWithFreeListG(treeDegree, isLess, btree.NewFreeListG[api.Republish](0))}
		target.drifts.Put(w.context.Heap, strings.Clone(ref.counter), current)
	}
	if delta > 0 {
		current.republishes.ReplaceOrInsert(republish)
		current.difference = current.difference.Add(uint128.New(republish.After)).Subtract(uint128.New(republish.Before))
	} else {
		current.republishes.Delete(republish)
		current.difference = current.difference.Add(uint128.New(republish.Before)).Subtract(uint128.New(republish.After))
	}
	if !current.isTouched {
		current.isTouched = true
		w.touchedDrifts = append(w.touchedDrifts, ref)
	}
}

func (w *Worker) evaluateDrifts() {
	for _, ref := range w.touchedDrifts {
		drifts := &w.pools[ref.pool].drifts
		touched := drifts.GetMap()[ref.counter]
		touched.isTouched = false
		if touched.republishes.Len() > 0 {
			w.evaluateDrift(ref)
			continue
		}
		report.Remove[rules.DriftView](&w.Reporter, driftChecks, &driftView{w.State, ref}, touched.mask)
		drifts.Delete(w.context.Heap, ref.counter)
	}
	clear(w.touchedDrifts)
	store.Truncate(&w.touchedDrifts)
}

func (w *Worker) evaluateDrift(ref driftRef) {
	report.Evaluate[rules.DriftView](&w.Reporter, driftChecks, &driftView{w.State, ref}, &w.pools[ref.pool].drifts.GetMap()[ref.counter].mask)
}

// listCounterRepublishes returns the first of the republishes that hide or misprice a charge on a pool counter.
func (s *State) listCounterRepublishes(poolIndex uint32, name string) (listed []api.Republish) {
	if current := s.pools[poolIndex].drifts.GetMap()[name]; current != nil {
		current.republishes.Ascend(func(republish api.Republish) bool {
			republish.Version = s.context.GetVersion(republish.Version)
			listed = append(listed, republish)
			return len(listed) < rules.MaxRepublishes
		})
	}
	return listed
}

// driftView implements rules.DriftView.
type driftView struct {
	state *State
	driftRef
}

func (v *driftView) GetSubject() api.Subject {
	return api.Subject{Pool: v.state.directory.GetPoolName(v.pool), Counter: v.counter}
}

func (v *driftView) AppendTenants(tenants []string) []string { return tenants }

func (v *driftView) HasRepublishes() bool {
	return v.state.pools[v.pool].drifts.GetMap()[v.counter] != nil
}

func (v *driftView) FormatAmounts() (charged, published string) {
	target := &v.state.pools[v.pool]
	used := target.counters.GetUsed(v.counter)
	unit, _ := target.units.Get(v.counter)
	return used.Format(unit), used.Add(target.drifts.GetMap()[v.counter].difference).Format(unit)
}

func (v *driftView) DescribeUsage(evidence *api.Evidence) {
	source, scope := &counters{State: v.state}, getPoolScope(v.pool)
	// The counter has no row if it is unlisted and its devices were all frozen at a cost of 0.
	if view := counter.FindView(v.state.context, source, scope, v.counter); view != nil {
		view.DescribeUsage(evidence)
	} else {
		source.DescribeScope(scope, v.counter, evidence)
	}
}
