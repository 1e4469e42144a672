package cluster

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/cluster/clusterpb"
)

// Encode returns the newest stored form of the result.
func (r *Result) Encode() []byte { return r.EncodeForVersion(0) }

// EncodeForVersion returns the stored form that the nodes of a feature version can decode.
func (r *Result) EncodeForVersion(version feature.Version) []byte {
	message := r.buildOutcomeMessage(version)
	message.Name, message.From, message.To = r.Name, r.From.buildMessage(), r.To.buildMessage()
	return mustEncode(proto.Marshal(message))
}

// EncodeOutcome is EncodeForVersion for a container that stores Name, From and To.
func (r *Result) EncodeOutcome(version feature.Version) []byte {
	return mustEncode(proto.Marshal(r.buildOutcomeMessage(version)))
}

func (r *Result) buildOutcomeMessage(version feature.Version) *clusterpb.Result {
	state := &r.Outcome.State
	message := &clusterpb.Result{
		Lifecycle:  r.Outcome.Lifecycle.buildMessage(),
		Generation: state.Generation, IsFenced: state.IsFenced, IsDropped: state.IsDropped,
		ConfigRevision: state.ConfigRevision, LedgerBytes: state.LedgerBytes, WaitingBytes: state.WaitingBytes,
		DeletedEpoch: int32(state.DeletedEpoch), Identity: state.Identity,
	}
	for index := range r.Outcome.Epochs {
		message.Epochs = append(message.Epochs, r.Outcome.Epochs[index].buildMessage(r.Name, version))
	}
	return message
}

func (p Position) buildMessage() *clusterpb.Position {
	return &clusterpb.Position{Step: p.Step, Index: p.Index, Digest: p.Digest}
}

func (o *EpochOutcome) buildMessage(name string, version feature.Version) *clusterpb.EpochOutcome {
	state := &o.State
	message := &clusterpb.EpochOutcome{
		Suffix:    strings.TrimPrefix(o.Cluster, name),
		Evaluated: encodeDifferences(o.Evaluated), Unchecked: encodeDifferences(o.Unchecked), Unmatched: encodeDifferences(o.Unmatched),
		Heartbeat: o.Heartbeat, HeartbeatTime: o.HeartbeatTime, SnapshotApplied: o.SnapshotApplied,
		End: state.End - getLastVersion(o.Evaluated), Highest: state.Highest - state.End, Gap: state.Gap, TimeoutCount: state.TimeoutCount,
		NeedsSnapshot: state.NeedsSnapshot, Failed: state.Failed, OverLimit: state.OverLimit, Retired: state.Retired,
		IndirectProgress: state.IndirectProgress, SupersededCount: state.SupersededCount,
	}
	if !o.isEmpty() {
		message.Documents = o.encodeDocuments(version)
	}
	return message
}

func encodeDifferences(versions []int64) []byte {
	if len(versions) == 0 {
		return nil
	}
	data := make([]byte, 0, len(versions)+binary.MaxVarintLen64)
	previous := int64(0)
	for _, version := range versions {
		data = binary.AppendUvarint(data, uint64(version-previous))
		previous = version
	}
	return data
}

func decodeDifferences(data []byte) ([]int64, error) {
	if len(data) == 0 {
		return nil, nil
	}
	versions := make([]int64, 0, len(data))
	for version := int64(0); len(data) > 0; {
		difference, size := binary.Uvarint(data)
		if size <= 0 {
			return nil, errors.New("a list of versions is malformed")
		}
		version += int64(difference)
		versions = append(versions, version)
		data = data[size:]
	}
	return versions, nil
}

// DecodeResult is the inverse of Result.Encode. The result does not alias data.
func DecodeResult(data []byte) (*Result, error) {
	result := new(Result)
	if err := result.DecodeOutcome(data); err != nil {
		return nil, err
	}
	return result, nil
}

