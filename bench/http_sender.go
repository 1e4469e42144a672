package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/client"
)

const (
	httpAttemptTimeout = 10 * time.Second
	httpRetryDelay     = 20 * time.Millisecond
	maxIdleConnections = 2048
)

// httpSender posts batches as a program without the Go client does: to one node until that fails, with a fixed delay
// for hedges and retries, and with no budget for either.
type httpSender struct {
	options    client.Options
	httpClient *http.Client
	// hedgeDelay is 0 if requests are not hedged.
	hedgeDelay time.Duration
	// firstIndex is the index of the server that gets each first attempt.
	firstIndex atomic.Int64
}

func newHTTPSender(options client.Options, hedgeDelay time.Duration) *httpSender {
	transport := &http.Transport{TLSClientConfig: options.TLS, MaxIdleConnsPerHost: maxIdleConnections}
	return &httpSender{options: options, httpClient: &http.Client{Transport: transport, Timeout: httpAttemptTimeout}, hedgeDelay: hedgeDelay}
}

type attemptResult struct {
	err         error
	isRetryable bool
}

// SendBatch returns at the first acknowledgement or permanent refusal. It leaves a slower attempt running.
func (s *httpSender) SendBatch(ctx context.Context, batch client.Batch) error {
	// At most two attempts are open.
	results, nextIndex, openCount := make(chan attemptResult, 2), s.firstIndex.Load(), 0
	startAttempt := func() {
		index := nextIndex
		nextIndex, openCount = (index+1)%int64(len(s.options.Servers)), openCount+1
		go func() { results <- s.postBatch(ctx, index, batch) }()
	}
	var hedge, retry <-chan time.Time
	if s.hedgeDelay > 0 {
		hedge = time.After(s.hedgeDelay)
	}
	for startAttempt(); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-hedge:
			if openCount > 0 {
				startAttempt()
			}
		case <-retry:
			startAttempt()
		case result := <-results:
			if !result.isRetryable {
				return result.err
			}
			if openCount--; openCount == 0 {
				retry = time.After(httpRetryDelay)
			}
		}
	}
}

func (s *httpSender) postBatch(ctx context.Context, index int64, batch client.Batch) attemptResult {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.options.Servers[index]+"/v1/actions", bytes.NewReader(batch.Body))
	if err != nil {
		return attemptResult{err: err}
	}
	request.Header.Set("Content-Type", action.ContentTypeBinary)
	if batch.Encoding == client.EncodingJSON {
		request.Header.Set("Content-Type", action.ContentTypeJSONLines)
	}
	if batch.Compressed {
		request.Header.Set("Content-Encoding", "zstd")
	}
	if s.options.Token != "" {
		request.Header.Set("Authorization", "Bearer "+s.options.Token)
	}
	reply, err := s.httpClient.Do(request)
	if err != nil {
		s.firstIndex.CompareAndSwap(index, (index+1)%int64(len(s.options.Servers)))
		return attemptResult{err, true}
	}
	defer reply.Body.Close()
	content, err := io.ReadAll(reply.Body)
	if err != nil || reply.StatusCode == http.StatusOK {
		return attemptResult{err, err != nil}
	}
	isRetryable := reply.StatusCode == http.StatusTooManyRequests || reply.StatusCode >= http.StatusInternalServerError
	return attemptResult{fmt.Errorf("%s answered %s: %.200s", request.URL, reply.Status, content), isRetryable}
}
