package dap

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"strings"
	"sync"
	"time"

	"allstop/internal/base/loopback"
)

// firstHeaderTimeout bounds how long a connection may stay silent before its first request.
const firstHeaderTimeout = time.Minute

// ListenForClients serves one debug session on each TCP connection until ctx ends, and passes the bound
// address to announce. address is HOST:PORT, :PORT or PORT.
//
// An adapter acts with the engineer's credentials and DAP has no authentication. So ListenForClients binds
// only to loopback, serves only sockets of the same user, and refuses HTTP, which a web page could
// make that user's browser send.
func ListenForClients(ctx context.Context, address string, options Options, announce func(address string)) error {
	listener, err := loopback.OpenListener(ctx, address)
	if err != nil {
		return err
	}
	var connections sync.WaitGroup
	defer connections.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { listener.Close() })
	announce(listener.Addr().String())
	for {
		connection, err := listener.Accept()
		if err != nil {
			if ctx.Err() != nil {
				return nil
			}
			return err
		}
		connections.Go(func() {
			defer connection.Close()
			if err := serveConnection(ctx, connection, os.Geteuid(), options); err != nil && ctx.Err() == nil {
				slog.Warn("DAP connection closed", "peer", connection.RemoteAddr(), "error", err)
			}
		})
	}
}

func serveConnection(ctx context.Context, connection net.Conn, allowedUser int, options Options) error {
	if err := loopback.CheckPeerUser(connection, allowedUser); err != nil {
		return err
	}
	prefix, err := readFirstField(ctx, connection)
	if errors.Is(err, io.EOF) {
		return nil
	}
	if err != nil {
		return err
	}
	// An HTTP request also has a Content-Length, but never in its first line.
	if !strings.EqualFold(string(prefix), lengthHeader) {
		return fmt.Errorf("refused a connection that starts with %q, expected %q", prefix, lengthHeader)
	}
	return ServeClient(ctx, io.MultiReader(bytes.NewReader(prefix), connection), connection, options)
}

// readFirstField returns as many bytes as lengthHeader has.
func readFirstField(ctx context.Context, connection net.Conn) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, firstHeaderTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	prefix := make([]byte, len(lengthHeader))
	_, err := io.ReadFull(connection, prefix)
	return prefix, err
}
