//go:build !linux

package tcp

import "syscall"

// shortenRetransmissionTimeout does nothing: the socket option TCP_RTO_MIN_US is specific to Linux.
func shortenRetransmissionTimeout(_, _ string, _ syscall.RawConn) error { return nil }
