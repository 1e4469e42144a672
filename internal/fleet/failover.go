package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/config"
)

// A failover restores a lost cell from the archive as a temporary instance of one node, and drains that instance. Each step
// is one of a restore or of a drain, and the temporary instance archives like any other. So an interrupted failover leaves
// a lost cell with a newer timeline, and the next failover starts from that (journal/failover.md).

const (
	failoverRetryInterval = 200 * time.Millisecond
	// failoverWarningDelay is how long a step fails before the operator is told, and the time between two such warnings.
	failoverWarningDelay = 10 * time.Second
	listingTimeout       = 30 * time.Second
	lossProbeCount       = 3
	lossProbeInterval    = 500 * time.Millisecond
	closureComment       = "the cell was lost, and is being removed by a failover"
)

// ErrRemoved reports that a cell needs no failover.
var ErrRemoved = errors.New("the cell is removed")

// ErrOvertaken reports that the temporary instance lacks what a later instance has archived.
var ErrOvertaken = errors.New("another failover or restore has started timeline")

// LostCell is what the surviving cells know of a cell that needs a failover.
type LostCell struct {
	Name string
	// SurvivorName is the cell that has answered. It takes over the directory, if the lost cell has that.
	SurvivorName string
	CellMap      api.CellMap
	// ArchiveURL is archive.url of the fleet, or "". FleetID selects the timelines of this fleet in it.
	ArchiveURL, FleetID string
}

// DescribeLostCell asks the cell of survivor about the cell name, and changes nothing. It fails if that cell still serves.
func DescribeLostCell(ctx context.Context, survivor *client.Client, name string) (lost LostCell, err error) {
	var report Report
	if err := survivor.Call(ctx, http.MethodGet, "/v1/directory", nil, &report); err != nil {
		return lost, fmt.Errorf("ask a surviving cell for the cell map: %w", err)
	}
	lost = LostCell{Name: name, SurvivorName: report.Cell, CellMap: report.CellMap}
	switch {
	case findCellIndex(&lost.CellMap, name) < 0:
		return lost, fmt.Errorf("the cell map has no cell %.100q", name)
	case isRemovedIn(&lost.CellMap, name):
		return lost, ErrRemoved
	case report.Cell == name:
		return lost, fmt.Errorf("--server is cell %s itself: name a surviving cell, or if this one works, run 'plimsoll cells drain'", name)
	case report.Authority.Key == "" || findCellIndex(&lost.CellMap, report.Cell) < 0:
		return lost, errors.New("a failover needs a fleet whose nodes are all upgraded, and whose directory exists")
	}
	lost.FleetID = report.Authority.IssueToken(name, 0).FleetID
	if err := checkCellIsLost(ctx, survivor, name); err != nil {
		return lost, err
	}
	if state := lost.CellMap.Cells[findCellIndex(&lost.CellMap, report.Cell)].State; state != api.CellActive {
		return lost, fmt.Errorf("--server is cell %s, which is %s: name an active cell", report.Cell, state)
	}
	var settings struct {
		Archive config.Archive `json:"archive"`
	}
	err = survivor.Call(ctx, http.MethodGet, "/v1/config", nil, &settings)
	lost.ArchiveURL = settings.Archive.URL
	return lost, err
}

// checkCellIsLost asks several times, so that an election or one slow reply does not pass for a loss.
func checkCellIsLost(ctx context.Context, survivor *client.Client, name string) error {
	for probeCount := 1; ; probeCount++ {
		status, err := survivor.FleetStatus(ctx)
		if slices.ContainsFunc(status.Cells, func(cell api.CellStatus) bool { return cell.Cell == name && cell.State == api.StateCurrent }) {
			return fmt.Errorf("cell %s is current, so it is not lost, or another failover of it is running; 'plimsoll cells drain' removes a cell that works", name)
		}
		if probeCount == lossProbeCount || ctx.Err() != nil {
			return err
		}
		time.Sleep(lossProbeInterval)
	}
}

// UsesTLS reports whether the cell's servers do.
func (l LostCell) UsesTLS() bool {
	return slices.ContainsFunc(listServers(&l.CellMap, l.Name), func(server string) bool { return strings.HasPrefix(strings.ToLower(server), "https://") })
}

// NewOwnership returns that of a temporary instance. It finds the directory at the present servers, whichever the archive lists.
func (l LostCell) NewOwnership() *Ownership {
	directoryIndex := findCellIndex(&l.CellMap, l.CellMap.Directory)
	others := slices.Delete(slices.Clone(l.CellMap.Cells), directoryIndex, directoryIndex+1)
	return NewOwnership(l.Name, api.CellMap{Cells: slices.Insert(others, 0, l.CellMap.Cells[directoryIndex])})
}

