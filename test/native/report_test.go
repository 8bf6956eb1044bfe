//go:build linux

package native_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

// submitFiles submits build.star among files, and returns the build's id.
func submitFiles(t *testing.T, cluster *harness.Cluster, files map[string]string) string {
	directory := writeFiles(t, files)
	return harness.DecodeJSON[dapclient.Build](t, cluster.RunAllstop("run", filepath.Join(directory, "build.star"), "--detach").RequireSuccess(t)).Build
}

// writeFiles returns a new directory that has files.
func writeFiles(t *testing.T, files map[string]string) string {
	directory := t.TempDir()
	for name, content := range files {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o644))
	}
	return directory
}

func TestHTMLReportShowsEachNativeStack(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc")
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	build := submitFiles(t, cluster, map[string]string{
		"test.c": "#include <unistd.h>\nvoid wait_first(void) { pause(); }\nvoid wait_second(void) { pause(); }\n" +
			"int main(int count, char **arguments) { count == 1 ? wait_first() : wait_second(); }\n",
		"build.star": `
def run_test(program, arguments):
    run_command(["./test"] + arguments, inputs = {"test": program})
def main():
    program = run_command(["cc", "-g", "test.c", "-o", "test"], inputs = {"test.c": get_source("test.c")}, outputs = ["test"]).outputs["test"]
    for arguments in [[], ["second"], ["second"]]:
        spawn_thread(run_test, program, arguments)
    receive_message()
`})
	pauseAtReport(t, cluster, build, "native", "wait_first at test.c:2", "2 native threads of test", "wait_second at test.c:3")
	path := filepath.Join(t.TempDir(), "report.html")
	cluster.RunAllstop("inspect", build, "--html", path).RequireSuccess(t)
	page := harness.ReadFile(t, path)
	for _, text := range []string{"wait_first at test.c:2", "wait_second at test.c:3", "2 threads have this stack"} {
		require.Contains(t, page, text)
	}
	require.NotContains(t, page, "3 threads have this stack")
}
