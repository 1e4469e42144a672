package cellmap

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestReadFileKeepsTextOfUnquotedNames(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cells.yaml")
	require.NoError(t, os.WriteFile(path, []byte(`cells:
  - {name: 01, servers: ["http://a"], clusters: [007, 1.10, no]} # comment
  - {<<: {name: b}, servers: ["http://b"], clusters: , default: yes}
`), 0o600))
	cellMap, err := ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, []api.Cell{
		{Name: "01", Servers: []string{"http://a"}, Clusters: []string{"007", "1.10", "no"}},
		{Name: "b", Servers: []string{"http://b"}, Default: true},
	}, cellMap.Cells)
}
