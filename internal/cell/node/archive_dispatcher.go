package node

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/archive"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// replayRoundBytes is the input that the clusters of a replay evaluate in parallel, while the next is being read.
const replayRoundBytes = 16 << 20

// checkpointReplay is the dispatcher of a replay. One round of evaluation runs while it collects the input of the next.
type checkpointReplay struct {
	newObserver func(name string) ClusterObserver
	until       time.Time
	blocks      *cluster.BlockStore
	// options lacks Blocks and ApplyWork. workerCount bounds the clusters that evaluate in parallel, and 0 selects all cores.
	options     cluster.Options
	workerCount int
	// absentIndex is the covered index of a cluster that has no file.
	absentIndex uint64
	// logs and clocks are indexed by group, and hasEnded says that a group has passed until.
	logs     []pipeline.LogState
	clocks   []entryClock
	hasEnded []bool
	// clusters has nil for one that is not replayed.
	clusters    map[string]*replayedCluster
	queuedBytes int
	round       *errgroup.Group
	// reservation and reserveCluster are nil unless the replay answers a query from the node's own logs.
	reservation    *copyReservation
	reserveCluster func(name string) error
	// corrector is set in the same case, in which the replay has one log and no cuts.
	corrector *stampCorrector
}

type replayedCluster struct {
	machine      *cluster.Cluster
	observer     ClusterObserver
	group        int
	coveredIndex uint64
	queue        []replayedInput
	// reservation is that of checkpointReplay. isReserved is set once it has the cluster's present size.
	reservation *copyReservation
	isReserved  bool
}

type replayedInput struct {
	index uint64
	// at is the result of entryClock.advance. The cluster itself gets the stamp, as it did in the cell.
	at time.Time
	*cluster.Input
}

func (r *checkpointReplay) buildOptions(observer ClusterObserver) cluster.Options {
	options := r.options
	options.Blocks, options.ApplyWork = r.blocks, observer.ApplyWork
	return options
}

func (r *checkpointReplay) load(ctx context.Context, files *archive.FileReader, manifest *checkpoint.Manifest, directory string, inMemoryStores bool) error {
	readFile := func(path string) ([]byte, error) {
		var contents bytes.Buffer
		err := files.CopyFile(ctx, path, &contents)
		return contents.Bytes(), err
	}
	storageOptions := kv.Options{FS: vfs.Default}
	if !inMemoryStores {
		storageOptions.Directory = filepath.Join(directory, liveDirectoryName)
	}
	err := downloadBlocks(ctx, files, manifest, directory)
	if err == nil {
		r.blocks, err = cluster.OpenBlockStore(filepath.Join(directory, blocksDirectoryName), storageOptions)
	}
	if err != nil {
		return err
	}
	r.round.SetLimit(cmp.Or(r.workerCount, runtime.GOMAXPROCS(0)))
	var path string
	var contents []byte
	for _, listed := range slices.SortedFunc(slices.Values(manifest.Clusters), func(a, b checkpoint.Cluster) int { return cmp.Compare(a.GetPath(), b.GetPath()) }) {
		observer := r.newObserver(listed.Name)
		if r.clusters[listed.Name] = nil; observer == nil {
			continue
		}
		if path != listed.GetPath() {
			path = listed.GetPath()
			if contents, err = readFile(path); err != nil {
				return err
			}
		}
		loaded, input := &replayedCluster{observer: observer, group: listed.Group, coveredIndex: listed.CoveredIndex}, io.Reader(bytes.NewReader(contents))
		if listed.IsPacked() {
			input = io.NewSectionReader(bytes.NewReader(contents), listed.Packed.Offset, listed.Packed.Size)
		}
		r.clusters[listed.Name] = loaded
		r.round.Go(func() (err error) {
			defer RecoverReplayPanic(&err)
			if loaded.machine, err = cluster.Load(input, r.buildOptions(observer)); err != nil {
				return err
			}
			return loaded.resume()
		})
	}
	var saved savedState
	if contents, err = readFile(stateFileName); err == nil {
		err = json.Unmarshal(contents, &saved)
	}
	r.logs, r.hasEnded = append([]pipeline.LogState{{}}, saved.Logs...), make([]bool, len(saved.Logs)+1)
	r.clocks = slices.Repeat([]entryClock{newCheckpointClock(manifest.CreatedAt, manifest.CreatedAt.Add(archive.MaxClockDifference))}, len(r.logs))
	for group := 1; err == nil && group < len(r.logs); group++ {
		var carried carriedInput
		carried, err = readArchivedInput(ctx, files, manifest, group)
		for index := 0; err == nil && index < len(carried.entries); index++ {
			err = r.addEntry(group, carried.entries[index].Index, carried.entries[index].Data)
		}
	}
	return cmp.Or(err, r.round.Wait())
}

