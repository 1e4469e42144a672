package verdict

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/base/kv"
)

// An alert stays in the feed of the cell that raised it, and a copy moves with the cluster's verdicts. A restored cell
// recovers its lost alerts from the copies, and an alert that has a copy is a repetition.

// movedAlertsFormat is described in docs/internals/formats/store.md.
const movedAlertsFormat = "plimsoll-moved-alerts/1"

// movedAlert is the value of a copy. Cell has Alert in its feed.
type movedAlert struct {
	Cell  string          `json:"cell"`
	Alert json.RawMessage `json:"alert"`
}

// getMovedAlertsPrefix is covered by listEpochPrefixes, and is the key space of no epoch.
func getMovedAlertsPrefix(name string) kv.Key { return kv.NewPrefix(name+"@alerts", 'c') }

func getMovedAlertKey(epochName string, version int64) kv.Key {
	name, number := action.SplitEpoch(epochName)
	return getMovedAlertsPrefix(name).WithNumber(uint64(number)).WithNumber(uint64(version))
}

// encodeMovedAlert returns the copy of the alert in line. It parses only the first fields, and copies line as it is, because a move
// must copy faster than a storm raises alerts.
func encodeMovedAlert(cell string, line []byte) (kv.Entry, error) {
	var epochName string
	var version int64
	decoder := json.NewDecoder(bytes.NewReader(line))
	_, err := decoder.Token()
	for err == nil && (epochName == "" || version == 0) && decoder.More() {
		var key json.Token
		switch key, err = decoder.Token(); {
		case err != nil:
		case key == "cluster":
			err = decoder.Decode(&epochName)
		case key == "version":
			err = decoder.Decode(&version)
		default:
			err = decoder.Decode(new(json.RawMessage))
		}
	}
	quotedCell, _ := json.Marshal(cell) // A string always encodes.
	value := slices.Concat([]byte(`{"cell":`), quotedCell, []byte(`,"alert":`), bytes.TrimSpace(line), []byte("}"))
	return kv.Entry{Key: getMovedAlertKey(epochName, version), Value: value}, err
}

// scanOriginalAlerts passes visit the retained alerts of the cluster name above after, except for repetitions. It returns
// the seq after which to resume.
func (s *Store) scanOriginalAlerts(name string, after uint64, visit func(line []byte) error) (uint64, error) {
	for {
		view, err := s.copyFeed()
		if err != nil {
			return after, err
		}
		query := api.AlertQuery{AlertFilter: api.AlertFilter{Cluster: name}, After: max(after, view.ExpiredSeq), AllowAnyOwner: true}
		if after, err = s.ScanAlerts(query, func(_ uint64, line []byte) error { return visit(line) }); !errors.Is(err, ErrExpired) {
			return after, err
		}
	}
}

// scanMovedAlerts passes visit the copies that move with the cluster name: one for each of its alerts after copied in the
// feed of this store, which is that of cell, and, if copied is empty, the stored ones. It returns the seq after which to resume.
func (s *Store) scanMovedAlerts(name, cell string, copied SealedEnds, visit func(kv.Entry) error) (uint64, error) {
	if prefix := getMovedAlertsPrefix(name); len(copied) == 0 {
		if err := s.store.Scan(prefix, prefix.PrefixEnd(), visit); err != nil {
			return 0, err
		}
	}
	return s.scanOriginalAlerts(name, copied.getAlertSeq(), func(line []byte) error {
		entry, err := encodeMovedAlert(cell, line)
		if err != nil {
			return err
		}
		return visit(entry)
	})
}

// ExportMovedAlerts writes the stored copies of the alerts that cell has raised for the cluster name. The output
// is complete only if checkUnchanged, which it calls after the last copy, succeeds.
func (s *Store) ExportMovedAlerts(name, cell string, output io.Writer, checkUnchanged func() error) error {
	writer, err := codec.NewStreamWriter(output, movedAlertsFormat)
	if err != nil {
		return err
	}
	prefix := getMovedAlertsPrefix(name)
	err = kv.WriteEntries(writer, func(visit func(kv.Entry) error) error {
		err := s.store.Scan(prefix, prefix.PrefixEnd(), func(entry kv.Entry) error {
			var moved movedAlert
			if err := json.Unmarshal(entry.Value, &moved); err != nil || moved.Cell != cell {
				return err
			}
			return visit(entry)
		})
		return errors.Join(err, checkUnchanged())
	})
	if err != nil {
		return err
	}
	return writer.Close()
}

// MovedAlertWriter turns the alerts of one cluster into payloads for ApplyTransferPart, which stores them as copies.
type MovedAlertWriter struct{ partWriter }

// NewMovedAlertWriter passes commit payloads of about maxBytes.
func NewMovedAlertWriter(name string, maxBytes int, commit func(payload []byte) error) *MovedAlertWriter {
	return &MovedAlertWriter{partWriter{part: transferPart{Name: name, IsMovedAlerts: true}, maxBytes: maxBytes, commit: commit}}
}

