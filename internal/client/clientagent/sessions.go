package clientagent

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/client"
	"allstop/internal/exec/commanddebug"
	"allstop/internal/net/transport"
)

// A shell or GDB is a program on the user's machine, so the request for one never comes through the pool. The agent
// serves them on an abstract Unix socket, which needs no cleanup, and each end checks who the other is.

func getSocketName(keyDigest []byte) string { return fmt.Sprintf("@allstop/client/%x", keyDigest) }

// sessionServer serves only RunSession of pb.NativeService.
type sessionServer struct {
	pb.UnimplementedNativeServiceServer
	debugger *commanddebug.Service
}

func (s sessionServer) RunSession(stream grpc.BidiStreamingServer[pb.SessionInput, pb.SessionOutput]) error {
	return s.debugger.ServeSession(stream)
}

// peerListener accepts only the connections that pass checkPeer.
type peerListener struct{ net.Listener }

func (l peerListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if err = checkPeer(connection); err == nil {
			return connection, nil
		}
		slog.Debug("refused a connection to the local socket of the build", "error", err)
		connection.Close()
	}
}

// serveSessions must be called before anybody else knows socketName, so that no other process can take it.
func serveSessions(socketName string, debugger *commanddebug.Service) (stop func(), err error) {
	listener, err := net.Listen("unix", socketName)
	if err != nil {
		return nil, fmt.Errorf("open the local socket for debuggers: %w", err)
	}
	server := grpc.NewServer(grpc.MaxRecvMsgSize(transport.MaxFrameSize))
	pb.RegisterNativeServiceServer(server, sessionServer{debugger: debugger})
	go server.Serve(peerListener{listener}) //nolint:errcheck // It ends with stop.
	return server.Stop, nil
}

// SessionPool is the part of *client.Client that RunSession uses.
type SessionPool interface {
	RunSession(ctx context.Context, session client.Session) (exitCode int, err error)
	GetBuild(ctx context.Context, build ids.Build) (*pb.BuildStatus, error)
}

// RunSession is pool.RunSession, but also finds a command of a client agent that this account runs, or has run, on this machine.
func RunSession(ctx context.Context, pool SessionPool, session client.Session) (exitCode int, err error) {
	if exitCode, err = pool.RunSession(ctx, session); status.Code(err) != codes.NotFound {
		return exitCode, err
	}
	build, statusErr := pool.GetBuild(ctx, session.Start.Build)
	if statusErr != nil || len(build.ClientKeyDigest) == 0 {
		return 0, err
	}
	socket, dialErr := new(net.Dialer).DialContext(ctx, "unix", getSocketName(build.ClientKeyDigest))
	if dialErr != nil {
		if saved := findSavedFailure(build.ClientKeyDigest, session.Start.Target.Thread); saved != nil {
			return saved.runSession(ctx, session)
		}
		return 0, err
	}
	defer socket.Close()
	if checkPeer(socket) != nil {
		return 0, err
	}
	return runLocalSession(ctx, socket, session)
}

// runOwnSession runs session on a command of debugger, which belongs to this process.
func runOwnSession(ctx context.Context, debugger *commanddebug.Service, session client.Session) (exitCode int, err error) {
	socketName := getSocketName([]byte(rand.Text()))
	stop, err := serveSessions(socketName, debugger)
	if err != nil {
		return 0, err
	}
	defer stop()
	socket, err := new(net.Dialer).DialContext(ctx, "unix", socketName)
	if err != nil {
		return 0, err
	}
	defer socket.Close()
	return runLocalSession(ctx, socket, session)
}

func runLocalSession(ctx context.Context, socket net.Conn, session client.Session) (exitCode int, err error) {
	connection, err := grpc.NewClient("passthrough:///local", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return socket, nil }))
	if err != nil {
		return 0, err
	}
	defer connection.Close()
	exitCode, err = session.RunOnConnection(ctx, connection)
	switch {
	case status.Code(err) == codes.Unavailable:
		return 0, errors.New("the session has ended with the build's client")
	case status.Code(err) == codes.NotFound:
		return 0, client.WrapCallError(status.Errorf(codes.NotFound, "thread %d of build b-%d is not in a command, and no failed command of it is kept",
			session.Start.Target.Thread, session.Start.Build))
	case err != nil:
		return 0, client.WrapCallError(err)
	}
	return exitCode, nil
}
