package fleet

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/fleet/membership"
)

// maxBatchMoves keeps a command, and a request with moves, below their size limits.
const maxBatchMoves = 1000

// Report is one cell's copy of the directory, as of a time during the request for it.
type Report struct {
	identity
	// IsRegistered is set in the directory once it has collected every cell's copy, and in another cell once it has
	// merged the directory's.
	IsRegistered bool                 `json:"is_registered,omitempty"`
	Instances    map[string]uint64    `json:"instances,omitempty"`
	Authority    membership.Authority `json:"authority,omitzero"`
	// Buckets lists those in which the caller's copy differs. CellMap.Moves has only their records, and Config is set
	// only if the caller's is older.
	Buckets []int        `json:"buckets,omitempty"`
	CellMap api.CellMap  `json:"cell_map"`
	Config  sharedConfig `json:"config,omitzero"`
	// Attachments has those of the AttachmentBuckets, in which the caller's copy differs.
	AttachmentBuckets []int       `json:"attachment_buckets,omitempty"`
	Attachments       attachments `json:"attachments,omitempty"`
	// Clusters lists the cell's own clusters while it has no copy yet, and so no record of them.
	Clusters []string `json:"clusters,omitempty"`
	// DeletedClusters lists those of which it has only the deletion. They yield to a cluster of that name in another cell.
	DeletedClusters []string `json:"deleted_clusters,omitempty"`
	// HasLostData accompanies Clusters. It is set after a restore or a forced recovery, which may have discarded a copy.
	HasLostData bool `json:"has_lost_data,omitempty"`
	// IsEmpty is set in an instance that has started with empty disks, and has only another cell's copy.
	IsEmpty bool `json:"is_empty,omitempty"`
	// ConfigDigest accompanies Clusters. It is that of the cell's own configuration.
	ConfigDigest string `json:"config_digest,omitempty"`
}

// Update is a request to the directory.
type Update struct {
	Sender identity `json:"sender"`
	// Registers asks the directory to accept this instance of the sender from now on, and no earlier one.
	Registers bool                `json:"registers,omitempty"`
	Moves     map[string]api.Move `json:"moves,omitempty"`
	Config    sharedConfig        `json:"config,omitzero"`
	// Attachments is sent only to a directory whose report has AttachmentBuckets.
	Attachments attachments `json:"attachments,omitempty"`
	// Layout is later than that of a directory which has lost data.
	Layout *api.CellMap `json:"layout,omitempty"`
}

// GetReport returns this cell's copy of the directory. known is the digest of the caller's copy.
func (m *Mover) GetReport(ctx context.Context, known *Digest) (Report, error) {
	if err := m.confirmFleetRead(ctx); err != nil {
		return Report{}, err
	}
	s := m.getState()
	report := Report{
		identity: m.ownership.getIdentity(), IsRegistered: m.ownership.isRegistered(s), Instances: s.Instances, Authority: s.Authority,
		CellMap: *s.index.CellMap(), Buckets: s.getDigest().listDifferentBuckets(known), IsEmpty: m.ownership.isEmptyDirectory(s),
	}
	if report.Instance == 0 {
		return Report{}, fmt.Errorf("%w: the node is starting", ErrUnavailable)
	}
	report.CellMap.Moves = selectBuckets(s.Moves, report.Buckets)
	report.AttachmentBuckets = s.getDigest().Attachments.listDifferentBuckets(&known.Attachments)
	report.Attachments = s.Attachments.selectBuckets(report.AttachmentBuckets)
	if s.Config.Revision > known.ConfigRevision {
		report.Config = s.Config
	}
	if s.Revision > 0 {
		return report, nil
	}
	report.HasLostData = m.node.GetDataLossID() != 0
	settings, _ := m.node.GetRevisedConfig()
	report.ConfigDigest = hashJSON(settings)
	var err error
	report.Clusters, report.DeletedClusters, err = m.listJoiningClusters(ctx)
	return report, err
}

