package platform

import "time"

// Pacer batches work on the loop. The first trigger after an idle period runs the function at once, and later
// ones are merged into one run per interval. Its methods must be called on the loop.
type Pacer struct {
	platform    Platform
	interval    time.Duration
	run         func() (didWork bool)
	nextRunAt   time.Duration
	isScheduled bool
}

// NewPacer returns a pacer of run. A run that did no work does not delay the next one.
func NewPacer(platform Platform, interval time.Duration, run func() (didWork bool)) *Pacer {
	return &Pacer{platform: platform, interval: interval, run: run}
}

// Trigger schedules a run unless one is scheduled already.
func (p *Pacer) Trigger() {
	if p.isScheduled {
		return
	}
	p.isScheduled = true
	if delay := p.nextRunAt - p.platform.Clock.Elapsed(); delay > 0 {
		p.platform.Loop.PostAfter(delay, p.runScheduled)
	} else {
		p.platform.Loop.Post(p.runScheduled)
	}
}

func (p *Pacer) runScheduled() {
	p.isScheduled = false
	if p.run() {
		p.nextRunAt = p.platform.Clock.Elapsed() + p.interval
	}
}
