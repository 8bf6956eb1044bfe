package bazel_test

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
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
	"allstop/test/harness/knownbug"
)

var linuxPlatform = &repb.Platform{Properties: []*repb.Platform_Property{{Name: "os", Value: "linux"}}}

// startPrivateEndpoint is startEndpoint with the umask 077. It also returns XDG_CACHE_HOME.
func startPrivateEndpoint(t *testing.T, cluster *harness.Cluster) (_ *reapitest.Client, cacheDirectory string) {
	cacheDirectory = t.TempDir()
	command := cluster.NewCommand("reapi", "--listen", "127.0.0.1:0", "--idle-timeout", "1h")
	command.Path, command.Args = "/bin/sh", append([]string{"sh", "-c", `umask 077; exec "$0" "$@"`, command.Path}, command.Args[1:]...)
	command.Env = append(command.Env, "XDG_CACHE_HOME="+cacheDirectory, "ALLSTOP_EXPLAIN=1")
	reader, writer := io.Pipe()
	command.Stdout = writer
	startCommand(t, command)
	line, err := bufio.NewReader(reader).ReadString('\n')
	require.NoError(t, err)
	return reapitest.NewClient(t, strings.TrimSpace(strings.TrimPrefix(line, "Listening on "))), cacheDirectory
}

// uploadInputs returns a root with the file "input", and a directory "data" with 40 files.
func uploadInputs(c *reapitest.Client) *repb.Directory {
	data := &repb.Directory{}
	for index := range 40 {
		data.Files = append(data.Files, &repb.FileNode{Name: fmt.Sprint(100 + index), Digest: c.UploadContent(fmt.Sprint(index % 3))})
	}
	return &repb.Directory{
		Files: []*repb.FileNode{{Name: "input", Digest: c.UploadContent("text\n")}}, Directories: []*repb.DirectoryNode{{Name: "data", Digest: c.UploadMessage(data)}},
	}
}

// needsClient is a line of a script that makes its action run on the client.
const needsClient = "mkdir moved; perl -e 'rename q(data), q(moved/data) or die'; mv moved/data .; rmdir moved\n"

func TestActionBehavesAsUnderBazel(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "perl", "gzip")
	c, _ := startPrivateEndpoint(t, harness.BorrowCluster(t))
	hostName, err := os.Hostname()
	require.NoError(t, err)
	for name, test := range map[string]struct{ script, expectedOutput string }{
		"variables":  {`tr '\0' '\n' </proc/$$/environ | sort | gzip -n | gunzip`, "PATH=/usr/bin:/bin\nTMPDIR=/tmp\n"},
		"sticky":     {`test -k /tmp; rm $(mktemp); test -k /tmp`, ""},
		"umask":      {`: >new; stat -c %a new input data out`, "644\n644\n755\n755\n"},
		"identity":   {`id -u; stat -c %u input; uname -n`, fmt.Sprintf("%d\n%[1]d\n%s\n", os.Geteuid(), hostName)},
		"background": {`sleep 100004 & cat input`, "text\n"},
		"tar":        {`tar -chf out/data.tar data; mkdir copy; tar -C copy -xf out/data.tar; ls copy/data | wc -l`, "40\n"},
		"gzip":       {`gzip -k input; gunzip <input.gz`, "text\n"},
		"rename":     {`staged=$(mktemp); echo row >$staged; perl -e 'rename $ARGV[0], q(out/table) or die $!' $staged; cat out/table`, "row\n"},
		"times":      {`cp -p input out/copy; cp -a data out; touch -d 2001-01-01 out; cat out/copy`, "text\n"},
	} {
		for mode, platform := range map[string]*repb.Platform{"node": nil, "property": linuxPlatform, "client": nil} {
			script := "set -e\n" + map[string]string{"client": needsClient}[mode] + test.script
			command := reapitest.NewScript(script, "out/result")
			command.EnvironmentVariables = []*repb.Command_EnvironmentVariable{{Name: "PATH", Value: "/usr/bin:/bin"}}
			result := c.RequireResult(c.UploadAction(&repb.Action{Platform: platform}, command, uploadInputs(c))).Result
			require.Equal(t, []any{test.expectedOutput, "", int32(0), mode == "client"},
				[]any{c.ReadContent(result.StdoutDigest), c.ReadContent(result.StderrDigest), result.ExitCode, result.ExecutionMetadata.Worker == "this machine"}, "%s on %s", name, mode)
		}
	}
}

