package adapters

import (
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// The adapters of Services and routes find the addresses and hostnames that two tenants claim, and state a counter only for those.
// This file has what they share. See journal/traffic-capture.md.

// maxProxySets bounds the distinct claimant.proxies that are compared for one match.
const maxProxySets = 8

// claimant is an object that receives, or asks for, the traffic to an address or a hostname.
type claimant struct {
	tenant, namespace string
	// description is the PutCharges.Name of its holder, such as "service web".
	description string
	// source is the kind without which the agent cannot state its holder.
	source string
	// proxies has the addresses that serve its route, joined by commas. If it is empty, any proxy of its scope may.
	proxies string
}

// newCaptureAdapter returns an adapter of the rule traffic-capture.
func newCaptureAdapter(name string, handlers ...Handler) Adapter {
	return Adapter{Name: name, Gate: feature.TrafficCapture, PartialRules: []api.Rule{api.RuleTrafficCapture}, Handlers: handlers}
}

// newClaimant describes the object of c. Its tenant is empty if namespace has no owner.
func newClaimant(c *Context, namespace, description string) claimant {
	return claimant{tenant: getOwner(c, namespace), namespace: namespace, description: description, source: c.Kind.String()}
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

// competesWith reports whether m and other are of different tenants, and one proxy can serve both.
func (m claimant) competesWith(other claimant) bool {
	if m.tenant == other.tenant || m.proxies == other.proxies || m.proxies == "" || other.proxies == "" {
		return m.tenant != other.tenant
	}
	for address := range strings.SplitSeq(m.proxies, ",") {
		for otherAddress := range strings.SplitSeq(other.proxies, ",") {
			if address == otherAddress {
				return true
			}
		}
	}
	return false
}

// listRepresentatives returns the first two tenants for each value of proxies, which are enough to find a competitor of anyone.
// isComplete is false if it has left out the values after the first maxProxySets.
func listRepresentatives(claimants []claimant) (first []claimant, isComplete bool) {
	tenants, isComplete := map[string][]string{}, true
	for _, each := range claimants {
		switch listed := tenants[each.proxies]; {
		case listed == nil && each.proxies != "" && len(tenants) >= maxProxySets:
			isComplete = false
		case len(listed) < 2 && !slices.Contains(listed, each.tenant):
			first, tenants[each.proxies] = append(first, each), append(listed, each.tenant)
		}
	}
	return first, isComplete
}

// listCompetitors returns the claimants that compete with one of rivals.
func listCompetitors(claimants, rivals []claimant) (competitors []claimant) {
	for _, each := range claimants {
		if slices.ContainsFunc(rivals, each.competesWith) {
			competitors = append(competitors, each)
		}
	}
	return competitors
}
