//go:build faults

package faults_test

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
)

// network is one TCP proxy for each ordered pair of nodes. A blocked direction is silent: its connections stay
// open, and what was sent arrives late, as after TCP retransmissions. Clients still reach every node.
type network struct {
	ctx context.Context
	// blockedDirections has keys of type direction.
	blockedDirections sync.Map
}

type direction struct{ from, to *localcell.Node }

func startProxies(t *testing.T, nodes []*localcell.Node) *network {
	n := &network{ctx: t.Context()}
	for _, from := range nodes {
		for _, to := range nodes {
			if from != to {
				listener, err := net.Listen("tcp", "127.0.0.1:0")
				require.NoError(t, err)
				t.Cleanup(func() { listener.Close() })
				from.Peers[to.Name] = listener.Addr().String()
				go n.acceptConnections(listener, from, to)
			}
		}
	}
	return n
}

func (n *network) acceptConnections(listener net.Listener, from, to *localcell.Node) {
	for {
		inbound, err := listener.Accept()
		if err != nil {
			return
		}
		outbound, err := net.Dial("tcp", to.PeerAddress)
		if err != nil {
			inbound.Close()
			continue
		}
		go n.forwardBytes(inbound, outbound, direction{from, to})
		go n.forwardBytes(outbound, inbound, direction{to, from})
	}
}

func (n *network) forwardBytes(source, destination net.Conn, key direction) {
	defer source.Close()
	defer destination.Close()
	buffer := make([]byte, 256<<10)
	for {
		length, readErr := source.Read(buffer)
		for n.isBlocked(key) && n.ctx.Err() == nil {
			time.Sleep(pollInterval)
		}
		if _, err := destination.Write(buffer[:length]); err != nil || readErr != nil {
			return
		}
	}
}

func (n *network) isBlocked(key direction) bool {
	_, isBlocked := n.blockedDirections.Load(key)
	return isBlocked
}

// blockTraffic blocks what each of senders sends to each of receivers.
func (n *network) blockTraffic(senders, receivers []*localcell.Node) {
	for _, from := range senders {
		for _, to := range receivers {
			n.blockedDirections.Store(direction{from, to}, true)
		}
	}
}

// partitionNodes blocks both directions between the two sides.
func (n *network) partitionNodes(side, otherSide []*localcell.Node) {
	n.blockTraffic(side, otherSide)
	n.blockTraffic(otherSide, side)
}

// unblockTraffic lets each of nodes reach the others of nodes.
func (n *network) unblockTraffic(nodes []*localcell.Node) {
	for _, from := range nodes {
		for _, to := range nodes {
			n.blockedDirections.Delete(direction{from, to})
		}
	}
}
