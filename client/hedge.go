package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"time"
)

const (
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = time.Second
	// A node that has a long request is probed every livenessInterval, and is silent if a probe takes livenessTimeout.
	livenessInterval = 200 * time.Millisecond
	livenessTimeout  = 500 * time.Millisecond
)

// attemptResult is the outcome of a request on one node.
type attemptResult struct {
	node *node
	body *replyBody
	err  error
}

// hedgedCall runs one request on the nodes of a pool, with at most one attempt in flight on each node.
type hedgedCall struct {
	pool      *nodePool
	request   *request
	startTime time.Time
	// idleNodes have no attempt in flight. The first healthy one is tried when timer fires.
	idleNodes []*node
	timer     *time.Timer
	inFlight  map[*node]attempt
	results   chan attemptResult
	// silences gets a value for each attempt of a long request whose node is silent. It is nil for other requests.
	silences chan struct{}
	// done is closed when nothing receives from results any more.
	done chan struct{}
	// leaderChanged is closed once a node other than leader, which can be nil, leads. It is nil unless the request is a batch.
	leader        *node
	leaderChanged <-chan struct{}
	failureCount  int
	// recentErrors holds the newest errors, at most one for each node.
	recentErrors []error
	// certificateErrors has a key for each node that has failed. The value is nil unless its certificate was the cause.
	certificateErrors map[*node]error
	// refusingNodes has each node that has refused the token.
	refusingNodes []*node
}

type attempt struct {
	startTime time.Time
	cancel    context.CancelFunc
	// isWritten is set once the transport has sent the whole request.
	isWritten *atomic.Bool
}

// execute returns the first accepted reply to r and abandons the other attempts.
func (p *nodePool) execute(ctx context.Context, r *request) (*replyBody, error) {
	call := &hedgedCall{
		pool:      p,
		request:   r,
		startTime: time.Now(),
		idleNodes: p.orderNodes(r),
		timer:     time.NewTimer(math.MaxInt64),
		inFlight:  map[*node]attempt{},
		results:   make(chan attemptResult),
		done:      make(chan struct{}),
	}
	defer call.cancelAttempts()
	if r.isBatch {
		call.leader, call.leaderChanged = p.leadership.watch()
	}
	if r.isLong {
		call.silences = make(chan struct{})
	}
	call.startAttempt(ctx)
	for {
		select {
		case <-call.timer.C:
			if r.isBatch {
				p.awaitNewLeader()
			}
			call.startAttempt(ctx)
		case <-call.silences:
			call.startAttempt(ctx)
		case <-call.leaderChanged:
			call.followLeader(ctx)
		case result := <-call.results:
			if result.err == nil {
				return call.acceptReply(result), nil
			}
			if ctx.Err() != nil {
				continue
			}
			if refusal := findLastingRefusal(r, result.err, time.Since(call.startTime)); refusal != nil {
				return nil, refusal
			}
			if err := call.handleFailure(result); err != nil {
				return nil, err
			}
		case <-ctx.Done():
			if len(call.recentErrors) == 0 {
				return nil, ctx.Err()
			}
			return nil, fmt.Errorf("%w; last error: %w", ctx.Err(), call.recentErrors[len(call.recentErrors)-1])
		}
	}
}

// mayAttempt reports whether an attempt may start on n. During an election every request is slow, and hedging
// all of them would multiply the load just as the cell recovers. So a hedge takes from the pool's budget, unless
// it leaves nodes that are known to be slow for one that is not. A retry has a budget of its own.
func (h *hedgedCall) mayAttempt(n *node) bool {
	if h.request.isBatch && h.failureCount > 0 && len(h.inFlight) == 0 {
		if h.request.refusedCount > 0 {
			return h.pool.takeToken(h.pool.refusalBudget)
		}
		return h.pool.takeToken(h.pool.retryBudget)
	}
	for running := range h.inFlight {
		// A bulk batch only waits its turn on a node that acknowledges others. Its copy would overtake the queue, win, be
		// refunded, and so double the work of a cell that is saturated (journal/backlog-speed.md).
		if last := running.acknowledgedAt.Load(); h.request.isBatch && !h.request.prefersLeader && last != nil && time.Since(*last) < h.request.hedgeDelay {
			return false
		}
		// On a slow link, a copy would take bandwidth from the backlog.
		if h.request.isBatch && !h.request.prefersLeader && h.pool.isLinkSlow.Load() && (n.isAvoided() || !running.isAvoided()) {
			return false
		}
	}
	for running := range h.inFlight {
		if h.request.isBatch && (n.isAvoided() || !running.isAvoided()) {
			return h.pool.takeHedge()
		}
	}
	return true
}

