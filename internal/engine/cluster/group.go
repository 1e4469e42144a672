package cluster

import (
	"cmp"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/chain"
)

// Memory holds the actions of a Group.
type Memory interface {
	// MeasureBytes returns what stays allocated while the group waits. The result must not change.
	MeasureBytes() int
	// Release is called at most once for each group, on any goroutine, when nothing refers to its actions any more.
	Release()
}

// Group is canonical actions and heartbeats of one epoch, ready for its chain.
type Group struct {
	// Cluster is the name with its epoch suffix.
	Cluster string
	Memory  Memory

	arrivals     []chain.Arrival
	hasHeartbeat bool
	// identity is the first that arrivals state.
	identity string
	// highestVersion is that of arrivals, without the heartbeats.
	highestVersion int64
}

func (g *Group) add(added *action.Action) {
	g.arrivals = append(g.arrivals, chain.NewArrival(added))
	g.identity = cmp.Or(g.identity, added.GetIdentity())
	if added.IsHeartbeat() {
		g.hasHeartbeat = true
	} else {
		g.highestVersion = max(g.highestVersion, added.Version)
	}
}

// CountActions includes the heartbeats.
func (g Group) CountActions() int { return len(g.arrivals) }

// GetAction takes an index below CountActions.
func (g Group) GetAction(index int) *action.Action { return g.arrivals[index].GetAction() }

// Grouper groups actions by epoch. The zero value is ready.
type Grouper struct {
	groupIndexes map[string]int32
	// owners has the index of each action's group.
	owners   []int32
	arrivals []chain.Arrival
}

// GroupActions keeps the order of actions, which memory holds. It belongs on the goroutine whose CPU cache has them.
// It overwrites the groups of the preceding call.
func (g *Grouper) GroupActions(actions []action.Action, memory Memory) (groups []Group) {
	if g.groupIndexes == nil {
		g.groupIndexes = map[string]int32{}
	}
	defer clear(g.groupIndexes)
	g.owners = g.owners[:0]
	var counts []int
	for index := range actions {
		owner, found := g.groupIndexes[actions[index].Cluster]
		if !found {
			owner = int32(len(groups))
			g.groupIndexes[actions[index].Cluster] = owner
			groups = append(groups, Group{Cluster: actions[index].Cluster, Memory: memory})
			counts = append(counts, 0)
		}
		g.owners = append(g.owners, owner)
		counts[owner]++
	}
	g.arrivals = slices.Grow(g.arrivals[:0], len(actions))[:len(actions)]
	offset := 0
	for index, count := range counts {
		groups[index].arrivals = g.arrivals[offset : offset : offset+count]
		offset += count
	}
	for index, owner := range g.owners {
		groups[owner].add(&actions[index])
	}
	chain.DescribeArrivals(g.arrivals)
	return groups
}
