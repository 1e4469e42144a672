package node

import (
	"bytes"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
)

// fetchFilter drops a node's requests for history while isBlocked is set.
type fetchFilter struct {
	platform.Network
	isBlocked *bool
}

func (f fetchFilter) Send(peer string, lane platform.Lane, message []byte) {
	if !*f.isBlocked || lane != platform.LaneCheckpoint || !bytes.HasPrefix(message, []byte(`{"kind":"fetch"`)) {
		f.Network.Send(peer, lane, message)
	}
}

// startCellWithHistory returns a cell whose stores have many sealed blocks.
func startCellWithHistory(t *testing.T) *testCell {
	c := startCell(t, 3, func(options *Options) {
		truncateEagerly(options)
		options.BlockEntryCount = 16
		options.Cluster.MinDigestCount = -1
	})
	c.appendBatch(3000)
	c.appendActions("n1", 2*time.Second)
	return c
}

func (c *testCell) appendBatch(actionCount int64) {
	c.t.Helper()
	require.NoError(c.t, c.submitActions("n1", buildActions(c.lastVersion+1, c.lastVersion+actionCount)...))
	c.lastVersion += actionCount
}

// replaceDiskWithoutFetch returns once the node is ready. It fetches nothing until unblockFetch.
func (c *testCell) replaceDiskWithoutFetch(name string) {
	c.t.Helper()
	c.machines[name].ReplaceDisk(simulated.DiskImage{})
	c.appendActions("n1", 3*time.Second)
	c.isFetchBlocked = true
	c.startNodes(name)
	c.waitUntilReady(name)
	c.RunFor(time.Second)
	require.Equal(c.t, api.PhaseRepairing, c.nodes[name].Status().Phase)
}

func (c *testCell) unblockFetch(name string) {
	c.t.Helper()
	c.isFetchBlocked = false
	c.waitUntilServing(name)
}

func (c *testCell) countFetchedBytes(name string) float64 {
	return testutil.ToFloat64(c.nodes[name].metrics.fetchedBytes)
}

func TestNodeIsReadyBeforeItHasItsHistoryAndRefusesToReadIt(t *testing.T) {
	c := startCellWithHistory(t)
	c.replaceDiskWithoutFetch("n3")
	c.appendActions("n1", 3*time.Second)
	// What is missing stays so across checkpoints and restarts.
	c.machines["n3"].CutPower()
	c.startNodes("n3")
	c.waitUntilReady("n3")
	c.RunFor(time.Second)
	require.Equal(t, api.PhaseRepairing, c.nodes["n3"].Status().Phase)

	store, err := c.nodes["n3"].Verdicts()
	require.NoError(t, err)
	result, err := store.Window(testCluster, c.lastVersion-violationPeriod, c.lastVersion)
	require.NoError(t, err)
	require.Equal(t, api.WindowViolations, result)
	_, err = store.Window(testCluster, 1, 9)
	require.ErrorIs(t, err, verdict.ErrNotFetched)
	_, err = store.FindAlert(testCluster, violationPeriod)
	require.ErrorIs(t, err, verdict.ErrNotFetched)
	// A nil callback shows that the refusal precedes the first line.
	require.ErrorIs(t, store.ScanVerdicts(testCluster, 0, c.lastVersion, nil), verdict.ErrNotFetched)
	for _, query := range []api.AlertQuery{{}, {After: 70}, {Newest: 300}, {AlertFilter: api.AlertFilter{Tenant: "tenant-1"}}} {
		_, err = store.ScanAlerts(query, nil)
		require.ErrorIs(t, err, verdict.ErrNotFetched, "%+v", query)
	}
	require.ErrorIs(t, store.ExportHistory(testCluster, "source", nil, new(bytes.Buffer)), verdict.ErrNotFetched)
	require.ErrorIs(t, c.nodes["n3"].CheckHistory(), ErrUnavailable)
	err = c.runRequest(func(done func(error)) {
		c.nodes["n1"].RemoveMemberAsync("n2", c.nodes["n1"].GetHealth().MembershipVersion, done)
	})
	require.ErrorContains(t, err, "node n3 is still fetching older history")

	c.unblockFetch("n3")
	require.NoError(t, c.nodes["n3"].CheckHistory())
	c.requireEqualEvaluation()
}

