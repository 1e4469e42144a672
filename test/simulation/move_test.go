package simulation

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/base/revision"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
	"github.com/to-harbor/plimsoll/internal/fleet"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica/replicatest"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

// moveRun sends actions to two cells while operators move their clusters back and forth.
type moveRun struct {
	*testFleet
	// source holds the ground truth. It is not started, because its batches would mix clusters.
	source  *source
	checker *checker
	// pendingCount counts the unacknowledged batches of actions, and the unfinished requests for a move.
	pendingCount, moveCount int
	isStopping              bool
}

func (r *moveRun) sendActions() {
	now := simulated.Epoch.Add(r.world.GetElapsed()).UnixNano()
	for _, generated := range r.source.fleet.Clusters {
		var batch []action.Action
		for count := r.random.IntN(4); count > 0 && (!r.isStopping || !generated.CanStop()); count-- {
			next := generated.Next(now)
			r.source.histories[generated.Name].addCommit(commit{version: next.Action.Version, time: r.world.GetElapsed(), expected: next.Verdict()})
			batch = append(batch, next.Action)
		}
		if len(batch) > 0 {
			r.pendingCount++
			// A batch that is held back leaves a gap, which then moves with its cluster.
			r.world.Schedule(simulated.DrawDuration(r.random, 0, 2*time.Second>>r.random.IntN(20)), func() {
				r.sendBatch(batch, func() {
					r.pendingCount--
					r.source.acknowledged = append(r.source.acknowledged, batch)
				})
			})
		}
	}
	r.world.Schedule(simulated.DrawDuration(r.random, 0, 2*maxBatchInterval), r.sendActions)
}

func (r *moveRun) sendHeartbeats(generated *simulator.Cluster) {
	r.sendBatch([]action.Action{generated.Heartbeat()}, func() { r.world.Schedule(time.Second, func() { r.sendHeartbeats(generated) }) })
}

// sendBatch offers the actions of one cluster to a node of each cell until one acknowledges them. It decides as the
// handler of POST /v1/actions does.
func (r *moveRun) sendBatch(batch []action.Action, done func()) {
	clusters, isAcknowledged := []string{batch[0].Cluster}, false
	offer := func(member *fleetMember) {
		admittedBy, err := member.ownership.CheckClusters(clusters)
		if errors.Is(err, fleet.ErrUnassigned) && !member.isAssigning {
			member.isAssigning = true
			startCoroutine(r.t, r.world, func(ctx context.Context) {
				_ = member.mover.AssignClusters(ctx, clusters)
				member.isAssigning = false
			})
		}
		if err != nil {
			return
		}
		member.SubmitAsync(ingest.NewRequest(batch), func(submitErr error) {
			member.ConfirmReadAsync(func(readErr error) {
				if submitErr == nil && readErr == nil && member.ownership.RecheckClusters(clusters, admittedBy) == nil && !isAcknowledged {
					isAcknowledged = true
					r.source.histories[clusters[0]].addAcknowledgement(batch[len(batch)-1].Version, r.world.GetElapsed())
					done()
				}
			})
		})
	}
	var send func()
	send = func() {
		if !isAcknowledged {
			for _, cell := range r.cellNames {
				offer(r.pickMember(cell))
			}
			r.world.Schedule(hedgeDelay, send)
		}
	}
	send()
}

// writeAtCurrentRevision repeats write as the client does.
func writeAtCurrentRevision(write func(expectedRevision uint64) error) error {
	for expectedRevision := uint64(revision.First); ; {
		err := write(expectedRevision)
		mismatch, isMismatch := errors.AsType[*revision.MismatchError](err)
		if !isMismatch {
			return err
		}
		expectedRevision = mismatch.Current
	}
}

// startMove repeats a request, on any node of any cell, until it succeeds. Requests for both directions overlap.
func (r *moveRun) startMove(request api.MoveRequest) {
	r.pendingCount++
	startCoroutine(r.t, r.world, func(ctx context.Context) {
		for isDone := false; !isDone; {
			var move api.Move
			err := r.callCell(ctx, simulated.Pick(r.random, r.cellNames), func(mover *fleet.Mover) (err error) {
				return writeAtCurrentRevision(func(expectedRevision uint64) (err error) {
					move, err = mover.MoveCluster(ctx, request, expectedRevision)
					return err
				})
			})
			isDone = err == nil || r.isEnded
			r.moveCount = max(r.moveCount, int(move.Generation))
		}
		r.pendingCount--
	})
}

