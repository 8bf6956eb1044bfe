//go:build !linux

package transport

import "net"

func corkLargeWrites(c *connection) net.Conn { return c }
