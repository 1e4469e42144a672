// Package tcp opens TCP connections that retransmit a lost packet early, where the kernel supports that.
package tcp

import (
	"context"
	"net"
	"time"
)

// NewDialer returns a dialer whose attempts fail after timeout.
func NewDialer(timeout time.Duration) *net.Dialer {
	return &net.Dialer{Timeout: timeout, Control: shortenRetransmissionTimeout}
}

// Listen returns a listener on address.
func Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{Control: shortenRetransmissionTimeout}
	config.SetMultipathTCP(false) // Go enables it on listeners, and its sockets support only some TCP options.
	return config.Listen(context.Background(), "tcp", address)
}
