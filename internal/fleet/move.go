package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/base/revision"
	"github.com/to-harbor/plimsoll/internal/cell/lease"
	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
)

// Node is the part of *node.Node that a Mover uses.
type Node interface {
	Status() api.Status
	GetClusterStatus(name string) api.Status
	GetHealth() *api.Health
	GetCellID() uint64
	GetCellTime() time.Time
	GetDataLossID() uint64
	IsTrial() bool
	IsControlLeader() bool
	GetRevisedConfig() (*config.Config, uint64)
	ApplyConfig(ctx context.Context, settings *config.Config, expectedRevision uint64) error
	ListLocalClusters(ctx context.Context) (map[string]pipeline.ClusterInfo, error)
	SyncInput(ctx context.Context) error
	SyncVerdicts(ctx context.Context) error
	ConfirmRead(ctx context.Context) error
	Propose(ctx context.Context, machineName string, payload []byte) error
	ProposeLifecycle(ctx context.Context, change cluster.Lifecycle) (cluster.Ownership, error)
	ProposeTransferParts(ctx context.Context, parts []cluster.TransferPart) error
	WithCluster(ctx context.Context, name string, task func(*cluster.Cluster) error) error
	Verdicts() (*verdict.Store, error)
	CheckHistory() error
	FindMissingSecret() string
	GetMaxClusters() int
	GetFeatureVersion() feature.Version
	FindFleetConfigVersion(settings *config.Config) feature.Version
}

// Mover keeps this cell in step with the directory, and runs its side of cluster moves. A move is a two-phase commit that
// the source coordinates:
//
//  1. The target copies the verdicts that are final, while the source goes on checking the cluster.
//  2. The source records the move, tells the directory, and fences the cluster.
//  3. The target records the move, and copies the other verdicts, the state, the lease and the incidents. It is
//     fenced there too. If the target has an archive, it waits until that has them.
//  4. The source records the move as done, or its cancellation. This is the decision. It tells the directory.
//  5. The new owner unfences the cluster, and accepts its actions from that result on. The other cell drops its copy.
//
// So at most one cell acknowledges the cluster, and its gap timer runs only while every cell sends its actions to one
// that accepts them. Each step is a compare-and-set in a log, so any node resumes a move by running all steps again.
type Mover struct {
	options   MoverOptions
	node      Node
	ownership *Ownership
	cells     Cells
	// lastPending holds the moves that the last call of ResumeMoves found pending.
	lastPending   map[string]api.Move
	inputRates    inputRates
	failureTimers failureTimers
	balancing     balancingState
	// isRecovered holds the clusters whose alerts RecoverAlerts has recovered for recoveryInstance.
	isRecovered      map[string]bool
	recoveryInstance recoveredInstance
	// stateCopyCount is the number of running calls of copyState.
	stateCopyCount    atomic.Int32
	lastClosureUpload atomic.Pointer[closureUpload]
	// hasCheckedArchive is set once CheckArchive has succeeded, and hasReachedDirectory once SyncDirectory has merged a report.
	hasCheckedArchive, hasReachedDirectory atomic.Bool
}

// MoverOptions has everything that a Mover waits for or draws, so that a simulation can run it. All but Logger and those of the archiver are required.
type MoverOptions struct {
	Node Node
	// Ownership, Incidents and Leases must be the state machines that Node runs.
	Ownership     *Ownership
	Incidents     *incident.Tracker
	Leases        *lease.Table
	Cells         Cells
	Execute       Executor
	DrawAttemptID func() uint64
	CoreCount     int
	Logger        *slog.Logger
	// FlushArchive is archiver.Archiver.Flush.
	FlushArchive func(ctx context.Context, timeout time.Duration) error
	// DetectSuccessor is archiver.Archiver.DetectSuccessor.
	DetectSuccessor func(ctx context.Context) error
	// ListArchivedCells is archiver.Archiver.ListCells.
	ListArchivedCells func(ctx context.Context, fleetID string) ([]string, error)
	// GetTime measures durations. CallsCellsInOrder keeps the Mover from starting goroutines.
	GetTime           func() time.Time
	CallsCellsInOrder bool
}

// NewMover returns the mover of the cell of options.Node.
func NewMover(options MoverOptions) *Mover {
	options.Ownership.getInstance.Store(new(func() uint64 { return options.Node.GetCellID() }))
	options.Ownership.node.Store(&options.Node)
	options.Ownership.incidents.Store(options.Incidents)
	options.Ownership.leases.Store(options.Leases)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	return &Mover{options: options, node: options.Node, ownership: options.Ownership, cells: options.Cells}
}

func (m *Mover) getState() *snapshot { return m.ownership.current.Load() }

