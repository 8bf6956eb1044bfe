package bazel_test

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	"allstop/internal/build/reapi/reapitest"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func TestMain(m *testing.M) { harness.RunLongTests(m) }

// backgroundCommand is a process of the binary that ends with its test.
type backgroundCommand struct {
	*exec.Cmd
	t       *testing.T
	logPath string
}

func startCommand(t *testing.T, command *exec.Cmd) backgroundCommand {
	log, err := os.Create(filepath.Join(t.TempDir(), "stderr"))
	require.NoError(t, err)
	defer log.Close()
	command.Stderr, command.WaitDelay = log, time.Minute
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_, _ = command.Cancel(), command.Wait() // It may have ended.
		if t.Failed() {
			t.Log(e2e.ReadFile(log.Name()))
		}
	})
	return backgroundCommand{command, t, log.Name()}
}

// waitForBuild returns the id of the first build of c.
func (c backgroundCommand) waitForBuild() (build string) {
	harness.WaitUntil(c.t, "the start of a build", func() bool {
		build, _, _ = strings.Cut(regexp.MustCompile(`b-\d+: started`).FindString(e2e.ReadFile(c.logPath)), ":")
		return build != ""
	})
	return build
}

func startEndpoint(t *testing.T, cluster *harness.Cluster) (*reapitest.Client, backgroundCommand) {
	command := cluster.NewCommand("reapi", "--listen", "127.0.0.1:0", "--idle-timeout", "1h")
	command.Env = append(command.Env, "XDG_CACHE_HOME="+t.TempDir(), "ALLSTOP_EXPLAIN=1")
	reader, writer := io.Pipe()
	command.Stdout = writer
	endpoint := startCommand(t, command)
	line, err := bufio.NewReader(reader).ReadString('\n')
	require.NoError(t, err)
	return reapitest.NewClient(t, strings.TrimSpace(strings.TrimPrefix(line, "Listening on "))), endpoint
}

// requireNodeRun fails the test unless the command has run on a node, now or before.
func requireNodeRun(t *testing.T, response *repb.ExecuteResponse) {
	t.Helper()
	require.Regexp(t, `^node-\d$`, response.Result.ExecutionMetadata.Worker)
}

func TestResultIsReusedOnlyWithTheSameTools(t *testing.T) {
	t.Parallel()
	c, _ := startEndpoint(t, harness.BorrowCluster(t))
	tool := filepath.Join(t.TempDir(), "tool")
	command := reapitest.NewScript("", "output")
	command.Arguments = []string{tool}
	action := c.UploadAction(&repb.Action{}, command, nil)
	for _, version := range []string{"first", "second"} {
		require.NoError(t, os.WriteFile(tool, []byte("#!/bin/sh\necho error >&2; echo text; echo "+version+" >output\n"), 0o755))
		_, err := c.GetActionResult(c.NewContext(), &repb.GetActionResultRequest{ActionDigest: action})
		require.Equal(t, codes.NotFound, status.Code(err))
		for _, isCached := range []bool{false, true} {
			response := c.RequireResult(action)
			requireNodeRun(t, response)
			require.Equal(t, isCached, response.CachedResult)
			result := response.Result
			require.Equal(t, []string{"text\n", "error\n", version + "\n"},
				[]string{c.ReadContent(result.StdoutDigest), c.ReadContent(result.StderrDigest), c.ReadContent(result.OutputFiles[0].Digest)})
		}
		harness.WaitUntil(t, "a lookup that ends within its timeout", func() bool {
			result, err := c.GetActionResult(c.NewContext(), &repb.GetActionResultRequest{ActionDigest: action})
			return err == nil && c.ReadContent(result.OutputFiles[0].Digest) == version+"\n"
		})
	}
	response, err := reapitest.WaitForResponse(c.Execute(c.NewContext(), &repb.ExecuteRequest{ActionDigest: action, SkipCacheLookup: true}))
	require.NoError(t, err)
	require.False(t, response.CachedResult)
}

func TestFailuresTimeoutsAndUncacheableActionsRunAgain(t *testing.T) {
	t.Parallel()
	c, _ := startEndpoint(t, harness.BorrowCluster(t))
	for range 2 {
		response := c.RequireResult(c.UploadAction(&repb.Action{}, reapitest.NewScript("echo partial >output; touch undeclared; exit 7", "output"), nil))
		requireNodeRun(t, response)
		require.False(t, response.CachedResult)
		require.EqualValues(t, 7, response.Result.ExitCode)
		require.Equal(t, "partial\n", c.ReadContent(response.Result.OutputFiles[0].Digest))
		require.False(t, c.RequireResult(c.UploadAction(&repb.Action{DoNotCache: true}, reapitest.NewScript("true"), nil)).CachedResult)
		_, err := c.ExecuteAction(c.UploadAction(&repb.Action{Timeout: durationpb.New(time.Second)}, reapitest.NewScript("exec sleep 100000"), nil))
		require.Equal(t, codes.DeadlineExceeded, status.Code(err))
	}
	result := c.RequireResult(c.UploadAction(&repb.Action{}, &repb.Command{Arguments: []string{"./absent"}}, nil)).Result
	require.EqualValues(t, 127, result.ExitCode)
	require.Contains(t, c.ReadContent(result.StderrDigest), "absent")
}

