package chain

import (
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/kv"
)

// maxAnnouncedCount bounds State.Announced. It exceeds the heartbeats of two default gap timeouts.
const maxAnnouncedCount = 4096

// addAnnouncement records the version of a heartbeat. A full list keeps its lowest versions and the highest.
func (c *Chain) addAnnouncement(version int64) {
	state := &c.state
	index, isKnown := slices.BinarySearch(state.Announced, version)
	if isKnown || version <= state.Passed {
		return
	}
	state.Announced = slices.Insert(state.Announced, index, version)
	if len(state.Announced) > maxAnnouncedCount {
		state.Announced = slices.Delete(state.Announced, maxAnnouncedCount-1, maxAnnouncedCount)
	}
}

// checkAnnouncements reports a fault for each announced version that this step has passed without an action, outside a
// lost window.
func (c *Chain) checkAnnouncements() {
	state := &c.state
	for len(state.Announced) > 0 && state.Announced[0] <= state.Passed {
		version := state.Announced[0]
		state.Announced = state.Announced[1:]
		if _, hasAction := slices.BinarySearch(c.passed.Versions, version); !hasAction && !c.isInLostWindow(version) && !c.isRetracted(version) {
			c.addFault(version, api.FaultSkippedVersion)
		}
	}
}

// AddLateHeartbeats makes the next admission check the heartbeats of arrivals whose versions the chain has passed.
func (c *Chain) AddLateHeartbeats(arrivals []Arrival) {
	state := &c.state
	for _, arrival := range arrivals {
		// The history no longer knows the versions up to Horizon, and End has an action.
		if version := arrival.version; version > state.Horizon && version <= state.Passed && version != state.End && arrival.action.IsHeartbeat() {
			c.lateHeartbeats = append(c.lateHeartbeats, version)
		}
	}
}

// checkLateHeartbeats reports the faults that checkAnnouncements would have, had the heartbeats arrived in time.
func (c *Chain) checkLateHeartbeats() error {
	for _, version := range c.lateHeartbeats {
		_, hasAction, err := c.findDigest(version)
		if kv.IsLost(err) { // This is the case of a version up to Horizon.
			continue
		}
		if err != nil {
			return err
		}
		if !hasAction && !c.isInLostWindow(version) {
			c.addFault(version, api.FaultSkippedVersion)
			c.output.HasLateArrival = true
		}
	}
	c.lateHeartbeats = nil
	return nil
}
