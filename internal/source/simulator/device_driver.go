package simulator

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
)

// deviceDrivers stands for the drivers of all pools, which publish their inventories.
type deviceDrivers struct {
	*Cluster
	poolEvents *watch[poolEvent]
}

// Of routineOperationPeriod routine operations, one is a restart, and one cordons a device and so publishes about
// twice. The others restate the inventory.
const (
	routineOperationPeriod = 10
	publishesPerOperation  = 1.15
)

var driverWriter = writer{actor: "device-driver"}

func startDrivers(c *Cluster, poolEvents *watch[poolEvent]) {
	d := &deviceDrivers{c, poolEvents}
	d.publishInventory(c.topology.fabricPool, inventory{})
	for _, target := range slices.Backward(c.topology.gpuPools) {
		d.publishInventory(target, inventory{})
	}
	c.runAtRate(c.config.RepublishRate/publishesPerOperation, d.runRoutineOperation)
	d.injectBug(BugDeviceDropped, deviceOmitted, partitionedGPU)
	d.injectBug(BugCostLowered, deviceDiscounted, partitionedGPU)
	d.injectBug(BugCapacityDoubled, capacityDoubled, partitionedGPU, sharedGPU)
	d.injectBug(BugAbruptRestart, allDevicesOmitted, partitionedGPU, sharedGPU, wholeGPU)
}

func (d *deviceDrivers) publishInventory(target *pool, published inventory) {
	d.store.putObject(&target.index, driverWriter, published.buildBody(target))
	d.poolEvents.send(poolEvent{target, published})
	target.isChanging = published.change != unchanged
}

func (d *deviceDrivers) publishTemporarily(target *pool, published inventory) {
	d.publishInventory(target, published)
	d.timer.send(func() { d.publishInventory(target, inventory{}) })
}

func (d *deviceDrivers) runRoutineOperation() {
	target := d.topology.fabricPool
	if index := d.random.IntN(len(d.topology.gpuPools) + 1); index < len(d.topology.gpuPools) {
		target = d.topology.gpuPools[index]
	}
	switch operation := d.random.IntN(routineOperationPeriod); {
	case target.isChanging:
	case operation == 0:
		d.store.deleteObject(&target.index, driverWriter, &action.DeletePool{Name: target.name})
		d.publishInventory(target, inventory{})
	case operation == 1:
		d.withdrawIfIdle(target, d.random.IntN(len(target.holdCounts)))
	default:
		d.publishInventory(target, inventory{})
	}
}

// withdrawIfIdle is the safe protocol: it omits device only once the allocator can no longer select it.
func (d *deviceDrivers) withdrawIfIdle(target *pool, device int) {
	d.publishInventory(target, inventory{deviceCordoned, device})
	d.timer.send(func() {
		if target.holdCounts[device] == 0 {
			d.publishTemporarily(target, inventory{deviceOmitted, device})
		} else {
			d.publishInventory(target, inventory{})
		}
	})
}

// injectBug publishes change, at the rate of bug, for a held device in a pool of one of the given kinds.
func (d *deviceDrivers) injectBug(bug Bug, change inventoryChange, kinds ...deviceKind) {
	pools := slices.DeleteFunc(slices.Clone(d.topology.gpuPools), func(p *pool) bool { return !slices.Contains(kinds, p.layout.kind) })
	weights := newZipf(len(pools), nodeZipfExponent)
	d.runAtRate(d.config.Bugs[bug], func() {
		target := pools[weights.sample(d.random)]
		var heldDevices []int
		for device, holdCount := range target.holdCounts {
			if holdCount > 0 {
				heldDevices = append(heldDevices, device)
			}
		}
		if len(heldDevices) > 0 && !target.isChanging {
			d.publishTemporarily(target, inventory{change, pickItem(d.random, heldDevices)})
		}
	})
}
