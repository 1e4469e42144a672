package e2e_test

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestStalledReadersOfTheFeedBlockNoQuery(t *testing.T) {
	const readerCount, alertCount = 70, 3000
	c := startSingleNode(t, "retired_clusters: [eu-1]")
	node, nodeName := c.cell.Nodes[0], strings.Repeat("n", 500)
	// The feed must exceed what the kernel buffers for a connection.
	c.send("eu-1", append([]string{formatNode(nodeName)}, formatRange(formatCPUBind(nodeName[:400]+"%[1]d", nodeName, 11), 0, alertCount)...)...)
	harness.WaitUntil(t, func(t *assert.CollectT) {
		require.NotEmpty(t, getBody(t, fmt.Sprint(node.URL, "/v1/alerts?after=", alertCount-1)))
	})
	for range readerCount {
		connection, err := net.Dial("tcp", node.APIAddress)
		require.NoError(t, err)
		defer connection.Close()
		_, err = fmt.Fprint(connection, "GET /v1/alerts HTTP/1.1\r\nHost: localhost\r\n\r\n")
		require.NoError(t, err)
		require.NoError(t, connection.SetReadDeadline(time.Now().Add(harness.WaitTimeout)))
		statusLine := make([]byte, len("HTTP/1.1 200"))
		_, err = connection.Read(statusLine)
		require.NoError(t, err)
		require.Equal(t, "HTTP/1.1 200", string(statusLine))
	}
	require.Contains(t, getBody(t, node.URL+"/v1/verdicts?cluster=eu-1&from=1&to=1"), "safe")
}

func TestWebhookGetsNoRequestDuringItsRetryAfter(t *testing.T) {
	c := startSingleNode(t, "")
	var requestCount atomic.Int64
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		w.Header().Set("Retry-After", "600")
		w.WriteHeader(http.StatusTooManyRequests)
	}))
	t.Cleanup(receiver.Close)
	c.receiverURL = receiver.URL
	c.applyConfig("/busy", "alerts", "")
	c.send("eu-1", formatNode("a"), formatCPUBind("p1", "a", 11))
	harness.WaitUntil(t, func(t *assert.CollectT) { require.Positive(t, requestCount.Load()) })
	require.Never(t, func() bool { return requestCount.Load() > 1 }, 3*time.Second, harness.PollInterval)
}

func TestConsoleDoesNotCallAnUnknownClusterFreeOfIncidents(t *testing.T) {
	c := startSingleNode(t, "")
	page := getBody(t, c.cell.Nodes[0].URL+"/console/overview?cluster=misspelled")
	require.NotContains(t, page, ">None<")
	require.Contains(t, page, "no cluster named misspelled")
}

func TestMetricsHaveTheExpiryOfTheCertificate(t *testing.T) {
	t.Parallel()
	cell, _ := harness.StartCell(t, localcell.Options{NodeCount: 1, Secure: true})
	options := cell.ClientOptions()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, cell.Nodes[0].URL+"/metrics", nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+options.Token)
	response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: options.TLS}}).Do(request)
	require.NoError(t, err)
	require.Contains(t, readReply(t, response, http.StatusOK), "plimsoll_certificate_expiry_timestamp_seconds ")
}

func TestActionBehindManyGapsAndSnapshotsGetsAVerdictInTwoTimeouts(t *testing.T) {
	t.Parallel()
	// One timeout for each gap would take longer than harness.WaitTimeout.
	const gapCount, lastVersion = 100, 202
	cell, _ := harness.StartCell(t, localcell.Options{NodeCount: 1, Arguments: []string{"--gap-timeout", "1s"}})
	var lines strings.Builder
	for index := range gapCount {
		fmt.Fprintf(&lines, `{"cluster":"eu-1","version":%d,"prev_version":%d,"snapshot":{}}`+"\n", 2*index+2, 2*index+1)
	}
	fmt.Fprintf(&lines, `{"cluster":"eu-1","version":%d,"unbind":{"pod":"p"}}`, lastVersion)
	postActions(t, cell.Nodes[0], lines.String(), http.StatusOK)
	harness.WaitUntil(t, func(t *assert.CollectT) {
		require.Contains(t, getBody(t, fmt.Sprintf("%s/v1/verdicts?cluster=eu-1&from=%d&to=%[2]d", cell.Nodes[0].URL, lastVersion)), "unchecked")
	})
}
