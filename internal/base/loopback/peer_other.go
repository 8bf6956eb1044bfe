//go:build !linux

package loopback

import (
	"errors"
	"net"
)

var errNoPeerLookup = errors.New("a listener needs Linux, where it can tell which user has connected")

// CheckPeerLookup returns an error if FindPeerUser cannot work on this machine.
func CheckPeerLookup() error { return errNoPeerLookup }

// FindPeerUser always fails.
func FindPeerUser(net.Conn) (int, error) { return 0, errNoPeerLookup }
