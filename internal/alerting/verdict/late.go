package verdict

import "github.com/to-harbor/plimsoll/internal/base/versionmap"

// lateVerdicts has the unchecked verdicts that were given after the verdict of a higher version. Other verdicts
// expire in version order, which would remove these early or at once, so they expire in the order of their arrival.
type lateVerdicts struct {
	// Ordinals maps each version to its position in that order, from 1.
	Ordinals versionmap.Map `json:"ordinals"`
	// Count is the last ordinal, and ExpiredCount the last one that retention has removed.
	Count        uint64 `json:"count"`
	ExpiredCount uint64 `json:"expired_count"`
}

// IsZero reports whether the JSON form of a cluster can omit l.
func (l lateVerdicts) IsZero() bool { return l.Count == 0 }

func (l *lateVerdicts) add(added *insertion, versions []int64) {
	entries := versionmap.Block{Versions: versions}
	for range versions {
		l.Count++
		entries.Values = append(entries.Values, l.Count)
	}
	added.insert(&l.Ordinals, entries)
}

func (l *lateVerdicts) expireUpTo(ordinal uint64) error {
	if ordinal <= l.ExpiredCount {
		return nil
	}
	l.ExpiredCount = ordinal
	return l.Ordinals.DeleteValuesUpTo(ordinal)
}
