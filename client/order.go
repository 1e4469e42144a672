package client

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/to-harbor/plimsoll/action"
)

// orderTicket is the position of one batch in a batchOrder.
type orderTicket struct {
	// sequence is higher in a later batch.
	sequence uint64
	// acknowledged is closed once the batch is durable.
	acknowledged chan struct{}
	// predecessors are earlier batches that must be durable before this one is sent.
	predecessors []*orderTicket
	// clusters has those of the batch's actions.
	clusters []*clusterOrder
	// skipsActions is set for a batch with a snapshot, or with the start of a further epoch.
	skipsActions bool
}

var lastTicketSequence atomic.Uint64

func newOrderTicket() *orderTicket {
	return &orderTicket{sequence: lastTicketSequence.Add(1), acknowledged: make(chan struct{})}
}

func (t *orderTicket) isAcknowledged() bool {
	select {
	case <-t.acknowledged:
		return true
	default:
		return false
	}
}

// sendInOrder calls send once the predecessors are durable.
func (t *orderTicket) sendInOrder(ctx context.Context, send func() error) error {
	for _, predecessor := range t.predecessors {
		select {
		case <-predecessor.acknowledged:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	t.predecessors = nil
	err := send()
	if err == nil {
		close(t.acknowledged)
	}
	return err
}

// batchOrder keeps a snapshot, and the start of an epoch, behind the earlier batches of its cluster. Other actions can
// arrive in any order, but these make the cell skip the actions that it still lacks. It is keyed by the name without epoch.
type batchOrder map[string]*clusterOrder

type clusterOrder struct {
	// These describe the last action. lastEpoch is its cluster field.
	lastEpoch        string
	lastVersion      int64
	lastPredecessors []*orderTicket
	// epochPredecessors includes every unacknowledged batch with an action from before the change to lastEpoch.
	epochPredecessors []*orderTicket
	// tickets includes every unacknowledged batch that has an action of the cluster, oldest first.
	tickets []*orderTicket
}

func (o batchOrder) findCluster(cluster string) *clusterOrder {
	name, _ := action.SplitEpoch(cluster)
	found := o[name]
	if found == nil {
		found = &clusterOrder{}
		o[strings.Clone(name)] = found
	}
	return found
}

// canJoin reports whether a can be added to the batch of ticket. A snapshot or the first action of an epoch starts a
// new one if it must wait for a further batch. Other actions do so only for a later batch, so that a batch waits only for older ones.
func (c *clusterOrder) canJoin(ticket *orderTicket, a *action.Action) bool {
	_, isSnapshot := a.Body.(*action.Snapshot)
	return !slices.ContainsFunc(c.listNewPredecessors(ticket, a), func(predecessor *orderTicket) bool {
		return isSnapshot || a.Cluster != c.lastEpoch || predecessor.sequence > ticket.sequence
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
		return other == ticket || other.isAcknowledged() || slices.Contains(ticket.predecessors, other)
	})
}

// addAction records that a is in the batch of ticket, which is new unless canJoin has allowed it.
func (c *clusterOrder) addAction(ticket *orderTicket, a *action.Action) {
	ticket.predecessors = append(ticket.predecessors, c.listNewPredecessors(ticket, a)...)
	c.lastPredecessors = slices.Clone(c.listPredecessors(a))
	c.lastVersion = a.Version
	if _, isSnapshot := a.Body.(*action.Snapshot); isSnapshot || a.Cluster != c.lastEpoch && c.lastEpoch != "" {
		ticket.skipsActions = true
	}
	if a.Cluster != c.lastEpoch {
		c.epochPredecessors = slices.Clone(c.tickets)
	}
	c.epochPredecessors = slices.DeleteFunc(c.epochPredecessors, (*orderTicket).isAcknowledged)
	if len(c.tickets) == 0 || c.tickets[len(c.tickets)-1] != ticket {
		c.tickets = slices.DeleteFunc(c.tickets, func(other *orderTicket) bool { return other == ticket || other.isAcknowledged() })
		c.tickets, ticket.clusters = append(c.tickets, ticket), append(ticket.clusters, c)
	}
	if a.Cluster != c.lastEpoch {
		c.lastEpoch = strings.Clone(a.Cluster)
	}
}
