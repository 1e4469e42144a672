package apiserver

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/wait"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

const (
	// responseTimeout is how long a request may wait for its response headers before its connection is checked. It is also the
	// head start of the active connection in that check, and how long it may answer after the spare one.
	responseTimeout = 500 * time.Millisecond
	// checkTimeout bounds the check of a new connection, because the load balancer may have selected the same server.
	checkTimeout = 2 * time.Second
)

// failoverTransport replaces the connections to an API server that is silent, or that answers pings but no requests, as one that
// has lost its etcd member does. It does so only if a new connection succeeds meanwhile, so a slow control plane loses no request.
type failoverTransport struct {
	// pools has the active pool at activeIndex. The other one has a connection only during a check.
	pools       [2]*connectionPool
	activeIndex atomic.Int32
	isChecking  atomic.Bool
	// failureCount counts the requests whose connection has failed. The next connection can reach a store with another history.
	failureCount atomic.Int64
}

// RoundTrip implements http.RoundTripper.
func (t *failoverTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	timer := time.AfterFunc(responseTimeout, t.checkConnections)
	active := t.pools[t.activeIndex.Load()]
	response, err := active.transport.RoundTrip(request)
	timer.Stop()
	if err != nil {
		t.recordFailure(request.Context())
		return nil, err
	}
	active.hasPings.Store(response.ProtoMajor == 2)
	if status := response.StatusCode; status >= http.StatusInternalServerError || status == http.StatusTooManyRequests || status == http.StatusUnauthorized {
		go t.checkConnections()
	}
	response.Body = &observedBody{ReadCloser: response.Body, recordFailure: func() { t.recordFailure(request.Context()) }}
	return response, nil
}

// recordFailure ignores a request that its caller has ended.
func (t *failoverTransport) recordFailure(requestContext context.Context) {
	if requestContext.Err() == nil {
		t.failureCount.Add(1)
	}
}

func (t *failoverTransport) checkSilence() {
	if t.pools[t.activeIndex.Load()].isSilent.Load() {
		t.checkConnections()
	}
}

// checkConnections activates the spare pool if only that one can read the revision of the store.
func (t *failoverTransport) checkConnections() {
	if !t.isChecking.CompareAndSwap(false, true) {
		return
	}
	defer time.AfterFunc(responseTimeout, func() { t.isChecking.Store(false) })
	ctx, cancel := context.WithTimeout(context.Background(), checkTimeout+2*responseTimeout)
	defer cancel()
	index := t.activeIndex.Load()
	active, spare := t.pools[index], t.pools[1-index]
	answered := make(chan struct{})
	go func() {
		// One failure can be that of an overloaded server, which the spare connection may reach too.
		read := func(ctx context.Context) (bool, error) { return active.canReadRevision(ctx), nil }
		if wait.PollUntilContextCancel(ctx, responseTimeout/2, true, read) == nil {
			close(answered)
		}
	}()
	waitForAnswer := func() bool {
		// A new connection needs three round trips for its answer, and a ping one, so a silent pool gets no further time.
		if active.isSilent.Load() {
			return false
		}
		select {
		case <-answered:
			return true
		case <-time.After(responseTimeout):
			return false
		}
	}
	if waitForAnswer() {
		return
	}
	spareContext, cancelSpare := context.WithTimeout(ctx, checkTimeout)
	defer cancelSpare()
	if !spare.canReadRevision(spareContext) || waitForAnswer() {
		spare.dialer.CloseAll()
		return
	}
	slog.Warn("the API server does not answer, but a new connection does; replacing the connection")
	t.failureCount.Add(1)
	t.activeIndex.Store(1 - index)
	active.dialer.CloseAll()
}

// canReadRevision makes a consistent list, for which the API server needs etcd.
func (p *connectionPool) canReadRevision(ctx context.Context) bool {
	_, err := p.metadataClient.Resource(commit.Pods.Resource).Namespace(probeNamespace).List(ctx, metav1.ListOptions{Limit: 1})
	return err == nil
}

// observedBody calls recordFailure if its response is cut off.
type observedBody struct {
	io.ReadCloser
	recordFailure func()
	isClosed      atomic.Bool
}

func (b *observedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if err != nil && err != io.EOF && !b.isClosed.Load() {
		b.recordFailure()
	}
	return count, err
}

func (b *observedBody) Close() error {
	b.isClosed.Store(true)
	return b.ReadCloser.Close()
}
