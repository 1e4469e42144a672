package tcp

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// minRetransmissionTimeout replaces Linux's 200 ms. TCP adds it to the measured round-trip time.
const minRetransmissionTimeout = 20 * time.Millisecond

// shortenRetransmissionTimeout is a Control function for net.Dialer and net.ListenConfig. TCP detects the loss of a
// burst's last packet only by that timeout, and while one of three nodes is behind, every commit waits for it
// (journal/catch-up-latency.md). A kernel without TCP_RTO_MIN_US keeps its default.
func shortenRetransmissionTimeout(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(minRetransmissionTimeout.Microseconds()))
	})
}