// confirmFleetRead is ConfirmRead for an exchange with another cell, in which a trial takes no part.
func (m *Mover) confirmFleetRead(ctx context.Context) error {
	if m.node.IsTrial() {
		return fmt.Errorf("%w: %s", ErrConflict, trialWarning)
	}
	return m.node.ConfirmRead(ctx)
}

// fetchReport returns the report of the cell that answers at the servers of cell.
func (m *Mover) fetchReport(ctx context.Context, cell string, known *Digest) (Report, error) {
	announced := m.ownership.announcement.Load()
	report, err := m.cells.GetReport(ctx, cell, known)
	if err == nil && report.Cell != cell {
		if cell == m.getDirectory() { // A former directory can have announced them. The present one repeats its announcement.
			m.ownership.announcement.CompareAndSwap(announced, nil)
		}
		err = fmt.Errorf("%w: the servers of cell %s belong to cell %q", ErrUnavailable, cell, report.Cell)
	}
	return report, err
}

func (m *Mover) getDirectory() string { return m.ownership.Index().CellMap().Directory }

func (m *Mover) isDirectory() bool { return m.getDirectory() == m.ownership.cell }

// checkDirectory fails unless this cell can answer as the directory.
func (m *Mover) checkDirectory(ctx context.Context) error {
	if err := m.node.ConfirmRead(ctx); err != nil {
		return err
	}
	if !m.isDirectory() {
		return fmt.Errorf("%w: the directory is in cell %s, not in cell %s", ErrUnavailable, m.getDirectory(), m.ownership.cell)
	}
	if s := m.getState(); !m.ownership.isRegistered(s) {
		return cmp.Or(m.ownership.checkConfirmed(s), fmt.Errorf("%w: the directory in cell %s has yet to hear from every cell", ErrUnavailable, m.ownership.cell))
	}
	return nil
}

// AcceptUpdate commits update in the directory. It fails if the directory then lacks one of its moves, or has another
// configuration.
func (m *Mover) AcceptUpdate(ctx context.Context, update Update) error {
	if update.Layout != nil {
		return m.acceptLaterLayout(ctx, update.Sender, update.Layout)
	}
	if err := m.checkDirectory(ctx); err != nil {
		return err
	}
	if update.Registers {
		return m.registerCell(ctx, update.Sender)
	}
	accepted := command{Moves: update.Moves, Config: update.Config, Attachments: update.Attachments}
	if update.Sender != m.ownership.getIdentity() {
		accepted.Sender = &update.Sender
	}
	if err := m.proposeCommand(ctx, accepted); err != nil {
		return err
	}
	s := m.getState()
	for _, name := range slices.Sorted(maps.Keys(update.Moves)) {
		if move := update.Moves[name]; move.Supersedes(s.Moves[name]) {
			return fmt.Errorf("%w: cluster %s cannot move to cell %s, which is being drained", ErrConflict, name, move.To)
		}
	}
	if update.Config.Revision > 0 && !reflect.DeepEqual(update.Config, s.Config) {
		return fmt.Errorf("%w: the fleet's configuration has changed meanwhile", ErrConflict)
	}
	return nil
}

// acceptLaterLayout makes the directory rebuild itself again. It could not ask a cell that was added after its backup.
func (m *Mover) acceptLaterLayout(ctx context.Context, sender identity, layout *api.CellMap) error {
	if err := m.confirmFleetRead(ctx); err != nil {
		return err
	}
	// Such a cell has the revisions of a drain that the operator has confirmed since.
	if isRemovedIn(&m.getState().CellMap, sender.Cell) {
		return nil
	}
	if err := m.checkLayoutSender(ctx, sender, layout); err != nil {
		return err
	}
	if lacksSuccession(&m.getState().CellMap, layout) {
		return m.proposeCommand(ctx, command{Layout: layout})
	}
	if sender.Cell == layout.Directory && awaitsFormerDirectory(m.ownership.cell, m.ownership.Index().CellMap(), layout) {
		return m.recordSeedSuccessor(ctx, layout)
	}
	merge := m.getState().buildLayoutMerge(layout)
	if !m.isDirectory() || layout.Directory != m.ownership.cell || merge.Layout == nil {
		return nil
	}
	revocation := m.getState().buildRevocation()
	merge.Confirmation, merge.UnknownSource = revocation.Confirmation, revocation.UnknownSource
	return m.proposeCommand(ctx, merge)
}

