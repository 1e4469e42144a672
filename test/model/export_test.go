package model

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// ListObjects returns everything that own rules can read, by kind and key. Pods and claims have no display name.
func (l *Ledger) ListObjects() (objects [rules.ObjectKindCount]map[string]*rules.Object) {
	for kind := range objects {
		objects[kind] = map[string]*rules.Object{}
	}
	for name, stated := range l.namespaces {
		objects[rules.NamespaceObject][name] = &rules.Object{
			Name: name, Tenant: l.getNamespaceOwner(name), Labels: stated.body.Labels, IsSystem: stated.body.System, IsDeleted: stated.isDeleted,
		}
	}
	for name, stated := range l.nodes {
		objects[rules.NodeObject][name] = &rules.Object{
			Name: name, Tenant: stated.body.Tenant, Labels: stated.body.Labels, Amounts: stated.body.Capacity, IsDeleted: stated.isDeleted,
		}
	}
	for name, stated := range l.pools {
		if stated.isAwaited {
			continue
		}
		pool := &rules.Object{Name: name, Tenant: stated.body.Tenant, Node: stated.body.Node, IsDeleted: stated.isDeleted}
		for _, device := range stated.body.Devices {
			pool.Names = append(pool.Names, device.Name)
		}
		slices.Sort(pool.Names)
		objects[rules.PoolObject][name] = pool
	}
	for id, live := range l.claims {
		objects[rules.ClaimObject][id] = &rules.Object{Tenant: live.tenant, Namespace: live.namespace}
		for _, held := range live.entries {
			objects[rules.ClaimObject][id].Entries = append(objects[rules.ClaimObject][id].Entries, held.Entry)
		}
	}
	for id, live := range l.pods {
		objects[rules.PodObject][id] = &rules.Object{
			Tenant: live.tenant, Namespace: live.namespace, Node: live.node, Amounts: listAllRequests(live), Names: slices.Compact(slices.Sorted(slices.Values(live.claims))),
		}
	}
	return objects
}

// IsAdoptable reports whether the next owner of a namespace adopts its objects.
func (l *Ledger) IsAdoptable(name string) bool { return l.isAdoptable(name) }

func listAllRequests(live *pod) action.Amounts {
	values := map[string]int64{}
	for _, request := range slices.Concat(live.unchargedRequests, live.requests) {
		values[request.Name] = request.Value
	}
	return action.NewAmounts(values)
}
