package node

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

const (
	// freezeTimeout is how long a checkpoint waits for a cluster that is inside a step, and verificationTimeout how long
	// for progress in verifying the clusters that it has written. A cluster that misses either keeps its previous file.
	freezeTimeout       = 2 * time.Second
	verificationTimeout = 3 * time.Second
	// checkpointPollInterval is how often a checkpoint that waits looks at the pipeline or the logs.
	checkpointPollInterval = 10 * time.Millisecond
	// pacedBytesPerSecond spreads the files of a routine checkpoint over time, so that they delay no sync of the log.
	pacedBytesPerSecond = 64 << 20
	// maxParallelWriteCount cores write files faster than a peer copies them.
	maxParallelWriteCount = 3
	// maxUnconfirmedCount bounds the clusters that wait for a confirmation at a time, because each report lists them.
	maxUnconfirmedCount = 1024
	// pollIntervalPerCluster keeps the passes of phase 3 within a tenth of the loop's time.
	pollIntervalPerCluster = 4 * time.Microsecond
)

// checkpointKind says how much a checkpoint hurries, and what it must contain.
type checkpointKind int

const (
	// routineCheckpoint is paced, and writes a changed cluster only if that is due.
	routineCheckpoint checkpointKind = iota
	// fullCheckpoint writes every changed cluster at once, so that a peer replays little, or much log can be deleted.
	fullCheckpoint
	// standaloneCheckpoint is a fullCheckpoint that needs no entry of the logs. A backup is one.
	standaloneCheckpoint
)

// checkpointJob writes one checkpoint of one pipeline, in four phases:
//
//  1. It notes the state of each action log, and the clusters that exist by then.
//  2. It freezes and writes the clusters that are due, one or a few at a time.
//  3. It waits until each of those files holds only steps that are published, and verified by a majority.
//  4. It freezes the publisher and the block store, which are thus newer than every file, and commits.
//
// Its methods run on the loop, unless they say otherwise. At most one task, read or timer continues it.
type checkpointJob struct {
	*environment
	source        *pipeline.Pipeline
	storage       *storage
	kind          checkpointKind
	getCellTime   func() time.Time
	confirmations *confirmations
	// requestedIndexes is what a waiting peer needs the checkpoint to cover, or nil.
	requestedIndexes []uint64
	// freezesAtStart makes phase 1 freeze every cluster that is due, before any step that has not begun.
	freezesAtStart bool
	// records is that of the checkpointer. Only a job that succeeds changes it.
	records map[string]clusterRecord
	done    func(*checkpoint.Checkpoint, error)

	logs     []pipeline.LogState
	manifest checkpoint.Manifest
	clusters []*plannedCluster // sorted by name
	// writer is used on the worker only.
	writer  *checkpoint.Writer
	carried []carriedInput
	// isCommitting is set in phase 4. No cluster may be reloaded then, since that deletes blocks of its new file.
	isCommitting bool
	isEnded      bool
}

// clusterRecord describes the file that a cluster has in the base checkpoint.
type clusterRecord struct {
	savedAt time.Duration
	// inputBytes and loadCount are those of pipeline.ClusterInfo at that time.
	inputBytes int64
	loadCount  int
	// missCount is the number of checkpoints since then in which the cluster was due, but could not be written.
	missCount int
}

// plannedCluster is one cluster of a job.
type plannedCluster struct {
	// info is from phase 1, or from the time of frozen.
	info  pipeline.ClusterInfo
	isDue bool
	// frozen is nil unless the cluster has a new file.
	frozen *cluster.Frozen
	// packed is set once frozen is written to a pack.
	packed        checkpoint.PackedFile
	confirmedStep uint64
	// listed is set in phase 4. isFromOrigin says that it describes an empty cluster, which has no file yet.
	listed       checkpoint.Cluster
	isFromOrigin bool
}