func (m *Mover) proposeCommand(ctx context.Context, proposed command) error {
	proposed.Version = formatVersion
	// The layout may move this cell away from the servers of the instance that it replaces.
	if s := m.getState(); proposed.Layout != nil && s.Authority.Key != "" && m.ownership.GetTerm() == 0 {
		proposed.FormerServers = listServers(&s.CellMap, m.ownership.cell)
	}
	if proposed.UnknownSource != "" && !m.node.GetFeatureVersion().Has(feature.DerivedUnknownClusters) {
		proposed.Confirmation, proposed.UnknownSource = new(m.getState().resolveConfirmation(*proposed.Confirmation, proposed.UnknownSource)), ""
	}
	return m.node.Propose(ctx, MachineName, encodeJSON(proposed))
}

// MoveCluster moves a cluster of this cell to another cell, or resumes that move. The move goes on if ctx ends.
// A new move replaces expectedRevision of the cluster's record.
func (m *Mover) MoveCluster(ctx context.Context, request api.MoveRequest, expectedRevision uint64) (api.Move, error) {
	name := request.Cluster
	if err := m.syncCluster(ctx, name); err != nil {
		return api.Move{}, err
	}
	if err := m.checkCellNames(ctx, request.To); err != nil {
		return api.Move{}, err
	}
	if err := m.resumeInboundMove(ctx, request); err != nil {
		return api.Move{}, err
	}
	index := m.ownership.Index()
	previous, route := index.FindMove(name), index.FindRoute(name)
	move := previous
	switch {
	case move.IsPending() && move.To != request.To:
		return move, fmt.Errorf("%w: finish or cancel the move of cluster %s to cell %s first", ErrConflict, name, move.To)
	case route.Cell == "":
		return move, fmt.Errorf("%w: %s", ErrNoOwner, name)
	case route.Cell != m.ownership.cell:
		return move, cmp.Or(m.ownership.CheckCellMap(index), newRedirect(index, name))
	case route.Cell == request.To:
		return api.Move{Generation: move.Generation, From: move.From, To: request.To, Done: true}, cmp.Or(m.keepCluster(ctx, name), m.finalizeMove(ctx, name))
	case !move.IsPending():
		if err := checkMoveRevision(name, move, expectedRevision); err != nil {
			return move, err
		}
		move = api.Move{Generation: move.Generation + 1, From: route.Cell, To: request.To}
		// Nothing is fenced unless the directory, which the move needs, is reachable.
		if err := errors.Join(m.SyncDirectory(ctx), m.finalizeMove(ctx, name)); err != nil {
			return move, err
		}
		if err := m.checkTarget(move.To); err != nil {
			return move, err
		}
	}
	if err := m.cells.CheckReady(ctx, move.To); err != nil {
		return move, err
	}
	move, err := m.selectGeneration(ctx, name, move)
	if err != nil {
		return move, err
	}
	if !previous.IsPending() {
		if err := m.checkEligibility(ctx, name, move.To); err != nil {
			return move, err
		}
		if err := m.checkTransferSize(ctx, name, move.To); err != nil {
			return move, err
		}
		if err := m.sendHistory(ctx, name, move); err != nil {
			return move, err
		}
		if err := m.checkPinUnchanged(ctx, request, index.FindPin(name)); err != nil {
			return move, err
		}
	}
	// The move would supersede an assignment to another cell that only the directory has yet.
	if previous == (api.Move{}) {
		if err := m.keepCluster(ctx, name); err != nil {
			return move, err
		}
		previous = m.buildOwnAssignment()
	}
	// From this entry on, no node acknowledges an action of the cluster. So each acknowledged one precedes the Fence.
	// A higher generation alone would also replace a move that another request has decided meanwhile.
	if err := m.swapMove(ctx, name, previous, move); err != nil {
		return move, err
	}
	return markDone(move), m.runSourceSteps(ctx, name, move)
}

func getMoveRevision(move api.Move) uint64 { return revision.First + move.Generation }

func checkMoveRevision(name string, move api.Move, expectedRevision uint64) error {
	return revision.Check("the record of the moves of cluster "+name, getMoveRevision(move), expectedRevision)
}

func (m *Mover) buildOwnAssignment() api.Move {
	return api.Move{From: m.ownership.cell, To: m.ownership.cell, Done: true}
}

// keepCluster assigns the cluster name to this cell if it is new. It fails if the directory has given it to another.
func (m *Mover) keepCluster(ctx context.Context, name string) error {
	if !m.getState().isUnassigned(name) {
		return nil
	}
	if err := m.commitAssignments(ctx, map[string]api.Move{name: m.buildOwnAssignment()}); err != nil {
		return err
	}
	if index := m.ownership.Index(); index.FindRoute(name).Cell != m.ownership.cell {
		return newRedirect(index, name)
	}
	return nil
}

