package limits

import (
	"maps"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// CollectReports returns the result of askCells, completed by the clusters that have moved during that call. getMoves returns
// the records of the directory.
//
// The cells answer at different times, so a cluster is in no report if its target answers before a move and its source after
// it. The target's next report has it. A cluster that is retired, deleted or has never reported stays absent.
func CollectReports(askCells func() ([]CellReport, error), getMoves func() map[string]api.Move) ([]CellReport, error) {
	earlierMoves := getMoves()
	reports, err := askCells()
	absent := maps.Clone(getMoves())
	takeAbsent(absent, reports)
	// With a cell that does not answer, no limit reads within.
	if err != nil || len(absent) == 0 || slices.ContainsFunc(reports, func(report CellReport) bool { return report.Err != nil }) {
		return reports, err
	}
	laterReports, err := askCells()
	if err != nil {
		return laterReports, err
	}
	// The later reports are the newer ones, so the earlier only add what those have missed.
	missed := maps.Clone(getMoves())
	takeAbsent(missed, laterReports)
	last := &laterReports[len(laterReports)-1].Usage
	last.Clusters = append(last.Clusters, takeAbsent(missed, reports)...)
	for _, name := range slices.Sorted(maps.Keys(missed)) {
		if move := missed[name]; move.Generation > earlierMoves[name].Generation && move.From != move.To && !move.Deleted {
			last.Clusters = append(last.Clusters, api.ClusterUsage{Cluster: name, Reason: api.ReasonMoving})
		}
	}
	return laterReports, nil
}

// takeAbsent returns the clusters of reports that absent has, and deletes those from it.
func takeAbsent(absent map[string]api.Move, reports []CellReport) (found []api.ClusterUsage) {
	for _, report := range reports {
		for _, cluster := range report.Usage.Clusters {
			name, _ := action.SplitEpoch(cluster.Cluster)
			if _, isAbsent := absent[name]; isAbsent {
				found = append(found, cluster)
				delete(absent, name)
			}
		}
	}
	return found
}
