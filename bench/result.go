package main

import (
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/to-harbor/plimsoll/internal/source/simulator/load"
)

const intervalLength = 10 * time.Second

// result is the output of one run.
type result struct {
	Preset                string  `json:"preset"`
	Seed                  uint64  `json:"seed"`
	StartTime             float64 `json:"start_time"`
	ActionCount           int64   `json:"actions"`
	RequestBytesPerAction float64 `json:"request_bytes_per_action"`
	// AcknowledgedSeconds and CheckedSeconds run from the start of the load to its last acknowledgement and verdict.
	AcknowledgedSeconds           float64        `json:"acknowledged_seconds"`
	AcknowledgedRate              float64        `json:"acknowledged_per_second"`
	CheckedSeconds                float64        `json:"checked_seconds"`
	CheckedRate                   float64        `json:"checked_per_second"`
	MaxGeneratorDelayMilliseconds int64          `json:"max_generator_delay_ms"`
	P99GeneratorDelayMilliseconds int64          `json:"p99_generator_delay_ms"`
	StolenCPUSeconds              float64        `json:"stolen_cpu_seconds"`
	Generator                     generatorUsage `json:"generator"`
	Latency                       latency        `json:"latency"`
	// Intervals groups the samples by the time at which their action was due.
	Intervals   []latency          `json:"intervals"`
	Disturbance *disturbanceResult `json:"disturbance,omitempty"`
	Release     *releaseResult     `json:"release,omitempty"`
	Phases      *phaseResult       `json:"phases,omitempty"`
	Nodes       []nodeUsage        `json:"nodes"`
	Alerts      string             `json:"alerts"`
	// StatusCount is the number of cluster statuses that --fleet has checked.
	StatusCount int  `json:"statuses,omitempty"`
	Verified    bool `json:"verified"`

	report load.Report
}

// latency summarizes times from commit to alert, in milliseconds.
type latency struct {
	SampleCount int     `json:"samples"`
	P50         float64 `json:"p50_ms"`
	P99         float64 `json:"p99_ms"`
	P999        float64 `json:"p999_ms"`
	Max         float64 `json:"max_ms"`
}

func newResult(report load.Report, checkedAfter time.Duration) *result {
	count := float64(report.ActionCount)
	return &result{
		report: report, StartTime: toUnixSeconds(report.Start), ActionCount: report.ActionCount, RequestBytesPerAction: float64(report.ByteCount) / max(1, count),
		AcknowledgedSeconds: report.Elapsed.Seconds(), AcknowledgedRate: count / report.Elapsed.Seconds(),
		CheckedSeconds: checkedAfter.Seconds(), CheckedRate: count / checkedAfter.Seconds(),
		MaxGeneratorDelayMilliseconds: report.MaxGeneratorDelay.Milliseconds(), P99GeneratorDelayMilliseconds: report.P99GeneratorDelay.Milliseconds(),
	}
}

func (r *result) setLatencies(samples []sample) {
	var all []time.Duration
	var byInterval [][]time.Duration
	for _, s := range samples {
		index := max(0, int(s.dueOffset/intervalLength))
		for len(byInterval) <= index {
			byInterval = append(byInterval, nil)
		}
		all, byInterval[index] = append(all, s.latency), append(byInterval[index], s.latency)
	}
	r.Latency = summarizeLatencies(all)
	for _, latencies := range byInterval {
		r.Intervals = append(r.Intervals, summarizeLatencies(latencies))
	}
}

// summarizeLatencies sorts latencies and returns their nearest-rank percentiles.
func summarizeLatencies(latencies []time.Duration) latency {
	if len(latencies) == 0 {
		return latency{}
	}
	slices.Sort(latencies)
	return latency{len(latencies), getPermille(latencies, 500), getPermille(latencies, 990), getPermille(latencies, 999), getPermille(latencies, 1000)}
}

