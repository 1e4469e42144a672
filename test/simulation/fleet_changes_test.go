package simulation

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/fleet"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica/replicatest"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

const (
	addedCellName = "c"
	// operationTimeout bounds one step of the operator, with its retries.
	operationTimeout = 3 * time.Minute
	// reconciliationTimeout covers the longest delay of a rule, and the refresh after which a webhook gets the open incidents.
	reconciliationTimeout = 125 * time.Second
)

// changeRun is a moveRun whose operator adds a cell, drains one, and replaces one that is lost, from a backup or empty.
type changeRun struct {
	*moveRun
	// drainedCell is empty until a drain has finished.
	drainedCell string
	// isArchiveLost is set if the directory's cell was replaced by one without the alerts of drainedCell.
	isArchiveLost bool
	// successor is the cell that has taken over the directory, or "".
	successor string
}

// runOperation repeats attempt until it succeeds, as an operator repeats a command.
func (r *changeRun) runOperation(description string, attempt func(ctx context.Context) error) {
	r.t.Logf("%v: %s", r.world.GetElapsed(), description)
	lastErr := errors.New("no attempt has ended")
	startCoroutine(r.t, r.world, func(ctx context.Context) {
		for lastErr = attempt(ctx); lastErr != nil && !r.isEnded && r.sleep(ctx, 100*time.Millisecond) == nil; {
			lastErr = attempt(ctx)
		}
	})
	for deadline := r.world.GetElapsed() + operationTimeout; lastErr != nil; r.world.RunFor(pollInterval) {
		require.Less(r.t, r.world.GetElapsed(), deadline, "cannot %s: %v", description, lastErr)
	}
	r.world.RunFor(simulated.DrawDuration(r.random, 0, 8*time.Second>>r.random.IntN(4)))
}

func (r *changeRun) changeCell(ctx context.Context, name string, change api.CellChange) error {
	return r.callCell(ctx, cmp.Or(r.successor, directoryCellName), func(mover *fleet.Mover) error {
		return writeAtCurrentRevision(func(expectedRevision uint64) error { return mover.ChangeCell(ctx, name, change, expectedRevision) })
	})
}

func (r *changeRun) moveCluster(ctx context.Context, cell string, request api.MoveRequest) error {
	return r.callCell(ctx, cell, func(mover *fleet.Mover) error {
		return writeAtCurrentRevision(func(expectedRevision uint64) error {
			_, err := mover.MoveCluster(ctx, request, expectedRevision)
			return err
		})
	})
}

// startRandomMoves makes one attempt at a move every second or so. The cells must finish or cancel each by themselves.
func (r *changeRun) startRandomMoves() {
	if r.isStopping {
		return
	}
	request := api.MoveRequest{Cluster: simulated.Pick(r.random, r.source.fleet.Clusters).Name, To: simulated.Pick(r.random, r.cellNames)}
	for _, cell := range r.cellNames {
		startCoroutine(r.t, r.world, func(ctx context.Context) { _ = r.moveCluster(ctx, cell, request) })
	}
	r.world.Schedule(simulated.DrawDuration(r.random, 0, 2*time.Second), r.startRandomMoves)
}

func (r *changeRun) applyConfig() {
	settings := &config.Config{
		Incidents: config.Incidents{ResolveAfter: config.Duration(resolveAfter), UncheckedAfter: config.Duration(3 * time.Second)},
		Receivers: []config.Receiver{{Name: "pager", Webhook: &config.Webhook{URL: "http://pager", SigningSecret: "key"}}},
	}
	r.runOperation("apply the configuration", func(ctx context.Context) error {
		return r.callCell(ctx, simulated.Pick(r.random, r.cellNames), func(mover *fleet.Mover) error {
			expectedRevision, err := mover.GetConfigRevision(ctx)
			if err != nil {
				return err
			}
			return mover.ApplyConfig(ctx, settings, expectedRevision, true)
		})
	})
}

func (r *changeRun) addCell() {
	r.startInstance(addedCellName, nil)
	r.runOperation("add cell "+addedCellName, func(ctx context.Context) error {
		return r.changeCell(ctx, addedCellName, api.CellChange{Servers: listServers(addedCellName)})
	})
}

// drainCell takes the steps of fleet.DrainCell.
func (r *changeRun) drainCell(name string) {
	emptyCell := func(ctx context.Context) error {
		var plan api.Plan
		err := r.callCell(ctx, cmp.Or(r.successor, directoryCellName), func(mover *fleet.Mover) (err error) {
			plan, err = mover.GetPlan(ctx)
			return err
		})
		for _, move := range plan.Moves {
			if err == nil && move.From == name {
				err = r.moveCluster(ctx, name, api.MoveRequest{Cluster: move.Cluster, To: move.To})
			}
		}
		return err
	}
	for _, state := range []api.CellState{api.CellDraining, api.CellClosed, api.CellRemoved} {
		r.runOperation(fmt.Sprintf("make cell %s %s", name, state), func(ctx context.Context) error {
			if state != api.CellDraining {
				if err := emptyCell(ctx); err != nil {
					return err
				}
			}
			return r.changeCell(ctx, name, api.CellChange{State: state})
		})
	}
	r.drainedCell = name
}

