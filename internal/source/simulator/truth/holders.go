package truth

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// ListHolders returns the live pods and claims in no order, with their tenants, placements and charges.
func (m *Model) ListHolders() (holders []api.Holding) {
	for id, live := range m.pods {
		holders = append(holders, api.Holding{Pod: id, Tenant: live.tenant, Node: live.nodeName, Requests: copyAmounts(live.requests)})
	}
	for id, live := range m.claims {
		holding := api.Holding{Claim: id, Tenant: live.tenant}
		for _, stated := range live.entries {
			held := api.HeldDevice{Pool: stated.Pool, Device: stated.Device, Hold: api.HoldPending}
			switch {
			case stated.Admin:
				held.Hold = api.HoldAdmin
			case stated.isShare:
				held.Hold, held.Consumes, held.Amounts = api.HoldShare, copyAmounts(stated.device.frozenCharge), copyAmounts(stated.Amounts)
			case stated.device != nil:
				held.Hold, held.Consumes = api.HoldExclusive, copyAmounts(stated.device.frozenCharge)
			}
			holding.Devices = append(holding.Devices, held)
		}
		holders = append(holders, holding)
	}
	return holders
}

func copyAmounts(amounts []action.Amount) map[string]int64 {
	copied := map[string]int64{}
	for _, amount := range amounts {
		copied[amount.Name] = amount.Value
	}
	return copied
}
