package owner

import (
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/counter"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/format"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/router"
)

// recordReplacement records that the current action gives a node with pods a new UID.
func (w *Worker) recordReplacement(target *node) {
	if w.context.Settings.Has(feature.UncertainVerdicts) && w.context.Purpose != batch.Restore {
		target.lastStaleStamp = w.Reporter.GetCurrentStamp()
	}
}

func (c *counters) HasPredecessor(scope counter.Scope) bool {
	return !scope.IsInPool() && c.nodes[scope.Target].lastStaleStamp != 0
}

func (c *counters) IsStale(scope counter.Scope, holder counter.Holder) bool {
	return !scope.IsInPool() && c.isStale(scope.Target, holder.Stamp)
}

// isStale reports whether a pod whose requests were stated at stamp can be that of the node's predecessor.
func (s *State) isStale(index uint32, stamp batch.Stamp) bool {
	last := s.nodes[index].lastStaleStamp
	return last != 0 && s.context.CompareStamps(stamp, last) <= 0
}

func (v *occupancyView) AreMembersStale() bool {
	if v.scope.IsInPool() || v.state.nodes[v.scope.Target].lastStaleStamp == 0 {
		return false
	}
	for slot := range v.state.iterateMembers(v.scope) {
		key, found := v.state.findOccupancy(v.scope, slot)
		if found && key == v.occupancyKey && !v.state.isStale(v.scope.Target, v.state.getPod(v.scope.Target, slot).GetOrigin().GetStamp()) {
			return false
		}
	}
	return true
}

func (f *Frozen) writeReplacements(w *format.Writer, names *router.Frozen) {
	for index := range f.nodes {
		if stamp := f.nodes[index].lastStaleStamp; stamp != 0 {
			w.StartRecord(format.TagReplacedNode)
			w.WriteStrings(names.GetNodeName(uint32(index)))
			w.WriteIntegers(stamp)
		}
	}
}

func (l *Loader) readReplacement() {
	subject := api.Subject{Node: l.reader.ReadCopy()}
	if scope, found := l.worker.findScope(subject); found && subject.Node != "" {
		l.worker.nodes[scope.Target].lastStaleStamp = l.reader.ReadStamp()
	} else {
		l.reader.Fail("the replaced node %q is unknown", subject.Node)
	}
}