// Failover moves the clusters of a lost cell off its temporary instance.
type Failover struct {
	LostCell
	// Survivor calls a surviving cell, and Temporary the temporary instance, which is at TemporaryURL.
	Survivor, Temporary *client.Client
	TemporaryURL        string
	// CheckArchive returns ErrOvertaken if the temporary instance must not be listed.
	CheckArchive func(context.Context) error
	// EndLostPages ends the pages without a cluster that the lost cell has sent after its last upload.
	EndLostPages func(context.Context) error
	// FlushArchive returns once the archive has all that the temporary instance has committed.
	FlushArchive func(context.Context) error
	// AllowAcknowledgements is called once no earlier failover can replace the temporary instance, which refuses actions until then.
	AllowAcknowledgements func()
	// StepTimeout ends the attempts of one step.
	StepTimeout time.Duration
	ReportMove  func(api.PlannedMove)
	// Report gets a sentence for each other change of the fleet, and Warn the error of a step that is being repeated.
	Report func(string)
	Warn   func(error)
}

// Run returns once the cell is removed.
func (f *Failover) Run(ctx context.Context) error {
	for _, step := range []struct {
		description string
		run         func(context.Context) error
	}{
		{"move the directory to cell " + f.SurvivorName, f.moveDirectory},
		{"list the temporary instance at " + f.TemporaryURL, f.listTemporaryInstance},
		{"wait for the temporary instance to join the fleet", f.checkJoined},
		{"archive the temporary instance", f.claimCell},
		{"move the clusters", f.moveClusters},
		{"end the pages of the cell", f.endPages},
		{"remove the cell", f.removeCell},
	} {
		if err := f.repeatStep(ctx, step.description, step.run); err != nil {
			return err
		}
	}
	return nil
}

// repeatStep also repeats a conflict, which the operator can resolve while the temporary instance checks the clusters.
func (f *Failover) repeatStep(ctx context.Context, description string, run func(context.Context) error) error {
	for startTime, warnedAt := time.Now(), time.Now(); ; {
		err := run(ctx)
		if err == nil || ctx.Err() != nil {
			return context.Cause(ctx)
		}
		err = fmt.Errorf("%s: %w", description, err)
		code := client.GetStatusCode(err)
		if code == http.StatusUnauthorized || code == http.StatusForbidden || errors.Is(err, ErrOvertaken) || time.Since(startTime) > f.StepTimeout {
			return err
		}
		if time.Since(warnedAt) > failoverWarningDelay {
			warnedAt = time.Now()
			f.Warn(err)
		}
		select {
		case <-ctx.Done():
		case <-time.After(failoverRetryInterval):
		}
	}
}

func (f *Failover) moveDirectory(ctx context.Context) error {
	if f.CellMap.Directory != f.Name && !slices.Contains(f.CellMap.FormerDirectories, f.Name) {
		return nil
	}
	// A repetition reaches a cell that has yet to join, and was down before.
	if err := f.Survivor.ChangeCell(ctx, f.SurvivorName, api.CellChange{ReplacesDirectory: f.Name}); err != nil {
		return err
	}
	directory, err := f.Survivor.FindDirectory(ctx)
	if err == nil {
		f.Report(fmt.Sprintf("Cell %s keeps the directory now. List it first in the cell map file of every node.", directory))
	}
	return err
}

// listTemporaryInstance reads the revision of the cell map before the archive, and claimCell writes the archive before it takes a
// revision. So a failover that lacks the timeline of an instance which acknowledges actions cannot list its own.
func (f *Failover) listTemporaryInstance(ctx context.Context) error {
	// No cell map has this revision, so the directory only names its own. The survivor's copy can lag during a rebuild.
	err := f.writeServers(ctx, math.MaxInt64)
	refusal, isRefusal := errors.AsType[*client.StatusError](err)
	if !isRefusal || refusal.Reply.Revision == 0 {
		return cmp.Or(f.CheckArchive(ctx), err)
	}
	if err := f.CheckArchive(ctx); err != nil {
		return err
	}
	return f.writeServers(ctx, refusal.Reply.Revision)
}

