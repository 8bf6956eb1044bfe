package transport

import (
	"net"

	"golang.org/x/sys/unix"
)

// tlsRecordSize is the most content that crypto/tls passes to one system call.
const tlsRecordSize = 16 << 10

// corkedConnection lets the TLS records of one write share TCP segments. Otherwise each record
// passes through the network stack by itself, and wakes the receiver.
type corkedConnection struct {
	*connection
	socket *rawSocket
}

func corkLargeWrites(c *connection) net.Conn {
	if socket, isRaw := c.NetConn().(*rawSocket); isRaw {
		return corkedConnection{c, socket}
	}
	return c
}

func (c corkedConnection) Write(buffer []byte) (int, error) {
	if len(buffer) > tlsRecordSize {
		c.setCork(1)
		defer c.setCork(0)
	}
	return c.connection.Write(buffer)
}

// setCork fails only on a closed socket, which the write reports.
func (c corkedConnection) setCork(value int) {
	_ = c.socket.raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CORK, value)
	})
}
