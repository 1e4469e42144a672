//go:build !linux

package tcp

import (
	"net"
	"time"
)

// NewDialerWithUserTimeout limits only the time to connect, because TCP_USER_TIMEOUT is an option of Linux.
func NewDialerWithUserTimeout(timeout time.Duration) *net.Dialer {
	return &net.Dialer{Timeout: timeout}
}
