package kube

import (
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// maxReceptionDelay exceeds the 2.4 s that the newest proof of a healthy source can be old.
const maxReceptionDelay = 3 * time.Second

func (c *connection) CanMarkReplayed() bool {
	return c.Options.FeatureVersion.Has(feature.ReplayedActions)
}

// markReplayed marks the parts of a commit whose time of reception may be long after it. All that is known is that
// it followed s.completeAt.
func (s *state) markReplayed(parts []action.Action, receivedAt time.Time) {
	if receivedAt.Sub(s.completeAt) > maxReceptionDelay && s.connection.CanMarkReplayed() {
		for index := range parts {
			parts[index].Replayed = true
		}
	}
}
