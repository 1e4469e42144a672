package incident

import (
	"maps"

	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/config"
)

// listInstanceCursors returns the cursors of the instances in s.Settings of the Alertmanager receiver that endpoint names.
func (s *State) listInstanceCursors(endpoint *config.Endpoint) (cursors []*Cursor) {
	for _, listed := range s.Settings.ListEndpoints() {
		if listed.Name == endpoint.Name && listed.Alertmanager != nil && endpoint.Alertmanager != nil {
			cursors = append(cursors, s.Cursors[listed.Key])
		}
	}
	return cursors
}

// inheritLabels gives record, at the new cursor created, the labels under which one of instances has it. Alertmanager
// would otherwise take it for another alert, and page again.
func (s *State) inheritLabels(record *Record, created *Cursor, instances []*Cursor) {
	if !s.hasFeature(feature.InheritedAlertmanagerLabels) || record.Muted {
		return
	}
	for _, instance := range instances {
		sent, known := record.getDelivery(instance.Destination, instance.Labels), record.getDelivery(created.Destination, created.Labels)
		if !sent.IsFiltered && !sent.IsHandedOver {
			if !maps.Equal(sent.Labels, known.Labels) {
				known.Labels = sent.Labels
				record.setDelivery(created.Destination, known)
			}
			return
		}
	}
}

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
