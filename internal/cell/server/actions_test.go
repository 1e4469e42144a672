package server

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
	"github.com/to-harbor/plimsoll/internal/cell/node"
)

func compressGzip(t *testing.T, text string) string {
	var compressed strings.Builder
	writer := gzip.NewWriter(&compressed)
	_, err := io.WriteString(writer, text)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return compressed.String()
}

func compressZstd(text string) string { return string(zstd.EncodeTo(nil, []byte(text))) }

func TestPostAcceptsEveryForm(t *testing.T) {
	s := startServer(t, Options{})
	lines := formatOvercommit("eu-1", 1) + `{"cluster":"eu-1","version":2,"heartbeat":{}}`
	actions, err := action.ParseJSONLines([]byte(lines))
	require.NoError(t, err)
	fullSize := lines + strings.Repeat("\n", action.MaxRequestBytes-len(lines))
	for _, actual := range []reply{
		s.postActions(lines),
		s.postActions("\ufeff"+strings.ReplaceAll(lines, "\n", "\r\n\r\n"), "Content-Type", "application/json; charset=utf-8"),
		s.postActions(string(s.client.EncodeBatches(actions)[0].Body), "Content-Type", action.ContentTypeBinary),
		s.postActions(compressGzip(t, lines), "Content-Encoding", "gzip"),
		s.postActions("\xff\xfe" + strings.Join(strings.Split(lines, ""), "\x00") + "\x00"),
		s.postActions(fullSize),
		s.postActions(compressZstd(fullSize), "Content-Encoding", "zstd"),
		s.sendRequest("POST /v1/actions", io.MultiReader(strings.NewReader(fullSize))),
	} {
		requireReply(t, actual, http.StatusOK, `{"acknowledged":2}`)
	}
	requireReply(t, s.postActions(""), http.StatusOK, `{"acknowledged":0}`)
	require.Eventually(t, func() bool { return s.handler.bodyBudget.usedBytes.Load() == 0 }, waitTimeout, pollInterval)
}

type endlessNewlines struct{}

func (endlessNewlines) Read(buffer []byte) (int, error) {
	return copy(buffer, bytes.Repeat([]byte("\n"), len(buffer))), nil
}

func TestPostRefusesBadBodiesBeforeSubmit(t *testing.T) {
	s := startServer(t, Options{})
	s.node.setInterceptor(func(method string, _ func() error) error { return fmt.Errorf("unexpected call of %s", method) })
	valid := formatOvercommit("eu-1", 1)
	oversized := strings.Repeat("\n", action.MaxRequestBytes+1)
	requireReply(t, s.postActions(valid+`{"cluster":"eu-1","version":3,"release":{}}`), http.StatusBadRequest, `line 3: release.claim: is missing","line":3`)
	requireReply(t, s.postActions(valid, "Content-Type", action.ContentTypeBinary), http.StatusBadRequest, `"line":1`)
	requireReply(t, s.postActions(valid, "Content-Encoding", "br"), http.StatusUnsupportedMediaType, "zstd or gzip")
	requireReply(t, s.postActions(compressGzip(t, valid)), http.StatusUnsupportedMediaType, "set Content-Encoding")
	for encoding, body := range map[string]string{"zstd": compressZstd(valid), "gzip": compressGzip(t, valid)} {
		requireReply(t, s.postActions(body[:len(body)-5], "Content-Encoding", encoding), http.StatusBadRequest, "invalid request body")
	}
	requireReply(t, s.postActions(valid+strings.Repeat("x", action.MaxLineBytes+1)), http.StatusRequestEntityTooLarge, `"line":3`)
	for _, actual := range []reply{
		s.postActions(oversized),
		s.postActions(compressZstd(oversized), "Content-Encoding", "zstd"),
		s.postActions(strings.Repeat(compressGzip(t, oversized[:1<<20]), 1000), "Content-Encoding", "gzip"),
		s.sendRequest("POST /v1/actions", endlessNewlines{}),
	} {
		requireReply(t, actual, http.StatusRequestEntityTooLarge, "limit of 32 MiB")
	}
}

