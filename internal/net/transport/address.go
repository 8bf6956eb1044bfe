package transport

import (
	"fmt"
	"net"
)

// CheckDialAddress refuses an address that no other machine could dial.
func CheckDialAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return err
	}
	if host == "" || net.ParseIP(host).IsUnspecified() || port == "" || port == "0" {
		return fmt.Errorf("address %q names no specific host and port", address)
	}
	return nil
}