// startCancellation asks each cell once to cancel the move of the cluster name.
func (r *moveRun) startCancellation(name string) {
	for _, cell := range r.cellNames {
		startCoroutine(r.t, r.world, func(ctx context.Context) {
			_ = r.callCell(ctx, cell, func(mover *fleet.Mover) error {
				return writeAtCurrentRevision(func(expectedRevision uint64) error {
					_, err := mover.CancelMove(ctx, name, expectedRevision)
					return err
				})
			})
		})
	}
}

// checkOwners requires that at most one cell has only nodes that admit the actions of a cluster. A single node that
// lags can admit a request, but then fails to confirm it.
func (r *moveRun) checkOwners() {
	for _, generated := range r.source.fleet.Clusters {
		ownerCount := 0
		for _, cell := range r.cellNames {
			isOwner := true
			for _, name := range r.cells[cell].GetMembers() {
				_, err := r.members[name].ownership.CheckClusters([]string{generated.Name})
				isOwner = isOwner && err == nil
			}
			if isOwner {
				ownerCount++
			}
		}
		require.LessOrEqual(r.t, ownerCount, 1, "owners of %s at %v", generated.Name, r.world.GetElapsed())
	}
	r.world.Schedule(pollInterval, r.checkOwners)
}

// checkMember runs before every callback of member.
func (r *moveRun) checkMember(member *fleetMember) {
	if member.isReplaced() {
		return
	}
	store, _ := member.Verdicts()
	for _, status := range member.ownership.AdjustStatus(member.Status()).Clusters {
		h := r.source.histories[status.Cluster]
		if due := h.getAcknowledgedVersion(r.world.GetElapsed() - freshnessLimit); status.State == api.StateCurrent && status.CheckedVersion < due {
			r.checker.fail(member.process, "false current: %s is checked to %d, but %d was acknowledged", status.Cluster, status.CheckedVersion, due)
		}
		first := member.checkedVersions[status.Cluster] + 1
		if store != nil && status.CheckedVersion >= first && member.ownership.CheckRead(status.Cluster) == nil {
			if r.checker.checkVerdicts(member.process, store, h, first, status.CheckedVersion) {
				member.checkedVersions[status.Cluster] = status.CheckedVersion
			}
		}
	}
}

// isComplete reports whether every member is ready, and has checked each cluster that it lists to its end.
func (r *moveRun) isComplete() bool {
	listedCount := 0
	for _, cell := range r.cellNames {
		for _, name := range r.cells[cell].GetMembers() {
			status := r.members[name].ownership.AdjustStatus(r.members[name].Status())
			isIncomplete := func(listed api.ClusterStatus) bool {
				return listed.State != api.StateCurrent || listed.CheckedVersion != r.source.histories[listed.Cluster].LastVersion()
			}
			if !status.Ready || status.Phase != api.PhaseServing || slices.ContainsFunc(status.Clusters, isIncomplete) {
				return false
			}
			listedCount += len(status.Clusters)
		}
	}
	return r.pendingCount == 0 && r.source.isDrained() && listedCount == 3*len(r.source.histories)
}

// checkOwnedClusters requires the true verdicts at each cluster's owner, and its open incidents there alone.
func (r *moveRun) checkOwnedClusters(memberIndex int) {
	for _, cell := range r.cellNames {
		member := r.members[r.cells[cell].GetMembers()[memberIndex]]
		store, err := member.Verdicts()
		require.NoError(r.t, err, member.name)
		for _, generated := range r.source.fleet.Clusters {
			if member.ownership.CheckRead(generated.Name) != nil {
				require.Empty(r.t, member.incidents.List(api.IncidentFilter{Cluster: generated.Name}, false), "incidents on %s", member.name)
				continue
			}
			actual := r.checker.listVerdicts(store, generated.Name, 1, generated.LastVersion())
			require.True(r.t, slices.EqualFunc(slices.Collect(generated.ExpectedVerdicts()), actual, func(a, b api.Verdict) bool {
				return a.ID == b.ID && a.Verdict == b.Verdict && slices.Equal(a.Rules, b.Rules)
			}), "verdicts of %s on %s", generated.Name, member.name)
		}
	}
}

