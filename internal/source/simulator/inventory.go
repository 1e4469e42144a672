package simulator

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
)

// inventory is what a driver publishes, as a difference from the pool's layout. The zero value is the layout.
type inventory struct {
	change inventoryChange
	// device is the index of the device that change applies to, if it applies to one.
	device int
}

type inventoryChange int

const (
	unchanged inventoryChange = iota
	// deviceCordoned lists the device with an attribute that no claim selects. Actions do not carry attributes.
	deviceCordoned
	deviceOmitted
	deviceDiscounted
	allDevicesOmitted
	capacityDoubled
)

// discountFactor multiplies the cost of a discounted device.
const discountFactor = 0.25

func (i inventory) isSelectable(device int) bool {
	return i.change != allDevicesOmitted && i != inventory{deviceOmitted, device} && i != inventory{deviceCordoned, device}
}

// getCost returns the published cost of device, which is zero if the device is not listed.
func (i inventory) getCost(l *layout, device int) resources {
	switch {
	case i.change == allDevicesOmitted || i == inventory{deviceOmitted, device}:
		return resources{}
	case i == inventory{deviceDiscounted, device}:
		return l.devices[device].cost.scale(discountFactor)
	default:
		return l.devices[device].cost
	}
}

func (i inventory) getUnitCapacity(l *layout) resources {
	if i.change == capacityDoubled {
		return l.unitCapacity.scale(2)
	}
	return l.unitCapacity
}

// buildBody returns the put_pool that publishes i for target.
func (i inventory) buildBody(target *pool) *action.PutPool {
	body := target.layout.body
	body.Name = target.name
	if target.node != nil {
		body.Node = target.node.name
	}
	switch i.change {
	case deviceOmitted:
		body.Devices = slices.Delete(slices.Clone(body.Devices), i.device, i.device+1)
	case deviceDiscounted:
		body.Devices = slices.Clone(body.Devices)
		body.Devices[i.device].Consumes = scaleAmounts(body.Devices[i.device].Consumes, discountFactor)
	case allDevicesOmitted:
		body.Devices, body.Counters = nil, nil
	case capacityDoubled:
		body.Counters, body.Devices = scaleAmounts(body.Counters, 2), slices.Clone(body.Devices)
		for index := range body.Devices {
			body.Devices[index].Capacity = scaleAmounts(body.Devices[index].Capacity, 2)
		}
	}
	return &body
}

func scaleAmounts(amounts action.Amounts, factor float64) action.Amounts {
	scaled := slices.Clone(amounts)
	for index := range scaled {
		scaled[index].Value = int64(float64(scaled[index].Value) * factor)
	}
	return scaled
}
