// Package fleet is a node's part in a deployment of several cells: the directory of cells and clusters, which clusters
// its cell may accept, moving a cluster between cells, and the status and alerts of all cells.
//
// Each cell has a copy of the directory in its own control log, so ingest calls another cell only for a new cluster.
package fleet

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/cell/lease"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
	"github.com/to-harbor/plimsoll/internal/fleet/membership"
)

// MachineName is the key of Ownership among a node's state machines.
const MachineName = "moves"

// Errors that refuse a request.
var (
	ErrNoOwner     = errors.New("no cell owns the cluster")
	ErrUnavailable = errors.New("temporarily unavailable")
	ErrInvalid     = errors.New("invalid request")
	ErrConflict    = errors.New("conflicting change")
	ErrNotFound    = errors.New("not found")

	// ErrUnassigned reports a cluster about which this cell has to ask the directory. Mover.AssignClusters resolves it.
	ErrUnassigned = fmt.Errorf("%w: a new cluster is being assigned to a cell", ErrUnavailable)
)

// MisdirectedError refuses a request that names a cluster which this cell does not accept.
type MisdirectedError struct {
	Cluster string
	Route   cellmap.Route
	// IsMixed reports that the request's clusters have different routes, so no one cell accepts it.
	IsMixed bool
	// Index has only the records of the request's clusters. Those of a whole fleet would not fit a frame.
	Index *cellmap.Index
}

// newRedirect returns the refusal of a request about cluster, which the source answers during a move.
func newRedirect(index *cellmap.Index, cluster string) error {
	return &MisdirectedError{Cluster: cluster, Route: cellmap.Route{Cell: index.FindRoute(cluster).Cell}, Index: index.SelectMoves(cluster)}
}

func (e *MisdirectedError) Error() string {
	message := fmt.Sprintf("cluster %s is owned by cell %s", e.Cluster, e.Route.Cell)
	if e.Route.MovingCluster != "" {
		message = fmt.Sprintf("cluster %s is moving between cells", e.Cluster)
	}
	if e.IsMixed {
		message += "; split the request by cell"
	}
	return message
}

// Ownership decides which clusters a cell accepts. It is a pipeline.Observer, and is safe for concurrent use.
type Ownership struct {
	// SeedPath is the file of seed, or "" if it has none. It is set before the first use.
	SeedPath string

	cell string
	// seed is the cell map of the file. It applies until the control log has one.
	seed api.CellMap
	// applied is the state at the node's position in the control log. Only the state machine's methods use it.
	applied state
	// current is the newest state that this process has applied. A node can go back to a checkpoint and replay its log,
	// and a fence must hold meanwhile.
	current atomic.Pointer[snapshot]
	// getInstance returns the ID of this cell. NewMover sets it.
	getInstance atomic.Pointer[func() uint64]
	// node, incidents and leases are set by NewMover.
	node      atomic.Pointer[Node]
	incidents atomic.Pointer[incident.Tracker]
	leases    atomic.Pointer[lease.Table]
	// awaitsFirstSync is set from the start of Mover.Run until this process has asked the fleet.
	awaitsFirstSync atomic.Bool
	// firstSyncAt is the cell's time at the first attempt.
	firstSyncAt atomic.Pointer[time.Time]
	// announcement is the last one that was later than the layout.
	announcement atomic.Pointer[Announcement]
	// isAccessDenied describes the last periodic synchronization with the directory.
	isAccessDenied atomic.Bool
	// configWarning is set by watchConfigs.
	configWarning atomic.Pointer[string]
	// hasStarted is set once the node has been found ready.
	hasStarted atomic.Bool
	// syncFailedAt is the time of the first of the periodic synchronizations that have failed since the last success, or nil.
	syncFailedAt atomic.Pointer[time.Time]
	// reloadedServers holds the directory's servers in the file, as of the last failed synchronization.
	reloadedServers atomic.Pointer[[]string]
}

// snapshot is an immutable state, with the index of the cell map that is in force.
type snapshot struct {
	state
	index         *cellmap.Index
	getDigest     func() *Digest
	getGrantToken func() string
	// listLostCandidates returns the names for which mayBeLost holds, and that are in this cell or moving to it.
	listLostCandidates func() []string
}

