package control

import (
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/invariants"
	"github.com/to-harbor/plimsoll/internal/cell/control/controlpb"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// ErrNewerFormat reports an entry or a state that only a later release can apply.
var ErrNewerFormat = errors.New("the control log needs a newer release of Plimsoll")

// EncodeEntry returns the stored form of entry, whose names must be valid UTF-8. The log adds the checksum.
func EncodeEntry(entry *Entry) []byte {
	message := &controlpb.Entry{Time: entry.Time.UnixMicro(), Id: entry.ID, FeatureVersion: entry.FeatureVersion, DataLossId: entry.DataLossID}
	for _, result := range entry.Results {
		message.Results = append(message.Results, &controlpb.Result{
			Name: result.Name, FromStep: result.From.Step, FromIndex: result.From.Index, FromDigest: result.From.Digest,
			StepCount: result.To.Step - result.From.Step, IndexCount: result.To.Index - result.From.Index, ToDigest: result.To.Digest, Data: result.Data,
		})
	}
	if configure := entry.Configure; configure != nil {
		message.Configure = &controlpb.Configure{ExpectedRevision: configure.ExpectedRevision, Config: configure.Config}
	}
	if command := entry.Command; command != nil {
		message.Command = &controlpb.Command{Machine: command.Machine, Payload: command.Payload}
	}
	if dispute := entry.Dispute; dispute != nil {
		message.Dispute = &controlpb.Dispute{Name: dispute.Name, From: encodePosition(dispute.From), To: encodePosition(dispute.To), Correction: dispute.Correction}
		for _, window := range dispute.Windows {
			message.Dispute.Windows = append(message.Dispute.Windows, &controlpb.Window{Cluster: window.Cluster, From: window.From, To: window.To})
		}
	}
	data, err := proto.Marshal(message)
	invariants.Assert(err == nil, "the names in a control entry are valid UTF-8")
	return data
}

func encodePosition(position cluster.Position) *controlpb.Position {
	return &controlpb.Position{Step: position.Step, Index: position.Index, Digest: position.Digest}
}

// DecodeEntry is the inverse of EncodeEntry. It returns ErrNewerFormat for a payload that this release does not know,
// because a node that skipped one would diverge.
func DecodeEntry(data []byte) (*Entry, error) {
	var message controlpb.Entry
	if err := proto.Unmarshal(data, &message); err != nil {
		return nil, fmt.Errorf("decode a control entry: %w", err)
	}
	if len(message.ProtoReflect().GetUnknown()) > 0 {
		return nil, fmt.Errorf("%w: an entry has an unknown field", ErrNewerFormat)
	}
	entry := &Entry{Time: time.UnixMicro(message.Time).UTC(), ID: message.Id, FeatureVersion: message.FeatureVersion, DataLossID: message.DataLossId}
	for _, result := range message.Results {
		entry.Results = append(entry.Results, Result{
			Name: result.Name, From: cluster.Position{Step: result.FromStep, Index: result.FromIndex, Digest: result.FromDigest},
			To:   cluster.Position{Step: result.FromStep + result.StepCount, Index: result.FromIndex + result.IndexCount, Digest: result.ToDigest},
			Data: result.Data,
		})
	}
	if configure := message.Configure; configure != nil {
		entry.Configure = &Configure{ExpectedRevision: configure.ExpectedRevision, Config: configure.Config}
	}
	if command := message.Command; command != nil {
		entry.Command = &Command{Machine: command.Machine, Payload: command.Payload}
	}
	if dispute := message.Dispute; dispute != nil {
		entry.Dispute = &Dispute{Name: dispute.Name, From: decodePosition(dispute.From), To: decodePosition(dispute.To), Correction: dispute.Correction}
		for _, window := range dispute.Windows {
			entry.Dispute.Windows = append(entry.Dispute.Windows, Window{window.Cluster, api.VersionRange{From: window.From, To: window.To}})
		}
	}
	return entry, nil
}

func decodePosition(message *controlpb.Position) cluster.Position {
	return cluster.Position{Step: message.GetStep(), Index: message.GetIndex(), Digest: message.GetDigest()}
}
