package fleet

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
)

func TestFailedSynchronizationReloadsTheDirectoryServers(t *testing.T) {
	ownership := newInstance("b", testInstance)
	ownership.SeedPath = filepath.Join(t.TempDir(), "cells.yaml")
	cells := []api.Cell{{Name: "a", Servers: []string{"http://removed:7420"}, Default: true}, {Name: "b", Servers: []string{"http://b:7420"}, Default: true}}
	require.NoError(t, applyCommand(ownership, command{
		Layout:       &api.CellMap{Revision: 1, Directory: "a", Cells: cells},
		Confirmation: &confirmation{Cell: "b", Instance: testInstance, IsRegistered: true},
	}))
	cells[0].Servers, cells[1].Servers = []string{"http://added:7420"}, []string{"http://unlisted:7420"}
	require.NoError(t, cellmap.WriteFile(ownership.SeedPath, cells))
	listServersAfter := func(syncErr error) []string {
		require.Equal(t, syncErr, (&Mover{ownership: ownership}).recordSyncError(syncErr))
		return ownership.ListServers("a")
	}
	require.Equal(t, []string{"http://removed:7420"}, listServersAfter(nil))
	expected := []string{"http://removed:7420", "http://added:7420"}
	require.Equal(t, expected, listServersAfter(ErrUnavailable))
	require.Equal(t, []string{"http://b:7420"}, ownership.ListServers("b"))
	require.NoError(t, os.Remove(ownership.SeedPath))
	require.Equal(t, expected, listServersAfter(ErrUnavailable))
}
