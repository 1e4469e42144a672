package ledger

import (
	"runtime"
	"slices"

	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/base/offheap"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/ownrules"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/router"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/settings"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// configureOwnRules replaces the own rules by those of the settings, and reports whether they differ. A
// batch.Rebuild must then follow.
func (l *Ledger) configureOwnRules() (isChanged bool) {
	definitions, measures := l.context.Settings.ListOwnRules(), l.context.Settings.ListMeasures()
	if l.ownRules.HasDefinitions(definitions, measures) {
		return false
	}
	l.ownRules.Free()
	l.ownRules = nil
	l.pipeline.router.SetObserver(nil)
	if len(definitions)+len(measures) > 0 {
		l.ownRules = ownrules.New(&l.context, l.tracker, l.cluster, definitions, measures, contents{&l.pipeline})
		l.pipeline.router.SetObserver(l.ownRules)
	}
	return true
}

// rebuildOwnRules is their part of a batch.Rebuild. It merges the conditions in portions, since their events are larger than they are.
func (l *Ledger) rebuildOwnRules(output *Output) {
	switch {
	case !l.needsRebuild:
		l.grantListingBudget()
	case l.limitBytes > 0 && l.ownRules.HasStoredUnlisted():
		l.ownRules.SetListingBudget(0) // Under a limit, a loaded ledger lists exactly what the stored one did.
	}
	reporter := &report.Reporter{Context: &l.context}
	mergeEvents := func() { l.tracker.Merge([]*report.Reporter{reporter}, l.getHeader(), output) }
	l.ownRules.EvaluateAll(reporter, mergeEvents)
	mergeEvents()
}

// SetLimit states the size at which the caller stops the ledger, or 0 for none. It decides how many conditions of own rules
// each later call lists, and changes no verdict.
func (l *Ledger) SetLimit(byteCount int64) { l.limitBytes = byteCount }

// minListedBytes is the size of the conditions of own rules that even a full ledger lists, up to an eighth of its limit.
const minListedBytes = 256 << 10

// computeListingBudget returns what the conditions of own rules may add in one call. That is an eighth of the free memory,
// because their events take several times their size until they are merged. In all they take no more than stays free.
func (l *Ledger) computeListingBudget(current *settings.Settings, limitBytes int64) int64 {
	if limitBytes == 0 || !current.Has(feature.UnlistedFindings) {
		return ownrules.NoListingBudget
	}
	freeBytes, listedBytes := limitBytes-l.CountBytes(), l.tracker.CountOwnBytes()
	return max(min(freeBytes/8, (freeBytes-listedBytes)/2), min(minListedBytes, limitBytes/8)-listedBytes, 0)
}

// grantListingBudget must precede each call that evaluates own rules.
func (l *Ledger) grantListingBudget() {
	if l.ownRules != nil {
		l.ownRules.SetListingBudget(l.computeListingBudget(l.context.Settings, l.limitBytes))
	}
}

// EstimateConfigureGrowth returns about what Configure would add to CountBytes: the conditions of the own rules that the ledger
// lacks, less those of the rules that they replace. It evaluates both on every subject. limitBytes is as in SetLimit.
func (l *Ledger) EstimateConfigureGrowth(evaluation *config.Evaluation, featureVersion int, limitBytes int64) int64 {
	if len(evaluation.OwnRules) == 0 {
		return 0
	}
	defer runtime.KeepAlive(l)
	context := &batch.Context{Heap: offheap.NewHeap(), Purpose: batch.Rebuild}
	defer context.Heap.Hold()()
	context.Settings = settings.New(l.cluster, evaluation, featureVersion, &context.Rules)
	estimateDifference := func(listed, excluded []config.OwnRule) int64 {
		listed = slices.DeleteFunc(slices.Clone(listed), func(rule config.OwnRule) bool {
			return slices.ContainsFunc(excluded, func(other config.OwnRule) bool {
				return other.Name == rule.Name && other.GetDefinition() == rule.GetDefinition()
			})
		})
		for _, rule := range listed {
			context.Rules.Ensure(rule.Name)
		}
		trial := ownrules.New(context, nil, l.cluster, listed, nil, contents{&l.pipeline})
		trial.SetListingBudget(l.computeListingBudget(context.Settings, limitBytes))
		return trial.EstimateConditionBytes()
	}
	before, after := l.context.Settings.ListOwnRules(), context.Settings.ListOwnRules()
	addedBytes := estimateDifference(after, before)
	if addedBytes == 0 {
		return 0
	}
	return max(addedBytes-estimateDifference(before, after), 0)
}

// ListUsage returns what each tenant holds under the fleet limits, by config.FleetMeasure.GetID.
func (l *Ledger) ListUsage() map[string]map[string]int64 { return l.ownRules.ListUsage() }

// forgetRemovedRules frees the indexes of the own rules that the settings lack, once a review has ended their conditions.
func (l *Ledger) forgetRemovedRules() {
	l.context.Rules.RemoveOwn(func(rule *rules.Rule) bool {
		return !slices.ContainsFunc(l.context.Settings.ListOwnRules(), func(own config.OwnRule) bool { return own.Name == rule.Name })
	})
}

// contents implements ownrules.Contents.
type contents struct{ *pipeline }

func getRouterKind(kind rules.ObjectKind) router.ObjectKind {
	if kind == rules.PodObject {
		return router.Pod
	}
	return router.Claim
}

func (c contents) ReadIdentity(kind rules.ObjectKind, id string, read *rules.Object) bool {
	return c.router.GetDirectory().ReadIdentity(getRouterKind(kind), id, read) != 0
}

func (c contents) Read(kind rules.ObjectKind, key string, read *rules.Object) bool {
	directory := c.router.GetDirectory()
	switch kind {
	case rules.NamespaceObject:
		index, found := directory.FindNamespace(key)
		return found && c.router.ReadNamespace(index, read)
	case rules.NodeObject:
		index, found := directory.FindNode(key)
		return found && c.owners.ReadNode(index, read)
	case rules.PoolObject:
		index, found := directory.FindPool(key)
		return found && c.owners.ReadPool(index, read)
	}
	handle := directory.ReadIdentity(getRouterKind(kind), key, read)
	if handle == 0 {
		return false
	}
	if kind == rules.ClaimObject {
		c.tenants.GetRecords().ReadEntries(handle, read)
		return true
	}
	directory.ReadPlacement(handle, read)
	read.Amounts = ownrules.MergeRequests(read.Amounts, c.router.GetTrackers().GetUnchargedRequests(key))
	c.router.VisitListed(router.Pod, key, func(id string) { read.Names = append(read.Names, id) })
	return true
}

func (c contents) VisitAll(kind rules.ObjectKind, visit func(key, namespace string)) {
	if directory := c.router.GetDirectory(); kind == rules.PodObject || kind == rules.ClaimObject {
		directory.VisitObjects(getRouterKind(kind), visit)
	} else {
		directory.VisitNames(kind, func(name string) { visit(name, "") })
	}
}

func (c contents) VisitReferrers(kind rules.ObjectKind, key string, visit func(id string)) {
	switch directory := c.router.GetDirectory(); kind {
	case rules.NodeObject:
		if index, found := directory.FindNode(key); found {
			c.owners.VisitPods(index, visit)
		}
	case rules.PoolObject:
		if index, found := directory.FindPool(key); found {
			c.owners.VisitClaims(index, visit)
		}
	default:
		c.router.VisitListed(router.Claim, key, visit)
	}
}

func (c contents) FindObject(kind rules.ObjectKind, id string) store.Handle {
	return c.router.GetDirectory().FindLiveObject(getRouterKind(kind), id)
}

func (c contents) GetID(kind rules.ObjectKind, handle store.Handle) string {
	return c.router.GetDirectory().GetID(getRouterKind(kind), handle)
}

func (c contents) SortObjects(kind rules.ObjectKind, handles []store.Handle) []store.Handle {
	return c.router.GetDirectory().SortObjects(getRouterKind(kind), handles)
}

func (c contents) VisitByHash(kind rules.ObjectKind, hash store.Hash, visit func(id, namespace string)) {
	c.router.GetDirectory().VisitByHash(getRouterKind(kind), hash, visit)
}

func (c contents) FindIndex(kind rules.ObjectKind, name string) (uint32, bool) {
	if kind == rules.NodeObject {
		return c.router.GetDirectory().FindNode(name)
	}
	return c.router.GetDirectory().FindNamespace(name)
}

func (c contents) GetPlacement(kind rules.ObjectKind, id, node string) router.Placement {
	directory := c.router.GetDirectory()
	nodeIndex, _ := directory.FindNode(node)
	return directory.GetPlacement(getRouterKind(kind), directory.FindLiveObject(getRouterKind(kind), id), nodeIndex)
}

func (c contents) GetNamespaceName(index uint32) string {
	return c.router.GetDirectory().GetNamespaceName(index)
}

func (c contents) HasObjects(namespace uint32) bool { return c.router.HasObjects(namespace) }

// Flush runs the shards in turn, because starting goroutines would take longer than the few messages since the last call.
func (c contents) Flush(openAction uint32) {
	c.sendSegment(openAction)
	c.applySegment((*pipeline).runStageInTurn)
}
