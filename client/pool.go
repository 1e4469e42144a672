package client

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

const (
	probeInterval = time.Second
	// overloadDuration is how long new batches prefer other nodes after a 429 reply.
	overloadDuration = 100 * time.Millisecond
	// maxAdaptiveHedgeDelay bounds the part of the hedge delay that follows the observed latency.
	maxAdaptiveHedgeDelay = time.Second
	// hedgeDelayPerMiB allows for the upload and decoding of a large body.
	hedgeDelayPerMiB = 100 * time.Millisecond
	// bulkHedgeFactor makes hedges of bulk batches rare, because each costs the cell as much as many live batches.
	bulkHedgeFactor = 3
	// A cell that paces its sources has so many that their hedges can saturate it, whatever the budget of each. So a hedge
	// waits for pacedHedgeFactor batch intervals (journal/agent-hedges.md).
	pacedHedgeFactor = 2
	// heartbeatHedgeDelay exceeds the time for which a node with many clusters holds heartbeats back, and leaves the other
	// nodes half of heartbeatLifetime. No alert waits for a heartbeat.
	heartbeatHedgeDelay = 450 * time.Millisecond
	// maxLostHedges is the number of hedges in a row that a node must lose to be avoided. One lost packet causes one.
	maxLostHedges = 2
	// The hedge budget gains one hedge in each hedgeBudgetInterval, up to hedgeBudgetBurst. Hundreds of clients hedge at
	// once when a cell is slow, so the rate is low, and a hedge that wins is refunded (journal/ten-times-the-fleet.md).
	hedgeBudgetInterval = 500 * time.Millisecond
	hedgeBudgetBurst    = 4
	// The retry budget lets every batch in flight change its node at once, and then bounds the load of a long outage.
	retryBudgetInterval = time.Millisecond
	retryBudgetBurst    = 4 * maxSendsPerNode
	// maxSendsPerNode bounds the batches in flight on a node, and so the connections that a stall opens.
	maxSendsPerNode = 256
	// maxFirstSendsPerNode bounds the small batches that are posted before the cell has acknowledged one.
	// The bound ends maxFirstSendDelay after the first batch, because the first ones may be for a stalled log.
	maxFirstSendsPerNode = 2
	maxFirstSendDelay    = time.Second
)

// node is one server of a cell.
type node struct {
	url string
	// sendSlots has maxSendsPerNode slots.
	sendSlots *semaphore.Weighted
	// firstSendSlots has the capacity maxFirstSendsPerNode.
	firstSendSlots chan struct{}
	uploads        *uploadLimiter
	streamSlot     streamSlot
	// avoidedSince is the time of the last failure or readiness probe, and nil for a healthy node.
	avoidedSince atomic.Pointer[time.Time]
	// overloadedAt is the time of the last 429 reply.
	overloadedAt atomic.Pointer[time.Time]
	// acknowledgedAt is the time of the last acknowledgement of a bulk batch.
	acknowledgedAt atomic.Pointer[time.Time]
	// lostHedgeCount counts the attempts that a hedge has overtaken since the last accepted reply.
	lostHedgeCount atomic.Int64
	// isAwaited is set while the node has a leadership request.
	isAwaited atomic.Bool
}

func (n *node) isOverloaded() bool {
	overloadedAt := n.overloadedAt.Load()
	return overloadedAt != nil && time.Since(*overloadedAt) < overloadDuration
}

func (n *node) avoid()          { n.avoidedSince.Store(new(time.Now())) }
func (n *node) isAvoided() bool { return n.avoidedSince.Load() != nil }

func (n *node) restore() {
	n.avoidedSince.Store(nil)
	n.lostHedgeCount.Store(0)
}

// nodePool tracks the health and latency of the nodes of one cell.
type nodePool struct {
	client       *Client
	nodes        []*node
	requestCount atomic.Uint64
	leadership   leaderTracker
	// acknowledged is closed by the first acknowledgement. hasStreams is set before if it has api.HeaderLeader, which
	// every release with streams sends.
	acknowledged         chan struct{}
	closeAcknowledged    sync.Once
	getFirstSendDeadline func() time.Time
	hasStreams           atomic.Bool
	// averageLatency is a moving average of the time to acknowledge a batch, in nanoseconds.
	averageLatency atomic.Int64
	// batchInterval is what the last reply on a stream has asked for, in nanoseconds.
	batchInterval atomic.Int64
	// refundedHedges has a token for each hedge that has won, up to hedgeBudgetBurst.
	refundedHedges chan struct{}
	hedgeBudget    *rate.Limiter
	retryBudget    *rate.Limiter
	// refusalBudget is retryBudget for the batches of refused clusters, which must not delay the retries of the others.
	refusalBudget  *rate.Limiter
	budgetMutex    sync.Mutex
	congestion     *congestionWindow
	bulkBalancer   bulkBalancer
	isLinkSlow     atomic.Bool
	warningLimiter rate.Sometimes
}

func (c *Client) newNodePool(servers []string) (*nodePool, error) {
	if len(servers) == 0 {
		return nil, errors.New("no server URL is given")
	}
	pool := &nodePool{
		client:               c,
		acknowledged:         make(chan struct{}),
		getFirstSendDeadline: sync.OnceValue(func() time.Time { return time.Now().Add(maxFirstSendDelay) }),
		congestion:           newCongestionWindow(),
		refundedHedges:       make(chan struct{}, hedgeBudgetBurst),
		hedgeBudget:          rate.NewLimiter(rate.Every(hedgeBudgetInterval), hedgeBudgetBurst),
		retryBudget:          rate.NewLimiter(rate.Every(retryBudgetInterval), retryBudgetBurst),
		refusalBudget:        rate.NewLimiter(rate.Every(retryBudgetInterval), retryBudgetBurst),
		warningLimiter:       rate.Sometimes{Interval: 5 * time.Second},
	}
	for _, server := range servers {
		serverURL, err := c.normalizeServerURL(server)
		if err != nil {
			return nil, err
		}
		pool.nodes = append(pool.nodes, &node{
			url: serverURL, sendSlots: semaphore.NewWeighted(maxSendsPerNode), firstSendSlots: make(chan struct{}, maxFirstSendsPerNode),
			uploads: newUploadLimiter(&pool.isLinkSlow),
		})
	}
	return pool, nil
}

