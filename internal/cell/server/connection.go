package server

import (
	"net"
	"net/http"
)

// socketListener lets a handler reach the socket of its request. Other listeners hide the connections that they wrap,
// but pass on their local address.
type socketListener struct{ net.Listener }

type socketConnection struct{ *net.TCPConn }

type socketAddress struct {
	net.Addr
	socket *net.TCPConn
}

func (l socketListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if socket, isTCP := connection.(*net.TCPConn); isTCP {
		return socketConnection{socket}, err
	}
	return connection, err
}

func (c socketConnection) LocalAddr() net.Addr {
	return socketAddress{c.TCPConn.LocalAddr(), c.TCPConn}
}

// findUnchunkedSocket returns the socket of an HTTP/1.0 request, and otherwise nil. Such a reply ends with its
// connection, so only a reset tells the client that it is incomplete.
func findUnchunkedSocket(r *http.Request) *net.TCPConn {
	if r.ProtoAtLeast(1, 1) {
		return nil
	}
	address, _ := r.Context().Value(http.LocalAddrContextKey).(socketAddress)
	return address.socket
}
