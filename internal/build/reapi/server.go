// Package reapi serves version 2 of the Remote Execution API to the clients of one user on one machine.
//
// It validates an action, writes its input root to a directory, has a Build run the command there, and collects the outputs. The pool's
// action cache decides whether the command must run, so this package stores no result. journal/remote-execution-api.md has the reasons.
package reapi

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/bazelbuild/remote-apis/build/bazel/semver"
	"google.golang.org/genproto/googleapis/bytestream"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"allstop/internal/base/loopback"
	"allstop/internal/base/wakeup"
)

const (
	// maxBatchSize leaves space for the other fields within the 4 MiB that gRPC clients accept by default.
	maxBatchSize = 3 << 20
	// maxRequestSize lets a batch that exceeds maxBatchSize get the error that the API specifies.
	maxRequestSize  = 16 << 20
	cleanupInterval = 30 * time.Minute
)

// Command is the command of an action.
type Command struct {
	// Target and Mnemonic may be empty. Name is that of the thread.
	Name, Target, Mnemonic string
	Argv                   []string
	// Env and Properties are the variables and the platform properties.
	Env, Properties map[string]string
	// Directory is the working directory, and Inputs and Outputs are the declared paths. All are absolute.
	Directory       string
	Inputs, Outputs []string
	// Timeout is 0 for none.
	Timeout                       time.Duration
	IsCacheable, SkipsCacheLookup bool
	// IsLookupOnly asks for a cached result, and never runs the command.
	IsLookupOnly bool
	// ResetFiles restores the input root, for another run.
	ResetFiles func() error
	// HasLostFiles reports whether another process has removed the input root.
	HasLostFiles func() bool
}

// ErrFilesLost is the error of a Command with HasLostFiles. Clients repeat the call after its code.
var ErrFilesLost = status.Error(codes.Unavailable, "another process has removed the directory of the action")

// Result is the end of a command, whose outputs are in its directory.
type Result struct {
	ExitCode           int
	TimedOut, IsCached bool
	Stdout, Stderr     []byte
	Worker             string
	// Duration leaves out the stops of the build.
	Duration time.Duration
}

// Build runs the commands of one invocation. It is safe for concurrent use.
type Build interface {
	// RunCommand returns no result for a lookup that has found none. Its error may have a gRPC status.
	RunCommand(ctx context.Context, command *Command) (*Result, error)
	// EndBuild is the last call.
	EndBuild()
}

// Config describes a Server.
type Config struct {
	// Directory holds the blobs, and GetWorkDirectory(Directory) the input roots. It is absolute.
	Directory string
	// StartBuild is called for each invocation.
	StartBuild func() (Build, error)
	// IdleTimeout ends an invocation without a call. If it is 0, all calls belong to one invocation, which lasts as long as the server.
	// GetActionResult then reports a miss, so that each action becomes a thread with breakpoints, and Execute returns the cached result.
	IdleTimeout time.Duration
}

// GetWorkDirectory returns the directory that contains all paths of a Command.
func GetWorkDirectory(directory string) string { return filepath.Join(directory, "work") }

// server implements all services of the API.
type server struct {
	repb.UnimplementedContentAddressableStorageServer
	blobs       blobDirectory
	roots       rootDirectory
	invocations *invocationTable
}

// ServeClients serves listener, which must be on loopback, until ctx ends. It returns once all builds have ended.
func ServeClients(ctx context.Context, listener net.Listener, config Config) error {
	s := &server{
		blobs: blobDirectory(filepath.Join(config.Directory, "blobs")), roots: rootDirectory(filepath.Join(GetWorkDirectory(config.Directory), "actions")),
		invocations: &invocationTable{config: config, invocations: map[string]*invocation{}, operations: map[string]*operation{}},
	}
	if err := errors.Join(os.MkdirAll(string(s.blobs), 0o700), os.MkdirAll(string(s.roots), 0o700)); err != nil {
		return errors.Join(err, listener.Close())
	}
	transport := grpc.NewServer(grpc.MaxRecvMsgSize(maxRequestSize), grpc.WaitForHandlers(true),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}))
	repb.RegisterCapabilitiesServer(transport, s)
	repb.RegisterContentAddressableStorageServer(transport, s)
	repb.RegisterActionCacheServer(transport, s)
	repb.RegisterExecutionServer(transport, s)
	bytestream.RegisterByteStreamServer(transport, s)
	ctx, cancel := context.WithCancel(ctx)
	var goroutines sync.WaitGroup
	goroutines.Go(func() {
		for isRunning := true; isRunning; isRunning = wakeup.SleepFor(ctx, cleanupInterval) {
			s.blobs.removeExpiredBlobs()
			s.roots.removeAbandonedRoots()
		}
		transport.Stop()
		s.invocations.endInvocations()
	})
	err := transport.Serve(userListener{listener, os.Geteuid()})
	cancel()
	if goroutines.Wait(); errors.Is(err, grpc.ErrServerStopped) {
		return nil
	}
	return err
}

// userListener closes the connections of all but one user, because a command runs with the credentials and files of that user.
type userListener struct {
	net.Listener
	allowedUser int
}

func (l userListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if err = loopback.CheckPeerUser(connection, l.allowedUser); err == nil {
			return connection, nil
		}
		slog.Warn("connection closed", "peer", connection.RemoteAddr(), "error", err)
		connection.Close()
	}
}

func (s *server) GetCapabilities(context.Context, *repb.GetCapabilitiesRequest) (*repb.ServerCapabilities, error) {
	digestFunctions := []repb.DigestFunction_Value{repb.DigestFunction_SHA256}
	return &repb.ServerCapabilities{
		CacheCapabilities: &repb.CacheCapabilities{
			DigestFunctions: digestFunctions, ActionCacheUpdateCapabilities: &repb.ActionCacheUpdateCapabilities{}, MaxBatchTotalSizeBytes: maxBatchSize,
			SymlinkAbsolutePathStrategy: repb.SymlinkAbsolutePathStrategy_ALLOWED, SupportedCompressors: []repb.Compressor_Value{repb.Compressor_ZSTD},
		},
		ExecutionCapabilities: &repb.ExecutionCapabilities{DigestFunction: repb.DigestFunction_SHA256, DigestFunctions: digestFunctions, ExecEnabled: true},
		LowApiVersion:         &semver.SemVer{Major: 2}, HighApiVersion: &semver.SemVer{Major: 2, Minor: 3},
	}, nil
}

func checkDigestFunction(function repb.DigestFunction_Value) error {
	if function != repb.DigestFunction_UNKNOWN && function != repb.DigestFunction_SHA256 {
		return newInvalidArgument("digest_function is %v, expected SHA256", function)
	}
	return nil
}