// writeServers lists the temporary instance in the cell map of expectedRevision.
func (f *Failover) writeServers(ctx context.Context, expectedRevision uint64) error {
	ctx, cancel := context.WithTimeout(ctx, listingTimeout)
	defer cancel()
	path := fmt.Sprintf("/v1/cells/%s?revision=%d", f.Name, expectedRevision)
	return f.Survivor.Call(ctx, http.MethodPut, path, api.CellChange{Servers: []string{f.TemporaryURL}}, nil)
}

func (f *Failover) checkJoined(ctx context.Context) error {
	if err := f.Temporary.Call(ctx, http.MethodGet, "/v1/directory/load", nil, nil); err != nil {
		return cmp.Or(f.CheckArchive(ctx), err)
	}
	return nil
}

// claimCell lets the temporary instance acknowledge actions, if it is still listed once the archive has its timeline.
func (f *Failover) claimCell(ctx context.Context) error {
	if err := f.FlushArchive(ctx); err != nil {
		return cmp.Or(f.CheckArchive(ctx), err)
	}
	cellMap, err := f.Survivor.CellMap(ctx)
	if err != nil {
		return err
	}
	if servers := listServers(&cellMap, f.Name); !slices.Equal(servers, []string{f.TemporaryURL}) {
		return cmp.Or(f.CheckArchive(ctx), fmt.Errorf("the cell map lists cell %s at %s: another failover may be running", f.Name, servers))
	}
	if err := f.writeServers(ctx, cellMap.Revision); err != nil {
		return err
	}
	f.AllowAcknowledgements()
	f.Report(fmt.Sprintf("A temporary instance of cell %s checks its clusters at %s.", f.Name, f.TemporaryURL))
	return nil
}

func (f *Failover) moveClusters(ctx context.Context) error {
	cellMap, err := f.Survivor.CellMap(ctx)
	if err != nil {
		return err
	}
	for _, pattern := range slices.Sorted(maps.Keys(cellMap.Pins)) {
		if cellMap.Pins[pattern] != f.Name {
			continue
		}
		if err := f.Survivor.SetPin(ctx, api.Pin{Pattern: pattern}); err != nil {
			return err
		}
		f.Report(fmt.Sprintf("%s is no longer pinned to cell %s.", pattern, f.Name))
	}
	return f.runMoves(ctx, func(ctx context.Context, report func(api.PlannedMove)) error {
		if err := closeCell(ctx, f.Survivor, f.Name, report); err != nil {
			return err
		}
		return emptyCell(ctx, f.Survivor, f.Name, report)
	})
}

// runMoves cancels run once no move has ended for StepTimeout, because a client repeats a move that gets 503 without a limit.
func (f *Failover) runMoves(ctx context.Context, run func(ctx context.Context, report func(api.PlannedMove)) error) error {
	movesContext, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(f.StepTimeout, cancel)
	defer timer.Stop()
	err := run(movesContext, func(move api.PlannedMove) {
		timer.Reset(f.StepTimeout)
		f.ReportMove(move)
	})
	if err != nil && movesContext.Err() != nil && ctx.Err() == nil {
		return fmt.Errorf("no move has ended within %s: %w", f.StepTimeout, err)
	}
	return err
}

// endPages follows the moves, which have taken the incidents of the clusters along.
func (f *Failover) endPages(ctx context.Context) error {
	if err := f.closeCellIncidents(ctx); err != nil {
		return err
	}
	return f.EndLostPages(ctx)
}

// closeCellIncidents closes those that no other cell can resolve.
func (f *Failover) closeCellIncidents(ctx context.Context) error {
	incidents, err := f.Temporary.Incidents(ctx, "", false)
	for _, open := range incidents {
		if open.Cluster != "" {
			continue
		}
		if _, err := f.Temporary.CloseIncident(ctx, open.ID, closureComment); err != nil {
			return err
		}
		f.Report(fmt.Sprintf("Incident %s is closed.", open.ID))
	}
	return err
}

// removeCell archives first, because a later failover must continue the feed of which the directory has copied a part.
func (f *Failover) removeCell(ctx context.Context) error {
	// The reply to an earlier attempt may have been lost, and a removed cell archives nothing that is needed.
	if cellMap, err := f.Survivor.CellMap(ctx); err != nil || isRemovedIn(&cellMap, f.Name) {
		return err
	}
	if err := errors.Join(f.closeCellIncidents(ctx), f.FlushArchive(ctx)); err != nil {
		return err
	}
	return f.runMoves(ctx, func(ctx context.Context, report func(api.PlannedMove)) error {
		return DrainCell(ctx, f.Survivor, f.Name, report)
	})
}
