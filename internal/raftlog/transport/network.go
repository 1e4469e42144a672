// Package transport implements platform.Network over TCP.
//
// A node dials one connection for each peer and lane, and sends on it only. Peers are identified by the name in the
// handshake, never by address, so a proxy may sit in between. A message is dropped when its lane's queue is full or
// its peer is unreachable; the layers above resend. The checkpoint lane adds connections under load, and so reorders.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/to-harbor/plimsoll/internal/base/platform"
)

// DefaultTimeout is the default of Options.Timeout.
const DefaultTimeout = 500 * time.Millisecond

// Options configures a Network.
type Options struct {
	// Name identifies this node to its peers.
	Name string
	// Listener accepts the peers' connections, and is closed by Close. It is nil for a cell of one.
	Listener net.Listener
	// ServerTLS and ClientTLS, if set, enable mutual TLS. ServerTLS must verify the client's certificate chain.
	// A peer's certificate must have its name as a DNS name; the Network sets ServerName and checks both directions.
	ServerTLS, ClientTLS *tls.Config
	// Timeout is how long a dial may take, or a connection go unacknowledged, before it is replaced.
	Timeout time.Duration
	// Logger defaults to a logger that discards.
	Logger *slog.Logger
}

func (o *Options) applyDefaults() {
	o.Timeout = cmp.Or(o.Timeout, DefaultTimeout)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
}

// Network is safe for concurrent use.
type Network struct {
	options    Options
	loop       platform.Loop
	cellID     atomic.Uint64
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	refusalLog rate.Sometimes

	mutex    sync.RWMutex
	peers    map[string]*peer
	handlers [platform.LaneCount]func(peer string, message []byte)
}

type peer struct {
	address string
	senders [platform.LaneCount]*sender
	cancel  context.CancelFunc
}

// Start accepts connections and delivers their messages on loop.
func Start(loop platform.Loop, options Options) *Network {
	options.applyDefaults()
	n := &Network{options: options, loop: loop, peers: map[string]*peer{}}
	n.refusalLog.Interval = logInterval
	n.ctx, n.cancel = context.WithCancel(context.Background())
	if options.Listener != nil {
		n.goroutines.Go(n.acceptConnections)
	}
	return n
}

// Close closes the listener and all connections, and waits for their goroutines.
func (n *Network) Close() {
	n.mutex.Lock()
	n.cancel()
	n.mutex.Unlock()
	if n.options.Listener != nil {
		n.options.Listener.Close()
	}
	n.goroutines.Wait()
}

// Send implements platform.Network.
func (n *Network) Send(name string, lane platform.Lane, message []byte) {
	n.mutex.RLock()
	destination := n.peers[name]
	n.mutex.RUnlock()
	if len(message) > platform.MaxMessageBytes {
		n.options.Logger.Error("dropped an oversized message", "peer", name, "lane", lane, "bytes", len(message))
	} else if destination != nil {
		destination.senders[lane].enqueue(message)
	}
}

// Handle implements platform.Network.
func (n *Network) Handle(lane platform.Lane, handler func(peer string, message []byte)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.handlers[lane] = handler
}

// SetCellID implements platform.Network.
func (n *Network) SetCellID(cellID uint64) { n.cellID.Store(cellID) }

// SetPeers implements platform.Network.
func (n *Network) SetPeers(addresses map[string]string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for name, existing := range n.peers {
		if addresses[name] != existing.address {
			existing.cancel()
			delete(n.peers, name)
		}
	}
	for name, address := range addresses {
		if n.peers[name] == nil && name != n.options.Name && address != "" && n.ctx.Err() == nil {
			n.peers[name] = n.startPeer(name, address)
		}
	}
}

func (n *Network) startPeer(name, address string) *peer {
	ctx, cancel := context.WithCancel(n.ctx)
	started := &peer{address: address, cancel: cancel}
	for lane := range platform.LaneCount {
		started.senders[lane] = n.startSender(ctx, name, address, lane)
	}
	return started
}

// isOtherCell reports whether both this node and the peer with cellID have a cell, and not the same one.
func (n *Network) isOtherCell(cellID uint64) bool {
	localID := n.cellID.Load()
	return cellID != 0 && localID != 0 && cellID != localID
}