func (j *checkpointJob) start() {
	j.logs = j.source.ListLogStates()
	j.manifest.Volume = checkpoint.Volume(j.source.GetVolume())
	var isSparsePack map[string]bool
	if j.storage.isBaseUsable {
		isSparsePack = j.storage.base.ListSparsePacks()
	}
	for _, info := range j.source.ListClusters() {
		j.clusters = append(j.clusters, &plannedCluster{info: info, isDue: j.isClusterDue(info, isSparsePack)})
	}
	// A peer decodes each file as it arrives, and the largest would otherwise end alone.
	bySize := slices.DeleteFunc(slices.Clone(j.clusters), func(planned *plannedCluster) bool { return !planned.isDue })
	slices.SortStableFunc(bySize, func(a, b *plannedCluster) int { return cmp.Compare(b.info.LedgerBytes, a.info.LedgerBytes) })
	startWriting := func() {
		j.runTask(func() (err error) {
			j.writer, err = j.checkpoints.NewWriter(j.storage.disk)
			return err
		}, func() { j.writeClusters(bySize) })
	}
	if j.freezesAtStart {
		j.freezeClusters(bySize, startWriting)
	} else {
		startWriting()
	}
}

// isClusterDue makes the cost of checkpoints follow the input: a file is rewritten once its log has outgrown it.
func (j *checkpointJob) isClusterDue(info pipeline.ClusterInfo, isSparsePack map[string]bool) bool {
	listed, hasFile := j.storage.findBaseFile(info.Name)
	switch {
	case !hasFile, isSparsePack[listed.Packed.Path]:
		return true
	case isFileCurrent(listed, info) && info.CoveredIndex >= j.logs[info.Group-1].Index:
		return false
	case j.kind != routineCheckpoint:
		return true
	}
	record := j.records[info.Name]
	inputBytes := info.InputBytes
	if record.loadCount == info.LoadCount {
		inputBytes -= record.inputBytes
	}
	// The age limit takes effect at every second checkpoint, and bounds the log that a restart replays.
	return inputBytes > j.storage.base.GetClusterSize(listed) || j.Clock.Elapsed()-record.savedAt > j.options.CheckpointInterval*3/2
}

func isFileCurrent(listed checkpoint.Cluster, info pipeline.ClusterInfo) bool {
	return !info.IsFailed && listed.Step == info.Position.Step && listed.AddedIndex == info.AddedIndex
}

// runTask runs task on the checkpoint worker. An error ends the job.
func (j *checkpointJob) runTask(task func() error, next func()) {
	var err error
	j.workers.Checkpoint.Submit(func() { err = task() }, func() { j.continueUnlessFailed(err, next) })
}

func (j *checkpointJob) continueAfter(delay time.Duration, next func()) {
	j.Loop.PostAfter(delay, func() { j.continueUnlessFailed(nil, next) })
}

func (j *checkpointJob) continueUnlessFailed(err error, next func()) {
	switch {
	case j.isEnded:
	case err != nil:
		j.abandon()
		j.done(nil, err)
	default:
		next()
	}
}

// abandon ends the job without a call of done. A commit that the worker already has still takes place.
func (j *checkpointJob) abandon() {
	j.isEnded = true
	var views []*cluster.Frozen
	for _, planned := range j.clusters {
		if planned.frozen != nil {
			views = append(views, planned.frozen)
		}
	}
	j.workers.Checkpoint.Submit(func() {
		// A ledger reuses no space while it has a view, which the garbage collector would release at an arbitrary time.
		for _, view := range views {
			view.Discard()
		}
		if j.writer == nil {
			return
		}
		if err := j.writer.Discard(); err != nil {
			j.logger.Warn("cannot delete an unfinished checkpoint", "error", err)
		}
	}, nil)
}

