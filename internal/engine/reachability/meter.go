package reachability

// Meter accounts for the work of the operations on regions, whose size can be a product or a power of their input's.
type Meter interface {
	// ChargeWork precedes units of work, each of a few nanoseconds. It panics to end an evaluation that costs too much.
	ChargeWork(units int)
	// HasPortSets reports whether a union of ports is one box, and an intersection can have maxIntersectionBoxCount boxes.
	HasPortSets() bool
}

// Unmetered is the Meter of operations on constants.
var Unmetered Meter = unmetered{}

type unmetered struct{}

func (unmetered) ChargeWork(int) {}

func (unmetered) HasPortSets() bool { return false }

// The units of work for copying a box, a constraint, and one value or port range.
const (
	boxUnits        = 16
	constraintUnits = 12
	valueUnits      = 4
)

// incompleteUnits is the charge for an intersection beyond maxIntersectionBoxCount. It exceeds what a tenant may spend, so that only the
// platform's policies are approximated, whose gap concerns every tenant.
const incompleteUnits = 1 << 25

// computeCost returns the units of work for copying b.
func (b box) computeCost() int {
	cost := boxUnits + len(b.ports)*valueUnits
	for index := range b.constraints {
		cost += constraintUnits + len(b.constraints[index].values)*valueUnits
	}
	return cost
}

// ComputeCost returns the units of work for one pass over r.
func (r Region) ComputeCost() (cost int) {
	for _, b := range r {
		cost += b.computeCost()
	}
	return cost
}

func (r Region) chargeScan(meter Meter) { meter.ChargeWork(r.ComputeCost()) }
