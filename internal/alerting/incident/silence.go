package incident

import (
	"fmt"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// maxSilences bounds the silences that are in force, and with them the ended ones that are kept as a record.
// A move can exceed it.
const maxSilences = 1000

func (s *State) findSilence(id string) int {
	return slices.IndexFunc(s.Silences, func(silence api.Silence) bool { return silence.ID == id })
}

func (s *State) addSilence(added *api.Silence) error {
	if index := s.findSilence(added.ID); index >= 0 {
		if s.Silences[index].IncidentFilter != added.IncidentFilter || !s.Silences[index].End.After(s.Time) {
			return fmt.Errorf("%w: silence %s exists with another filter, or has ended", ErrConflict, added.ID)
		}
		return nil
	}
	if !s.evictEndedSilences() {
		return fmt.Errorf("%w: the limit of %d silences in force is reached", ErrConflict, maxSilences)
	}
	s.Silences = append(s.Silences, *added)
	return nil
}

// evictEndedSilences removes the oldest ended silences until a further one fits, and reports whether it does.
func (s *State) evictEndedSilences() bool {
	for len(s.Silences) >= maxSilences {
		ended := slices.IndexFunc(s.Silences, func(silence api.Silence) bool { return !silence.End.After(s.Time) })
		if ended < 0 {
			return false
		}
		s.Silences = slices.Delete(s.Silences, ended, ended+1)
	}
	return true
}

func (s *State) expireSilence(id string, note api.OperatorNote) error {
	index := s.findSilence(id)
	if index < 0 {
		return fmt.Errorf("silence %q: %w", id, ErrNotFound)
	}
	for _, name := range append([]string{s.Silences[index].Cluster}, s.Silences[index].Clusters...) {
		if s.isFenced(name) {
			return fmt.Errorf("%w: cluster %s is moving", ErrConflict, name)
		}
	}
	endSilence(&s.Silences[index], note)
	return nil
}

func endSilence(silence *api.Silence, note api.OperatorNote) {
	if silence.End.After(note.At) {
		silence.End = note.At
		silence.Expired = &note
	}
}

// isInSilenceScope reports whether the sorted list of clusters of silence, if it has one, has cluster without its epoch.
func isInSilenceScope(silence *api.Silence, cluster string) bool {
	if len(silence.Clusters) == 0 {
		return true
	}
	name, _ := action.SplitEpoch(cluster)
	_, isListed := slices.BinarySearch(silence.Clusters, name)
	return isListed
}
