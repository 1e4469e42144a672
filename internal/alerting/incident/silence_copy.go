package incident

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// A moving cluster takes its own silences along. A silence of all clusters stays, and the target keeps one copy of it
// with the list of the clusters that it covers there. Snapshots share those lists, so a change replaces them.

// maxExpiredCopyCount keeps command.ExpiredOriginals within the size limit of a command.
const maxExpiredCopyCount = 16

func deriveSilenceID(id, suffix string) string {
	return fmt.Sprintf("%.8x", sha256.Sum256([]byte(id+" "+suffix)))
}

// isCopyOf also compares the creation, because clients can choose the same ID in several cells.
func isCopyOf(copied, original *api.Silence) bool {
	return copied.CopyOf == original.ID && original.CopyOf == "" && copied.Created.At.Equal(original.Created.At)
}

// exportSilences returns what is in force for the cluster name, as silences of that cluster, which any release can adopt.
func (s *State) exportSilences(name string) (exported []api.Silence) {
	for _, silence := range s.Silences {
		if silence.Cluster == "" && isInSilenceScope(&silence, name) {
			if silence.CopyOf == "" {
				silence.CopyOf = silence.ID
			}
			silence.ID, silence.Cluster, silence.Clusters = deriveSilenceID(silence.ID, name), name, nil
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
	for index := range s.Silences {
		if silence := &s.Silences[index]; len(silence.Clusters) > 1 && silence.End.After(s.Time) && isInSilenceScope(silence, name) {
			silence.Clusters = slices.DeleteFunc(slices.Clone(silence.Clusters), func(listed string) bool { return listed == name })
		}
	}
	s.Silences = slices.DeleteFunc(s.Silences, func(silence api.Silence) bool {
		return (silence.Cluster == name || slices.Equal(silence.Clusters, []string{name})) && silence.End.After(s.Time)
	})
}

func (s *State) adoptSilences(adopted []api.Silence) {
	for _, silence := range adopted {
		switch {
		case !s.hasFeature(feature.SharedSilenceCopies):
			silence.CopyOf = ""
			_ = s.addSilence(&silence) // A move cannot fail here. Without its silence an incident pages.
		case silence.CopyOf != "":
			s.adoptSilenceCopy(silence)
		default:
			s.adoptOwnSilence(silence)
		}
	}
}

// adoptOwnSilence gives adopted another ID if a different silence has its own.
func (s *State) adoptOwnSilence(adopted api.Silence) {
	for index := s.findSilence(adopted.ID); index >= 0; index = s.findSilence(adopted.ID) {
		if existing := &s.Silences[index]; existing.IncidentFilter == adopted.IncidentFilter && existing.Created.At.Equal(adopted.Created.At) {
			return
		}
		adopted.ID = deriveSilenceID(adopted.ID, "of "+adopted.Cluster)
	}
	s.evictEndedSilences()
	s.Silences = append(s.Silences, adopted)
}

func (s *State) adoptSilenceCopy(adopted api.Silence) {
	if slices.ContainsFunc(s.Silences, func(original api.Silence) bool { return isCopyOf(&adopted, &original) }) {
		return // The cluster has returned to the original, which may have ended since.
	}
	adopted.ID = deriveSilenceID(adopted.CopyOf, fmt.Sprint(adopted.Created.At.UnixNano()))
	adopted.Cluster, adopted.Clusters = "", []string{adopted.Cluster}
	if index := s.findSilence(adopted.ID); index >= 0 {
		if existing := s.Silences[index]; existing.End.After(s.Time) {
			adopted.Clusters = slices.Compact(slices.Sorted(slices.Values(append(adopted.Clusters, existing.Clusters...))))
		}
		s.Silences[index] = adopted
		return
	}
	s.evictEndedSilences()
	s.Silences = append(s.Silences, adopted)
}

// HasSilenceCopies reports whether a copy of another cell's silence is in force at the cell's time now.
func (t *Tracker) HasSilenceCopies(now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(t.state.Silences, func(silence api.Silence) bool { return silence.CopyOf != "" && silence.End.After(now) })
}

// ExpireSilenceCopies ends the copies of those of originals, the silences of another cell, that an operator has expired.
func (t *Tracker) ExpireSilenceCopies(ctx context.Context, proposer Proposer, originals []api.Silence) error {
	local := t.ListSilences()
	expired := slices.DeleteFunc(slices.Clone(originals), func(original api.Silence) bool {
		return original.Expired == nil ||
			!slices.ContainsFunc(local, func(copied api.Silence) bool {
				return isCopyOf(&copied, &original) && copied.End.After(original.Expired.At)
			})
	})
	for part := range slices.Chunk(expired, maxExpiredCopyCount) {
		if err := proposer.Propose(ctx, MachineName, encodeJSON(command{ExpiredOriginals: part})); err != nil {
			return err
		}
	}
	return nil
}

// applyExpiredOriginals needs no compare-and-set, because an expired silence stays so.
func (s *State) applyExpiredOriginals(originals []api.Silence) {
	for _, original := range originals {
		for index := range s.Silences {
			if copied := &s.Silences[index]; original.Expired != nil && isCopyOf(copied, &original) {
				endSilence(copied, *original.Expired)
			}
		}
	}
}
