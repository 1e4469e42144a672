package chain

import "github.com/to-harbor/plimsoll/api"

// Progress is what the outputs of a chain have decided.
type Progress struct {
	// End is as in State. The versions up to Decided are passed, or in a lost window.
	End, Decided int64
}

// GetProgress must be called between two steps.
func (c *Chain) GetProgress() Progress {
	progress := Progress{End: c.state.End, Decided: c.state.Passed}
	if windows := c.state.LostWindows; len(windows) > 0 {
		progress.Decided = max(progress.Decided, windows[len(windows)-1].To)
	}
	return progress
}

// BuildReplacement returns the state of a chain without stored keys that follows c after a panic. The versions that c
// has received beyond reported are lost. The new chain evaluates none of them, and takes any snapshot above them.
func (c *Chain) BuildReplacement(reported Progress) (state State, lostWindows []api.VersionRange) {
	decided := max(reported.End, reported.Decided)
	highest := max(decided, c.state.HighestAction, c.state.HighestRetracted)
	if highest > decided {
		lostWindows = []api.VersionRange{{From: decided + 1, To: highest}}
	}
	return State{
		End: reported.End, Passed: highest, HighestAction: highest, HighestHeartbeat: c.state.HighestHeartbeat,
		GapLostUpTo: highest, Horizon: highest, TimeoutCount: c.state.TimeoutCount, HighestFault: c.state.HighestFault,
	}, lostWindows
}
