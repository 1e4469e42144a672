package main

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/phasetrace"
)

// phaseSent is the phase that the generator stamps.
const phaseSent phasetrace.Phase = "sent"

// collectionWindow is how long before the end of a garbage collection an action counts as due during its marking.
const collectionWindow = 250 * time.Millisecond

var phaseNames = [...]string{"sender", "admission", "log", "evaluation", "result proposal", "result commit", "publication", "feed"}

// stampIndex has the stamps of each phase and cluster. After sortStamps they are ordered by key, and then by time.
type stampIndex map[stampSeries][]stamp

type stampSeries struct {
	phase   phasetrace.Phase
	cluster string
}

type stamp struct{ key, unixNanosecond int64 }

// addLines takes what phasetrace.ServeStamps has written. It ignores an incomplete last line.
func (index stampIndex) addLines(lines []byte) error {
	for line := range bytes.Lines(lines[:bytes.LastIndexByte(lines, '\n')+1]) {
		if len(line) == 1 {
			continue
		}
		fields := bytes.Split(line[:len(line)-1], []byte(","))
		if len(fields) != 4 {
			return fmt.Errorf("stamp %q has %d fields, expected 4", line, len(fields))
		}
		key, keyErr := strconv.ParseInt(string(fields[2]), 10, 64)
		unixNanosecond, timeErr := strconv.ParseInt(string(fields[3]), 10, 64)
		if err := cmp.Or(keyErr, timeErr); err != nil {
			return fmt.Errorf("parse stamp %q: %w", line, err)
		}
		series := stampSeries{phasetrace.Phase(fields[0]), string(fields[1])}
		if series.phase == phasetrace.ResultCommitted {
			key -= key % int64(time.Microsecond) // The control log stores microseconds.
		}
		index[series] = append(index[series], stamp{key, unixNanosecond})
	}
	return nil
}

func (index stampIndex) sortStamps() {
	for _, stamps := range index {
		slices.SortFunc(stamps, func(a, b stamp) int {
			return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.unixNanosecond, b.unixNanosecond))
		})
	}
}

// findTime returns the time of the first stamp with the lowest key from key on: for a version, that of its batch or step.
func (index stampIndex) findTime(phase phasetrace.Phase, cluster string, key int64) (unixNanosecond int64, isFound bool) {
	stamps := index[stampSeries{phase, cluster}]
	position, _ := slices.BinarySearchFunc(stamps, key, func(s stamp, key int64) int { return cmp.Compare(s.key, key) })
	if position == len(stamps) || cluster == "" && stamps[position].key != key {
		return 0, false
	}
	return stamps[position].unixNanosecond, true
}

// findEarliestTime is findTime over several indexes.
func findEarliestTime(indexes []stampIndex, phase phasetrace.Phase, cluster string, key int64) (earliest int64, isFound bool) {
	for _, index := range indexes {
		if unixNanosecond, hasStamp := index.findTime(phase, cluster, key); hasStamp && (!isFound || unixNanosecond < earliest) {
			earliest, isFound = unixNanosecond, true
		}
	}
	return earliest, isFound
}

// tracedSample is one arrival of an alert, with the durations that add up to its latency.
type tracedSample struct {
	dueTime   time.Time
	latency   time.Duration
	durations [len(phaseNames)]time.Duration
	// isComplete is false if a stamp is missing. That phase then includes the next one.
	isComplete  bool
	isInLargest bool
}

// traceAlert splits the latency of alert on the node that has the stamps ofNode. all has those of every node and of the sender.
func traceAlert(alert *api.Alert, dueTime, arrivalTime time.Time, all []stampIndex, ofNode stampIndex) tracedSample {
	traced := tracedSample{dueTime: dueTime, latency: arrivalTime.Sub(dueTime), isComplete: true}
	raisedAt, arrivedAt := alert.RaisedAt.UnixNano(), arrivalTime.UnixNano()
	checkFound := func(unixNanosecond int64, isFound bool) int64 {
		if !isFound {
			traced.isComplete = false
			return arrivedAt
		}
		return unixNanosecond
	}
	ends := [len(phaseNames)]int64{
		checkFound(findEarliestTime(all, phaseSent, alert.Cluster, alert.Version)),
		checkFound(findEarliestTime(all, phasetrace.Admitted, alert.Cluster, alert.Version)),
		checkFound(findEarliestTime(all, phasetrace.Committed, alert.Cluster, alert.Version)),
		checkFound(findEarliestTime(all, phasetrace.Evaluated, alert.Cluster, alert.Version)),
		raisedAt,
		checkFound(findEarliestTime(all, phasetrace.ResultCommitted, "", raisedAt)),
		checkFound(ofNode.findTime(phasetrace.Published, "", raisedAt)),
		arrivedAt,
	}
	// A follower can learn of a commit before the proposer does, so a phase ends no later than the next.
	for index := len(ends) - 2; index >= 0; index-- {
		ends[index] = min(ends[index], ends[index+1])
	}
	start := dueTime.UnixNano()
	for index, end := range ends {
		end = max(end, start)
		traced.durations[index], start = time.Duration(end-start), end
	}
	return traced
}