// CancelMove ends the pending move of a cluster of this cell, which goes on checking it. It needs no other cell. It also
// succeeds if the cluster's last move is cancelled already.
func (m *Mover) CancelMove(ctx context.Context, name string, expectedRevision uint64) (api.Move, error) {
	if err := m.syncCluster(ctx, name); err != nil {
		return api.Move{}, err
	}
	move, err := m.recordCancellation(ctx, name, expectedRevision)
	index := m.ownership.Index()
	switch route := index.FindRoute(name); {
	case err != nil:
		return move, err
	case route.Cell != m.ownership.cell && (move.IsPending() || move.From != m.ownership.cell) && route.Cell != "":
		return move, cmp.Or(m.ownership.CheckCellMap(index), newRedirect(index, name))
	case !move.Cancelled:
		return move, fmt.Errorf("%w: cluster %s is not moving; a move that is decided can only be followed by a move back", ErrConflict, name)
	default:
		return move, m.finalizeMove(ctx, name)
	}
}

// recordCancellation returns the record of the cluster name afterwards. A cancellation takes the next generation, so that
// no entry of the cancelled move has an effect after it in either cell.
func (m *Mover) recordCancellation(ctx context.Context, name string, expectedRevision uint64) (api.Move, error) {
	if move := m.getState().Moves[name]; move.IsPending() && move.From == m.ownership.cell {
		if err := checkMoveRevision(name, move, expectedRevision); err != nil {
			return move, err
		}
		if err := m.swapMove(ctx, name, move, buildCancellation(move)); err != nil {
			return move, err
		}
	}
	return m.getState().Moves[name], nil
}

func buildCancellation(move api.Move) api.Move {
	return api.Move{
		Generation: move.Generation + 1, From: move.To, To: move.From, Done: true, Cancelled: true,
		Lost: move.Lost, Deleted: move.Deleted, DeletedEpoch: move.DeletedEpoch,
	}
}

// swapMove replaces the record expected with move. It has no effect if the cluster name has another.
func (m *Mover) swapMove(ctx context.Context, name string, expected, move api.Move) error {
	if expected == move {
		return nil
	}
	return m.proposeCommand(ctx, command{Moves: map[string]api.Move{name: move}, Expected: map[string]api.Move{name: expected}})
}

// selectGeneration raises the generation of a move above those that deletions of the cluster have taken in either cell.
// It keeps that of a fenced cluster, whose move may be decided already. It sets Lost in a new move.
func (m *Mover) selectGeneration(ctx context.Context, name string, move api.Move) (api.Move, error) {
	isRecorded := m.getState().Moves[name] == move
	remote, err := m.cells.DescribeCluster(ctx, move.To, name)
	if err != nil {
		return move, err
	}
	// This read comes last. If the cluster is not fenced yet, remote is from before any concurrent move.
	local, err := m.readCluster(ctx, name)
	switch {
	case err != nil || local.IsFenced:
		return move, err
	case remote.IsLive:
		return move, newOwnHistoryError(move.To, name)
	}
	if !isRecorded {
		move.Lost = !local.IsLive && m.getState().mayBeLost(name)
		move.Deleted = !local.IsLive && m.getState().wasDeleted(name)
		move.DeletedEpoch = m.options.Leases.GetDeletedEpoch(name)
	}
	move.Generation = max(move.Generation, local.Generation+1, remote.Generation+1, remote.Import.Generation)
	// A move continues the history of an abandoned one only if that came from the same instance of this cell.
	if move.Generation == remote.Import.Generation && (remote.Import.IsFinished || remote.Import.SourceID != m.node.GetCellID()) && !isRecorded {
		move.Generation++
	}
	return move, nil
}

func newOwnHistoryError(cell, name string) error {
	return fmt.Errorf("%w: cell %s has its own history of cluster %s, which the move would replace", ErrConflict, cell, name)
}

// resumeInboundMove has the source resume an unfinished move to this cell. After its decision, the source redirects
// the request here.
func (m *Mover) resumeInboundMove(ctx context.Context, request api.MoveRequest) error {
	move := m.ownership.Index().FindMove(request.Cluster)
	if move.Done || move.To != m.ownership.cell || move.To != request.To {
		return nil
	}
	if err := m.cells.AcceptMove(ctx, move.From, request.Cluster, move); err != nil {
		return err
	}
	return m.node.ConfirmRead(ctx)
}

