package reapi

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	"allstop/internal/base/loopback"
	"allstop/internal/build/reapi/reapitest"
)

// localBuild runs commands as child processes.
type localBuild struct{ ended chan<- struct{} }

func (b localBuild) EndBuild() { b.ended <- struct{}{} }

func (localBuild) RunCommand(ctx context.Context, command *Command) (*Result, error) {
	var stdout, stderr bytes.Buffer
	process := exec.CommandContext(ctx, command.Argv[0], command.Argv[1:]...)
	process.Dir, process.Stdout, process.Stderr = command.Directory, &stdout, &stderr
	if err := process.Run(); process.ProcessState == nil {
		return nil, err
	}
	return &Result{ExitCode: process.ProcessState.ExitCode(), Stdout: stdout.Bytes(), Stderr: stderr.Bytes()}, nil
}

type fixture struct {
	*reapitest.Client
	directory string
	// started and ended get an element for each build.
	started, ended chan struct{}
}

func startServer(t *testing.T, idleTimeout time.Duration) fixture {
	listener, err := loopback.OpenListener(t.Context(), "0")
	require.NoError(t, err)
	f := fixture{directory: t.TempDir(), started: make(chan struct{}, 100), ended: make(chan struct{}, 100)}
	result := make(chan error)
	go func() {
		result <- ServeClients(t.Context(), listener, Config{Directory: f.directory, IdleTimeout: idleTimeout, StartBuild: func() (Build, error) {
			f.started <- struct{}{}
			return localBuild{f.ended}, nil
		}})
	}()
	t.Cleanup(func() {
		require.NoError(t, <-result)
		roots, err := filepath.Glob(filepath.Join(GetWorkDirectory(f.directory), "actions", "*"))
		require.NoError(t, err)
		require.Empty(t, roots)
	})
	f.Client = reapitest.NewClient(t, listener.Addr().String())
	return f
}

func TestInvalidActionsAreRefused(t *testing.T) {
	f := startServer(t, 0)
	content, empty := f.UploadContent("x"), f.UploadMessage(&repb.Directory{})
	withFiles := func(names ...string) *repb.Directory {
		directory := &repb.Directory{}
		for _, name := range names {
			directory.Files = append(directory.Files, &repb.FileNode{Name: name, Digest: content})
		}
		return directory
	}
	nestDirectories := func(depth int, names ...string) *repb.Directory {
		directory := &repb.Directory{}
		for range depth {
			child := f.UploadMessage(directory)
			directory = &repb.Directory{}
			for _, name := range names {
				directory.Directories = append(directory.Directories, &repb.DirectoryNode{Name: name, Digest: child})
			}
		}
		return directory
	}
	outside := t.TempDir()
	withLink := &repb.Directory{Symlinks: []*repb.SymlinkNode{{Name: "link", Target: outside}}}
	for name, test := range map[string]struct {
		root    *repb.Directory
		command *repb.Command
		timeout time.Duration
	}{
		"unsorted names":                 {root: withFiles("b", "a")},
		"repeated name":                  {root: withFiles("a", "a")},
		"parent as a name":               {root: withFiles("..")},
		"slash in a name":                {root: withFiles("../a")},
		"empty name":                     {root: withFiles("")},
		"long name":                      {root: withFiles(strings.Repeat("a", 256))},
		"link and directory of one name": {root: &repb.Directory{Symlinks: withLink.Symlinks, Directories: []*repb.DirectoryNode{{Name: "link", Digest: empty}}}},
		"link without a target":          {root: &repb.Directory{Symlinks: []*repb.SymlinkNode{{Name: "link"}}}},
		"long link target":               {root: &repb.Directory{Symlinks: []*repb.SymlinkNode{{Name: "link", Target: strings.Repeat("a", 4096)}}}},
		"malformed digest":               {root: &repb.Directory{Files: []*repb.FileNode{{Name: "a", Digest: &repb.Digest{Hash: "../a"}}}}},
		"content as a directory":         {root: &repb.Directory{Directories: []*repb.DirectoryNode{{Name: "a", Digest: content}}}},
		"exponential tree":               {root: nestDirectories(70, "a", "b")},
		"deep tree":                      {root: nestDirectories(maxTreeDepth+1, "a")},
		"no arguments":                   {command: &repb.Command{}},
		"oversized command":              {command: reapitest.NewScript(strings.Repeat(" ", maxMessageSize))},
		"negative timeout":               {timeout: -time.Second},
		"output above the root":          {command: reapitest.NewScript("true", "../a")},
		"absolute output":                {command: reapitest.NewScript("true", outside+"/a")},
		"output through a link":          {root: withLink, command: reapitest.NewScript("true", "link/created/a")},
		"working directory above":        {command: &repb.Command{Arguments: []string{"true"}, WorkingDirectory: ".."}},
		"absolute working directory":     {command: &repb.Command{Arguments: []string{"true"}, WorkingDirectory: "/"}},
		"link as working directory":      {root: withLink, command: &repb.Command{Arguments: []string{"true"}, WorkingDirectory: "link"}},
		"variable with an equals sign":   {command: &repb.Command{Arguments: []string{"true"}, EnvironmentVariables: []*repb.Command_EnvironmentVariable{{Name: "a=b"}}}},
	} {
		if test.command == nil {
			test.command = reapitest.NewScript("true")
		}
		_, err := f.ExecuteAction(f.UploadAction(&repb.Action{Timeout: durationpb.New(test.timeout)}, test.command, test.root))
		require.Equal(t, codes.InvalidArgument, status.Code(err), "%s: %v", name, err)
	}
	require.NoDirExists(t, filepath.Join(outside, "created"))
}

