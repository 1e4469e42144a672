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

// IsReordered reports whether now is only a little before the last time, as in entries from several nodes. After an
// Advance to it, that interval would count twice.
func (c *AgeClock) IsReordered(now time.Time) bool {
	const maxLag = 10 * time.Second
	lag := time.UnixMicro(c.LastMicros).Sub(now)
	return 0 < lag && lag <= maxLag
}
