package simulator

import (
	"fmt"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
)

type deviceKind int

const (
	noDevice deviceKind = iota
	partitionedGPU
	sharedGPU
	wholeGPU
	fabricLink
)

// hardware describes a pool as unitCount equal GPUs or network links. Devices are parts of one unit.
type hardware struct {
	kind         deviceKind
	unitCount    int
	unitCapacity resources
}

// partitionProfile is a size of GPU partition, in sevenths of the compute and eighths of the memory.
type partitionProfile struct {
	name            string
	compute, memory int64
}

var partitionProfiles = []partitionProfile{{"1g", 1, 1}, {"2g", 2, 2}, {"3g", 3, 4}, {"7g", 7, 8}}

const partitionedGPUCompute = 7

// layout is the correct inventory of some hardware. Pools with equal hardware share one.
type layout struct {
	hardware
	body action.PutPool
	// devices is parallel to body.Devices.
	devices []deviceInfo
}

type deviceInfo struct {
	unit, profile int
	cost          resources
}

func newLayout(spec hardware) *layout {
	created := &layout{hardware: spec}
	units := map[string]string{}
	for unit := range spec.unitCount {
		name := fmt.Sprintf("gpu-%d", unit)
		switch spec.kind {
		case partitionedGPU:
			created.addPartitions(unit, name)
			units[name+"/memory"] = action.UnitBytes
		case wholeGPU:
			created.addDevice(deviceInfo{unit: unit}, action.Device{Name: name})
		default:
			if spec.kind == fabricLink {
				name = fmt.Sprintf("uplink-%d", unit)
			}
			capacity := spec.kind.toAmounts("", spec.unitCapacity)
			created.addDevice(deviceInfo{unit: unit}, action.Device{Name: name, Shareable: true, Capacity: capacity})
			units[capacity[1].Name] = action.UnitBytes
		}
	}
	slices.SortFunc(created.body.Counters, func(a, b action.Amount) int { return strings.Compare(a.Name, b.Name) })
	created.body.Units = action.NewLabels(units)
	return created
}

func (l *layout) addPartitions(unit int, gpuName string) {
	l.body.Counters = append(l.body.Counters, l.kind.toAmounts(gpuName+"/", l.unitCapacity)...)
	for profileIndex, profile := range partitionProfiles {
		cost := resources{compute: profile.compute, memory: l.unitCapacity.memory / 8 * profile.memory}
		consumes := l.kind.toAmounts(gpuName+"/", cost)
		for index := range partitionedGPUCompute / profile.compute {
			name := fmt.Sprintf("%s-%s-%d", gpuName, profile.name, index)
			l.addDevice(deviceInfo{unit, profileIndex, cost}, action.Device{Name: name, Consumes: consumes})
		}
	}
}

func (l *layout) addDevice(info deviceInfo, definition action.Device) {
	l.devices, l.body.Devices = append(l.devices, info), append(l.body.Devices, definition)
}

func (k deviceKind) toAmounts(prefix string, r resources) action.Amounts {
	if k == fabricLink {
		return action.Amounts{{Name: "bandwidth-mbps", Value: r.compute}, {Name: "buffer", Value: r.memory}}
	}
	return action.Amounts{{Name: prefix + "compute", Value: r.compute}, {Name: prefix + "memory", Value: r.memory}}
}

func (k deviceKind) isShareable() bool { return k == sharedGPU || k == fabricLink }

// deviceRequest asks for a partition profile, for a share, or (the zero value) for a whole GPU.
type deviceRequest struct {
	profile int
	share   resources
}

var (
	requestedProfiles = []int{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 2, 3}
	meanFabricShare   = resources{compute: 525, memory: 34 * mebibyte}
)

func (k deviceKind) generateRequest(r *random) deviceRequest {
	switch k {
	case partitionedGPU:
		return deviceRequest{profile: pickItem(r, requestedProfiles)}
	case sharedGPU:
		return deviceRequest{share: resources{compute: 50 + 10*r.Int64N(36), memory: (1 + r.Int64N(12)) * gibibyte}}
	case fabricLink:
		return deviceRequest{share: resources{compute: 50 * (1 + r.Int64N(20)), memory: 4 * (1 + r.Int64N(16)) * mebibyte}}
	default:
		return deviceRequest{}
	}
}
