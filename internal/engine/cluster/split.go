package cluster

import (
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// A step's result must fit in one entry of the control log, and other clusters' alerts wait while it is published.
// The weight of alerts decides where a step ends, so it leaves out wording and must not change within a feature version.
const (
	maxStepWeight = 512 << 10
	// evidenceWeight is of the order of the largest item of evidence.
	evidenceWeight = 8 << 10
	// repeatedNameDivisor reduces the weight of a name that the result does not store again. It bounds the ratio of the
	// lists' expanded size to their weight.
	repeatedNameDivisor = 32
)

// previousTenants has the last list of tenants in a step for each first condition of an alert or an activation.
type previousTenants map[api.ConditionKey][]string

// weighTenants returns the weight of the sorted tenants, and records them for key. The binary form stores a list as its
// difference from the previous one with that key.
func (p previousTenants) weighTenants(key api.ConditionKey, tenants []string) (weight int) {
	previous := p[key]
	p[key] = tenants
	for _, name := range tenants {
		for len(previous) > 0 && previous[0] != name && previous[0] < name {
			previous = previous[1:]
		}
		if len(previous) > 0 && previous[0] == name {
			weight += 1 + len(name)/repeatedNameDivisor
			previous = previous[1:]
		} else {
			weight += measureStrings(name)
		}
	}
	return weight
}

func (p previousTenants) weighConditions(evidence []api.Evidence, omitted []api.OmittedEvidence, tenants []string, hasBreachTenants bool) int {
	weight := len(evidence) * evidenceWeight
	if hasBreachTenants && len(tenants) >= api.MaxAlertTenants && len(evidence) > 0 && evidence[0].Condition != "" {
		weight += p.weighTenants(evidence[0].Condition, tenants)
	} else {
		weight += measureStrings(tenants...)
	}
	if !hasBreachTenants {
		return weight
	}
	for index := range evidence {
		weight += measureStrings(evidence[index].Tenants...) + measureStrings(evidence[index].Nodes...)
	}
	for index := range omitted {
		weight += measureStrings(omitted[index].Tenants...) + measureStrings(omitted[index].Nodes...)
	}
	return weight
}

// splitHead removes and returns the first events of o, if those reach maxStepWeight and further alerts or activations
// follow. The two outcomes in sequence mean the same as the original.
func (o *Outcome) splitHead(hasBreachTenants bool) (head Outcome, isSplit bool) {
	weight := 0
	for index := range o.Epochs {
		epoch := &o.Epochs[index]
		alerts, activations := epoch.Alerts, epoch.Activations
		alertTenants, activationTenants := previousTenants{}, previousTenants{}
		var lastVersion int64
		for len(alerts)+len(activations) > 0 {
			isAlertNext := len(activations) == 0 || len(alerts) > 0 && alerts[0].Version <= activations[0].Version
			var version int64
			previousWeight := weight
			if isAlertNext {
				version = alerts[0].Version
				weight += alertTenants.weighConditions(alerts[0].Evidence, alerts[0].OmittedEvidence, alerts[0].Tenants, hasBreachTenants)
				alerts = alerts[1:]
			} else {
				version = activations[0].Version
				weight += activationTenants.weighConditions(activations[0].Evidence, activations[0].OmittedEvidence, activations[0].Tenants, hasBreachTenants)
				activations = activations[1:]
			}
			if previousWeight >= maxStepWeight && lastVersion != 0 && version > lastVersion {
				head = Outcome{Lifecycle: o.Lifecycle, Epochs: append(slices.Clone(o.Epochs[:index]), epoch.removeThrough(lastVersion)), State: o.State}
				o.Lifecycle = nil
				o.Epochs = o.Epochs[index:]
				return head, true
			}
			lastVersion = version
		}
	}
	return Outcome{}, false
}

// removeThrough removes and returns the events up to version, at which the chain has ended at some time.
func (o *EpochOutcome) removeThrough(version int64) EpochOutcome {
	head := EpochOutcome{Cluster: o.Cluster, State: o.State}
	head.State.End = version
	head.State.Gap = false
	head.UncoveredWindows, head.DisabledRules = o.UncoveredWindows, o.DisabledRules
	head.ReplayedWindows = o.ReplayedWindows
	// The loss must not follow UncoveredWindows, which can end it.
	head.CoverageLossVersion, o.CoverageLossVersion = o.CoverageLossVersion, 0
	getItself := func(version int64) int64 { return version }
	head.Evaluated = removePrefix(&o.Evaluated, version, getItself)
	head.Unchecked = removePrefix(&o.Unchecked, version, getItself)
	head.Alerts = movePrefix(&o.Alerts, version, func(alert api.Alert) int64 { return alert.Version })
	head.Activations = movePrefix(&o.Activations, version, func(activation ledger.Activation) int64 { return activation.Version })
	head.Cleared = removePrefix(&o.Cleared, version, func(cleared ledger.Cleared) int64 { return cleared.Version })
	head.LostWindows = removePrefix(&o.LostWindows, version, func(window api.VersionRange) int64 { return window.From })
	head.Faults = removePrefix(&o.Faults, version, func(fault api.SourceFault) int64 { return fault.Version })
	if o.LedgerRestartVersion <= version {
		head.LedgerRestartVersion = o.LedgerRestartVersion
		o.LedgerRestartVersion = 0
	}
	return head
}

// removePrefix removes and returns the elements of a sorted list up to version.
func removePrefix[T any](list *[]T, version int64, getVersion func(T) int64) []T {
	count := 0
	for count < len(*list) && getVersion((*list)[count]) <= version {
		count++
	}
	prefix := (*list)[:count:count]
	*list = (*list)[count:]
	return prefix
}

// movePrefix is removePrefix into a new array. So a published step frees its elements, while later ones wait.
func movePrefix[T any](list *[]T, version int64, getVersion func(T) int64) []T {
	prefix := removePrefix(list, version, getVersion)
	defer clear(prefix)
	return slices.Clone(prefix)
}
