package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/tcp"
)

const (
	dialTimeout      = 5 * time.Second
	handshakeTimeout = 10 * time.Second
)

// newTLSDialer returns an http.Transport.DialTLSContext that follows options.GetAuthorities.
func newTLSDialer(options Options) func(ctx context.Context, network, address string) (net.Conn, error) {
	settings := cmp.Or(options.TLS.Clone(), &tls.Config{})
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		dialer := tls.Dialer{NetDialer: tcp.NewDialer(dialTimeout + handshakeTimeout), Config: settings.Clone()}
		dialer.Config.NextProtos = nil // The transport speaks only HTTP/1.1.
		if options.GetAuthorities != nil {
			dialer.Config.RootCAs = options.GetAuthorities()
		}
		return dialer.DialContext(ctx, network, address)
	}
}

// replaceToken returns the token to use after a node has refused refusedToken, which is that one if there is no other.
func (c *Client) replaceToken(refusedToken string) string {
	if c.options.RefreshToken == nil {
		return refusedToken
	}
	token, err := c.options.RefreshToken()
	if err != nil {
		c.options.Logger.Warn("cannot read the token again", "error", err)
		return refusedToken
	}
	c.token.Store(&token)
	return token
}
