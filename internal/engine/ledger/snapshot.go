package ledger

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// snapshotPutOrder is the order in which the objects of a snapshot are applied.
var snapshotPutOrder = [...]action.Kind{
	action.KindPutNode, action.KindPutPool, action.KindPutNamespace, action.KindPutPolicy, action.KindPutQuota,
	action.KindAllocate, action.KindBind, action.KindPutCounter, action.KindPutCharges, action.KindPutRoleBinding,
}

// applySnapshot applies a snapshot as a sequence of ordinary removals and puts, which the stages evaluate as one action.
// It reads every part once to learn what is listed, and again for each kind that the part has.
func (l *Ledger) applySnapshot(work *workspace, source *partSource, output *Output) error {
	listed, err := indexSnapshot(source)
	if err != nil {
		return err
	}
	isWidened := l.setCoverage(listed.coverage)
	if !l.context.Settings.Has(feature.SnapshotRules) {
		l.context.SnapshotSubjects = l.tracker.IndexSnapshotSubjects()
	}
	if listed.hasKind(action.KindPutCounter) && !listed.hasKind(action.KindPutQuota) {
		l.context.FormerQuotaTenants = l.tracker.IndexExceededQuotaTenants()
	}
	keepsClaims := l.mayOmitClaims(listed)
	l.startBatch(work, batch.Snapshot, []*action.Action{source.header}, listed.objectCount)
	l.trackers.BeginSnapshot(listed.omittedSources)
	l.pipeline.router.StartAction()
	listed.keepsObjects = l.context.Settings.Has(feature.ObjectLimits) && listed.hasOmittedObjects
	l.pipeline.router.RemoveUnlisted(listed, keepsClaims)
	// The new objects take the memory of the removed ones and of the index.
	keyCount := listed.keys.count
	listed.keys = fingerprintSet{}
	l.pipeline.Flush(0)
	l.pipeline.reclaimRecords()
	l.pipeline.router.ReservePods(min(listed.bindCount, keyCount))
	for _, kind := range snapshotPutOrder {
		if !listed.hasKind(kind) {
			continue
		}
		err := l.routeParts(source,
			func(index int) bool { return listed.partKinds[index].has(kind) },
			func(object action.Body) bool { return object.Kind() == kind && listed.takeOccurrence(object) })
		if err != nil {
			return err
		}
	}
	l.trackers.RemoveUnlisted(keepsClaims, listed.isOmitted)
	l.finishParts(isWidened, output)
	return nil
}

// mayOmitClaims reports whether the coverage of a snapshot says that an unlisted claim can still be live. Releasing
// such a claim would lose its frozen charges, which no later snapshot can restore.
func (l *Ledger) mayOmitClaims(listed *snapshotIndex) bool {
	isUncovered := func(name api.Rule) bool { return l.context.Settings.IsUncovered(rules.Find(name)) }
	return l.context.Settings.Has(feature.UncoveredObjectsKept) &&
		(isUncovered(api.RuleCounterOvercommit) || isUncovered(api.RuleDeviceConflict) && !listed.hasKind(action.KindAllocate))
}
