//go:build !linux

package isolation

import (
	"errors"
	"net"
	"os"
)

func createSocketPair() (local, remote *os.File, err error) { return nil, nil, errors.ErrUnsupported }

func wrapSocket(socket net.Conn) net.Conn { return socket }
