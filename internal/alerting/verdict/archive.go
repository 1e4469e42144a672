package verdict

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/kv"
)

// archiveOwner is the key space of the alerts of removed cells. It is not a valid cluster name.
const archiveOwner = "#archive/"

// archive describes the alerts that a removed cell had retained. Each block is keyed by its last seq.
type archive struct {
	LastSeq uint64 `json:"last_seq"`
	// ExpiredSeq is the end of the blocks from before a gap, or of a gap without a later block.
	ExpiredSeq uint64 `json:"expired_seq,omitempty"`
	// Age is the retention clock at the last block. The whole archive expires at the age limit of alerts after that.
	Age       time.Duration `json:"age"`
	IsExpired bool          `json:"is_expired,omitempty"`
	// IsLost marks an archive that a restore from before the cell's removal has discarded.
	IsLost bool `json:"is_lost,omitempty"`
	// CopyNumber counts the copies that this one has replaced. Each has its own keys, because a sealed block never changes.
	CopyNumber uint64 `json:"copy_number,omitempty"`
	// FinalSeq is that of the last block.
	FinalSeq uint64 `json:"final_seq,omitempty"`
}

// archiveBlock is the header of a command whose only entry holds the alerts of Cell above After, as compressed lines.
// An empty entry reports that all alerts up to LastSeq have expired.
type archiveBlock struct {
	Cell    string `json:"cell"`
	After   uint64 `json:"after"`
	LastSeq uint64 `json:"last_seq"`
	IsLost  bool   `json:"is_lost,omitempty"`
	// FollowsGap reports that the alert after the seq After has expired in Cell since an interrupted drain.
	FollowsGap bool `json:"follows_gap,omitempty"`
	// CopyNumber is that of the stored archive, or else the next, with which the block replaces that archive.
	CopyNumber uint64 `json:"copy_number,omitempty"`
	// FinalSeq is the LastSeq with which an import ends. It is 0 in a drain, whose blocks nobody reads before the last.
	FinalSeq uint64 `json:"final_seq,omitempty"`
}

// EncodeArchiveLoss returns the payload that starts the expiry of the archive of cell, if the store lacks it.
func EncodeArchiveLoss(cell string) []byte {
	return (&transferPart{Archive: &archiveBlock{Cell: cell, IsLost: true}, entries: []kv.Entry{{}}}).encode()
}

func (a archive) getPrefix(cell string) kv.Key {
	if a.CopyNumber > 0 {
		cell = fmt.Sprint(cell, "/", a.CopyNumber)
	}
	return kv.NewPrefix(archiveOwner+cell, 'b')
}

// ArchiveWriter turns the alerts of another cell into payloads for ApplyTransferPart.
type ArchiveWriter struct {
	block    archiveBlock
	lines    []byte
	maxBytes int
	commit   func(payload []byte) error
}

// NewArchiveWriter continues the archive of cell after the seq after. It passes commit payloads of about maxBytes of alerts.
func NewArchiveWriter(cell string, after uint64, maxBytes int, commit func(payload []byte) error) *ArchiveWriter {
	return &ArchiveWriter{block: archiveBlock{Cell: cell, After: after}, maxBytes: maxBytes, commit: commit}
}

// ContinueArchive is NewArchiveWriter for the end of the store's archive of cell.
func (s *Store) ContinueArchive(cell string, maxBytes int, commit func(payload []byte) error) *ArchiveWriter {
	stored, _ := s.findArchive(cell)
	writer := NewArchiveWriter(cell, stored.LastSeq, maxBytes, commit)
	writer.block.CopyNumber = stored.CopyNumber
	return writer
}

// GetLastSeq returns the seq that the next alert must exceed.
func (w *ArchiveWriter) GetLastSeq() uint64 { return w.block.After }

// Restart makes the next payload replace the archive. It must precede Add, and needs feature.ReplacedAlertCopies.
func (w *ArchiveWriter) Restart() {
	w.block = archiveBlock{Cell: w.block.Cell, CopyNumber: w.block.CopyNumber + 1}
}

// Add takes the alerts in order of Seq, and skips those that the archive has.
func (w *ArchiveWriter) Add(alert api.Alert) error {
	if alert.Seq <= w.block.After {
		return nil
	}
	line, err := json.Marshal(alert)
	if err != nil {
		return err
	}
	if len(w.lines) == 0 {
		w.block.FollowsGap = w.block.After > 0 && alert.Seq > w.block.After+1
	}
	w.lines = append(append(w.lines, line...), '\n')
	w.block.LastSeq = alert.Seq
	if len(w.lines) < w.maxBytes {
		return nil
	}
	return w.Flush()
}