// registerCell accepts only the instance that answers at the cell's listed servers. So a trial restore on other machines
// never takes the place of the cell.
func (m *Mover) registerCell(ctx context.Context, sender identity) error {
	s := m.getState()
	if cell, isListed := s.index.FindCell(sender.Cell); !isListed || cell.State == api.CellRemoved {
		return fmt.Errorf("%w: the fleet has no cell %q; run 'plimsoll cells add'", ErrConflict, sender.Cell)
	}
	report, err := m.fetchReport(ctx, sender.Cell, s.getDigest())
	if err != nil {
		return err
	}
	if report.identity != sender {
		return newOtherInstanceError(sender.Cell)
	}
	if s.isEmptyReplacement(report) {
		return newEmptyCellError(ErrConflict, sender.Cell)
	}
	if err := m.assignJoiningClusters(ctx, report); err != nil {
		return err
	}
	if s.Instances[sender.Cell] == 0 {
		if err := m.checkAddedCell(ctx, report); err != nil {
			return err
		}
	}
	return m.proposeCommand(ctx, command{
		Instances:         map[string]uint64{sender.Cell: sender.Instance},
		ExpectedInstances: map[string]uint64{sender.Cell: s.Instances[sender.Cell]},
	})
}

func newOtherInstanceError(cell string) error {
	return fmt.Errorf("%w: another instance of cell %s runs at its listed servers; to replace it, run 'plimsoll cells add' "+
		"with the new servers", ErrConflict, cell)
}

// SyncDirectory brings this cell's copy and the directory up to date with each other. It confirms a new or restored cell.
func (m *Mover) SyncDirectory(ctx context.Context) error {
	if err := m.confirmFleetRead(ctx); err != nil {
		return err
	}
	s, own, directory := m.getState(), m.ownership.getIdentity(), m.getDirectory()
	isRegistered := m.ownership.isRegistered(s)
	switch {
	case m.ownership.getMembership(s) == membership.Superseded:
		return errSuperseded
	case directory == own.Cell && isRegistered:
		return nil
	case directory == own.Cell:
		return m.rebuildDirectory(ctx, 0)
	}
	report, err := m.fetchDirectoryReport(ctx, s)
	if err == nil && !isRegistered {
		// From here on the directory refuses what an earlier instance still has in flight, so its next report is final.
		if err = m.cells.SendUpdate(ctx, directory, Update{Sender: own, Registers: true}); err == nil {
			report, err = m.fetchDirectoryReport(ctx, s)
		}
	}
	switch {
	case err != nil:
		return err
	case !report.IsRegistered:
		return fmt.Errorf("%w: the directory in cell %s has yet to hear from every cell", ErrUnavailable, directory)
	case report.Instances[own.Cell] != own.Instance:
		return errors.Join(newOtherInstanceError(own.Cell), m.proposeCommand(ctx, m.getState().buildRevocation()))
	}
	if err := m.mergeReport(ctx, report); err != nil {
		return err
	}
	m.hasReachedDirectory.Store(true)
	if !isRegistered {
		if err := m.confirmCell(ctx, command{}); err != nil {
			return err
		}
	}
	if m.getState().getCellState(own.Cell) == api.CellRemoved {
		return nil
	}
	if err := m.publishMoves(ctx, selectNewer(selectBuckets(m.getState().Moves, report.Buckets), report.CellMap.Moves)); err != nil {
		return err
	}
	return m.publishAttachments(ctx, report)
}