// The wrapper of each Bazel test runs ps.
func TestProcessListRunsOnANode(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "ps")
	c, _ := startEndpoint(t, harness.BorrowCluster(t))
	response := c.RequireResult(c.UploadAction(&repb.Action{}, reapitest.NewScript("ps -p $$ && test ! -e /sys/devices/system/node"), nil))
	requireNodeRun(t, response)
	require.Zero(t, response.Result.ExitCode)
}

func TestPlatformPropertiesSelectLabels(t *testing.T) {
	t.Parallel()
	c, _ := startEndpoint(t, harness.BorrowCluster(t))
	executeScript := func(script, name, value string) (*repb.ExecuteResponse, error) {
		platform := &repb.Platform{Properties: []*repb.Platform_Property{{Name: name, Value: value}}}
		return c.ExecuteAction(c.UploadAction(&repb.Action{Platform: platform}, reapitest.NewScript(script), nil))
	}
	for value, node := range map[string]string{"windows": "node-2", "macos": "node-3"} {
		response, err := executeScript("true", "os", value)
		require.NoError(t, err)
		require.Equal(t, node, response.Result.ExecutionMetadata.Worker)
	}
	_, err := executeScript("true", "OSFamily", "Linux")
	require.NoError(t, err)
	_, err = executeScript("true", "container-image", "docker://image")
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	require.ErrorContains(t, err, "container-image")

	// A script reveals no path, so nodes may not read this file.
	privatePath := filepath.Join(t.TempDir(), "private")
	require.NoError(t, os.WriteFile(privatePath, []byte("text"), 0o600))
	script := "cat " + privatePath + "; echo error >&2"
	_, err = executeScript(script, "os", "linux")
	require.Equal(t, codes.FailedPrecondition, status.Code(err))
	result := c.RequireResult(c.UploadAction(&repb.Action{}, reapitest.NewScript(script), nil)).Result
	require.Equal(t, []string{"this machine", "text", "error\n"}, []string{result.ExecutionMetadata.Worker, c.ReadContent(result.StdoutDigest), c.ReadContent(result.StderrDigest)})
}

func TestStopCountsTowardsNoTimeout(t *testing.T) {
	t.Parallel()
	cluster := harness.BorrowCluster(t)
	c, endpoint := startEndpoint(t, cluster)
	const timeout = 20 * time.Second
	c.Metadata.TargetId, c.Metadata.ActionMnemonic = "//:slow", "TestRunner"
	root := &repb.Directory{Files: []*repb.FileNode{{Name: "input", Digest: c.UploadContent("content")}}}
	action := c.UploadAction(&repb.Action{Timeout: durationpb.New(timeout)}, reapitest.NewScript("sleep 100001; true"), root)
	stream, err := c.Execute(c.NewContext(), &repb.ExecuteRequest{ActionDigest: action})
	build, pid := endpoint.waitForBuild(), e2e.WaitForProcess(t, "sleep", "100001")
	require.Equal(t, "command", e2e.FindThread(t, cluster.PauseBuild(build), "//:slow TestRunner").Activity)
	resumeTime := time.Now().Add(timeout + time.Second)
	require.Equal(t, "content", cluster.RunAllstop("shell", build, "//:slow TestRunner", "--", "cat", "input").RequireSuccess(t))
	require.Contains(t, cluster.RunAllstop("inspect", build, "native").RequireSuccess(t), "sleep")
	require.Equal(t, "served", c.ReadContent(c.UploadContent("served")))
	time.Sleep(time.Until(resumeTime))
	cluster.RunAllstop("resume", build).RequireSuccess(t)
	endProcess(t, pid)
	response, err := reapitest.WaitForResponse(stream, err)
	require.NoError(t, err)
	require.Zero(t, response.Result.ExitCode)
}

// endProcess ends a process of one of the test's own commands.
func endProcess(t *testing.T, pid int) {
	process, err := os.FindProcess(pid)
	require.NoError(t, err)
	harness.SignalProcess(t, process, os.Kill)
}

func TestLocalActionMovesNoOtherActionToTheClient(t *testing.T) {
	t.Parallel()
	c, _ := startEndpoint(t, harness.BorrowCluster(t))
	// A script reveals no path, so nodes may not read this file.
	privatePath := filepath.Join(t.TempDir(), "private")
	require.NoError(t, os.WriteFile(privatePath, []byte("text"), 0o600))
	stream, err := c.Execute(c.NewContext(), &repb.ExecuteRequest{
		ActionDigest: c.UploadAction(&repb.Action{}, reapitest.NewScript("grep -q text "+privatePath+" && sleep 100002; true"), nil),
	})
	pid := e2e.WaitForProcess(t, "sleep", "100002")
	requireNodeRun(t, c.RequireResult(c.UploadAction(&repb.Action{}, reapitest.NewScript("echo first >>output; echo second >>output", "output"), nil)))
	require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	response, err := reapitest.WaitForResponse(stream, err)
	require.NoError(t, err)
	require.Equal(t, "this machine", response.Result.ExecutionMetadata.Worker)
}
