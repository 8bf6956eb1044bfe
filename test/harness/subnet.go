package harness

import (
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
)

// ReserveSubnet returns the first three octets of loopback addresses that no other test, in any process, gets until t ends.
func ReserveSubnet(t testing.TB) (subnet string) {
	WaitUntil(t, "a loopback subnet is free", func() bool {
		subnet = fmt.Sprintf("127.%d.%d", 1+rand.IntN(250), rand.IntN(256))
		reservation, err := net.Listen("tcp", subnet+".1:17399")
		if err == nil {
			t.Cleanup(func() { reservation.Close() })
		}
		return err == nil
	})
	return subnet
}
