package node

import (
	"cmp"
	"errors"
	"io"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/internal/archive"
	"github.com/to-harbor/plimsoll/internal/cell/control"
	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// coresPerReplayWorker leaves most of a node to its own evaluation.
const coresPerReplayWorker = 4

// getStartTime returns a time after all input in the checkpoint, or the zero time for the empty state. A restored state
// says nothing about the time until the cell has resumed, in which its predecessor may have run.
func (h *history) getStartTime() time.Time {
	if h.start == nil {
		return time.Time{}
	}
	return slices.MaxFunc([]time.Time{h.start.CreatedAt, h.resumedAt}, time.Time.Compare)
}

// findOldestTime is getStartTime, or for the empty state the time of the first input, or the present if there is none.
func (h *history) findOldestTime() (time.Time, error) {
	if h.start != nil {
		return h.getStartTime(), nil
	}
	return h.findFirstEntryTime(h.node.listGroups()[1:])
}

// findFirstEntryTime returns the earliest time with which one of the logs of groups continues h, or the present.
func (h *history) findFirstEntryTime(groups []int) (time.Time, error) {
	oldest, log := h.node.GetCellTime(), &carryingLog{Set: h.node.log, loop: h.node.Loop}
	for _, group := range groups {
		index := uint64(1)
		if h.start != nil {
			index += h.start.Positions.Groups[group].Index
		}
		for {
			entries, err := h.readEntries(log, group, index)
			if errors.Is(err, io.EOF) {
				break
			}
			if err != nil {
				return oldest, err
			}
			if first := slices.IndexFunc(entries, func(entry replica.Entry) bool { return len(entry.Data) > 0 }); first >= 0 {
				at, err := parseEntryTime(group, entries[first].Data)
				if err != nil {
					return oldest, err
				}
				oldest = slices.MinFunc([]time.Time{oldest, at}, time.Time.Compare)
				break
			}
			index += uint64(len(entries))
		}
	}
	return oldest, nil
}

func parseEntryTime(group int, data []byte) (time.Time, error) {
	if group == replica.ControlGroup {
		entry, err := control.DecodeEntry(data)
		if err != nil {
			return time.Time{}, err
		}
		return entry.Time, nil
	}
	input, err := cluster.ParseInput(data)
	if err != nil {
		return time.Time{}, err
	}
	return input.Time, nil
}

// replayCluster is replayGroup for the cluster name.
func (h *history) replayCluster(name string, until time.Time, observer ClusterObserver) error {
	return h.replayGroup(h.node.options.Routing.SelectShard(name), until, func(replayed string) ClusterObserver {
		if replayed != name {
			return nil
		}
		return observer
	})
}

// replayGroup replays one action log up to until or its end, and finishes the observers. newObserver is as in ArchiveReplay.
// The caller must hold Node.historySlot.
func (h *history) replayGroup(group int, until time.Time, newObserver func(name string) ClusterObserver) error {
	n := h.node
	state, err := h.readGroupState(group)
	if err != nil {
		return err
	}
	blocks, deleteFiles, err := h.openBlocks("history")
	if err != nil {
		return err
	}
	replay := &checkpointReplay{
		newObserver: newObserver, until: until, blocks: blocks, clusters: map[string]*replayedCluster{}, round: new(errgroup.Group),
		options: n.loader.pipelineOptions.Cluster, workerCount: max(runtime.GOMAXPROCS(0)/coresPerReplayWorker, 1), absentIndex: state.Index,
		logs: make([]pipeline.LogState, group+1), hasEnded: make([]bool, group+1),
		clocks: slices.Repeat([]entryClock{newCheckpointClock(h.getStartTime(), n.GetCellTime().Add(archive.MaxClockDifference))}, group+1),
	}
	replay.logs[group], replay.reservation = state, n.newCopyReservation()
	replay.reserveCluster = func(name string) error { return h.reserveCopy(replay.reservation, name) }
	replay.options.Panics = nil // A panic in an observer must not mark a step of the live cluster.
	defer func() {
		replay.close()
		replay.reservation.release()
		if err := deleteFiles(); err != nil {
			n.logger.Warn("cannot delete the store of a history query", "error", err)
		}
	}()
	log := &carryingLog{Set: n.log, loop: n.Loop}
	replay.corrector = &stampCorrector{
		group: group, previous: h.getStartTime(), readEntries: func(index uint64) ([]replica.Entry, error) { return h.readEntries(log, group, index) },
	}
	index, err := h.loadGroup(replay, group)
	if err == nil && h.start != nil {
		log.carried, err = n.readCarriedInput(h.start)
	}
	for err == nil && !replay.hasEnded[group] {
		entries, readErr := h.readEntries(log, group, index+1)
		if errors.Is(readErr, io.EOF) {
			break
		}
		for _, entry := range entries {
			index++
			err = cmp.Or(err, replay.addEntry(group, index, entry.Data))
		}
		if err = cmp.Or(err, readErr); err == nil && replay.queuedBytes >= replayRoundBytes {
			err = replay.startRound(false)
		}
	}
	if err != nil {
		return err
	}
	return replay.finish()
}

// loadGroup loads the observed clusters of group, and returns the index after which the log continues them all.
func (h *history) loadGroup(replay *checkpointReplay, group int) (index uint64, err error) {
	index = replay.absentIndex
	if h.start == nil {
		return index, nil
	}
	for _, listed := range h.start.Clusters {
		if listed.Group != group {
			continue
		}
		observer := replay.newObserver(listed.Name)
		if replay.clusters[listed.Name] = nil; observer == nil {
			continue
		}
		if err := replay.reserveCluster(listed.Name); err != nil {
			return 0, err
		}
		loaded, err := h.node.loadCluster(h.start, listed, replay.buildOptions(observer))
		if err != nil {
			return 0, err
		}
		replayed := &replayedCluster{machine: loaded.Cluster, observer: observer, group: group, coveredIndex: listed.CoveredIndex, reservation: replay.reservation, isReserved: true}
		replay.clusters[listed.Name], index = replayed, min(index, listed.CoveredIndex)
		if err := replayed.resume(); err != nil {
			return 0, err
		}
	}
	return index, nil
}