// NewOwnership returns the ownership of cell. The first cell of seed keeps the directory. In a deployment of one cell,
// both arguments are zero.
func NewOwnership(cell string, seed api.CellMap) *Ownership {
	if len(seed.Cells) > 0 {
		seed.Directory = seed.Cells[0].Name
	}
	ownership := &Ownership{cell: cell, seed: seed, applied: state{Version: formatVersion}}
	ownership.publishState()
	return ownership
}

func (o *Ownership) publishState() {
	if current := o.current.Load(); current != nil && o.applied.ChangeCount < current.ChangeCount {
		return
	}
	cellMap := o.applied.CellMap
	if cellMap.Revision == 0 || o.cell == "" {
		cellMap = o.applied.SeedSuccessor.applyTo(o.seed)
		cellMap.Moves = o.applied.Moves
	}
	if o.cell != "" {
		cellMap.Term = getDirectoryTerm(&cellMap, o.applied.Authority.Terms)
	}
	published := &snapshot{state: o.applied, index: cellmap.NewIndex(cellMap)}
	published.getDigest = sync.OnceValue(func() *Digest { return computeDigest(&published.state) })
	published.listLostCandidates = sync.OnceValue(func() []string { return published.findLostCandidates(o.cell) })
	published.getGrantToken = sync.OnceValue(func() string {
		return published.Authority.IssueToken(published.Authority.Grant.Cell, published.Authority.Grant.Term).String()
	})
	o.current.Store(published)
}

// Cell returns the name of this cell, which is empty in a deployment of one cell.
func (o *Ownership) Cell() string { return o.cell }

// Index returns the current cell map.
func (o *Ownership) Index() *cellmap.Index { return o.current.Load().index }

// ListServers returns the API URLs of cell: those in the cell map, and then those that only the file has. With the
// latter, a cell finds a directory whose addresses have all changed.
func (o *Ownership) ListServers(cell string) []string {
	listed, _ := o.Index().FindCell(cell)
	servers := slices.Clone(listed.Servers)
	if cell != o.Index().CellMap().Directory || cell == o.cell {
		return servers
	}
	seeded, _ := cellmap.NewIndex(o.seed).FindCell(cell)
	if reloaded := o.reloadedServers.Load(); reloaded != nil {
		seeded.Servers = slices.Concat(seeded.Servers, *reloaded)
	}
	if announced := o.announcement.Load(); announced != nil && announced.Revision > o.Index().CellMap().Revision {
		servers = slices.Clone(announced.Servers)
	}
	for _, server := range seeded.Servers {
		if !slices.Contains(servers, server) {
			servers = append(servers, server)
		}
	}
	return servers
}

// reloadDirectoryServers lets ListServers return the directory's servers that the file has now. It ignores an invalid file.
func (o *Ownership) reloadDirectoryServers() {
	directory := o.Index().CellMap().Directory
	if o.SeedPath == "" || directory == o.cell {
		return
	}
	file, err := cellmap.ReadFile(o.SeedPath)
	if index := findCellIndex(&file, directory); err == nil && index >= 0 {
		o.reloadedServers.Store(&file.Cells[index].Servers)
	}
}

// ListTrustedServers returns the servers whose certificates count as an admin token. The directory includes each cell that
// only its file lists: after a rollback of its disks, it learns of an added cell from that cell's call.
func (o *Ownership) ListTrustedServers() (servers []string) {
	layout := o.Index().CellMap()
	for _, cell := range layout.Cells {
		if cell.State != api.CellRemoved {
			servers = append(servers, o.ListServers(cell.Name)...)
		}
	}
	for _, cell := range o.seed.Cells {
		if layout.Directory == o.cell && findCellIndex(layout, cell.Name) < 0 {
			servers = append(servers, cell.Servers...)
		}
	}
	return servers
}

// OwnsAllClusters reports that no request needs CheckClusters.
func (o *Ownership) OwnsAllClusters() bool { return o.cell == "" && o.CheckFlags() == nil }

// HasSharedConfig reports whether all cells have one configuration.
func (o *Ownership) HasSharedConfig() bool {
	return o.cell != "" && o.current.Load().Config.Revision > 0
}

func (s *snapshot) isInFleet() bool {
	return len(s.Moves) > 0 || s.Revision > 0 || s.Confirmation.Cell != ""
}

// CheckFlags fails if this node was started as if its cell were the only one.
func (o *Ownership) CheckFlags() error { return o.checkFlags(o.current.Load()) }

