package adapters

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// The adapters of Services and routes find the addresses and hostnames that two tenants claim, and state a counter only for those.
// This file has what they share. See journal/traffic-capture.md.

// claimant is an object that receives, or asks for, the traffic to an address or a hostname.
type claimant struct {
	tenant, namespace string
	// description is the PutCharges.Name of its holder, such as "service web".
	description string
	// source is the kind without which the agent cannot state its holder.
	source string
}

// newCaptureAdapter returns an adapter of the rule traffic-capture.
func newCaptureAdapter(name string, handlers ...Handler) Adapter {
	return Adapter{Name: name, Gate: feature.TrafficCapture, PartialRules: []api.Rule{api.RuleTrafficCapture}, Handlers: handlers}
}

// newClaimant describes the object of c. Its tenant is empty if namespace has no owner.
func newClaimant(c *Context, namespace, description string) claimant {
	return claimant{getOwner(c, namespace), namespace, description, c.Kind.String()}
}

// newHolder returns the hold of the tenant of m on counter. All objects of one tenant have the same holder.
func (m claimant) newHolder(family action.Family, counter string) *action.PutCharges {
	return &action.PutCharges{
		Holder: ShortenName("capture/" + string(family) + "/" + m.tenant + "/" + counter), Namespace: m.namespace, Name: ShortenName(m.description),
		Source: m.source, Charges: []action.Charge{{Family: family, Counter: ShortenName(counter)}},
	}
}

// emitClaims states that each of claimants takes the traffic of counter. The commit of any object can cause that.
func emitClaims(c *Context, family action.Family, counter string, claimants ...claimant) {
	for _, each := range claimants {
		c.Contribute(Contribution{Body: each.newHolder(family, counter), BlamesAnyCommit: true})
	}
}

// listFirstClaimants returns the first claimant of each tenant, for at most maxCount tenants.
func listFirstClaimants(claimants []claimant, maxCount int) (first []claimant) {
	isListed := map[string]bool{}
	for _, each := range claimants {
		if !isListed[each.tenant] && len(first) < maxCount {
			first, isListed[each.tenant] = append(first, each), true
		}
	}
	return first
}
