package localcell

import (
	"fmt"
	"math/rand/v2"
	"net"
)

// The range lies below the ephemeral ports, which start at 16384 on some systems, so no outgoing connection takes the
// port of a stopped node.
const (
	firstPort       = 10100
	portCount       = 6284
	maxPortAttempts = 200
)

// Port is a loopback TCP port that no other caller of ReservePort gets, in any process, until Release.
type Port struct {
	// Address is "127.0.0.1:PORT".
	Address string
	// lock is the UDP socket with the same number.
	lock net.PacketConn
}

// ReservePort finds a free port and reserves it, without listening on it.
func ReservePort() (*Port, error) {
	var err error
	for range maxPortAttempts {
		port := &Port{Address: fmt.Sprintf("127.0.0.1:%d", firstPort+rand.IntN(portCount))}
		if port.lock, err = net.ListenPacket("udp", port.Address); err != nil {
			continue
		}
		var listener net.Listener
		if listener, err = net.Listen("tcp", port.Address); err == nil {
			return port, listener.Close()
		}
		port.Release()
	}
	return nil, fmt.Errorf("no free loopback port after %d attempts: %w", maxPortAttempts, err)
}

// Release ends the reservation.
func (p *Port) Release() { p.lock.Close() }
