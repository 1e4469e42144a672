package ledger

import (
	"strings"

	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// HasNode reports whether the ledger has the node name, or a pod on it.
func (l *Ledger) HasNode(name string) bool {
	_, found := l.pipeline.router.GetDirectory().FindNode(name)
	l.finishRead(&found)
	return found
}

// HasTenant reports whether the tenant name has a namespace, a live object or a quota.
func (l *Ledger) HasTenant(name string) bool {
	_, found := l.pipeline.router.GetDirectory().FindTenant(name)
	l.finishRead(&found)
	return found
}

// ListNodeNames returns the names for which HasNode is true, in no order.
func (l *Ledger) ListNodeNames() (names []string) {
	l.pipeline.router.GetDirectory().VisitNames(rules.NodeObject, func(name string) { names = append(names, strings.Clone(name)) })
	l.finishRead(&names)
	return names
}

// ListTenantNames returns the names for which HasTenant is true, in no order.
func (l *Ledger) ListTenantNames() []string {
	names := l.pipeline.router.GetDirectory().ListTenantNames()
	l.finishRead(&names)
	return names
}

// HasPool reports whether the ledger has the pool name, or an entry in it.
func (l *Ledger) HasPool(name string) bool {
	_, found := l.pipeline.router.GetDirectory().FindPool(name)
	l.finishRead(&found)
	return found
}

// ListPoolNames returns the names for which HasPool is true, in no order.
func (l *Ledger) ListPoolNames() (names []string) {
	l.pipeline.router.GetDirectory().VisitNames(rules.PoolObject, func(name string) { names = append(names, strings.Clone(name)) })
	l.finishRead(&names)
	return names
}

// ListDeviceNames returns the listed or held devices of the pools of node, or else of pool, in no order.
func (l *Ledger) ListDeviceNames(node, pool string) []string {
	names := l.pipeline.owners.ListDeviceNames(node, pool)
	l.finishRead(&names)
	return names
}
