package main

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

const (
	scrapeInterval = time.Second
	scrapeTimeout  = 5 * time.Second
)

// metricValues holds the sum of the series of each counter and gauge.
type metricValues map[string]float64

func fetchMetrics(ctx context.Context, source node) (metricValues, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	body, err := source.client.Download(ctx, "", "/metrics")
	if err != nil {
		return nil, err
	}
	defer body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(body)
	values := metricValues{}
	for name, family := range families {
		for _, series := range family.GetMetric() {
			values[name] += series.GetCounter().GetValue() + series.GetGauge().GetValue()
		}
	}
	return values, err
}

// nodeUsage is what one node consumed from the start of the load to its last verdict.
type nodeUsage struct {
	URL                      string  `json:"url"`
	Cores                    float64 `json:"cores"`
	CPUMicrosecondsPerAction float64 `json:"cpu_us_per_action"`
	PeakResidentMiB          float64 `json:"peak_resident_mib"`
	LogBytesPerAction        float64 `json:"log_bytes_per_action"`
	CheckpointMiB            float64 `json:"checkpoint_mib"`
	VerdictStoreMiB          float64 `json:"verdict_store_mib"`
	RefusedRequests          float64 `json:"refused_requests"`
	FailedScrapes            int     `json:"failed_scrapes,omitempty"`
}

// scraper accumulates the metrics of one node.
type scraper struct {
	source                   node
	latest, increases, peaks metricValues
	failureCount             int
}

func (s *scraper) scrapeMetrics(ctx context.Context) {
	values, err := fetchMetrics(ctx, s.source)
	if err != nil {
		s.failureCount++
		return
	}
	for name, value := range values {
		s.peaks[name] = max(s.peaks[name], value)
		if s.latest != nil {
			// A restart resets the counters.
			s.increases[name] += max(0, value-s.latest[name])
		}
	}
	s.latest = values
}

// resourceMonitor scrapes every node once a second.
type resourceMonitor struct {
	scrapers []*scraper
	start    time.Time
	stopped  chan struct{}
	workers  sync.WaitGroup
}

func startResourceMonitor(ctx context.Context, nodes []node) *resourceMonitor {
	m := &resourceMonitor{start: time.Now(), stopped: make(chan struct{})}
	for _, source := range nodes {
		s := &scraper{source: source, increases: metricValues{}, peaks: metricValues{}}
		s.scrapeMetrics(ctx)
		m.scrapers = append(m.scrapers, s)
		m.workers.Go(func() {
			for isRunning := true; isRunning; s.scrapeMetrics(ctx) {
				select {
				case <-time.After(scrapeInterval):
				case _, isRunning = <-m.stopped:
				}
			}
		})
	}
	return m
}

func (m *resourceMonitor) stop(actionCount int64) []nodeUsage {
	elapsed, divisor := time.Since(m.start), float64(max(1, actionCount))
	close(m.stopped)
	m.workers.Wait()
	var usages []nodeUsage
	for _, s := range m.scrapers {
		cpuSeconds := s.increases["process_cpu_seconds_total"]
		usages = append(usages, nodeUsage{
			URL:                      s.source.url,
			Cores:                    cpuSeconds / elapsed.Seconds(),
			CPUMicrosecondsPerAction: cpuSeconds * 1e6 / divisor,
			PeakResidentMiB:          s.peaks["process_resident_memory_bytes"] / (1 << 20),
			LogBytesPerAction:        s.increases["plimsoll_log_written_bytes_total"] / divisor,
			CheckpointMiB:            s.latest["plimsoll_checkpoint_bytes"] / (1 << 20),
			VerdictStoreMiB:          s.latest["plimsoll_verdict_store_bytes"] / (1 << 20),
			RefusedRequests:          s.increases["plimsoll_refused_requests_total"],
			FailedScrapes:            s.failureCount,
		})
	}
	return usages
}
