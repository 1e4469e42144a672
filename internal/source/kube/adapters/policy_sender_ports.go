package adapters

import (
	"slices"

	"github.com/to-harbor/plimsoll/internal/engine/reachability"
)

// Each edit of a limited sender changes the senderSummary of its queries. A receiver reads only the part for the ports that it
// admits, so an edit of other ports evaluates no receiver again.

// portQuery asks for the senderSummary with the key senderKey, in which the groups that cannot use ports count as confined.
type portQuery struct {
	senderKey string
	ports     reachability.Region
}

// portQueries and portSummaries have the same keys.
var (
	portQueries   = NewIndex[portQuery]("port queries")
	portSummaries = NewIndex[senderSummary]("sender summaries for ports")
)

// querySenders is the function of that name for the ports of f.allowed.
func (f *senderFilter) querySenders(c *Context, query senderQuery) senderSummary {
	if f.portsKey == "" {
		if f.ports = f.allowed.ProjectPorts(c); f.ports.ComputeCost() > maxLimitCost {
			f.ports = reachability.AllConnections
		}
		f.portsKey = digestRegion(f.ports)
	}
	senderKey := publishSenderQuery(c, query)
	portQueries.Publish(c, f.portsKey+senderKey, portQuery{senderKey, f.ports})
	summary, _ := portSummaries.Get(c, f.portsKey+senderKey)
	return summary
}

func answerPortQuery(c *Context, query portQuery) {
	whole, _ := senderSummaries.Get(c, query.senderKey)
	summary := senderSummary{open: whole.open, confinedTenants: slices.Clone(whole.confinedTenants)}
	for _, group := range whole.groups {
		if common, isComplete := query.ports.Intersect(reachability.Unmetered, group.limit.region); len(common) > 0 || !isComplete {
			summary.groups = append(summary.groups, group)
			continue
		}
		if len(group.members) > maxOpenSenders {
			summary.addConfinedTenant("") // It stands for those of the omitted members.
		}
		for _, member := range group.members {
			summary.addConfinedTenant(member[1])
		}
	}
	portSummaries.Publish(c, c.Subject, summary)
}

// addConfinedTenant keeps the two lowest names, so that the order of the groups changes nothing.
func (s *senderSummary) addConfinedTenant(tenant string) {
	if !slices.Contains(s.confinedTenants, tenant) {
		s.confinedTenants = append(s.confinedTenants, tenant)
		slices.Sort(s.confinedTenants)
		s.confinedTenants = s.confinedTenants[:min(len(s.confinedTenants), 2)]
	}
}
