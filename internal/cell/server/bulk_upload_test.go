package server

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBusyNodeAcknowledgesOnlyAnIdenticalCopyWithoutParsingIt(t *testing.T) {
	const actionCount = 500
	s := startServer(t, Options{})
	var lines strings.Builder
	for version := 1; version <= actionCount; version++ {
		fmt.Fprintf(&lines, `{"cluster":"eu-1","version":%d,"tenant":"t","unbind":{"pod":"pod-%d"}}`+"\n", version, version)
	}
	postBody := func(body string) <-chan string {
		replies := make(chan string, 1)
		go func() {
			response, err := http.Post(s.URL+"/v1/actions", "application/jsonl", strings.NewReader(body))
			if err != nil {
				replies <- err.Error()
				return
			}
			defer response.Body.Close()
			reply, _ := io.ReadAll(response.Body)
			replies <- fmt.Sprint(response.StatusCode, " ", string(reply))
		}()
		return replies
	}
	var submitCount atomic.Int64
	resume := make(chan struct{})
	s.node.setInterceptor(func(method string, call func() error) error {
		if method == "Submit" && submitCount.Add(1) == 1 {
			<-resume
		}
		return call()
	})
	original := postBody(lines.String())
	require.Eventually(t, func() bool { return submitCount.Load() == 1 }, waitTimeout, pollInterval)
	s.node.isSaturated.Store(true)
	require.Contains(t, <-postBody(`{"cluster":"quiet","version":1,"tenant":"t","unbind":{"pod":"p"}}`), "200", "a small request passes")

	// Each copy asks whether the node is saturated, after it has registered its body.
	var questionCount atomic.Int64
	s.node.onSaturationCheck.Store(new(func() { questionCount.Add(1) }))
	differingBody := strings.Replace(lines.String(), "pod-499", "pod-xxx", 1)
	identical, differing := postBody(lines.String()), postBody(differingBody)
	require.Eventually(t, func() bool { return questionCount.Load() >= 2 }, waitTimeout, pollInterval)
	require.Empty(t, identical)
	close(resume)
	expected := <-original
	require.Contains(t, expected, `200 {"acknowledged":500`)
	require.Equal(t, expected, <-identical)
	require.Contains(t, <-differing, "429")
	require.EqualValues(t, 2, submitCount.Load())

	s.node.isSaturated.Store(false)
	require.Equal(t, expected, <-postBody(differingBody))
	require.EqualValues(t, 3, submitCount.Load())
}

func TestBusyNodeParsesACopyOfAStalledUpload(t *testing.T) {
	s := startServer(t, Options{})
	var lines strings.Builder
	for version := 1; version <= 500; version++ {
		fmt.Fprintf(&lines, `{"cluster":"eu-1","version":%d,"tenant":"t","unbind":{"pod":"pod-%d"}}`+"\n", version, version)
	}
	postBody := func(body io.Reader) *httptest.ResponseRecorder {
		request, recorder := httptest.NewRequest(http.MethodPost, s.URL+"/v1/actions", body), httptest.NewRecorder()
		request.ContentLength = int64(lines.Len())
		s.handler.ServeHTTP(deadlineRecorder{recorder}, request)
		return recorder
	}
	reader, writer := io.Pipe()
	var stalled sync.WaitGroup
	stalled.Go(func() {
		defer reader.Close()
		postBody(reader)
	})
	defer stalled.Wait()
	defer writer.CloseWithError(io.ErrUnexpectedEOF)
	// The write returns once the node has read beyond the prefix.
	_, err := io.WriteString(writer, lines.String()[:2*bodyPrefixBytes])
	require.NoError(t, err)

	// The node is saturated only at the copy's first check.
	var checkCount atomic.Int64
	s.node.onSaturationCheck.Store(new(func() { s.node.isSaturated.Store(checkCount.Add(1) == 1) }))
	reply := postBody(strings.NewReader(lines.String()))
	require.Equal(t, http.StatusOK, reply.Code, reply.Body.String())
	require.Greater(t, checkCount.Load(), int64(1))
}

// deadlineRecorder accepts the deadlines of a handler, and ignores them.
type deadlineRecorder struct{ *httptest.ResponseRecorder }

func (deadlineRecorder) SetReadDeadline(time.Time) error  { return nil }
func (deadlineRecorder) SetWriteDeadline(time.Time) error { return nil }

func TestUploadsStartByTheAgeOfTheirFirstAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue uploadQueue
		require.True(t, queue.tryAcquire(maxStartedBytes))
		require.False(t, queue.tryAcquire(1))
		abandoned, abandon := context.WithCancel(t.Context())
		started := make(chan int64, 4)
		for firstArrival, ctx := range map[int64]context.Context{3: t.Context(), 1: t.Context(), 4: t.Context(), 2: abandoned} {
			go func() {
				if queue.acquire(ctx, maxStartedBytes, firstArrival) {
					started <- firstArrival
				}
			}()
		}
		synctest.Wait()
		abandon()
		for _, expected := range []int64{1, 3, 4} {
			synctest.Wait()
			require.Empty(t, started)
			queue.release(maxStartedBytes)
			require.Equal(t, expected, <-started)
		}
	})
}
