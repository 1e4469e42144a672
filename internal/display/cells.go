package display

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/api"
)

// FormatCellMap returns the rows of a table of cells and of a table of moved clusters.
func FormatCellMap(cellMap api.CellMap) [][]string {
	if len(cellMap.Cells) == 0 {
		return [][]string{{"There is no cell map: one cell owns every cluster."}}
	}
	rows := [][]string{{"CELL", "DEFAULT", "CLUSTERS", "SERVERS"}}
	for _, cell := range cellMap.Cells {
		rows = append(rows, []string{cell.Name, fmt.Sprint(cell.Default), strings.Join(cell.Clusters, ","), strings.Join(cell.Servers, ",")})
	}
	if len(cellMap.Moves) > 0 {
		rows = append(rows, nil, []string{"MOVED CLUSTER", "FROM", "TO", "DONE"})
	}
	for _, cluster := range slices.Sorted(maps.Keys(cellMap.Moves)) {
		move := cellMap.Moves[cluster]
		rows = append(rows, []string{cluster, move.From, move.To, fmt.Sprint(move.Done)})
	}
	return rows
}
