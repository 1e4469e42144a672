package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/archiveindex"
	"github.com/to-harbor/plimsoll/internal/engine/offline/intervals"
)

// summarizeCellsOrArchives calls askCells. If the flags name an archive, or the history of a cell has expired, it passes
// useArchives the summary of each cell's archive instead.
func (f *archiveWindowFlags) summarizeCellsOrArchives(
	command *cobra.Command, flags *clientFlags, query intervals.Query, askCells func(*client.Client) error, useArchives func([]*intervals.Summary),
) error {
	if err := action.ValidateClusterName(query.Cluster); query.Cluster != "" && err != nil {
		return fmt.Errorf("--cluster: %w", err)
	}
	if !query.Until.IsZero() && !query.Since.Before(query.Until) {
		return fmt.Errorf("--since is %s, expected a time before --until %s", &f.since, &f.until)
	}
	// windows has one element for each cell whose archive is to be read.
	windows := []archiveWindowFlags{*f}
	return f.queryCellOrArchive(flags, func(cell *client.Client) error {
		err := askCells(cell)
		if err == nil {
			return nil
		}
		cellMap, mapErr := cell.CellMap(command.Context())
		if mapErr != nil {
			return mapErr
		}
		if len(cellMap.Cells) > 1 {
			windows = nil
			for _, listed := range cellMap.Cells {
				windows = append(windows, archiveWindowFlags{since: f.since, timeline: listed.Name})
			}
		}
		return err
	}, func() error {
		if now := time.Now(); query.Until.IsZero() || query.Until.After(now) {
			query.Until = now
		}
		var summaries []*intervals.Summary
		for _, window := range windows {
			window.until.Time = query.Until
			replay, err := window.open(command, flags, "")
			if err != nil {
				return err
			}
			summary, err := archiveindex.NewReader(replay).Summarize(command.Context(), query)
			if err := errors.Join(err, replay.Store.Close()); err != nil {
				return err
			}
			summaries = append(summaries, summary)
		}
		useArchives(summaries)
		return nil
	})
}

func newUnknownClusterError(name string, since, until time.Time) error {
	return fmt.Errorf("--cluster: there was no ledger of cluster %s from %s until %s", name, intervals.FormatTime(since), intervals.FormatTime(until))
}

func warnOfOldestTime(command *cobra.Command, oldestTime, since time.Time) {
	if oldestTime.After(since) {
		command.PrintErrln("Warning: the oldest retained time is " + intervals.FormatTime(oldestTime) + ". Nothing was recorded before it.")
	}
}