// Flush commits the alerts that are left. It records an archive without alerts too, to tell it from a lost one.
func (w *ArchiveWriter) Flush() error {
	if len(w.lines) == 0 && w.block.After > 0 {
		return nil
	}
	part := transferPart{Archive: &w.block, entries: []kv.Entry{{Value: blockCompressor.EncodeAll(w.lines, nil)}}}
	if err := w.commit(part.encode()); err != nil {
		return err
	}
	w.block.After = w.block.LastSeq
	w.lines = nil
	return nil
}

// Finish is Flush after a scan of all retained alerts of a feed that ends at lastSeq. If the scan had none that the archive
// lacked, it records that the alerts up to lastSeq have expired.
func (w *ArchiveWriter) Finish(lastSeq uint64) error {
	if hasAddedAlerts := w.block.LastSeq > 0; hasAddedAlerts || lastSeq <= w.block.After {
		return w.Flush()
	}
	w.block.LastSeq = lastSeq
	return w.commit((&transferPart{Archive: &w.block, entries: []kv.Entry{{}}}).encode())
}

// GetArchivedSeq returns the last seq in the archive of cell, or 0.
func (s *Store) GetArchivedSeq(cell string) uint64 {
	stored, _ := s.findArchive(cell)
	return stored.LastSeq
}

// HasArchive reports whether the store has the archive of cell, or a record of its loss.
func (s *Store) HasArchive(cell string) bool {
	_, found := s.findArchive(cell)
	return found
}

// IsArchivePartial reports whether an ImportArchive of cell has begun, and not ended.
func (s *Store) IsArchivePartial(cell string) bool {
	stored, _ := s.findArchive(cell)
	return stored.LastSeq < stored.FinalSeq
}

// HasArchivedAlert reports whether the archive of cell has alert, and not one of another generation, at the seq of alert.
func (s *Store) HasArchivedAlert(cell string, alert api.Alert) (isArchived bool, err error) {
	stored, _ := s.findArchive(cell)
	err = s.scanArchiveBlocks(stored.getPrefix(cell), alert.Seq, func(archived *api.Alert, _ []byte) error {
		isArchived = isArchived || archived.Seq == alert.Seq && archived.Generation == alert.Generation && archived.ID == alert.ID
		return nil
	})
	return isArchived, err
}

