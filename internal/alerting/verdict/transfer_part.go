package verdict

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/base/kv"
)

// TransferMachineName is the name under which a payload of SplitTransfer is proposed to the control log.
const TransferMachineName = "verdict-transfer"

// ErrInvalidTransfer reports a part that was refused. It has changed nothing, and the store goes on.
var ErrInvalidTransfer = errors.New("invalid verdict transfer")

// transferPart is a command that adds blocks of a cluster which is moving to this cell. The last one has the epochs,
// without which no query reaches the blocks.
//
// The source is fenced, so every attempt has the same blocks, less those that have expired. Parts can therefore repeat,
// and those of concurrent attempts interleave.
type transferPart struct {
	Name       string   `json:"name"`
	Generation uint64   `json:"generation"`
	IsLast     bool     `json:"is_last,omitempty"`
	Epochs     []*epoch `json:"epochs,omitempty"`
	// Segments accompanies Epochs.
	Segments clusterSegments `json:"segments,omitzero"`
	// HeaderDigest replaces Epochs and Segments if earlier parts have staged them.
	HeaderDigest []byte `json:"header_digest,omitempty"`
	// TotalBytes is the size of the entries of all parts of one export. Only its last part has it.
	TotalBytes int64 `json:"total_bytes,omitempty"`
	// Previous is set in the parts of a history, which no record of a move protects. They start a generation only if it
	// is still the progress, and so never delete the verdicts of a move that has finished meanwhile.
	Previous *ImportProgress `json:"previous,omitempty"`
	// SourceID is the ID of the cell that exported a history. Copied is set in its last part.
	SourceID uint64     `json:"source_id,omitempty"`
	Copied   SealedEnds `json:"copied,omitempty"`
	// IsReset deletes the verdicts of the cluster, once for each generation.
	IsReset bool `json:"is_reset,omitempty"`
	// Archive makes the part a block of a removed cell's alerts, and excludes the other fields.
	Archive *archiveBlock `json:"archive,omitempty"`
	// IsMovedAlerts stores the entries, which are copies of alerts, outside a move. Recovery appends their alerts to the feed.
	IsMovedAlerts bool           `json:"is_moved_alerts,omitempty"`
	Recovery      *alertRecovery `json:"recovery,omitempty"`

	entries []kv.Entry
}

// ImportProgress is how far the newest transfer of a cluster has come.
type ImportProgress struct {
	Generation uint64 `json:"generation"`
	IsFinished bool   `json:"is_finished,omitempty"`
	IsReset    bool   `json:"is_reset,omitempty"`
	// SourceID, Copied and CopiedBytes describe the history that an unfinished transfer has.
	SourceID    uint64     `json:"source_id,omitempty"`
	Copied      SealedEnds `json:"copied,omitempty"`
	CopiedBytes int64      `json:"copied_bytes,omitempty"`
}

// GetImport returns the progress of the newest transfer of the cluster name to this cell.
func (s *Store) GetImport(name string) ImportProgress {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.state.Imports[name]
}

// EncodeReset returns the payload that deletes the verdicts of the cluster name, and ends its transfers up to generation.
func EncodeReset(name string, generation uint64) []byte {
	return (&transferPart{Name: name, Generation: generation, IsLast: true, IsReset: true}).encode()
}

func (p *transferPart) encode() []byte {
	header, _ := json.Marshal(p) // A checkpoint encodes the same types.
	payload := codec.AppendInt(codec.AppendBytes(nil, header), len(p.entries))
	for _, entry := range p.entries {
		payload = codec.AppendBytes(codec.AppendBytes(payload, []byte(entry.Key)), entry.Value)
	}
	return payload
}

func decodeTransferPart(payload []byte) (*transferPart, error) {
	decoder, part := codec.NewDecoder(payload), new(transferPart)
	header := decoder.ReadBytes()
	part.entries = codec.ReadList(decoder, func() kv.Entry { return kv.Entry{Key: decoder.ReadBytes(), Value: decoder.ReadBytes()} })
	if err := errors.Join(decoder.Finish(), json.Unmarshal(header, part)); err != nil {
		return nil, err
	}
	if part.Archive != nil {
		if len(part.entries) != 1 {
			return nil, fmt.Errorf("a block of an archive has %d entries, expected 1", len(part.entries))
		}
		return part, nil
	}
	prefixes := listEpochPrefixes(part.Name)
	for _, entry := range part.entries {
		if !slices.ContainsFunc(prefixes, func(prefix kv.Key) bool { return bytes.HasPrefix(entry.Key, prefix) }) {
			return nil, fmt.Errorf("key %.100q is not of cluster %s", entry.Key, part.Name)
		}
	}
	return part, part.checkEpochs()
}

