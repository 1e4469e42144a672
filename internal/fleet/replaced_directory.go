package fleet

import (
	"context"
	"errors"
	"slices"
	"time"
)

const replacementCheckInterval = 500 * time.Millisecond

// detectReplacement revokes the confirmation of a directory that an instance at other servers has replaced. The other cells
// call only that instance, so this one fetches the layout that offerLayout would have sent. A cell that does not answer is ignored.
func (m *Mover) detectReplacement(ctx context.Context) error {
	s, own := m.getState(), m.ownership.cell
	if s.Directory != own || !m.ownership.isRegistered(s) {
		return nil
	}
	listed, _ := s.index.FindCell(own)
	return errors.Join(forEachCell(s.Cells, func(cell string) error {
		if cell == own || s.isClosed(cell) || s.Instances[cell] == 0 {
			return nil
		}
		report, err := m.fetchReport(ctx, cell, s.getDigest())
		hasLaterLayout := err == nil && report.Instance == s.Instances[cell] && report.CellMap.Revision > s.Revision
		index := findCellIndex(&report.CellMap, own)
		if !hasLaterLayout || index < 0 || slices.Equal(report.CellMap.Cells[index].Servers, listed.Servers) {
			return nil
		}
		// This has no effect if the layout is an edit of this instance since s.
		return m.acceptLaterLayout(ctx, report.identity, &report.CellMap)
	})...)
}