// Add takes an alert from the feed of cell.
func (w *MovedAlertWriter) Add(cell string, alert api.Alert) error {
	line, err := json.Marshal(alert)
	if err != nil {
		return err
	}
	entry, err := encodeMovedAlert(cell, line)
	if err != nil {
		return err
	}
	return w.addEntry(entry)
}

// markRepeatedAlerts sets FirstRaisedIn in each of alerts that has a copy. They are the next ones of the feed, and of
// the epoch epochName. The caller holds mutex.
func (s *Store) markRepeatedAlerts(epochName string, alerts []api.Alert) error {
	if name, _ := action.SplitEpoch(epochName); len(alerts) == 0 || !s.state.HasMovedAlerts[name] {
		return nil
	}
	f := &s.state.Feed
	for index := range alerts {
		value, err := s.store.Get(getMovedAlertKey(epochName, alerts[index].Version))
		if err != nil {
			return err
		}
		var moved struct {
			Cell  string
			Alert api.Alert
		}
		// A deleted cluster of a cell that has joined the fleet can have had the same name and versions.
		if json.Unmarshal(value, &moved) == nil && isSameViolation(&moved.Alert, &alerts[index]) {
			alerts[index].FirstRaisedIn = moved.Cell
			f.LastRepeatedSeq = f.LastSeq + 1 + uint64(index)
			if f.FirstRepeatedSeq == 0 {
				f.FirstRepeatedSeq = f.LastRepeatedSeq
			}
		}
	}
	return nil
}

// isSameViolation ignores Time, which a source can state anew when it reads a commit again.
func isSameViolation(a, b *api.Alert) bool {
	return a.Summary == b.Summary && slices.EqualFunc(a.Evidence, b.Evidence, func(a, b api.Evidence) bool { return a.Change == b.Change })
}

// removeRepeatedAlerts removes the alerts with FirstRaisedIn from seqs. findCopiedMatches has left out its own.
func (s *alertScan) removeRepeatedAlerts() error {
	view, originals := s.reader.feed, s.seqs[:len(s.copiedLines)]
	for _, seq := range s.seqs[len(s.copiedLines):] {
		var alert struct {
			FirstRaisedIn string `json:"first_raised_in"`
		}
		if view.FirstRepeatedSeq <= seq && seq <= view.LastRepeatedSeq {
			line, err := s.reader.readLine(seq)
			if err == nil {
				err = json.Unmarshal(line, &alert)
			}
			if err != nil {
				return s.store.recheckCursor(seq-1, err)
			}
		}
		if alert.FirstRaisedIn == "" {
			originals = append(originals, seq)
		}
	}
	s.seqs = originals
	return nil
}

// expireMovedAlerts removes the copies of c up to version. The caller holds mutex.
func (s *Store) expireMovedAlerts(c *epoch, version int64) error {
	if name, _ := action.SplitEpoch(c.Cluster); version <= c.ExpiredAlertVersion || !s.state.HasMovedAlerts[name] {
		return nil
	}
	return s.store.DeleteRange(getMovedAlertKey(c.Cluster, 0), getMovedAlertKey(c.Cluster, version+1))
}

// deletedCopies describes the copies of a cluster's epochs up to the number Epoch, which have no verdicts to expire with.
// Age is the clock at their deletion, or at their arrival in this cell.
type deletedCopies struct {
	Epoch int           `json:"epoch"`
	Age   time.Duration `json:"age"`
}

// recordDeletedCopies requires mutex.
func (s *Store) recordDeletedCopies(name string, deletedEpoch int) {
	if deletedEpoch > 0 && s.state.HasMovedAlerts[name] {
		s.state.DeletedCopies = cloneWithEntry(s.state.DeletedCopies, name, deletedCopies{deletedEpoch, s.state.Retention.Clock.Age})
	}
}

// expireDeletedCopies requires mutex.
func (s *Store) expireDeletedCopies() error {
	r := &s.state.Retention
	for name, copies := range s.state.DeletedCopies {
		if r.Clock.Age-copies.Age < r.getAlertLimits().maxAge {
			continue
		}
		if err := s.deleteMovedAlerts(name, getMovedAlertsPrefix(name).WithNumber(uint64(copies.Epoch)+1)); err != nil {
			return err
		}
	}
	return nil
}

// deleteMovedAlerts deletes the copies of the cluster name below end, which is above those of its deleted epochs. The caller holds mutex.
func (s *Store) deleteMovedAlerts(name string, end kv.Key) error {
	if _, found := s.state.DeletedCopies[name]; found {
		s.state.DeletedCopies = maps.Clone(s.state.DeletedCopies)
		delete(s.state.DeletedCopies, name)
	}
	return s.store.DeleteRange(getMovedAlertsPrefix(name), end)
}