func (p *transferPart) checkEpochs() error {
	for _, imported := range p.Epochs {
		if imported == nil || !action.SelectsCluster(p.Name, imported.Cluster) {
			return fmt.Errorf("an epoch is not of cluster %s", p.Name)
		}
	}
	return nil
}

// SplitTransfer passes commit the payloads, of about maxBytes each, that import what ExportCluster wrote for the move
// generation of name. commit must return only once ApplyTransferPart has taken its payload. version is that of the importing cell.
func SplitTransfer(name string, generation uint64, version feature.Version, input io.Reader, maxBytes int, commit func(payload []byte) error) error {
	return splitExport(transferPart{Name: name, Generation: generation}, version.Has(feature.StagedTransfers), input, maxBytes, commit)
}

// MeasureTransferHeader returns the least size of the last payload of SplitTransfer without feature.StagedTransfers.
// It then has all epochs of the cluster name.
func (s *Store) MeasureTransferHeader(name string) (int, error) {
	epochs, segments, err := s.copyEpochs(name)
	return len((&transferPart{Name: name, IsLast: true, Epochs: epochs, Segments: segments}).encode()), err
}

// History identifies an import of what ExportHistory wrote.
type History struct {
	Name       string
	Generation uint64
	SourceID   uint64
	// Previous is the result of GetImport from before the caller checked that the cluster is not moving to this cell.
	Previous ImportProgress
}

// SplitHistory is SplitTransfer for what ExportHistory wrote.
func SplitHistory(history History, input io.Reader, maxBytes int, commit func(payload []byte) error) error {
	previous := &ImportProgress{Generation: history.Previous.Generation, IsFinished: history.Previous.IsFinished}
	part := transferPart{Name: history.Name, Generation: history.Generation, SourceID: history.SourceID, Previous: previous}
	return splitExport(part, false, input, maxBytes, commit)
}

func splitExport(part transferPart, mayStageHeader bool, input io.Reader, maxBytes int, commit func(payload []byte) error) error {
	reader, err := codec.NewStreamReader(input, transferFormat)
	if err != nil {
		return err
	}
	var epochs []*epoch
	if err := reader.ReadJSON(&epochs); err != nil {
		return err
	}
	var segments clusterSegments
	if err := reader.ReadJSON(&segments); err != nil {
		return err
	}
	last, writer := part, partWriter{part: part, maxBytes: maxBytes, commit: commit}
	err = kv.ReadEntries(reader, func(entry kv.Entry) error {
		if !part.isMovedAlert(entry) {
			last.TotalBytes += int64(len(entry.Key) + len(entry.Value))
		}
		return writer.addEntry(entry)
	})
	if err != nil {
		return err
	}
	trailer, err := reader.ReadRecord()
	if err != nil {
		return err
	}
	if part.Previous == nil {
		last.IsLast = true
		last.Epochs = epochs
		last.Segments = segments
	} else {
		last.Copied = SealedEnds{}
		for _, c := range slices.DeleteFunc(epochs, func(c *epoch) bool { return c == nil }) {
			end := c.getSealedEnd()
			end.AlertSeq, _ = binary.Uvarint(trailer)
			last.Copied[c.Cluster] = end
		}
	}
	if mayStageHeader {
		if err := stageHeader(&last, &writer); err != nil {
			return err
		}
	}
	last.entries = writer.part.entries
	return commit(last.encode())
}

// partWriter commits entries in copies of part, of about maxBytes each.
type partWriter struct {
	part                transferPart
	partBytes, maxBytes int
	commit              func(payload []byte) error
}

func (w *partWriter) addEntry(entry kv.Entry) error {
	entryBytes := len(entry.Key) + len(entry.Value)
	if w.partBytes+entryBytes > w.maxBytes {
		if err := w.Flush(); err != nil {
			return err
		}
	}
	w.part.entries = append(w.part.entries, entry)
	w.partBytes += entryBytes
	return nil
}

