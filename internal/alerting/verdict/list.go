package verdict

import (
	"cmp"
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"github.com/to-harbor/plimsoll/api"
)

// ListAlerts returns the decoded matches of query, which should set Limit or Newest.
func (s *Store) ListAlerts(query api.AlertQuery) (alerts []api.Alert, err error) {
	_, err = s.ScanAlerts(query, func(_ uint64, line []byte) error {
		alerts = append(alerts, api.Alert{})
		return json.Unmarshal(line, &alerts[len(alerts)-1])
	})
	return alerts, err
}

// ListRetainedAlerts returns the alerts in (after, last] that the feed or the copies of a cluster retain, in order of Seq.
func (s *Store) ListRetainedAlerts(after, last uint64) ([]api.Alert, error) {
	alerts, err := []api.Alert(nil), ErrExpired
	for errors.Is(err, ErrExpired) {
		alerts, err = s.ListAlerts(api.AlertQuery{After: max(after, s.getExpiredSeq("")), Before: last + 1})
	}
	if len(alerts) > 0 {
		last = alerts[0].Seq - 1
	}
	if err != nil || after >= last {
		return alerts, err
	}
	s.mutex.RLock()
	all, agedSeq := maps.Clone(s.state.Copies), s.state.Retention.AgedSeq
	s.mutex.RUnlock()
	for name, copies := range all {
		entries, err := s.readCopies(name, max(after, copies.ExpiredSeq, agedSeq), min(last, copies.getLastSeq()))
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			alerts = append(alerts, *entry.alert)
		}
	}
	slices.SortFunc(alerts, func(a, b api.Alert) int { return cmp.Compare(a.Seq, b.Seq) })
	return alerts, nil
}
