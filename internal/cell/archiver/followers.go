package archiver

import (
	"context"
	"errors"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/feature"
)

const (
	// followerTimeout is how long the followers have for one segment. It allows for a request that times out before it.
	followerTimeout = 20 * time.Second
	// maxAttemptDistance is the longest time between two attempts of the leader that counts towards followerTimeout.
	maxAttemptDistance = 3 * uploadInterval / 2
)

var errWaitsForFollower = errors.New("the leader's logs do not continue the archive, so it waits for a follower to upload them")

// followerWait measures the time in which the leader has reached the store, and the cursor has stayed at sequence.
type followerWait struct {
	sequence              uint64
	duration, lastAttempt time.Duration
}

// waitForFollowers fails while another node may still upload the entries after current, which this node lacks. A new
// checkpoint would leave that time out of the archive for good.
func (a *Archiver) waitForFollowers(ctx context.Context, current cursor) error {
	health := a.Node.GetHealth()
	if !a.Node.IsControlLeader() || !a.Node.GetFeatureVersion().Has(feature.ArchiveFollowerUploads) || health != nil && len(health.Members) == 1 {
		return nil
	}
	wait, now := &a.followerWait, a.Clock.Elapsed()
	if wait.sequence != current.Sequence || !current.NeedsFollower {
		*wait = followerWait{sequence: current.Sequence, lastAttempt: now}
	}
	wait.duration, wait.lastAttempt = wait.duration+min(now-wait.lastAttempt, maxAttemptDistance), now
	if wait.duration >= followerTimeout {
		return nil
	}
	if !current.NeedsFollower {
		if err := a.propose(ctx, MachineName, encodeJSON(command{RequestFollower: current.Sequence})); err != nil {
			return err
		}
	}
	return errWaitsForFollower
}