func TestHistorySurvivesTheReplacementOfEveryDisk(t *testing.T) {
	c := startCellWithHistory(t)
	for _, name := range c.names {
		c.machines[name].ReplaceDisk(simulated.DiskImage{})
		c.startNodes(name)
		c.waitUntilServing(name)
		require.Positive(t, c.countFetchedBytes(name))
		// The phase must imply that the history is durable.
		c.machines[name].CutPower()
		c.startNodes(name)
		c.waitUntilServing(name)
		require.Zero(t, c.countFetchedBytes(name))
	}
	c.requireEqualEvaluation()
}

func TestNodeFetchesOnlyTheHistoryThatItHasMissed(t *testing.T) {
	c := startCellWithHistory(t)
	c.killNode("n3")
	c.appendActions("n1", 4*time.Second)
	c.startNodes("n3")
	c.requireEqualEvaluation()
	require.Equal(t, 1, c.countDownloads("n3"))
	missedBytes := c.countFetchedBytes("n3")
	require.Positive(t, missedBytes)

	c.machines["n3"].ReplaceDisk(simulated.DiskImage{})
	c.startNodes("n3")
	c.requireEqualEvaluation()
	require.Greater(t, c.countFetchedBytes("n3"), 5*missedBytes)
}

func TestDuplicateWaitsForItsDigest(t *testing.T) {
	c := startCellWithHistory(t)
	c.replaceDiskWithoutFetch("n3")
	require.NoError(t, c.submitActions("n1", buildActions(100, 100)[0], buildAction(testCluster, "conflicting", 201)))
	c.RunFor(time.Second)
	require.Len(t, c.nodes["n3"].loader.awaitingClusters, 1)
	// The other nodes have decided, and this one publishes their result.
	require.Equal(t, []api.SourceFault{{Version: 201, Kind: api.FaultConflictingDuplicate}}, c.getClusterStatus("n3", testCluster).SourceFaults)

	c.unblockFetch("n3")
	require.Equal(t, 1, c.countDownloads("n3"))
	require.False(t, c.nodes["n3"].hasMismatched)
	c.killNode("n2") // Each checkpoint now needs the steps of n3.
	c.requireEqualEvaluation()
}

// expireDigests makes each duplicate of an earlier action a question for the verdict store.
func (c *testCell) expireDigests() {
	for range 480 {
		for _, machine := range c.machines {
			machine.JumpClock(10 * time.Second)
		}
		require.NoError(c.t, c.submitActions("n1", buildHeartbeat(testCluster, c.lastVersion)))
		c.RunFor(2 * tickInterval)
	}
}

func TestPublicationWaitsForTheVerdictOfAnOldDuplicate(t *testing.T) {
	c := startCellWithHistory(t)
	c.expireDigests()
	c.replaceDiskWithoutFetch("n3")
	require.NoError(t, c.submitActions("n1", buildActions(100, 100)...))
	c.appendActions("n1", time.Second)
	_, isWaiting := c.nodes["n3"].pipeline.GetAwaitedVerdicts()
	require.True(t, isWaiting)
	require.NotEqual(t, api.StateCurrent, c.getClusterStatus("n3", testCluster).State)

	c.unblockFetch("n3")
	require.Equal(t, 1, c.countDownloads("n3"))
	c.requireEqualEvaluation()
	require.Empty(t, c.getClusterStatus("n3", testCluster).SourceFaults)
}

func TestNodeThatWaitsInVainForHistoryCopiesALaterCheckpoint(t *testing.T) {
	c := startCellWithHistory(t)
	c.expireDigests()
	c.replaceDiskWithoutFetch("n3")
	require.NoError(t, c.submitActions("n1", buildActions(100, 100)...))
	c.appendActions("n1", time.Second)
	c.waitUntil("n3 is past the duplicate", func() bool { return c.getClusterStatus("n3", testCluster).CheckedVersion == c.lastVersion })
	require.Equal(t, 2, c.countDownloads("n3"))
	c.unblockFetch("n3")
	c.requireEqualEvaluation()
}

func TestFetchLeavesTheDiskReserveToTheLog(t *testing.T) {
	c := startCellWithHistory(t)
	c.replaceDiskWithoutFetch("n3")
	monitor := &c.nodes["n3"].disk
	monitor.nextPollAt = monitor.Clock.Elapsed() + 5*time.Second
	c.RunFor(tickInterval)
	monitor.status.AvailableBytes = monitor.status.ReserveBytes
	c.RunFor(2 * tickInterval)
	c.isFetchBlocked = false
	c.RunFor(4 * time.Second)
	require.Zero(t, c.countFetchedBytes("n3"))
	c.waitUntilServing("n3")
	c.requireEqualEvaluation()
}
