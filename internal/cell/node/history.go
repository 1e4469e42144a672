package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

const historyReadBytes = 1 << 20

// history implements export.History. Its methods block, and must not be called on the loop.
type history struct {
	node *Node
	// start is nil for the empty state before the first entry.
	start *checkpoint.Checkpoint
	// isRestored says that the cell was restored from start. resumedAt is then set by readHistories.
	isRestored bool
	resumedAt  time.Time
	// readEntries returns at least one committed entry of group from first on, or io.EOF.
	readEntries func(log *carryingLog, group int, first uint64) ([]replica.Entry, error)
	// reserveCopy is copyReservation.reserveCluster.
	reserveCopy func(reservation *copyReservation, name string) error
}

// listHistories returns every retained state from which the logs are complete, oldest first. They stay on disk until
// ctx ends, unless a peer's checkpoint replaces them.
func (n *Node) listHistories(ctx context.Context) (histories []*history, err error) {
	readEntries := func(log *carryingLog, group int, first uint64) ([]replica.Entry, error) {
		return n.readEntries(ctx, log, group, first)
	}
	reserveCopy := func(reservation *copyReservation, name string) error { return reservation.reserveCluster(ctx, name) }
	var listed []*history
	err = n.runOperation(ctx, func(done func(error)) {
		truncatedIndexes := n.listTruncatedIndexes()
		if isLegacy, isDecided := n.loader.probe.Poll(); slices.Max(truncatedIndexes) == 0 && isDecided && !isLegacy {
			listed = append(listed, &history{node: n, readEntries: readEntries, reserveCopy: reserveCopy})
		}
		for _, start := range n.checkpoints.List() {
			if start.CanStartExport() && start.Covers(truncatedIndexes) {
				n.checkpointer.pinUntilDone(ctx, start)
				listed = append(listed, &history{node: n, start: start, isRestored: n.log.IsOrigin(start.Positions), readEntries: readEntries, reserveCopy: reserveCopy})
			}
		}
		if len(listed) == 0 {
			done(fmt.Errorf("%w: it has yet to write a checkpoint from which to export", ErrUnavailable))
			return
		}
		done(n.freshness.checkReady())
	})
	if err != nil {
		return nil, err
	}
	return listed, nil
}

func (n *Node) readEntries(ctx context.Context, log *carryingLog, group int, first uint64) ([]replica.Entry, error) {
	var entries []replica.Entry
	err := n.runOperation(ctx, func(done func(error)) {
		commitIndex := log.GetCommitIndex(group)
		if first > commitIndex {
			done(io.EOF)
			return
		}
		log.Read(group, first, commitIndex, historyReadBytes, func(read []replica.Entry, err error) {
			entries = read
			done(err)
		})
	})
	if err != nil {
		return nil, err
	}
	return entries, nil
}

func (h *history) findFile(name string) (checkpoint.Cluster, bool) {
	if h.start == nil {
		return checkpoint.Cluster{}, false
	}
	return h.start.FindCluster(name)
}

// readLogState returns the state of the log of the cluster name.
func (h *history) readLogState(name string) (pipeline.LogState, error) {
	return h.readGroupState(h.node.options.Routing.SelectShard(name))
}

func (h *history) readGroupState(group int) (pipeline.LogState, error) {
	if h.start == nil {
		return pipeline.LogState{}, nil
	}
	saved, err := h.node.readSavedState(h.start)
	if err != nil {
		return pipeline.LogState{}, err
	}
	return saved.Logs[group-1], nil
}

func (h *history) ReadHeader(name string) (cluster.Header, error) {
	listed, hasFile := h.findFile(name)
	if !hasFile {
		return cluster.Header{}, nil
	}
	return h.node.readClusterHeader(h.start, listed)
}

// openBlocks returns a private copy of the block store in the live directory storeName. deleteFiles must follow its Close.
func (h *history) openBlocks(storeName string) (blocks *cluster.BlockStore, deleteFiles func() error, err error) {
	n, storageOptions := h.node, h.node.buildStorageOptions(storeName)
	blocks, err = cluster.OpenBlockStore(n.getStorePath(h.start, blocksDirectoryName), storageOptions)
	return blocks, func() error {
		if storageOptions.Directory == "" {
			return nil
		}
		return n.Disk.RemoveAll(storageOptions.Directory)
	}, err
}

func (h *history) OpenCluster(name string, options cluster.Options) (opened *cluster.Cluster, release func(), err error) {
	n := h.node
	var deleteFiles func() error
	if options.Blocks, deleteFiles, err = h.openBlocks("export"); err != nil {
		return nil, nil, err
	}
	release = func() {
		if err := errors.Join(options.Blocks.Close(), deleteFiles()); err != nil {
			n.logger.Warn("cannot delete the store of an export", "error", err)
		}
	}
	if listed, hasFile := h.findFile(name); hasFile {
		var loaded pipeline.LoadedCluster
		loaded, err = n.loadCluster(h.start, listed, options)
		opened = loaded.Cluster
	} else {
		var state pipeline.LogState
		state, err = h.readLogState(name)
		opened = cluster.New(name, state.Configure, options)
	}
	if err != nil {
		release()
		return nil, nil, err
	}
	releaseStore := release
	return opened, func() {
		opened.Close()
		releaseStore()
	}, nil
}

func (h *history) ScanInputs(name string, visit func(index uint64, input *cluster.DecodedInput) error) error {
	log := &carryingLog{Set: h.node.log, loop: h.node.Loop}
	state, err := h.readLogState(name)
	if err == nil && h.start != nil {
		log.carried, err = h.node.readCarriedInput(h.start)
	}
	index := state.Index
	if listed, hasFile := h.findFile(name); hasFile {
		index = listed.CoveredIndex
	}
	for err == nil {
		var entries []replica.Entry
		entries, err = h.readEntries(log, h.node.options.Routing.SelectShard(name), index+1)
		if errors.Is(err, io.EOF) {
			return nil
		}
		for offset := 0; err == nil && offset < len(entries); offset++ {
			index++
			err = visitInput(name, index, entries[offset].Data, visit)
		}
	}
	return err
}

func visitInput(name string, index uint64, data []byte, visit func(uint64, *cluster.DecodedInput) error) error {
	if len(data) == 0 {
		return nil
	}
	whole, err := cluster.ParseInput(data)
	if err != nil {
		return err
	}
	input := whole.Select(name)
	if input == nil {
		return nil
	}
	decoded, err := input.Decode()
	if err != nil {
		return err
	}
	return visit(index, decoded)
}