func (r *changeRun) takeBackup(cell string) []byte {
	var archive bytes.Buffer
	r.runOperation("back up cell "+cell, func(ctx context.Context) error {
		member, source := r.pickMember(cell), (*checkpoint.Checkpoint)(nil)
		pin, unpin := context.WithCancel(ctx)
		defer unpin()
		if err := member.ConfirmRead(ctx); err != nil {
			return err
		}
		err := waitForCallback(ctx, func(done func(error)) {
			member.TakeBackupAsync(pin, func(written *checkpoint.Checkpoint, err error) {
				source = written
				done(err)
			})
		})
		if err != nil || r.members[member.name] != member || !r.cells[cell].GetMachine(member.name).IsRunning() {
			return errors.Join(errRequestLost, err)
		}
		archive.Reset()
		return member.WriteArchive(&archive, source)
	})
	return archive.Bytes()
}

// replaceCell stops the cell name for good, and starts another under its name, from backup or, if that is nil, empty.
// The sources then resend all that was acknowledged.
func (r *changeRun) replaceCell(name string, backup []byte) {
	r.t.Logf("%v: replace cell %s from a backup of %d bytes", r.world.GetElapsed(), name, len(backup))
	lost := r.cells[name]
	for _, machine := range lost.GetMembers() {
		lost.StopNode(machine)
	}
	if r.hasNodeFaults {
		r.pager.earlierMessageIDs = maps.Clone(r.pager.seenMessageIDs)
	}
	r.isArchiveLost = name == directoryCellName && r.drainedCell != ""
	r.startRestoredInstance(name, backup)
	r.resendActions()
	if backup == nil {
		r.runOperation("accept the empty cell "+name, func(ctx context.Context) error {
			return r.changeCell(ctx, name, api.CellChange{Servers: listServers(name)})
		})
	}
	var token string
	r.runOperation("confirm the replacement of cell "+name, func(context.Context) error {
		if token = r.pickMember(name).ownership.GetGrantToken(); token == "" {
			return errors.New("the cell has no grant")
		}
		return nil
	})
	r.checkReplacedInstance(lost, token)
}

// startRestoredInstance starts the cell name from backup, or empty if that is nil.
func (r *changeRun) startRestoredInstance(name string, backup []byte) {
	r.startInstance(name, func(machine *simulated.Machine) {
		if backup != nil {
			_, err := node.RestoreBackup(machine.Start().Disk, dataDirectory, bytes.NewReader(backup), node.RestoreOptions{RestoreMode: node.RestoreMode{ReplacedCell: name}})
			require.NoError(r.t, err)
			machine.Kill()
		}
	})
}

func (r *changeRun) resendActions() {
	for _, generated := range r.source.fleet.Clusters {
		r.source.histories[generated.Name].acknowledgements = []acknowledgement{{}}
		var sent []action.Action
		for _, batch := range r.source.acknowledged {
			if batch[0].Cluster == generated.Name {
				sent = append(sent, batch...)
			}
		}
		for batch := range slices.Chunk(sent, 200) {
			r.pendingCount++
			r.sendBatch(batch, func() { r.pendingCount-- })
		}
	}
}

// checkReplacedInstance starts the nodes of replaced again, where no other cell reaches them. They must admit no request of a
// source that has the token of their successor.
func (r *changeRun) checkReplacedInstance(replaced *replicatest.Cell, token string) {
	replaced.StartAll()
	r.runOperation("stop the replaced instance with the new token", func(ctx context.Context) error {
		member := r.members[simulated.Pick(r.random, replaced.GetMembers())]
		if err := errors.Join(member.ConfirmRead(ctx), member.mover.ObserveToken(ctx, token)); err != nil {
			return err
		}
		for _, generated := range r.source.fleet.Clusters {
			if _, err := member.ownership.CheckClusters([]string{generated.Name}); err == nil || errors.Is(err, fleet.ErrUnassigned) {
				r.t.Errorf("the replaced node %s admits cluster %s: its token is %s, and that of its successor %s", member.name, generated.Name, member.ownership.GetGrantToken(), token)
			}
		}
		return nil
	})
	for _, machine := range replaced.GetMembers() {
		replaced.StopNode(machine)
	}
}

