package verdict

import (
	"encoding/json"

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
