package cluster

import (
	"cmp"
	"time"
)

// maxHeartbeatDelay, in milliseconds, is twice the timeout with which a source sends a heartbeat.
const maxHeartbeatDelay = 2000

// After minSilence without input, the cluster reads source-silent. Heartbeats that the network has held back arrive
// within maxBurstDuration, which is half of a source's interval. Both are in milliseconds.
const (
	minSilence       = 5000
	maxBurstDuration = 500
)

// heartbeatFilter rejects the heartbeats of one epoch that do not show a source which has caught up. Its times are in
// milliseconds, like Batch.HeartbeatTime.
type heartbeatFilter struct {
	// SampledEnd was the end of the chain at SampledAt, and MinVersion at least maxHeartbeatDelay before that.
	MinVersion  int64 `json:"min_version,omitempty"`
	SampledEnd  int64 `json:"sampled_end,omitempty"`
	SampledAt   int64 `json:"sampled_at,omitempty"`
	LastInputAt int64 `json:"last_input_at,omitempty"`
	// Offset is the usual difference between the arrival of a heartbeat and its own time, if HasOffset is set.
	Offset    int64 `json:"offset,omitempty"`
	HasOffset bool  `json:"has_offset,omitempty"`
	// All heartbeats since DelayedSince, unless that is 0, have had about the larger DelayedOffset.
	DelayedOffset int64 `json:"delayed_offset,omitempty"`
	DelayedSince  int64 `json:"delayed_since,omitempty"`
	// SilenceEnd, unless it is 0, is when the first input after the last silence arrived, and SilentVersion the highest
	// version that the source had named before it.
	SilenceEnd    int64 `json:"silence_end,omitempty"`
	SilentVersion int64 `json:"silent_version,omitempty"`
}

// recordInput must precede sampleEnd. receivedAt is 0 for an input without a heartbeat.
func (f *heartbeatFilter) recordInput(now, receivedAt, highestVersion int64) {
	if f.LastInputAt != 0 && now-f.LastInputAt >= minSilence {
		f.SilenceEnd, f.SilentVersion = cmp.Or(receivedAt, now), highestVersion
	}
}

// mayBeDelayed reports whether a heartbeat without a time can be a copy from before the source fell silent. A source
// that is running sends another, which counts. The cluster's clock cannot time that: it stops while the cell's time is
// behind an earlier value.
func (f *heartbeatFilter) mayBeDelayed(version, receivedAt int64) bool {
	return f.SilenceEnd != 0 && isWithin(receivedAt, f.SilenceEnd, maxBurstDuration) && version <= f.SilentVersion
}

// sampleEnd takes the end of the chain before each input of the epoch.
func (f *heartbeatFilter) sampleEnd(now, chainEnd int64) {
	if !isWithin(now, f.LastInputAt, maxHeartbeatDelay) {
		f.SampledEnd, f.SampledAt = chainEnd, f.LastInputAt
	}
	if !isWithin(now, f.SampledAt, maxHeartbeatDelay) {
		f.MinVersion, f.SampledEnd, f.SampledAt = f.SampledEnd, chainEnd, now
	}
	f.LastInputAt = now
}

// acceptGroup reports whether any heartbeat of group counts. All do if receivedAt is 0, as in finite input.
func (f *heartbeatFilter) acceptGroup(group *Group, receivedAt int64) (isAccepted bool) {
	if receivedAt == 0 {
		return true
	}
	for _, arrival := range group.arrivals {
		if added := arrival.GetAction(); added.IsHeartbeat() && added.Version >= f.MinVersion {
			isTimely := !f.mayBeDelayed(added.Version, receivedAt)
			if added.Time != 0 {
				isTimely = f.acceptOffset(receivedAt-added.Time/int64(time.Millisecond), receivedAt)
			}
			isAccepted = isAccepted || isTimely
		}
	}
	return isAccepted
}

// acceptOffset reports whether a heartbeat took at most maxHeartbeatDelay longer than usual. Delayed heartbeats arrive
// in a burst, so a larger offset that stays constant for maxHeartbeatDelay is a step or the drift of a clock.
func (f *heartbeatFilter) acceptOffset(offset, receivedAt int64) bool {
	switch {
	case !f.HasOffset:
		f.Offset, f.HasOffset = offset, true
	case offset <= f.Offset+maxHeartbeatDelay:
		f.Offset = min(f.Offset, offset)
	case f.DelayedSince == 0 || !isWithin(offset, f.DelayedOffset, maxHeartbeatDelay/2):
		f.DelayedOffset, f.DelayedSince = offset, receivedAt
		return false
	case isWithin(receivedAt, f.DelayedSince, maxHeartbeatDelay):
		return false
	default:
		f.Offset = offset
	}
	f.DelayedOffset, f.DelayedSince = 0, 0
	return true
}

func isWithin(a, b, distance int64) bool { return max(a-b, b-a) < distance }

// GetLastInputTime returns the cluster's clock at the last input of the ledger's epoch, or the zero time.
func (c *Cluster) GetLastInputTime() time.Time {
	if e := c.findEpoch(c.LedgerEpoch); e != nil && e.Heartbeats.LastInputAt != 0 {
		return time.UnixMilli(e.Heartbeats.LastInputAt).UTC()
	}
	return time.Time{}
}
