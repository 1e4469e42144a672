// Package placement decides which cell may take a cluster, and which should. It is pure and deterministic.
package placement

import (
	"fmt"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// maxMemoryPercent leaves a cell memory for its own input.
const maxMemoryPercent = 90

// maxEpochPercent leaves a cell room for new epochs of its clusters.
const maxEpochPercent = 90

// Cluster is a cluster that needs a cell.
type Cluster struct {
	Name string
	// LedgerBytes is 0 for a new cluster.
	LedgerBytes int64
	// EarlierEpochCount counts its epochs besides the newest.
	EarlierEpochCount int
	// FeatureVersion is that of the cell which has evaluated the cluster, and 0 for a new cluster.
	FeatureVersion feature.Version
	// ConfigDigest is that of the configuration which the cluster must keep. It is empty if any cell's will do, as in a
	// fleet with one configuration.
	ConfigDigest string
}

// CheckEligibility returns why cell, which has reported load, may not take cluster, or nil. Assignments, plans and moves all ask it.
func CheckEligibility(cluster Cluster, cell api.Cell, load Load) error {
	totalBytes := cluster.LedgerBytes + load.sumLedgerBytes(cluster.Name)
	epochCount := 1 + cluster.EarlierEpochCount + load.countEpochs(cluster.Name)
	switch {
	case cell.State != api.CellActive:
		return fmt.Errorf("cell %s is %s", cell.Name, cell.State)
	case load.MissingSecret != "":
		return fmt.Errorf("cell %s takes no cluster, because %s", cell.Name, load.MissingSecret)
	case cluster.FeatureVersion > max(load.FeatureVersion, feature.Release020):
		return fmt.Errorf("cluster %s needs feature version %d, which cell %s lacks: upgrade all its nodes", cluster.Name, cluster.FeatureVersion, cell.Name)
	case cluster.ConfigDigest != "" && load.ConfigDigest == "":
		return fmt.Errorf("cell %s runs release 0.2.0 and has its own configuration: upgrade it, or run 'plimsoll config apply --fleet'", cell.Name)
	case cluster.ConfigDigest != "" && cluster.ConfigDigest != load.ConfigDigest:
		return fmt.Errorf("cell %s has another configuration than cluster %s: merge them, and run 'plimsoll config apply --fleet'", cell.Name, cluster.Name)
	case load.LimitBytes > 0 && totalBytes > load.LimitBytes/100*maxMemoryPercent:
		return fmt.Errorf("with cluster %s, the ledgers of cell %s would take %d MiB, over %d%% of their limit of %d MiB: raise its --memory-limit, or add a cell",
			cluster.Name, cell.Name, totalBytes>>20, maxMemoryPercent, load.LimitBytes>>20)
	case load.MaxEpochCount > 0 && epochCount > max(1, load.MaxEpochCount*maxEpochPercent/100):
		return fmt.Errorf("with cluster %s, cell %s would have %d clusters and epochs, over %d%% of its limit of %d: raise its --max-clusters, or add a cell",
			cluster.Name, cell.Name, epochCount, maxEpochPercent, load.MaxEpochCount)
	default:
		return nil
	}
}