func (o *Ownership) checkFlags(s *snapshot) error {
	if o.cell != "" || !s.isInFleet() || o.isTrial() {
		return nil
	}
	return fmt.Errorf("%w: the cell is part of a fleet, but this node runs without a cell map; restart it with --cell-map and --cell %s",
		ErrUnavailable, cmp.Or(s.Confirmation.Cell, "NAME"))
}

func (o *Ownership) getIdentity() identity {
	own := identity{Cell: o.cell}
	if getInstance := o.getInstance.Load(); getInstance != nil {
		own.Instance = (*getInstance)()
	}
	return own
}

func (o *Ownership) isConfirmed(s *snapshot) bool {
	return o.cell != "" && o.getMembership(s).IsServing()
}

func (o *Ownership) isRegistered(s *snapshot) bool {
	return o.getMembership(s) == membership.Registered
}

// checkConfirmed fails unless this instance may acknowledge actions.
func (o *Ownership) checkConfirmed(s *snapshot) error {
	switch state, directory := o.getMembership(s), s.index.CellMap().Directory; {
	case state.IsServing() || state == membership.Trial && o.cell == "":
		return nil
	case state == membership.Trial:
		return errTrial
	case state == membership.Superseded:
		return errSuperseded
	case state == membership.Ungranted:
		return fmt.Errorf("%w: the cell has lost data, and has yet to commit its new term", ErrUnavailable)
	case directory == o.cell && o.isEmptyDirectory(s) && !s.RestoredServers.hasCell(o.cell):
		return newEmptyCellError(ErrUnavailable, o.cell)
	case directory == o.cell && s.Revision > 0:
		return fmt.Errorf("%w: cell %s is restored, and waits for every other cell to rebuild the directory; %s", ErrUnavailable, o.cell, confirmationHint)
	case directory == o.cell:
		return fmt.Errorf("%w: cell %s has no directory, and waits for every other cell; %s", ErrUnavailable, o.cell, firstConfirmationHint)
	default:
		return fmt.Errorf("%w: cell %s is new or restored, and waits for the directory in cell %s; a new fleet needs 'plimsoll cells init', and a new or empty cell 'plimsoll cells add'", ErrUnavailable, o.cell, directory)
	}
}

// RecordStart notes that the node has been ready, so that a later loss of quorum does not read as its start.
func (o *Ownership) RecordStart() { o.hasStarted.Store(true) }

// checkStarted fails if the confirmation that s lacks may be in the part of the log that the node has yet to apply.
func (o *Ownership) checkStarted(s *snapshot) error {
	node, state := o.node.Load(), o.getMembership(s)
	if node == nil || state != membership.Unconfirmed && state != membership.Ungranted || o.hasStarted.Load() {
		return nil
	}
	if (*node).Status().Ready {
		o.RecordStart()
		return nil
	}
	return fmt.Errorf("%w: the node is starting, and has yet to load its state and catch up", ErrUnavailable)
}

// isUnfenced reports whether the action log has caught up with a record that makes this cell the owner of epoch. Before
// that, it would ignore an action.
func (s *snapshot) isUnfenced(epoch string) bool {
	name, _ := action.SplitEpoch(epoch)
	local := s.Local[name]
	return local.Generation >= s.Moves[name].Generation && !local.IsFenced
}

