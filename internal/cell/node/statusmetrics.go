package node

import (
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/offheap"
)

var metricDescriptions []*prometheus.Desc

func describeMetric(name, help string, labels ...string) *prometheus.Desc {
	description := prometheus.NewDesc(name, help, labels, nil)
	metricDescriptions = append(metricDescriptions, description)
	return description
}

var (
	quorumGauge           = describeMetric("plimsoll_quorum", "1 if the node has proof of a quorum from the last second.")
	readyGauge            = describeMetric("plimsoll_ready", "1 if the node has caught up and is in a quorum.")
	controlLeaderGauge    = describeMetric("plimsoll_control_leader", "1 if the node leads the control log.")
	repairingGauge        = describeMetric("plimsoll_repairing", "1 while the node is ready, but has yet to fetch older history from its peers.")
	backlogGauge          = describeMetric("plimsoll_backlog_actions", "Committed actions that wait for evaluation or for their result.")
	ledgerBytesGauge      = describeMetric("plimsoll_ledger_bytes", "Size of all ledgers.")
	ledgerResidentGauge   = describeMetric("plimsoll_ledger_resident_bytes", "Memory of all ledgers, with its free space. It is outside the Go heap.")
	ledgerReservedGauge   = describeMetric("plimsoll_ledger_reserved_bytes", "The most that acknowledged actions can add to the ledgers.")
	ledgerLimitGauge      = describeMetric("plimsoll_ledger_limit_bytes", "Limit on the sum of the size and the reservation of all ledgers.")
	diskAvailableGauge    = describeMetric("plimsoll_disk_available_bytes", "Free space in the data directory's file system.")
	diskReserveGauge      = describeMetric("plimsoll_disk_reserve_bytes", "Free space below which actions are refused.")
	logBytesGauge         = describeMetric("plimsoll_log_bytes", "Size of the log files.")
	checkpointBytesGauge  = describeMetric("plimsoll_checkpoint_bytes", "Size of the newest checkpoint.")
	verdictStoreGauge     = describeMetric("plimsoll_verdict_store_bytes", "Size of the verdicts and alerts in the newest checkpoint.")
	logWrittenCounter     = describeMetric("plimsoll_log_written_bytes_total", "Bytes appended to the log files.")
	shardAvailableGauge   = describeMetric("plimsoll_shard_available", "1 if the action log had a quorum in the last second.", "shard")
	memberReachableGauge  = describeMetric("plimsoll_member_reachable", "1 if the member was heard from in the last second.", "member")
	awaitedPeerGauge      = describeMetric("plimsoll_awaited_peer", "1 while a node cannot take part in the cell because of the peer.", "waiting_node", "peer", "reason")
	currentGauge          = describeMetric("plimsoll_cluster_current", "1 if the cluster is current, 0 if it is unchecked.", "cluster")
	uncheckedGauge        = describeMetric("plimsoll_cluster_unchecked", "1 for the reason why a cluster is unchecked.", "cluster", "reason")
	checkedVersionGauge   = describeMetric("plimsoll_cluster_checked_version", "End of the evaluated chain.", "cluster")
	versionLagGauge       = describeMetric("plimsoll_cluster_unchecked_versions", "Highest known version minus the checked version.", "cluster")
	lostWindowsGauge      = describeMetric("plimsoll_cluster_lost_windows", "Lost windows of the epoch so far.", "cluster")
	disputedWindowsGauge  = describeMetric("plimsoll_cluster_disputed_windows", "Windows whose published verdicts a majority of the nodes contradicted.", "cluster")
	findingsGauge         = describeMetric("plimsoll_cluster_findings", "Conditions that stand, and that no exception covers.", "cluster", "rule", "severity")
	exceptedFindingsGauge = describeMetric("plimsoll_cluster_excepted_findings", "Conditions that stand under an exception.", "cluster", "rule")
	coverageGapsGauge     = describeMetric("plimsoll_cluster_coverage_gaps", "Things that the source says it does not check.", "cluster")
	uncoveredRuleGauge    = describeMetric("plimsoll_cluster_uncovered_rule", "1 for each rule that a coverage gap switches off or limits.", "cluster", "rule")
)