func TestActionHasTheIDsOfItsUserOnANodeOfAnotherAccount(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can run the client and the nodes under two accounts")
	}
	t.Parallel()
	c, _ := startEndpoint(t, harness.StartWrappedCluster(t, harness.UnprivilegedID, harness.GetAccountChange()...))
	response := c.RequireResult(c.UploadAction(&repb.Action{}, reapitest.NewScript("gzip -k input; id -u; stat -c %u:%g input input.gz"), uploadInputs(c)))
	requireNodeRun(t, response)
	require.Equal(t, "0\n0:0\n0:0\n", c.ReadContent(response.Result.StdoutDigest))
}

func TestActionLeavesNoTemporaryFileAndIsCached(t *testing.T) {
	t.Parallel()
	c, _ := startEndpoint(t, harness.BorrowCluster(t))
	action := c.UploadAction(&repb.Action{}, reapitest.NewScript("mktemp"), nil)
	response := c.RequireResult(action)
	requireNodeRun(t, response)
	require.NoFileExists(t, strings.TrimSpace(c.ReadContent(response.Result.StdoutDigest)))
	require.True(t, c.RequireResult(action).CachedResult)
}

func TestActionGetsSIGTERMAtItsTimeout(t *testing.T) {
	t.Parallel()
	c, _ := startEndpoint(t, harness.BorrowCluster(t))
	command := reapitest.NewScript("trap 'echo continued' CONT; trap 'echo diagnostics' TERM; sleep 100005 & wait; sleep 1")
	response, err := c.ExecuteAction(c.UploadAction(&repb.Action{Timeout: durationpb.New(10 * time.Second)}, command, nil))
	require.Equal(t, codes.DeadlineExceeded, status.Code(err))
	require.Equal(t, "diagnostics\n", c.ReadContent(response.Result.StdoutDigest))
}

func TestActionWithAPropertyMayTruncateItsOutputAndUseSharedMemory(t *testing.T) {
	t.Parallel()
	c, _ := startEndpoint(t, harness.BorrowCluster(t))
	result := c.RequireResult(c.UploadAction(&repb.Action{Platform: linuxPlatform}, reapitest.NewScript(": >/dev/shm/file && seq 700000"), nil)).Result
	require.Zero(t, result.ExitCode)
	require.Positive(t, result.StdoutDigest.SizeBytes)
}

func TestFIFOAsAnOutputIsInvalid(t *testing.T) {
	t.Parallel()
	c, _ := startEndpoint(t, harness.BorrowCluster(t))
	_, err := c.ExecuteAction(c.UploadAction(&repb.Action{}, reapitest.NewScript("mkfifo output", "output"), nil))
	require.Equal(t, codes.InvalidArgument, status.Code(err), err)
	requireNodeRun(t, c.RequireResult(c.UploadAction(&repb.Action{}, reapitest.NewScript("mkfifo undeclared; : >output", "output"), nil)))
}

// waitForOtherSleep returns the pid of a process of sleep with argument, which differs from previousPID.
func waitForOtherSleep(t *testing.T, argument string, previousPID int) (pid int) {
	harness.WaitUntil(t, "the next run", func() bool {
		pid = e2e.WaitForProcess(t, "sleep", argument)
		return pid != previousPID
	})
	return pid
}

func TestRestartedActionWithAPropertyRunsOnANodeAgain(t *testing.T) {
	t.Parallel()
	cluster := harness.BorrowCluster(t)
	c, endpoint := startEndpoint(t, cluster)
	c.Metadata.TargetId, c.Metadata.ActionMnemonic = "//:slow", "Genrule"
	stream, err := c.Execute(c.NewContext(), &repb.ExecuteRequest{ActionDigest: c.UploadAction(&repb.Action{Platform: linuxPlatform}, reapitest.NewScript("sleep 100006; true"), nil)})
	build, firstPID := endpoint.waitForBuild(), e2e.WaitForProcess(t, "sleep", "100006")
	cluster.PauseBuild(build)
	debugger := cluster.NewCommand("debug", "--attach", build)
	debugger.Stdin = strings.NewReader("thread apply name=*Genrule restart\ndetach\n")
	harness.RunCommand(t, debugger).RequireSuccess(t)
	cluster.RunAllstop("resume", build)
	endProcess(t, waitForOtherSleep(t, "100006", firstPID))
	response, err := reapitest.WaitForResponse(stream, err)
	require.NoError(t, err)
	requireNodeRun(t, response)
}

