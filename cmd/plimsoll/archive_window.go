package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/archive"
	"github.com/to-harbor/plimsoll/internal/archive/bucket"
	"github.com/to-harbor/plimsoll/internal/cell/node"
)

// archiveLag is how long after its time an action is in a healthy archive.
const archiveLag = 5 * time.Second

var errNoArchive = errors.New("--since needs an archive, and the cell's configuration has no archive.url")

// archiveWindowFlags holds the flags that select a window of time in an archive.
type archiveWindowFlags struct {
	since, until  timeFlag
	url, timeline string
	// memberName, unless it is empty, selects that cell of the fleet that is asked for the URL.
	memberName string
}

func (f *archiveWindowFlags) register(command *cobra.Command) {
	command.Flags().Var(&f.since, "since", "read the archive from this `time` on, such as \"2027-03-01 14:30\" or 7d")
	command.Flags().Var(&f.until, "until", "with --since: the `time` at which to stop (default: the end of the archive)")
	f.registerSource(command, "with --since")
}

// registerSource adds the flags that select the archive. condition starts their usage.
func (f *archiveWindowFlags) registerSource(command *cobra.Command, condition string) {
	command.Flags().StringVar(&f.url, "archive", "", condition+": the `URL` of the archive, so that no cell is needed (default: the cell's archive.url)")
	command.Flags().StringVar(&f.timeline, "timeline", "", condition+": the `CELL[/FLEET[/TIMELINE]]` to read, if the archive has several")
}

func (f *archiveWindowFlags) isSet() bool {
	return !f.since.IsZero() || !f.until.IsZero() || f.url != "" || f.timeline != ""
}

// open returns a replay without NewObserver, whose Store the caller must close. Without --archive it asks the cell that
// owns cluster, or for "" the cell of flags.
func (f *archiveWindowFlags) open(command *cobra.Command, flags *clientFlags, cluster string) (replay node.ArchiveReplay, err error) {
	replay.Since, replay.Until = f.since.Time, f.until.getOr(archive.EndOfTime)
	replay.Warn = func(err error) { command.PrintErrln("Warning:", err) }
	if replay.Since.IsZero() {
		return replay, errors.New("--until, --archive and --timeline need --since")
	}
	if !replay.Since.Before(replay.Until) {
		return replay, fmt.Errorf("--since is %s, expected a time before --until %s", &f.since, &f.until)
	}
	if f.url == "" {
		if err := f.askCell(command.Context(), flags, cluster); err != nil {
			return replay, err
		}
	}
	if remaining := time.Until(replay.Until.Add(archiveLag)); remaining <= archiveLag {
		time.Sleep(remaining)
	}
	if replay.Store, err = bucket.Open(command.Context(), f.url); err != nil {
		return replay, fmt.Errorf("open the archive: %w", err)
	}
	if replay.Timelines, err = archive.SelectLineage(command.Context(), replay.Store, f.timeline); err != nil {
		return replay, errors.Join(err, replay.Store.Close())
	}
	return replay, nil
}

func (f *archiveWindowFlags) askCell(ctx context.Context, flags *clientFlags, cluster string) error {
	cell, err := flags.newClient()
	if err != nil {
		return err
	}
	defer cell.Close()
	settings, _, err := fetchConfig(ctx, cell)
	if err != nil {
		return fmt.Errorf("ask the cell for archive.url, which --archive can replace: %w", err)
	}
	if f.url = settings.Archive.URL; f.url == "" {
		return errNoArchive
	}
	var status api.Status
	if cluster == "" {
		status, err = cell.Status(ctx)
	} else {
		status, err = cell.ClusterStatus(ctx, cluster)
	}
	if err == nil && status.Archive != nil {
		f.timeline = cmp.Or(f.timeline, path.Dir(status.Archive.Timeline))
	}
	if f.memberName != "" {
		f.selectMember(f.memberName)
	}
	return err
}

// selectMember replaces the cell in f.timeline, and keeps its fleet. A cell that has joined a fleet has archived below two.
func (f *archiveWindowFlags) selectMember(name string) {
	_, remainder, _ := strings.Cut(f.timeline, "/")
	fleetID, _, _ := strings.Cut(remainder, "/")
	f.timeline = path.Join(name, fleetID)
}

// createUnnamedFile returns a temporary file that no exit leaves behind.
func createUnnamedFile() (*os.File, error) {
	file, err := os.CreateTemp("", "plimsoll-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
