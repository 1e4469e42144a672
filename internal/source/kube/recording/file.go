package recording

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"
)

// A segment's file is fileMagic and a sequence of frames. See docs/internals/formats/recording.md.
const (
	fileMagic = "plimsoll-recording 1\n"
	// flushInterval bounds the commits that the file lacks when the agent dies. The store still has those for minutes.
	flushInterval = time.Second
)

// segmentFile is the copy of a Segment that outlasts the process. Segment.mutex does not guard it: only the writer uses it.
type segmentFile struct {
	file      *os.File
	pending   []byte
	flushedAt time.Time
}

// CreateFile copies all later additions to a new file at path, after header. s must be empty.
func (s *Segment) CreateFile(path string, header []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if _, err := file.Write(s.appendFrame([]byte(fileMagic), s.startRevision, header)); err != nil {
		return errors.Join(err, file.Close())
	}
	s.file = &segmentFile{file: file}
	return nil
}

func (s *Segment) appendFrame(buffer []byte, revision int64, content []byte) []byte {
	compressed := s.codec.initialize().encoder.EncodeAll(append(binary.AppendVarint(nil, revision), content...), nil)
	return append(binary.AppendUvarint(buffer, uint64(len(compressed))), compressed...)
}

// copyRecord passes next to the file, if there is one.
func (s *Segment) copyRecord(kindName string, next record) {
	if s.file == nil {
		return
	}
	s.file.pending = next.appendTo(appendField(s.file.pending, []byte(kindName)))
	if len(s.file.pending) >= blockBytes {
		s.flushFile(false)
	}
}

// flushFile ends the file after a failure. The recording continues in memory.
func (s *Segment) flushFile(isSynced bool) {
	_, endRevision := s.GetRange()
	f := s.file
	_, err := f.file.Write(s.appendFrame(nil, endRevision, f.pending))
	f.pending = f.pending[:0]
	if err == nil && isSynced {
		err, f.flushedAt = f.file.Sync(), time.Now()
	}
	if err != nil {
		slog.Warn("the recording continues only in memory", "error", errors.Join(err, f.file.Close()))
		s.file = nil
	}
}

// CloseFile writes what the file lacks, if there is one.
func (s *Segment) CloseFile() {
	if s.file != nil {
		s.flushFile(true)
	}
	if s.file != nil {
		_ = s.file.file.Close() // It is synced.
		s.file = nil
	}
}

// ReadFile returns the Segment and the header at path, up to the first frame that is incomplete or damaged.
func ReadFile(path string) (s *Segment, header []byte, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	s = NewSegment(0)
	rest := content[min(len(content), len(fileMagic)):]
	frame, isValid := s.readFrame(&rest)
	if !isValid || string(content[:len(fileMagic)]) != fileMagic {
		return nil, nil, fmt.Errorf("%s does not begin with %q and a header", path, fileMagic)
	}
	s.startRevision = frame.readInteger()
	s.endRevision, header = s.startRevision, frame
	for frame, isValid := s.readFrame(&rest); isValid; frame, isValid = s.readFrame(&rest) {
		endRevision := frame.readInteger()
		for len(frame) > 0 {
			s.appendRecord(string(frame.readBytes()), frame.readRecord())
		}
		s.AddProgress(endRevision)
	}
	return s, header, nil
}

// readFrame removes the first frame of rest. zstd verifies its checksum.
func (s *Segment) readFrame(rest *[]byte) (frame blockReader, isValid bool) {
	length, prefixLength := binary.Uvarint(*rest)
	if prefixLength <= 0 || length > uint64(len(*rest)-prefixLength) {
		return nil, false
	}
	end := prefixLength + int(length)
	frame, err := s.codec.initialize().decoder.DecodeAll((*rest)[prefixLength:end], nil)
	*rest = (*rest)[end:]
	return frame, err == nil && len(frame) > 0
}
