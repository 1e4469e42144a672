package fleet

import (
	"context"
	"net/http"
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/fleet/limits"
)

// ListOtherUsage asks every cell but this one what its tenants hold, until ctx ends.
func (v *View) ListOtherUsage(ctx context.Context) []limits.CellReport {
	others := slices.DeleteFunc(v.listCells(), func(cell api.Cell) bool { return cell.Name == v.ownership.cell })
	isStandby, directory := v.ownership.IsLimitStandby(), v.ownership.Index().CellMap().Directory
	return forEachCell(others, func(cell string) limits.CellReport {
		report := limits.CellReport{Cell: cell}
		report.Err = v.callCell(ctx, cell, http.MethodGet, "/v1/usage", nil, &report.Usage)
		report.IsPreferred = isStandby && (cell == directory || report.Usage.IsStandby && cell < v.ownership.cell)
		return report
	})
}
