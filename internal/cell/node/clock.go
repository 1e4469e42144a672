package node

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// maxClockSkew is how far a wall clock may differ from the cell's before it counts as wrong.
const maxClockSkew = 5 * time.Second

// GetCellTime returns the wall time on which the cell agrees.
func (n *Node) GetCellTime() time.Time { return n.clock.getTime() }

// cellClock derives the cell's time from the members' wall clocks. That time expires exceptions and dates alerts, so
// one wrong clock must not set it.
type cellClock struct {
	*environment
	peers *peers
	// origin is the cell's time at the zero of the local monotonic clock. It is nil until a majority has reported, and
	// keeps its value while none does.
	origin atomic.Pointer[time.Time]
	// logTime is the time of the last control entry, and logOrigin the origin that it implied when it was applied.
	logTime, logOrigin time.Time
	readings           []clockReading
}

type clockReading struct {
	node   string
	origin time.Time
}

func (c *cellClock) runTick() {
	now := c.Clock.Elapsed()
	hasNewEntry := c.pipeline != nil && !c.pipeline.GetState().Time.Equal(c.logTime)
	if hasNewEntry {
		c.logTime = c.pipeline.GetState().Time
		c.logOrigin = c.logTime.Add(-now)
	}
	local := clockReading{c.options.Name, c.Clock.Now().Round(0).Add(-now)}
	c.readings = append(c.readings[:0], local)
	for name, peer := range c.peers.listPeers() {
		c.readings = append(c.readings, clockReading{name, time.UnixMilli(peer.UnixMilli).Add(-c.peers.reports[name].receivedAt)})
	}
	if len(c.peers.members) == 0 || 2*len(c.readings) <= c.peers.countQuorumMembers() {
		return
	}
	origin, isDecided := c.selectOrigin(hasNewEntry)
	if !isDecided {
		return
	}
	c.origin.Store(&origin)
	c.metrics.clockOffset.Set(local.origin.Sub(origin).Seconds())
}

// listCandidates returns the sorted origins among which one is right if only a minority of the members' clocks is wrong.
// That is the median if every member has reported. Of three readings in a cell of five it can be any.
func (c *cellClock) listCandidates() []time.Time {
	origins := make([]time.Time, len(c.readings))
	for index, reading := range c.readings {
		origins[index] = reading.origin
	}
	slices.SortFunc(origins, time.Time.Compare)
	maxWrongCount := (c.peers.countQuorumMembers() - 1) / 2
	lastIndex := max(len(origins)/2, maxWrongCount)
	return origins[len(origins)-1-lastIndex : lastIndex+1]
}

// selectOrigin takes the candidate that continues the time agreed so far, or else the control log. It waits for that log
// to be applied. If the log is empty it takes the later of two clocks, under which an exception expires early rather
// than late.
//
// Nodes that have seen different majorities can each continue another clock. So a new entry that one of the candidates
// has dated overrides the time agreed so far.
func (c *cellClock) selectOrigin(hasNewEntry bool) (origin time.Time, isDecided bool) {
	candidates := c.listCandidates()
	findNearest := func(reference time.Time) time.Time {
		return slices.MinFunc(candidates, func(a, b time.Time) int { return cmp.Compare(a.Sub(reference).Abs(), b.Sub(reference).Abs()) })
	}
	nearestToLog := findNearest(c.logOrigin)
	switch agreed := c.origin.Load(); {
	case hasNewEntry && nearestToLog.Sub(c.logOrigin).Abs() <= maxClockSkew && c.hasAppliedControlLog():
		return nearestToLog, true
	case agreed != nil:
		return findNearest(*agreed), true
	case candidates[len(candidates)-1].Sub(candidates[0]) > maxClockSkew && !c.hasAppliedControlLog():
		return time.Time{}, false
	case c.logTime.IsZero():
		return candidates[len(candidates)/2], true
	default:
		return nearestToLog, true
	}
}

func (c *cellClock) hasAppliedControlLog() bool {
	return c.pipeline != nil && c.log.GetLeadership(replica.ControlGroup).Leader != "" &&
		c.pipeline.GetAppliedIndex() >= max(c.log.GetCommitIndex(replica.ControlGroup), 1)
}

func (c *cellClock) isKnown() bool { return c.origin.Load() != nil }

// getTime returns the local wall time, unless that is wrong. It is safe for concurrent use.
func (c *cellClock) getTime() time.Time {
	local := c.Clock.Now().Round(0)
	if origin := c.origin.Load(); origin != nil {
		if agreed := origin.Add(c.Clock.Elapsed()); local.Sub(agreed).Abs() > maxClockSkew {
			return agreed
		}
	}
	return local
}

func (c *cellClock) listWarnings() (warnings []string) {
	origin := c.origin.Load()
	if origin == nil {
		return nil
	}
	for _, reading := range c.readings {
		offset, direction := reading.origin.Sub(*origin), "ahead of"
		if offset < 0 {
			direction = "behind"
		}
		if offset.Abs() > maxClockSkew {
			warnings = append(warnings, fmt.Sprintf("the clock of node %s is %s %s the cell's", reading.node, offset.Abs().Round(time.Second), direction))
		}
	}
	return warnings
}
