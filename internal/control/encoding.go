package control

import (
	"errors"
	"fmt"
	"time"

	"github.com/to-harbor/plimsoll/internal/codec"
	"github.com/to-harbor/plimsoll/internal/evaluator"
)

const entryFormatVersion = 1

// ErrNewerFormat reports an entry that only a later release can apply.
var ErrNewerFormat = errors.New("the control log needs a newer release of Plimsoll")

// EncodeEntry returns the stored form of entry. The log adds the checksum.
func EncodeEntry(entry *Entry) []byte {
	data := codec.AppendUints(nil, entryFormatVersion, uint64(entry.Time.UnixMicro()))
	if cut := entry.Cut; cut == nil {
		data = codec.AppendUints(data, 0)
	} else {
		data = codec.AppendUints(data, cut.Number, cut.SnapshotBarrier, uint64(len(cut.Indexes)))
		data = codec.AppendUints(codec.AppendUints(data, cut.Indexes...), uint64(len(cut.LostGaps)))
		for _, gap := range cut.LostGaps {
			data = codec.AppendUints(codec.AppendBytes(data, gap.Cluster), uint64(gap.ChainEnd), uint64(gap.TimeoutCount))
		}
	}
	if command := entry.Command; command == nil {
		data = codec.AppendUints(data, 0)
	} else {
		data = codec.AppendUints(data, uint64(command.Kind), command.ID)
		data = codec.AppendBytes(codec.AppendBytes(data, command.Name), command.Payload)
	}
	data = codec.AppendUints(data, uint64(len(entry.ResultParts)))
	for _, part := range entry.ResultParts {
		data = codec.AppendUints(data, part.CutNumber, part.Digest, uint64(part.Offset), uint64(part.TotalBytes))
		data = codec.AppendBytes(data, part.Data)
	}
	return data
}

// DecodeEntry is the inverse of EncodeEntry. The byte slices of the entry alias data.
func DecodeEntry(data []byte) (*Entry, error) {
	decoder := codec.NewDecoder(data)
	if version := decoder.ReadUint(); version != entryFormatVersion {
		return nil, fmt.Errorf("%w: an entry has format version %d, expected %d", ErrNewerFormat, version, entryFormatVersion)
	}
	entry := &Entry{Time: time.UnixMicro(int64(decoder.ReadUint())).UTC(), Cut: readCut(decoder)}
	if kind := CommandKind(decoder.ReadUint()); kind != 0 {
		entry.Command = &Command{Kind: kind, ID: decoder.ReadUint(), Name: string(decoder.ReadBytes()), Payload: decoder.ReadBytes()}
	}
	entry.ResultParts = codec.ReadList(decoder, func() ResultPart {
		part := ResultPart{Result: Result{CutNumber: decoder.ReadUint(), Digest: decoder.ReadUint()}}
		part.Offset, part.TotalBytes, part.Data = int(decoder.ReadInt()), int(decoder.ReadInt()), decoder.ReadBytes()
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
	cut.LostGaps = codec.ReadList(decoder, func() evaluator.Gap {
		return evaluator.Gap{Cluster: string(decoder.ReadBytes()), ChainEnd: decoder.ReadInt(), TimeoutCount: decoder.ReadInt()}
	})
	return cut
}
