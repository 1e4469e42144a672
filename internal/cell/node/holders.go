package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/engine/offline/intervals"
)

const (
	// maxLiveHolderCount bounds how long a query pauses a cluster, to about a millisecond. A larger one reads a copy.
	maxLiveHolderCount = 1000
	// maxDatingBytes bounds the log and the cluster file that a query about the present replays for its start times.
	maxDatingBytes = 32 << 20
	// futureTolerance is how far a client's "now", or the time of an entry, may be ahead of this node's cell time.
	futureTolerance = 10 * time.Second
)

// HoldingBytes is about the memory of one element of an api.HolderList.
const HoldingBytes = 1 << 10

func (n *Node) getMaxHolderCount() int { return int(n.options.MemoryLimitBytes / 8 / HoldingBytes) }

const retentionAdvice = "A node has no history from before a restore or a copy of a peer's checkpoint, and otherwise keeps it within --history-age and --history-size"

// acquireHistorySlot waits until no other query has a copy of a ledger. The caller must call releaseHistorySlot.
func (n *Node) acquireHistorySlot(ctx context.Context) error {
	select {
	case n.historySlot <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (n *Node) releaseHistorySlot() { <-n.historySlot }

// readHistories passes read the retained histories, oldest first, and the verdicts that belong to them. The caller
// must hold historySlot.
func (n *Node) readHistories(ctx context.Context, read func([]*history, *verdict.Store) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	verdicts, err := n.Verdicts()
	if err != nil {
		return err
	}
	histories, err := n.listHistories(ctx)
	for _, start := range histories {
		if err == nil && start.isRestored {
			start.resumedAt, err = start.findFirstEntryTime(n.listGroups())
		}
	}
	if err == nil {
		err = read(histories, verdicts)
	}
	if n.store.Load() != verdicts {
		return errCatchingUp // A peer's checkpoint has replaced the logs during the replay.
	}
	return err
}

// ListHolders answers query with every action that was acknowledged before the call. It replays the retained logs on
// the caller's goroutine, unless the query is about the present.
func (n *Node) ListHolders(ctx context.Context, query api.HolderQuery) (list api.HolderList, err error) {
	name, _ := action.SplitEpoch(query.Cluster)
	if now := n.GetCellTime(); query.Time.After(now.Add(futureTolerance)) {
		return list, fmt.Errorf("%w: the time %s is after the cell's time %s", ErrInvalid, intervals.FormatTime(query.Time), intervals.FormatTime(now))
	}
	if err := n.SyncCluster(ctx, name); err != nil {
		return list, err
	}
	if query.IsPresent() {
		return n.listPresentHolders(ctx, name, query)
	}
	moved, err := n.readMovedEpochs(ctx, name)
	if err != nil {
		return list, err
	}
	if err := n.acquireHistorySlot(ctx); err != nil {
		return list, err
	}
	defer n.releaseHistorySlot()
	err = n.readHistories(ctx, func(histories []*history, verdicts *verdict.Store) (err error) {
		// The oldest history dates the most starts.
		list, err = n.searchHolders(histories[0], laterFaults{verdicts, moved}, query)
		return err
	})
	if errors.Is(err, verdict.ErrExpired) {
		err = fmt.Errorf("%w. %s", err, retentionAdvice)
	}
	return list, err
}

func (n *Node) searchHolders(start *history, later laterFaults, query api.HolderQuery) (api.HolderList, error) {
	name, _ := action.SplitEpoch(query.Cluster)
	search := intervals.NewHolderSearch(query, start.getStartTime())
	search.MaxHolderCount = n.getMaxHolderCount()
	err := start.replayCluster(name, n.GetCellTime().Add(futureTolerance), search)
	if err != nil && !errors.Is(err, intervals.ErrComplete) {
		return api.HolderList{}, err
	}
	search.AddLaterSkips(later.listSourceFaults)
	return search.GetList(later.listLostWindows)
}

var errLongRead = errors.New("the query examines more than maxLiveHolderCount objects")

// ledgerHolders is what a ledger had at a version.
type ledgerHolders struct {
	epoch    string
	version  int64
	holders  []*api.Holding
	coverage []action.CoverageGap
}

func (n *Node) listPresentHolders(ctx context.Context, name string, query api.HolderQuery) (api.HolderList, error) {
	present, err := n.readLiveHolders(ctx, name, func(current *ledger.Ledger) ([]*api.Holding, error) {
		if holders, isComplete := current.ListHolders(query.HolderFilter, maxLiveHolderCount); isComplete {
			return holders, nil
		}
		return nil, errLongRead
	})
	if errors.Is(err, errLongRead) {
		present, err = n.readCopiedHolders(ctx, name, query.HolderFilter)
	}
	if err != nil {
		return api.HolderList{}, err
	}
	if !action.SelectsCluster(query.Cluster, present.epoch) {
		return api.HolderList{}, fmt.Errorf("the present ledger of epoch %s: %w; it is that of %s", query.Cluster, verdict.ErrNotFound, present.epoch)
	}
	verdicts, err := n.Verdicts()
	if err != nil {
		return api.HolderList{}, err
	}
	now := n.GetCellTime()
	published, _ := verdicts.FindCluster(present.epoch)
	published.Cluster, published.Coverage = present.epoch, present.coverage
	if err := n.addStartTimes(ctx, name, query.HolderFilter, present); err != nil {
		n.logger.Debug("cannot date the present holders", "cluster", name, "error", err)
	}
	return intervals.DescribePresent(published, present.version, now, present.holders), nil
}

// readLiveHolders pauses the cluster name while listHolders reads its ledger.
func (n *Node) readLiveHolders(ctx context.Context, name string, listHolders func(*ledger.Ledger) ([]*api.Holding, error)) (ledgerHolders, error) {
	// The task can outlast ctx, so it must not write the results.
	var present ledgerHolders
	var listErr error
	err := n.WithCluster(ctx, name, func(machine *cluster.Cluster) error {
		return machine.ReadLedger(func(epoch string, current *ledger.Ledger) {
			present.epoch, present.version, present.coverage = epoch, current.Version(), current.Coverage()
			present.holders, listErr = listHolders(current)
		})
	})
	if err != nil {
		return ledgerHolders{}, err
	}
	return present, listErr
}

func (n *Node) readCopiedHolders(ctx context.Context, name string, filter api.HolderFilter) (ledgerHolders, error) {
	if err := n.acquireHistorySlot(ctx); err != nil {
		return ledgerHolders{}, err
	}
	defer n.releaseHistorySlot()
	reservation := n.newCopyReservation()
	defer reservation.release()
	if err := reservation.reserveCluster(ctx, name); errors.Is(err, errNoRoomForCopy) {
		// Only this cluster waits, for less time than a copy takes.
		return n.readLiveHolders(ctx, name, func(current *ledger.Ledger) ([]*api.Holding, error) {
			return intervals.CollectHolders(current, filter, n.getMaxHolderCount())
		})
	} else if err != nil {
		return ledgerHolders{}, err
	}
	var state cluster.LedgerState
	err := n.WithCluster(ctx, name, func(machine *cluster.Cluster) (err error) {
		state, err = machine.FreezeLedger()
		return err
	})
	if err != nil {
		return ledgerHolders{}, err
	}
	copied, err := state.Ledger.Thaw()
	if err != nil {
		return ledgerHolders{}, err
	}
	defer copied.Close()
	holders, err := intervals.CollectHolders(copied, filter, n.getMaxHolderCount())
	return ledgerHolders{state.Epoch, state.Version, holders, copied.Coverage()}, err
}

// addStartTimes sets the start times that a replay of at most maxDatingBytes yields. It does not wait for another query.
func (n *Node) addStartTimes(ctx context.Context, name string, filter api.HolderFilter, present ledgerHolders) error {
	if len(present.holders) == 0 {
		return nil
	}
	select {
	case n.historySlot <- struct{}{}:
		defer n.releaseHistorySlot()
	default:
		return nil
	}
	var logBytes int64
	err := n.runOperation(ctx, func(done func(error)) {
		if n.pipeline == nil {
			done(errCatchingUp)
			return
		}
		logBytes = n.pipeline.GetVolume().LogBytes
		done(nil)
	})
	if err != nil {
		return err
	}
	return n.readHistories(ctx, func(histories []*history, verdicts *verdict.Store) error {
		index := slices.IndexFunc(histories, func(start *history) bool { return start.measureReplay(name, logBytes) <= maxDatingBytes })
		if index < 0 {
			return nil
		}
		dated, err := n.searchHolders(histories[index], laterFaults{verdicts: verdicts}, api.HolderQuery{Cluster: present.epoch, HolderFilter: filter, Version: present.version})
		timesByVersion := map[int64]time.Time{}
		for _, holding := range dated.Holders {
			timesByVersion[holding.StartVersion] = holding.StartTime
		}
		for _, holding := range present.holders {
			holding.StartTime = timesByVersion[holding.StartVersion]
		}
		return err
	})
}

// measureReplay returns the size of the file of the cluster name, and of the cell's logs from it until their volume is logBytes.
func (h *history) measureReplay(name string, logBytes int64) int64 {
	if h.start == nil {
		return logBytes
	}
	if listed, hasFile := h.findFile(name); hasFile {
		logBytes += h.start.GetClusterSize(listed)
	}
	return logBytes - h.start.Volume.LogBytes
}
