// Package actionstream has the frames in which a client sends batches of actions over one connection, and a node
// answers them. docs/internals/formats/action-stream.md describes the bytes.
package actionstream

import (
	"encoding/binary"
	"fmt"
	"io"
	"time"
)

const (
	// Path is the route that upgrades a connection to Protocol.
	Path = "/v1/actions/stream"
	// Protocol is the value of the Upgrade header.
	Protocol = "plimsoll-actions/1"
	// MaxPayloadBytes limits a frame. A larger batch would delay those behind it, and belongs in a request.
	MaxPayloadBytes = 64 << 10
	// MaxOpenBatches is the number of unanswered batches at which a node stops reading.
	MaxOpenBatches = 256

	// DefaultBatchInterval is the least time between two batches of a source, unless a reply asks for more. It adds to
	// the latency of an alert, and a shorter one costs the cell CPU time (journal/latency.md).
	DefaultBatchInterval = 5 * time.Millisecond

	// HeaderBytes is the encoded size of a Header.
	HeaderBytes = 12
)

// Header precedes the payload of a frame.
type Header struct {
	// ID is the client's number for a batch, which the reply repeats.
	ID uint32
	// Code is the length of the lease holder that starts the payload of a batch, or the HTTP status code of a reply.
	Code uint16
	// IntervalMilliseconds is 0 in a batch. In a reply it is the batch interval that the node asks for, or 0 for any.
	IntervalMilliseconds uint8
	// Flags is 0 in a batch, and FlagLeader in a leadership request.
	Flags        uint8
	PayloadBytes uint32
}

// FlagLeader is set in the reply of a node that leads its cell. A client sets it in an empty frame, a leadership request,
// which the node answers once it leads.
const FlagLeader = 1

// FlagArchive is set in the reply of a cell that has an archive.
const FlagArchive = 2

// AppendHeader appends the encoding of header to frame.
func AppendHeader(frame []byte, header Header) []byte {
	frame = binary.BigEndian.AppendUint32(frame, header.ID)
	frame = binary.BigEndian.AppendUint16(frame, header.Code)
	frame = append(frame, header.IntervalMilliseconds, header.Flags)
	return binary.BigEndian.AppendUint32(frame, header.PayloadBytes)
}

// ReadHeader returns the header of the next frame, whose payload is within MaxPayloadBytes.
func ReadHeader(reader io.Reader) (Header, error) {
	var encoded [HeaderBytes]byte
	if _, err := io.ReadFull(reader, encoded[:]); err != nil {
		return Header{}, err
	}
	header := Header{
		ID: binary.BigEndian.Uint32(encoded[0:]), Code: binary.BigEndian.Uint16(encoded[4:]),
		IntervalMilliseconds: encoded[6], Flags: encoded[7], PayloadBytes: binary.BigEndian.Uint32(encoded[8:]),
	}
	if header.PayloadBytes > MaxPayloadBytes {
		return header, &SizeError{header.PayloadBytes}
	}
	return header, nil
}

// SizeError reports a frame above MaxPayloadBytes.
type SizeError struct{ PayloadBytes uint32 }

func (e *SizeError) Error() string {
	return fmt.Sprintf("a frame has %d bytes, above the limit of %d", e.PayloadBytes, MaxPayloadBytes)
}
