package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/base/tcp"
)

// versionRefusalFormat takes the dialing side's version and the accepting side's. Every release must keep this text,
// because it is how a node learns the version of a peer that refuses it.
const versionRefusalFormat = "peer protocol version is %d, expected %d"

// ErrOlderPeer reports a running peer whose protocol version precedes this node's.
var ErrOlderPeer = errors.New("this upgrade cannot go one node at a time: stop every node of the cell, then start " +
	"them all with the new release; sources buffer their actions meanwhile")

func decodeRefusal(peer, refusal string) error {
	var offeredVersion, peerVersion int
	if _, err := fmt.Sscanf(refusal, versionRefusalFormat, &offeredVersion, &peerVersion); err == nil && peerVersion < protocolVersion {
		return fmt.Errorf("node %q runs an older release with peer protocol version %d, and this node has version %d; %w",
			peer, peerVersion, protocolVersion, ErrOlderPeer)
	}
	return fmt.Errorf("the peer refused the connection: %s", refusal)
}

// CheckPeerVersions dials each of addresses, keyed by node name, and fails with ErrOlderPeer if the cell still runs an
// older protocol. A node calls it before it opens its data directory, so that the older release can still use that.
//
// It succeeds as soon as one peer accepts this node's version. The upgrade has then begun, and an older node that is
// started by mistake must not keep the upgraded ones from restarting. Unreachable peers are ignored.
func CheckPeerVersions(ctx context.Context, options Options, addresses map[string]string) error {
	options.applyDefaults()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	n := &Network{options: options}
	results, peerCount := make(chan error, len(addresses)), 0
	for peer, address := range addresses {
		if peer != options.Name {
			peerCount++
			go func() { results <- n.tryHandshake(ctx, peer, address) }()
		}
	}
	var olderPeerError error
	for range peerCount {
		err := <-results
		if err == nil {
			return nil
		}
		if errors.Is(err, ErrOlderPeer) {
			olderPeerError = cmp.Or(olderPeerError, err)
		}
	}
	return olderPeerError
}

func (n *Network) tryHandshake(ctx context.Context, peer, address string) error {
	socket, err := tcp.NewDialer(n.options.Timeout).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer socket.Close()
	_, err = n.sendHello(socket, peer, platform.LaneConsensus)
	return err
}
