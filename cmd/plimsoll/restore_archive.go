package main

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/internal/archive"
	"github.com/to-harbor/plimsoll/internal/archive/bucket"
	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
	"github.com/to-harbor/plimsoll/internal/cell/node"
)

// restorePointFlag is a time, or the result of formatRestorePoint.
type restorePointFlag struct {
	timeFlag
	lastIndexes []uint64
}

// formatRestorePoint returns TIME@INDEX,INDEX,..., which has the last index of each log.
func formatRestorePoint(restored *checkpoint.Checkpoint) string {
	var indexes []string
	for _, index := range restored.ListIndexes() {
		indexes = append(indexes, strconv.FormatUint(index, 10))
	}
	return archive.FormatTime(restored.CreatedAt) + "@" + strings.Join(indexes, ",")
}

func (f *restorePointFlag) Set(text string) error {
	timeText, indexesText, hasIndexes := strings.Cut(text, "@")
	if f.lastIndexes = nil; hasIndexes {
		for field := range strings.SplitSeq(indexesText, ",") {
			index, err := strconv.ParseUint(field, 10, 64)
			if err != nil {
				return errors.New("expected log indexes after the @, as the restore of the first node has printed them")
			}
			f.lastIndexes = append(f.lastIndexes, index)
		}
	}
	return f.timeFlag.Set(timeText)
}

// archiveRestoreFlags holds the flags of restore that select a state in an archive.
type archiveRestoreFlags struct {
	url, timeline string
	until         restorePointFlag
}

func (f *archiveRestoreFlags) register(command *cobra.Command) {
	command.Flags().StringVar(&f.url, "from", "", "restore from the archive at this `URL`, the value of archive.url, instead of a file")
	command.Flags().StringVar(&f.timeline, "timeline", "", "with --from: the `CELL[/FLEET[/TIMELINE]]` to restore, if the archive has several")
	command.Flags().Var(&f.until, "until", "with --from: leave out what was archived after this `time`, or restore the state that another node has printed")
}

func (f *archiveRestoreFlags) checkArguments(_ *cobra.Command, arguments []string) error {
	switch {
	case len(arguments) > 1 || (len(arguments) == 1) == (f.url != ""):
		return errors.New("pass either one FILE, which 'plimsoll backup' has written, or --from URL")
	case f.url == "" && (f.timeline != "" || !f.until.IsZero()):
		return errors.New("--timeline and --until need --from")
	default:
		return nil
	}
}

// restore takes the value of --replace as replacedCell.
func (f *archiveRestoreFlags) restore(command *cobra.Command, dataDirectory, replacedCell string, mode node.RestoreMode) error {
	if cell, _, _ := strings.Cut(f.timeline, "/"); cell != "" && replacedCell != "" && cell != replacedCell {
		return fmt.Errorf("--replace is %q, but --timeline is of cell %q", replacedCell, cell)
	}
	store, err := bucket.Open(command.Context(), f.url)
	if err != nil {
		return fmt.Errorf("--from: %w", err)
	}
	defer store.Close()
	source := node.ArchiveSource{Store: store, Until: f.until.getOr(archive.EndOfTime), LastIndexes: f.until.lastIndexes, Warn: func(err error) { command.PrintErrln("Warning:", err) }}
	if source.Timelines, err = archive.SelectLineage(command.Context(), store, cmp.Or(f.timeline, replacedCell)); err != nil {
		return err
	}
	restored, err := node.RestoreFromArchive(command.Context(), vfs.Default, dataDirectory, source, mode)
	if err != nil {
		return addGapHint(err)
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "Restored every action that was acknowledged before %s, from timeline %s.\n"+
		"If the old cell may still be running, restore the other nodes with --until %s. Start the node with --shards %d.\n",
		archive.FormatTime(restored.CompleteUntil), restored.Timeline, formatRestorePoint(restored.Checkpoint), len(restored.Checkpoint.Positions.Groups)-1)
	return err
}

// addGapHint names the --until that avoids err, which is from node.RestoreFromArchive and can be nil.
func addGapHint(err error) error {
	if gap, isGap := errors.AsType[*archive.GapError](err); isGap && !gap.CompleteUntil.IsZero() {
		return fmt.Errorf("%w; put the object back, or accept the loss of what follows it with --until %s", err, archive.FormatTime(gap.CompleteUntil))
	}
	return err
}
