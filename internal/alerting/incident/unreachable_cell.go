package incident

import (
	"context"
	"fmt"
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
)

// ReachabilityUpdate is the leader's statement of the other cells that have become unreachable, or are no longer.
type ReachabilityUpdate struct {
	// Number must be the next one, so that no update applies twice or after a later one.
	Number uint64 `json:"number"`
	// Observer is the name of this cell. It keeps apart the incidents of cells that share a receiver.
	Observer string            `json:"observer"`
	Begun    []UnreachableCell `json:"begun,omitempty"`
	Ended    []string          `json:"ended,omitempty"`
}

// UnreachableCell has the unescaped error of the last request to the cell Name.
type UnreachableCell struct {
	Name  string `json:"name"`
	Error string `json:"error"`
}

func formatUnreachableCondition(cell string) api.ConditionKey {
	return api.ConditionKey(string(api.IncidentCellUnreachable) + " " + cell)
}

// ListUnreachableCells returns the cells that are recorded as unreachable, and the number of the update that can change
// them. The caller must not modify them.
func (t *Tracker) ListUnreachableCells() (names []string, nextNumber uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.state.UnreachableCells, t.state.ReachabilityUpdateCount + 1
}

// ProposeReachabilityUpdate returns once update is applied.
func ProposeReachabilityUpdate(ctx context.Context, proposer Proposer, update *ReachabilityUpdate) error {
	return proposer.Propose(ctx, MachineName, encodeJSON(command{Reachability: update}))
}

func (s *State) applyReachabilityUpdate(update *ReachabilityUpdate) error {
	if update.Number != s.ReachabilityUpdateCount+1 {
		return fmt.Errorf("%w: reachability update %d does not follow update %d", ErrConflict, update.Number, s.ReachabilityUpdateCount)
	}
	s.ReachabilityUpdateCount++
	s.prepareChange("")
	s.UnreachableCells = slices.DeleteFunc(slices.Clone(s.UnreachableCells), func(name string) bool { return slices.Contains(update.Ended, name) })
	for _, name := range update.Ended {
		s.EnsureCluster("").setCondition(formatUnreachableCondition(name), false, instant{Cell: s.Time})
	}
	for _, begun := range update.Begun {
		s.UnreachableCells = append(s.UnreachableCells, begun.Name)
		s.reportProblem(problem{
			rule: api.IncidentCellUnreachable, severity: api.SeverityCritical, condition: formatUnreachableCondition(begun.Name),
			qualifier: begun.Name + ":" + update.Observer,
			summary:   display.Escape(fmt.Sprintf("Cell %s has not answered cell %s: %s", begun.Name, update.Observer, begun.Error)),
			advice:    "Its clusters may be unchecked, and it may be unable to page. Run plimsoll cells list.",
		})
	}
	return nil
}