func TestEndpointOutlivesTheRemovalOfItsDirectory(t *testing.T) {
	t.Parallel()
	c, cacheDirectory := startPrivateEndpoint(t, harness.BorrowCluster(t))
	stream, err := c.Execute(c.NewContext(), &repb.ExecuteRequest{ActionDigest: c.UploadAction(&repb.Action{}, reapitest.NewScript("sleep 100007; : >output", "output"), nil)})
	pid := e2e.WaitForProcess(t, "sleep", "100007")
	require.NoError(t, exec.Command("rm", "-rf", filepath.Join(cacheDirectory, "allstop", "reapi")).Run())
	endProcess(t, pid)
	_, err = reapitest.WaitForResponse(stream, err)
	require.Equal(t, codes.Unavailable, status.Code(err), err)
	for _, invocation := range []string{c.Metadata.ToolInvocationId, "second"} {
		c.Metadata.ToolInvocationId = invocation
		response := c.RequireResult(c.UploadAction(&repb.Action{}, reapitest.NewScript("cp input output; : "+invocation, "output"), uploadInputs(c)))
		requireNodeRun(t, response)
		require.Equal(t, "text\n", c.ReadContent(response.Result.OutputFiles[0].Digest))
	}
}

func TestActionWithAPropertyReplacesAnInputFileWithADirectory(t *testing.T) {
	t.Parallel()
	c, _ := startEndpoint(t, harness.BorrowCluster(t))
	root := &repb.Directory{Files: []*repb.FileNode{{Name: "input", Digest: c.UploadContent("old\n")}}}
	script := reapitest.NewScript("rm input && mkdir -p input/deep && echo new >input/deep/file && cp input/deep/file out", "input", "out")
	result := c.RequireResult(c.UploadAction(&repb.Action{Platform: linuxPlatform}, script, root)).Result
	require.Equal(t, "new\n", c.ReadContent(result.OutputFiles[0].Digest))
	require.Len(t, result.OutputDirectories, 1)
}

func TestActionWithAPropertyMayLeaveUnreadableFiles(t *testing.T) {
	t.Parallel()
	var cluster *harness.Cluster
	if os.Geteuid() == 0 {
		cluster = harness.StartUnprivilegedCluster(t)
	} else {
		cluster = harness.BorrowCluster(t)
	}
	c, _ := startEndpoint(t, cluster)
	script := reapitest.NewScript("mkdir -p scratch/deep; echo text | tee scratch/deep/file >out; chmod 0 scratch/deep/file scratch/deep scratch; chmod 100 out", "out")
	file := c.RequireResult(c.UploadAction(&repb.Action{Platform: linuxPlatform}, script, nil)).Result.OutputFiles[0]
	require.Equal(t, "text\n", c.ReadContent(file.Digest))
	require.True(t, file.IsExecutable)
}

// The second action of each cluster has another input below the renamed directory.
func TestActionWithAPropertyRenamesAnInputDirectory(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "perl")
	clusters := []*harness.Cluster{harness.BorrowCluster(t)}
	if os.Geteuid() == 0 {
		clusters = append(clusters, harness.StartPool(t, nil, slices.Repeat([][]string{{"--label", "os=linux"}}, 3)).Client, harness.StartUnprivilegedCluster(t))
	}
	const script = `set -e; echo new >tree/new; rm tree/data/100; modified=$(stat -c %y tree/data)
(cd tree/data; ! mv ../data ../absent/data 2>/dev/null; cat 102 >/dev/null)
perl -e 'rename q(tree), q(moved) or die $!; rename q(moved/data), q(data) or die $!'
test ! -e tree; test "$modified" = "$(stat -c %y data)"; stat -c %a data; echo more >>data/101; echo >data/new; ls data | wc -l; cat moved/new moved/input; mv data/101 out`
	for _, cluster := range clusters {
		c, _ := startEndpoint(t, cluster)
		for _, text := range []string{"first\n", "second\n"} {
			tree := uploadInputs(c)
			tree.Files[0].Digest = c.UploadContent(text)
			root := &repb.Directory{Directories: []*repb.DirectoryNode{{Name: "tree", Digest: c.UploadMessage(tree)}}}
			result := c.RequireResult(c.UploadAction(&repb.Action{Platform: linuxPlatform}, reapitest.NewScript(script, "moved", "out"), root)).Result
			require.Equal(t, "755\n40\nnew\n"+text, c.ReadContent(result.StdoutDigest), c.ReadContent(result.StderrDigest))
			require.Equal(t, "1more\n", c.ReadContent(result.OutputFiles[0].Digest))
			require.Len(t, result.OutputDirectories, 1)
		}
	}
}

func TestActionWithAPropertyRenamesItsWorkingDirectory(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "perl")
	c, _ := startEndpoint(t, harness.BorrowCluster(t))
	command := reapitest.NewScript("cd data; perl -e 'rename q(../data), q(../moved) or print $!'")
	result := c.RequireResult(c.UploadAction(&repb.Action{Platform: linuxPlatform}, command, uploadInputs(c))).Result
	knownbug.ExpectFailure(t, "action-renames-input-directory", "", c.ReadContent(result.StdoutDigest))
}
