package intervals

import (
	"math"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// changeSet names what some actions can change of the holders. Its strings alias the actions.
type changeSet struct {
	holders      []ledger.HolderID
	nodes, pools []string
	// hasAdoption says that the tenant of any holder can change.
	hasAdoption bool
	// hasAdoptable says that the actions put an adoptable namespace, which the ledger may not know yet.
	hasAdoptable bool
}

func (c *changeSet) reset() {
	*c = changeSet{holders: c.holders[:0], nodes: c.nodes[:0], pools: c.pools[:0]}
}

// addBody takes the body of an action that target has yet to apply, and that is no snapshot.
func (c *changeSet) addBody(change action.Body, target *ledger.Ledger) {
	switch body := change.(type) {
	case *action.Bind:
		c.holders = append(c.holders, ledger.HolderID{ID: body.Pod})
	case *action.Unbind:
		c.holders = append(c.holders, ledger.HolderID{ID: body.Pod})
	case *action.Allocate:
		c.holders = append(c.holders, ledger.HolderID{ID: body.Claim, IsClaim: true})
	case *action.Release:
		c.holders = append(c.holders, ledger.HolderID{ID: body.Claim, IsClaim: true})
	case *action.PutNode:
		c.nodes = append(c.nodes, body.Name)
	case *action.DeleteNode:
		c.nodes = append(c.nodes, body.Name)
	case *action.DeletePool:
		c.pools = append(c.pools, body.Name)
	case *action.PutPool:
		c.pools = append(c.pools, body.Name)
	case *action.PutNamespace:
		c.hasAdoptable = c.hasAdoptable || body.Adoptable
		c.hasAdoption = c.hasAdoption || body.Tenant != "" && (c.hasAdoptable || target.IsAdoptable(body.Name))
	case *action.Transaction:
		for _, nested := range body.Changes {
			c.addBody(nested, target)
		}
	}
}

func listHolders(source *ledger.Ledger, filter api.HolderFilter) []*api.Holding {
	holders, _ := source.ListHolders(filter, math.MaxInt)
	return holders
}
