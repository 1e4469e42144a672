package incident

import "github.com/to-harbor/plimsoll/internal/config"

// withdrawPagedOpening follows the resolution of record and the acceptance of its opening by the endpoint of accepted, in
// either order. The other instances of that Alertmanager receiver then get only the resolution: their shared log of
// notifications ends with it, so a late opening would page again.
func (s *State) withdrawPagedOpening(record *Record, accepted *Cursor) {
	if !s.isDeliveredHere(record, accepted.Destination) {
		return
	}
	endpoints := s.Settings.ListEndpoints()
	var receiver *config.Alertmanager
	for _, endpoint := range endpoints {
		if s.Cursors[endpoint.Key] == accepted {
			receiver = endpoint.Alertmanager
		}
	}
	for _, endpoint := range endpoints {
		if receiver != nil && endpoint.Alertmanager == receiver {
			s.Cursors[endpoint.Key].AcceptPosition(record.OpenedEvent)
		}
	}
}