// writeClusters writes remaining, a batch at a time.
func (j *checkpointJob) writeClusters(remaining []*plannedCluster) {
	if len(remaining) == 0 {
		j.waitForVerification(j.Clock.Elapsed() + verificationTimeout)
		return
	}
	batch, write := remaining[:min(j.getBatchSize(), len(remaining))], j.writeBatch
	if count := j.countPackedClusters(remaining); count > 0 {
		id := j.Random.Uint64()
		batch, write = remaining[:count], func(batch []*plannedCluster) (int64, error) { return j.writePack(id, batch) }
	}
	j.freezeClusters(batch, func() {
		var size int64
		j.runTask(func() (err error) {
			size, err = write(batch)
			return err
		}, func() { j.continueAfter(j.getPacingDelay(size), func() { j.writeClusters(remaining[len(batch):]) }) })
	})
}

// freezeClusters freezes those of batch that are not frozen yet, and then calls next.
func (j *checkpointJob) freezeClusters(batch []*plannedCluster, next func()) {
	batch = slices.DeleteFunc(slices.Clone(batch), func(planned *plannedCluster) bool { return planned.frozen != nil })
	freezingCount := len(batch)
	if freezingCount == 0 {
		next()
	}
	for _, planned := range batch {
		j.freezeCluster(planned, func() {
			freezingCount--
			if freezingCount == 0 {
				next()
			}
		})
	}
}

// getBatchSize is above 1 only while a peer waits. A simulated disk needs its calls in a fixed order.
func (j *checkpointJob) getBatchSize() int {
	if j.requestedIndexes == nil || j.options.InMemoryStores {
		return 1
	}
	return min(max(j.options.CoreCount/2, 1), maxParallelWriteCount)
}

// writeBatch runs on the worker, and returns the size of the files.
func (j *checkpointJob) writeBatch(batch []*plannedCluster) (int64, error) {
	var writes errgroup.Group
	var totalBytes atomic.Int64
	for _, planned := range batch {
		if planned.frozen != nil {
			writes.Go(func() error {
				size, err := j.writeClusterFile(planned.frozen)
				totalBytes.Add(size)
				return err
			})
		}
	}
	err := writes.Wait()
	return totalBytes.Load(), err
}

// writeClusterFile runs on the worker.
func (j *checkpointJob) writeClusterFile(frozen *cluster.Frozen) (int64, error) {
	return j.writer.WriteFile(checkpoint.GetClusterPath(frozen.Name), func(output io.Writer) error {
		_, err := frozen.WriteTo(output)
		return err
	})
}

func (j *checkpointJob) getPacingDelay(writtenBytes int64) time.Duration {
	if j.kind != routineCheckpoint {
		return 0
	}
	return time.Duration(float64(writtenBytes) / pacedBytesPerSecond * float64(time.Second))
}

// freezeCluster leaves planned.frozen nil if the cluster is being reloaded, or stays inside one step.
func (j *checkpointJob) freezeCluster(planned *plannedCluster, next func()) {
	var isDecided atomic.Bool
	var frozen *cluster.Frozen
	var freezeErr error
	j.source.WithCluster(planned.info.Name, func(machine *cluster.Cluster) error {
		if !isDecided.Load() {
			frozen, freezeErr = machine.Freeze()
		}
		return freezeErr
	}, func(info pipeline.ClusterInfo, err error) {
		if freezeErr != nil {
			j.continueUnlessFailed(&liveStateError{freezeErr}, nil)
		}
		if isDecided.Swap(true) || j.isEnded {
			if frozen != nil {
				frozen.Discard()
			}
			return
		}
		if err == nil {
			planned.info = info
			planned.frozen = frozen
		}
		j.continueUnlessFailed(nil, next)
	})
	j.continueAfter(freezeTimeout, func() {
		if !isDecided.Swap(true) {
			next()
		}
	})
}