func downloadBlocks(ctx context.Context, files *archive.FileReader, manifest *checkpoint.Manifest, directory string) error {
	for _, file := range manifest.Files {
		if !strings.HasPrefix(file.Path, blocksDirectoryName+"/") {
			continue
		}
		path := filepath.Join(directory, file.Path)
		if err := os.MkdirAll(filepath.Dir(path), platform.DirectoryMode); err != nil {
			return err
		}
		output, err := os.Create(path)
		if err != nil {
			return err
		}
		if err := cmp.Or(files.CopyFile(ctx, file.Path, output), output.Close()); err != nil {
			return err
		}
	}
	return nil
}

func (r *checkpointReplay) addSegment(segment *archive.Segment) error {
	for group := 1; group < len(r.logs); group++ {
		r.clocks[group].startSegment(segment)
		for offset, data := range segment.Entries[group] {
			if err := r.addEntry(group, segment.GetPreviousIndex(group)+uint64(offset)+1, data); err != nil {
				return err
			}
		}
		r.clocks[group].finishSegment(segment)
	}
	if r.queuedBytes < replayRoundBytes {
		return nil
	}
	return r.startRound(false)
}

func (r *checkpointReplay) addEntry(group int, index uint64, data []byte) error {
	if len(data) == 0 || r.hasEnded[group] {
		return nil
	}
	input, err := cluster.ParseInput(data)
	if err != nil {
		return fmt.Errorf("entry %d of log %d: %w", index, group, err)
	}
	stamp, err := r.corrector.correctStamp(index, input.Time)
	if err != nil {
		return err
	}
	at := r.clocks[group].advance(stamp)
	if r.hasEnded[group] = at.After(r.until); r.hasEnded[group] {
		return nil
	}
	r.queuedBytes += len(data)
	for _, batch := range input.Batches {
		switch target := r.ensureCluster(batch.Cluster, group); {
		case target == nil || index <= target.coveredIndex:
		case len(target.queue) > 0 && target.queue[len(target.queue)-1].index == index:
			last := target.queue[len(target.queue)-1]
			last.Batches = append(last.Batches, batch)
		default:
			target.queue = append(target.queue, replayedInput{index, at, &cluster.Input{Time: input.Time, Batches: []cluster.Batch{batch}}})
		}
	}
	switch {
	case len(input.Batches) > 0:
		return nil
	case input.Lifecycle != nil:
		r.ensureCluster(input.Lifecycle.Name, group)
	case input.TransferPart != nil:
		r.ensureCluster(input.TransferPart.Name, group)
	case input.Configure != nil && index > r.logs[group].Index && r.logs[group].IsSupersededBy(input.Configure):
		r.logs[group].Configure = input.Configure
	}
	for name, target := range r.clusters {
		if target == nil || target.group != group || index <= target.coveredIndex {
			continue
		}
		if selected := input.Select(name); selected != nil {
			target.queue = append(target.queue, replayedInput{index, at, selected})
		}
	}
	return nil
}