func (h *hedgedCall) startAttempt(ctx context.Context) {
	if len(h.idleNodes) == 0 {
		return
	}
	index := max(slices.IndexFunc(h.idleNodes, func(n *node) bool { return !n.isAvoided() }), 0)
	if !h.mayAttempt(h.idleNodes[index]) {
		h.timer.Reset(computeRetryDelay(time.Since(h.startTime)))
		return
	}
	h.startAttemptOn(ctx, index)
}

// followLeader sends a batch that waits on the former leader to the new one. That happens once for each election, and
// so needs no budget.
func (h *hedgedCall) followLeader(ctx context.Context) {
	_, waitsOnFormerLeader := h.inFlight[h.leader]
	isLate := time.Since(h.startTime) >= h.request.hedgeDelay
	h.leader, h.leaderChanged = h.pool.leadership.watch()
	if index := slices.Index(h.idleNodes, h.leader); index >= 0 && (waitsOnFormerLeader || isLate && h.request.prefersLeader) {
		h.startAttemptOn(ctx, index)
	}
}

// startAttemptOn starts an attempt on idleNodes[index].
func (h *hedgedCall) startAttemptOn(ctx context.Context, index int) {
	n := h.idleNodes[index]
	h.idleNodes = slices.Delete(h.idleNodes, index, index+1)
	ctx, cancel := context.WithCancel(ctx)
	started := attempt{time.Now(), cancel, new(atomic.Bool)}
	h.inFlight[n] = started
	if isFirst := len(h.inFlight) == 1 && h.failureCount == 0; isFirst && h.request.minFirstHedgeDelay > h.request.hedgeDelay {
		h.timer.Reset(h.request.minFirstHedgeDelay)
	} else if h.request.hedgeDelay > 0 {
		h.timer.Reset(h.request.hedgeDelay)
	}
	if h.request.isLong && len(h.pool.nodes) > 1 {
		go h.reportSilence(ctx, n)
	}
	go func() {
		body, err := h.runAttempt(ctx, n, started.isWritten)
		select {
		case h.results <- attemptResult{n, body, err}:
		case <-h.done:
			if err == nil {
				body.Close()
			}
			cancel()
		}
	}()
}

// reportSilence probes n until its attempt or the call ends. A node that is paused or cut off would otherwise hold the
// request until its timeout, and get the next one too.
func (h *hedgedCall) reportSilence(ctx context.Context, n *node) {
	for isSilent := false; !isSilent; {
		select {
		case <-h.done:
			return
		case <-time.After(livenessInterval):
		}
		body, err := h.pool.client.attemptRequest(ctx, n, &request{method: http.MethodGet, path: "/healthz", timeout: livenessTimeout})
		if err == nil {
			_ = decodeDocument(body, nil) // This only keeps the connection.
			body.Close()
		}
		if ctx.Err() != nil {
			return
		}
		isSilent = err != nil && GetStatusCode(err) == 0
	}
	n.avoid()
	select {
	case h.silences <- struct{}{}:
	case <-h.done:
	}
}

func (h *hedgedCall) runAttempt(ctx context.Context, n *node, isWritten *atomic.Bool) (*replyBody, error) {
	if h.request.isBatch && !h.request.prefersLeader {
		return n.uploads.runUpload(ctx, func() (*replyBody, error) { return h.sendToNode(ctx, n, isWritten) })
	}
	return h.sendToNode(ctx, n, isWritten)
}

func (h *hedgedCall) sendToNode(ctx context.Context, n *node, isWritten *atomic.Bool) (*replyBody, error) {
	if h.request.isBatch {
		if err := n.sendSlots.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer n.sendSlots.Release(1)
		if h.request.streamableBatch != nil {
			stream, release, err := h.pool.selectTransport(ctx, n)
			defer release()
			if err != nil {
				return nil, err
			}
			if stream != nil {
				switch body, err := stream.attemptBatch(ctx, h.pool, n, h.request); {
				case GetStatusCode(err) == http.StatusMisdirectedRequest && findRedirect(err) == nil:
					// A redirect that does not fit a frame has no cell map, which a post then gets.
				case GetStatusCode(err) == http.StatusUnauthorized:
					stream.close(errStreamClosed) // It keeps the token that opened it, while a post has the current one.
				default:
					return body, err
				}
			}
		}
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { isWritten.Store(true) }})
	}
	return h.pool.client.attemptRequest(ctx, n, h.request)
}

