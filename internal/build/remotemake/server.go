package remotemake

import (
	"context"
	"io"
	"net"
	"sync"
	"time"

	"allstop/internal/build/compilelauncher"
	"allstop/internal/language/ninja"
)

// serveLaunchers returns once listener has closed and all its calls have ended. The end of ctx abandons them.
func (b *build) serveLaunchers(ctx context.Context, listener *net.UnixListener) {
	var calls sync.WaitGroup
	defer calls.Wait()
	// After an error, launchers must not wait in the backlog.
	defer listener.Close()
	for {
		connection, err := listener.AcceptUnix()
		if err != nil {
			return
		}
		calls.Go(func() { b.serveLauncher(ctx, connection) })
	}
}

// serveLauncher closes connection without a response if the launcher must run the compiler.
func (b *build) serveLauncher(ctx context.Context, connection *net.UnixConn) {
	defer connection.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The connection stays open until no output can be installed any more, because its end starts the compiler.
	defer context.AfterFunc(ctx, func() { _ = connection.SetDeadline(time.Now()) })() // It may have closed.
	isSameUser := false
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { isSameUser = compilelauncher.IsPeerSameUser(int(descriptor)) }) // An error refuses the peer.
	}
	if !isSameUser {
		return
	}
	request, err := compilelauncher.ReadRequest(connection)
	if err != nil {
		return
	}
	go func() {
		// This ends when the launcher is killed.
		_, _ = io.Copy(io.Discard, connection)
		cancel()
	}()
	b.serveRequest(ctx, request, connection)
}

func (b *build) serveRequest(ctx context.Context, request compilelauncher.Request, connection *net.UnixConn) {
	output := findOutput(request.Argv[1:])
	if output == "" {
		return
	}
	outputPath := ninja.ResolvePath(request.Directory, output)
	var response compilelauncher.Response
	c, localReason := b.newCompilation(request, outputPath)
	if localReason == "" {
		defer func() {
			// After an interrupt CloseTask waits for Make, which waits for the launcher.
			connection.Close()
			c.CloseTask(b.ctx)
		}()
		hasLentToken := b.jobserver != nil && b.jobserver.lendToken(b.Capacity.GetJobCount())
		var err error
		if response, localReason, err = c.runOnPool(ctx); err != nil {
			localReason = err.Error()
		}
		if hasLentToken {
			b.jobserver.reclaimToken(ctx)
		}
	}
	if localReason != "" && ctx.Err() == nil {
		if b.localCount.Add(1); b.Config.Explains {
			b.PrintNotice(ctx, "allstop explain: %s: it runs on this machine, because %s", b.formatOutput(outputPath), localReason)
		}
	}
	if localReason == "" {
		_ = compilelauncher.WriteResponse(connection, response) // The launcher has been killed.
	}
}
