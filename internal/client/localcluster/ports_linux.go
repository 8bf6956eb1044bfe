package localcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	// lowestPort is above the ports of most services.
	lowestPort = 12000
	// defaultEphemeralStart is where Linux starts the ports of outgoing connections by default.
	defaultEphemeralStart = 32768
	// minimumPortRange keeps clusters apart on a machine whose ephemeral range starts very low.
	minimumPortRange = 4096
)

// portReservation keeps ports from other clusters until the members listen on them.
type portReservation struct {
	sockets []int
}

// reservePorts returns count free loopback ports that are not in excluded. They lie below the ephemeral
// range, so no outgoing connection takes the port of a member that is down.
func (r *portReservation) reservePorts(count int, excluded []int) ([]int, error) {
	rangeSize := max(readEphemeralStart()-lowestPort, minimumPortRange)
	firstOffset := rand.IntN(rangeSize)
	var ports []int
	for offset := 0; len(ports) < count; offset++ {
		if offset == rangeSize {
			return nil, fmt.Errorf("found %d free ports from %d to %d, expected %d", len(ports), lowestPort, lowestPort+rangeSize-1, count)
		}
		port := lowestPort + (firstOffset+offset)%rangeSize
		if slices.Contains(excluded, port) {
			continue
		}
		if err := r.reservePort(port); err == nil {
			ports = append(ports, port)
		} else if !errors.Is(err, unix.EADDRINUSE) {
			return nil, fmt.Errorf("reserve port %d: %w", port, err)
		}
	}
	return ports, nil
}

// reservePort binds the wildcard address without SO_REUSEADDR, which conflicts with a socket or reservation on any address,
// and then sets the option, which lets the member's listener bind beside this socket. The socket never listens.
func (r *portReservation) reservePort(port int) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	if err = unix.Bind(socket, &unix.SockaddrInet4{Port: port}); err == nil {
		err = unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
	}
	if err != nil {
		unix.Close(socket)
		return err
	}
	r.sockets = append(r.sockets, socket)
	return nil
}

func (r *portReservation) releasePorts() {
	for _, socket := range r.sockets {
		unix.Close(socket)
	}
	r.sockets = nil
}

func readEphemeralStart() int {
	content, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	var start int
	if _, err := fmt.Sscan(string(content), &start); err != nil {
		return defaultEphemeralStart
	}
	return start
}
