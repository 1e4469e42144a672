package export

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// Replay exports what a cluster evaluates from a time on, while it is being replayed. The versions of the header are known
// only at the end, so the other lines wait in a spool.
type Replay struct {
	epoch string
	// now is the time of the current input.
	since, now time.Time
	spool      io.ReadWriteSeeker
	body       writer
	// versions spans those that got a verdict or were lost in the window, and is zero while there is none.
	versions     api.VersionRange
	unchecked    []int64
	uncovered    []api.VersionRange
	isIncomplete bool
	otherEpochs  []string
	// fromVersion is that of NewReplayFromVersion, or 0. With it, isPaused is set outside the window.
	fromVersion int64
	isPaused    bool
}

// NewReplay returns the observer of the cluster of epoch. spool must be empty.
func NewReplay(epoch string, since time.Time, spool io.ReadWriteSeeker) *Replay {
	return &Replay{epoch: epoch, since: since, spool: spool, body: writer{output: bufio.NewWriterSize(spool, writeBufferBytes)}}
}

// NewReplayFromVersion is NewReplay for the window from the evaluation of fromVersion on. That window ends without an
// error where the cluster leaves the cell. It is empty unless the replay evaluates fromVersion.
func NewReplayFromVersion(epoch string, fromVersion int64, spool io.ReadWriteSeeker) *Replay {
	replay := NewReplay(epoch, time.Time{}, spool)
	replay.fromVersion, replay.isPaused = fromVersion, true
	return replay
}

// ObserveInput precedes an input of the time at.
func (r *Replay) ObserveInput(_ *cluster.Cluster, at time.Time) error {
	r.now = at
	return nil
}

// ApplyWork implements cluster.Options.ApplyWork.
func (r *Replay) ApplyWork(work *cluster.Work, target *ledger.Ledger) (ledger.Output, error) {
	if r.isPaused && !r.body.hasLedger && work.Cluster == r.epoch && target.Version() < r.fromVersion {
		r.isPaused = !slices.ContainsFunc(work.ListVersions(), func(version int64) bool { return version >= r.fromVersion })
	}
	if !r.isPaused && work.Cluster == r.epoch && !r.now.Before(r.since) {
		if err := r.body.writeEvaluation(work, target, math.MaxInt); err != nil {
			return ledger.Output{}, err
		}
	}
	return work.ApplyTo(target)
}

func (r *Replay) addVersions(from, to int64) {
	r.versions = api.VersionRange{From: min(cmp.Or(r.versions.From, from), from), To: max(r.versions.To, to)}
}

// ObserveOutcome takes the outcome of an input of the time at.
func (r *Replay) ObserveOutcome(outcome *cluster.Outcome, at time.Time) error {
	isInWindow := !r.isPaused && (!at.Before(r.since) || r.body.hasLedger)
	if change := outcome.Lifecycle; isInWindow && change != nil && slices.Contains([]cluster.LifecycleKind{cluster.Adopt, cluster.Drop, cluster.Delete}, change.Kind) {
		if r.isPaused = r.fromVersion > 0; r.isPaused {
			return r.body.err
		}
		return fmt.Errorf("cluster %s moved between cells or was deleted at %s; export the time before and after that separately", r.epoch, at.Format(time.RFC3339Nano))
	}
	for index := range outcome.Epochs {
		changed := &outcome.Epochs[index]
		if changed.Cluster != r.epoch {
			if isInWindow && !slices.Contains(r.otherEpochs, changed.Cluster) {
				r.otherEpochs = append(r.otherEpochs, changed.Cluster)
			}
			continue
		}
		if changed.UncoveredWindows != nil {
			r.uncovered = changed.UncoveredWindows
		}
		if isInWindow && changed.State.Failed {
			return fmt.Errorf("the evaluation of cluster %s had failed at %s, and a window cannot span that", r.epoch, at.Format(time.RFC3339Nano))
		}
		if isInWindow {
			r.addOutcome(changed)
		}
	}
	return r.body.err
}

func (r *Replay) addOutcome(changed *cluster.EpochOutcome) {
	for _, versions := range [][]int64{changed.Evaluated, changed.Unchecked} {
		if len(versions) > 0 {
			r.addVersions(versions[0], versions[len(versions)-1])
		}
	}
	r.unchecked = append(r.unchecked, changed.Unchecked...)
	for _, fault := range changed.Faults {
		r.isIncomplete = true
		r.addVersions(fault.Version, fault.Version)
	}
	for _, lost := range changed.LostWindows {
		// As in a recording, the versions before a cluster's first snapshot are left out.
		if lost.From > 1 {
			r.isIncomplete = true
			r.addVersions(lost.From, lost.To)
		}
	}
}

// Finish takes the cluster at the end of the window. The versions that still wait behind a gap make the window unchecked.
func (r *Replay) Finish(final *cluster.Cluster) error {
	restated, _ := final.NewCorrection().Split().TakeNext()
	for _, epoch := range restated.Epochs {
		if !r.isPaused && epoch.Cluster == r.epoch && epoch.State.Gap {
			r.isIncomplete = true
			r.addVersions(epoch.State.End+1, epoch.State.Highest)
		}
	}
	return cmp.Or(r.body.err, r.body.output.Flush())
}

// Write writes the export, after Finish.
func (r *Replay) Write(output io.Writer) error {
	if r.versions.From == 0 && len(r.otherEpochs) > 0 {
		return fmt.Errorf("epoch %s has no action in that time, unlike %q", r.epoch, r.otherEpochs)
	}
	if r.versions.From == 0 {
		return fmt.Errorf("cluster %s has no action in that time in this cell", r.epoch)
	}
	w := &writer{output: bufio.NewWriterSize(output, writeBufferBytes)}
	w.writeRecord(record{Export: &header{formatVersion, Window{r.epoch, r.versions.From, r.versions.To}}})
	overlapsWindow := func(uncovered api.VersionRange) bool {
		return uncovered.From <= r.versions.To && r.versions.From <= uncovered.To
	}
	if r.isIncomplete || slices.ContainsFunc(r.uncovered, overlapsWindow) {
		w.writeRecord(record{UncheckedWindow: &r.versions})
	}
	slices.Sort(r.unchecked)
	for versions := range slices.Chunk(slices.Compact(r.unchecked), writeBufferBytes) {
		w.writeRecord(record{Unchecked: versions})
	}
	if _, err := r.spool.Seek(0, io.SeekStart); err != nil {
		return err
	}
	lines := bufio.NewReaderSize(r.spool, writeBufferBytes)
	for w.err == nil {
		line, err := lines.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return err
		}
		w.writeLine(line)
	}
	return w.finish()
}
