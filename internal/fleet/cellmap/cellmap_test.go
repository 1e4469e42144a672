package cellmap

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestFindRoutePrecedence(t *testing.T) {
	index := NewIndex(api.CellMap{
		Cells: []api.Cell{
			{Name: "short", Clusters: []string{"eu-*"}},
			{Name: "long", Clusters: []string{"eu-west-*"}},
			{Name: "exact", Clusters: []string{"eu-west-1"}},
			{Name: "rest", Default: true},
		},
		Moves: map[string]api.Move{
			"eu-8": {Generation: 1, From: "short", To: "rest"},
			"eu-9": {Generation: 1, From: "short", To: "rest", Done: true},
		},
	})
	for cluster, expected := range map[string]Route{
		"eu-1":        {Cell: "short"},
		"eu-west-2":   {Cell: "long"},
		"eu-west-1@3": {Cell: "exact"},
		"us-1":        {Cell: "rest"},
		"eu-8@2":      {Cell: "short", MovingCluster: "eu-8"},
		"eu-9":        {Cell: "rest"},
	} {
		require.Equal(t, expected, index.FindRoute(cluster), cluster)
	}
}

func TestDefaultCellsShareClustersInAnyOrder(t *testing.T) {
	cells := []api.Cell{{Name: "c1", Default: true}, {Name: "c2", Default: true}, {Name: "c3", Default: true}, {Name: "c4"}}
	index := NewIndex(api.CellMap{Cells: slices.Clone(cells)})
	slices.Reverse(cells)
	reversed := NewIndex(api.CellMap{Cells: cells})
	clusterCounts := map[string]int{}
	for i := range 3000 {
		cluster := fmt.Sprint("cluster-", i)
		require.Equal(t, index.FindRoute(cluster), reversed.FindRoute(cluster+"@2"))
		clusterCounts[index.FindRoute(cluster).Cell]++
	}
	// The exact counts pin the hash: a release that changed it would reassign running clusters.
	require.Equal(t, map[string]int{"c1": 986, "c2": 1036, "c3": 978}, clusterCounts)
}

func TestMergeMovesKeepsTheNewest(t *testing.T) {
	pending, done := api.Move{Generation: 2, From: "a", To: "b"}, api.Move{Generation: 2, From: "a", To: "b", Done: true}
	index := NewIndex(api.CellMap{})
	for _, step := range []struct{ merged, expected api.Move }{
		{pending, pending},
		{api.Move{Generation: 2, From: "a", To: "c"}, pending},
		{api.Move{Generation: 1, From: "c", To: "a", Done: true}, pending},
		{done, done},
		{pending, done},
	} {
		index = index.MergeMoves(map[string]api.Move{"eu-1": step.merged})
		require.Equal(t, step.expected, index.FindMove("eu-1@4"))
	}
}

func TestMatchPattern(t *testing.T) {
	require.True(t, MatchPattern("eu-1", "eu-1@2"))
	require.True(t, MatchPattern("eu-*", "eu-10"))
	require.True(t, MatchPattern("*", "us-1"))
	require.False(t, MatchPattern("eu-1", "eu-10"))
}

func TestReadFileNamesTheError(t *testing.T) {
	const cell = `name: a, servers: ["http://127.0.0.1:1"]`
	path := filepath.Join(t.TempDir(), "cells.yaml")
	for content, expectedError := range map[string]string{
		``:                   "cells is empty",
		`cells: [{name: A}]`: `cells[0]: name "A" does not match`,
		`cells: [{name: a}]`: "cells[0]: servers is empty",
		`cells: [{name: a, servers: ["127.0.0.1:1"]}]`: "servers[0] must be http://",
		`cells: [{` + cell + `, cluster: [x]}]`:        `line 1: unknown field "cells[0].cluster"`,
		"cells: [{" + cell + "}]\n---\ncells: []":      "line 2: the file has more than one YAML document",
		`cells: [{` + cell + `, default: maybe}]`:      "expected true or false",
		`cells: [{` + cell + `, clusters: ["x@2"]}]`:   `invalid cluster pattern "x@2"`,
		`cells: [{` + cell + `, clusters: [x, x]}]`:    "cluster x is listed twice",
		`cells: [{` + cell + `}, {` + cell + `}]`:      "cells[1]: cell a is listed twice",
		`{cells: [{` + cell + `}], moves: {}}`:         `unknown field "moves"`,
	} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := ReadFile(path)
		require.ErrorContains(t, err, expectedError)
	}
}
