package chain

import (
	"slices"

	"github.com/to-harbor/plimsoll/api"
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
