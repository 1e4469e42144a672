// Package truth is the simulator's ground truth: a single-threaded model of one cluster that returns the rules
// that each action breaks. It is written from the reference pages alone and shares no code with the ledger.
//
// The caller applies canonical actions in version order, with a snapshot's parts merged, and never changes an
// action afterwards. The model uses the default configuration, and its sums must stay below 2^63.
// Of transactions, named counters, UUIDs and restated claims it covers only what the simulator does with them.
package truth

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// Model is the state of one cluster.
type Model struct {
	namespaces map[string]*namespace
	nodes      map[string]*node
	pools      map[string]*pool
	quotas     map[string]*counterSet
	pods       map[string]*pod
	claims     map[string]*claim
	// listingCounts is the number of times that live pods list each claim.
	listingCounts map[string]int
	selectors     selectorIndex
	namedCounters map[action.Key]*namedCounter
	holders       map[string]*action.PutCharges
	uuids         map[string]uuidHolds

	// The remaining fields describe the action being applied.
	isSnapshot        bool
	brokenRules       []api.Rule
	touchedCounters   []*counter
	touchedNamespaces []*namespace
	unusedObjects     []*lifecycle
	admittedBefore    map[*policy]tenantSet
}

// NewModel returns the model of an empty cluster.
func NewModel() *Model {
	return &Model{
		namespaces:    map[string]*namespace{},
		nodes:         map[string]*node{},
		pools:         map[string]*pool{},
		quotas:        map[string]*counterSet{},
		pods:          map[string]*pod{},
		claims:        map[string]*claim{},
		listingCounts: map[string]int{},
		selectors:     newSelectorIndex(),
		namedCounters: map[action.Key]*namedCounter{},
		holders:       map[string]*action.PutCharges{},
		uuids:         map[string]uuidHolds{},
	}
}

// Apply applies next and returns the rules that it breaks, sorted, or nil if it is safe.
func (m *Model) Apply(next *action.Action) []api.Rule {
	m.brokenRules = nil
	if snapshot, isSnapshot := next.Body.(*action.Snapshot); isSnapshot {
		m.applySnapshot(snapshot)
	} else {
		m.applyBody(next.Tenant, next.Body)
		m.evaluateTouchedObjects()
	}
	m.finishAction()
	if len(m.brokenRules) == 0 {
		return nil
	}
	slices.Sort(m.brokenRules)
	return slices.Compact(m.brokenRules)
}

func (m *Model) applyBody(writer string, body action.Body) {
	switch body := body.(type) {
	case *action.Bind:
		m.bindPod(writer, body)
	case *action.Unbind:
		m.unbindPod(writer, body.Pod)
	case *action.Allocate:
		m.addEntries(m.restateClaim(writer, body))
	case *action.Release:
		m.releaseClaim(writer, body.Claim)
	case *action.PutNode:
		m.putNode(body)
	case *action.PutPool:
		m.holdPendingEntries(m.putPool(body))
	case *action.PutQuota:
		m.checkWriter(writer, body.Tenant)
		m.setLimits(m.getQuota(body.Tenant), body.Limits)
	case *action.PutNamespace:
		m.putNamespace(writer, body)
	case *action.PutPolicy:
		m.putPolicy(writer, body)
	case *action.DeletePolicy:
		m.deletePolicy(writer, body.Namespace, body.Name)
	case *action.DeleteNamespace:
		if target := m.namespaces[body.Name]; target != nil && target.isKnown {
			m.checkWriter(writer, target.tenant)
			m.markDeleted(&target.lifecycle)
		}
	case *action.DeleteNode:
		m.markDeleted(&m.getNode(body.Name).lifecycle)
	case *action.DeletePool:
		m.markDeleted(&m.getPool(body.Name).lifecycle)
	case *action.Transaction:
		for _, change := range body.Changes {
			m.applyBody(writer, change)
		}
	case *action.PutCounter:
		m.putCounter(body)
	case *action.PutCharges:
		m.putCharges(body)
	case *action.DeleteCharges:
		m.deleteCharges(body.Holder)
	default:
		panic("the ground truth does not handle " + body.Kind().String())
	}
}

func (m *Model) evaluateTouchedObjects() {
	for _, touched := range m.touchedCounters {
		m.evaluateCounter(touched)
	}
	for _, touched := range m.touchedNamespaces {
		m.evaluateProtection(touched)
	}
	m.evaluateExposure()
}

// finishAction performs the steps that follow the verdict: it updates baselines and forgets deleted objects.
func (m *Model) finishAction() {
	for _, touched := range m.touchedCounters {
		touched.finishAction()
	}
	for _, object := range m.unusedObjects {
		object.forgetIfUnused()
	}
	m.touchedCounters = m.touchedCounters[:0]
	m.touchedNamespaces = m.touchedNamespaces[:0]
	m.unusedObjects = m.unusedObjects[:0]
}

func (m *Model) reportIf(isBroken bool, rule api.Rule) {
	if isBroken {
		m.brokenRules = append(m.brokenRules, rule)
	}
}

func (m *Model) checkWriter(writer, owner string) {
	m.reportIf(writer != "" && writer != owner, api.RuleCrossTenantWrite)
}

func isAnotherTenant(a, b string) bool { return a != "" && b != "" && a != b }

// lifecycle is the part of a namespace, node or pool that keeps it in force while pods or claims name it.
type lifecycle struct {
	tenant         string
	referenceCount int
	isKnown        bool
	isDeleted      bool
	forget         func()
}

// publish records a put and reports whether it changes the tenant.
func (l *lifecycle) publish(tenant string) bool {
	isChanged := l.tenant != tenant
	l.tenant, l.isKnown, l.isDeleted = tenant, true, false
	return isChanged
}

func (l *lifecycle) forgetIfUnused() {
	if l.referenceCount == 0 && l.isDeleted {
		l.isDeleted = false
		l.forget()
	}
}

func (m *Model) markDeleted(object *lifecycle) {
	object.isDeleted = true
	m.unusedObjects = append(m.unusedObjects, object)
}

func (m *Model) dropReference(object *lifecycle) {
	object.referenceCount--
	if object.referenceCount == 0 {
		m.unusedObjects = append(m.unusedObjects, object)
	}
}
