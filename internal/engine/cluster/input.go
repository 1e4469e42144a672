package cluster

import (
	"encoding/json"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster/clusterpb"
)

// Input is an entry of an action log. One of the fields after Time is set.
type Input struct {
	// Time is the clock of the cell. It is stored in microseconds.
	Time         time.Time
	Batches      []Batch
	Configure    *Configure
	GapTimeout   *GapTimeout
	Lifecycle    *Lifecycle
	TransferPart *TransferPart
}

// Configure has everything but the actions on which verdicts depend. It is immutable.
type Configure struct {
	Revision uint64 `json:"revision"`
	// FeatureVersion selects the rules. 0 selects all.
	FeatureVersion uint64 `json:"feature_version"`
	// Evaluation may be nil.
	Evaluation *config.Evaluation `json:"evaluation,omitempty"`
	// MaxLedgerBytes, unless it is 0, is the size above which the ledger of a cluster stops.
	MaxLedgerBytes int64 `json:"max_ledger_bytes,omitempty"`
}

// Supersedes reports whether c replaces other. A feature version never falls, and within one the highest Revision wins.
func (c *Configure) Supersedes(other *Configure) bool {
	if c.FeatureVersion != other.FeatureVersion && c.FeatureVersion != 0 && other.FeatureVersion != 0 {
		return c.FeatureVersion > other.FeatureVersion
	}
	return c.Revision > other.Revision
}

// GapTimeout ends one run of an epoch's gap timer. It has no effect unless TimeoutCount is still that of the epoch's
// ChainState, and ChainEnd is between its GetTimedEnd and its End.
type GapTimeout struct {
	// Cluster is the name with its epoch suffix.
	Cluster      string
	ChainEnd     int64
	TimeoutCount int64
}

// Encode returns the data of the log entry.
func (i *Input) Encode() []byte {
	if len(i.Batches) > 0 {
		return encodeBatches(i.getMicroseconds(), i.Batches)
	}
	message := &clusterpb.Input{Time: i.getMicroseconds(), Lifecycle: i.Lifecycle.buildMessage(), TransferPart: i.TransferPart.buildMessage()}
	if c := i.Configure; c != nil {
		message.Configure = &clusterpb.Configure{
			Revision: c.Revision, FeatureVersion: c.FeatureVersion, Evaluation: mustEncode(json.Marshal(c.Evaluation)), MaxLedgerBytes: c.MaxLedgerBytes,
		}
	}
	if t := i.GapTimeout; t != nil {
		message.GapTimeout = &clusterpb.GapTimeout{Cluster: t.Cluster, ChainEnd: t.ChainEnd, TimeoutCount: t.TimeoutCount}
	}
	return mustEncode(proto.Marshal(message))
}

func (i *Input) getMicroseconds() int64 {
	if i.Time.IsZero() {
		return 0
	}
	return i.Time.UnixMicro()
}

func readTime(microseconds int64) time.Time {
	if microseconds == 0 {
		return time.Time{}
	}
	return time.UnixMicro(microseconds).UTC()
}

// mustEncode is for validated names and configurations, and for the ledger's output, all of which encode.
func mustEncode(data []byte, err error) []byte {
	if err != nil {
		panic(err)
	}
	return data
}

// ParseInput is the inverse of Encode. It decodes no action, and the result does not alias data.
func ParseInput(data []byte) (*Input, error) {
	if len(data) > 0 && data[0] == batchesMarker {
		return parseBatches(data[1:])
	}
	var message clusterpb.Input
	if err := proto.Unmarshal(data, &message); err != nil {
		return nil, fmt.Errorf("parse action log entry: %w", err)
	}
	input := &Input{Time: readTime(message.Time), Lifecycle: readLifecycle(message.Lifecycle), TransferPart: readTransferPart(message.TransferPart)}
	if t := message.GapTimeout; t != nil {
		input.GapTimeout = &GapTimeout{Cluster: t.Cluster, ChainEnd: t.ChainEnd, TimeoutCount: t.TimeoutCount}
	}
	if c := message.Configure; c != nil {
		input.Configure = &Configure{Revision: c.Revision, FeatureVersion: c.FeatureVersion, MaxLedgerBytes: c.MaxLedgerBytes}
		if err := json.Unmarshal(c.Evaluation, &input.Configure.Evaluation); err != nil {
			return nil, fmt.Errorf("parse configuration revision %d: %w", c.Revision, err)
		}
	}
	return input, nil
}

// Select returns the share of the cluster name, which has no epoch suffix, or nil if the entry does not concern it.
func (i *Input) Select(name string) *Input {
	selected := &Input{Time: i.Time, Configure: i.Configure}
	for _, batch := range i.Batches {
		if isEpochOf(name, batch.Cluster) {
			selected.Batches = append(selected.Batches, batch)
		}
	}
	if i.GapTimeout != nil && isEpochOf(name, i.GapTimeout.Cluster) {
		selected.GapTimeout = i.GapTimeout
	}
	if i.Lifecycle != nil && i.Lifecycle.Name == name {
		selected.Lifecycle = i.Lifecycle
	}
	if i.TransferPart != nil && i.TransferPart.Name == name {
		selected.TransferPart = i.TransferPart
	}
	if selected.TransferPart == nil && selected.Batches == nil && selected.Configure == nil && selected.GapTimeout == nil && selected.Lifecycle == nil {
		return nil
	}
	return selected
}

func isEpochOf(name, cluster string) bool {
	baseName, _ := action.SplitEpoch(cluster)
	return baseName == name
}