// CheckClusters returns an error unless this cell accepts the actions of all clusters. It returns the index by
// which it decided.
func (o *Ownership) CheckClusters(clusters []string) (*cellmap.Index, error) {
	s := o.current.Load()
	if err := o.checkFlags(s); err != nil {
		return nil, err
	}
	if err := o.checkConfirmed(s); err != nil {
		return nil, cmp.Or(o.checkStarted(s), err)
	}
	if o.cell == "" {
		return s.index, nil
	}
	if o.awaitsFirstSync.Load() {
		return nil, ErrUnassigned
	}
	if err := o.checkSeedRoutes(s.index, clusters...); err != nil {
		return nil, err
	}
	var refusal *MisdirectedError
	routes, hasUnassigned := map[cellmap.Route]bool{}, false
	for _, epoch := range clusters {
		route := s.index.FindRoute(epoch)
		if route == (cellmap.Route{Cell: o.cell}) && !s.isUnfenced(epoch) {
			route.MovingCluster, _ = action.SplitEpoch(epoch)
		}
		routes[route] = true
		switch {
		case route == cellmap.Route{Cell: o.cell}:
			hasUnassigned = hasUnassigned || s.isUnassigned(epoch) || o.needsRecord(s, epoch)
		case route.Cell == "":
			return nil, fmt.Errorf("%w: %s is not pinned, and no cell takes other clusters", ErrNoOwner, epoch)
		case refusal == nil:
			refusal = &MisdirectedError{Cluster: epoch, Route: route}
		}
	}
	switch {
	case refusal != nil && len(routes) == 1 && refusal.Route.MovingCluster != "":
		return nil, fmt.Errorf("%w: %s", ErrUnavailable, refusal.Error())
	case refusal != nil:
		refusal.IsMixed = len(routes) > 1
		refusal.Index = s.index.SelectMoves(clusters...)
		return nil, refusal
	case hasUnassigned:
		return nil, ErrUnassigned
	case s.isClosed(o.cell):
		return nil, fmt.Errorf("%w: cell %s is being drained", ErrUnavailable, o.cell)
	default:
		return s.index, nil
	}
}

// isUnassigned is false until the directory exists, because each cluster then stays in its home cell.
func (s *snapshot) isUnassigned(epoch string) bool {
	return s.Revision > 0 && s.index.FindMove(epoch) == api.Move{}
}

// RecheckClusters returns an error unless this cell has owned clusters without interruption since CheckClusters
// returned admittedBy.
func (o *Ownership) RecheckClusters(clusters []string, admittedBy *cellmap.Index) error {
	index, err := o.CheckClusters(clusters)
	if err != nil {
		return err
	}
	for _, cluster := range clusters {
		if index.FindMove(cluster) != admittedBy.FindMove(cluster) {
			return fmt.Errorf("%w: cluster %s moved away and back during the request", ErrUnavailable, cluster)
		}
	}
	return nil
}

// CheckRead returns a MisdirectedError if another cell answers queries about cluster. During a move the source does.
func (o *Ownership) CheckRead(cluster string) error {
	s := o.current.Load()
	if err := o.checkFlags(s); err != nil {
		return err
	}
	if err := o.checkSeedRoutes(s.index, cluster); err != nil {
		return err
	}
	// The source may have finished the move already, and would then redirect back.
	if move := s.index.FindMove(cluster); move.Generation > 0 && move.To == o.cell && !move.Cancelled && (!move.Done || !s.isUnfenced(cluster)) {
		return fmt.Errorf("%w: cluster %s is moving to this cell", ErrUnavailable, cluster)
	}
	if route := s.index.FindRoute(cluster); route.Cell != o.cell && route.Cell != "" {
		return newRedirect(s.index, cluster)
	}
	return nil
}

// AdjustStatus leaves out the clusters that have moved away, and marks those that this cell refuses as unchecked.
func (o *Ownership) AdjustStatus(status api.Status) api.Status {
	s := o.current.Load()
	isSuperseded := o.getMembership(s) == membership.Superseded
	if err := o.checkConfirmed(s); o.cell != "" && status.Ready && err != nil || isSuperseded {
		status.AwaitsDirectory, status.Replaced = o.cell != "", isSuperseded
		status.Warnings = append(slices.Clip(status.Warnings), err.Error())
	}
	if err := o.checkFlags(s); err != nil {
		status.Warnings = append(slices.Clip(status.Warnings), err.Error())
	}
	if o.isTrial() && !status.AwaitsDirectory {
		status.Warnings = append(slices.Clip(status.Warnings), trialWarning)
	}
	if failedAt := o.syncFailedAt.Load(); failedAt != nil && time.Since(*failedAt) > maxSyncLag && o.isConfirmed(s) && s.index.CellMap().Directory != o.cell {
		status.LagsDirectory = true
	}
	if o.isAccessDenied.Load() {
		status.Warnings = append(slices.Clip(status.Warnings),
			"the directory refuses this node's credentials: list its server with 'plimsoll cells add', or check --fleet-token-file")
	}
	status.Warnings = append(slices.Clip(status.Warnings), o.listConfigWarnings()...)
	// A node with missing or wrong flags can lead its cell, and must then page for that cell's clusters.
	cell := cmp.Or(s.Confirmation.Cell, o.cell)
	clusters := make([]api.ClusterStatus, 0, len(status.Clusters))
	for _, cluster := range status.Clusters {
		switch move := s.index.FindMove(cluster.Cluster); {
		case move.Generation > 0 && move.Done && move.To != cell:
			continue
		case !cluster.HasReported() && !s.isAwaitedBy(cell, cluster.Cluster):
			continue
		case move.Generation > 0 && (!move.Done || !s.isUnfenced(cluster.Cluster)):
			markUnchecked(&cluster, api.ReasonMoving)
			cluster.Retired = false
		case isSuperseded:
			markUnchecked(&cluster, api.ReasonReplaced)
		case status.AwaitsDirectory:
			markUnchecked(&cluster, api.ReasonAwaitingDirectory)
		case !cluster.Retired && !o.isTrial() && s.index.FindRoute(cluster.Cluster).Cell != cell:
			status.Warnings = append(slices.Clip(status.Warnings), fmt.Sprintf(
				"this cell has a history of cluster %s, but the cell map does not assign it here", cluster.Cluster))
		}
		if incidents := o.incidents.Load(); cell != "" && incidents != nil && len(cluster.LostWindows) > 0 {
			cluster.Reattached = incidents.IsReattached(cluster.Cluster)
		}
		clusters = append(clusters, cluster)
	}
	status.Cell, status.Clusters = o.cell, clusters
	o.includeLostClusters(s, &status)
	return status
}

