package node

import (
	"errors"
	"fmt"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

const (
	// maxCarriedBytes bounds the input of stuck clusters that a checkpoint takes out of one log. The rest stays there.
	maxCarriedBytes  = 32 << 20
	carriedReadBytes = 1 << 20
	// commitIndexTimeout is how long a standaloneCheckpoint waits for the local logs to reach those of the cell.
	commitIndexTimeout = 10 * time.Second
)

// liveStateError is the failure of a checkpoint that shows the pipeline's own state to be unusable.
type liveStateError struct{ cause error }

func (e *liveStateError) Error() string { return e.cause.Error() }
func (e *liveStateError) Unwrap() error { return e.cause }

// commit is phase 4 of a job.
func (j *checkpointJob) commit() {
	j.isCommitting = true
	blocks := j.source.GetBlocks()
	j.source.FreezePublisher(func(frozen *pipeline.FrozenPublisher, err error) {
		if err != nil {
			if !errors.Is(err, pipeline.ErrPublisherWaits) {
				err = &liveStateError{err}
			}
			j.continueUnlessFailed(err, nil)
			return
		}
		if j.isEnded {
			j.workers.Checkpoint.Submit(frozen.Verdicts.Discard, nil)
			return
		}
		var saved savedState
		frozen.Verdicts.IncludesExcerpt = j.requestedIndexes != nil
		j.runTask(func() error {
			saved = savedState{Control: frozen.EncodeControl(), Logs: j.logs}
			return j.writeSharedState(frozen.Verdicts, blocks, &saved)
		}, func() {
			j.carried = make([]carriedInput, j.countGroups())
			j.carried[replica.ControlGroup] = carriedInput{afterIndex: saved.Control.Index, lastIndex: saved.Control.Index}
			j.locateInLog(1)
		})
	})
}

// writeSharedState runs on the worker.
func (j *checkpointJob) writeSharedState(verdicts *kv.Checkpoint, blocks *cluster.BlockStore, saved *savedState) error {
	if err := j.writeStore(verdictsDirectoryName, verdicts); err != nil {
		return err
	}
	frozenBlocks, err := blocks.Freeze()
	if err != nil {
		return &liveStateError{err}
	}
	frozenBlocks.IncludesExcerpt = verdicts.IncludesExcerpt
	if err := j.writeStore(blocksDirectoryName, frozenBlocks); err != nil {
		return err
	}
	_, err = j.writer.WriteFile(stateFileName, saved.writeTo)
	return err
}

// writeStore runs on the worker. Unless a resource is exhausted, a failure comes from the live store's files.
func (j *checkpointJob) writeStore(name string, frozen *kv.Checkpoint) error {
	err := j.writer.WriteStore(name, frozen)
	if checkpoint.IsDamage(err) {
		return &liveStateError{err}
	}
	return err
}

// locateInLog decides the checkpoint's position in group and in each later one, and collects the input to carry.
func (j *checkpointJob) locateInLog(group int) {
	if group == len(j.carried) {
		j.install()
		return
	}
	logIndex := j.logs[group-1].Index
	lowest, position := logIndex, logIndex
	for _, planned := range j.clusters {
		if planned.info.Group != group {
			continue
		}
		lowest = min(lowest, planned.listed.CoveredIndex)
		if isStuck := planned.isDue && planned.frozen == nil && j.records[planned.info.Name].missCount > 0; !isStuck {
			position = min(position, planned.listed.CoveredIndex)
		}
	}
	// The log may be gone up to the position of the base, so the input that the base carries must be carried on.
	required := lowest
	if base := j.storage.base; base != nil {
		required = max(required, base.Positions.Groups[group].Index)
	}
	// The peer's log may be gone beyond the files, and without it the later steps may never be confirmed.
	if group < len(j.requestedIndexes) {
		required = max(required, min(j.requestedIndexes[group], logIndex))
	}
	j.carried[group] = carriedInput{afterIndex: lowest, lastIndex: lowest}
	if j.kind != standaloneCheckpoint {
		j.collectInput(group, required, max(required, position), maxCarriedBytes)
		return
	}
	// A published step can be of an entry that this node has not read yet. A restored cell must find it at that index.
	j.log.ReadIndex(group, func(index uint64, err error) {
		j.continueUnlessFailed(err, func() { j.waitForCommit(group, max(index, required), j.Clock.Elapsed()+commitIndexTimeout) })
	})
}

func (j *checkpointJob) waitForCommit(group int, index uint64, deadline time.Duration) {
	switch {
	case j.log.GetCommitIndex(group) >= index:
		j.collectInput(group, index, index, 0)
	case j.Clock.Elapsed() > deadline:
		j.continueUnlessFailed(errCatchingUp, nil)
	default:
		j.continueAfter(checkpointPollInterval, func() { j.waitForCommit(group, index, deadline) })
	}
}

// collectInput extends the carried input of group through requiredIndex, and on to lastIndex within remainingBytes.
func (j *checkpointJob) collectInput(group int, requiredIndex, lastIndex uint64, remainingBytes int) {
	carried := &j.carried[group]
	if carried.lastIndex >= lastIndex || carried.lastIndex >= requiredIndex && remainingBytes <= 0 {
		j.locateInLog(group + 1)
		return
	}
	j.storage.log.Read(group, carried.lastIndex+1, lastIndex, carriedReadBytes, func(entries []replica.Entry, err error) {
		for offset := 0; err == nil && offset < len(entries); offset++ {
			carried.lastIndex++
			var lacking []byte
			lacking, err = selectLackingInput(entries[offset].Data, func(name string) bool {
				listed, _ := j.manifest.FindCluster(name)
				return carried.lastIndex > min(listed.CoveredIndex, j.logs[group-1].Index)
			})
			if lacking != nil {
				carried.entries = append(carried.entries, replica.Entry{Index: carried.lastIndex, Data: lacking})
				remainingBytes -= len(lacking)
			}
		}
		j.continueUnlessFailed(err, func() { j.collectInput(group, requiredIndex, lastIndex, remainingBytes) })
	})
}

func (j *checkpointJob) install() {
	indexes := make([]uint64, len(j.carried))
	for group := range j.carried {
		indexes[group] = j.carried[group].lastIndex
	}
	var err error
	if j.manifest.Positions, err = j.log.GetPositions(indexes); err != nil {
		j.continueUnlessFailed(&liveStateError{fmt.Errorf("locate a checkpoint in the log: %w", err)}, nil)
		return
	}
	j.manifest.CreatedAt = j.getCellTime()
	base, options := j.storage.base, j.source.GetClusterOptions()
	var written *checkpoint.Checkpoint
	j.runTask(func() (err error) {
		if err := j.addRemainingFiles(base, options); err != nil {
			return err
		}
		if written, err = j.writer.Commit(j.manifest); err == nil {
			j.releaseBlocks()
		}
		return err
	}, func() {
		j.isEnded = true
		j.storage.base = written
		j.storage.isBaseUsable = true
		j.storage.isRepaired = !written.IsPartial()
		j.storage.log.carried = j.carried
		j.updateRecords()
		j.done(written, nil)
	})
}

// addRemainingFiles runs on the worker.
func (j *checkpointJob) addRemainingFiles(base *checkpoint.Checkpoint, options cluster.Options) (err error) {
	isLinked := map[string]bool{}
	for index := 0; err == nil && index < len(j.clusters); index++ {
		switch planned := j.clusters[index]; {
		case planned.isFromOrigin:
			var frozen *cluster.Frozen
			if frozen, err = cluster.New(planned.info.Name, planned.info.Origin.Configure, options).Freeze(); err == nil {
				_, err = j.writeClusterFile(frozen)
			}
		case planned.frozen == nil && !isLinked[planned.listed.GetPath()]:
			isLinked[planned.listed.GetPath()] = true
			err = j.writer.LinkFile(base, planned.listed.GetPath())
		}
	}
	for group := 0; err == nil && group < len(j.carried); group++ {
		if carried := &j.carried[group]; !carried.isEmpty() {
			_, err = j.writer.WriteFile(getCarriedInputPath(group), carried.writeTo)
		}
	}
	return err
}

// releaseBlocks runs on the worker. A failure stops the block store, and the loader notices that.
func (j *checkpointJob) releaseBlocks() {
	for _, planned := range j.clusters {
		if planned.frozen == nil {
			continue
		}
		if err := planned.frozen.ReleaseBlocks(); err != nil {
			j.logger.Warn("cannot delete unused blocks", "cluster", planned.info.Name, "error", err)
			return
		}
	}
}
