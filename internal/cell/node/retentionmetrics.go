package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
)

var (
	retainedBytesGauge  = prometheus.NewDesc("plimsoll_retained_bytes", "Uncompressed size of the retained verdicts, windows or alerts.", []string{"data"}, nil)
	retentionLimitGauge = prometheus.NewDesc("plimsoll_retention_limit_bytes", "Limit on plimsoll_retained_bytes.", []string{"data"}, nil)
	evictedBytesCounter = prometheus.NewDesc("plimsoll_evicted_bytes_total", "Data that the size limit removed before its age limit.", []string{"data"}, nil)
)

func (n *Node) collectRetentionMetrics(output chan<- prometheus.Metric) {
	var usage verdict.Usage
	if store := n.store.Load(); store != nil {
		usage = store.Usage()
	}
	for data, used := range map[string]verdict.LogicalUsage{"verdicts": usage.Verdicts, "windows": usage.Windows, "alerts": usage.Alerts} {
		output <- prometheus.MustNewConstMetric(retainedBytesGauge, prometheus.GaugeValue, float64(used.RetainedBytes), data)
		output <- prometheus.MustNewConstMetric(retentionLimitGauge, prometheus.GaugeValue, float64(used.LimitBytes), data)
		output <- prometheus.MustNewConstMetric(evictedBytesCounter, prometheus.CounterValue, float64(used.EvictedBytes), data)
	}
}
