package client

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// archivingCell is one address at which instances replace each other.
type archivingCell struct {
	t      *testing.T
	client *Client

	mutex     sync.Mutex
	watermark api.Watermark
	// versions has what the present instance has received, a heartbeat as 0.
	versions []int64
	// isRefused, unless it is nil, selects the requests that get 429 for the cluster "full".
	isRefused func([]action.Action) bool
}

func startArchivingCell(t *testing.T, bufferBytes int) *archivingCell {
	c := &archivingCell{t: t}
	c.startInstance("fleet", 1, true)
	server := httptest.NewServer(c)
	t.Cleanup(server.Close)
	var err error
	c.client, err = New(Options{Servers: []string{server.URL}, ArchiveBufferBytes: bufferBytes})
	require.NoError(t, err)
	t.Cleanup(c.client.Close)
	return c
}

func (c *archivingCell) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	w.Header().Set(api.HeaderGrant, c.watermark.Grant)
	switch r.URL.Path {
	case "/v1/actions/watermark":
		_ = json.NewEncoder(w).Encode(c.watermark)
	case "/v1/actions":
		body, _ := io.ReadAll(r.Body)
		actions, _ := action.ParseBinary(body)
		if slices.ContainsFunc(actions, func(received action.Action) bool { return received.Cluster == "deleted" && c.watermark.Pending > 100 }) {
			w.WriteHeader(http.StatusBadRequest)
			return
		}
		if c.isRefused != nil && c.isRefused(actions) {
			writeReply(w, http.StatusTooManyRequests, api.Error{RefusedClusters: []string{"full"}})
			return
		}
		for _, received := range actions {
			if received.IsHeartbeat() {
				received.Version = 0
			}
			c.versions = append(c.versions, received.Version)
		}
		w.Header().Set(api.HeaderArchive, fmt.Sprint(c.watermark.Pending > 0))
		fmt.Fprint(w, `{"acknowledged": 1}`)
	default:
		w.WriteHeader(http.StatusNotFound)
	}
}

func (c *archivingCell) startInstance(fleetID string, term uint64, hasArchive bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.versions, c.watermark = nil, api.Watermark{Grant: fmt.Sprintf("%s:%d:signature:", fleetID, term)}
	if hasArchive {
		c.watermark.Pending, c.watermark.Archived = 100*term, 100*term-2
	}
}

func (c *archivingCell) archiveCut() {
	c.mutex.Lock()
	c.watermark.Pending++
	c.watermark.Archived++
	c.mutex.Unlock()
	c.poll()
}

// poll does the work of the client's timer, which the test has stopped.
func (c *archivingCell) poll() {
	if queue := c.client.retention.queues[c.client.homePool]; queue != nil {
		c.client.applyWatermark(c.t.Context(), c.client.homePool, queue)
	}
}

func (c *archivingCell) send(cluster string, version int64) {
	if c.client.retention.queues == nil {
		c.client.retention.queues = map[*nodePool]*keptQueue{c.client.homePool: {stop: func() {}}}
	}
	require.NoError(c.t, c.client.Send(c.t.Context(), []action.Action{
		{Cluster: cluster, Version: version, PrevVersion: version - 1, Body: &action.DeleteNode{Name: "node"}},
		{Cluster: cluster, Version: version, Body: &action.Heartbeat{}},
	}))
}

func (c *archivingCell) requireResent(expected ...int64) {
	c.t.Helper()
	c.poll()
	c.poll()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	require.Equal(c.t, expected, c.versions)
}

func TestClientResendsExactlyTheUnarchivedActions(t *testing.T) {
	c := startArchivingCell(t, 0)
	c.send("eu-1", 1)
	c.poll()
	c.archiveCut()
	c.send("eu-1", 2)
	c.poll()
	c.archiveCut()
	c.send("eu-1", 3)
	require.True(t, c.client.CanResend("eu-1"))
	c.startInstance("fleet", 2, true)
	c.requireResent(2, 3)
	c.startInstance("fleet", 3, true)
	c.requireResent(2, 3)
	c.archiveCut()
	c.archiveCut()
	c.startInstance("fleet", 4, true)
	c.requireResent()
}

func TestClientResendsIfItsFirstWatermarkIsFromTheReplacement(t *testing.T) {
	c := startArchivingCell(t, 0)
	c.send("eu-1", 1)
	c.send("deleted", 7)
	c.send("eu-1", 2)
	c.startInstance("fleet", 2, true)
	c.requireResent(1, 2)
}

func TestWatermarkOfEmptyNodesDropsNoActionOfTheirPredecessor(t *testing.T) {
	for _, hasArchive := range []bool{false, true} {
		c := startArchivingCell(t, 0)
		c.send("eu-1", 1)
		c.poll()
		c.startInstance("unrelated", 5, hasArchive)
		c.requireResent()
		expected := []int64{1}
		if !hasArchive {
			c.send("eu-1", 2)
			c.poll()
			expected = append(expected, 2)
		}
		c.startInstance("fleet", 2, true)
		c.requireResent(expected...)
	}
}

func TestFullArchiveBufferDropsOldestAndNeverBlocks(t *testing.T) {
	c := startArchivingCell(t, 3*keptBatchOverheadBytes)
	for version := range int64(10) {
		c.send("eu-1", version+1)
	}
	require.False(t, c.client.CanResend("eu-1"))
	c.startInstance("fleet", 2, true)
	c.requireResent(9, 10)
}

func TestClientKeepsNothingForCellWithoutArchive(t *testing.T) {
	c := startArchivingCell(t, 0)
	c.startInstance("fleet", 1, false)
	c.send("eu-1", 1)
	c.startInstance("fleet", 2, true)
	c.requireResent()
}

func TestSnapshotFollowsResentActions(t *testing.T) {
	c := startArchivingCell(t, 0)
	c.send("eu-1", 1)
	c.startInstance("fleet", 2, true)
	c.send("eu-1", 2)
	require.NoError(t, c.client.Send(t.Context(), []action.Action{{Cluster: "eu-1", Version: 3, PrevVersion: 2, Body: &action.Snapshot{}}}))
	c.requireResent(2, 0, 1, 3)
}

func TestCanResendSinceNeedsEveryBatchAndSameFleet(t *testing.T) {
	c := startArchivingCell(t, 0)
	c.send("eu-1", 1)
	acknowledgedAt := time.Now()
	canResend := func() bool {
		result, err := c.client.CanResendSince(t.Context(), "eu-1", acknowledgedAt)
		require.NoError(t, err)
		return result
	}
	c.startInstance("unrelated", 5, false)
	require.False(t, canResend())
	c.startInstance("fleet", 2, true)
	require.True(t, canResend())
	c.requireResent(1)
	c.archiveCut()
	c.send("eu-1", 2)
	c.archiveCut()
	require.False(t, canResend(), "version 1 is archived and dropped")
}
