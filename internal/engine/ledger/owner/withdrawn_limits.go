package owner

import (
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/format"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/router"
)

// Only its limit shows whether a resource without a unit returns in a finer one. So a node keeps that of a withdrawn resource.

// listLastLimits returns the node's capacity with its withdrawn limits.
func (d *nodeDefinition) listLastLimits() action.Amounts {
	return sortAmounts(append(d.capacity.get().Unpack(), d.withdrawn.get().Unpack()...))
}

func sortAmounts(amounts action.Amounts) action.Amounts {
	slices.SortFunc(amounts, func(a, b action.Amount) int { return strings.Compare(a.Name, b.Name) })
	return amounts
}

// keepWithdrawnLimits must precede the storing of body, which has the result of MergeNodeUnits.
func (w *Worker) keepWithdrawnLimits(target *node, body *action.PutNode) {
	if !w.context.Settings.Has(feature.WithdrawnLimits) {
		return
	}
	var withdrawn action.Amounts
	for _, limits := range [...]packedText{target.definition.capacity, target.definition.withdrawn} {
		for name, value := range limits.get().All() {
			_, isListed := body.Capacity.Get(name)
			if _, hasUnit := body.Units.Get(name); !isListed && !hasUnit && !target.counters.GetUsed(name).IsZero() {
				withdrawn = append(withdrawn, action.Amount{Name: name, Value: value})
			}
		}
	}
	w.setWithdrawnLimits(&target.definition, w.packer.Pack(sortAmounts(withdrawn)))
}

func (w *Worker) setWithdrawnLimits(stored *nodeDefinition, limits amount.Packed) {
	w.counterUpdater.ByteDelta += int64(len(limits) - len(stored.withdrawn.get()))
	stored.withdrawn.Set(w.context.Heap, string(limits))
}

func (f *Frozen) writeWithdrawnLimits(w *format.Writer, names *router.Frozen) {
	for index := range f.nodes {
		if limits := f.nodes[index].definition.withdrawn.get(); limits != "" {
			w.StartRecord(format.TagWithdrawnLimits)
			w.WriteStrings(names.GetNodeName(uint32(index)))
			w.WriteAmounts(limits)
		}
	}
}

func (l *Loader) readWithdrawnLimits() {
	subject := api.Subject{Node: l.reader.ReadCopy()}
	if scope, found := l.worker.findScope(subject); found && subject.Node != "" && l.worker.nodes[scope.Target].isKnown {
		l.worker.setWithdrawnLimits(&l.worker.nodes[scope.Target].definition, l.reader.ReadAmounts())
	} else {
		l.reader.Fail("the node %q of withdrawn limits is unknown", subject.Node)
	}
}
