package fleet

import (
	"maps"

	"github.com/to-harbor/plimsoll/api"
)

// unknownSource says where a command's confirmation takes its Unknown from.
type unknownSource string

const (
	// unknownKept is that of the stored confirmation.
	unknownKept unknownSource = "kept"
	// unknownDerived follows from the stored records.
	unknownDerived unknownSource = "derived"
)

// resolveConfirmation returns confirmed with the Unknown that source selects.
func (s *state) resolveConfirmation(confirmed confirmation, source unknownSource) confirmation {
	stored := &s.Confirmation
	// Another node was first, and the clusters that were assigned since then are not lost.
	isRepeated := stored.IsRegistered && stored.Cell == confirmed.Cell && stored.Instance == confirmed.Instance && stored.DataLossID == confirmed.DataLossID
	switch {
	case source == unknownKept || source == unknownDerived && isRepeated:
		confirmed.Unknown = stored.Unknown
	case source == unknownDerived:
		confirmed.Unknown = s.selectMoves(func(name string) bool {
			return s.mayLackCluster(confirmed.Cell, name) || s.Moves[name].IsPending() && s.Moves[name].To == confirmed.Cell
		})
	}
	return confirmed
}

// mayLackCluster reports that cell owns or is receiving the cluster name, and that its action log does not prove that it has it.
func (s *state) mayLackCluster(cell, name string) bool {
	move := s.Moves[name]
	local, isTracked := s.Local[name]
	return move.To == cell && (!isTracked || local.Generation < move.Generation || s.isUnknown(name) || move.Recreated)
}

func (s *state) selectMoves(isSelected func(name string) bool) map[string]api.Move {
	selected := maps.Clone(s.Moves)
	maps.DeleteFunc(selected, func(name string, _ api.Move) bool { return !isSelected(name) })
	return selected
}
