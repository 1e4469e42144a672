package fleet

import (
	"slices"

	"github.com/to-harbor/plimsoll/api"
)

// restoredServers describes the edits of a restored directory that lacks the copy of some cell. Such a copy can have other
// edits under the same revisions. No cell copies the directory's layout until that has merged them all.
type restoredServers struct {
	// BaseRevision is that of the newest copy which the layout includes.
	BaseRevision uint64 `json:"base_revision"`
	// Cells names the cells whose servers the edits have set.
	Cells []string `json:"cells"`
	// FormerServers lists the servers that the directory's cell had before each edit. The original instance may return there.
	FormerServers []string `json:"former_servers,omitempty"`
}

// buildLayoutMerge returns the command that adds to the directory's layout what it lacks of copied, which is another
// cell's. Its Layout is nil if there is nothing to add.
func (s *state) buildLayoutMerge(copied *api.CellMap) command {
	merge := command{Layout: recoverLayout(&s.CellMap, copied), ReplacedRevision: s.Revision, RestoredServers: s.RestoredServers}
	if edits := s.RestoredServers; edits != nil && copied.Revision > edits.BaseRevision {
		merge.Layout = mergeLayouts(&s.CellMap, copied, func(cell string) bool { return slices.Contains(edits.Cells, cell) })
		merge.RestoredServers = &restoredServers{BaseRevision: copied.Revision, Cells: edits.Cells, FormerServers: edits.FormerServers}
	}
	return merge
}

// addCell returns edits with one more, of the cell name in a layout of revision that lists directoryServers. edits can be nil.
func (edits *restoredServers) addCell(name string, revision uint64, directoryServers []string) *restoredServers {
	if edits == nil {
		edits = &restoredServers{BaseRevision: revision}
	}
	formerServers := slices.Concat(edits.FormerServers, directoryServers)
	slices.Sort(formerServers)
	return &restoredServers{BaseRevision: edits.BaseRevision, Cells: append(slices.Clip(edits.Cells), name), FormerServers: slices.Compact(formerServers)}
}

// listFormerServers returns FormerServers. edits can be nil.
func (edits *restoredServers) listFormerServers() []string {
	if edits == nil {
		return nil
	}
	return edits.FormerServers
}