// checkFeeds requires each alert in the feed of exactly one cell.
func (r *moveRun) checkFeeds(memberIndex int) {
	var alerts []api.Alert
	for _, cell := range r.cellNames {
		store, err := r.members[r.cells[cell].GetMembers()[memberIndex]].Verdicts()
		require.NoError(r.t, err)
		cellAlerts, err := store.ListAlerts(api.AlertQuery{})
		require.NoError(r.t, err)
		alerts = append(alerts, cellAlerts...)
	}
	slices.SortStableFunc(alerts, func(a, b api.Alert) int { return int(a.Version - b.Version) })
	require.NotEmpty(r.t, alerts)
	require.NoError(r.t, r.source.fleet.CompareAlerts(alerts).Err())
}

// startSources sends the actions of generator, and starts the checks that run throughout.
func (r *moveRun) startSources(generator *source) {
	r.source = generator
	r.checker = &checker{t: r.t, world: r.world, source: r.source, random: r.world.NewRandom()}
	r.world.BeforeCallback = func(name string) { r.checkMember(r.members[name]) }
	r.sendActions()
	r.checkOwners()
	for _, generated := range r.source.fleet.Clusters {
		r.sendHeartbeats(generated)
	}
}

// waitUntilComplete ends the loss of calls and the new actions.
func (r *moveRun) waitUntilComplete() {
	r.lossRate, r.isStopping = 0, true
	for deadline := r.world.GetElapsed() + 2*time.Minute; !r.isComplete(); r.world.RunFor(pollInterval) {
		if r.world.GetElapsed() < deadline {
			continue
		}
		for _, cell := range r.cellNames {
			member := r.pickMember(cell)
			r.t.Logf("%sstatus: %+v", r.cells[cell].DescribeNodes(), member.ownership.AdjustStatus(member.Status()))
		}
		require.FailNow(r.t, "no progress", "%d pending requests", r.pendingCount)
	}
	r.world.RunFor(freshnessLimit)
}

func runRandomMoves(t *testing.T, seed uint64) uint64 {
	return runRandomMovesWith(t, seed, func(*moveRun) {})
}

func runRandomMovesWith(t *testing.T, seed uint64, scheduleFaults func(*moveRun)) uint64 {
	world := simulated.NewWorld(seed)
	r := &moveRun{testFleet: newFleet(t, world)}
	defer func() { r.isEnded = true }()
	r.startCells()
	r.startSources(newSource(&cell{t: t, world: world, random: world.NewRandom()}))
	for delay := time.Second; delay < faultPeriod; delay += simulated.DrawDuration(r.random, 0, time.Second) {
		request := api.MoveRequest{Cluster: simulated.Pick(r.random, r.source.fleet.Clusters).Name, To: simulated.Pick(r.random, r.cellNames)}
		world.Schedule(delay, func() { r.startMove(request) })
		if r.random.IntN(2) == 0 {
			world.Schedule(delay+simulated.DrawDuration(r.random, 0, 2*time.Second), func() { r.startCancellation(request.Cluster) })
		}
	}
	// Every fourth seed has no fault of a node, and so finishes many more moves.
	for _, name := range r.cellNames {
		if seed%4 != 0 {
			r.cells[name].ScheduleFaults(faultPeriod, false)
		}
	}
	r.lossRate = simulated.Pick(r.random, []float64{0, 0.05, 0.15})
	scheduleFaults(r)
	world.RunFor(faultPeriod + simulated.MaxFaultDuration)

	r.waitUntilComplete()
	require.Positive(t, r.moveCount)
	for memberIndex := range 3 {
		r.checkOwnedClusters(memberIndex)
		r.checkFeeds(memberIndex)
	}
	return world.GetDigest()
}

func TestRandomMoves(t *testing.T) {
	replicatest.RunSeeds(t, 4, func(t *testing.T, seed uint64) { runRandomMoves(t, seed) })
}

func TestSeedReproducesMoves(t *testing.T) {
	require.Equal(t, runRandomMoves(t, 4), runRandomMoves(t, 4))
}
