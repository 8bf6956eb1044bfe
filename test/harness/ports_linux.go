package harness

import (
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"
)

// holdAddress keeps new clusters from choosing address until the end of the test. Listeners can still bind it, since they set SO_REUSEADDR.
func holdAddress(t testing.TB, address string) {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil || !parsed.Addr().Is4() {
		return
	}
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatalf("create a socket for %s: %v", address, err)
	}
	t.Cleanup(func() { unix.Close(socket) })
	if unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1) == nil {
		// The start of the member reports an address that is taken.
		_ = unix.Bind(socket, &unix.SockaddrInet4{Addr: parsed.Addr().As4(), Port: int(parsed.Port())})
	}
}