// fetchDirectoryReport fails if this instance or the directory's has been replaced, or if the directory lacks a part of s.
func (m *Mover) fetchDirectoryReport(ctx context.Context, s *snapshot) (Report, error) {
	report, err := m.fetchReport(ctx, m.getDirectory(), s.getDigest())
	if err == nil {
		err = cmp.Or(s.checkDirectoryTerm(report), m.mergeTerms(ctx, report.Authority.Key, report.Authority.Terms))
	}
	switch {
	case err != nil:
		return report, err
	case m.ownership.getMembership(m.getState()) == membership.Superseded:
		return report, errSuperseded
	default:
		// A restored directory refuses a cell that was added after its backup, until it has that cell's layout.
		return report, m.offerLayout(ctx, s, report)
	}
}

// rebuildDirectory seeds a new directory, or completes a restored one. Every record is in the copy of the cell that created
// it, so it needs the copies of all cells. confirmedRevision is that of a layout which the operator has confirmed, or 0.
func (m *Mover) rebuildDirectory(ctx context.Context, confirmedRevision uint64) error {
	layout := *m.ownership.Index().CellMap()
	isConfirmedByOperator := layout.Revision > 0 && layout.Revision == confirmedRevision
	isAccepted := func(cell string) bool { return isConfirmedByOperator || m.getState().RestoredServers.hasCell(cell) }
	// A successor has kept its data, and so is a witness itself.
	isComplete := isConfirmedByOperator || m.getState().Confirmation.IsSuccessor && m.ownership.isConfirmed(m.getState())
	var reports []Report
	instances, holders, deleters := map[string]uint64{}, map[string][]string{}, map[string][]string{}
	var failures []error
	for _, cell := range layout.Cells {
		if cell.State == api.CellRemoved {
			continue
		}
		report, err := m.fetchReport(ctx, cell.Name, &Digest{})
		switch {
		case err != nil:
		case cell.Name == m.ownership.cell && report.identity != m.ownership.getIdentity():
			err = newOtherInstanceError(cell.Name)
		case lacksSuccession(&report.CellMap, &layout):
			// The cell can still get records from the former directory, so its copy is not final.
			err = cmp.Or(m.announceSuccession(ctx, cell.Name), fmt.Errorf("%w: cell %s is learning of the new directory", ErrUnavailable, cell.Name))
		case layout.Revision == 0 && report.CellMap.Revision == 0 && !hasEqualCells(&layout, &report.CellMap):
			err = fmt.Errorf("%w: cells %s and %s were started with different cell maps; restart them with one file that lists every cell", ErrConflict, m.ownership.cell, cell.Name)
		case m.getState().Confirmation.IsSuccessor && m.getState().isEmptyReplacement(report) && !isAccepted(cell.Name):
			// The archive or a backup has the records that only this cell had.
			err = newEmptyCellError(ErrUnavailable, cell.Name)
		default:
			err = errors.Join(m.resolveSecondOwners(ctx, report, ""), m.mergeReport(ctx, report))
			if awaitsFormerDirectory(cell.Name, &report.CellMap, &layout) {
				err = errors.Join(err, m.announceSuccession(ctx, cell.Name))
			}
		}
		failures, reports = append(failures, err), append(reports, report)
		isComplete = isComplete || m.getState().isWitness(cell.Name, report)
		// An added cell that has never registered must still pass checkListedByWitnesses.
		isKnown := layout.Revision == 0 || report.CellMap.Revision > 0 || m.getState().Instances[cell.Name] != 0
		if isEmpty := m.getState().isEmptyReplacement(report); isEmpty && isAccepted(cell.Name) || !isEmpty && isKnown {
			instances[cell.Name] = report.Instance
		}
		for _, name := range report.Clusters {
			holders[name] = append(holders[name], cell.Name)
		}
		for _, name := range report.DeletedClusters {
			deleters[name] = append(deleters[name], cell.Name)
		}
	}
	// The original may have been down only while its servers were replaced.
	if isComplete && errors.Join(failures...) == nil {
		failures = append(failures, m.checkOriginalStopped(ctx, m.getState().RestoredServers.listFormerServers()))
	}
	// A later layout can have further cells, or lack the one that did not answer.
	if m.ownership.Index().CellMap().Revision != layout.Revision {
		return m.SyncDirectory(ctx)
	}
	if err := errors.Join(failures...); err != nil {
		return err
	}
	if !isComplete && layout.Revision > 0 {
		return fmt.Errorf("%w: the directory in cell %s may lack a cell that was added after its backup; %s", ErrUnavailable, m.ownership.cell, confirmationHint)
	}
	if m.ownership.isEmptyDirectory(m.getState()) && !isAccepted(m.ownership.cell) {
		return newEmptyCellError(ErrUnavailable, m.ownership.cell)
	}
	completion := command{Instances: instances, ExpectedInstances: m.getState().Instances}
	if layout.Revision == 0 {
		if err := checkFirstLayout(reports, confirmedRevision); err != nil {
			return err
		}
		maps.Copy(deleters, holders)
		if err := m.assignToHolders(ctx, deleters); err != nil {
			return err
		}
		completion.Layout = buildFirstLayout(layout)
		completion.Layout.Balancing = confirmedRevision == newFleetRevision && m.node.GetFeatureVersion().Has(feature.AutomaticBalancing)
	}
	return m.confirmCell(ctx, completion)
}

