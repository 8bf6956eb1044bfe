//go:build !linux

package transport

import (
	"errors"
	"net"
)

func wrapSocket(socket net.Conn) net.Conn { return socket }

func (c *connection) tryWrite([]byte) (flush func() error, err error) {
	return nil, errors.ErrUnsupported
}

func (c *connection) readSegmentSize() int { return 0 }
