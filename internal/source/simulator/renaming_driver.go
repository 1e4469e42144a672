package simulator

import (
	"fmt"
	"slices"

	"github.com/to-harbor/plimsoll/action"
)

// renamingDrivers stands for drivers that name whole GPUs by index and publish their UUIDs, together with an allocator
// that knows a GPU only by its name.
type renamingDrivers struct {
	*Cluster
	pools []*indexedPool
}

// indexedPool has one element of uuids and of claims for each device name.
type indexedPool struct {
	name   string
	index  objectIndex
	uuids  [cardsPerNode]string
	claims [cardsPerNode]indexedClaim
}

// indexedClaim is the claim that holds a device name, if its index is not 0.
type indexedClaim struct {
	uid   string
	index objectIndex
}

const (
	// claimsPerGPUJob and renamesPerGPUJob scale Config.GPUJobRate.
	claimsPerGPUJob  = 0.25
	renamesPerGPUJob = 0.01
)

func formatGPUName(index int) string { return fmt.Sprintf("gpu-%d", index) }

func startRenamingDrivers(c *Cluster) {
	d := &renamingDrivers{Cluster: c}
	for poolIndex := range 1 + len(c.topology.nodes)/fractionalNodePeriod {
		added := &indexedPool{name: fmt.Sprintf("indexed.example.com/pool-%05d", poolIndex)}
		for index := range added.uuids {
			added.uuids[index] = "GPU-" + c.random.generateUID()
		}
		d.pools = append(d.pools, added)
		d.publishPool(added)
	}
	c.runAtRate(c.config.GPUJobRate*claimsPerGPUJob, d.toggleClaim)
	c.runAtRate(c.config.GPUJobRate*renamesPerGPUJob, func() { d.swapNames(false) })
	c.runAtRate(c.config.Bugs[BugRenamedDevice], func() { d.swapNames(true) })
}

func (d *renamingDrivers) publishPool(target *indexedPool) {
	body := &action.PutPool{Name: target.name}
	for index, uuid := range target.uuids {
		body.Devices = append(body.Devices, action.Device{Name: formatGPUName(index), UUID: uuid})
	}
	d.store.putObject(&target.index, driverWriter, body)
}

// toggleClaim releases a random device if it is held, and otherwise allocates it.
func (d *renamingDrivers) toggleClaim() {
	target, device := pickItem(d.random, d.pools), d.random.IntN(cardsPerNode)
	holder, author := &target.claims[device], writer{actor: allocatorNames[0]}
	if holder.index != 0 {
		d.store.deleteObject(&holder.index, author, &action.Release{Claim: holder.uid})
		return
	}
	holder.uid = d.random.generateUID()
	d.store.putObject(&holder.index, author, &action.Allocate{
		Claim: holder.uid, Namespace: d.pickTenant().namespaces[0].name, Name: d.random.generateName("gpu-"),
		Devices: []action.Entry{{Pool: target.name, Device: formatGPUName(device)}},
	})
}

// swapNames exchanges the names of an idle GPU and another, which is held or idle as isOtherHeld says.
func (d *renamingDrivers) swapNames(isOtherHeld bool) {
	target := pickItem(d.random, d.pools)
	idle := slices.IndexFunc(target.claims[:], func(holder indexedClaim) bool { return holder.index == 0 })
	for other, holder := range target.claims {
		if idle >= 0 && other != idle && (holder.index != 0) == isOtherHeld {
			target.uuids[idle], target.uuids[other] = target.uuids[other], target.uuids[idle]
			d.publishPool(target)
			return
		}
	}
}