// scanArchiveBlocks passes visit each alert of the blocks below prefix that end at firstSeq or later.
func (s *Store) scanArchiveBlocks(prefix kv.Key, firstSeq uint64, visit func(alert *api.Alert, line []byte) error) error {
	if err := s.store.CheckFetched(kv.Span{Start: prefix.WithNumber(firstSeq), End: prefix.PrefixEnd()}); err != nil {
		return err
	}
	return s.store.Scan(prefix.WithNumber(firstSeq), prefix.PrefixEnd(), func(entry kv.Entry) error {
		lines, err := blockDecompressor.DecodeAll(entry.Value, nil)
		if err != nil {
			return err
		}
		for line := range bytes.Lines(lines) {
			var alert api.Alert
			if err := json.Unmarshal(line, &alert); err != nil {
				return err
			}
			if err := visit(&alert, slices.Clip(line)); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *Store) findArchive(cell string) (archive, bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	stored, found := s.state.Archives[cell]
	return stored, found
}

// applyArchiveBlock ignores a repeated block. A block of a concurrent attempt is equal, or is refused.
func (s *Store) applyArchiveBlock(block *archiveBlock, lines []byte) error {
	if err := s.selectArchiveCopy(block); err != nil {
		return err
	}
	switch lastSeq := s.GetArchivedSeq(block.Cell); {
	case block.LastSeq == 0 && !s.HasArchive(block.Cell):
		return s.update(func() error {
			s.state.Archives = cloneWithEntry(s.state.Archives, block.Cell, archive{Age: s.state.Retention.Clock.Age, IsLost: block.IsLost, FinalSeq: block.FinalSeq})
			return nil
		})
	case block.LastSeq <= lastSeq:
		return nil
	case block.After != lastSeq:
		return fmt.Errorf("%w: the archive of cell %s ends at seq %d, expected %d", ErrInvalidTransfer, block.Cell, lastSeq, block.After)
	}
	return s.update(func() error {
		extended := archive{LastSeq: block.LastSeq, ExpiredSeq: s.state.Archives[block.Cell].ExpiredSeq, Age: s.state.Retention.Clock.Age, CopyNumber: block.CopyNumber}
		extended.FinalSeq = block.FinalSeq
		if block.FollowsGap {
			extended.ExpiredSeq = block.After
		}
		if len(lines) == 0 {
			extended.ExpiredSeq = block.LastSeq
		}
		s.state.Archives = cloneWithEntry(s.state.Archives, block.Cell, extended)
		if len(lines) == 0 {
			return nil
		}
		prefix := extended.getPrefix(block.Cell)
		if err := s.store.Write(kv.Entry{Key: prefix.WithNumber(block.LastSeq), Value: lines}); err != nil {
			return err
		}
		s.store.Seal(kv.SealedSpan{Span: getNumberSpan(prefix, block.After+1, block.LastSeq+1)})
		return nil
	})
}

// selectArchiveCopy empties the archive if block starts the next copy, and refuses a block of any other copy than the stored one.
func (s *Store) selectArchiveCopy(block *archiveBlock) error {
	switch stored, _ := s.findArchive(block.Cell); {
	case block.CopyNumber == stored.CopyNumber || block.IsLost:
		return nil
	case block.CopyNumber != stored.CopyNumber+1 || block.After > 0:
		return fmt.Errorf("%w: the archive of cell %s is copy %d, expected %d", ErrInvalidTransfer, block.Cell, stored.CopyNumber, block.CopyNumber)
	default:
		return s.update(func() error {
			s.state.Archives = cloneWithEntry(s.state.Archives, block.Cell, archive{Age: s.state.Retention.Clock.Age, CopyNumber: block.CopyNumber})
			return s.store.DeletePrefixes(stored.getPrefix(block.Cell))
		})
	}
}

// expireArchives requires mutex.
func (s *Store) expireArchives() error {
	r := &s.state.Retention
	for cell, stored := range s.state.Archives {
		if stored.IsExpired || r.Clock.Age-stored.Age < r.getAlertLimits().maxAge {
			continue
		}
		stored.IsExpired = true
		s.state.Archives = cloneWithEntry(s.state.Archives, cell, stored)
		if err := s.store.DeletePrefixes(stored.getPrefix(cell)); err != nil {
			return err
		}
	}
	return nil
}

// ScanArchive passes visit the line of each alert of a removed cell that is above after and matches filter. It has no index,
// and so reads them all. It leaves out those with FirstRaisedIn. An expired alert above after is ErrExpired, unless after is 0.
func (s *Store) ScanArchive(cell string, after uint64, filter api.AlertFilter, visit func(line []byte) error) error {
	stored, found := s.findArchive(cell)
	if !found || stored.IsLost && !stored.IsExpired {
		return fmt.Errorf("the alerts of cell %s count as %w: the directory's cell was restored from before it archived them", cell, ErrExpired)
	}
	if stored.LastSeq > 0 && after > stored.LastSeq {
		return fmt.Errorf("the alerts of cell %s end at seq %d, so cursor %d is from a lost history and counts as %w; "+
			"read that cell again from the start, and deduplicate by id", cell, stored.LastSeq, after, ErrExpired)
	}
	lastSeq := after
	firstSeq := after + 1
	if after > 0 { // A cursor before a known gap fails before its first line, while the reply can still say why.
		firstSeq = max(after, stored.ExpiredSeq) + 1
	}
	err := s.scanArchiveBlocks(stored.getPrefix(cell), firstSeq, func(alert *api.Alert, line []byte) error {
		if after > 0 && alert.Seq > lastSeq+1 {
			return newArchiveExpiryError(cell, lastSeq+1, alert.Seq-1)
		}
		lastSeq = max(lastSeq, alert.Seq)
		if alert.Seq > after && alert.FirstRaisedIn == "" && filter.Matches(alert) {
			return visit(line)
		}
		return nil
	})
	if after == 0 && lastSeq > 0 {
		lastSeq = max(lastSeq, stored.ExpiredSeq)
	}
	if err == nil && lastSeq > 0 && lastSeq < stored.LastSeq {
		return newArchiveExpiryError(cell, lastSeq+1, stored.LastSeq)
	}
	return err
}

func newArchiveExpiryError(cell string, firstSeq, lastSeq uint64) error {
	return fmt.Errorf("the alerts of cell %s with seq %d to %d have %w", cell, firstSeq, lastSeq, ErrExpired)
}

// cloneWithEntry leaves original, which a frozen state shares, as it is.
func cloneWithEntry[T any](original map[string]T, key string, value T) map[string]T {
	cloned := map[string]T{}
	maps.Copy(cloned, original)
	cloned[key] = value
	return cloned
}
