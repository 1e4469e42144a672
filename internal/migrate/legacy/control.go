package legacy

import (
	"fmt"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/migrate/legacy/chain"
)

const (
	entryFormatVersion = 1
	// recentCommandCount is the number of commands among which a repeated proposal is recognized.
	recentCommandCount = 256
)

// IsControlEntry reports whether data is a control entry of release 0.1.0. No Protocol Buffers message starts with its
// format version, which would be a tag with the field number 0.
func IsControlEntry(data []byte) bool { return len(data) > 0 && data[0] == entryFormatVersion }

// Entry is one entry of the control log.
type Entry struct {
	Time        time.Time
	Cut         *Cut
	ResultParts []ResultPart
	Command     *Command
}

// Cut says how far each action log counts. Log order is (cut, log, index).
type Cut struct {
	// Number counts from 1 without gaps.
	Number uint64 `json:"number"`
	// Indexes holds the last included index of each action log; Indexes[0] belongs to group 1.
	Indexes []uint64 `json:"indexes"`
	// SnapshotBarrier lets the snapshots that were complete at a cut number <= SnapshotBarrier skip versions.
	SnapshotBarrier uint64 `json:"snapshot_barrier"`
	LostGaps        []Gap  `json:"-"`
}

// Gap identifies one run of a cluster's gap timer.
type Gap struct {
	Cluster string
	chain.GapPeriod
}

// EncodedResult is the encoded Result of one cut.
type EncodedResult struct {
	CutNumber uint64 `json:"cut_number"`
	Digest    uint64 `json:"digest"`
	Data      []byte `json:"data"`
}

// ResultPart is an EncodedResult whose Data holds only the bytes from Offset on, of TotalBytes in all.
type ResultPart struct {
	EncodedResult
	Offset     int
	TotalBytes int
}

// Command is a change from outside evaluation.
type Command struct {
	Kind CommandKind
	// ID is equal in repeated proposals of one command.
	ID uint64
	// Name is the extension of a CommandExtension.
	Name    string
	Payload []byte
}

// CommandKind selects the meaning of Command.Payload.
type CommandKind uint8

// The command kinds.
const (
	CommandForm      CommandKind = iota + 1 // the routing in JSON; only the first counts
	CommandActivate                         // a feature version, which was never above 1
	CommandConfigure                        // config.Config in JSON
	CommandExtension                        // opaque, for the extension Name
	CommandMove                             // a MoveCommand for the next cut
	// CommandMigrated is the last entry in this format. Release 0.1.0 stops at it and asks for a newer release.
	CommandMigrated
)

// Encode returns the stored form of an entry without lost gaps.
func (e *Entry) Encode() []byte {
	data := codec.AppendUints(nil, entryFormatVersion, uint64(e.Time.UnixMicro()))
	if cut := e.Cut; cut == nil {
		data = codec.AppendUints(data, 0)
	} else {
		data = codec.AppendUints(data, cut.Number, cut.SnapshotBarrier, uint64(len(cut.Indexes)))
		data = codec.AppendUints(codec.AppendUints(data, cut.Indexes...), 0)
	}
	if command := e.Command; command == nil {
		data = codec.AppendUints(data, 0)
	} else {
		data = codec.AppendUints(data, uint64(command.Kind), command.ID)
		data = codec.AppendBytes(codec.AppendBytes(data, command.Name), command.Payload)
	}
	data = codec.AppendUints(data, uint64(len(e.ResultParts)))
	for _, part := range e.ResultParts {
		data = codec.AppendUints(data, part.CutNumber, part.Digest, uint64(part.Offset), uint64(part.TotalBytes))
		data = codec.AppendBytes(data, part.Data)
	}
	return data
}

// DecodeEntry returns an entry whose byte slices alias data.
func DecodeEntry(data []byte) (*Entry, error) {
	decoder := codec.NewDecoder(data)
	if version := decoder.ReadUint(); version != entryFormatVersion {
		return nil, codec.NewVersionError("control entry", version, entryFormatVersion)
	}
	entry := &Entry{Time: time.UnixMicro(int64(decoder.ReadUint())).UTC(), Cut: readCut(decoder)}
	if kind := CommandKind(decoder.ReadUint()); kind != 0 {
		entry.Command = &Command{Kind: kind, ID: decoder.ReadUint(), Name: string(decoder.ReadBytes()), Payload: decoder.ReadBytes()}
	}
	entry.ResultParts = codec.ReadList(decoder, func() ResultPart {
		part := ResultPart{EncodedResult: EncodedResult{CutNumber: decoder.ReadUint(), Digest: decoder.ReadUint()}}
		part.Offset = int(decoder.ReadInt())
		part.TotalBytes = int(decoder.ReadInt())
		part.Data = decoder.ReadBytes()
		return part
	})
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("decode a control entry: %w", err)
	}
	return entry, nil
}

func readCut(decoder *codec.Decoder) *Cut {
	number := decoder.ReadUint()
	if number == 0 {
		return nil
	}
	cut := &Cut{Number: number, SnapshotBarrier: decoder.ReadUint(), Indexes: codec.ReadList(decoder, decoder.ReadUint)}
	cut.LostGaps = codec.ReadList(decoder, func() Gap {
		return Gap{string(decoder.ReadBytes()), chain.GapPeriod{ChainEnd: decoder.ReadInt(), TimeoutCount: decoder.ReadInt()}}
	})
	return cut
}
