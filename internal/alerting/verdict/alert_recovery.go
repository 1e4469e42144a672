package verdict

import (
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/base/kv"
)

// alertRecovery is the header of a command that appends the alerts in its entries, which are copies, to the feed.
type alertRecovery struct {
	// ExpectedCount makes the command a compare-and-set on the cluster's element of state.RecoveryCounts.
	ExpectedCount uint64    `json:"expected_count"`
	RaisedAt      time.Time `json:"raised_at"`
}

func (s *Store) getRecoveryCount(name string) uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.state.RecoveryCounts[name]
}

func decodeMovedAlert(entry kv.Entry) (alert api.Alert, err error) {
	var moved movedAlert
	if err := json.Unmarshal(entry.Value, &moved); err != nil {
		return alert, err
	}
	err = json.Unmarshal(moved.Alert, &alert)
	return alert, err
}

// RecoverAlerts reads what ExportMovedAlerts wrote for this cell and the cluster name. It passes commit the payloads, of
// about maxBytes each, that append the alerts which this feed has lost. commit must return only once ApplyTransferPart has
// taken its payload.
func (s *Store) RecoverAlerts(name string, input io.Reader, raisedAt time.Time, maxBytes int, commit func(payload []byte) error) error {
	reader, err := codec.NewStreamReader(input, movedAlertsFormat)
	if err != nil {
		return err
	}
	// The count is read before the feed, so that a concurrent recovery fails the comparison.
	recovery := &alertRecovery{ExpectedCount: s.getRecoveryCount(name), RaisedAt: raisedAt}
	writer := partWriter{part: transferPart{Name: name, Recovery: recovery}, maxBytes: maxBytes, commit: func(payload []byte) error {
		recovery.ExpectedCount++
		return commit(payload)
	}}
	isListed := map[string]bool{}
	_, err = s.scanOriginalAlerts(name, 0, func(line []byte) error {
		var stored struct{ ID string }
		err := json.Unmarshal(line, &stored)
		isListed[stored.ID] = true
		return err
	})
	if err != nil {
		return err
	}
	err = kv.ReadEntries(reader, func(entry kv.Entry) error {
		alert, err := decodeMovedAlert(entry)
		// An alert of the history that this feed continues is listed, or has expired.
		if err != nil || isListed[alert.ID] || s.hasGenerations() && !s.IsCursorLost(alert.Seq, alert.Generation) {
			return err
		}
		return writer.addEntry(entry)
	})
	if err != nil {
		return err
	}
	return writer.Flush()
}

func (s *Store) hasGenerations() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.state.Feed.Generations) > 0
}

func (s *Store) applyRecovery(part *transferPart) error {
	count := s.getRecoveryCount(part.Name)
	if count != part.Recovery.ExpectedCount {
		return fmt.Errorf("%w: cluster %s has recovery count %d, expected %d", ErrInvalidTransfer, part.Name, count, part.Recovery.ExpectedCount)
	}
	alerts := make([]api.Alert, len(part.entries))
	for index, entry := range part.entries {
		var err error
		if alerts[index], err = decodeMovedAlert(entry); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalidTransfer, err)
		}
	}
	if err := s.StartFirstGeneration(part.Recovery.RaisedAt); err != nil {
		return err
	}
	return s.update(func() error {
		entries, err := s.numberAlerts(alerts, part.Recovery.RaisedAt, nil)
		if err != nil {
			return err
		}
		s.state.RecoveryCounts = cloneWithEntry(s.state.RecoveryCounts, part.Name, count+1)
		return s.appendEntries(entries)
	})
}

// hasRecoveredAlerts reports whether the feed can have alerts of the epoch epochName that no violation locates.
func (s *Store) hasRecoveredAlerts(epochName string) bool {
	name, _ := action.SplitEpoch(epochName)
	return s.getRecoveryCount(name) > 0
}
