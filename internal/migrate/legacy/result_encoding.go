package legacy

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/codec"
)

// resultFormatVersion starts every encoded result.
const resultFormatVersion = 2

// faultKinds gives each fault kind its stored number.
var faultKinds = []api.FaultKind{api.FaultSkippedVersion, api.FaultConflictingDuplicate}

// resultDocuments has the parts of a ClusterResult that are encoded as JSON.
type resultDocuments struct {
	Alerts   []api.Alert          `json:"alerts,omitempty"`
	Coverage []action.CoverageGap `json:"coverage,omitempty"`
}

// listFlags returns the flags in the order of their bits. The frequent ones come first, to fit one varint byte.
func (r *ClusterResult) listFlags(hasGapEvents, hasDocuments *bool) [8]*bool {
	return [...]*bool{
		&r.Heartbeat, &r.State.Gap, hasDocuments, hasGapEvents, &r.State.NeedsSnapshot,
		&r.State.Retired, &r.State.Failed, &r.SnapshotApplied,
	}
}

func appendFlags(buffer []byte, flags ...*bool) []byte {
	bits := 0
	for index, flag := range flags {
		if *flag {
			bits |= 1 << index
		}
	}
	return codec.AppendInt(buffer, bits)
}

func readFlags(decoder *codec.Decoder, flags ...*bool) {
	bits := decoder.ReadUint()
	for index, flag := range flags {
		*flag = bits&(1<<index) != 0
	}
	if bits>>len(flags) != 0 {
		decoder.Fail()
	}
}

// AppendBinary appends the encoding of the result to buffer. Equal results have equal encodings.
func (r *Result) AppendBinary(buffer []byte) (_ []byte, err error) {
	buffer = binary.AppendUvarint(append(buffer, resultFormatVersion), r.Cut)
	buffer = binary.AppendUvarint(appendFlags(buffer, &r.NeedsCut), r.NeedsBarrier)
	buffer = codec.AppendInt(buffer, len(r.Imports))
	for _, command := range r.Imports {
		buffer = command.appendBinary(buffer)
	}
	buffer = codec.AppendInt(buffer, len(r.Clusters))
	previousName := ""
	for index := range r.Clusters {
		name := r.Clusters[index].Cluster
		buffer, previousName = appendName(buffer, name, previousName), name
		if buffer, err = r.Clusters[index].appendBinary(buffer); err != nil {
			return nil, fmt.Errorf("encode result of cut %d: %w", r.Cut, err)
		}
	}
	return buffer, nil
}

// appendName writes the prefix that name shares with previous as its length. Names would be half of a small result.
func appendName(buffer []byte, name, previous string) []byte {
	length := 0
	for length < min(len(name), len(previous)) && name[length] == previous[length] {
		length++
	}
	return codec.AppendBytes(codec.AppendInt(buffer, length), name[length:])
}

func readName(decoder *codec.Decoder, previous string) string {
	length := decoder.ReadUint()
	if length > uint64(len(previous)) {
		decoder.Fail()
		return ""
	}
	return previous[:length] + string(decoder.ReadBytes())
}

func (r *ClusterResult) getLastEvaluated() int64 {
	if len(r.Evaluated) == 0 {
		return 0
	}
	return r.Evaluated[len(r.Evaluated)-1]
}

func (r *ClusterResult) appendBinary(buffer []byte) ([]byte, error) {
	hasGapEvents, hasDocuments := r.hasGapEvents(), len(r.Alerts)+len(r.Coverage) > 0
	flags := r.listFlags(&hasGapEvents, &hasDocuments)
	buffer = appendFlags(buffer, flags[:]...)
	buffer = codec.AppendVersions(buffer, r.Evaluated)
	buffer = codec.AppendInt(buffer, r.State.End-r.getLastEvaluated())
	buffer = codec.AppendInt(buffer, r.State.Highest-r.State.End)
	buffer = codec.AppendInt(buffer, r.State.TimeoutCount)
	if hasGapEvents {
		buffer = r.appendGapEvents(buffer)
	}
	if !hasDocuments {
		return buffer, nil
	}
	documents, err := json.Marshal(resultDocuments{r.Alerts, r.Coverage})
	return codec.AppendBytes(buffer, documents), err
}

func (r *ClusterResult) appendGapEvents(buffer []byte) []byte {
	buffer = codec.AppendVersions(codec.AppendVersions(buffer, r.Unchecked), r.Unmatched)
	buffer = codec.AppendInt(buffer, len(r.LostWindows))
	for _, window := range r.LostWindows {
		buffer = codec.AppendInt(codec.AppendInt(buffer, window.From), window.To)
	}
	buffer = codec.AppendInt(buffer, len(r.Faults))
	for _, fault := range r.Faults {
		buffer = codec.AppendInt(codec.AppendInt(buffer, fault.Version), slices.Index(faultKinds, fault.Kind))
	}
	return buffer
}

// DecodeResult decodes what AppendBinary wrote. Only the Data of its imports aliases data.
func DecodeResult(data []byte) (*Result, error) {
	decoder := codec.NewDecoder(data)
	if version := decoder.ReadUint(); version != resultFormatVersion {
		return nil, codec.NewVersionError("result", version, resultFormatVersion)
	}
	result := &Result{Cut: decoder.ReadUint()}
	readFlags(decoder, &result.NeedsCut)
	result.NeedsBarrier = decoder.ReadUint()
	result.Imports = codec.ReadList(decoder, func() MoveCommand { return readMoveCommand(decoder) })
	name := ""
	result.Clusters = codec.ReadList(decoder, func() ClusterResult {
		name = readName(decoder, name)
		return readClusterResult(decoder, name)
	})
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("decode result of cut %d: %w", result.Cut, err)
	}
	return result, nil
}

func readClusterResult(decoder *codec.Decoder, name string) ClusterResult {
	r := ClusterResult{Cluster: name}
	var hasGapEvents, hasDocuments bool
	flags := r.listFlags(&hasGapEvents, &hasDocuments)
	readFlags(decoder, flags[:]...)
	r.Evaluated = decoder.ReadVersions()
	r.State.End = r.getLastEvaluated() + int64(decoder.ReadUint())
	r.State.Highest = r.State.End + int64(decoder.ReadUint())
	r.State.TimeoutCount = decoder.ReadInt()
	if hasGapEvents {
		r.readGapEvents(decoder)
	}
	if hasDocuments {
		var documents resultDocuments
		if json.Unmarshal(decoder.ReadBytes(), &documents) != nil {
			decoder.Fail()
		}
		r.Alerts, r.Coverage = documents.Alerts, documents.Coverage
	}
	return r
}

func (r *ClusterResult) readGapEvents(decoder *codec.Decoder) {
	r.Unchecked, r.Unmatched = decoder.ReadVersions(), decoder.ReadVersions()
	r.LostWindows = codec.ReadList(decoder, func() api.VersionRange {
		return api.VersionRange{From: decoder.ReadInt(), To: decoder.ReadInt()}
	})
	r.Faults = codec.ReadList(decoder, func() api.SourceFault {
		version, kind := decoder.ReadInt(), decoder.ReadUint()
		if kind >= uint64(len(faultKinds)) {
			decoder.Fail()
			return api.SourceFault{}
		}
		return api.SourceFault{Version: version, Kind: faultKinds[kind]}
	})
}
