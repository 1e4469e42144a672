package pipeline

import "time"

const (
	// pacedBytes is about 15 alerts, which the publisher applies in 3 ms.
	pacedBytes = 64 << 10
	// On a busy cell a result takes long to become visible, and pacedBytes for each such cycle would fall behind a few
	// hundred alerts a second. So a cluster gets pacedBytes for each pacedCycle of its last one, up to maxPacedFactor times.
	pacedCycle     = 20 * time.Millisecond
	maxPacedFactor = 16
	// maxPacingDelay bounds the pause, which a lagging publisher would make long.
	maxPacingDelay = 20 * time.Millisecond
)

// resultPacer keeps one cluster's alert storm from filling the queue of the serial publisher, behind which the alerts of
// every other cluster would wait (journal/isolation.md). Once pacedBytes of its results are proposed or accepted but not
// visible, it may propose no more until they are. A short pause follows, in which slower peers catch up.
type resultPacer struct {
	// chargedBytes measures the results up to chargedStep, since they were last all visible.
	chargedStep  uint64
	chargedBytes int
	// acceptedAt is when the last result was accepted, and resumeAt the end of the pause.
	acceptedAt, resumeAt time.Duration
	// visibleAt is when the results were last all visible, and lastCycle the time from the occasion before.
	visibleAt, lastCycle time.Duration
}

func (p *resultPacer) isFull() bool {
	return p.chargedBytes >= pacedBytes*int(min(max(p.lastCycle/pacedCycle, 1), maxPacedFactor))
}

// chargeResult counts a result of byteCount bytes that ends at step, unless it is counted already.
func (p *resultPacer) chargeResult(step uint64, byteCount int) {
	if step > p.chargedStep {
		p.chargedStep = step
		p.chargedBytes += byteCount
	}
}

// cancelProposals forgets the results above publishedStep, which will never become visible.
func (p *resultPacer) cancelProposals(publishedStep uint64) {
	if p.chargedStep > publishedStep {
		p.chargedStep = publishedStep
		p.chargedBytes = 0
	}
}

// observeVisible reports whether the results up to step end a wait.
func (p *resultPacer) observeVisible(step uint64, now time.Duration) (wasFull bool) {
	if step < p.chargedStep {
		return false
	}
	wasFull = p.isFull()
	if wasFull {
		p.resumeAt = now + min((now-p.acceptedAt)/2, maxPacingDelay)
	}
	p.chargedBytes = 0
	p.lastCycle = now - p.visibleAt
	p.visibleAt = now
	return wasFull
}