// Flush commits the entries that are left, if any.
func (w *partWriter) Flush() error {
	if len(w.part.entries) == 0 {
		return nil
	}
	payload := w.part.encode()
	w.part.entries, w.partBytes = nil, 0
	return w.commit(payload)
}

func (p *transferPart) isMovedAlert(entry kv.Entry) bool {
	return bytes.HasPrefix(entry.Key, getMovedAlertsPrefix(p.Name))
}

// ApplyTransferPart applies a payload of SplitTransfer. Every node must call it at the same position of the control
// log, before the cluster's Adopt. An error other than ErrInvalidTransfer stops the store, like one of Apply.
func (s *Store) ApplyTransferPart(payload []byte) error {
	part, err := decodeTransferPart(payload)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidTransfer, err)
	}
	if part.Archive != nil {
		return s.applyArchiveBlock(part.Archive, part.entries[0].Value)
	}
	if part.Recovery != nil {
		return s.applyRecovery(part)
	}
	if part.IsMovedAlerts {
		return s.update(func() error { return s.writeEntries(part) })
	}
	progress := s.GetImport(part.Name)
	if part.Previous != nil && !part.continuesHistory(progress) {
		return fmt.Errorf("%w: another move of cluster %s has reached generation %d", ErrInvalidTransfer, part.Name, progress.Generation)
	}
	if part.HeaderDigest != nil && !part.isOutdated(progress) {
		if err = s.loadStagedHeader(part); errors.Is(err, ErrInvalidTransfer) {
			return err
		}
	}
	applyPart := func() error {
		if err != nil {
			return err
		}
		return s.applyTransferPart(part)
	}
	if err := s.update(applyPart); err != nil {
		return fmt.Errorf("import the verdicts of cluster %s: %w", part.Name, err)
	}
	return nil
}

func (p *transferPart) continuesHistory(progress ImportProgress) bool {
	if p.Generation == progress.Generation {
		return progress.IsFinished || progress.SourceID == p.SourceID || progress.SourceID == 0
	}
	return p.Generation > progress.Generation && progress.Generation == p.Previous.Generation && progress.IsFinished == p.Previous.IsFinished
}

func (p *transferPart) isOutdated(progress ImportProgress) bool {
	isFirstReset := p.IsReset && !progress.IsReset
	return p.Generation < progress.Generation || p.Generation == progress.Generation && progress.IsFinished && !isFirstReset
}

func (s *Store) applyTransferPart(part *transferPart) error {
	progress := s.state.Imports[part.Name]
	if part.isOutdated(progress) {
		return nil
	}
	if part.Generation > progress.Generation || part.IsReset {
		// These are the verdicts from before the cluster last left this cell, or those of an abandoned move.
		if err := s.deleteCluster(part.Name); err != nil {
			return err
		}
		progress = ImportProgress{Generation: part.Generation, SourceID: part.SourceID}
	}
	if err := s.writeEntries(part); err != nil {
		return err
	}
	if part.HeaderDigest != nil {
		if err := s.store.DeletePrefixes(getStagedHeadersPrefix(part.Name)); err != nil {
			return err
		}
	}
	for _, imported := range part.Epochs {
		s.addImportedEpoch(imported)
	}
	progress.CopiedBytes += part.TotalBytes
	if part.Copied != nil {
		progress.Copied = part.Copied
	}
	if part.IsLast {
		s.state.Retention.importSegments(part, progress.CopiedBytes)
		progress = ImportProgress{Generation: part.Generation, IsFinished: true, IsReset: part.IsReset}
	}
	s.state.Imports = cloneWithEntry(s.state.Imports, part.Name, progress)
	return nil
}

// writeEntries requires mutex.
func (s *Store) writeEntries(part *transferPart) error {
	if !s.state.HasMovedAlerts[part.Name] && slices.ContainsFunc(part.entries, part.isMovedAlert) {
		s.state.HasMovedAlerts = cloneWithEntry(s.state.HasMovedAlerts, part.Name, true)
	}
	for _, entry := range part.entries {
		if err := s.store.Write(entry); err != nil {
			return err
		}
	}
	return nil
}