func (p *nodePool) isEncrypted() bool {
	return !slices.ContainsFunc(p.nodes, func(n *node) bool { return !strings.HasPrefix(n.url, "https://") })
}

func (p *nodePool) hasSameNodes(other *nodePool) bool {
	return slices.EqualFunc(p.nodes, other.nodes, func(a, b *node) bool { return a.url == b.url })
}

// orderNodes returns the healthy nodes, then the avoided ones. With r.roundRobin, successive calls start at
// successive healthy nodes that are not overloaded.
func (p *nodePool) orderNodes(r *request) []*node {
	var healthy, overloaded, avoided []*node
	for _, n := range p.nodes {
		if n == r.excludedNode {
			continue
		}
		since := n.avoidedSince.Load()
		if since == nil && r.roundRobin && n.isOverloaded() {
			overloaded = append(overloaded, n)
			continue
		}
		if since == nil {
			healthy = append(healthy, n)
			continue
		}
		avoided = append(avoided, n)
		if time.Since(*since) > probeInterval && n.avoidedSince.CompareAndSwap(since, new(time.Now())) {
			go p.probeReadiness(n)
		}
	}
	start := 0
	if leaderIndex := slices.Index(healthy, p.leadership.getLeader()); r.prefersLeader && leaderIndex >= 0 {
		start = leaderIndex
	} else if assignedIndex := slices.Index(healthy, r.assignedNode); assignedIndex >= 0 {
		start = assignedIndex
	} else if r.roundRobin && len(healthy) > 0 {
		start = int(p.requestCount.Add(1) % uint64(len(healthy)))
	}
	return slices.Concat(healthy[start:], healthy[:start], overloaded, avoided)
}

// findHealthyLeader returns nil if no leader is known, or if it is avoided.
func (p *nodePool) findHealthyLeader() *node {
	if leader := p.leadership.getLeader(); leader != nil && !leader.isAvoided() {
		return leader
	}
	return nil
}

// probeReadiness restores n if it is ready, so that no action is delayed to find that out.
func (p *nodePool) probeReadiness(n *node) {
	probe := &request{method: http.MethodGet, path: "/readyz", timeout: probeInterval}
	if body, err := p.client.attemptRequest(context.Background(), n, probe); err == nil {
		body.Close()
		n.restore()
	}
}

// computeHedgeDelay follows the observed latency, so that a busy cell does not get every batch twice.
func (p *nodePool) computeHedgeDelay(bodyBytes int) time.Duration {
	minDelay := max(p.client.options.HedgeDelay, pacedHedgeFactor*time.Duration(p.batchInterval.Load()))
	adaptiveDelay := max(minDelay, 2*time.Duration(p.averageLatency.Load()))
	if bodyBytes >= minBulkBytes {
		adaptiveDelay *= bulkHedgeFactor
	}
	return max(minDelay, min(adaptiveDelay, maxAdaptiveHedgeDelay)) + time.Duration(bodyBytes)*hedgeDelayPerMiB>>20
}

// recordAcknowledgement takes the value of api.HeaderLeader in an acknowledgement of n.
func (p *nodePool) recordAcknowledgement(n *node, leaderHeader string) {
	p.leadership.record(n, leaderHeader == "true")
	if leaderHeader != "" {
		p.hasStreams.Store(true)
	}
	p.closeAcknowledged.Do(func() { close(p.acknowledged) })
}

// selectTransport returns the stream on which to send a small batch to n, or nil to post it. The caller must call
// release afterwards, also after an error.
func (p *nodePool) selectTransport(ctx context.Context, n *node) (stream *actionStream, release func(), err error) {
	release = func() {}
	if !p.hasStreams.Load() {
		select {
		case <-p.acknowledged:
		case n.firstSendSlots <- struct{}{}:
			release = func() { <-n.firstSendSlots }
		case <-time.After(time.Until(p.getFirstSendDeadline())):
		case <-ctx.Done():
			return nil, release, ctx.Err()
		}
	}
	if p.hasStreams.Load() {
		stream, err = n.streamSlot.waitForStream(ctx, p.client, n.url)
	}
	return stream, release, err
}

// takeHedge reports whether the budget allows one more hedge, and charges it.
func (p *nodePool) takeHedge() bool {
	select {
	case <-p.refundedHedges:
		return true
	default:
		return p.takeToken(p.hedgeBudget)
	}
}

// takeToken serializes the calls of budget.Allow, which reads the clock before it takes its own lock. A caller that is
// delayed in between would set the budget's time back, and the budget would gain the tokens of that interval again.
func (p *nodePool) takeToken(budget *rate.Limiter) bool {
	p.budgetMutex.Lock()
	defer p.budgetMutex.Unlock()
	return budget.Allow()
}

// refundHedge lets the batches on a silent node follow a hedge that has won, without waiting for the budget.
func (p *nodePool) refundHedge() {
	select {
	case p.refundedHedges <- struct{}{}:
	default:
	}
}

// recordLatency updates averageLatency. A sample lost to a concurrent update is harmless.
func (p *nodePool) recordLatency(latency time.Duration) {
	average := p.averageLatency.Load()
	p.averageLatency.Store(average + (int64(latency)-average)/16)
}
