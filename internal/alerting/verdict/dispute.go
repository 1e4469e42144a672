package verdict

import (
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// Dispute makes window read unchecked for good, because a majority of the nodes has computed other verdicts than the
// published ones. Those stay as they are, and no later result repeats them. name has its epoch suffix.
func (s *Store) Dispute(name string, window api.VersionRange) error {
	return s.update(func() error {
		c := s.ensureEpoch(name)
		if window.From <= window.To && !slices.Contains(c.DisputedWindows, window) {
			c.DisputedWindows = append(slices.Clip(c.DisputedWindows), window)
		}
		s.publishSummary(c)
		return nil
	})
}

func overlapsAny(windows []api.VersionRange, from, to int64) bool {
	return slices.ContainsFunc(windows, func(window api.VersionRange) bool { return window.From <= min(to, window.To) && from <= window.To })
}

// removeRepeatedVerdicts removes the actions that have a verdict from outcome. There are such actions only after a
// dispute, from which the cluster continues with the majority's state.
func (c *epoch) removeRepeatedVerdicts(outcome *cluster.EpochOutcome) (err error) {
	if len(c.DisputedWindows) == 0 {
		return nil
	}
	lastDecided := max(c.getLastDecided(), getLastKey(&c.Unchecked))
	isRepeated := func(version int64) (found bool) {
		if version <= lastDecided && err == nil {
			found, err = c.hasRetainedVerdict(version)
		}
		return found
	}
	outcome.Alerts = slices.DeleteFunc(outcome.Alerts, func(alert api.Alert) bool { return isRepeated(alert.Version) })
	outcome.Evaluated = slices.DeleteFunc(outcome.Evaluated, isRepeated)
	outcome.Unchecked = slices.DeleteFunc(outcome.Unchecked, isRepeated)
	return err
}
