package transport

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/platform"
)

const (
	protocolVersion   = 2
	maxHandshakeBytes = 4 << 10
)

// hello is the first frame of a connection. The reply is an empty frame, or the reason for a refusal.
type hello struct {
	Version int           `json:"version"`
	CellID  uint64        `json:"cell_id"`
	From    string        `json:"from"`
	To      string        `json:"to"`
	Lane    platform.Lane `json:"lane"`
}

// getHandshakeDeadline allows one timeout for each of the TLS and hello round trips.
func (n *Network) getHandshakeDeadline() time.Time { return time.Now().Add(2 * n.options.Timeout) }

// sendHello runs the dialing side of the handshake and returns the connection to send on.
func (n *Network) sendHello(connection net.Conn, peer string, lane platform.Lane) (net.Conn, error) {
	if err := connection.SetDeadline(n.getHandshakeDeadline()); err != nil {
		return nil, err
	}
	if n.options.ClientTLS != nil {
		config := n.options.ClientTLS.Clone()
		config.ServerName = peer
		connection = tls.Client(connection, config)
	}
	if err := verifyPeerName(connection, peer); err != nil {
		return nil, err
	}
	request, err := json.Marshal(hello{protocolVersion, n.cellID.Load(), n.options.Name, peer, lane})
	if err != nil {
		return nil, err
	}
	if err := writeFrame(connection, request); err != nil {
		return nil, err
	}
	refusal, err := readFrame(connection, maxHandshakeBytes)
	if err != nil {
		return nil, fmt.Errorf("read the handshake reply: %w", err)
	}
	if len(refusal) > 0 {
		return nil, decodeRefusal(peer, string(refusal))
	}
	return connection, connection.SetDeadline(time.Time{})
}

// receiveHello runs the accepting side of the handshake.
func (n *Network) receiveHello(connection net.Conn) (hello, error) {
	var request hello
	if err := connection.SetDeadline(n.getHandshakeDeadline()); err != nil {
		return request, err
	}
	frame, err := readFrame(connection, maxHandshakeBytes)
	if err != nil {
		return request, fmt.Errorf("read the handshake: %w", err)
	}
	if err := json.Unmarshal(frame, &request); err != nil {
		return request, fmt.Errorf("decode the handshake: %w", err)
	}
	if err := errors.Join(verifyPeerName(connection, request.From), n.validateHello(request)); err != nil {
		return request, errors.Join(err, writeFrame(connection, []byte(err.Error())))
	}
	return request, writeFrame(connection, nil)
}

func (n *Network) validateHello(request hello) error {
	switch {
	case request.Version != protocolVersion:
		return fmt.Errorf(versionRefusalFormat, request.Version, protocolVersion)
	case request.To != n.options.Name:
		return fmt.Errorf("this address belongs to node %q, not %q", n.options.Name, request.To)
	case n.isOtherCell(request.CellID):
		return fmt.Errorf("node %q belongs to cell %x, but node %q to cell %x",
			request.From, request.CellID, n.options.Name, n.cellID.Load())
	case request.Lane >= platform.LaneCount:
		return fmt.Errorf("unknown lane %d", request.Lane)
	}
	return nil
}

// verifyPeerName checks that the certificate of a TLS connection was issued for name.
func verifyPeerName(connection net.Conn, name string) error {
	tlsConnection, isTLS := connection.(*tls.Conn)
	if !isTLS {
		return nil
	}
	if err := tlsConnection.Handshake(); err != nil {
		return err
	}
	certificates := tlsConnection.ConnectionState().PeerCertificates
	if len(certificates) == 0 {
		return fmt.Errorf("node %q presented no certificate", name)
	}
	return certificates[0].VerifyHostname(name)
}
