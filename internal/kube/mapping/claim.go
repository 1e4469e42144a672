package mapping

import (
	resourcev1 "k8s.io/api/resource/v1"
	"k8s.io/utils/ptr"

	"github.com/to-harbor/plimsoll/action"
)

type claimRecord struct {
	uid string
	// allocation is nil while the claim is not allocated.
	allocation *action.Allocate
}

func (m *Mapper) applyClaim(claim *resourcev1.ResourceClaim, isDeleted bool) action.Body {
	key := getKey(claim)
	previous := m.claims[key]
	if isDeleted {
		delete(m.claims, key)
	} else {
		m.claims[key] = claimRecord{uid: string(claim.UID), allocation: convertAllocation(claim)}
	}
	if allocation := m.claims[key].allocation; allocation != nil {
		return omitUnchanged(previous.allocation, allocation)
	}
	if previous.allocation != nil {
		return &action.Release{Claim: previous.uid}
	}
	return nil
}

func convertAllocation(claim *resourcev1.ResourceClaim) *action.Allocate {
	if claim.Status.Allocation == nil {
		return nil
	}
	allocation := &action.Allocate{Claim: string(claim.UID), Namespace: claim.Namespace, Name: claim.Name}
	for _, result := range claim.Status.Allocation.Devices.Results {
		allocation.Devices = append(allocation.Devices, action.Entry{
			Pool:    formatPoolName(result.Driver, result.Pool),
			Device:  result.Device,
			Amounts: convertDeviceCharges(result.ConsumedCapacity),
			Admin:   ptr.Deref(result.AdminAccess, false),
		})
	}
	return allocation
}
