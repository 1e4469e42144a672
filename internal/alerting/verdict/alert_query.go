package verdict

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// ScanAlerts passes each match of query, as an immutable JSON line with its newline, to visit. It returns the seq
// after which to resume, which advances over alerts that do not match. If query.After is 0, the scan starts at the
// oldest retained alert. Any other cursor that an expired alert follows is ErrExpired, so no follower misses one.
// A query for one cluster, or with SkipExpired, also gets the alerts that only the copies of a cluster retain.
func (s *Store) ScanAlerts(query api.AlertQuery, visit func(seq uint64, line []byte) error) (uint64, error) {
	view := s.view.Load()
	if view.isClosed {
		return query.After, ErrClosed
	}
	scan := alertScan{store: s, query: query, reader: lineReader{feed: &view.feed}, visit: visit}
	scan.clusterName, _ = action.SplitEpoch(query.Cluster)
	expiredSeq := view.ExpiredSeq
	if query.After < expiredSeq {
		expiredSeq = min(expiredSeq, s.getExpiredSeq(scan.clusterName))
	}
	if scan.clusterName == "" && query.After < expiredSeq {
		copiedAfter := s.findFirstCopiedSeq(query.After, expiredSeq)
		if query.SkipExpired {
			expiredSeq = copiedAfter
		} else if query.After > 0 && copiedAfter < expiredSeq {
			return query.After, fmt.Errorf("some clusters retain alerts that have left the feed, which the header %s: true (--skip-expired) returns; otherwise %w",
				api.HeaderFeedSkipExpired, checkCursor(query.After, expiredSeq))
		}
	}
	if query.After == 0 || query.SkipExpired {
		scan.query.After = max(query.After, expiredSeq)
	}
	err := checkCursor(scan.query.After, expiredSeq)
	if err == nil && query.Newest > 0 {
		err = scan.seekNewest()
	}
	if err == nil {
		err = view.checkFetched(max(scan.query.After, view.ExpiredSeq), scan.getLastSeq())
	}
	if err == nil {
		err = scan.run()
	}
	return scan.query.After, err
}

func checkCursor(after, expiredSeq uint64) error {
	if after < expiredSeq {
		return fmt.Errorf("the alerts with seq %d to %d have %w: resume with after=%d", after+1, expiredSeq, ErrExpired, expiredSeq)
	}
	return nil
}

// recheckCursor returns ErrExpired if retention has removed an alert above after during a read, and otherwise readErr.
func (s *Store) recheckCursor(after uint64, readErr error) error {
	current, err := s.copyFeed()
	if err == nil {
		err = checkCursor(after, current.ExpiredSeq)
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
	// clusterName is query.Cluster without its epoch suffix.
	clusterName string
	// copiedLines has the lines of the first seqs, which have left the feed.
	copiedLines [][]byte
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
	s.seqs, s.copiedLines = s.seqs[:0], nil
	if after < view.ExpiredSeq {
		if err := s.findCopiedMatches(after, min(upTo, view.ExpiredSeq)); err != nil || upTo <= view.ExpiredSeq {
			return err
		}
		after = view.ExpiredSeq
	}
	if after < beforeTail {
		s.seqs, err = view.appendIndexedMatches(s.seqs, &s.query.AlertFilter, after, min(upTo, beforeTail))
		err = s.store.recheckCursor(after, err)
	}
	filter := newEntryFilter(&s.query.AlertFilter)
	for seq := max(after, beforeTail) + 1; seq <= upTo; seq++ {
		if filter.matches(&view.Tail[seq-beforeTail-1]) {
			s.seqs = append(s.seqs, seq)
		}
	}
	if err == nil && s.query.AllowAnyOwner && after < view.LastRepeatedSeq {
		return s.removeRepeatedAlerts()
	}
	return err
}

func (s *alertScan) findCopiedMatches(after, upTo uint64) error {
	var entries []decodedEntry
	var err error
	if s.clusterName == "" {
		entries, err = s.store.readAllCopies(after, upTo)
	} else {
		entries, err = s.store.readCopies(s.clusterName, after, upTo)
		err = cmp.Or(checkCursor(after, s.store.getExpiredSeq(s.clusterName)), err)
	}
	for _, entry := range entries {
		if s.query.Matches(entry.alert) && (!s.query.AllowAnyOwner || entry.alert.FirstRaisedIn == "") {
			s.seqs, s.copiedLines = append(s.seqs, entry.alert.Seq), append(s.copiedLines, entry.line)
		}
	}
	return err
}

// readMatch returns the line of seqs[index].
func (s *alertScan) readMatch(index int) ([]byte, error) {
	if index < len(s.copiedLines) {
		return s.copiedLines[index], nil
	}
	return s.reader.readLine(s.seqs[index])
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
		for index, seq := range s.seqs {
			line, err := s.readMatch(index)
			if err != nil {
				return s.store.recheckCursor(max(s.query.After, s.reader.feed.ExpiredSeq), err)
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
		if recovered, searchErr := s.searchAlert(name, action.FormatID(name, version), 0); !errors.Is(searchErr, ErrNotFound) {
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
		return s.searchAlert(name, id, 0)
	}
	value, found, err := c.Violations.Get(version)
	switch {
	case err != nil:
		return nil, s.classifyReadError(c, err)
	case !found && version <= min(c.ExpiredVersion, c.ImportedVersion):
		return s.searchAlert(name, id, 0)
	case !found && version <= c.ExpiredVersion:
		if line, err := s.searchAlert(name, id, s.getExpiredSeq("")+1); !errors.Is(err, ErrNotFound) {
			return line, err
		}
		return nil, fmt.Errorf("the verdict of action %s has %w, and no alert of it is retained", id, ErrExpired)
	case !found:
		return nil, fmt.Errorf("alert %s: %w", id, ErrNotFound)
	}
	view, err := s.copyFeed()
	if err != nil {
		return nil, err
	}
	seq := value >> ruleSetBits
	if line, err := s.findCopy(name, id, seq); line != nil || err != nil {
		return line, err
	}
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
	// A restored cell can have raised it again, and the cluster can have returned with that seq.
	if line, err := s.searchAlert(name, id, 0); !errors.Is(err, ErrNotFound) {
		return line, err
	}
	return nil, fmt.Errorf("alert %s: %w; it was raised before the cluster moved here", id, ErrNotFound)
}

// findCopy returns the line of the alert id if it has seq and only its copy is retained, and otherwise nil.
func (s *Store) findCopy(epochName, id string, seq uint64) ([]byte, error) {
	name, _ := action.SplitEpoch(epochName)
	if seq <= s.getExpiredSeq(name) || seq > s.getExpiredSeq("") {
		return nil, nil
	}
	entries, err := s.readCopies(name, seq-1, seq)
	if len(entries) == 0 || entries[0].alert.ID != id {
		return nil, err
	}
	return entries[0].line, err
}

// searchAlert finds an alert that no violation locates, as after a move back to this cell. Its seq is below before,
// unless that is 0.
func (s *Store) searchAlert(name, id string, before uint64) (found []byte, err error) {
	_, err = s.ScanAlerts(api.AlertQuery{AlertFilter: api.AlertFilter{Cluster: name}, Before: before}, func(_ uint64, line []byte) error {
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