func TestOutputsAreNotReadThroughLinks(t *testing.T) {
	f, outside := startServer(t, 0), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(outside, "file"), []byte("private"), 0o600))
	for script, expectedCode := range map[string]codes.Code{"rmdir parent && ln -s " + outside + " parent": codes.FailedPrecondition, "mkfifo parent/file": codes.InvalidArgument} {
		_, err := f.ExecuteAction(f.UploadAction(&repb.Action{}, reapitest.NewScript(script, "parent/file"), nil))
		require.Equal(t, expectedCode, status.Code(err), "%s: %v", script, err)
	}
}

func TestOldOutputFieldsHaveTypes(t *testing.T) {
	f := startServer(t, 0)
	command := reapitest.NewScript("ln -s a file_link; ln -s b directory_link; mkdir directory")
	command.OutputFiles, command.OutputDirectories = []string{"file_link"}, []string{"directory", "directory_link"} //nolint:staticcheck // Version 2.0.
	result := f.RequireResult(f.UploadAction(&repb.Action{}, command, nil)).Result
	require.Equal(t, "a", result.OutputFileSymlinks[0].Target)      //nolint:staticcheck // Version 2.0.
	require.Equal(t, "b", result.OutputDirectorySymlinks[0].Target) //nolint:staticcheck // Version 2.0.
	require.Equal(t, "directory", result.OutputDirectories[0].Path)
	command.OutputFiles, command.OutputDirectories = []string{"directory"}, nil //nolint:staticcheck // Version 2.0.
	_, err := f.ExecuteAction(f.UploadAction(&repb.Action{}, command, nil))
	require.Equal(t, codes.FailedPrecondition, status.Code(err))
}

func TestLostAndDamagedBlobsAreRequestedAgain(t *testing.T) {
	f := startServer(t, 0)
	content := f.UploadContent("right")
	action := f.UploadAction(&repb.Action{}, reapitest.NewScript("cat a"), &repb.Directory{Files: []*repb.FileNode{{Name: "a", Digest: content}}})
	blobs, d := blobDirectory(filepath.Join(f.directory, "blobs")), computeDigest([]byte("right"))
	for _, loseBlob := range []func() error{
		func() error { return os.WriteFile(blobs.getPath(d), []byte("wrong"), 0o600) },
		func() error {
			defer blobs.removeExpiredBlobs()
			return os.Chtimes(blobs.getPath(d), time.Time{}, time.Now().Add(-blobLifetime-time.Minute))
		},
	} {
		require.NoError(t, loseBlob())
		_, err := f.ExecuteAction(action)
		require.Equal(t, codes.FailedPrecondition, status.Code(err))
		violation := status.Convert(err).Details()[0].(*errdetails.PreconditionFailure).Violations[0]
		require.Equal(t, "MISSING blobs/"+d.String(), violation.Type+" "+violation.Subject)
		f.UploadContent("right")
		require.Equal(t, "right", f.ReadContent(f.RequireResult(action).Result.StdoutDigest))
	}
}