// isAwaitedBy reports whether cell lists the cluster name, which its configuration expects. With a shared configuration only
// the home or the owner does. Without one, no other cell need expect the cluster.
func (s *snapshot) isAwaitedBy(cell, name string) bool {
	// A home that is being drained must resolve its page before it is removed.
	if s.Config.Revision > 0 && s.isUnassigned(name) && s.isClosed(s.index.FindRoute(name).Cell) {
		return cell == s.Directory
	}
	return s.index.FindRoute(name).Cell == cell || s.Config.Revision == 0 && s.isUnassigned(name) && cmp.Or(s.index.FindPin(name), cell) == cell
}

func markUnchecked(cluster *api.ClusterStatus, reason api.Reason) {
	cluster.State = api.StateUnchecked
	cluster.Reason = reason
	if cluster.UncheckedUpToVersion == nil {
		cluster.UncheckedUpToVersion = new(cluster.CheckedVersion)
	}
}

// ApplyConfig implements pipeline.Observer.
func (o *Ownership) ApplyConfig(*config.Config, time.Time) {}

// ApplyDispute implements pipeline.Observer.
func (o *Ownership) ApplyDispute(string, api.VersionRange, time.Time) {}

// ApplyResult implements pipeline.Observer. The result of an Unfence opens the cluster for actions. If that took a second
// entry, a crash between the two would leave the gap timer running while no cell accepts the missing action.
func (o *Ownership) ApplyResult(result *cluster.Result, _ time.Time) {
	if result.Outcome.Lifecycle != nil {
		// Only a command of the directory can be refused.
		_ = o.applied.applyCommand(&command{Local: map[string]cluster.Ownership{result.Name: result.Outcome.State.Ownership}})
		o.publishState()
	}
}

// ApplyCommand implements pipeline.StateMachine.
func (o *Ownership) ApplyCommand(payload []byte, _ time.Time) error {
	var decoded command
	if err := json.Unmarshal(payload, &decoded); err != nil {
		return fmt.Errorf("decode a command of the directory: %w", err)
	}
	if decoded.Version != formatVersion {
		return codec.NewVersionError("moves", decoded.Version, formatVersion)
	}
	if err := o.applied.applyCommand(&decoded); err != nil {
		return err
	}
	o.publishState()
	return nil
}

// Freeze implements pipeline.StateMachine.
func (o *Ownership) Freeze() (encode func() []byte) {
	frozen := o.applied
	return func() []byte { return encodeJSON(frozen) }
}

// Restore implements pipeline.StateMachine.
func (o *Ownership) Restore(encoded []byte) error {
	restored := state{Version: formatVersion}
	if len(encoded) > 0 {
		if err := json.Unmarshal(encoded, &restored); err != nil {
			return fmt.Errorf("decode the directory: %w", err)
		}
	}
	if restored.Version < 1 || restored.Version > formatVersion {
		return codec.NewVersionError("moves", restored.Version, formatVersion)
	}
	restored.Version = formatVersion
	o.applied = restored
	o.publishState()
	return nil
}
