package notify

import "github.com/prometheus/client_golang/prometheus"

var (
	pendingDescription = prometheus.NewDesc("plimsoll_delivery_pending", "Notifications that an endpoint has not accepted.", []string{"receiver"}, nil)
	droppedDescription = prometheus.NewDesc("plimsoll_delivery_dropped_total", "Notifications that were discarded before their endpoint had them.", nil, nil)
	openDescription    = prometheus.NewDesc("plimsoll_incidents_open", "Open incidents.", []string{"severity"}, nil)
)

type metrics struct{ requests *prometheus.CounterVec }

func newMetrics() metrics {
	return metrics{prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "plimsoll_delivery_requests_total", Help: "Requests from this node to an endpoint, by outcome.",
	}, []string{"receiver", "outcome"})}
}

func (m metrics) countRequest(endpointKey string, err error) {
	outcome := "accepted"
	if err != nil {
		outcome = "failed"
	}
	m.requests.WithLabelValues(endpointKey, outcome).Inc()
}

// Describe implements prometheus.Collector.
func (n *Notifier) Describe(descriptions chan<- *prometheus.Desc) {
	n.requests.Describe(descriptions)
	descriptions <- pendingDescription
	descriptions <- droppedDescription
	descriptions <- openDescription
}

// Collect implements prometheus.Collector.
func (n *Notifier) Collect(samples chan<- prometheus.Metric) {
	n.requests.Collect(samples)
	for _, endpoint := range n.Cell.Config().ListEndpoints() {
		pendingCount := n.Tracker.GetProgress(&endpoint).PendingCount
		samples <- prometheus.MustNewConstMetric(pendingDescription, prometheus.GaugeValue, float64(pendingCount), endpoint.Key)
	}
	samples <- prometheus.MustNewConstMetric(droppedDescription, prometheus.CounterValue, float64(n.Tracker.GetDroppedCount()))
	for severity, count := range n.Tracker.CountOpen() {
		samples <- prometheus.MustNewConstMetric(openDescription, prometheus.GaugeValue, float64(count), string(severity))
	}
}
