package simulated

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/platform"
)

// collectOutcomes returns the contents that a file with the synced content "synced" has after change, over many seeds.
func collectOutcomes(t *testing.T, change func(*Machine, platform.Platform, vfs.File)) map[string]bool {
	outcomes := map[string]bool{}
	for seed := range uint64(200) {
		machine := NewWorld(seed).AddMachine("n1")
		environment := machine.Start()
		file, err := environment.Disk.Create("/file", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, _ = file.Write([]byte("synced"))
		require.NoError(t, file.Sync())
		require.NoError(t, platform.SyncPath(environment.Disk, "/"))
		change(machine, environment, file)
		content, _ := platform.ReadFile(machine.Start().Disk, "/file")
		outcomes[strings.ReplaceAll(string(content), "\x00", "0")] = true
	}
	return outcomes
}

func TestPowerLossLosesOrTearsUnsyncedWritesOfAKilledProcess(t *testing.T) {
	outcomes := collectOutcomes(t, func(machine *Machine, _ platform.Platform, file vfs.File) {
		_, _ = file.Write([]byte("ab"))
		machine.Kill()
		machine.CutPower()
	})
	require.Equal(t, map[string]bool{"synced": true, "synceda": true, "syncedab": true, "synced00": true, "synceda0": true}, outcomes)
}

func TestPowerLossCanUndoAnUnsyncedRename(t *testing.T) {
	outcomes := collectOutcomes(t, func(machine *Machine, environment platform.Platform, _ vfs.File) {
		require.NoError(t, environment.Disk.Rename("/file", "/renamed"))
		machine.CutPower()
	})
	require.Equal(t, map[string]bool{"synced": true, "": true}, outcomes)
}

func TestKillInterruptsATask(t *testing.T) {
	outcomes := collectOutcomes(t, func(machine *Machine, environment platform.Platform, file vfs.File) {
		machine.HangDisk(time.Minute)
		environment.Loop.NewWorker("writer", 1).Submit(func() {
			_, _ = file.Write([]byte("a"))
			_, _ = file.Write([]byte("b"))
		}, func() { t.Error("a task finished on a hung disk") })
		machine.world.RunFor(time.Second)
		machine.Kill()
	})
	require.Equal(t, map[string]bool{"synced": true, "synceda": true, "syncedab": true}, outcomes)
}

func TestPauseDelaysAndBlockDropsMessages(t *testing.T) {
	world := NewWorld(1)
	sender, recipient := world.AddMachine("a").Start().Network, world.AddMachine("b")
	sender.SetPeers(map[string]string{"b": "b:1"})
	var received []string
	recipient.Start().Network.Handle(platform.LaneNode, func(_ string, message []byte) { received = append(received, string(message)) })

	recipient.Pause(2 * time.Second)
	sender.Send("b", platform.LaneNode, []byte("first"))
	unblock := world.Block([]string{"a"}, []string{"b"})
	sender.Send("b", platform.LaneNode, []byte("dropped"))
	unblock()
	sender.Send("b", platform.LaneNode, []byte("second"))
	world.RunFor(time.Second)
	require.Empty(t, received)
	world.RunFor(2 * time.Second)
	require.Equal(t, []string{"first", "second"}, received)
}

func TestPowerCutKeepsAnySubsetOfOverwrittenSectors(t *testing.T) {
	outcomes := map[string]bool{}
	for seed := range uint64(100) {
		machine := NewWorld(seed).AddMachine("n1")
		file, err := machine.GetDisk().Create("file", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(bytes.Repeat([]byte("o"), 2*sectorBytes))
		require.NoError(t, errors.Join(err, file.Sync(), platform.SyncPath(machine.GetDisk(), "/")))
		_, err = file.WriteAt(bytes.Repeat([]byte("n"), 2*sectorBytes), 0)
		require.NoError(t, err)
		machine.CutPower()
		content, err := platform.ReadFile(machine.GetDisk(), "file")
		require.NoError(t, err)
		outcomes[string(content[sectorBytes-1:sectorBytes+1])] = true
	}
	require.Equal(t, map[string]bool{"oo": true, "on": true, "no": true, "nn": true}, outcomes)
}