func (r *checkpointReplay) ensureCluster(epoch string, group int) *replayedCluster {
	name, _ := action.SplitEpoch(epoch)
	target, isKnown := r.clusters[name]
	if !isKnown {
		if observer := r.newObserver(name); observer != nil {
			target = &replayedCluster{machine: cluster.New(name, r.logs[group].Configure, r.buildOptions(observer)), observer: observer, group: group}
			target.coveredIndex, target.reservation = r.absentIndex, r.reservation
		}
		r.clusters[name] = target
	}
	return target
}

// startRound waits for the running round, and starts the next with the longest queues first.
func (r *checkpointReplay) startRound(isLast bool) error {
	if err := r.round.Wait(); err != nil {
		return err
	}
	type task struct {
		*replayedCluster
		inputs []replayedInput
	}
	var tasks []task
	for target := range maps.Values(r.clusters) {
		if target != nil && (isLast || len(target.queue) > 0) {
			tasks, target.queue = append(tasks, task{target, target.queue}), nil
		}
	}
	for _, next := range tasks {
		if r.reserveCluster != nil && !next.isReserved {
			if err := r.reserveCluster(next.machine.Name()); err != nil {
				return err
			}
			next.isReserved = true
		}
	}
	slices.SortFunc(tasks, func(a, b task) int { return cmp.Compare(len(b.inputs), len(a.inputs)) })
	r.queuedBytes = 0
	r.round.Go(func() error {
		var workers errgroup.Group
		workers.SetLimit(cmp.Or(r.workerCount, runtime.GOMAXPROCS(0)))
		for _, next := range tasks {
			workers.Go(func() error { return next.evaluateInputs(next.inputs, isLast) })
		}
		return workers.Wait()
	})
	return nil
}

func (r *checkpointReplay) finish() error {
	if err := r.startRound(true); err != nil {
		return err
	}
	return r.round.Wait()
}

func (r *checkpointReplay) close() {
	_ = r.round.Wait() // The caller has an error already, or has waited.
	for _, target := range r.clusters {
		if target != nil && target.machine != nil {
			target.machine.Close()
		}
	}
	if r.blocks != nil {
		_ = r.blocks.Close() // Its files are deleted.
	}
}

// RecoverReplayPanic turns a panic into an error, if it is deferred. Every node would replay the same input in its turn, so
// a panic of an observer would stop the cell.
func RecoverReplayPanic(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("the replay has panicked: %v\n%s", cause, debug.Stack())
	}
}

// resume follows the loading of the cluster's file, and runs the work that it has left.
func (c *replayedCluster) resume() error {
	// A correction restates what holds for each epoch, such as a lost coverage.
	restated, _ := c.machine.NewCorrection().Split().TakeNext()
	return cmp.Or(c.observer.ObserveOutcome(&restated, time.Time{}), c.runSteps(time.Time{}))
}

func (c *replayedCluster) evaluateInputs(inputs []replayedInput, isLast bool) (err error) {
	defer RecoverReplayPanic(&err)
	for _, input := range inputs {
		decoded, err := input.Decode()
		if err != nil {
			return err
		}
		if observer, observesInput := c.observer.(inputObserver); observesInput {
			if err := observer.ObserveInput(c.machine, input.at); err != nil {
				return err
			}
		}
		c.machine.AddInput(input.index, decoded)
		if err := c.runSteps(input.at); err != nil {
			return err
		}
	}
	if err := c.machine.ReleaseBlocks(); err != nil || !isLast {
		return err
	}
	return c.observer.Finish(c.machine)
}

func (c *replayedCluster) runSteps(at time.Time) error {
	for c.machine.HasWork() {
		results, err := c.machine.RunSteps(0)
		for index := 0; err == nil && index < len(results); index++ {
			err = c.observer.ObserveOutcome(&results[index].Outcome, at)
			// The ledger can have been larger than it is at present.
			err = cmp.Or(err, c.reservation.reserveBytes(results[index].Name, results[index].Outcome.State.LedgerBytes))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
