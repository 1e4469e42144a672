package control

import (
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/to-harbor/plimsoll/internal/evaluator"
)

const entryFormatVersion = 1

// ErrNewerFormat reports an entry that only a later release can apply.
var ErrNewerFormat = errors.New("the control log needs a newer release of Plimsoll")

// EncodeEntry returns the stored form of entry. The log adds the checksum.
func EncodeEntry(entry *Entry) []byte {
	data := appendVarints(nil, entryFormatVersion, uint64(entry.Time.UnixMicro()))
	if cut := entry.Cut; cut == nil {
		data = appendVarints(data, 0)
	} else {
		data = appendVarints(data, cut.Number, cut.SnapshotBarrier, uint64(len(cut.Indexes)))
		data = appendVarints(appendVarints(data, cut.Indexes...), uint64(len(cut.LostGaps)))
		for _, gap := range cut.LostGaps {
			data = appendVarints(protowire.AppendString(data, gap.Cluster), uint64(gap.ChainEnd), uint64(gap.TimeoutCount))
		}
	}
	if command := entry.Command; command == nil {
		data = appendVarints(data, 0)
	} else {
		data = appendVarints(data, uint64(command.Kind), command.ID)
		data = protowire.AppendBytes(protowire.AppendString(data, command.Name), command.Payload)
	}
	data = appendVarints(data, uint64(len(entry.ResultParts)))
	for _, part := range entry.ResultParts {
		data = appendVarints(data, part.CutNumber, part.Digest, uint64(part.Offset), uint64(part.TotalBytes))
		data = protowire.AppendBytes(data, part.Data)
	}
	return data
}

func appendVarints(data []byte, values ...uint64) []byte {
	for _, value := range values {
		data = protowire.AppendVarint(data, value)
	}
	return data
}

// DecodeEntry is the inverse of EncodeEntry. The byte slices of the entry alias data.
func DecodeEntry(data []byte) (*Entry, error) {
	reader := &entryReader{data: data}
	if version := reader.readVarint(); version != entryFormatVersion {
		return nil, fmt.Errorf("%w: an entry has format version %d, expected %d", ErrNewerFormat, version, entryFormatVersion)
	}
	entry := &Entry{Time: time.UnixMicro(int64(reader.readVarint())).UTC(), Cut: reader.readCut()}
	if kind := CommandKind(reader.readVarint()); kind != 0 {
		entry.Command = &Command{Kind: kind, ID: reader.readVarint(), Name: string(reader.readBytes()), Payload: reader.readBytes()}
	}
	reader.readList(func() {
		part := ResultPart{Result: Result{CutNumber: reader.readVarint(), Digest: reader.readVarint()}}
		part.Offset, part.TotalBytes, part.Data = int(reader.readVarint()), int(reader.readVarint()), reader.readBytes()
		entry.ResultParts = append(entry.ResultParts, part)
	})
	if reader.isMalformed || len(reader.data) > 0 {
		return nil, errors.New("a control entry is malformed")
	}
	return entry, nil
}

// entryReader returns zero values once isMalformed is set.
type entryReader struct {
	data        []byte
	isMalformed bool
}

func (r *entryReader) readCut() *Cut {
	number := r.readVarint()
	if number == 0 {
		return nil
	}
	cut := &Cut{Number: number, SnapshotBarrier: r.readVarint()}
	r.readList(func() { cut.Indexes = append(cut.Indexes, r.readVarint()) })
	r.readList(func() {
		cut.LostGaps = append(cut.LostGaps, evaluator.Gap{
			Cluster: string(r.readBytes()), ChainEnd: int64(r.readVarint()), TimeoutCount: int64(r.readVarint()),
		})
	})
	return cut
}

func (r *entryReader) readList(readElement func()) {
	for remaining := r.readVarint(); remaining > 0 && !r.isMalformed; remaining-- {
		readElement()
	}
}

func (r *entryReader) readVarint() uint64 { return consume(r, protowire.ConsumeVarint) }

func (r *entryReader) readBytes() []byte { return consume(r, protowire.ConsumeBytes) }

func consume[T any](reader *entryReader, parse func([]byte) (T, int)) T {
	value, size := parse(reader.data)
	if size < 0 {
		reader.isMalformed, size = true, len(reader.data)
	}
	reader.data = reader.data[size:]
	return value
}
