package transport

import (
	"net"
	"sync"
)

// streamListener is a net.Listener for connections that a Server has admitted.
type streamListener struct {
	address     net.Addr
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func newStreamListener(address net.Addr) *streamListener {
	return &streamListener{address: address, connections: make(chan net.Conn), closed: make(chan struct{})}
}

func (l *streamListener) deliverConnection(c *connection) {
	select {
	case l.connections <- c:
	case <-l.closed:
		c.Close()
	}
}

func (l *streamListener) Accept() (net.Conn, error) {
	select {
	case c := <-l.connections:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *streamListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *streamListener) Addr() net.Addr { return l.address }
