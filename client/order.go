package client

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/to-harbor/plimsoll/action"
)

// orderTicket is the position of one batch in a batchOrder.
type orderTicket struct {
	// sequence is higher in a later batch.
	sequence uint64
	// acknowledged is closed once the whole batch is durable.
	acknowledged chan struct{}
	// durableClusters has the name of each cluster whose actions are durable in a batch that was split.
	durableClusters sync.Map
	// predecessors has, for earlier batches, the clusters whose actions must be durable there before they are sent in this one.
	predecessors map[*orderTicket]map[*clusterOrder]bool
	// clusters has those of the batch's actions.
	clusters []*clusterOrder
	// skipsActions is set for a batch with a snapshot, or with the start of a further epoch.
	skipsActions bool
	// onProgress, if it is set, is called after a change of durableClusters, and with the clusters that a cell keeps refusing.
	onProgress func(refusedNames []string)
}

var lastTicketSequence atomic.Uint64

func newOrderTicket() *orderTicket {
	return &orderTicket{sequence: lastTicketSequence.Add(1), acknowledged: make(chan struct{})}
}

// isDurable reports whether the batch's actions of cluster are acknowledged.
func (t *orderTicket) isDurable(cluster *clusterOrder) bool {
	select {
	case <-t.acknowledged:
		return true
	default:
		_, isDurable := t.durableClusters.Load(cluster.name)
		return isDurable
	}
}

// reportProgress does nothing if t is nil.
func (t *orderTicket) reportProgress(durableNames, refusedNames []string) {
	if t == nil {
		return
	}
	for _, name := range durableNames {
		t.durableClusters.Store(name, true)
	}
	if t.onProgress != nil {
		t.onProgress(refusedNames)
	}
}

// waitForPredecessors returns the names of the clusters whose predecessors are not durable within splitDelay.
func (t *orderTicket) waitForPredecessors(ctx context.Context) (isWaiting map[string]bool, err error) {
	if len(t.predecessors) == 0 {
		return nil, nil
	}
	waitContext, cancel := context.WithTimeout(ctx, splitDelay)
	defer cancel()
	isWaiting = map[string]bool{}
	for earlier, clusters := range t.predecessors {
		for cluster := range clusters {
			if !earlier.isDurable(cluster) {
				select {
				case <-earlier.acknowledged:
				case <-waitContext.Done():
				}
			}
			if !earlier.isDurable(cluster) {
				isWaiting[cluster.name] = true
			}
		}
	}
	if len(isWaiting) == 0 {
		t.predecessors = nil
	}
	return isWaiting, ctx.Err()
}

// batchOrder keeps a snapshot, and the start of an epoch, behind the earlier batches of its cluster. Other actions can
// arrive in any order, but these make the cell skip the actions that it still lacks. It is keyed by the name without epoch.
type batchOrder map[string]*clusterOrder

type clusterOrder struct {
	name string
	// These describe the last action. lastEpoch is its cluster field.
	lastEpoch        string
	lastVersion      int64
	lastPredecessors []*orderTicket
	// highestVersion is that of all actions of lastEpoch.
	highestVersion int64
	// epochPredecessors includes every unacknowledged batch with an action from before the change to lastEpoch.
	epochPredecessors []*orderTicket
	// tickets includes every unacknowledged batch that has an action of the cluster, oldest first.
	tickets []*orderTicket
	// refusedTickets includes every batch for which a cell keeps refusing the cluster. Only a Sender sets it, and it then stays non-nil.
	refusedTickets []*orderTicket
}

func (c *clusterOrder) isRefused() bool {
	for count := len(c.refusedTickets); count > 0 && c.refusedTickets[count-1].isDurable(c); count-- {
		c.refusedTickets = slices.Delete(c.refusedTickets, count-1, count)
	}
	return len(c.refusedTickets) > 0
}

func (o batchOrder) findCluster(cluster string) *clusterOrder {
	name, _ := action.SplitEpoch(cluster)
	found := o[name]
	if found == nil {
		found = &clusterOrder{name: strings.Clone(name)}
		o[found.name] = found
	}
	return found
}

// canJoin reports whether a can be added to the batch of ticket. A snapshot or the first action of an epoch starts a
// new one if it must wait for a further batch. Other actions do so only for a later batch, so that a batch waits only for older ones.
func (c *clusterOrder) canJoin(ticket *orderTicket, a *action.Action) bool {
	_, isSnapshot := a.Body.(*action.Snapshot)
	return !slices.ContainsFunc(c.listNewPredecessors(ticket, a), func(earlier *orderTicket) bool {
		return ticket.predecessors[earlier] == nil && (isSnapshot || a.Cluster != c.lastEpoch || earlier.sequence > ticket.sequence)
	})
}

// listPredecessors returns the batches that a must not overtake.
func (c *clusterOrder) listPredecessors(a *action.Action) []*orderTicket {
	switch _, isSnapshot := a.Body.(*action.Snapshot); {
	case a.Cluster != c.lastEpoch || isSnapshot && a.Version != c.lastVersion:
		return c.tickets
	case isSnapshot:
		return c.lastPredecessors // The parts of one snapshot can arrive in any order.
	default:
		return c.epochPredecessors // Any action can be the one that starts the chain of its epoch.
	}
}

func (c *clusterOrder) listNewPredecessors(ticket *orderTicket, a *action.Action) []*orderTicket {
	return slices.DeleteFunc(slices.Clone(c.listPredecessors(a)), func(other *orderTicket) bool {
		return other == ticket || other.isDurable(c) || ticket.predecessors[other][c]
	})
}

// addAction records that a is in the batch of ticket, which is new unless canJoin has allowed it.
func (c *clusterOrder) addAction(ticket *orderTicket, a *action.Action) {
	for _, earlier := range c.listNewPredecessors(ticket, a) {
		if ticket.predecessors == nil {
			ticket.predecessors = map[*orderTicket]map[*clusterOrder]bool{}
		}
		if ticket.predecessors[earlier] == nil {
			ticket.predecessors[earlier] = map[*clusterOrder]bool{}
		}
		ticket.predecessors[earlier][c] = true
	}
	c.lastPredecessors = slices.Clone(c.listPredecessors(a))
	c.lastVersion = a.Version
	if _, isSnapshot := a.Body.(*action.Snapshot); isSnapshot || a.Cluster != c.lastEpoch && c.lastEpoch != "" {
		ticket.skipsActions = true
	}
	if a.Cluster != c.lastEpoch {
		c.epochPredecessors = slices.Clone(c.tickets)
	}
	c.epochPredecessors = slices.DeleteFunc(c.epochPredecessors, func(other *orderTicket) bool { return other.isDurable(c) })
	if len(c.tickets) == 0 || c.tickets[len(c.tickets)-1] != ticket {
		c.tickets = slices.DeleteFunc(c.tickets, func(other *orderTicket) bool { return other == ticket || other.isDurable(c) })
		c.tickets, ticket.clusters = append(c.tickets, ticket), append(ticket.clusters, c)
	}
	if a.Cluster != c.lastEpoch {
		c.lastEpoch, c.highestVersion = strings.Clone(a.Cluster), 0
	}
	c.highestVersion = max(c.highestVersion, a.Version)
}
