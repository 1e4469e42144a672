package model

import (
	"cmp"
	"maps"
	"math/big"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// grantKey is one amount of a claim's entries on a device, or with an empty name their number.
type grantKey struct {
	deviceKey
	isAdmin bool
	name    string
}

type grants map[grantKey]*big.Int

// formerGrants is what a claim had, as it was stated and under the present names.
type formerGrants struct{ stated, charged grants }

func (g grants) getAmount(key grantKey) *big.Int { return cmp.Or(g[key], new(big.Int)) }

func (g grants) addEntry(held *entry, amounts action.Amounts) {
	for _, amount := range append(action.Amounts{{Value: 1}}, amounts...) {
		key := grantKey{held.getDeviceKey(), held.Admin, amount.Name}
		g[key] = new(big.Int).Add(g.getAmount(key), big.NewInt(amount.Value))
	}
}

// hasGrants reports whether a claim is live and has at least required.
func (l *Ledger) hasGrants(claimID string, required grants) bool {
	if l.claims[claimID] == nil {
		return false
	}
	present := grants{}
	for _, held := range l.claims[claimID].entries {
		present.addEntry(held, held.Amounts)
	}
	for key, value := range required {
		if present.getAmount(key).Cmp(value) < 0 {
			return false
		}
	}
	return true
}

// recordFormerGrants precedes each change of a claim.
func (l *Ledger) recordFormerGrants(claimID string, done *effects) {
	if _, found := done.formerGrants[claimID]; found {
		return
	}
	if l.claims[claimID] == nil {
		done.formerGrants[claimID] = formerGrants{}
		return
	}
	former := formerGrants{grants{}, grants{}}
	for _, held := range l.claims[claimID].entries {
		former.stated.addEntry(held, held.Amounts)
		former.charged.addEntry(held, slices.DeleteFunc(slices.Clone(held.charged), func(charge action.Amount) bool {
			if held.state != entryShare {
				return false
			}
			_, isListed := l.heldDevices[held.getDeviceKey()].lastDefinition.Capacity.Get(charge.Name)
			_, isRenamed := l.heldDevices[held.getDeviceKey()].renames[charge.Name]
			return isRenamed && !isListed && l.lastLimits[counterKey{deviceCounter, held.Pool, held.Device, charge.Name}] > 0
		}))
	}
	done.formerGrants[claimID] = former
}

// updateReleasedClaims follows each change of a pod, and each release.
func (l *Ledger) updateReleasedClaims() {
	maps.DeleteFunc(l.lostGrants, func(claimID string, _ grants) bool {
		for _, listing := range l.pods {
			if slices.Contains(listing.claims, claimID) {
				return false
			}
		}
		return true
	})
}

func (l *Ledger) releaseClaim(id string, done *effects) {
	if l.claims[id] == nil {
		return
	}
	l.recordFormerGrants(id, done)
	delete(l.claims, id)
	done.releasedClaims[id] = true
	delete(l.foreignWrites, api.Subject{Claim: id})
	l.addLostGrants(id, nil)
	l.updateReleasedClaims()
}

func (l *Ledger) addLostGrants(claimID string, lost grants) {
	if l.lostGrants[claimID] == nil {
		l.lostGrants[claimID] = grants{}
	}
	for key, value := range lost {
		if l.lostGrants[claimID].getAmount(key).Cmp(value) < 0 {
			l.lostGrants[claimID][key] = value
		}
	}
}

func (c *comparison) evaluateReleases() {
	for id, listing := range c.after.pods {
		for _, claimID := range listing.claims {
			former := c.formerGrants[claimID]
			if former.stated != nil && slices.Contains(c.before.pods[id].claims, claimID) && !c.hasGrants(claimID, former.stated) && !c.hasGrants(claimID, former.charged) {
				c.broken[api.RuleReleaseInUse] = true
				c.addLostGrants(claimID, former.stated)
			}
		}
	}
	maps.DeleteFunc(c.lostGrants, c.hasGrants)
}
