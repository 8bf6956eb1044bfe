//go:build linux

package isolation_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// writeTreeProgram returns the path of a program whose variable TREE holds files below /project.
func writeTreeProgram(t *testing.T, files map[string]string, source string) string {
	path := harness.WriteProgram(t, `TREE = get_source("tree")`+source)
	manifest := &pb.TreeManifest{FormatVersion: 1, Roots: []string{"/project"}}
	for name, content := range files {
		digest := sha256.Sum256([]byte(content))
		require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(path), fmt.Sprintf("%x", digest)), []byte(content), 0o644))
		ref := &pb.ArtifactRef{Digest: digest[:], Size: int64(len(content))}
		manifest.Entries = append(manifest.Entries, &pb.TreeEntry{Path: "/project/" + name, Kind: &pb.TreeEntry_File{File: ref}})
	}
	encoded, err := manifest.MarshalVT()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(path), "tree"), encoded, 0o644))
	return path
}

func runBuild(t *testing.T, cluster *harness.Cluster, arguments ...string) dapclient.Build {
	return harness.DecodeJSON[dapclient.Build](t, cluster.RunAllstop(append([]string{"run", "--json"}, arguments...)...).RequireSuccess(t))
}

type cachedRun struct {
	Output, Reason string
	Cached         bool
}

func TestCompilationInATreeIsCachedUntilItsInputsChange(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "cc")
	const source = `
def compile():
    return run_in_tree(["cc", "-I../first", "-I../second", "/project/main.c", "-o", "app"], TREE, "/project/out", changes = {"/project/out/app": None}, cache = True)
def main():
    result = join_thread(spawn_thread(compile))
    output = run_in_tree(["out/app"], write_tree(TREE, result.changes), "/project", cache = False).stdout
    return {"output": output, "cached": result.cached, "reason": result.reason}
`
	runForAccounts(t, func(t *testing.T, cluster *harness.Cluster) {
		files := map[string]string{"main.c": "#include <stdio.h>\n#include <n.h>\nint main() { printf(\"%s %d\", __FILE__, N); }", "first/other.h": ""}
		for _, step := range []struct {
			name, content string
			expected      cachedRun
		}{
			{"second/n.h", "#define N 1", cachedRun{"/project/main.c 1", "the cache has no run of this command with the same directory, environment, declared files, user and processor", false}},
			{"first/other.h", "unused", cachedRun{"/project/main.c 1", "", true}},
			{"second/n.h", "#define N 2", cachedRun{"/project/main.c 2", `"/project/second/n.h" changed`, false}},
			{"second/n.h", "#define N 1", cachedRun{"/project/main.c 1", "", true}},
			{"first/n.h", "#define N 3", cachedRun{"/project/main.c 3", `"/project/first/n.h" was added`, false}},
		} {
			files[step.name] = step.content
			require.Equal(t, step.expected, getResult[cachedRun](t, runBuild(t, cluster, writeTreeProgram(t, files, source))))
		}
	})
}

// randomProgram has another output whenever its command runs.
const randomProgram = `
def produce():
    argv = ["sh", "-c", "mkdir d; od -N8 /dev/urandom | tee d/out"]
    result = run_command(argv, inputs = {"in": write_artifact(get_param("input", ""))}, outputs = ["d"], cache = True)
    if run_command(["cat", "d/out"], inputs = result.outputs).stdout != result.stdout:
        fail("the output differs from stdout")
    return {"output": result.stdout, "cached": result.cached, "reason": result.reason}
def main():
    return join_thread(spawn_thread(produce, labels = {"os": get_param("os")}))
`

