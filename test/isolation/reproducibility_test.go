//go:build linux

package isolation_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// writeReadmeBuild returns the program of README.md with -g, in a workspace with sources, and the line of its link.
func writeReadmeBuild(t *testing.T) (path string, linkLine int) {
	requirePrograms(t, "cc")
	source := regexp.MustCompile("(?s)```python\n(.*?)```").FindStringSubmatch(e2e.ReadFile(harness.GetRepositoryPath("README.md")))[1]
	require.Contains(t, source, `"cc", "-c"`)
	source = strings.Replace(source, `"cc", "-c"`, `"cc", "-g", "-c"`, 1)
	path = harness.WriteProgram(t, source)
	directory := filepath.Join(filepath.Dir(path), "src")
	require.NoError(t, os.Mkdir(directory, 0o755))
	for index, name := range []string{"main", "first", "second", "third"} {
		content := fmt.Sprintf("int %s(void) { return %d; }\n", name, index)
		require.NoError(t, os.WriteFile(filepath.Join(directory, name+".c"), []byte(content), 0o644))
	}
	return path, dapclient.FindLine(source, `.outputs["app"]}`)
}

func getAppDigest(t *testing.T, build dapclient.Build) string {
	t.Helper()
	return getResult[map[string]struct{ Digest string }](t, build)["app"].Digest
}

// buildWithNodeLoss stops the README's build before its link, kills a node that has compiled, and continues.
func buildWithNodeLoss(t *testing.T, cluster *harness.Cluster, path string, linkLine int) string {
	client, ctx := harness.StartAdapter(t), harness.NewContext(t)
	require.NoError(t, client.BeginSession(ctx, "launch", dapclient.Object{"program": path, "config": cluster.ConfigPath}, func() error {
		return client.SetBreakpoints(ctx, path, dap.SourceBreakpoint{Line: linkLine})
	}))
	_, err := client.WaitForStop(ctx)
	require.NoError(t, err)
	snapshot, err := client.GetSnapshot(ctx)
	require.NoError(t, err)
	// Two nodes have the label linux. The objects of one that does not run main exist nowhere else.
	faultTarget := cluster.GetMember("node-0")
	if snapshot.Threads[0].Node == faultTarget.Name {
		faultTarget = cluster.GetMember("node-1")
	}
	search := exec.Command("grep", "-rlq", "debug_info", filepath.Join(faultTarget.DataDirectory, "artifacts"))
	require.Zero(t, harness.RunCommand(t, search).ExitCode, "%s holds no object file", faultTarget.Name)
	cluster.KillMember(faultTarget.Name)
	require.NoError(t, client.ContinueBuild(ctx, snapshot.Threads[0].ID))
	build, err := client.WaitForEnd(ctx)
	require.NoError(t, err)
	return getAppDigest(t, build)
}

func TestReadmeBuildWithDebugInformationHasOneDigest(t *testing.T) {
	t.Parallel()
	path, linkLine := writeReadmeBuild(t)
	cluster := harness.StartCluster(t, 4, "--controllers", "1")
	expected := buildWithNodeLoss(t, cluster, path, linkLine)
	cluster.StartMembers()
	for range 10 {
		build := harness.DecodeJSON[dapclient.Build](t, cluster.RunAllstop("run", path, "--json").RequireSuccess(t))
		require.Equal(t, expected, getAppDigest(t, build))
	}
}

func TestLocalClusterWithoutNamespacesSurvivesNodeLoss(t *testing.T) {
	t.Parallel()
	path, linkLine := writeReadmeBuild(t)
	cluster := harness.StartWrappedCluster(t, os.Geteuid(), getNamespaceDenial()...)
	require.Contains(t, evaluateExpression[string](t, cluster, `run_shell("pwd")`), "/tmp/allstop-commands-")
	require.Len(t, buildWithNodeLoss(t, cluster, path, linkLine), 64)
}

func TestLocalClustersWithoutNamespacesDoNotCompeteForADirectory(t *testing.T) {
	t.Parallel()
	getDirectory := func() string {
		return evaluateExpression[string](t, harness.StartWrappedCluster(t, os.Geteuid(), getNamespaceDenial()...), `run_shell("pwd")`)
	}
	firstDirectory := getDirectory()
	require.NotEqual(t, firstDirectory, getDirectory())
}