// acceptReply transfers the context of the winning attempt to its body, and avoids the nodes that were much slower.
func (h *hedgedCall) acceptReply(result attemptResult) *replyBody {
	result.node.restore()
	if cell := result.body.grant.Cell; cell != "" && h.request.cluster != "" {
		h.pool.client.refreshCellMap(h.request.cluster, cell, h.pool)
	}
	result.body.cancel = h.inFlight[result.node].cancel
	winnerStartTime := h.inFlight[result.node].startTime
	delete(h.inFlight, result.node)
	for n, losing := range h.inFlight {
		if h.request.isBatch && losing.startTime.Before(winnerStartTime) {
			h.pool.refundHedge()
		}
		if time.Since(losing.startTime) >= max(h.request.hedgeDelay, 2*result.body.latency) && n.lostHedgeCount.Add(1) >= maxLostHedges {
			n.avoid()
			n.streamSlot.closeStream() // The connection may be what has failed.
		}
		// Cancelling closes the connection, so a stall would cost a handshake for each batch. A batch that is written
		// no longer reads the caller's buffer, and its timeout ends it.
		if losing.isWritten.Load() {
			delete(h.inFlight, n)
		}
	}
	return result.body
}

// handleFailure schedules the next attempt, or returns the error that ends the call.
func (h *hedgedCall) handleFailure(result attemptResult) error {
	h.inFlight[result.node].cancel()
	delete(h.inFlight, result.node)
	if !IsRetryable(result.err) && !h.isMinorityRefusal(result) {
		return result.err
	}
	if err := h.checkCertificates(result); err != nil {
		return err
	}
	nodeCount := len(h.pool.nodes)
	h.failureCount++
	h.recentErrors = append(h.recentErrors[max(0, len(h.recentErrors)-nodeCount+1):], result.err)
	isOverloaded := GetStatusCode(result.err) == http.StatusTooManyRequests
	if isOverloaded {
		result.node.overloadedAt.Store(new(time.Now()))
	} else {
		result.node.avoid()
	}
	if h.request.retry && h.failureCount >= nodeCount && mayBeLostCell(result.err) {
		if err := h.pool.client.checkRoute(h.request.cluster, h.pool); err != nil {
			return err
		}
	}
	if h.request.retry {
		h.idleNodes = append(h.idleNodes, result.node)
	} else if h.failureCount == nodeCount {
		return errors.Join(h.recentErrors...)
	}
	// A batch that waits opens a gap behind which the newer ones wait too, so it goes at once to a node that has capacity.
	hasCapacity := func(n *node) bool { return !n.isOverloaded() && !n.isAvoided() }
	if h.failureCount < nodeCount && (!isOverloaded || slices.ContainsFunc(h.idleNodes, hasCapacity)) {
		h.timer.Reset(0)
		return nil
	}
	elapsed := time.Since(h.startTime)
	if elapsed > time.Second {
		h.pool.warningLimiter.Do(func() { h.pool.client.options.Logger.Warn("retrying request", "error", result.err) })
	}
	h.timer.Reset(computeRetryDelay(elapsed))
	return nil
}

// isMinorityRefusal reports whether result refuses the token, and most nodes have not. Each node has its own token file and clock.
func (h *hedgedCall) isMinorityRefusal(result attemptResult) bool {
	if code := GetStatusCode(result.err); code != http.StatusUnauthorized && code != http.StatusForbidden {
		return false
	}
	if !slices.Contains(h.refusingNodes, result.node) {
		h.refusingNodes = append(h.refusingNodes, result.node)
	}
	return len(h.refusingNodes) <= len(h.pool.nodes)/2
}

// checkCertificates returns errUntrustedCell once every node has failed, most of them because of their certificates.
// That means a wrong Options.TLS, unless a node has ever replied: a certificate that expired or is being rotated
// must not stop a Sender that holds actions.
func (h *hedgedCall) checkCertificates(result attemptResult) error {
	if h.pool.client.hasReceivedReply.Load() {
		return nil
	}
	if h.certificateErrors == nil {
		h.certificateErrors = map[*node]error{}
	}
	h.certificateErrors[result.node] = nil
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](result.err); isUntrusted {
		h.certificateErrors[result.node] = result.err
	}
	causes := slices.DeleteFunc(slices.Collect(maps.Values(h.certificateErrors)), func(err error) bool { return err == nil })
	if nodeCount := len(h.pool.nodes); len(h.certificateErrors) < nodeCount || len(causes) <= nodeCount/2 {
		return nil
	}
	return fmt.Errorf("%w: %w", errUntrustedCell, causes[0])
}

func (h *hedgedCall) cancelAttempts() {
	h.timer.Stop()
	close(h.done)
	for _, running := range h.inFlight {
		running.cancel()
	}
}

// computeRetryDelay is proportional to the time already spent, so that it lengthens an outage by at most an
// eighth and a long outage causes few requests.
func computeRetryDelay(elapsed time.Duration) time.Duration {
	delay := min(max(elapsed/8, minRetryDelay), maxRetryDelay)
	return delay/2 + rand.N(delay/2)
}

// waitBeforeRetry sleeps for the retry delay of an operation that began at startTime.
func waitBeforeRetry(ctx context.Context, startTime time.Time) error {
	select {
	case <-time.After(computeRetryDelay(time.Since(startTime))):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
