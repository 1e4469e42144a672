package verdict

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/base/kv"
)

// archiveHeader is the first line of an exported archive. Its alerts follow, and then archiveTrailer.
type archiveHeader struct {
	LastSeq uint64 `json:"last_seq"`
	IsLost  bool   `json:"is_lost,omitempty"`
}

// archiveTrailer decodes as an alert without a seq.
const archiveTrailer = "{}\n"

// ExportArchive writes all that the store has of the alerts of the removed cell, for ImportArchive.
func (s *Store) ExportArchive(cell string, output io.Writer) error {
	stored, found := s.findArchive(cell)
	prefix := stored.getPrefix(cell)
	span := kv.Span{Start: prefix.WithNumber(1), End: prefix.PrefixEnd()}
	if err := s.store.CheckFetched(span); err != nil {
		return err
	}
	if err := json.NewEncoder(output).Encode(archiveHeader{LastSeq: stored.LastSeq, IsLost: !found || stored.IsLost && !stored.IsExpired}); err != nil {
		return err
	}
	err := s.store.Scan(span.Start, span.End, func(entry kv.Entry) error {
		lines, err := blockDecompressor.DecodeAll(entry.Value, nil)
		if err == nil {
			_, err = output.Write(lines)
		}
		return err
	})
	if err == nil {
		_, err = io.WriteString(output, archiveTrailer)
	}
	return err
}

// ImportArchive passes commit the payloads that add what the store lacks of input, which is from ExportArchive.
func (s *Store) ImportArchive(cell string, version feature.Version, input io.Reader, maxBytes int, commit func(payload []byte) error) error {
	decoder := json.NewDecoder(input)
	var header archiveHeader
	if err := decoder.Decode(&header); err != nil {
		return fmt.Errorf("read the alerts of cell %s: %w", cell, err)
	}
	if header.IsLost {
		return commit(EncodeArchiveLoss(cell))
	}
	writer := s.ContinueArchive(cell, maxBytes, commit)
	// Only a new copy clears the record of a loss if input has no alert.
	if stored, _ := s.findArchive(cell); stored.IsLost && version.Has(feature.ReplacedAlertCopies) {
		writer.Restart()
	}
	if version.Has(feature.AlertCopyEnds) {
		writer.block.FinalSeq = header.LastSeq
	}
	for {
		var alert api.Alert
		err := decoder.Decode(&alert)
		if err == nil && alert.Seq == 0 {
			break
		}
		if err == nil {
			err = writer.Add(alert)
		}
		if err != nil {
			return fmt.Errorf("copy the alerts of cell %s: %w", cell, err)
		}
	}
	if err := writer.Flush(); err != nil {
		return err
	}
	// The newest alerts can have expired.
	writer.block = archiveBlock{Cell: cell, After: writer.block.After, CopyNumber: writer.block.CopyNumber}
	return writer.Finish(header.LastSeq)
}