// runOperations takes the backup at a random point before the loss, so that it can lack an added cell, a drain and any move.
func (r *changeRun) runOperations() {
	r.applyConfig()
	drained := simulated.Pick(r.random, []string{"b", addedCellName})
	operations := []func(){r.addCell, func() { r.drainCell(drained) }}
	backupIndex := r.random.IntN(len(operations) + 1)
	lossIndex := backupIndex + r.random.IntN(len(operations)+1-backupIndex)
	lost := simulated.Pick(r.random, slices.DeleteFunc([]string{"a", "b", addedCellName}, func(name string) bool {
		return name == addedCellName && backupIndex == 0 || name == drained && lossIndex == len(operations)
	}))
	var backup []byte
	operations = slices.Insert(operations, lossIndex, func() { r.replaceCell(lost, backup) })
	if r.random.IntN(3) > 0 {
		operations = slices.Insert(operations, backupIndex, func() { backup = r.takeBackup(lost) })
	}
	for _, runOperation := range operations {
		runOperation()
	}
}

// listFleetAlerts returns what 'alerts --fleet' would.
func (r *changeRun) listFleetAlerts() (alerts []api.Alert) {
	for _, cell := range r.cellNames {
		require.NoError(r.t, r.scanFeed(r.pickMember(cell), func(_ string, alert api.Alert) error {
			alerts = append(alerts, alert)
			return nil
		}))
	}
	slices.SortStableFunc(alerts, func(a, b api.Alert) int { return int(a.Version - b.Version) })
	return alerts
}

// checkAlerts requires each true alert exactly once. An archive that a replacement has lost may lack some.
func (r *changeRun) checkAlerts() {
	alerts := r.listFleetAlerts()
	if !r.isArchiveLost {
		require.NoError(r.t, r.source.fleet.CompareAlerts(alerts).Err())
	}
	isListed := map[string]bool{}
	for _, alert := range alerts {
		require.False(r.t, isListed[alert.ID], "the fleet's feed repeats alert %s", alert.ID)
		isListed[alert.ID] = true
	}
}

// checkPages requires that the webhook ends up with a page for each open incident of the fleet, or for its group, and no other.
func (r *changeRun) checkPages() {
	r.world.RunFor(reconciliationTimeout)
	for deadline := r.world.GetElapsed() + time.Minute; ; r.world.RunFor(time.Second) {
		var openIDs, repeatedIDs []string
		isOpen := map[string]bool{}
		for _, cell := range r.cellNames {
			for _, open := range r.pickMember(cell).incidents.List(api.IncidentFilter{}, false) {
				openIDs = append(openIDs, cmp.Or(open.Group, open.ID))
				if isOpen[open.ID] {
					repeatedIDs = append(repeatedIDs, open.ID)
				}
				isOpen[open.ID] = true
			}
		}
		slices.Sort(openIDs)
		openIDs = slices.Compact(openIDs)
		pagedIDs := slices.Sorted(maps.Keys(r.pager.openPages))
		if len(repeatedIDs) == 0 && slices.Equal(openIDs, pagedIDs) || r.world.GetElapsed() > deadline {
			require.Empty(r.t, repeatedIDs, "incidents that are open in two cells")
			require.Equal(r.t, openIDs, pagedIDs, "open incidents, and open pages")
			return
		}
	}
}

func runRandomChanges(t *testing.T, seed uint64) uint64 {
	// A later snapshot could overtake the resent actions, which would leave them unchecked.
	return runRandomChangesWith(t, seed, func(config *simulator.Config) { config.SnapshotRate, config.LossRate = 0, 0 })
}

func runRandomChangesWith(t *testing.T, seed uint64, editConfig func(*simulator.Config)) uint64 {
	world := simulated.NewWorld(seed)
	r := &changeRun{moveRun: &moveRun{testFleet: newFleet(t, world)}}
	defer func() { r.isEnded = true }()
	// Every fourth seed has no fault of a node.
	r.hasNodeFaults, r.lossRate = seed%4 != 0, simulated.Pick(r.random, []float64{0, 0.02, 0.05})
	r.startCells()
	r.startSources(newSourceWith(&cell{t: t, world: world, random: world.NewRandom()}, editConfig))
	r.startRandomMoves()
	r.runOperations()
	world.RunFor(faultPeriod + simulated.MaxFaultDuration)

	r.cellNames = slices.DeleteFunc(slices.Clone(r.cellNames), func(name string) bool { return name == r.drainedCell })
	for _, machine := range r.cells[r.drainedCell].GetMembers() {
		r.cells[r.drainedCell].StopNode(machine)
	}
	r.waitUntilComplete()
	r.checkPages()
	for memberIndex := range 3 {
		r.checkOwnedClusters(memberIndex)
	}
	r.checkAlerts()
	return world.GetDigest()
}

func TestRandomFleetChanges(t *testing.T) {
	replicatest.RunSeeds(t, 2, func(t *testing.T, seed uint64) { runRandomChanges(t, seed) })
}
