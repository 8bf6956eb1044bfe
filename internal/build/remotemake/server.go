package remotemake

import (
	"context"
	"io"
	"net"
	"sync"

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
	defer context.AfterFunc(ctx, func() { connection.Close() })()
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
	if response, isDone := b.runRequest(ctx, request); isDone {
		_ = compilelauncher.WriteResponse(connection, response) // The launcher has been killed.
	}
}

func (b *build) runRequest(ctx context.Context, request compilelauncher.Request) (response compilelauncher.Response, isDone bool) {
	output := findOutput(request.Argv[1:])
	if output == "" {
		return response, false
	}
	outputPath := ninja.ResolvePath(request.Directory, output)
	c, localReason := b.newCompilation(request, outputPath)
	if localReason == "" {
		if b.jobserver != nil && b.jobserver.lendToken(b.Capacity.GetJobCount()) {
			defer b.jobserver.reclaimToken(ctx)
		}
		var err error
		if response, localReason, err = c.runOnPool(ctx); err != nil {
			localReason = err.Error()
		}
	}
	if localReason != "" && ctx.Err() == nil {
		if b.localCount.Add(1); b.Config.Explains {
			b.PrintNotice(ctx, "allstop explain: %s: it runs on this machine, because %s", b.formatOutput(outputPath), localReason)
		}
	}
	return response, localReason == ""
}
