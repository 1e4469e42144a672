package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/cell/archiveindex"
	"github.com/to-harbor/plimsoll/internal/engine/offline/intervals"
)

// archivedHistory is the part of an answer that comes from archives.
type archivedHistory struct {
	summaries []*intervals.Summary
	// unreadCells has a gap for each removed cell that is neither in the cells' answer nor in summaries.
	unreadCells []api.HistoryGap
}

func isRemovedCellGap(gap api.HistoryGap) bool { return gap.Reason == api.GapRemovedCell }

// replaceRemovedCellGaps returns gaps without those of the removed cells whose archive was read.
func (h *archivedHistory) replaceRemovedCellGaps(gaps []api.HistoryGap) []api.HistoryGap {
	return append(slices.DeleteFunc(gaps, isRemovedCellGap), h.unreadCells...)
}

// summarizeCellsOrArchives calls askCells, which returns the end and the gaps of the cells' answer, and reads the archives of
// the removed cells that this answer lacks. If the flags name an archive, or the history of a cell has expired, it reads the
// archive of every cell instead.
func (f *archiveWindowFlags) summarizeCellsOrArchives(
	command *cobra.Command, flags *clientFlags, query intervals.Query, askCells func(*client.Client) (time.Time, []api.HistoryGap, error),
) (archived archivedHistory, err error) {
	if err := action.ValidateClusterName(query.Cluster); query.Cluster != "" && err != nil {
		return archived, fmt.Errorf("--cluster: %w", err)
	}
	if !query.Until.IsZero() && !query.Since.Before(query.Until) {
		return archived, fmt.Errorf("--since is %s, expected a time before --until %s", &f.since, &f.until)
	}
	// addRemovedCell does not fail, because a reader may lack the role or the credentials for the archive.
	addRemovedCell := func(name string) {
		summary, err := f.summarizeArchive(command, flags, query, &api.Cell{Name: name, State: api.CellRemoved})
		if err == nil {
			archived.summaries = append(archived.summaries, summary)
			return
		}
		archived.unreadCells = append(archived.unreadCells, api.HistoryGap{Cell: name, Reason: api.GapRemovedCell})
		if !errors.Is(err, errNoArchive) {
			command.PrintErrln(display.Escape(fmt.Sprintf("Warning: cannot read the archive of the removed cell %s: %v", name, err)))
		}
	}
	var cellMap api.CellMap
	err = f.queryCellOrArchive(flags, func(cell *client.Client) error {
		until, gaps, err := askCells(cell)
		if err != nil {
			var mapErr error
			cellMap, mapErr = cell.CellMap(command.Context())
			return cmp.Or(mapErr, err)
		}
		query.Until = until
		for _, gap := range gaps {
			if isRemovedCellGap(gap) {
				addRemovedCell(gap.Cell)
			}
		}
		return nil
	}, func() error {
		if now := time.Now(); query.Until.IsZero() || query.Until.After(now) {
			query.Until = now
		}
		if len(cellMap.Cells) < 2 {
			summary, err := f.summarizeArchive(command, flags, query, nil)
			archived.summaries = append(archived.summaries, summary)
			return err
		}
		for _, member := range cellMap.Cells {
			if member.State == api.CellRemoved {
				addRemovedCell(member.Name)
				continue
			}
			summary, err := f.summarizeArchive(command, flags, query, &member)
			if err != nil {
				return fmt.Errorf("cell %s: %w", member.Name, err)
			}
			archived.summaries = append(archived.summaries, summary)
		}
		return nil
	})
	return archived, err
}

// summarizeArchive reads the archive of member, which is a cell of a fleet, or for nil the archive that f selects.
func (f *archiveWindowFlags) summarizeArchive(command *cobra.Command, flags *clientFlags, query intervals.Query, member *api.Cell) (*intervals.Summary, error) {
	window := *f
	if member != nil {
		window = archiveWindowFlags{since: f.since, memberName: member.Name}
	}
	// With an end, open waits for the last uploads, of which a removed cell has none.
	isRemoved := member != nil && member.State == api.CellRemoved
	if !isRemoved {
		window.until.Time = query.Until
	}
	replay, err := window.open(command, flags, "")
	if err != nil {
		return nil, err
	}
	var summary *intervals.Summary
	if reader := archiveindex.NewReader(replay); member == nil {
		summary, err = reader.Summarize(command.Context(), query)
	} else {
		summary, err = reader.SummarizeMember(command.Context(), query, isRemoved)
	}
	return summary, errors.Join(err, replay.Store.Close())
}

func newUnknownClusterError(name string, since, until time.Time) error {
	return fmt.Errorf("--cluster: there was no ledger of cluster %s from %s until %s", name, intervals.FormatTime(since), intervals.FormatTime(until))
}

func warnOfOldestTime(command *cobra.Command, oldestTime, since time.Time) {
	if oldestTime.After(since) {
		command.PrintErrln("Warning: the oldest retained time is " + intervals.FormatTime(oldestTime) + ". Nothing was recorded before it.")
	}
}