// AcceptMove handles the call of another cell. The target of move prepares it or, if it is done, commits it. The source
// resumes it. The steps go on if ctx ends.
func (m *Mover) AcceptMove(ctx context.Context, name string, move api.Move) error {
	if err := m.checkMove(ctx, name, move); err != nil {
		return err
	}
	switch recorded := m.getState().Moves[name]; {
	case move.From == m.ownership.cell && isSameMove(move, recorded):
		return m.runSourceSteps(ctx, name, move)
	case !markDone(move).Supersedes(recorded):
		return m.finalizeMove(ctx, name)
	case move.To == m.ownership.cell:
		return m.runTargetSteps(ctx, name, move)
	default:
		return fmt.Errorf("%w: cell %s takes no part in move %d of cluster %s", ErrConflict, m.ownership.cell, move.Generation, name)
	}
}

// checkMove validates a move in the request of another cell, and brings the ownership up to date.
func (m *Mover) checkMove(ctx context.Context, name string, move api.Move) error {
	if err := m.syncCluster(ctx, name); err != nil {
		return err
	}
	if move.Generation == 0 || move.From == move.To || move.Cancelled {
		return fmt.Errorf("%w: a move needs a generation above 0 and two different cells, and must not be cancelled", ErrInvalid)
	}
	return m.checkCellNames(ctx, move.From, move.To)
}

// syncCluster validates name and brings the ownership up to date.
func (m *Mover) syncCluster(ctx context.Context, name string) error {
	if err := cellmap.ValidateName(name); err != nil {
		return fmt.Errorf("%w: cluster (without an epoch): %w", ErrInvalid, err)
	}
	if err := m.node.ConfirmRead(ctx); err != nil {
		return err
	}
	return m.ownership.checkConfirmed(m.getState())
}

// ClusterState is what a cell's action log has made of a cluster.
type ClusterState struct {
	cluster.Ownership
	// IsLive reports that the cell has input of the cluster and evaluates it.
	IsLive bool `json:"is_live,omitempty"`
	// Import is set only by DescribeCluster.
	Import verdict.ImportProgress `json:"import,omitzero"`
}

// DescribeCluster tells the source of a move what this cell has of the cluster name.
func (m *Mover) DescribeCluster(ctx context.Context, name string) (ClusterState, error) {
	if err := m.syncCluster(ctx, name); err != nil {
		return ClusterState{}, err
	}
	store, err := m.node.Verdicts()
	if err != nil {
		return ClusterState{}, err
	}
	local, err := m.readCluster(ctx, name)
	local.Import = store.GetImport(name)
	return local, err
}

// readCluster returns the zero value for a cluster that this cell has never had.
func (m *Mover) readCluster(ctx context.Context, name string) (ClusterState, error) {
	var local ClusterState
	err := m.node.WithCluster(ctx, name, func(state *cluster.Cluster) error {
		local = ClusterState{Ownership: state.Ownership(), IsLive: state.IsLive()}
		return nil
	})
	if errors.Is(err, pipeline.ErrUnknownCluster) {
		return ClusterState{}, nil
	}
	if err != nil {
		return ClusterState{}, err
	}
	return local, nil
}

func (m *Mover) recordMove(ctx context.Context, name string, move api.Move) error {
	if !move.Supersedes(m.ownership.Index().FindMove(name)) {
		return nil
	}
	return m.proposeCommand(ctx, command{Moves: map[string]api.Move{name: move}})
}

func (m *Mover) execute(ctx context.Context, name string, move api.Move, steps func(context.Context) error) error {
	return m.options.Execute(ctx, fmt.Sprint(name, move), steps)
}

// checkCellNames asks the directory about a cell that this one does not know, which may have been added just now.
func (m *Mover) checkCellNames(ctx context.Context, cells ...string) error {
	for _, cell := range cells {
		if _, isKnown := m.ownership.Index().FindCell(cell); isKnown {
			continue
		}
		if err := m.SyncDirectory(ctx); err != nil {
			return err
		}
		if _, isKnown := m.ownership.Index().FindCell(cell); !isKnown {
			return fmt.Errorf("%w: the cell map has no cell %q", ErrInvalid, cell)
		}
	}
	return nil
}

// checkTarget fails unless the cell name may get further clusters.
func (m *Mover) checkTarget(name string) error {
	switch cell, isKnown := m.ownership.Index().FindCell(name); {
	case !isKnown:
		return fmt.Errorf("%w: the cell map has no cell %q", ErrInvalid, name)
	case cell.State != api.CellActive:
		return fmt.Errorf("%w: cell %s is %s", ErrConflict, name, cell.State)
	default:
		return nil
	}
}

func markDone(move api.Move) api.Move {
	move.Done = true
	return move
}

func markPending(move api.Move) api.Move {
	move.Done = false
	return move
}

func isSameMove(a, b api.Move) bool { return markDone(a) == markDone(b) }
