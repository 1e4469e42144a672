package verdict

import (
	"encoding/json"
	"errors"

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
	for {
		alerts, err := s.ListAlerts(api.AlertQuery{After: after, Before: last + 1, SkipExpired: true})
		if !errors.Is(err, ErrExpired) { // Otherwise retention has overtaken the scan.
			return alerts, err
		}
	}
}
