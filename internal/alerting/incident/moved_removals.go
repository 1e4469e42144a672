package incident

import (
	"slices"

	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// exportRemovals returns the removals that await the resolution of a record of open, and adds the labels of each such
// record at the removed instance to its copy in exported, by ID. This cell skips a record that another cell continues.
func (s *State) exportRemovals(open, exported []*Record) (removals []Removal) {
	if !s.hasFeature(feature.MovedRemovals) {
		return nil
	}
	copies := map[string]*Record{}
	for _, copied := range exported {
		copies[copied.ID] = copied
	}
	for _, removal := range s.Removals {
		isOwed := false
		for _, record := range open {
			if removal.EndsIncidents || record.OpenedEvent == 0 || record.OpenedEvent > removal.LastEvent || !s.isDeliveredHere(record, removal.Destination) {
				continue
			}
			if copied := copies[record.ID]; copied != nil && len(copied.Deliveries) > 0 {
				isOwed = true
				copied.setDelivery(removal.Destination, record.getDelivery(removal.Destination, removal.Endpoint.Alertmanager.Labels))
			}
		}
		if isOwed {
			removals = append(removals, removal)
		}
	}
	return removals
}

// adoptRemovals follows the installation of a cluster's incidents. Each removal gets a new ID, so that a command in flight
// cannot finish it.
func (s *State) adoptRemovals(removals []Removal) {
	if !s.hasFeature(feature.MovedRemovals) {
		return
	}
	isListed := map[string]bool{}
	for _, cursor := range s.Cursors {
		isListed[cursor.Destination] = true
	}
	for _, adopted := range removals {
		if isListed[adopted.Destination] {
			continue
		}
		s.Removals = slices.DeleteFunc(s.Removals, func(own Removal) bool { return own.Destination == adopted.Destination && !own.EndsIncidents })
		s.LastCursorID++
		adopted.ID, adopted.LastEvent = s.LastCursorID, s.LastEvent
		s.Removals = append(s.Removals, adopted)
	}
}
