package tcp

import (
	"cmp"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// NewDialerWithUserTimeout returns a dialer whose connections fail once a SYN or data has gone unacknowledged for timeout.
func NewDialerWithUserTimeout(timeout time.Duration) *net.Dialer {
	return &net.Dialer{Control: func(_, _ string, socket syscall.RawConn) (optionErr error) {
		err := socket.Control(func(descriptor uintptr) {
			optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
		})
		return cmp.Or(err, optionErr)
	}}
}
