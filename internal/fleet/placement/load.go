package placement

import "github.com/to-harbor/plimsoll/internal/base/feature"

// Load is what a cell reports of its clusters, and of its ability to take more.
type Load struct {
	// LedgerBytes has a key for each cluster that the cell owns.
	LedgerBytes map[string]int64 `json:"ledger_bytes"`
	// InboundBytes has the ledgers of the clusters that are moving to the cell.
	InboundBytes map[string]int64 `json:"inbound_bytes,omitempty"`
	// LimitBytes is the most that the cell's ledgers may use.
	LimitBytes int64 `json:"limit_bytes"`
	// MaxEpochCount is the most epochs that the cell's clusters may have, or 0 in the reply of an earlier release.
	MaxEpochCount int `json:"max_epoch_count,omitempty"`
	// EarlierEpochCounts has the number of epochs besides the newest, for each cluster that has any.
	EarlierEpochCounts map[string]int `json:"earlier_epoch_counts,omitempty"`
	// InputRates has the weight of input per second, for the clusters that have been in the cell long enough.
	InputRates map[string]int64 `json:"input_rates,omitempty"`
	CoreCount  int              `json:"core_count"`
	// Utilization is the highest api.Member.Utilization of the nodes that have caught up, and CatchUpUtilization that of the others.
	Utilization        float64 `json:"utilization,omitempty"`
	CatchUpUtilization float64 `json:"catch_up_utilization,omitempty"`
	// UnreadyNodeCount counts the members that are unreachable or have not caught up.
	UnreadyNodeCount int `json:"unready_node_count,omitempty"`
	// LaggingCount counts the clusters that the cell does not check as fast as their actions arrive.
	LaggingCount int `json:"lagging_count,omitempty"`
	// IsUpgrading reports that a reachable node has another feature version than the active one.
	IsUpgrading bool `json:"is_upgrading,omitempty"`
	// MissingSecret names a node that cannot read a secret of the cell's receivers, and that secret.
	MissingSecret string `json:"missing_secret,omitempty"`
	// FeatureVersion is the cell's active one. It is 0 in the reply of release 0.2.0.
	FeatureVersion feature.Version `json:"feature_version,omitempty"`
	// ConfigDigest is that of the cell's configuration. It is empty in the reply of release 0.2.0.
	ConfigDigest string `json:"config_digest,omitempty"`
}

// sumLedgerBytes returns the size of the ledgers that the cell has or is receiving, without that of the cluster excluded.
func (l Load) sumLedgerBytes(excluded string) (totalBytes int64) {
	for _, ledgers := range []map[string]int64{l.LedgerBytes, l.InboundBytes} {
		for _, ledgerBytes := range ledgers {
			totalBytes += ledgerBytes
		}
		totalBytes -= ledgers[excluded]
	}
	return totalBytes
}

// countEpochs returns the number of epochs that the cell has or is receiving, without those of the cluster excluded.
func (l Load) countEpochs(excluded string) int {
	count := len(l.LedgerBytes) + len(l.InboundBytes)
	for _, earlierCount := range l.EarlierEpochCounts {
		count += earlierCount
	}
	for _, ledgers := range []map[string]int64{l.LedgerBytes, l.InboundBytes} {
		if _, isCounted := ledgers[excluded]; isCounted {
			count--
		}
	}
	return count - l.EarlierEpochCounts[excluded]
}
