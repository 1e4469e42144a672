package replica

import "time"

// The monotonic clock of a frozen virtual machine can stop with it, so that everything from before the freeze looks recent.
// The ticks of a peer go on. They are never faster than its TickInterval, so the offset of the time that they count from
// the local clock can only fall, unless that clock has stopped.
const (
	// minClockLoss keeps the drift between two clocks from counting.
	minClockLoss = 100 * time.Millisecond
	// restartGracePeriod is how long after a peer's restart a heartbeat of its previous process can still arrive.
	restartGracePeriod = 2 * time.Second
)

// clockOffset bounds the time that a peer's ticks count, less Clock.Elapsed.
type clockOffset struct {
	upperBound time.Duration
	isBounded  bool
	// ignoredUntil is the Clock.Elapsed up to which no heartbeat gives a bound.
	ignoredUntil time.Duration
}

func (p *peer) setTraits(stated traits) {
	if stated.TickInterval != p.traits.TickInterval {
		p.clockOffset.isBounded = false
	}
	p.traits = stated
}

// detectClockLoss must be called for each heartbeat h of p, before p.heartbeat is replaced. The peer sent h after the
// tick that it echoes and before now, so no delay of the network can look like a loss.
func (s *Set) detectClockLoss(p *peer, h heartbeat) {
	offset, now := &p.clockOffset, s.environment.Clock.Elapsed()
	if h.tick < p.heartbeat.tick {
		*offset = clockOffset{ignoredUntil: now + restartGracePeriod}
	}
	if s.options.OnClockLoss == nil || p.traits.TickInterval == 0 || now < offset.ignoredUntil {
		return
	}
	peerTime := time.Duration(h.tick) * p.traits.TickInterval
	if loss := peerTime - now - offset.upperBound; offset.isBounded && loss >= minClockLoss {
		s.options.OnClockLoss(loss)
	}
	echoedTick, recentCount := int64(h.echoedTick), int64(len(s.tickTimes))
	if !h.hearsRecipient || echoedTick <= max(s.tickCount-recentCount, 0) || echoedTick > s.tickCount {
		return
	}
	if bound := peerTime - s.tickTimes[echoedTick%recentCount]; !offset.isBounded || bound < offset.upperBound {
		offset.upperBound, offset.isBounded = bound, true
	}
}