func TestOversizedAndForbiddenRequestsAreRefused(t *testing.T) {
	f := startServer(t, 0)
	content := make([]byte, maxBatchSize+1)
	d := computeDigest(content).convertToMessage()
	_, err := f.BatchUpdateBlobs(t.Context(), &repb.BatchUpdateBlobsRequest{Requests: []*repb.BatchUpdateBlobsRequest_Request{{Digest: d, Data: content}}})
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	_, err = f.BatchReadBlobs(t.Context(), &repb.BatchReadBlobsRequest{Digests: []*repb.Digest{d}})
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	_, err = f.FindMissingBlobs(t.Context(), &repb.FindMissingBlobsRequest{DigestFunction: repb.DigestFunction_BLAKE3})
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	_, err = f.WriteResource("uploads/u/blobs/"+d.Hash+"/999999999999999", []byte("a"))
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	_, err = f.UpdateActionResult(t.Context(), &repb.UpdateActionResultRequest{ActionDigest: d, ActionResult: &repb.ActionResult{}})
	require.Equal(t, codes.PermissionDenied, status.Code(err))
	require.Equal(t, string(content), f.ReadContent(f.UploadContent(string(content))))
}

func TestOperationOutlivesItsCall(t *testing.T) {
	f, gatePath := startServer(t, time.Hour), filepath.Join(t.TempDir(), "gate")
	action := f.UploadAction(&repb.Action{}, reapitest.NewScript("until [ -e "+gatePath+" ]; do sleep 0.01; done; echo passed"), nil)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stream, err := f.Execute(ctx, &repb.ExecuteRequest{ActionDigest: action})
	require.NoError(t, err)
	first, err := stream.Recv()
	require.NoError(t, err)
	cancel()
	require.NoError(t, os.WriteFile(gatePath, nil, 0o600))
	response, err := reapitest.WaitForResponse(f.WaitExecution(t.Context(), &repb.WaitExecutionRequest{Name: first.Name}))
	require.NoError(t, err)
	require.Equal(t, "passed\n", f.ReadContent(response.Result.StdoutDigest))
	_, err = reapitest.WaitForResponse(f.WaitExecution(t.Context(), &repb.WaitExecutionRequest{Name: "unknown"}))
	require.Equal(t, codes.NotFound, status.Code(err))
}

func TestEachInvocationIsOneBuild(t *testing.T) {
	f := startServer(t, time.Hour)
	action := f.UploadAction(&repb.Action{}, reapitest.NewScript("true"), nil)
	for _, id := range []string{"a", "b", "a"} {
		f.Metadata.ToolInvocationId = id
		f.RequireResult(action)
	}
	require.Len(t, f.started, 2)
	require.Empty(t, f.ended)
}

func TestIdleInvocationEndsItsBuildAndActions(t *testing.T) {
	f := startServer(t, time.Millisecond)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := f.Execute(ctx, &repb.ExecuteRequest{ActionDigest: f.UploadAction(&repb.Action{}, reapitest.NewScript("exec sleep 100000"), nil)})
	require.NoError(t, err)
	<-f.started
	cancel()
	<-f.ended
}

func TestOtherUsersAreRefused(t *testing.T) {
	listener, err := loopback.OpenListener(t.Context(), "0")
	require.NoError(t, err)
	transport := grpc.NewServer()
	defer transport.Stop()
	go func() { _ = transport.Serve(userListener{listener, os.Geteuid() + 1}) }()
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	// A server that accepts the connection sends its settings at once.
	_, err = connection.Read(make([]byte, 1))
	require.True(t, errors.Is(err, io.EOF), err)
}
