//go:build amd64 || arm64

package intercept

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// A test with a private network may exchange data among its own sockets. Any other address may belong to a server that its client can reach.

// firstUnprivilegedPort is the default of net.ipv4.ip_unprivileged_port_start, which a new network namespace has.
const firstUnprivilegedPort = 1024

// checkSocket checks a test's call of socket or socketpair.
func (s *Server) checkSocket(c *call) error {
	family, kind, protocol := int32(c.arguments[0]), uint32(c.arguments[1])&^(unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK), int32(c.arguments[2])
	isInternet := (family == unix.AF_INET || family == unix.AF_INET6) && (kind == unix.SOCK_STREAM || kind == unix.SOCK_DGRAM) &&
		(protocol == 0 || protocol == unix.IPPROTO_TCP || protocol == unix.IPPROTO_UDP)
	switch {
	// The addresses of a 32-bit program's datagrams are not decoded.
	case family == unix.AF_UNIX && (kind != unix.SOCK_DGRAM || !c.isCompat):
		return nil
	case !s.config.Test.HasPrivateNetwork:
		return s.config.Handler.HandleNetwork()
	// getaddrinfo lists the interfaces with NETLINK_ROUTE.
	case !c.isCompat && (isInternet || family == unix.AF_NETLINK && protocol == unix.NETLINK_ROUTE):
		return nil
	}
	return s.reportNeed("it opens a socket with the family %d, the type %d and the protocol %d", family, kind, protocol)
}

// checkMessageAddresses checks the receivers of a call of sendto, sendmsg or sendmmsg.
func checkMessageAddresses(s *Server, c *call) error {
	if c.number == unix.SYS_SENDTO {
		return s.reportSocketAddress(c, c.arguments[4], c.arguments[5])
	}
	// These are the size of struct mmsghdr, and UIO_MAXIOV.
	const headerSize, maxMessageCount = 64, 1024
	messageCount := uint32(1)
	if c.number == unix.SYS_SENDMMSG {
		messageCount = min(uint32(c.arguments[2]), maxMessageCount)
	}
	for index := range uint64(messageCount) {
		var name [2]uint64
		s.readWords(c, c.arguments[1]+index*headerSize, name[:])
		if err := s.reportSocketAddress(c, name[0], name[1]); err != nil {
			return err
		}
	}
	return nil
}

// checkAddress checks the struct sockaddr of c, unless that has a path.
func (s *Server) checkAddress(c *call, address []byte) error {
	var host netip.Addr
	switch family := binary.NativeEndian.Uint16(address); {
	case family == unix.AF_UNIX:
		name := bytes.ReplaceAll(address[familySize:], []byte{0}, []byte("@"))
		if c.number == unix.SYS_BIND || hasSocket(c.tid, "unix", func(row string) bool { return strings.HasSuffix(row, " "+string(name)) }) {
			return nil
		}
		return s.reportNeed("it uses the socket %q, which is not its own", name)
	case family == unix.AF_INET && len(address) >= 8:
		host = netip.AddrFrom4([4]byte(address[4:]))
	case family == unix.AF_INET6 && len(address) >= 24:
		host = netip.AddrFrom16([16]byte(address[8:])).Unmap()
	default:
		return nil
	}
	port := binary.BigEndian.Uint16(address[familySize:])
	switch {
	case !host.IsLoopback() && !host.IsUnspecified():
	// Nothing listens on port 0, to which getaddrinfo connects in order to sort its results.
	case port == 0, c.number == unix.SYS_BIND && port >= firstUnprivilegedPort, c.number != unix.SYS_BIND && s.isOwnPort(c.tid, port):
		return nil
	}
	return s.reportNeed("it uses the network address %v, which is not its own", netip.AddrPortFrom(host, port))
}

// isOwnPort reports whether a socket in the network namespace of thread tid is bound to port, or was at an earlier call.
func (s *Server) isOwnPort(tid int, port uint16) bool {
	suffix := fmt.Sprintf(":%04X", port)
	s.ownPorts[port] = s.ownPorts[port] || slices.ContainsFunc([]string{"udp", "udp6", "tcp", "tcp6"}, func(table string) bool {
		return hasSocket(tid, table, func(row string) bool {
			fields := strings.Fields(row)
			return len(fields) > 1 && strings.HasSuffix(fields[1], suffix)
		})
	})
	return s.ownPorts[port]
}

// hasSocket reports whether matchesRow is true for a row of the named table in /proc/tid/net.
func hasSocket(tid int, table string, matchesRow func(row string) bool) bool {
	file, err := os.Open(fmt.Sprintf("/proc/%d/net/%s", tid, table))
	if err != nil {
		return false
	}
	defer file.Close()
	for rows := bufio.NewScanner(file); rows.Scan(); {
		if matchesRow(rows.Text()) {
			return true
		}
	}
	return false
}
