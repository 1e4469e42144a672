package incident

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/to-harbor/plimsoll/api"
)

// maxSilences bounds the silences that are in force, and with them the ended ones that are kept as a record.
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
	if len(s.Silences) == maxSilences {
		ended := slices.IndexFunc(s.Silences, func(silence api.Silence) bool { return !silence.End.After(s.Time) })
		if ended < 0 {
			return fmt.Errorf("%w: the limit of %d silences in force is reached", ErrConflict, maxSilences)
		}
		s.Silences = slices.Delete(s.Silences, ended, ended+1)
	}
	s.Silences = append(s.Silences, *added)
	return nil
}

func (s *State) expireSilence(id string, note api.OperatorNote) error {
	index := s.findSilence(id)
	if index < 0 {
		return fmt.Errorf("silence %q: %w", id, ErrNotFound)
	}
	if name := s.Silences[index].Cluster; s.isFenced(name) {
		return fmt.Errorf("%w: cluster %s is moving", ErrConflict, name)
	}
	if silence := &s.Silences[index]; silence.End.After(note.At) {
		silence.End = note.At
		silence.Expired = &note
	}
	return nil
}

// exportSilences returns what is in force for the cluster name. A silence of all clusters is copied for that one.
func (s *State) exportSilences(name string) (exported []api.Silence) {
	for _, silence := range s.Silences {
		if silence.Cluster == "" {
			silence.Cluster = name
			silence.ID = fmt.Sprintf("%.8x", sha256.Sum256([]byte(silence.ID+" "+name)))
		}
		isExported := slices.ContainsFunc(exported, func(other api.Silence) bool { return other.ID == silence.ID })
		if silence.Cluster == name && silence.End.After(s.Time) && !isExported {
			exported = append(exported, silence)
		}
	}
	return exported
}

// releaseSilences removes those that have left with the cluster name, so that its new cell alone can end them.
func (s *State) releaseSilences(name string) {
	s.Silences = slices.DeleteFunc(s.Silences, func(silence api.Silence) bool { return silence.Cluster == name && silence.End.After(s.Time) })
}

func (s *State) adoptSilences(adopted []api.Silence) {
	for index := range adopted {
		// A move cannot fail here. Without its silence an incident pages, which is the safe outcome.
		_ = s.addSilence(&adopted[index])
	}
}