// hasEqualCells compares the encodings, in which an empty list of a file equals an absent one of a report.
func hasEqualCells(a, b *api.CellMap) bool {
	return bytes.Equal(encodeJSON(a.Cells), encodeJSON(b.Cells))
}

// assignToHolders keeps each cluster in a cell that has its ledger. Of several, it prefers the home.
func (m *Mover) assignToHolders(ctx context.Context, holders map[string][]string) error {
	index, assignments := m.ownership.Index(), map[string]api.Move{}
	for name, cells := range holders {
		if index.FindMove(name) == (api.Move{}) {
			owner := cells[max(0, slices.Index(cells, index.FindRoute(name).Cell))]
			assignments[name] = api.Move{From: owner, To: owner, Done: true}
		}
	}
	return m.proposeMoves(ctx, assignments)
}

func (m *Mover) proposeMoves(ctx context.Context, moves map[string]api.Move) error {
	return forEachBatch(moves, func(batch map[string]api.Move) error { return m.proposeCommand(ctx, command{Moves: batch}) })
}

// buildFirstLayout pins the clusters that a cell lists to that cell.
func buildFirstLayout(seed api.CellMap) *api.CellMap {
	layout := &api.CellMap{Revision: 1, Directory: seed.Directory, Cells: seed.Cells, Pins: map[string]string{}}
	for _, cell := range seed.Cells {
		for _, pattern := range cell.Clusters {
			layout.Pins[pattern] = cell.Name
		}
	}
	return layout
}

// confirmCell lets this instance acknowledge actions, in one entry with completion. The copy must be up to date.
func (m *Mover) confirmCell(ctx context.Context, completion command) error {
	own := m.ownership.getIdentity()
	if s := m.getState(); s.Confirmation.IsSuccessor && m.ownership.isConfirmed(s) {
		completion.Confirmation, completion.UnknownSource = s.buildCompletedSuccession(), unknownKept
		return m.proposeCommand(ctx, completion)
	}
	// The target of an earlier instance's move may have copied a state that this instance does not have.
	if !m.ownership.isConfirmed(m.getState()) {
		for _, name := range m.listPendingMoves() {
			if _, err := m.recordCancellation(ctx, name, getMoveRevision(m.getState().Moves[name])); err != nil {
				return err
			}
		}
		if err := m.dropIncompleteArrivals(ctx); err != nil {
			return err
		}
	}
	// The first actions must not be evaluated under the configuration of a backup.
	if err := m.applySharedConfig(ctx); err != nil {
		return err
	}
	completion.Confirmation = &confirmation{Cell: own.Cell, Instance: own.Instance, DataLossID: m.node.GetDataLossID(), IsRegistered: true}
	s := m.getState()
	completion.Authority = m.buildGrant(s, m.isDirectory())
	// A restore records its predecessor as a data loss. An empty cell has one if the fleet knew its name.
	if hasPredecessor := s.Authority.Terms[own.Cell] > 0 || m.isDirectory() && s.Revision > 0; hasPredecessor && s.Confirmation.Cell == "" && m.hasGrants() {
		if err := incident.ProposeReplacement(ctx, m.node); err != nil {
			return err
		}
	}
	completion.Confirmation.MayLackAlerts = len(s.listMovedClusters()) > 0
	if err := m.markLostClusters(ctx, s.selectMoves(func(name string) bool { return s.mayLackCluster(own.Cell, name) })); err != nil {
		return err
	}
	completion.UnknownSource = unknownDerived
	return m.proposeCommand(ctx, completion)
}