// DecodeOutcome is the inverse of EncodeOutcome, for a result that has only Name, From and To.
func (r *Result) DecodeOutcome(data []byte) error {
	var message clusterpb.Result
	if err := proto.Unmarshal(data, &message); err != nil {
		return fmt.Errorf("decode result: %w", err)
	}
	if message.To != nil {
		r.Name, r.From, r.To = message.Name, readPosition(message.From), readPosition(message.To)
	}
	r.Outcome.Lifecycle = readLifecycle(message.Lifecycle)
	r.Outcome.State = State{
		Ownership:      Ownership{Generation: message.Generation, IsFenced: message.IsFenced, IsDropped: message.IsDropped},
		ConfigRevision: message.ConfigRevision, LedgerBytes: message.LedgerBytes, WaitingBytes: message.WaitingBytes,
		DeletedEpoch: int(message.DeletedEpoch), Identity: message.Identity,
	}
	for _, encoded := range message.Epochs {
		r.Outcome.Epochs = append(r.Outcome.Epochs, EpochOutcome{Cluster: r.Name + encoded.Suffix})
		if err := r.Outcome.Epochs[len(r.Outcome.Epochs)-1].readMessage(encoded); err != nil {
			return fmt.Errorf("decode result of cluster %s up to step %d: %w", r.Name, r.To.Step, err)
		}
	}
	return nil
}

func readPosition(message *clusterpb.Position) Position {
	return Position{Step: message.GetStep(), Index: message.GetIndex(), Digest: message.GetDigest()}
}

func (o *EpochOutcome) readMessage(message *clusterpb.EpochOutcome) error {
	var errs [4]error
	o.Evaluated, errs[0] = decodeDifferences(message.Evaluated)
	o.Unchecked, errs[1] = decodeDifferences(message.Unchecked)
	o.Unmatched, errs[2] = decodeDifferences(message.Unmatched)
	if len(message.Documents) > 0 {
		errs[3] = o.decodeDocuments(message.Documents)
	}
	o.Heartbeat, o.SnapshotApplied = message.Heartbeat, message.SnapshotApplied
	o.HeartbeatTime = message.HeartbeatTime
	end := getLastVersion(o.Evaluated) + message.End
	o.State = ChainState{
		End: end, Highest: end + message.Highest, Gap: message.Gap, TimeoutCount: message.TimeoutCount, IndirectProgress: message.IndirectProgress,
		NeedsSnapshot: message.NeedsSnapshot, Failed: message.Failed, OverLimit: message.OverLimit, Retired: message.Retired,
		SupersededCount: message.SupersededCount,
	}
	return errors.Join(errs[:]...)
}

// The sizes of MeasureBytes, beyond those of the strings.
const (
	resultBytes   = 128
	versionBytes  = 8
	documentBytes = 256
	smallBytes    = 64
)

// MeasureBytes estimates the memory of the result, which is also about its largest encoded size, without encoding it.
func (r *Result) MeasureBytes() int {
	size := resultBytes
	for index := range r.Outcome.Epochs {
		epoch := &r.Outcome.Epochs[index]
		size += resultBytes + versionBytes*(len(epoch.Evaluated)+len(epoch.Unchecked)+len(epoch.Unmatched))
		size += smallBytes * (len(epoch.Cleared) + len(epoch.LostWindows) + len(epoch.Faults) + len(epoch.FindingCounts))
		for alertIndex := range epoch.Alerts {
			alert := &epoch.Alerts[alertIndex]
			size += documentBytes + len(alert.Summary) + len(alert.Actor) + len(alert.Tenant) + measureStrings(alert.Tenants...) + measureEvidence(alert.Evidence, alert.OmittedEvidence)
		}
		for _, activation := range epoch.Activations {
			size += documentBytes + measureStrings(activation.Tenants...) + measureEvidence(activation.Evidence, activation.OmittedEvidence)
		}
		for _, gap := range epoch.Coverage {
			size += smallBytes + len(gap.Reason) + measureStrings(gap.Rules...)
		}
	}
	return size
}

func measureEvidence(items []api.Evidence, omitted []api.OmittedEvidence) (size int) {
	for index := range omitted {
		size += measureStrings(omitted[index].Nodes...) + measureStrings(omitted[index].Tenants...)
	}
	for index := range items {
		item := &items[index]
		size += measureStrings(item.Nodes...)
		// The subject and the republishes have about the names that the summary has.
		size += documentBytes + 2*len(item.Summary) + len(item.Change) + measureStrings(item.Tenants...) + documentBytes*len(item.Republishes)
		if item.Uncertainty != nil {
			size += smallBytes + measureStrings(item.Uncertainty.Reason, item.Uncertainty.IfSafe, item.Uncertainty.IfViolated)
		}
		for _, holder := range item.Holders {
			size += 2*smallBytes + measureStrings(holder.Pod, holder.Claim, holder.Namespace, holder.Name, holder.Tenant, holder.Device)
		}
	}
	return size
}

func measureStrings(texts ...string) (size int) {
	for _, text := range texts {
		size += len(text) + len(`"",`)
	}
	return size
}
