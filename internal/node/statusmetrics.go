package node

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/to-harbor/plimsoll/api"
)

var metricDescriptions []*prometheus.Desc

func describeMetric(name, help string, labels ...string) *prometheus.Desc {
	description := prometheus.NewDesc(name, help, labels, nil)
	metricDescriptions = append(metricDescriptions, description)
	return description
}

var (
	quorumGauge          = describeMetric("plimsoll_quorum", "1 if the node has proof of a quorum from the last second.")
	readyGauge           = describeMetric("plimsoll_ready", "1 if the node has caught up and is in a quorum.")
	controlLeaderGauge   = describeMetric("plimsoll_control_leader", "1 if the node leads the control log.")
	backlogGauge         = describeMetric("plimsoll_backlog_actions", "Committed actions that wait for evaluation or for their result.")
	diskAvailableGauge   = describeMetric("plimsoll_disk_available_bytes", "Free space in the data directory's file system.")
	diskReserveGauge     = describeMetric("plimsoll_disk_reserve_bytes", "Free space below which actions are refused.")
	logBytesGauge        = describeMetric("plimsoll_log_bytes", "Size of the log files.")
	checkpointBytesGauge = describeMetric("plimsoll_checkpoint_bytes", "Size of the newest checkpoint.")
	verdictStoreGauge    = describeMetric("plimsoll_verdict_store_bytes", "Size of the verdicts and alerts in the newest checkpoint.")
	logWrittenCounter    = describeMetric("plimsoll_log_written_bytes_total", "Bytes appended to the log files.")
	shardAvailableGauge  = describeMetric("plimsoll_shard_available", "1 if the tenant log had a quorum in the last second.", "shard")
	memberReachableGauge = describeMetric("plimsoll_member_reachable", "1 if the member was heard from in the last second.", "member")
	currentGauge         = describeMetric("plimsoll_cluster_current", "1 if the cluster is current, 0 if it is unchecked.", "cluster")
	uncheckedGauge       = describeMetric("plimsoll_cluster_unchecked", "1 for the reason why a cluster is unchecked.", "cluster", "reason")
	checkedVersionGauge  = describeMetric("plimsoll_cluster_checked_version", "End of the evaluated chain.", "cluster")
	versionLagGauge      = describeMetric("plimsoll_cluster_unchecked_versions", "Highest known version minus the checked version.", "cluster")
	lostWindowsGauge     = describeMetric("plimsoll_cluster_lost_windows", "Lost windows that the status lists.", "cluster")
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
	emit(backlogGauge, float64(status.BacklogActions))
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
	for _, cluster := range status.Clusters {
		if cluster.Retired {
			continue
		}
		emit(currentGauge, toNumber[cluster.State == api.StateCurrent], cluster.Cluster)
		emit(checkedVersionGauge, float64(cluster.CheckedVersion), cluster.Cluster)
		emit(lostWindowsGauge, float64(len(cluster.LostWindows)), cluster.Cluster)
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