// buildRevocation returns the command that confirms no instance. It keeps Unknown, which confirmCell could not derive again,
// and the name, which a restore compares.
func (s *state) buildRevocation() command {
	return command{Confirmation: &confirmation{Cell: s.Confirmation.Cell}, UnknownSource: unknownKept}
}

// confirmUpgradedCell lets a cell that had clusters before there was a directory go on under the file's cell map, so that
// the cells of a fleet can be upgraded one by one.
func (m *Mover) confirmUpgradedCell(ctx context.Context) error {
	s, own := m.getState(), m.ownership.getIdentity()
	if s.Revision > 0 || s.Confirmation.Instance != 0 || own.Instance == 0 || m.node.GetDataLossID() != 0 ||
		!slices.ContainsFunc(m.node.Status().Clusters, api.ClusterStatus.HasReported) {
		return nil
	}
	return m.proposeCommand(ctx, command{Confirmation: &confirmation{Cell: own.Cell, Instance: own.Instance}})
}

// mergeReport commits what is newer in report than in this cell's copy.
func (m *Mover) mergeReport(ctx context.Context, report Report) error {
	s := m.getState()
	// The moves come first: a cell that learns of a removal takes over the clusters that have no record.
	err := errors.Join(m.mergeAuthority(ctx, report), m.proposeMoves(ctx, selectNewer(report.CellMap.Moves, s.Moves)), m.mergeAttachments(ctx, report.Attachments))
	var changes command
	switch {
	case m.isDirectory() && report.identity != m.ownership.getIdentity():
		changes = s.buildLayoutMerge(&report.CellMap)
	case !m.isDirectory() && report.CellMap.Revision > s.Revision:
		changes.Layout = cloneLayout(report.CellMap)
	case isRemovedIn(&report.CellMap, m.ownership.cell) && !hasEqualCells(&report.CellMap, &s.CellMap):
		// A removal by 'cells confirm --drained', and the changes after it, can have a lower revision than this copy.
		changes.Layout = cloneLayout(report.CellMap)
		changes.Layout.Revision = s.Revision + 1
	}
	if report.Config.Revision > s.Config.Revision {
		changes.Config = report.Config
	}
	if err != nil || changes.Layout == nil && changes.Config.Revision == 0 {
		return err
	}
	return m.proposeCommand(ctx, changes)
}

// publishMoves returns once the directory has moves, which this cell has committed.
func (m *Mover) publishMoves(ctx context.Context, moves map[string]api.Move) error {
	if m.isDirectory() {
		return nil
	}
	return forEachBatch(moves, func(batch map[string]api.Move) error {
		return m.cells.SendUpdate(ctx, m.getDirectory(), Update{Sender: m.ownership.getIdentity(), Moves: batch})
	})
}

func selectNewer(moves, known map[string]api.Move) map[string]api.Move {
	newer := map[string]api.Move{}
	for name, move := range moves {
		if move.Supersedes(known[name]) {
			newer[name] = move
		}
	}
	return newer
}

func forEachBatch(moves map[string]api.Move, visit func(map[string]api.Move) error) error {
	for names := range slices.Chunk(slices.Sorted(maps.Keys(moves)), maxBatchMoves) {
		batch := make(map[string]api.Move, len(names))
		for _, name := range names {
			batch[name] = moves[name]
		}
		if err := visit(batch); err != nil {
			return err
		}
	}
	return nil
}