// sendRawPost writes a whole request before it reads, and returns the status code.
func sendRawPost(t *testing.T, s *testServer, contentLength int, body string) int {
	connection, err := net.Dial("tcp", s.Listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	_, err = fmt.Fprintf(connection, "POST /v1/actions HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", contentLength, body)
	require.NoError(t, err)
	require.NoError(t, connection.(*net.TCPConn).CloseWrite())
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func TestPostRefusesByContentLength(t *testing.T) {
	s := startServer(t, Options{})
	valid := formatOvercommit("eu-1", 1)
	require.Equal(t, http.StatusRequestEntityTooLarge, sendRawPost(t, s, 1<<30, ""))
	require.Equal(t, http.StatusRequestEntityTooLarge, sendRawPost(t, s, 33<<20, strings.Repeat("\n", 33<<20)))
	require.Equal(t, http.StatusBadRequest, sendRawPost(t, s, len(valid)+1, valid), "a truncated body must not be stored")
}

func TestPostMapsNodeErrors(t *testing.T) {
	s := startServer(t, Options{})
	for err, expectedCode := range map[error]int{node.ErrOverloaded: http.StatusTooManyRequests, node.ErrUnavailable: http.StatusServiceUnavailable} {
		s.node.setInterceptor(func(string, func() error) error { return err })
		actual := s.postActions(formatOvercommit("eu-1", 1))
		requireReply(t, actual, expectedCode, err.Error())
		require.NotEmpty(t, actual.header.Get("Retry-After"))
	}
}

func TestRefusalOfAnUnreadBodyKeepsTheConnection(t *testing.T) {
	s := startServer(t, Options{})
	s.handler.bodyBudget.usedBytes.Store(maxBufferedBytes)
	connection, err := net.Dial("tcp", s.Listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	replies := bufio.NewReader(connection)
	for range 3 {
		request, err := http.NewRequest(http.MethodPost, s.URL+"/v1/actions", strings.NewReader(strings.Repeat(" ", 1<<20)))
		require.NoError(t, err)
		require.NoError(t, request.Write(connection))
		response, err := http.ReadResponse(replies, request)
		require.NoError(t, err)
		require.Equal(t, http.StatusTooManyRequests, response.StatusCode)
		require.NoError(t, response.Body.Close())
	}
}

func TestConcurrentBodiesStayWithinBudget(t *testing.T) {
	if testing.Short() {
		t.Skip("parsing 500 MB takes minutes under the race detector")
	}
	const requestCount, requestBytes = 500, 1_000_000
	s := startServer(t, Options{})
	var submitCount atomic.Int64
	release := make(chan struct{})
	s.node.setInterceptor(func(string, func() error) error {
		submitCount.Add(1)
		select {
		case <-release:
		case <-t.Context().Done():
		}
		return nil
	})
	small := formatOvercommit("eu-1", 1)
	// A request that waits holds only its encoded actions, so these must not compress well.
	var lines strings.Builder
	for version := 1; lines.Len() < requestBytes; version++ {
		fmt.Fprintf(&lines, `{"cluster":"eu-1","version":%d,"unbind":{"pod":"`, version)
		for range 9 {
			lines.WriteString(rand.Text())
		}
		lines.WriteString("\"}}\n")
	}
	large := lines.String()
	actions, err := new(action.Parser).ParseJSONLines([]byte(large))
	require.NoError(t, err)
	heldBytes := ingest.NewRequest(actions).MeasureEncodedBytes()
	require.Greater(t, requestCount*heldBytes, maxBufferedBytes-smallRequestReserve)
	codes := make(chan int, requestCount+1)
	for range requestCount {
		go func() { codes <- s.postActions(large).code }()
	}
	require.Eventually(t, func() bool { return int(submitCount.Load())+len(codes) == requestCount }, waitTimeout, pollInterval)
	admittedCount := int(submitCount.Load())
	require.LessOrEqual(t, admittedCount*heldBytes, maxBufferedBytes-smallRequestReserve)

	go func() { codes <- s.postActions(small).code }()
	require.Eventually(t, func() bool { return int(submitCount.Load()) > admittedCount }, waitTimeout, pollInterval)
	close(release)
	codeCounts := map[int]int{}
	for range requestCount + 1 {
		codeCounts[<-codes]++
	}
	require.Equal(t, map[int]int{http.StatusOK: admittedCount + 1, http.StatusTooManyRequests: requestCount - admittedCount}, codeCounts)
}

// encodeEmptySelectors returns policies that take 24 times their encoded size in memory.
func encodeEmptySelectors(actionCount, selectorCount int) (body []byte) {
	policy := &action.PutPolicy{Namespace: "n", Name: "p", FromNamespaces: make([]action.Selector, selectorCount)}
	return bytes.Repeat(action.AppendBinary(nil, &action.Action{Cluster: "eu-1", Version: 1, Body: policy}), actionCount)
}

func TestDecodedActionsCountTowardsBudget(t *testing.T) {
	s := startServer(t, Options{})
	s.node.setInterceptor(func(string, func() error) error { return nil })
	postBinary := func(body []byte) reply { return s.postActions(string(body), "Content-Type", action.ContentTypeBinary) }
	requireReply(t, postBinary(encodeEmptySelectors(5, 1_000_000)), http.StatusRequestEntityTooLarge, "send fewer actions")
	line := `{"cluster":"eu-1","version":1,"put_policy":{"namespace":"n","name":"p","from_namespaces":[{}` + strings.Repeat(",{}", 1_000_000) + "]}}\n"
	requireReply(t, s.postActions(strings.Repeat(line, 5)), http.StatusRequestEntityTooLarge, "send fewer actions")
	require.Zero(t, s.handler.bodyBudget.usedBytes.Load())

	requireReply(t, postBinary(encodeEmptySelectors(1, 100_000)), http.StatusOK, `{"acknowledged":1}`)
	s.handler.bodyBudget.usedBytes.Add(maxBufferedBytes - smallRequestReserve - 1<<20)
	requireReply(t, postBinary(encodeEmptySelectors(1, 100_000)), http.StatusTooManyRequests, "buffers are full")
}

func TestLargeRequestsStayIntactWhileTheirMemoryIsReused(t *testing.T) {
	const requestCount, actionCount = 12, 2000
	s := startServer(t, Options{})
	requireReply(t, s.postActions(`{"cluster":"first","version":0,"heartbeat":{}}`), http.StatusOK, `{"acknowledged":0}`)
	submitted, release := make(chan struct{}), make(chan struct{})
	s.node.setInterceptor(func(_ string, call func() error) error {
		submitted <- struct{}{}
		<-release
		return call()
	})
	codes, totalBytes := make(chan int), 0
	for index := range requestCount {
		cluster := fmt.Sprint("eu-", index)
		body := []byte(formatOvercommit(cluster, 1))
		for version := 3; version <= actionCount; version++ {
			body = fmt.Appendf(body, `{"cluster":%q,"version":%d,"release":{"claim":"c"}}`+"\n", cluster, version)
		}
		totalBytes += len(body)
		go func() { codes <- s.postActions(compressZstd(string(body)), "Content-Encoding", "zstd").code }()
		<-submitted
	}
	require.Less(t, s.handler.bodyBudget.usedBytes.Load(), int64(totalBytes/10))
	s.node.setInterceptor(nil)
	close(release)
	for range requestCount {
		require.Equal(t, http.StatusOK, <-codes)
	}
	require.NoError(t, s.node.SyncVerdicts(t.Context()))
	for index := range requestCount {
		verdicts, err := s.client.Verdicts(t.Context(), fmt.Sprint("eu-", index), 1, actionCount)
		require.NoError(t, err)
		require.Len(t, verdicts, actionCount)
		require.Equal(t, api.OutcomeViolation, verdicts[1].Verdict)
	}
}
