// Package client is the Go client of a Plimsoll cell.
//
// A Client is safe for concurrent use. Give it the URL of every node: it repeats a slow or failed request on
// another node, and avoids the slow node until that node is ready again. Sending an action twice is harmless.
// In a deployment of several cells it learns the owner of a cluster from a redirect, and from then on sends that
// cluster's requests straight to the owning cell.
//
// Send delivers one slice of actions. A Sender batches a stream of them and sends heartbeats.
package client

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/tcp"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
)

// DefaultPort is the port on which a node serves the API by default.
const DefaultPort = "7420"

// Options configures a Client. Only Servers is required.
type Options struct {
	// Servers lists the API URLs of the nodes of one cell. An address without a scheme gets https if TLS is
	// set, and otherwise http. If it has no port either, it gets DefaultPort.
	Servers []string
	// Token is sent as a bearer token.
	Token string
	// RefreshToken, if set, is called when a node refuses the token. If it returns another, the client repeats the
	// request with that one and keeps it.
	RefreshToken func() (string, error)
	// TLS is the configuration for https URLs. The default trusts the system's certificate authorities.
	TLS *tls.Config
	// GetAuthorities, if set, returns the authorities that a new connection trusts in place of TLS.RootCAs.
	GetAuthorities func() *x509.CertPool
	// Encoding is the encoding of sent actions. The default is EncodingBinary.
	Encoding Encoding
	// Compress compresses request bodies with zstd. It saves bandwidth and costs CPU on both sides, so it is
	// off by default; turn it on between regions. See journal/client.md.
	Compress bool
	// HedgeDelay is the least time after which an unanswered batch is also sent to another node. The default
	// is 20 ms, well below a TCP retransmission timeout. The delay grows with the batch size and with the observed latency.
	HedgeDelay time.Duration
	// FeedTimeout is the silence after which FollowAlerts resumes on another node. The default is 300 ms.
	FeedTimeout time.Duration
	// ArchiveBufferBytes bounds, for each cell with an archive, the acknowledged batches that the client keeps until they are
	// archived. Above it the oldest are dropped. The default is 64 MiB, and a negative value keeps none.
	ArchiveBufferBytes int
	// Logger gets a rate-limited warning while requests are being retried. The default discards it.
	Logger *slog.Logger
}

// Client calls the HTTP API.
type Client struct {
	options    Options
	httpClient *http.Client
	// token is Options.Token, or the last result of Options.RefreshToken.
	token atomic.Pointer[string]
	// homePool holds Options.Servers.
	homePool *nodePool
	routes   atomic.Pointer[cellmap.Index]
	// hasReceivedReply is set once a node of any cell has replied.
	hasReceivedReply    atomic.Bool
	routeRefreshLimiter *rate.Limiter
	// refreshedCluster is the cluster of the last call of refreshRoutes, and hasSeveralClusters is set once that has changed.
	refreshedCluster   atomic.Pointer[string]
	hasSeveralClusters atomic.Bool
	grants             grantTracker
	retention          retention
	fleetCopy          fleetCopy
	feedCells          feedCells

	mutex sync.Mutex
	// cellPools holds the nodes of each cell in routes.
	cellPools map[string]*nodePool
}

