package display

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/api"
)

// FormatCellMap returns the rows of a table of cells, and of a table of clusters.
func FormatCellMap(cellMap api.CellMap) [][]string {
	if len(cellMap.Cells) == 0 {
		return [][]string{{"There is no cell map: one cell owns every cluster."}}
	}
	rows := [][]string{{"CELL", "STATE", "DIRECTORY", "SHARED", "PINS", "SERVERS"}}
	for _, cell := range cellMap.Cells {
		pins := slices.DeleteFunc(slices.Sorted(maps.Keys(cellMap.Pins)), func(pattern string) bool { return cellMap.Pins[pattern] != cell.Name })
		if cellMap.Revision == 0 {
			pins = cell.Clusters
		}
		rows = append(rows, []string{
			cell.Name, cmp.Or(string(cell.State), "active"), fmt.Sprint(cell.Name == cellMap.Directory), fmt.Sprint(cell.TakesUnpinnedClusters()),
			strings.Join(pins, ","), strings.Join(cell.Servers, ","),
		})
	}
	if cellMap.Balancing {
		rows = append(rows, nil, []string{"Automatic balancing is on."})
	}
	if len(cellMap.Moves) > 0 {
		rows = append(rows, nil, []string{"CLUSTER", "OWNER", "MOVING TO"})
	}
	for _, cluster := range slices.Sorted(maps.Keys(cellMap.Moves)) {
		if move := cellMap.Moves[cluster]; move.IsPending() {
			rows = append(rows, []string{cluster, move.From, move.To})
		} else {
			rows = append(rows, []string{cluster, move.To, ""})
		}
	}
	return rows
}

// FormatPlan returns the rows of a table of the cells' loads, and of a table of the planned moves.
func FormatPlan(plan api.Plan) [][]string {
	rows := [][]string{{"CELL", "CLUSTERS", "LOAD", "AFTERWARDS"}}
	for _, cell := range plan.Cells {
		rows = append(rows, []string{cell.Cell, fmt.Sprint(cell.ClusterCount), fmt.Sprintf("%.2f%%", 100*cell.Load), fmt.Sprintf("%.2f%%", 100*cell.PlannedLoad)})
	}
	if len(plan.Moves) == 0 {
		return append(rows, nil, []string{"No cluster needs to move."})
	}
	rows = append(rows, nil, []string{"CLUSTER", "FROM", "TO", "REASON"})
	for _, move := range plan.Moves {
		rows = append(rows, []string{move.Cluster, move.From, move.To, move.Reason})
	}
	return rows
}
