package platform

import "time"

// Pacer merges triggers into few runs of a function. Its methods must be called on the loop.
type Pacer struct {
	Platform Platform
	// Delay is the least time from the first trigger to the run.
	Delay time.Duration
	// Period, if set, defers a run that follows another closely to a multiple of Period on the clock GetPhaseTime. Under
	// load the nodes that share that clock then run in phase, and an idle node waits for nothing.
	Period       time.Duration
	GetPhaseTime func() time.Time
	Run          func()

	idleAt      time.Duration
	isScheduled bool
}

// Trigger schedules a run unless one is scheduled already.
func (p *Pacer) Trigger() {
	if p.isScheduled {
		return
	}
	p.isScheduled = true
	delay, clock := p.Delay, p.Platform.Clock
	if clock.Elapsed() < p.idleAt {
		now := p.GetPhaseTime()
		delay = max(delay, p.Period-now.Sub(now.Truncate(p.Period)))
	}
	p.Platform.Loop.PostAfter(delay, func() {
		p.isScheduled, p.idleAt = false, clock.Elapsed()+p.Period
		p.Run()
	})
}