// stateProgram returns what a command sees of its process and its files, and the digest of an archive of them.
const stateProgram = shellFunction + `
SCRIPT = """
pwd; echo $HOME $TMPDIR $$; umask; uname -n; ulimit -Ss; ulimit -Sf; cat /proc/self/personality
ionice | grep -cv idle
grep -E '^Sig(Blk|Ign)' /proc/self/status
stat -c '%n %a %Y' . a a/input out
touch new; mkdir directory; stat -c '%n %a' new directory
tar cf out/archive a
ulimit -Sc >> out/archive  # It depends on the kernel.core_pattern of the host.
"""

def describe():
    result = run_command(["sh", "-ec", SCRIPT], inputs = {"a/input": write_artifact("input")}, outputs = ["out/archive"])
    return [result.stdout, result.outputs["out/archive"].digest]

def main():
    return [join_thread(spawn_thread(describe, labels = {"os": name})) for name in ["linux", "linux", "windows"]]
`

func TestCommandInheritsNothingFromItsAgent(t *testing.T) {
	t.Parallel()
	const expectedState = `/allstop/work
/allstop/home /tmp 100
0022
localhost
8192
unlimited
00000000
1
SigBlk:	0000000000000000
SigIgn:	0000000000000000
. 755 946684800
a 755 946684800
a/input 644 946684800
out 755 946684800
new 644
directory 755
`
	plain := getResult[[][2]string](t, harness.StartCluster(t, 3, "--controllers", "1").RunProgram(stateProgram))
	const script = `umask 077; ulimit -Ss 4096; ulimit -Sf 4000000; exec ionice -c 3 setarch -R env --ignore-signal --block-signal=USR1 "$@"`
	unusual := getResult[[][2]string](t, harness.StartWrappedCluster(t, os.Geteuid(), "sh", "-c", script, "sh").RunProgram(stateProgram))
	for _, actual := range append(unusual, plain...) {
		require.Equal(t, [2]string{expectedState, plain[0][1]}, actual)
	}
}

func TestOrdinaryToolsWork(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "make", "python3", "script")
	runForAccounts(t, func(t *testing.T, cluster *harness.Cluster) {
		require.Equal(t, "terminal\r\n", evaluateExpression[string](t, cluster, `run_shell("script -qec 'echo terminal' /dev/null")`))
		require.Zero(t, evaluateExpression[int](t, cluster, `run_command(["python3", "-c", "import multiprocessing as m; m.Manager(); m.Lock()"]).exit_code`))
		require.Equal(t, []int{0}, getResult[[]int](t, cluster.RunProgram(`
def main():
    inputs = {"Makefile": write_artifact("table.c: table.in\n\tfalse\n"), "table.c": write_artifact("c"), "table.in": write_artifact("x" * 1000000)}
    return list(set([run_command(["make", "-q", "table.c"], inputs = inputs, check = False).exit_code for _ in range(40)]))
`)))
	})
}

func TestStopChangesNoResult(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "script")
	cluster, directory := harness.StartCluster(t, 3, "--controllers", "1", "--freezer", "signal"), t.TempDir()
	build := cluster.SubmitProgram(shellFunction+`
def main():
    script = 'echo > $DIRECTORY/started; until [ -e $DIRECTORY/released ]; do :; done; nice'
    return run_shell('nice -n 19 script -qec "$SCRIPT" /dev/null', env = {"SCRIPT": script, "DIRECTORY": get_param("directory")}, timeout_ms = 60000)
`, "directory="+directory)
	e2e.WaitForFile(t, filepath.Join(directory, "started"))
	for range 3 {
		cluster.RunAllstop("pause", build).RequireSuccess(t)
		cluster.RunAllstop("resume", build).RequireSuccess(t)
	}
	e2e.CreateFile(t, filepath.Join(directory, "released"))
	e2e.RequireResult(t, `"19\r\n"`, cluster.WaitForBuild(build))
}