// statusCollector derives gauges from the status at each scrape, so that they are never staler than it.
type statusCollector func() api.Status

func (statusCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range metricDescriptions {
		descriptions <- description
	}
}

func (c statusCollector) Collect(output chan<- prometheus.Metric) {
	emit := func(description *prometheus.Desc, value float64, labels ...string) {
		output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	toNumber := map[bool]float64{true: 1}
	status := c()
	emit(quorumGauge, toNumber[status.Quorum])
	emit(readyGauge, toNumber[status.Ready])
	emit(controlLeaderGauge, toNumber[status.ControlLeader == status.Node])
	emit(repairingGauge, toNumber[status.Phase == api.PhaseRepairing])
	emit(backlogGauge, float64(status.BacklogActions))
	emit(ledgerBytesGauge, float64(status.Memory.LedgerBytes))
	emit(ledgerResidentGauge, float64(offheap.CountResidentBytes()))
	emit(ledgerReservedGauge, float64(status.Memory.ReservedBytes))
	emit(ledgerLimitGauge, float64(status.Memory.LimitBytes))
	emit(diskAvailableGauge, float64(status.Disk.AvailableBytes))
	emit(diskReserveGauge, float64(status.Disk.ReserveBytes))
	emit(logBytesGauge, float64(status.Disk.LogBytes))
	emit(checkpointBytesGauge, float64(status.Disk.CheckpointBytes))
	emit(verdictStoreGauge, float64(status.Disk.VerdictStoreBytes))
	output <- prometheus.MustNewConstMetric(logWrittenCounter, prometheus.CounterValue, float64(status.Disk.LogWrittenBytes))
	for _, shard := range status.Shards {
		emit(shardAvailableGauge, toNumber[shard.Available], strconv.Itoa(shard.Shard))
	}
	for _, member := range status.Members {
		emit(memberReachableGauge, toNumber[member.Reachable], member.Name)
	}
	for _, wait := range status.Waits {
		for _, peer := range wait.Peers {
			emit(awaitedPeerGauge, 1, wait.Node, peer, wait.Reason)
		}
	}
	for _, cluster := range status.Clusters {
		if cluster.Retired {
			continue
		}
		emit(currentGauge, toNumber[cluster.State == api.StateCurrent], cluster.Cluster)
		emit(checkedVersionGauge, float64(cluster.CheckedVersion), cluster.Cluster)
		emit(lostWindowsGauge, float64(cluster.LostWindowCount), cluster.Cluster)
		emit(disputedWindowsGauge, float64(len(cluster.DisputedWindows)), cluster.Cluster)
		emitFindings(emit, &cluster)
		var versionLag int64
		if cluster.UncheckedUpToVersion != nil {
			versionLag = *cluster.UncheckedUpToVersion - cluster.CheckedVersion
		}
		emit(versionLagGauge, float64(versionLag), cluster.Cluster)
		if cluster.Reason != "" {
			emit(uncheckedGauge, 1, cluster.Cluster, string(cluster.Reason))
		}
	}
}

// emitFindings emits what stands in a cluster, and what could stand there unseen.
func emitFindings(emit func(*prometheus.Desc, float64, ...string), cluster *api.ClusterStatus) {
	for _, count := range cluster.Findings {
		emit(findingsGauge, float64(count.Count-count.ExceptedCount), cluster.Cluster, string(count.Rule), string(count.Severity))
		if count.ExceptedCount > 0 {
			emit(exceptedFindingsGauge, float64(count.ExceptedCount), cluster.Cluster, string(count.Rule))
		}
	}
	emit(coverageGapsGauge, float64(len(cluster.Coverage)), cluster.Cluster)
	var uncoveredRules []string
	for _, gap := range cluster.Coverage {
		uncoveredRules = append(uncoveredRules, gap.Rules...)
	}
	slices.Sort(uncoveredRules)
	for _, rule := range slices.Compact(uncoveredRules) {
		emit(uncoveredRuleGauge, 1, cluster.Cluster, rule)
	}
}
