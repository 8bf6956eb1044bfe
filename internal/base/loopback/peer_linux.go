package loopback

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
)

// Columns of /proc/net/tcp and /proc/net/tcp6.
const (
	localAddressColumn  = 1
	remoteAddressColumn = 2
	userColumn          = 7
	inodeColumn         = 9
)

// CheckPeerLookup returns an error if FindPeerUser cannot work on this machine.
func CheckPeerLookup() error {
	if _, err := os.Stat("/proc/net/tcp"); err != nil {
		return fmt.Errorf("cannot identify the users of TCP connections: %w", err)
	}
	return nil
}

// FindPeerUser returns the user who owns the other end of a loopback connection.
func FindPeerUser(connection net.Conn) (int, error) {
	peer, self := connection.RemoteAddr().(*net.TCPAddr).AddrPort(), connection.LocalAddr().(*net.TCPAddr).AddrPort()
	// A read of a table that changes meanwhile can skip rows.
	const attemptCount = 3
	for range attemptCount {
		if peer.Addr().Unmap().Is4() {
			if user, found := findSocketUser("/proc/net/tcp", formatEndpoint(peer, 4), formatEndpoint(self, 4)); found {
				return user, nil
			}
		}
		if user, found := findSocketUser("/proc/net/tcp6", formatEndpoint(peer, 16), formatEndpoint(self, 16)); found {
			return user, nil
		}
	}
	return 0, fmt.Errorf("refused a connection from %s, whose user is unknown", peer)
}

// findSocketUser skips closed sockets: they have no inode, and the kernel may list them as root's.
func findSocketUser(tablePath, localAddress, remoteAddress string) (user int, found bool) {
	table, err := os.ReadFile(tablePath)
	if err != nil {
		return 0, false
	}
	for row := range strings.Lines(string(table)) {
		columns := strings.Fields(row)
		if len(columns) > inodeColumn && columns[localAddressColumn] == localAddress && columns[remoteAddressColumn] == remoteAddress && columns[inodeColumn] != "0" {
			user, err := strconv.Atoi(columns[userColumn])
			return user, err == nil
		}
	}
	return 0, false
}

// formatEndpoint spells an address of addressSize bytes as the kernel does: 32-bit words in host byte order.
func formatEndpoint(endpoint netip.AddrPort, addressSize int) string {
	address := endpoint.Addr().As16()
	var text strings.Builder
	for word := range slices.Chunk(address[len(address)-addressSize:], 4) {
		fmt.Fprintf(&text, "%08X", binary.NativeEndian.Uint32(word))
	}
	return fmt.Sprintf("%s:%04X", text.String(), endpoint.Port())
}
