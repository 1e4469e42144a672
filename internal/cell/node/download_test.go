package node

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
)

func TestDownloadAvoidsAPeerWithAHungDisk(t *testing.T) {
	// Only a log write reveals the hung disk to the peers.
	for name, timeout := range map[string]time.Duration{"idle": 15 * time.Second, "writing": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			c := startCell(t, 3, truncateEagerly)
			c.killNode("n3")
			c.appendActions("n1", 5*time.Second)
			c.machines["n2"].HangDisk(time.Hour)
			if name == "writing" {
				require.Error(t, c.submitActions("n1", buildHeartbeat(testCluster, c.lastVersion)))
			}
			c.startNodes("n3")
			require.True(t, c.RunUntil(timeout, c.nodes["n3"].Ready))
		})
	}
}

func TestLeaderKeepsItsLogDuringASlowDownload(t *testing.T) {
	c := startCell(t, 3, func(options *Options) {
		truncateEagerly(options)
		if options.Name == "n3" {
			options.CatchUpBytesPerSecond = 4 << 10
		}
	})
	c.killNode("n3")
	c.appendActions("n1", 5*time.Second)
	c.startNodes("n3")
	c.appendActions("n1", 25*time.Second)
	c.requireChecked(c.lastVersion)
	require.EqualValues(t, 1, testutil.ToFloat64(c.nodes["n3"].metrics.checkpointDownloads))
}

func TestLogVolumeIncludesTheControlLog(t *testing.T) {
	c := startCell(t, 1, useDefaults)
	resume := c.pauseCluster(testCluster, "n1")
	c.appendActions("n1", time.Second)
	inputBytes := c.nodes["n1"].pipeline.GetVolume().LogBytes
	resume()
	c.requireChecked(c.lastVersion)
	require.Greater(t, c.nodes["n1"].pipeline.GetVolume().LogBytes, inputBytes)
}