func TestCachedResultsAreRightOrMissingAfterFailures(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 4, "--controllers", "1")
	runOn := func(system string, params ...string) cachedRun {
		return getResult[cachedRun](t, cluster.RunProgram(randomProgram, append(params, "os="+system)...))
	}
	first := runOn("windows")
	require.Equal(t, cachedRun{first.Output, "", true}, runOn("linux"), "on another node")
	require.False(t, runOn("linux", "input=other").Cached)

	holderDirectory := cluster.GetMember("node-2").DataDirectory
	restartWithoutArtifacts := func() {
		cluster.StopMembers()
		require.NoError(t, os.RemoveAll(filepath.Join(holderDirectory, "artifacts")))
		cluster.StartMembers()
	}
	restartWithoutArtifacts()
	require.Equal(t, cachedRun{first.Output, "", true}, runOn("linux"), "after a restart")

	outputs, _ := filepath.Glob(filepath.Join(holderDirectory, "cache", "v6", "output-*"))
	require.Len(t, outputs, 1)
	require.NoError(t, os.WriteFile(outputs[0], []byte("damaged"), 0o600))
	restartWithoutArtifacts()
	second := runOn("windows")
	require.Contains(t, second.Reason, "its cached outputs on node-2 are unavailable")
	require.Equal(t, cachedRun{second.Output, "", true}, runOn("linux"), "after damage")

	cluster.KillMember("node-2")
	third := runOn("linux")
	require.False(t, third.Cached)
	require.NotEqual(t, second.Output, third.Output)
}

func TestBreakpointMakesACachedCommandRun(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	session := e2e.LaunchProgram(t, cluster, `
def main():
    run_command(["true"], cache = True)
    forced = run_command(["true"], cache = True)  # break
    return [forced.reason, run_command(["true"], cache = True).cached]
`, nil)
	session.ResumeBuild(session.RequireStop().ThreadId)
	e2e.RequireResult(t, `["its thread stopped at a breakpoint", true]`, session.RequireEnd())
}

func TestLostUndeclaredInputsAreRegeneratedOnOneSlot(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, 3, "--controllers", "1", "--slots", "1"), createSharedDirectory(t)
	path := writeTreeProgram(t, map[string]string{"0": "x"}, `
def extend(tree, script):
    return write_tree(tree, run_in_tree(["sh", "-c", script], tree, "/project", cache = False).changes)
def produce():
    tree = TREE
    for index in range(5):
        tree = extend(tree, "(cat %d; printf y) > %d" % (index, index + 1))
    return tree, run_command(["sh", "-c", "mkdir d; printf z > d/f; ln -s d/f link"], outputs = ["d", "link"]).outputs
def consume(tree, inputs):
    return run_in_tree(["cat", "1", "2", "3", "4", "5"], tree, "/project").stdout + run_command(["cat", "link"], inputs = inputs).stdout
def main():
    produced = join_thread(spawn_thread(produce, labels = {"os": "windows"}))
    print("produced")
    run_command(["sh", "-c", "until [ -e %s/removed ]; do sleep 0.05; done" % get_param("directory")])
    return join_thread(spawn_thread(consume, produced[0], produced[1], labels = {"os": "windows"}))
`)
	build := runBuild(t, cluster, path, "--detach", "--param", "directory="+directory).Build
	cluster.WaitForLog(build, "produced")
	objects, _ := filepath.Glob(filepath.Join(cluster.GetMember("node-2").DataDirectory, "artifacts", "objects", "*"))
	require.Greater(t, len(objects), 10)
	for _, object := range objects {
		require.NoError(t, os.Remove(object))
	}
	e2e.CreateFile(t, filepath.Join(directory, "removed"))
	e2e.RequireResult(t, `"xyxyyxyyyxyyyyxyyyyyz"`, cluster.WaitForBuild(build))
}

func TestHostWithoutNamespacesRefusesTreesAndCachesNothing(t *testing.T) {
	t.Parallel()
	cluster := harness.StartWrappedCluster(t, os.Geteuid(), getNamespaceDenial()...)
	require.Contains(t, evaluateExpression[string](t, cluster, `run_command(["true"], cache = True).reason`), "cannot isolate commands")
	path := writeTreeProgram(t, nil, "\ndef main(): run_in_tree(['true'], TREE, '/project')")
	e2e.RequireFailure(t, cluster.WaitForBuild(runBuild(t, cluster, path, "--detach").Build), "cannot create namespaces")
}
