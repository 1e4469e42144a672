//go:build faults

package faults_test

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/test/faults/history"
)

// extendGapTimeout lets a gap stay open for the whole of longRunDuration, which equals the default timeout.
func extendGapTimeout(s *setup) {
	s.cellOptions.Arguments = append(s.cellOptions.Arguments, "--gap-timeout", (longRunDuration + 15*time.Second).String())
}

// keepGapsOpen opens a gap in the busiest cluster and fills it after longRunDuration. A gap in a second cluster
// stays open until it times out, and ends with a snapshot. The other clusters must keep the promised latency.
func keepGapsOpen(r *run) {
	sources := r.recorder.Sources()
	filled, abandoned := sources[0], sources[len(sources)/2]
	limit := history.LatencyLimit{Name: "open gaps, other clusters", P99: promisedP99}
	for _, source := range sources {
		if source != filled && source != abandoned {
			limit.Clusters = append(limit.Clusters, source.Name())
		}
	}
	monitor := r.startMonitor(5 * time.Second)
	limit.Start, limit.FeedCount = r.recorder.Now(), len(r.members)
	filled.OpenGap()
	abandoned.OpenGap()
	time.Sleep(longRunDuration)
	for _, node := range r.members {
		assert.Equal(r, api.ReasonGap, r.getClusterStatus(node, filled.Name()).Reason)
		assert.Equal(r, api.ReasonGap, r.getClusterStatus(node, abandoned.Name()).Reason)
	}
	r.addLatencyLimits(limit)

	limit.Name = "closing gaps, other clusters"
	r.expectLatency(limit, 0, func() {
		start, lastVersion := time.Now(), r.recorder.GetLastVersions()[filled.Name()]
		filled.FillGap()
		for r.getClusterStatus(r.members[0], filled.Name()).CheckedVersion < lastVersion && time.Since(start) < backlogTimeout {
			time.Sleep(pollInterval)
		}
		r.t.Logf("gap: the waiting actions were checked %.1f s after it was filled", time.Since(start).Seconds())
		assert.Less(r, time.Since(start), progressTimeout, "time to check the actions behind the filled gap")
		r.waitUntil("the status asks for a snapshot", func() bool { return r.getClusterStatus(r.members[0], abandoned.Name()).NeedsSnapshot })
		abandoned.AbandonGap()
	})
	monitor.checkPeaks(maxDiskBytesWithGap)
	monitor.checkFlatMemory()
}

// injectRandomFaults never restarts the first node, so that a memory leak has the whole run to show.
func injectRandomFaults(r *run) {
	faultsWithoutRestart := []nodeFault{
		newPauseFault(2 * time.Second), newPauseFault(30 * time.Second), symmetricPartitionFault, inboundPartitionFault,
		outboundPartitionFault, flappingPartitionFault, brokenLinkFault, hungDiskFault,
		newSlowDiskFault(100 * time.Millisecond), newClockFault(time.Hour), newClockFault(-time.Hour),
	}
	allFaults := slices.Concat(faultsWithoutRestart, []nodeFault{
		killFault, restartFault, powerLossFault, fullDiskFault, oldDiskFault, emptyDiskFault, newFlippedBitsFault("."),
	})
	monitor := r.startMonitor(5 * time.Second)
	random := rand.New(rand.NewPCG(1, 1))
	for end := time.Now().Add(longRunDuration); time.Now().Before(end); {
		nodeIndex, faults := random.IntN(len(r.members)), allFaults
		if nodeIndex == 0 {
			faults = faultsWithoutRestart
		}
		r.injectFault(faults[random.IntN(len(faults))], "random node", r.members[nodeIndex])
	}
	monitor.checkPeaks(maxDiskBytes)
	monitor.checkFlatMemory()
}
