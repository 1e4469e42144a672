package codec

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/klauspost/compress/s2"
)

const (
	streamBlockBytes = 64 << 10
	// maxPreallocatedBytes bounds what ReadRecord allocates before the input has delivered it.
	maxPreallocatedBytes = 512 << 10
)

// StreamWriter writes length-prefixed records to an S2 stream, whose blocks are compressed and checksummed.
// Close flushes the last block.
type StreamWriter struct{ *s2.Writer }

// NewStreamWriter starts a stream whose first record is format, a name with a version number.
func NewStreamWriter(writer io.Writer, format string) (StreamWriter, error) {
	stream := StreamWriter{s2.NewWriter(writer, s2.WriterConcurrency(1), s2.WriterBlockSize(streamBlockBytes))}
	return stream, stream.WriteRecord([]byte(format))
}

// WriteRecord writes record with its length.
func (w StreamWriter) WriteRecord(record []byte) error {
	if _, err := w.Write(AppendInt(nil, len(record))); err != nil {
		return err
	}
	_, err := w.Write(record)
	return err
}

// WriteJSON writes value as a JSON record.
func (w StreamWriter) WriteJSON(value any) error {
	record, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return w.WriteRecord(record)
}

// StreamReader reads what a StreamWriter wrote. It returns only bytes whose checksum it has verified.
type StreamReader struct{ *s2.Reader }

// NewStreamReader returns an error unless the stream starts with format.
func NewStreamReader(reader io.Reader, format string) (StreamReader, error) {
	stream := StreamReader{s2.NewReader(reader, s2.ReaderMaxBlockSize(streamBlockBytes))}
	actual, err := stream.ReadRecord()
	if err == nil && string(actual) != format {
		err = fmt.Errorf("%w %.64q, expected %q", ErrUnsupportedFormat, actual, format)
	}
	return stream, err
}

// ReadRecord reads the next record, which must exist.
func (r StreamReader) ReadRecord() ([]byte, error) {
	var record bytes.Buffer
	size, err := binary.ReadUvarint(r)
	if err == nil {
		record.Grow(int(min(size, maxPreallocatedBytes)) + bytes.MinRead)
		_, err = io.CopyN(&record, r, int64(min(size, math.MaxInt64)))
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return record.Bytes(), err
}

// ReadJSON reads a JSON record into value.
func (r StreamReader) ReadJSON(value any) error {
	record, err := r.ReadRecord()
	if err != nil {
		return err
	}
	return json.Unmarshal(record, value)
}
