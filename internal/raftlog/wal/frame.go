package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/to-harbor/plimsoll/internal/base/codec"
)

const (
	frameMagic    = "PLW"
	formatVersion = 1
	headerBytes   = 24
)

var (
	checksumTable   = crc32.MakeTable(crc32.Castagnoli)
	errInvalidFrame = errors.New("invalid frame")
)

type recordKind uint8

const (
	kindEntry recordKind = iota
	kindMembershipEntry
	kindHardState
	kindCompact
	kindReset
	kindMetadata
)

// record is one change to a Log.
type record struct {
	kind        recordKind
	group       int
	index, term uint64
	hardState   HardState
	data        []byte
	// location is set by encodeFrame and decodeFrame.
	location location
	// isCorrupt is set by decodeFrame if the data of an ordinary entry does not match its checksum.
	isCorrupt bool
}

func (r record) isEntry() bool { return r.kind == kindEntry || r.kind == kindMembershipEntry }

func newBaseRecord(kind recordKind, group int, base Base) record {
	return record{kind: kind, group: group, index: base.Index, term: base.Term, data: base.Membership}
}

// frame is the records of one write, at an offset of a segment.
type frame struct {
	segment     uint64
	offset      int64
	firstRecord uint64
	groupCount  int
	records     []record
	// end is set by decodeFrame.
	end int64
}

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, checksumTable) }

// computeHeaderChecksum includes the offset, so that a copy of a header inside an entry is not taken for a frame.
func computeHeaderChecksum(header []byte, offset int64) uint32 {
	return crc32.Update(uint32(offset), checksumTable, header[:headerBytes-4])
}

// encodeFrame overwrites buffer with f.
func encodeFrame(buffer []byte, f frame) []byte {
	buffer = append(buffer[:0], make([]byte, headerBytes)...)
	buffer = codec.AppendInt(codec.AppendInt(buffer, f.groupCount), len(f.records))
	for i := range f.records {
		r := &f.records[i]
		r.location = location{segment: f.segment, checksum: computeChecksum(r.data)}
		fields := []uint64{uint64(r.kind), uint64(r.group), r.index, r.term, uint64(len(r.data)), uint64(r.location.checksum)}
		if r.kind == kindHardState {
			fields = append(fields[:2], r.hardState.Term, r.hardState.Vote, r.hardState.Commit)
		}
		buffer = codec.AppendUints(buffer, fields...)
	}
	copy(buffer, frameMagic)
	buffer[3] = formatVersion
	binary.LittleEndian.PutUint64(buffer[4:], f.firstRecord)
	binary.LittleEndian.PutUint32(buffer[12:], uint32(len(buffer)-headerBytes))
	binary.LittleEndian.PutUint32(buffer[16:], computeChecksum(buffer[headerBytes:]))
	binary.LittleEndian.PutUint32(buffer[20:], computeHeaderChecksum(buffer, f.offset))
	for i := range f.records {
		f.records[i].location.offset = f.offset + int64(len(buffer))
		buffer = append(buffer, f.records[i].data...)
	}
	return buffer
}

func hasHeaderAt(content []byte, offset int64) bool {
	header := content[offset:]
	return len(header) >= headerBytes && bytes.HasPrefix(header, []byte(frameMagic)) &&
		binary.LittleEndian.Uint32(header[20:]) == computeHeaderChecksum(header, offset)
}

// hasHeaderAfter reports whether a frame starts after offset, which proves that the frame at offset was synced.
func hasHeaderAfter(content []byte, offset int64) bool {
	for offset < int64(len(content)) {
		distance := bytes.Index(content[offset+1:], []byte(frameMagic))
		if distance < 0 {
			break
		}
		offset += int64(distance) + 1
		if hasHeaderAt(content, offset) {
			return true
		}
	}
	return false
}

// decodeFrame verifies the frame at offset in the content of a segment.
// The data of ordinary entries aliases content.
func decodeFrame(content []byte, segment uint64, offset int64) (frame, error) {
	if !hasHeaderAt(content, offset) {
		return frame{}, errInvalidFrame
	}
	header := content[offset:]
	if header[3] != formatVersion {
		return frame{}, codec.NewVersionError("log frame", header[3], formatVersion)
	}
	end := offset + headerBytes
	takeVerified := func(size uint64, checksum uint32) ([]byte, bool) {
		if size > uint64(len(content[end:])) {
			return nil, false
		}
		data := content[end:][:size:size]
		end += int64(size)
		return data, computeChecksum(data) == checksum
	}
	table, isValid := takeVerified(uint64(binary.LittleEndian.Uint32(header[12:])), binary.LittleEndian.Uint32(header[16:]))
	if !isValid {
		return frame{}, errInvalidFrame
	}
	decoder := codec.NewDecoder(table)
	f := frame{segment: segment, offset: offset, firstRecord: binary.LittleEndian.Uint64(header[4:])}
	f.groupCount = int(decoder.ReadInt())
	f.records = codec.ReadList(decoder, func() record {
		r := record{kind: recordKind(decoder.ReadUint()), group: int(decoder.ReadInt())}
		if r.kind > kindMetadata || r.group >= f.groupCount {
			decoder.Fail()
		}
		if r.kind == kindHardState {
			r.hardState = HardState{Term: decoder.ReadUint(), Vote: decoder.ReadUint(), Commit: decoder.ReadUint()}
			return r
		}
		r.index, r.term = decoder.ReadUint(), decoder.ReadUint()
		size := decoder.ReadUint()
		r.location = location{segment: segment, offset: end, checksum: uint32(decoder.ReadUint())}
		r.data, isValid = takeVerified(size, r.location.checksum)
		r.isCorrupt = !isValid
		if r.isCorrupt && (r.kind != kindEntry || r.data == nil) {
			decoder.Fail()
		}
		if r.kind != kindEntry {
			r.data = bytes.Clone(r.data) // It is never evicted, so it would keep all of content alive.
		}
		return r
	})
	if decoder.Finish() != nil {
		return frame{}, errInvalidFrame
	}
	f.end = end
	return f, nil
}
