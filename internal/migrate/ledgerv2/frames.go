package ledgerv2

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/klauspost/compress/s2"

	"github.com/to-harbor/plimsoll/internal/base/codec"
)

const (
	magic   = "PLIMLDGR"
	version = 2
	// frameHeaderBytes is the size of a frame's length and checksum.
	frameHeaderBytes = 8
	maxFrameBytes    = 256 << 20
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// frameReader reads S2 frames, each with a CRC-32C of all frames so far.
type frameReader struct {
	reader   io.Reader
	buffer   bytes.Buffer
	records  []byte
	checksum uint32
}

// read returns the next count bytes, which are valid until the next call. It allocates only as the input delivers.
func (r *frameReader) read(count int) ([]byte, error) {
	r.buffer.Reset()
	_, err := io.CopyN(&r.buffer, r.reader, int64(count))
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return r.buffer.Bytes(), err
}

func (r *frameReader) readFileHeader() error {
	header, err := r.read(len(magic) + 4)
	if err != nil {
		return err
	}
	if !bytes.HasPrefix(header, []byte(magic)) {
		return fmt.Errorf("input does not start with the magic number %q", magic)
	}
	if actual := binary.LittleEndian.Uint32(header[len(magic):]); actual != version {
		return codec.NewVersionError("ledger", actual, version)
	}
	return nil
}

// readFrame returns the records of the next frame, which are valid until the next call.
func (r *frameReader) readFrame() ([]byte, error) {
	header, err := r.read(frameHeaderBytes)
	if err != nil {
		return nil, err
	}
	length, checksum := int(binary.LittleEndian.Uint32(header)), binary.LittleEndian.Uint32(header[4:])
	if length > s2.MaxEncodedLen(maxFrameBytes) {
		return nil, fmt.Errorf("frame length %d exceeds the limit of %d", length, maxFrameBytes)
	}
	compressed, err := r.read(length)
	if err != nil {
		return nil, err
	}
	r.checksum = crc32.Update(r.checksum, checksumTable, compressed)
	if r.checksum != checksum {
		return nil, fmt.Errorf("frame checksum is %08x, expected %08x", r.checksum, checksum)
	}
	length, err = s2.DecodedLen(compressed)
	if err == nil && length > maxFrameBytes {
		return nil, fmt.Errorf("decompressed frame length %d exceeds the limit of %d", length, maxFrameBytes)
	}
	r.records, err = s2.Decode(r.records, compressed)
	return r.records, err
}
