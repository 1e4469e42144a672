package cluster

import "time"

// AgeClock measures elapsed time from committed wall times, so that all nodes agree on it. It ignores backward
// jumps and caps forward ones, so a wrong clock cannot make data expire at once.
type AgeClock struct {
	Age time.Duration `json:"age"`
	// LastMicros is the last wall time in Unix microseconds.
	LastMicros int64 `json:"last_micros"`
}

// Advance adds the time since the preceding call, but at most maxStep.
func (c *AgeClock) Advance(now time.Time, maxStep time.Duration) {
	elapsedMicros := min(max(now.UnixMicro()-c.LastMicros, 0), maxStep.Microseconds())
	c.Age += time.Duration(elapsedMicros) * time.Microsecond
	c.LastMicros = now.UnixMicro()
}
