//go:build linux

package isolation_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

const directoryProducer = `
def produce():
    script = "mkdir -p lib/empty; echo 'echo run' > 'lib/thé 1'; chmod +x lib/t*; ln -s 'thé 1' lib/inner; ln -s lib/inner outer; ln -s /tmp away"
    return run_command(["sh", "-ec", script], cwd = "a/b", outputs = ["a/b/lib", "a/b/outer", "a/b/away"]).outputs
`

func TestLinksIntoWorkingDirectoryResolveOnClient(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, 3, "--controllers", "1"), t.TempDir()
	path := harness.WriteProgram(t, `
def main():
    script = "echo code > libdemo.so.1; mkdir -p d/e; ln -s $PWD/libdemo.so.1 libdemo.so; ln -s $PWD/d/../libdemo.so d/e/inner"
    return run_command(["sh", "-ec", script], outputs = ["libdemo.so.1", "libdemo.so", "d"]).outputs
`)
	getResult[map[string]any](t, runBuild(t, cluster, path, "--output-directory", directory))
	for _, link := range []string{"libdemo.so", "d/e/inner"} {
		require.Equal(t, "code\n", e2e.ReadFile(filepath.Join(directory, link)))
	}
}

func TestDirectoriesAndLinksAreOutputsAndInputs(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, 3, "--controllers", "1"), t.TempDir()
	path := harness.WriteProgram(t, directoryProducer+`
def main():
    lib, outer, _ = produce().values()
    listing = run_command(["sh", "-c", "pwd; ../outer; ls -F"], inputs = {"lib": lib, "outer": outer}, cwd = "lib").stdout
    return {"lib": lib, "outer": outer, "facts": [lib.kind, outer.kind, str(lib == produce()["a/b/lib"]), listing]}
`)
	// The second run merges its directory into the first one's.
	for range 2 {
		result := getResult[struct{ Facts []string }](t, runBuild(t, cluster, path, "--output-directory", directory))
		require.Equal(t, []string{"directory", "link", "True", "/allstop/work/lib\nrun\nempty/\ninner@\nthé 1*\n"}, result.Facts)
		require.Equal(t, "echo run\n", e2e.ReadFile(filepath.Join(directory, "outer")))
		require.DirExists(t, filepath.Join(directory, "lib", "empty"))
		target, err := os.Readlink(filepath.Join(directory, "outer"))
		require.NoError(t, err)
		require.Equal(t, "lib/inner", target)
	}
	for expression, expectedText := range map[string]string{
		`read_artifact(produce()["a/b/lib"])`:                                  "the artifact is a directory",
		`run_command(["true"], cwd = "../x")`:                                  "cwd",
		`run_command(["true"], inputs = produce(), cwd = "a/b/away/x")`:        "escapes",
		`run_command(["true"], inputs = {"f": write_artifact("")}, cwd = "f")`: `cwd "f"`,
		`run_command(["sh", "-c", "mkdir d; mkfifo d/pipe"], outputs = ["d"])`: "d/pipe",
	} {
		e2e.RequireFailure(t, cluster.RunProgram(directoryProducer+"def main(): "+expression), expectedText)
	}
}
