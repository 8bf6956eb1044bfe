// Package ports keeps the ports of a local cluster's members from other clusters.
package ports

import (
	"errors"
	"fmt"
	"net"
	"syscall"
)

// Holder keeps new clusters from choosing its ports, also while their members are down. Its zero value is ready for use.
type Holder struct {
	listeners []net.Listener
}

// HoldPort takes the port of the member that listens on address, unless another Holder has it.
func (h *Holder) HoldPort(address string) error {
	_, port, err := net.SplitHostPort(address)
	if err != nil {
		return err
	}
	// The member has 127.0.0.1, and cluster up chooses only ports that are free on all addresses.
	listener, err := net.Listen("tcp", "127.0.0.2:"+port)
	if err == nil {
		h.listeners = append(h.listeners, listener)
	} else if !errors.Is(err, syscall.EADDRINUSE) {
		return fmt.Errorf("hold the port of %s: %w", address, err)
	}
	return nil
}

// ReleasePorts gives up all ports.
func (h *Holder) ReleasePorts() {
	for _, listener := range h.listeners {
		listener.Close()
	}
	h.listeners = nil
}
