//go:build !linux

package dap

import (
	"errors"
	"net"
)

var errNoPeerLookup = errors.New("--listen needs Linux, where the adapter can tell which user has connected; use stdin and stdout instead")

func checkPeerLookup() error { return errNoPeerLookup }

func findPeerUser(net.Conn) (int, error) { return 0, errNoPeerLookup }
