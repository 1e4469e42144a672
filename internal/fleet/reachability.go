package fleet

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

const (
	// reachabilityInterval is the time between two calls of Mover.WatchCells.
	reachabilityInterval = 2 * time.Second
	// maxProbeGap is the longest time between two rounds of probes over which a failure counts as having lasted.
	maxProbeGap = 5 * reachabilityInterval
	// maxProbeErrorBytes keeps the summary of an incident short.
	maxProbeErrorBytes = 300
)

// failureTimers times the cells that do not answer. They are not replicated: a new leader starts them again.
type failureTimers struct {
	// failingSince has, by cell, the end of the first of its consecutive failed probes.
	failingSince map[string]time.Time
	lastProbeEnd time.Time
}

// addProbes takes the errors, by cell, of a round of probes from start to end. It returns the cells that have failed for timeout.
func (t *failureTimers) addProbes(failures map[string]error, start, end time.Time, timeout time.Duration) (timedOut []string) {
	previous := t.failingSince
	if start.Sub(t.lastProbeEnd) > maxProbeGap {
		previous = nil
	}
	t.failingSince, t.lastProbeEnd = map[string]time.Time{}, end
	for cell := range failures {
		since, wasFailing := previous[cell]
		if !wasFailing {
			since = end
		}
		if t.failingSince[cell] = since; start.Sub(since) >= timeout {
			timedOut = append(timedOut, cell)
		}
	}
	slices.Sort(timedOut)
	return timedOut
}

// listWatchedCells returns the cells for which this one pages: every other one in the directory, and elsewhere the directory.
// A cell that is being drained watches none, since it cannot be removed while it has an open incident.
func (m *Mover) listWatchedCells(s *snapshot) []api.Cell {
	own := m.ownership.cell
	return slices.DeleteFunc(slices.Clone(s.Cells), func(cell api.Cell) bool {
		if s.Directory != own {
			return cell.Name != s.Directory || s.getCellState(own) != api.CellActive
		}
		return cell.Name == own || s.Instances[cell.Name] == 0 && !s.Confirmation.IsSuccessor || cell.State == api.CellRemoved
	})
}

// WatchCells pages for each watched cell that has not answered with a quorum for incidents.unchecked_after. Such a cell may
// be destroyed, and then pages nobody.
func (m *Mover) WatchCells(ctx context.Context) error {
	s := m.getState()
	if !m.ownership.isRegistered(s) && !s.Confirmation.IsSuccessor || !m.node.GetFeatureVersion().Has(feature.UnreachableCells) {
		return nil
	}
	var mutex sync.Mutex
	failures, start := map[string]error{}, m.options.GetTime()
	m.callCells(m.listWatchedCells(s), func(cell string) error {
		// A cell that refuses the credentials is running, and the status warns of that.
		if _, err := m.fetchReport(ctx, cell, s.getDigest()); err != nil && !isAccessDenied(err) {
			mutex.Lock()
			defer mutex.Unlock()
			failures[cell] = err
		}
		return nil
	})
	settings, _ := m.node.GetRevisedConfig()
	timedOut := m.failureTimers.addProbes(failures, start, m.options.GetTime(), settings.Incidents.GetUncheckedAfter())
	recorded, number := m.options.Incidents.ListUnreachableCells()
	update := incident.ReachabilityUpdate{Number: number, Observer: m.ownership.cell}
	update.Ended = slices.DeleteFunc(slices.Clone(recorded), func(cell string) bool { return failures[cell] != nil })
	for _, cell := range timedOut {
		if text := failures[cell].Error(); !slices.Contains(recorded, cell) {
			update.Begun = append(update.Begun, incident.UnreachableCell{Name: cell, Error: strings.ToValidUTF8(text[:min(len(text), maxProbeErrorBytes)], "")})
		}
	}
	if len(update.Begun)+len(update.Ended) == 0 {
		return nil
	}
	return incident.ProposeReachabilityUpdate(ctx, m.node, &update)
}