// phaseResult says where the time from commit to alert went.
type phaseResult struct {
	Phases []phaseSummary `json:"phases"`
	// LastNodeLag is the time from an alert's arrival from the first node to that from the last.
	LastNodeLag     latency `json:"last_node_lag"`
	IncompleteCount int     `json:"samples_without_a_stamp"`
	// All and Slowest describe every sample, and the slowest 1%.
	All     sampleTraits  `json:"all"`
	Slowest sampleTraits  `json:"slowest"`
	Nodes   []nodeProfile `json:"nodes"`
}

// phaseSummary is in milliseconds.
type phaseSummary struct {
	Name        string  `json:"name"`
	P50         float64 `json:"p50_ms"`
	P90         float64 `json:"p90_ms"`
	P99         float64 `json:"p99_ms"`
	SlowestMean float64 `json:"mean_in_slowest_ms"`
}

// sampleTraits has the fractions of some samples that are in the largest cluster, and that were due during a garbage
// collection of the leader, and the number of different seconds in which they were due.
type sampleTraits struct {
	LargestFraction    float64 `json:"largest_cluster"`
	CollectionFraction float64 `json:"during_collection"`
	SecondCount        int     `json:"seconds"`
}

// summarizePhases sorts samples, which must not be empty. collections are the stamps of the leader's garbage collections.
func summarizePhases(samples []tracedSample, collections []stamp) *phaseResult {
	slices.SortFunc(samples, func(a, b tracedSample) int { return cmp.Compare(a.latency, b.latency) })
	slowest := samples[len(samples)*99/100:]
	summary := &phaseResult{All: describeSamples(samples, collections), Slowest: describeSamples(slowest, collections)}
	addPhase := func(name string, getDuration func(*tracedSample) time.Duration) {
		var durations []time.Duration
		var slowestSum time.Duration
		for index := range samples {
			durations = append(durations, getDuration(&samples[index]))
		}
		for index := range slowest {
			slowestSum += getDuration(&slowest[index])
		}
		slices.Sort(durations)
		summary.Phases = append(summary.Phases, phaseSummary{
			name, getPermille(durations, 500), getPermille(durations, 900), getPermille(durations, 990), slowestSum.Seconds() * 1000 / float64(len(slowest)),
		})
	}
	for index, name := range phaseNames {
		addPhase(name, func(s *tracedSample) time.Duration { return s.durations[index] })
	}
	addPhase("commit to alert", func(s *tracedSample) time.Duration { return s.latency })
	for index := range samples {
		if !samples[index].isComplete {
			summary.IncompleteCount++
		}
	}
	return summary
}

func describeSamples(samples []tracedSample, collections []stamp) (traits sampleTraits) {
	seconds, weight := map[int64]bool{}, 1/float64(len(samples))
	for index := range samples {
		s := &samples[index]
		seconds[s.dueTime.Unix()] = true
		if s.isInLargest {
			traits.LargestFraction += weight
		}
		if slices.ContainsFunc(collections, func(end stamp) bool {
			remaining := time.Duration(end.unixNanosecond - s.dueTime.UnixNano())
			return remaining >= 0 && remaining < collectionWindow
		}) {
			traits.CollectionFraction += weight
		}
	}
	traits.SecondCount = len(seconds)
	return traits
}

func (r *phaseResult) writeText(table io.Writer) {
	fmt.Fprintln(table, "\nPHASE\tP50 MS\tP90 MS\tP99 MS\tMEAN IN SLOWEST 1%")
	for _, phase := range r.Phases {
		fmt.Fprintf(table, "%s\t%.1f\t%.1f\t%.1f\t%.1f\n", phase.Name, phase.P50, phase.P90, phase.P99, phase.SlowestMean)
	}
	fmt.Fprintf(table, "\nlast node:\tp50 %.1f ms and p99 %.1f ms after the first; %d samples lack a stamp\n", r.LastNodeLag.P50, r.LastNodeLag.P99, r.IncompleteCount)
	writeTraits := func(name string, traits sampleTraits) {
		fmt.Fprintf(table, "%s:\t%.0f%% in the largest cluster, %.0f%% due within %v before a collection ended on the leader, in %d different seconds\n",
			name, 100*traits.LargestFraction, 100*traits.CollectionFraction, collectionWindow, traits.SecondCount)
	}
	writeTraits("all alerts", r.All)
	writeTraits("slowest 1%", r.Slowest)
	writeProfiles(table, r.Nodes)
}
