package transport

import "golang.org/x/sys/unix"

// corkSocket lets the TLS records that follow share TCP segments, until uncork is called. Otherwise
// each record passes through the network stack by itself, and wakes the receiver.
func (c *connection) corkSocket() (uncork func()) {
	setCork := func(value int) {
		if socket, isRaw := c.NetConn().(*rawSocket); isRaw {
			// This fails only on a closed socket, which the write reports.
			_ = socket.raw.Control(func(descriptor uintptr) {
				_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CORK, value)
			})
		}
	}
	setCork(1)
	return func() { setCork(0) }
}
