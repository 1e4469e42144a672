// Package cellmap decides which cell owns a cluster. Servers and clients share it, so they agree on every owner.
package cellmap

import (
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// Route is the destination of a cluster's actions. Actions can share a request only if their routes are equal.
type Route struct {
	// Cell is the owner, or the source cell during a move. It is empty if no cell owns the cluster.
	Cell string
	// MovingCluster is the cluster's name during its move, so that the move delays no other cluster.
	MovingCluster string
}

// Index is an immutable lookup table over an api.CellMap. The zero value has no cells.
type Index struct {
	cellMap       api.CellMap
	cellByName    map[string]string
	prefixes      []prefixRule // longest first
	defaultCells  []defaultCell
	isRemoved     map[string]bool
	hasSharedCell bool
}

type prefixRule struct{ prefix, cell string }

type defaultCell struct {
	name string
	seed uint64
}

// NewIndex indexes cellMap, which the caller must not modify afterwards.
func NewIndex(cellMap api.CellMap) *Index {
	index := &Index{cellMap: cellMap, cellByName: map[string]string{}, isRemoved: map[string]bool{}}
	for _, cell := range cellMap.Cells {
		for _, pattern := range cell.Clusters {
			if prefix, isPrefix := strings.CutSuffix(pattern, "*"); isPrefix {
				index.prefixes = append(index.prefixes, prefixRule{prefix, cell.Name})
			} else {
				index.cellByName[pattern] = cell.Name
			}
		}
		index.isRemoved[cell.Name] = cell.State == api.CellRemoved
		index.hasSharedCell = index.hasSharedCell || cell.Shared
		if cell.Default {
			index.defaultCells = append(index.defaultCells, defaultCell{cell.Name, xxh3.HashString(cell.Name)})
		}
	}
	slices.SortFunc(index.prefixes, func(a, b prefixRule) int { return len(b.prefix) - len(a.prefix) })
	return index
}

// CellMap returns the indexed map, which the caller must not modify.
func (x *Index) CellMap() *api.CellMap { return &x.cellMap }

// FindCell returns the cell with the given name.
func (x *Index) FindCell(name string) (api.Cell, bool) {
	for _, cell := range x.cellMap.Cells {
		if cell.Name == name {
			return cell, true
		}
	}
	return api.Cell{}, false
}

// FindMove returns the newest known move of cluster, or the zero Move.
func (x *Index) FindMove(cluster string) api.Move {
	name, _ := action.SplitEpoch(cluster)
	return x.cellMap.Moves[name]
}

// FindRoute returns the route of cluster. All epochs of a cluster have one route. That of a new cluster is its home cell.
func (x *Index) FindRoute(cluster string) Route {
	if len(x.cellMap.Cells) == 0 {
		return Route{}
	}
	name, _ := action.SplitEpoch(cluster)
	move, isAssigned := x.cellMap.Moves[name]
	if move.IsPending() {
		return Route{Cell: move.From, MovingCluster: strings.Clone(name)}
	}
	cell := move.To
	if !isAssigned {
		cell = x.findConfiguredCell(name)
	}
	// A removed cell has no history of any cluster that still leads to it.
	if x.isRemoved[cell] || cell == "" && (x.hasSharedCell || x.FindPin(name) != "") {
		cell = x.cellMap.Directory
	}
	return Route{Cell: cell}
}

// FindPin returns the cell to which the cluster name is pinned by its name, or else by its longest prefix, or "".
func (x *Index) FindPin(name string) string {
	cell, isPinned := x.cellMap.Pins[name]
	for length := len(name); !isPinned && length >= 0 && len(x.cellMap.Pins) > 0; length-- {
		cell, isPinned = x.cellMap.Pins[name[:length]+"*"]
	}
	return cell
}

func (x *Index) findConfiguredCell(name string) string {
	if cell, isListed := x.cellByName[name]; isListed {
		return cell
	}
	for _, rule := range x.prefixes {
		if strings.HasPrefix(name, rule.prefix) {
			return rule.cell
		}
	}
	// Rendezvous hashing makes the owner independent of the order of the cells.
	var owner string
	var highestScore uint64
	for _, cell := range x.defaultCells {
		if score := xxh3.HashStringSeed(name, cell.seed); score >= highestScore {
			owner, highestScore = cell.name, score
		}
	}
	return owner
}

// SelectMoves returns an index that has only the moves of clusters, and so routes only those correctly.
func (x *Index) SelectMoves(clusters ...string) *Index {
	selected := *x
	selected.cellMap.Moves = map[string]api.Move{}
	for _, cluster := range clusters {
		name, _ := action.SplitEpoch(cluster)
		if move, isAssigned := x.cellMap.Moves[name]; isAssigned {
			selected.cellMap.Moves[name] = move
		}
	}
	return &selected
}

// MergeMoves returns an index that has, for each cluster, the newer of its move in x and its move in moves.
func (x *Index) MergeMoves(moves map[string]api.Move) *Index {
	merged := *x
	merged.cellMap.Moves = make(map[string]api.Move, len(x.cellMap.Moves))
	maps.Copy(merged.cellMap.Moves, x.cellMap.Moves)
	for cluster, move := range moves {
		if move.Supersedes(x.cellMap.Moves[cluster]) {
			merged.cellMap.Moves[cluster] = move
		}
	}
	return &merged
}
