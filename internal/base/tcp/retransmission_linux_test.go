package tcp

import (
	"errors"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAcceptedConnectionInheritsRetransmissionTimeout(t *testing.T) {
	listener, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	socket, err := accepted.(*net.TCPConn).File()
	require.NoError(t, err)
	defer socket.Close()

	microseconds, err := unix.GetsockoptInt(int(socket.Fd()), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US)
	if errors.Is(err, unix.ENOPROTOOPT) {
		t.Skip("the kernel lacks TCP_RTO_MIN_US")
	}
	require.NoError(t, err)
	require.EqualValues(t, minRetransmissionTimeout.Microseconds(), microseconds)
}