// waitForVerification is phase 3. It ends at deadline, which each further confirmed step postpones: a peer that lags
// can be the only one that confirms, and the logs would otherwise never be truncated.
func (j *checkpointJob) waitForVerification(deadline time.Duration) {
	// A peer that waits for this checkpoint may be the one that the majority lacks.
	expectsConfirmation := j.requestedIndexes == nil || j.confirmations.peers.isMajorityServing()
	pendingCount := 0
	for _, planned := range j.clusters {
		if pendingCount == maxUnconfirmedCount {
			break
		}
		previousStep := planned.confirmedStep
		state := j.checkFile(planned)
		// Beyond maxUnconfirmedCount, a confirmation lets another cluster ask for its own.
		if (state == fileVerified || len(j.clusters) > maxUnconfirmedCount) && planned.confirmedStep > previousStep {
			deadline = j.Clock.Elapsed() + verificationTimeout
		}
		if state == fileUnverified || state == fileVerified && expectsConfirmation {
			pendingCount++
		}
	}
	if pendingCount > 0 && j.Clock.Elapsed() < deadline {
		interval := min(max(time.Duration(len(j.clusters))*pollIntervalPerCluster, checkpointPollInterval), tickInterval/2)
		j.continueAfter(interval, func() { j.waitForVerification(deadline) })
		return
	}
	j.continueUnlessFailed(j.selectFiles(), j.commit)
}

// fileState says who agrees with the steps in a cluster's new file.
type fileState int

const (
	// fileInvalid is no file, or one of a state machine that a reload has discarded since.
	fileInvalid fileState = iota
	fileUnverified
	// fileVerified agrees with the published results, which can be this node's own.
	fileVerified
	// fileConfirmed is verified on a majority too.
	fileConfirmed
)

// checkFile returns the state of the cluster's new file, and updates planned.confirmedStep.
func (j *checkpointJob) checkFile(planned *plannedCluster) fileState {
	if planned.frozen == nil {
		return fileInvalid
	}
	current, _ := j.source.FindCluster(planned.info.Name)
	if current.IsFailed || current.LoadCount != planned.info.LoadCount {
		return fileInvalid
	}
	step := planned.frozen.Position.Step
	planned.confirmedStep = j.confirmations.confirmThrough(planned.info.Name, step)
	switch {
	case current.VerifiedStep < step:
		return fileUnverified
	case planned.confirmedStep < step:
		return fileVerified
	default:
		return fileConfirmed
	}
}

// selectFiles gives each cluster its new file, or else its previous one, or else the empty state from which it started.
func (j *checkpointJob) selectFiles() error {
	for _, planned := range j.clusters {
		info := &planned.info
		previous, hasPrevious := j.storage.findBaseFile(info.Name)
		hasOrigin := info.Origin != nil && !j.storage.hasSaved(info.Name)
		// After a migration, or damage to the base, the state in memory is the only one that this node has. A peer that
		// needs it to form a majority could never confirm it.
		isOnlyState := !hasPrevious && !hasOrigin
		if state := j.checkFile(planned); state != fileConfirmed && (state != fileVerified || !isOnlyState) {
			planned.frozen = nil
		}
		switch {
		case planned.frozen != nil:
			planned.listed = checkpoint.Cluster{Step: info.Position.Step, AddedIndex: info.AddedIndex, CoveredIndex: info.CoveredIndex, Packed: planned.packed}
		case hasPrevious:
			if isFileCurrent(previous, *info) {
				previous.CoveredIndex = max(previous.CoveredIndex, info.CoveredIndex)
			}
			planned.listed = previous
		case hasOrigin:
			planned.listed = checkpoint.Cluster{CoveredIndex: info.Origin.Index - 1}
			planned.isFromOrigin = true
		default:
			return fmt.Errorf("cluster %s has no usable file, and its state was not verified in time", info.Name)
		}
		planned.listed.Name = info.Name
		planned.listed.Group = info.Group
		j.manifest.Clusters = append(j.manifest.Clusters, planned.listed)
	}
	return nil
}

// updateRecords must be called once the checkpoint is durable.
func (j *checkpointJob) updateRecords() {
	for _, planned := range j.clusters {
		record := j.records[planned.info.Name]
		switch {
		case planned.frozen != nil:
			record = clusterRecord{savedAt: j.Clock.Elapsed(), inputBytes: planned.info.InputBytes, loadCount: planned.info.LoadCount}
		case planned.isDue:
			record.missCount++
		}
		j.records[planned.info.Name] = record
	}
}
