package notify

import (
	"time"

	"github.com/to-harbor/plimsoll/internal/alerting/incident"
)

// probeLifetime is how long one committed probe lets the endpoints get a watchdog.
const probeLifetime = time.Second

// commitProbe finds out whether the leader can commit. A proof of quorum cannot show that, because it needs no write.
type commitProbe struct {
	isInFlight bool
	hasFailed  bool
	// validUntil is a monotonic time.
	validUntil time.Duration
	retryTimer retryTimer
}

// confirmCommit reports whether a probe has committed within probeLifetime. If not, it starts one.
func (n *Notifier) confirmCommit() bool {
	probe, now := &n.probe, n.Clock.Elapsed()
	if now < probe.validUntil {
		return true
	}
	if !probe.isInFlight && now >= probe.retryTimer.dueTime {
		probe.isInFlight = true
		n.propose(incident.NewEmptyCommand(), func(err error) {
			probe.isInFlight = false
			probe.hasFailed = err != nil
			probe.retryTimer.schedule(n.Clock.Elapsed(), probe.hasFailed, 0)
			if err == nil {
				probe.validUntil = n.Clock.Elapsed() + probeLifetime
			}
			n.scheduleAdvance()
		})
	}
	return false
}

// cannotCommit reports whether this node leads, and its last probe as the leader has failed.
func (n *Notifier) cannotCommit() bool {
	n.probe.hasFailed = n.probe.hasFailed && n.Cell.IsControlLeader()
	return n.probe.hasFailed
}
