package fleet

import (
	"context"
	"fmt"
	"slices"
)

// An instance with a predecessor gets its grant on an operator's command: 'restore --replace', 'recover', or for one that
// has started empty, 'cells add'. Its address does not suffice. The disks may only be unmounted, and the grant would
// supersede the instance that has the ledgers.

// isEmptyReplacement reports whether report is from an instance that has started empty in place of another, and that the
// directory has yet to accept.
func (s *state) isEmptyReplacement(report Report) bool {
	hasPredecessor := s.Instances[report.Cell] != 0 || s.Authority.Terms[report.Cell] > 0
	// The directory's cell copies the cell map before it is accepted, and keeps that copy if another cell takes over.
	isEmpty := report.IsEmpty || report.CellMap.Revision == 0 && !report.HasLostData
	return hasPredecessor && s.Instances[report.Cell] != report.Instance && isEmpty
}

// isEmptyDirectory reports that this instance has only another cell's copy of the directory.
func (o *Ownership) isEmptyDirectory(s *snapshot) bool {
	return s.Revision > 0 && s.Confirmation.Cell == "" && o.buildObservation(s).Instance.DataLossID == 0
}

// hasCell reports whether 'cells add' has named the cell in this incomplete directory. edits can be nil.
func (edits *restoredServers) hasCell(name string) bool {
	return edits != nil && slices.Contains(edits.Cells, name)
}

func newEmptyCellError(kind error, cell string) error {
	return fmt.Errorf("%w: cell %s has started empty in place of an earlier instance; restore a backup, or if its data is lost for good, "+
		"run 'plimsoll cells add %[2]s URLS'", kind, cell)
}

// acceptEmptyReplacement lets the instance at servers, which 'cells add' has just listed, register.
func (m *Mover) acceptEmptyReplacement(ctx context.Context, cell string, servers []string) error {
	s := m.getState()
	report, err := m.cells.ProbeServers(ctx, cell, servers)
	if err != nil || report.Cell != cell || !s.isEmptyReplacement(report) {
		return err
	}
	return m.proposeCommand(ctx, command{Instances: map[string]uint64{cell: report.Instance}, ExpectedInstances: map[string]uint64{cell: s.Instances[cell]}})
}
