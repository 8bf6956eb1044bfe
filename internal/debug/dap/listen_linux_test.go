package dap

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/loopback"
)

func startListener(t *testing.T) (address string) {
	ctx, cancel := context.WithCancel(context.Background())
	addresses, result := make(chan string, 1), make(chan error, 1)
	go func() {
		result <- ListenForClients(ctx, ":0", Options{}, func(address string) { addresses <- address })
	}()
	select {
	case address = <-addresses:
	case err := <-result:
		t.Fatal(err)
	}
	t.Cleanup(func() {
		cancel()
		require.NoError(t, <-result)
	})
	return address
}

func dialAddress(t *testing.T, address string) net.Conn {
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

func TestListenServesEachConnectionOfOwnUser(t *testing.T) {
	address := startListener(t)
	require.Contains(t, address, "127.0.0.1:")
	for range 2 {
		socket := dialAddress(t, address)
		connection := &testConnection{t: t, input: socket, output: bufio.NewReader(socket)}
		require.True(t, connection.exchangeText(frameRequest(1, "initialize", "{}")).Success)
	}
}

func TestListenRefusesHTTP(t *testing.T) {
	socket := dialAddress(t, startListener(t))
	_, err := io.WriteString(socket, "POST / HTTP/1.1\r\nHost: localhost\r\n"+frameRequest(1, "initialize", "{}"))
	require.NoError(t, err)
	answer, _ := io.ReadAll(socket) // The refusal is a reset or a close.
	require.Empty(t, answer)
}

func TestConnectionOfAnotherUserIsRefused(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	peer := dialAddress(t, listener.Addr().String())
	connection, err := listener.Accept()
	require.NoError(t, err)
	defer connection.Close()
	err = serveConnection(t.Context(), connection, os.Geteuid()+1, Options{})
	require.ErrorContains(t, err, fmt.Sprintf("refused a connection of user %d", os.Geteuid()))

	peer.Close()
	_, err = loopback.FindPeerUser(connection)
	require.ErrorContains(t, err, "user is unknown", "a closed socket must not count as root's")
}

func TestListenAddressMustBeLoopback(t *testing.T) {
	for _, address := range []string{"0.0.0.0:4711", "[::]:4711", "192.0.2.1:4711", "host.invalid:4711"} {
		_, err := loopback.ResolveAddress(address)
		require.ErrorContains(t, err, "not on loopback")
	}
	for address, expected := range map[string]string{"4711": "127.0.0.1:4711", "localhost:1": "127.0.0.1:1", "[::1]:2": "[::1]:2"} {
		resolved, err := loopback.ResolveAddress(address)
		require.NoError(t, err)
		require.Equal(t, expected, resolved)
	}
}
