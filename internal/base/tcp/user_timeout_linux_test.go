package tcp

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestUserTimeoutEndsAnUnacknowledgedConnectionAttempt(t *testing.T) {
	listener, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	require.NoError(t, err)
	defer unix.Close(listener)
	require.NoError(t, unix.Bind(listener, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	require.NoError(t, unix.Listen(listener, 0))
	bound, err := unix.Getsockname(listener)
	require.NoError(t, err)
	address := fmt.Sprintf("127.0.0.1:%d", bound.(*unix.SockaddrInet4).Port)
	// This connection fills the backlog, after which the kernel drops each SYN.
	first, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer first.Close()

	dialer := NewDialerWithUserTimeout(200 * time.Millisecond)
	dialer.Timeout = 20 * time.Second // It gives another error than ETIMEDOUT.
	_, err = dialer.Dial("tcp", address)
	require.ErrorIs(t, err, unix.ETIMEDOUT)
}