// New returns a client. It makes no request.
func New(options Options) (*Client, error) {
	options.Encoding = cmp.Or(options.Encoding, EncodingBinary)
	options.HedgeDelay = cmp.Or(options.HedgeDelay, 20*time.Millisecond)
	options.FeedTimeout = cmp.Or(options.FeedTimeout, 300*time.Millisecond)
	options.ArchiveBufferBytes = cmp.Or(options.ArchiveBufferBytes, defaultArchiveBufferBytes)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.Encoding != EncodingBinary && options.Encoding != EncodingJSON {
		return nil, fmt.Errorf("unknown encoding %q: expected %s or %s", options.Encoding, EncodingBinary, EncodingJSON)
	}
	// HTTP/1.1 gives each request its own connection, so a large batch never delays the feed or a heartbeat.
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	transport := &http.Transport{
		Protocols:           &protocols,
		DialContext:         tcp.NewDialer(dialTimeout).DialContext,
		DialTLSContext:      newTLSDialer(options),
		MaxIdleConnsPerHost: 2 * maxSendsPerNode,
		IdleConnTimeout:     30 * time.Second,
		DisableCompression:  true,
	}
	c := &Client{options: options, httpClient: &http.Client{
		Transport:     transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	c.token.Store(&options.Token)
	c.routes.Store(&cellmap.Index{})
	c.routeRefreshLimiter = rate.NewLimiter(rate.Every(routeRefreshInterval), 1)
	var err error
	if c.homePool, err = c.newNodePool(options.Servers); err != nil {
		return nil, err
	}
	return c, nil
}

// Close closes the idle connections and the streams, and discards the actions that it keeps for an archive.
func (c *Client) Close() {
	c.retention.discardQueues()
	c.httpClient.CloseIdleConnections()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, pool := range append(slices.Collect(maps.Values(c.cellPools)), c.homePool) {
		for _, n := range pool.nodes {
			n.streamSlot.closeStream()
		}
	}
}

func (c *Client) normalizeServerURL(server string) (string, error) {
	server = strings.TrimSpace(server)
	hasScheme := strings.Contains(server, "://")
	if !hasScheme {
		if c.options.TLS != nil {
			server = "https://" + server
		} else {
			server = "http://" + server
		}
	}
	if strings.Contains(server, "@") {
		return "", errors.New("a server URL must not contain credentials: use a token")
	}
	parsed, err := url.Parse(server)
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return "", fmt.Errorf("invalid server URL %q: expected http://HOST:PORT or https://HOST:PORT", server)
	}
	if !hasScheme && parsed.Port() == "" {
		parsed.Host = net.JoinHostPort(parsed.Hostname(), DefaultPort)
	}
	return strings.TrimRight(parsed.String(), "/"), nil
}

// findPool returns the nodes of the cell that owns cluster, or homePool if the owner is unknown.
func (c *Client) findPool(cluster string) *nodePool {
	if cluster == "" {
		return c.homePool
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return cmp.Or(c.cellPools[c.routes.Load().FindRoute(cluster).Cell], c.homePool)
}

// updateRoutesFrom is updateRoutes for the reply of server. A cell that has yet to join a fleet is only in the cell map of
// its file, and the fleet's would give its clusters to cells without their ledgers. So only Options.Servers can unlist a cell.
func (c *Client) updateRoutesFrom(server string, cellMap *api.CellMap) error {
	known := c.routes.Load().CellMap()
	isUnlisted := func(cell api.Cell) bool {
		return !slices.ContainsFunc(cellMap.Cells, func(listed api.Cell) bool { return listed.Name == cell.Name })
	}
	isHome := slices.ContainsFunc(c.homePool.nodes, func(n *node) bool { return n.url == server })
	if known.Revision > 0 || isHome || !slices.ContainsFunc(known.Cells, isUnlisted) {
		return c.updateRoutes(cellMap)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.routes.Store(c.routes.Load().MergeMoves(cellMap.Moves))
	return nil
}

// updateRoutes adopts the cells of cellMap unless they are outdated, and keeps the newest move of each cluster.
func (c *Client) updateRoutes(cellMap *api.CellMap) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	known := c.routes.Load()
	keptMoves := known.CellMap().Moves
	switch knownTerm := known.CellMap().Term; {
	case cellMap.Term > knownTerm && knownTerm > 0:
		keptMoves = nil // The directory was restored, and can have discarded cells, revisions and moves.
	case cellMap.Term > 0 && cellMap.Term < knownTerm || cellMap.Revision < known.CellMap().Revision:
		moves := maps.Clone(cellMap.Moves)
		maps.DeleteFunc(moves, func(_ string, move api.Move) bool { return cellMap.Term < knownTerm && c.cellPools[move.To] == nil })
		c.routes.Store(known.MergeMoves(moves))
		return nil
	}
	pools := make(map[string]*nodePool, len(cellMap.Cells))
	for _, cell := range cellMap.Cells {
		pool, err := c.newNodePool(cell.Servers)
		if err != nil {
			return fmt.Errorf("cell %s of the cell map: %w", cell.Name, err)
		}
		if c.homePool.isEncrypted() && !pool.isEncrypted() {
			return fmt.Errorf("refusing a redirect from https to the http servers of cell %s", cell.Name)
		}
		if previous := c.cellPools[cell.Name]; previous != nil && previous.hasSameNodes(pool) {
			pool = previous
		}
		pools[cell.Name] = pool
	}
	c.cellPools = pools
	c.routes.Store(cellmap.NewIndex(*cellMap).MergeMoves(keptMoves))
	return nil
}
