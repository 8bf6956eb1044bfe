//go:build !linux

package clientagent

import (
	"errors"
	"net"
)

func checkPeer(net.Conn) error { return errors.New("only Linux has client agents") }
