package server

import (
	"container/list"
	"net"
	"net/http"
	"sync"
	"time"
)

// minAnonymousAge is the time that a connection has for its handshake and its first request before it can be evicted.
const minAnonymousAge = time.Second

// socketListener bounds the open connections. At the limit, it closes the oldest one that has had no authenticated request,
// so that hosts without a token cannot lock out the others.
//
// It also lets a handler reach the socket of its request. Other listeners hide the connections that they wrap, but pass on
// their local address.
type socketListener struct {
	net.Listener
	// slots has an element for each open connection.
	slots     chan struct{}
	closed    chan struct{}
	closeOnce sync.Once

	mutex sync.Mutex
	// anonymous has each *socketConnection without an authenticated request, oldest first.
	anonymous list.List
}

type socketConnection struct {
	*net.TCPConn
	listener   *socketListener
	acceptedAt time.Time
	// element is its entry in listener.anonymous, until it is removed from there.
	element   *list.Element
	closeOnce sync.Once
}

type socketAddress struct {
	net.Addr
	connection *socketConnection
}

// newSocketListener requires a listener of TCP connections.
func newSocketListener(listener net.Listener, connectionLimit int) *socketListener {
	return &socketListener{Listener: listener, slots: make(chan struct{}, connectionLimit), closed: make(chan struct{})}
}

// Accept holds one connection beyond the limit until it has a slot, so that it evicts only for a client that waits.
func (l *socketListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if err := l.acquireSlot(); err != nil {
		_ = socket.Close()
		return nil, err
	}
	connection := &socketConnection{TCPConn: socket.(*net.TCPConn), listener: l, acceptedAt: time.Now()}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	connection.element = l.anonymous.PushBack(connection)
	return connection, nil
}

func (l *socketListener) acquireSlot() error {
	for {
		var retry <-chan time.Time
		if len(l.slots) == cap(l.slots) {
			retry = time.After(l.evictAnonymous())
		}
		select {
		case l.slots <- struct{}{}:
			return nil
		case <-l.closed:
			return net.ErrClosed
		case <-retry:
		}
	}
}

// evictAnonymous closes the oldest anonymous connection if that is old enough. It returns the time until the next attempt.
func (l *socketListener) evictAnonymous() time.Duration {
	l.mutex.Lock()
	front := l.anonymous.Front()
	l.mutex.Unlock()
	if front == nil {
		return minAnonymousAge
	}
	oldest := front.Value.(*socketConnection)
	if age := time.Since(oldest.acceptedAt); age < minAnonymousAge {
		return minAnonymousAge - age
	}
	_ = oldest.Close()
	return minAnonymousAge
}

func (l *socketListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return l.Listener.Close()
}

func (c *socketConnection) removeFromAnonymous() {
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	c.listener.anonymous.Remove(c.element) // A second call does nothing.
}

func (c *socketConnection) Close() error {
	err := c.TCPConn.Close()
	c.closeOnce.Do(func() {
		c.removeFromAnonymous()
		<-c.listener.slots
	})
	return err
}

func (c *socketConnection) LocalAddr() net.Addr { return socketAddress{c.TCPConn.LocalAddr(), c} }

// findConnection returns the connection of r, or nil if no socketListener has accepted it.
func findConnection(r *http.Request) *socketConnection {
	address, _ := r.Context().Value(http.LocalAddrContextKey).(socketAddress)
	return address.connection
}

// markAuthenticated exempts the connection of r from eviction.
func markAuthenticated(r *http.Request) {
	if connection := findConnection(r); connection != nil {
		connection.removeFromAnonymous()
	}
}

// findUnchunkedSocket returns the socket of an HTTP/1.0 request, and otherwise nil. Such a reply ends with its
// connection, so only a reset tells the client that it is incomplete.
func findUnchunkedSocket(r *http.Request) *net.TCPConn {
	if connection := findConnection(r); connection != nil && !r.ProtoAtLeast(1, 1) {
		return connection.TCPConn
	}
	return nil
}