// getPermille returns a nearest-rank quantile of sorted, in milliseconds.
func getPermille(sorted []time.Duration, permille int) float64 {
	rank := (permille*len(sorted) + 999) / 1000
	return math.Round(sorted[rank-1].Seconds()*1e4) / 10
}

func (r *result) writeText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "COMMIT TO ALERT\tSAMPLES\tP50 MS\tP99 MS\tP99.9 MS\tMAX MS")
	writeRow := func(name string, l latency) {
		fmt.Fprintf(table, "%s\t%d\t%.1f\t%.1f\t%.1f\t%.1f\n", name, l.SampleCount, l.P50, l.P99, l.P999, l.Max)
	}
	for index, interval := range r.Intervals {
		writeRow(fmt.Sprint("from ", time.Duration(index)*intervalLength), interval)
	}
	writeRow("whole run", r.Latency)
	if d := r.Disturbance; d != nil {
		writeRow("during the "+d.Kind, d.Latency)
	}
	if release := r.Release; release != nil {
		writeRow("release: largest cluster", release.Largest)
		writeRow("release: other affected", release.OtherAffected)
		writeRow("release: healthy", release.Healthy)
	}
	if r.Phases != nil {
		r.Phases.writeText(table)
	}
	fmt.Fprintln(table, "\nNODE\tCORES\tCPU US/ACTION\tPEAK RSS MIB\tLOG B/ACTION\tCHECKPOINT MIB\tVERDICTS MIB\tREFUSED\tFAILED SCRAPES")
	for _, n := range r.Nodes {
		fmt.Fprintf(table, "%s\t%.2f\t%.2f\t%.0f\t%.1f\t%.1f\t%.2f\t%.0f\t%d\n", n.URL, n.Cores, n.CPUMicrosecondsPerAction,
			n.PeakResidentMiB, n.LogBytesPerAction, n.CheckpointMiB, n.VerdictStoreMiB, n.RefusedRequests, n.FailedScrapes)
	}
	fmt.Fprintf(table, "\nload:\t%d actions of %.0f bytes, preset %s, seed %d\n", r.ActionCount, r.RequestBytesPerAction, r.Preset, r.Seed)
	fmt.Fprintf(table, "generator:\t%d ms late at p99, and at most %d ms; %.1f cores, %.1f GiB allocated, %d garbage collections\n",
		r.P99GeneratorDelayMilliseconds, r.MaxGeneratorDelayMilliseconds, r.Generator.CPUSeconds/r.CheckedSeconds, r.Generator.AllocatedGiB, r.Generator.CollectionCount)
	fmt.Fprintf(table, "stolen:\t%.1f s of CPU time, or %.2f cores\n", r.StolenCPUSeconds, r.StolenCPUSeconds/r.CheckedSeconds)
	fmt.Fprintf(table, "acknowledged:\t%.0f actions/s, all after %.2f s\n", r.AcknowledgedRate, r.AcknowledgedSeconds)
	fmt.Fprintf(table, "checked:\t%.0f actions/s, all after %.2f s\n", r.CheckedRate, r.CheckedSeconds)
	if d := r.Disturbance; d != nil {
		fmt.Fprintf(table, "%s:\tchecked after %.2f s; %d of %d statuses of the other clusters were not current\n", d.Kind, d.Seconds, d.UncheckedCount, d.StatusCount)
		if d.Kind == disturbanceOverload {
			fmt.Fprintf(table, "relay:\t%.0f actions/s checked, with %.2f requests a batch\n", d.CheckedRate, d.RequestsPerBatch)
		}
	}
	if release := r.Release; release != nil {
		fmt.Fprintf(table, "release:\t%.0f violations/s, %.0f in the largest cluster\n", release.ViolationRate, release.LargestViolationRate)
	}
	fmt.Fprintf(table, "alerts:\t%s\n", r.Alerts)
	fmt.Fprintf(table, "verified:\t%t (every verdict and alert)\n", r.Verified)
	return table.Flush()
}
