package verdict

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// ScanAlerts passes each match of query, as an immutable JSON line with its newline, to visit. It returns the seq
// after which to resume, which advances over alerts that do not match. If query.After is 0, the scan starts at the
// oldest retained alert. Any other cursor that an expired alert follows is ErrExpired, so no follower misses one.
func (s *Store) ScanAlerts(query api.AlertQuery, visit func(seq uint64, line []byte) error) (uint64, error) {
	view, err := s.copyFeed()
	if err != nil {
		return query.After, err
	}
	scan := alertScan{store: s, query: query, reader: lineReader{feed: &view}, visit: visit}
	if query.After == 0 {
		scan.query.After = view.ExpiredSeq
	}
	if err = view.checkCursor(scan.query.After); err == nil && query.Newest > 0 {
		err = scan.seekNewest()
	}
	if err == nil {
		err = view.checkFetched(scan.query.After, scan.getLastSeq())
	}
	if err == nil {
		err = scan.run()
	}
	return scan.query.After, err
}

func (f *feed) checkCursor(after uint64) error {
	if after < f.ExpiredSeq {
		return fmt.Errorf("the alerts with seq %d to %d have %w: resume with after=%d", after+1, f.ExpiredSeq, ErrExpired, f.ExpiredSeq)
	}
	return nil
}

// recheckCursor returns ErrExpired if retention has removed an alert above after during a read, and otherwise readErr.
func (s *Store) recheckCursor(after uint64, readErr error) error {
	current, err := s.copyFeed()
	if err == nil {
		err = current.checkCursor(after)
	}
	if err != nil {
		return err
	}
	return readErr
}

// alertScan is a running query. query.After is its cursor.
type alertScan struct {
	store  *Store
	query  api.AlertQuery
	reader lineReader
	visit  func(seq uint64, line []byte) error
	seqs   []uint64
}

func (s *alertScan) getLastSeq() uint64 {
	if s.query.Before == 0 {
		return s.reader.feed.LastSeq
	}
	return min(s.reader.feed.LastSeq, s.query.Before-1)
}

// findMatches sets seqs to the matches in (after, upTo], which lie in one partition.
func (s *alertScan) findMatches(after, upTo uint64) (err error) {
	view := s.reader.feed
	beforeTail := view.getSeqBeforeTail()
	s.seqs = s.seqs[:0]
	if after < beforeTail {
		s.seqs, err = view.appendIndexedMatches(s.seqs, &s.query.AlertFilter, after, min(upTo, beforeTail))
		err = s.store.recheckCursor(after, err)
	}
	for seq := max(after, beforeTail) + 1; seq <= upTo; seq++ {
		if s.query.Matches(view.Tail[seq-beforeTail-1].alert) {
			s.seqs = append(s.seqs, seq)
		}
	}
	if err == nil && s.query.AllowAnyOwner && after < view.LastRepeatedSeq {
		return s.removeRepeatedAlerts()
	}
	return err
}

// seekNewest moves the cursor to just before the newest query.Newest matches.
func (s *alertScan) seekNewest() error {
	missingCount := s.query.Newest
	for upTo := s.getLastSeq(); upTo > s.query.After; {
		after := max(s.query.After, (upTo-1)/partitionAlertCount*partitionAlertCount)
		if err := s.findMatches(after, upTo); err != nil {
			return err
		}
		if len(s.seqs) >= missingCount {
			s.query.After = s.seqs[len(s.seqs)-missingCount] - 1
			return nil
		}
		missingCount, upTo = missingCount-len(s.seqs), after
	}
	return nil
}

func (s *alertScan) run() error {
	visitedCount, lastSeq := 0, s.getLastSeq()
	for s.query.After < lastSeq {
		upTo := min(lastSeq, (s.query.After/partitionAlertCount+1)*partitionAlertCount)
		if err := s.findMatches(s.query.After, upTo); err != nil {
			return err
		}
		for _, seq := range s.seqs {
			line, err := s.reader.readLine(seq)
			if err != nil {
				return s.store.recheckCursor(s.query.After, err)
			}
			if err := s.visit(seq, line); err != nil {
				return err
			}
			s.query.After = seq
			visitedCount++
			if visitedCount == s.query.Limit {
				return nil
			}
		}
		s.query.After = upTo
	}
	return nil
}

// FindAlert returns the immutable JSON line of the alert of one action.
func (s *Store) FindAlert(name string, version int64) ([]byte, error) {
	line, err := s.locateAlert(name, version)
	if (errors.Is(err, ErrNotFound) || errors.Is(err, ErrExpired)) && s.hasRecoveredAlerts(name) {
		if recovered, searchErr := s.searchAlert(name, action.FormatID(name, version)); !errors.Is(searchErr, ErrNotFound) {
			return recovered, searchErr
		}
	}
	return line, err
}

// locateAlert finds an alert by its violation.
func (s *Store) locateAlert(name string, version int64) ([]byte, error) {
	c, err := s.copyEpoch(name)
	if err != nil {
		return nil, err
	}
	id := action.FormatID(name, version)
	if c.incarnation == nil {
		return s.searchAlert(name, id)
	}
	value, found, err := c.Violations.Get(version)
	switch {
	case err != nil:
		return nil, s.classifyReadError(c, err)
	case !found && version <= min(c.ExpiredVersion, c.ImportedVersion):
		return s.searchAlert(name, id)
	case !found && version <= c.ExpiredVersion:
		return nil, fmt.Errorf("the verdict of action %s has %w, and no alert of it is retained", id, ErrExpired)
	case !found:
		return nil, fmt.Errorf("alert %s: %w", id, ErrNotFound)
	}
	view, err := s.copyFeed()
	if err != nil {
		return nil, err
	}
	seq := value >> ruleSetBits
	// The seq of an imported violation can be that of another cell's feed.
	if seq <= view.ExpiredSeq && version > c.ImportedVersion {
		return nil, fmt.Errorf("alert %s has %w", id, ErrExpired)
	}
	if view.ExpiredSeq < seq && seq <= view.LastSeq {
		line, err := (&lineReader{feed: &view}).readLine(seq)
		if err != nil {
			return nil, s.recheckCursor(seq-1, err)
		}
		var stored struct{ ID string }
		if err := json.Unmarshal(line, &stored); err != nil || stored.ID == id {
			return line, err
		}
	}
	return nil, fmt.Errorf("alert %s: %w; it was raised before the cluster moved here", id, ErrNotFound)
}

// searchAlert finds an alert that no violation locates, as after a move back to this cell.
func (s *Store) searchAlert(name, id string) (found []byte, err error) {
	_, err = s.ScanAlerts(api.AlertQuery{AlertFilter: api.AlertFilter{Cluster: name}}, func(_ uint64, line []byte) error {
		var stored struct{ ID string }
		err := json.Unmarshal(line, &stored)
		if stored.ID == id {
			found = line
		}
		return err
	})
	if err == nil && found == nil {
		err = fmt.Errorf("alert %s: %w", id, ErrNotFound)
	}
	return found, err
}
