package action

import (
	"errors"
	"fmt"
	"slices"
)

// Family is a namespace of named counters. It fixes how their limits work and which rule they raise.
type Family string

// The families whose charges are amounts.
const (
	FamilyDevice   Family = "device"   // the capacity of one device
	FamilyFraction Family = "fraction" // the same, with a default limit of WholeFraction
	FamilyQuota    Family = "quota"    // a quota
	FamilyQueue    Family = "queue"    // a scheduler's queue with a hard limit
	FamilyCohort   Family = "cohort"   // a queue, or a group of queues, that lends and borrows
)

// The families whose charges are holds.
const (
	FamilyHostPort        Family = "host-port"
	FamilyAddress         Family = "address"
	FamilyVirtualFunction Family = "virtual-function"
	FamilyVolume          Family = "volume"    // exclusive between tenants, one after the other too
	FamilyDeviceID        Family = "device-id" // a device that a node has assigned
	FamilyFabric          Family = "fabric"    // a network or channel that must have one tenant
	FamilyRoute           Family = "route"     // an address or hostname whose traffic must go to one tenant
	FamilyStranded        Family = "stranded"  // an allocation that has outlived its pods
)

// Families lists every family. The indexes are stored on disk, so a new family goes at the end.
var Families = []Family{
	FamilyDevice, FamilyFraction, FamilyQuota, FamilyQueue, FamilyCohort,
	FamilyHostPort, FamilyAddress, FamilyVirtualFunction, FamilyVolume, FamilyDeviceID, FamilyFabric, FamilyRoute, FamilyStranded,
}

// WholeFraction is one whole device in FamilyFraction, whose default unit is UnitMicro.
const WholeFraction = 1_000_000

// FractionResource is, in FamilyFraction, the share of the FamilyDevice counter with the same name. Both have one incident.
const FractionResource = "fraction"

// HasHolds reports whether the charges of the family are holds instead of amounts.
func (f Family) HasHolds() bool {
	return f == FamilyHostPort || f == FamilyAddress || f == FamilyVirtualFunction || f == FamilyVolume || f == FamilyDeviceID || f == FamilyFabric ||
		f == FamilyRoute || f == FamilyStranded
}

// PutCounter creates or replaces the definition of a named counter.
type PutCounter struct {
	Family Family
	Name   string
	// Parent is a counter of the same family to which this one's use adds up. It needs no definition.
	Parent string
	// Node is the node that hosts a device. A deleted counter of FamilyDevice keeps its limits until Node is deleted.
	Node string
	// Limits has the limit of each resource, which in FamilyCohort is the counter's own quota.
	Limits Amounts
	// LendLimits and BorrowLimits bound what a counter of FamilyCohort lends to, and borrows from, its parent.
	LendLimits, BorrowLimits Amounts
	Units                    Units
	// UID tells hardware from its predecessor of the same name. The holders that a new one finds are stale.
	UID string
	// Source names what the definition is read from, for Snapshot.OmittedSources.
	Source string
	// Unhealthy marks a device that must get no new holder. Without Limits, it keeps its former limits, units and UID.
	Unhealthy bool
}

// DeleteCounter deletes the definition of a named counter. Its charges stay.
type DeleteCounter struct {
	Family Family
	Name   string
}

// PutCharges replaces all charges of a holder on named counters.
type PutCharges struct {
	// Holder is unique in the cluster.
	Holder string
	// Namespace selects the tenant of the holder.
	Namespace string
	// Name describes the holder, such as "pod web-0". A new Name selects the tenant again.
	Name    string
	Charges []Charge
	// DrawsFrom is another holder, such as a reservation, which then counts only for what its drawers have not taken.
	DrawsFrom string
	// Existing reports that the charges were in use before the source could state them. They break no rule,
	// except as their tenant's first hold on a volume.
	Existing bool
	// Admitted reports that the node itself granted the host ports, possibly ones whose release commits later.
	Admitted bool
	// Pod ties the holder to a pod. Its Unbind deletes the holder, and until then a snapshot that omits the holder keeps it.
	Pod string
	// Record identifies the part of the source's input that the holder's own tenant can edit. A body with another Record than
	// the holder's first one lowers no charge. One without a Record replaces the charges.
	Record string
	// FormerRecord is a Record that this one legitimately replaces.
	FormerRecord string
	// Source is as in PutCounter.
	Source string
}

// Charge is what a holder takes from one named counter: Amounts, or in a family with holds, one hold.
type Charge struct {
	Family  Family
	Counter string
	Amounts Amounts
	// Shared marks a hold that does not conflict with other shared holds.
	Shared bool
	// Erases reports that a volume's contents are erased when the holder is deleted.
	Erases bool
	// ErasureUncertain reports that the source only infers Erases, whether that is true or false.
	ErasureUncertain bool
}

// DeleteCharges removes a holder.
type DeleteCharges struct{ Holder string }

func (f Family) check() error {
	if !slices.Contains(Families, f) {
		return wrapField("family", fmt.Errorf("unknown family %s: expected one of %v", quoteInput(string(f)), Families))
	}
	return nil
}

func (f Family) checkDefinable() error {
	if f.HasHolds() {
		return wrapField("family", fmt.Errorf("%s has holds and no limits, so its counters have no definition", f))
	}
	return f.check()
}

func checkCounter(counter *PutCounter) error {
	if err := counter.Family.checkDefinable(); err != nil {
		return err
	}
	if counter.Family != FamilyCohort && len(counter.LendLimits)+len(counter.BorrowLimits) > 0 {
		return errors.New("only the family cohort has lend_limits and borrow_limits")
	}
	if counter.Family != FamilyDevice && counter.Unhealthy {
		return wrapField("unhealthy", errors.New("only the family device has a health"))
	}
	return nil
}

func checkHolder(charges *PutCharges) error {
	if charges.DrawsFrom == charges.Holder {
		return wrapField("draws_from", errors.New("names the holder itself"))
	}
	if charges.FormerRecord != "" && charges.Record == "" {
		return wrapField("former_record", errors.New("requires record"))
	}
	return nil
}

func checkCharge(charge *Charge) error {
	if err := charge.Family.check(); err != nil {
		return err
	}
	switch {
	case charge.Family.HasHolds() && len(charge.Amounts) > 0:
		return wrapField("amounts", fmt.Errorf("the family %s has holds, not amounts", charge.Family))
	case charge.Shared && !charge.Family.HasHolds():
		return wrapField("shared", fmt.Errorf("the family %s has amounts, not holds", charge.Family))
	case charge.ErasureUncertain && charge.Family != FamilyVolume:
		return wrapField("erasure_uncertain", errors.New("only the family volume has contents to erase"))
	case charge.Erases && charge.Family != FamilyVolume:
		return wrapField("erases", errors.New("only the family volume has contents to erase"))
	}
	return nil
}
