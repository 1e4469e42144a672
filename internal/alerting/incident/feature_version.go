package incident

import (
	"time"

	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// ApplyFeatureVersion applies a committed activation. One that does not exceed the active version changes nothing.
func (t *Tracker) ApplyFeatureVersion(version uint64, at time.Time) {
	t.updateState(func(s *State) {
		if version <= max(s.FeatureVersion, feature.Release020) {
			return
		}
		s.FeatureVersion = version
		// The backup of an earlier release can record its loss before the new cell activates version.
		if len(s.DataLossIDs) > 0 && s.ReplacedAt.IsZero() {
			s.recordReplacement(at.UTC())
		}
	})
}

// hasFeature reports whether gate was active at the last applied entry.
func (s *State) hasFeature(gate feature.Gate) bool {
	return feature.Version(max(s.FeatureVersion, feature.Release020)).Has(gate)
}
