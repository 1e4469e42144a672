package verdict

import (
	"slices"
	"time"
)

// feedGeneration is the alerts of a new cell or after a data loss, whose seqs a lost history may have used too.
type feedGeneration struct {
	ID       uint32 `json:"id"`
	AfterSeq uint64 `json:"after_seq"`
	// IsRequired says that a cursor above AfterSeq must name its generation.
	IsRequired bool `json:"is_required,omitempty"`
}

func (f *feed) getGeneration() uint32 {
	if len(f.Generations) == 0 {
		return 0
	}
	return f.Generations[len(f.Generations)-1].ID
}

// StartGeneration gives the following alerts a generation that is derived from dataLossID, whose low bits are random.
// isRequired makes IsCursorAmbiguous true for them.
func (s *Store) StartGeneration(dataLossID uint64, isRequired bool) error {
	return s.update(func() error {
		f := &s.state.Feed
		f.Generations = append(f.Generations, feedGeneration{ID: max(uint32(dataLossID), 1), AfterSeq: f.LastSeq, IsRequired: isRequired})
		return nil
	})
}

// StartFirstGeneration gives a feed without alerts and generations one that is derived from publishedAt, the time of a
// control entry. A cell that forms from empty disks cannot know whether it replaces another, whose cursors it must refuse.
func (s *Store) StartFirstGeneration(publishedAt time.Time) error {
	s.mutex.RLock()
	isStarted := s.state.Feed.LastSeq > 0 || len(s.state.Feed.Generations) > 0
	s.mutex.RUnlock()
	if isStarted {
		return nil
	}
	return s.StartGeneration(uint64(publishedAt.UnixMicro()), false)
}

// IsCursorLost reports whether the alert with seq and generation belongs to a history that this feed does not continue.
func (s *Store) IsCursorLost(seq uint64, generation uint32) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	var current uint32
	for _, next := range s.state.Feed.Generations {
		if current == generation {
			return seq > next.AfterSeq
		}
		current = next.ID
	}
	return current != generation && seq > 0
}

// IsCursorAmbiguous reports whether a lost history may have issued seq too, so that only a generation identifies its alert.
func (s *Store) IsCursorAmbiguous(seq uint64) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.ContainsFunc(s.state.Feed.Generations, func(started feedGeneration) bool { return started.IsRequired && seq > started.AfterSeq })
}

// FindGeneration returns the generation of the alert seq.
func (s *Store) FindGeneration(seq uint64) (generation uint32) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, next := range s.state.Feed.Generations {
		if seq > next.AfterSeq {
			generation = next.ID
		}
	}
	return generation
}
