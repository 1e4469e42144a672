package node

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/ingest"
)

type sizedDisk struct {
	vfs.FS
	availableBytes uint64
}

func (d sizedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: d.availableBytes}, nil
}

func (c *testCell) setAvailableSpace(name string, reserveFactor float64) {
	target := c.nodes[name]
	target.Disk = sizedDisk{target.Disk, uint64(reserveFactor * float64(target.options.DiskReserveBytes))}
	c.RunFor(2 * time.Second)
}

func TestDiskLimitsApplyWhenNoMajorityHasSpace(t *testing.T) {
	for name, isPeerDown := range map[string]bool{"both followers": false, "one follower, the other is down": true} {
		t.Run(name, func(t *testing.T) {
			c := startCell(t, 3, useDefaults)
			getLimits := c.nodes["n1"].admission.GetLimits
			c.setAvailableSpace("n2", 1.5)
			require.False(t, getLimits().IsDiskNearReserve)
			if isPeerDown {
				c.killNode("n3")
				c.RunFor(2 * time.Second)
			} else {
				c.setAvailableSpace("n3", 0.75)
			}
			require.True(t, getLimits().IsDiskNearReserve)
			require.Equal(t, ingest.DiskNormal, getLimits().Disk)
			c.setAvailableSpace("n2", 0.75)
			require.ErrorIs(t, c.submitActions("n1", buildActions(1, 1)...), ErrOverloaded)
		})
	}
}
