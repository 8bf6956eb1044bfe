//go:build !linux

package transport

import "net"

func wrapSocket(socket net.Conn) net.Conn { return socket }
