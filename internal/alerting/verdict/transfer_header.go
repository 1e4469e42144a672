package verdict

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/to-harbor/plimsoll/internal/base/kv"
)

// The epochs of a cluster can exceed the size limit of a command, but must become visible together. So earlier parts of
// the transfer store them as entries that no query reads, and the last part has only their digest.

// transferHeader is the staged form of transferPart.Epochs and transferPart.Segments.
type transferHeader struct {
	Epochs   []*epoch        `json:"epochs"`
	Segments clusterSegments `json:"segments"`
}

// getStagedHeadersPrefix sorts between the epochs and the copies of alerts, so deleteEpochs covers it.
func getStagedHeadersPrefix(name string) kv.Key { return kv.NewPrefix(name+"@_headers", 'h') }

// stageHeader moves the epochs and segments of last into entries of writer, if they exceed the size of one part.
func stageHeader(last *transferPart, writer *partWriter) error {
	encoded, err := json.Marshal(transferHeader{last.Epochs, last.Segments})
	if err != nil || len(encoded) <= writer.maxBytes {
		return err
	}
	// The headers of concurrent attempts differ in their ages, so each has keys of its own.
	digest := sha256.Sum256(encoded)
	last.Epochs, last.Segments, last.HeaderDigest = nil, clusterSegments{}, digest[:]
	prefix := slices.Concat(getStagedHeadersPrefix(last.Name), digest[:])
	for index, chunk := range slices.Collect(slices.Chunk(encoded, max(writer.maxBytes, minHeaderChunkBytes))) {
		if err := writer.addEntry(kv.Entry{Key: prefix.WithNumber(uint64(index)), Value: chunk}); err != nil {
			return err
		}
	}
	return writer.Flush()
}

// minHeaderChunkBytes keeps the key of a chunk smaller than its value.
const minHeaderChunkBytes = 256

// loadStagedHeader sets the epochs and segments of last. It returns ErrInvalidTransfer if they are incomplete or invalid.
func (s *Store) loadStagedHeader(last *transferPart) error {
	var encoded []byte
	prefix := slices.Concat(getStagedHeadersPrefix(last.Name), last.HeaderDigest)
	err := s.store.Scan(prefix, prefix.PrefixEnd(), func(entry kv.Entry) error {
		encoded = append(encoded, entry.Value...)
		return nil
	})
	if err != nil {
		return err
	}
	if digest := sha256.Sum256(encoded); !bytes.Equal(digest[:], last.HeaderDigest) {
		return fmt.Errorf("%w: the staged epochs of cluster %s are incomplete", ErrInvalidTransfer, last.Name)
	}
	var header transferHeader
	if err = json.Unmarshal(encoded, &header); err == nil {
		last.Epochs, last.Segments = header.Epochs, header.Segments
		err = last.checkEpochs()
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidTransfer, err)
	}
	return nil
}
