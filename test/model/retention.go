package model

import (
	"maps"
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// This file has the limits that outlast their publication.

const withdrawalDelay = 5 * time.Minute

func (l *Ledger) isNodeLive(name string) bool {
	return l.nodes[name] != nil && !l.nodes[name].isDeleted
}

func (l *Ledger) withdraw(subject api.Subject) {
	if _, found := l.withdrawals[subject]; !found {
		l.withdrawals[subject] = l.now
	}
}

// findFormerLimits returns the limits that the node of body can retain.
func (l *Ledger) findFormerLimits(body *action.PutNode) action.Amounts {
	if former := l.nodes[body.Name]; l.isNodeLive(body.Name) && (former.body.UID == "" || former.body.UID == body.UID) {
		return former.body.Capacity
	}
	return nil
}

func (l *Ledger) putNode(body *action.PutNode, done *effects) {
	isNew := body.UID != "" && (l.nodes[body.Name] == nil || l.nodes[body.Name].body.UID != body.UID)
	formerLimits, filled := l.findFormerLimits(body), *body
	wasLive, formerTenant := l.isNodeLive(body.Name), l.getNodeTenant(body.Name)
	if l.isNodeLive(body.Name) && l.nodes[body.Name].body.UID != "" && l.nodes[body.Name].body.UID != body.UID {
		l.deleteNode(body.Name)
	}
	maps.DeleteFunc(l.withdrawals, func(subject api.Subject, _ time.Time) bool {
		return subject.Node == body.Name && !slices.Contains(body.Retained, subject.Counter)
	})
	for _, resource := range body.Retained {
		limit, _ := formerLimits.Get(resource)
		filled.Capacity = mergeLimits(filled.Capacity, action.Amounts{{Name: resource, Value: limit}})
		if limit > 0 {
			l.withdraw(api.Subject{Node: body.Name, Counter: resource})
		}
	}
	l.nodes[body.Name] = &published[action.PutNode]{body: &filled}
	l.recheckRequests(body.Name, done)
	for _, placed := range l.pods {
		if placed.node == body.Name {
			isOnOwnNode := placed.dedication != "" && placed.dedication == l.getNamespaceOwner(placed.namespace)
			if wasLive && formerTenant != body.Tenant || !wasLive && !isOnOwnNode {
				placed.dedication = body.Tenant
			}
			if isNew {
				done.replacedNodes[body.Name], l.lastStaleNodeActions[body.Name] = true, l.actionCount
			}
		}
	}
}

// findUnknownLimits returns the retained resources of a snapshot that have no former limit. It runs before the puts.
func (l *Ledger) findUnknownLimits(objects map[objectKey]action.Body) (unknown []api.Subject) {
	for _, body := range objects {
		if node, isNode := body.(*action.PutNode); isNode {
			for _, resource := range node.Retained {
				if _, isKnown := l.findFormerLimits(node).Get(resource); !isKnown {
					unknown = append(unknown, api.Subject{Node: node.Name, Counter: resource})
				}
			}
		}
	}
	return unknown
}

// inferUnknownLimits makes what the pods of a snapshot request the limit of each such resource.
func (l *Ledger) inferUnknownLimits(unknown []api.Subject, objects map[objectKey]action.Body) {
	for _, subject := range unknown {
		var used int64
		for _, body := range objects {
			if bind, isBind := body.(*action.Bind); isBind && bind.Node == subject.Node {
				amount, _ := bind.Requests.Get(subject.Counter)
				used += min(amount, math.MaxInt64-used)
			}
		}
		if node := l.nodes[subject.Node].body; used > 0 {
			node.Capacity = mergeLimits(node.Capacity, action.Amounts{{Name: subject.Counter, Value: used}})
			l.withdraw(subject)
		}
	}
}

func (l *Ledger) deleteNode(name string) {
	markDeleted(l.nodes[name])
	maps.DeleteFunc(l.withdrawals, func(subject api.Subject, _ time.Time) bool { return subject.Node == name })
	for poolName, pool := range l.pools {
		if pool.isRetained && pool.body.Node == name {
			l.deletePool(poolName)
		}
	}
	for key, definition := range l.definitions {
		if definition.isRetained && definition.body.Node == name {
			l.deleteCounter(key)
		}
	}
}

func (l *Ledger) deletePool(name string) {
	pool := l.pools[name]
	if pool == nil || pool.isDeleted {
		return
	}
	pool.isRetained = pool.body.Retain && l.isNodeLive(pool.body.Node)
	pool.isDeleted = !pool.isRetained
	if pool.isRetained {
		l.withdraw(api.Subject{Pool: name})
	} else {
		delete(l.withdrawals, api.Subject{Pool: name})
		// A deleted pool has no UUIDs, even if an incomplete put_pool cancels the deletion.
		anonymous := *pool.body
		anonymous.Devices = slices.Clone(anonymous.Devices)
		for index := range anonymous.Devices {
			anonymous.Devices[index].UUID = ""
		}
		pool.body = &anonymous
	}
}

func (l *Ledger) putIncompletePool(body *action.PutPool) {
	kept, isAwaited := action.PutPool{Name: body.Name}, true
	if former := l.pools[body.Name]; former != nil {
		kept, isAwaited = *former.body, former.isAwaited
	}
	kept.Node, kept.Retain = body.Node, body.Retain
	l.pools[body.Name] = &published[action.PutPool]{body: &kept, isAwaited: isAwaited}
	l.withdraw(api.Subject{Pool: body.Name})
}

// recheckRequests compares each unchecked request on a node, with those of the older pods, to the node's first limit.
func (l *Ledger) recheckRequests(node string, done *effects) {
	uncheckedResources := map[*pod]set[string]{}
	for _, bound := range l.pods {
		uncheckedResources[bound] = bound.uncheckedResources
	}
	for _, checked := range l.pods {
		if checked.node != node {
			continue
		}
		occupancy, isMisplaced := l.findOccupancyCondition(*checked)
		done.uncheckedOccupancies.addIf(isMisplaced && checked.isPlacementUnchecked, occupancy)
		unpublished := set[string]{}
		for resource := range checked.uncheckedResources {
			if limit, _ := l.nodes[node].body.Capacity.Get(resource); limit == 0 && slices.Contains(l.nodes[node].body.Retained, resource) {
				unpublished[resource] = true
				done.awaitedCounters[counterKey{kind: nodeCounter, owner: node, name: resource}] = true
				continue
			}
			key, used := counterKey{kind: nodeCounter, owner: node, name: resource}, new(big.Int)
			for _, other := range l.pods {
				isOlder := other.bindOrdinal <= checked.bindOrdinal
				if other.changedAt == checked.changedAt && checked.isChangedBySnapshot {
					isOlder = uncheckedResources[other][resource]
				}
				if request, _ := other.requests.Get(resource); other.node == node && isOlder {
					used.Add(used, big.NewInt(request))
				}
			}
			done.recheckedCounters.addIf(used.Cmp(big.NewInt(l.measureState().limits[key])) > 0, key)
		}
		checked.uncheckedResources, checked.isPlacementUnchecked = unpublished, false
	}
}

// updateStrandedCounters ends an action.
func (l *Ledger) updateStrandedCounters() {
	held := map[namedKey]time.Time{}
	for _, each := range l.holders {
		for key := range each.isExclusive {
			if since, found := l.strandedSince[key]; found {
				held[key] = since
			} else if key.family == action.FamilyStranded {
				held[key] = l.now
			}
		}
	}
	l.strandedSince = held
}
