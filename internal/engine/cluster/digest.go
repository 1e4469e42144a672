package cluster

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/codec"
)

// digestInput collects the verdict data of a step. It leaves out wording, evidence, sizes and encodings, so that two
// releases of one feature version agree. docs/internals/formats/result.md lists what it covers.
type digestInput []byte

// computeDigest returns Position.Digest after the step that result describes.
func (d *digestInput) computeDigest(result *Result) uint64 {
	*d = binary.LittleEndian.AppendUint64((*d)[:0], result.From.Digest)
	state := &result.Outcome.State
	*d = codec.AppendUints(*d, result.To.Step, result.To.Index, state.Generation, state.ConfigRevision)
	d.addFlags(state.IsFenced, state.IsDropped)
	for index := range result.Outcome.Epochs {
		if epoch := &result.Outcome.Epochs[index]; epoch.hasVerdictData() {
			d.addEpoch(epoch)
		}
	}
	return xxh3.Hash(*d)
}

// hasVerdictData is false for an outcome that only reports a state, since sizes and wording can cause such a report.
func (o *EpochOutcome) hasVerdictData() bool {
	return len(o.Evaluated)+len(o.Unchecked)+len(o.Unmatched)+len(o.Activations)+len(o.Cleared)+len(o.LostWindows)+len(o.Faults) > 0
}

func (d *digestInput) addEpoch(epoch *EpochOutcome) {
	d.addString(epoch.Cluster)
	for _, versions := range [...][]int64{epoch.Evaluated, epoch.Unchecked, epoch.Unmatched} {
		*d = codec.AppendVersions(*d, versions)
	}
	state := &epoch.State
	d.addNumbers(state.End, state.Highest, state.TimeoutCount)
	d.addFlags(state.Gap, state.NeedsSnapshot, state.Failed, state.OverLimit, state.Retired, epoch.SnapshotApplied)
	for _, length := range [...]int{len(epoch.Alerts), len(epoch.Activations), len(epoch.Cleared), len(epoch.LostWindows), len(epoch.Faults)} {
		d.addNumbers(int64(length))
	}
	for index := range epoch.Alerts {
		alert := &epoch.Alerts[index]
		d.addNumbers(alert.Version, int64(len(alert.Rules)))
		for _, rule := range alert.Rules {
			d.addString(string(rule))
		}
		d.addConditions(alert.Severity, alert.Evidence)
	}
	for _, activation := range epoch.Activations {
		d.addNumbers(activation.Version)
		d.addConditions(activation.Severity, activation.Evidence)
	}
	for _, cleared := range epoch.Cleared {
		d.addNumbers(cleared.Version)
		d.addString(string(cleared.Key))
	}
	for _, window := range epoch.LostWindows {
		d.addNumbers(window.From, window.To)
	}
	for _, fault := range epoch.Faults {
		d.addNumbers(fault.Version)
		d.addString(string(fault.Kind))
	}
}

func (d *digestInput) addConditions(severity api.Severity, evidence []api.Evidence) {
	d.addString(string(severity))
	d.addNumbers(int64(len(evidence)))
	for index := range evidence {
		d.addString(string(evidence[index].Condition))
	}
}

func (d *digestInput) addString(text string) { *d = codec.AppendBytes(*d, text) }

func (d *digestInput) addNumbers(numbers ...int64) {
	for _, number := range numbers {
		*d = codec.AppendInt(*d, number)
	}
}

func (d *digestInput) addFlags(flags ...bool) {
	bits := 0
	for index, flag := range flags {
		if flag {
			bits |= 1 << index
		}
	}
	*d = codec.AppendInt(*d, bits)
}
