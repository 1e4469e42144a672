package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/zeebo/xxh3"
)

const (
	// A frame is the message's length and checksum, 4 bytes each, and the message. An empty message is a ping.
	frameHeaderBytes = 8
	bufferBytes      = 64 << 10
	// messageOverheadBytes is charged per queued message, so that byte limits also bound the message count.
	messageOverheadBytes = 256
	// pingsPerTimeout is the number of pings that an idle connection carries in Options.Timeout.
	pingsPerTimeout = 3
	retryDelay      = 50 * time.Millisecond
	logInterval     = 30 * time.Second
)

func writeFrame(writer io.Writer, message []byte) error {
	var header [frameHeaderBytes]byte
	binary.LittleEndian.PutUint32(header[:], uint32(len(message)))
	binary.LittleEndian.PutUint32(header[4:], uint32(xxh3.Hash(message)))
	if _, err := writer.Write(header[:]); err != nil {
		return err
	}
	_, err := writer.Write(message)
	return err
}

func readFrame(reader io.Reader, maxBytes uint32) ([]byte, error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(header[:])
	if length > maxBytes {
		return nil, fmt.Errorf("frame of %d bytes exceeds the limit of %d", length, maxBytes)
	}
	message := make([]byte, length)
	if _, err := io.ReadFull(reader, message); err != nil {
		return nil, err
	}
	if uint32(xxh3.Hash(message)) != binary.LittleEndian.Uint32(header[4:]) {
		return nil, errors.New("frame checksum mismatch")
	}
	return message, nil
}
