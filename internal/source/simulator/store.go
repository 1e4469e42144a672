package simulator

import (
	"math/bits"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// store is a cluster's versioned object store, together with the source that turns its commits into actions.
type store struct {
	cluster *Cluster
	// output holds the commits that the oracle has not taken yet.
	output []Commit
	// objects holds the body of each live object at its objectIndex, and nil elsewhere.
	objects     []action.Body
	freeIndexes []objectIndex
	// revision also counts the commits that are not actions, such as leases and status updates.
	revision    int64
	lastVersion int64
	// chainEnd is the last version that a checker can evaluate. It is behind lastVersion after a loss.
	chainEnd int64
	losses   *poissonProcess
}

// objectIndex locates an object in the store. It is 0 if the object does not exist.
type objectIndex int32

// writer is the actor and the tenant of an action.
type writer struct{ actor, tenant string }

func newStore(c *Cluster) *store {
	created := &store{
		cluster: c, objects: []action.Body{nil},
		revision: c.random.Int64N(int64(c.config.NodeCount) * int64(c.config.NodeCount)),
		losses:   c.newPoissonProcess(c.config.LossRate),
	}
	c.runAtRate(c.config.SnapshotRate, created.sendSnapshot)
	return created
}

// putObject creates or replaces the object at index.
func (s *store) putObject(index *objectIndex, author writer, body action.Body) {
	s.setObject(index, body)
	s.commitAction(author, body)
}

// change is a new body for the object at index.
type change struct {
	index *objectIndex
	body  action.Body
}

// putObjects is putObject for several objects in one transaction.
func (s *store) putObjects(author writer, changes ...change) {
	transaction := &action.Transaction{Parts: 1}
	for _, each := range changes {
		s.setObject(each.index, each.body)
		transaction.Changes = append(transaction.Changes, each.body)
	}
	s.commitAction(author, transaction)
}

// deleteObjects is deleteObject for several objects in one transaction.
func (s *store) deleteObjects(author writer, indexes ...*objectIndex) {
	transaction := &action.Transaction{Parts: 1}
	for _, index := range indexes {
		transaction.Changes = append(transaction.Changes, action.NewRemoval(s.objects[*index]))
		s.clearObject(index)
	}
	s.commitAction(author, transaction)
}

func (s *store) setObject(index *objectIndex, body action.Body) {
	if last := len(s.freeIndexes) - 1; *index == 0 && last >= 0 {
		*index, s.freeIndexes = s.freeIndexes[last], s.freeIndexes[:last]
	} else if *index == 0 {
		*index, s.objects = objectIndex(len(s.objects)), append(s.objects, nil)
	}
	s.objects[*index] = body
}

// deleteObject removes the object at index, which must exist.
func (s *store) deleteObject(index *objectIndex, author writer, body action.Body) {
	s.clearObject(index)
	s.commitAction(author, body)
}

func (s *store) clearObject(index *objectIndex) {
	s.objects[*index] = nil
	s.freeIndexes = append(s.freeIndexes, *index)
	*index = 0
}

// advanceVersion skips a geometrically distributed number of revisions, so versions are sparse.
func (s *store) advanceVersion() {
	randomBits := s.cluster.random.Uint64()
	s.revision += 1 + int64(bits.TrailingZeros32(uint32(randomBits&(randomBits>>32))))
	s.lastVersion = s.revision
}

func (s *store) commitAction(author writer, body action.Body) {
	if s.cluster.isSteady {
		s.cluster.steadyActionCount++
	}
	next := action.Action{Cluster: s.cluster.Name, PrevVersion: s.lastVersion, Actor: author.actor, Tenant: author.tenant, Body: body}
	s.advanceVersion()
	next.Version = s.lastVersion
	switch {
	case s.chainEnd != next.PrevVersion:
		s.output = append(s.output, Commit{Action: next, Outcome: api.OutcomeUnchecked})
	case s.cluster.isDue(s.losses):
		s.cluster.timer.send(s.sendSnapshot)
	default:
		s.extendChain(next)
	}
}

func (s *store) extendChain(next action.Action) {
	s.chainEnd, s.output = next.Version, append(s.output, Commit{Action: next})
}

func (s *store) sendSnapshot() {
	objects := slices.DeleteFunc(slices.Clone(s.objects), func(body action.Body) bool { return body == nil })
	s.advanceVersion()
	s.extendChain(action.Action{
		Cluster: s.cluster.Name, Version: s.lastVersion, PrevVersion: s.chainEnd, Actor: "plimsoll-agent",
		Body: &action.Snapshot{Parts: 1, Objects: objects},
	})
}
