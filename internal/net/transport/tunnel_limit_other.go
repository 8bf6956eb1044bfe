//go:build !unix

package transport

// getMaxTunnelCount exists only for the client to compile, which carries no tunnels.
func getMaxTunnelCount() int64 { return 0 }
