//go:build linux

package suites_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/limits"
	"allstop/test/harness"
)

const faultyProgram = `#include <pthread.h>
#include <string.h>
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static void lock_twice(void) {
  pthread_mutex_lock(&mutex);
  pthread_mutex_lock(&mutex);
}
static int follow_null(volatile int *pointer) {
  return *pointer;
}
int main(int count, char **arguments) {
  if (strcmp(arguments[1], "hang") == 0) lock_twice();
  return follow_null(0);
}
`

// runOnPool runs allstop with a cache directory of the test's own.
func runOnPool(t *testing.T, cluster *harness.Cluster, directory, input string, arguments ...string) harness.Result {
	command := cluster.NewCommand(arguments...)
	command.Env = append(command.Environ(), "XDG_CACHE_HOME="+filepath.Join(directory, "../../cache"), "IS_CLIENT=1", "COLOR=red")
	command.Stdin = strings.NewReader(input)
	return harness.RunCommand(t, command)
}

func TestFailedTestsKeepTheirProcessesAndEnvironment(t *testing.T) {
	t.Parallel()
	cluster := harness.BorrowCluster(t)
	directory := configureCMake(t, `
add_test(NAME hangs COMMAND ../faulty hang)
add_test(NAME crashes COMMAND ../faulty crash)
add_test(NAME client_crashes COMMAND ../faulty crash)
set_tests_properties(client_crashes PROPERTIES ENVIRONMENT_MODIFICATION HOME=unset:)
add_test(NAME fixture_hangs COMMAND ../faulty hang)
set_tests_properties(hangs fixture_hangs PROPERTIES TIMEOUT 10 ENVIRONMENT COLOR=blue)
set_tests_properties(fixture_hangs PROPERTIES FIXTURES_SETUP unused DEPENDS "hangs;crashes")
`)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "../faulty.c"), []byte(faultyProgram), 0o644))
	harness.RunCommand(t, exec.Command("cc", "-g", "-o", filepath.Join(directory, "../faulty"), filepath.Join(directory, "../faulty.c"))).RequireSuccess(t)
	result := runOnPool(t, cluster, directory, "", "test", "-C", directory, "--json", "--explain")
	require.Equal(t, 1, result.ExitCode, result.Stderr)
	harness.RequireInOrder(t, result.Stderr, "hangs: it ran on node-", "fixture_hangs: it runs on this machine")
	require.Contains(t, result.Stderr, "client_crashes: it runs on this machine")
	build := harness.DecodeJSON[struct{ Build string }](t, result.Stdout).Build

	// The evidence must not depend on the program that the user has now.
	harness.RunCommand(t, exec.Command("cc", "-O2", "-s", "-o", filepath.Join(directory, "../faulty"), filepath.Join(directory, "../faulty.c"))).RequireSuccess(t)

	_, gdbErr := exec.LookPath("gdb")
	const hangFrame, crashFrame = `lock_twice.*faulty.c:6`, `follow_null.*faulty.c:9`
	for name, frame := range map[string]string{"hangs": hangFrame, "crashes": crashFrame, "fixture_hangs": hangFrame, "client_crashes": crashFrame} {
		require.Regexp(t, frame, runOnPool(t, cluster, directory, "", "inspect", build, "native", name).RequireSuccess(t), name)
		if gdbErr == nil {
			require.Regexp(t, "(?s)"+frame, runOnPool(t, cluster, directory, "backtrace\n", "gdb", build, name).RequireSuccess(t), name)
		}
	}
	for _, name := range []string{"hangs", "fixture_hangs"} {
		output := runOnPool(t, cluster, directory, "", "shell", build, name, "--", "sh", "-c", "echo $COLOR; pwd").RequireSuccess(t)
		require.Equal(t, "blue\n"+directory+"\n", output, name)
	}
}

func TestLaterFailedSuitesDoNotDisplaceAFailedTest(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, 3, "--controllers", "1"), configureCMake(t, "script(fails false)")
	var builds []string
	for range limits.RetainedTreeCount + 2 {
		// Only one node has that label.
		result := runOnPool(t, cluster, directory, "", "test", "-C", directory, "--json", "--label", "os=windows")
		builds = append(builds, harness.DecodeJSON[struct{ Build string }](t, result.Stdout).Build)
	}
	require.Equal(t, directory+"\n", runOnPool(t, cluster, directory, "", "shell", builds[0], "fails", "--", "sh", "-c", "pwd").RequireSuccess(t))
}

func TestFailedTestKeepsTheSourcesOfItsFrames(t *testing.T) {
	t.Parallel()
	cluster := harness.BorrowCluster(t)
	directory := configureCMake(t, "add_test(NAME absolute COMMAND ../absolute crash)\nadd_test(NAME relative COMMAND ../relative crash)\nadd_test(NAME mapped COMMAND ../mapped crash)\n")
	sourceDirectory := filepath.Dir(directory)
	sourcePath := filepath.Join(sourceDirectory, "faulty.c")
	require.NoError(t, os.WriteFile(sourcePath, []byte(faultyProgram), 0o644))
	harness.AgeSourcesForNinja()
	arguments := map[string]string{"absolute": `"$source"`, "relative": "../faulty.c", "mapped": "-ffile-prefix-map=" + filepath.Dir(sourceDirectory) + `=. "$source"`}
	manifest := "source = " + sourcePath + "\nrule compile\n  command = cc -g $arguments -o $out\n"
	for name := range arguments {
		manifest += fmt.Sprintf("build ../%s: compile ../faulty.c\n  arguments = %s\n", name, arguments[name])
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "build.ninja"), []byte(manifest), 0o644))
	harness.RunCommand(t, exec.Command("ninja", "-C", directory)).RequireSuccess(t)
	result := runOnPool(t, cluster, directory, "", "test", "-C", directory, "--json")
	build := harness.DecodeJSON[struct{ Build string }](t, result.Stdout).Build

	require.NoError(t, os.WriteFile(sourcePath, []byte(strings.Repeat("// edited\n", 20)), 0o644))
	_, gdbErr := exec.LookPath("gdb")
	for name := range arguments {
		output := runOnPool(t, cluster, directory, "thread "+name+"\nframe 0\n", "debug", "--attach", build).RequireSuccess(t)
		require.Regexp(t, `follow_null.*faulty.c:9\n9\s+return \*pointer;`, output, name)
		if gdbErr == nil {
			require.Contains(t, runOnPool(t, cluster, directory, "", "gdb", build, name).RequireSuccess(t), "return *pointer;", name)
		}
	}
}

func TestFailureThatANodeMayHaveCausedIsRepeatedOnTheClient(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	directory := configureCMake(t, fmt.Sprintf(`
add_test(NAME network COMMAND bash -c "exec 3<>/dev/tcp/127.0.0.1/%d && test ! -d /allstop")
script(withheld "cat ../.git/HEAD")
script(plain "echo details >log && test ! -d /allstop")
script(variable "test -n \"$IS_CLIENT\"")
`, listener.Addr().(*net.TCPAddr).Port))
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "../.git"), 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "../.git/HEAD"), nil, 0o644))
	cluster := harness.BorrowCluster(t)
	result := runOnPool(t, cluster, directory, "", "test", "-C", directory, "--json")
	require.Equal(t, map[string]string{"network": "passed", "withheld": "passed", "plain": "passed", "variable": "passed"}, harness.DecodeJSON[summary](t, result.Stdout).getStatuses(), result.Stderr)
	require.FileExists(t, filepath.Join(directory, "log"))
	harness.RequireInOrder(t, result.Stderr, "1 ran on nodes and 3 on this machine", "passed only on this machine: plain")
	result = runOnPool(t, cluster, directory, "", "test", "-C", directory, "-R", "variable", "--env", "IS_CLIENT=1", "--explain")
	result.RequireSuccess(t)
	require.Contains(t, result.Stderr, "variable: it ran on node-")
}

func TestTestOfManyFileSystemCallsMovesToAFreeCoreOfTheClient(t *testing.T) {
	harness.SkipUnlessLong(t)
	cluster := harness.BorrowCluster(t)
	directory := configureCMake(t, `
foreach(name many many_parallel)
  script(${name} "echo run >>${name}.log && for i in $(seq 110000); do test -e .; done")
endforeach()
script(few "test -e .")
set_tests_properties(many_parallel PROPERTIES PROCESSORS 100000)
`)
	result := runOnPool(t, cluster, directory, "", "test", "-C", directory, "--explain")
	result.RequireSuccess(t)
	for _, expected := range []string{"many: it runs on this machine, because it made 100000 file system calls", "many_parallel: it ran on node-", "few: it ran on node-"} {
		require.Contains(t, result.Stderr, expected)
	}
	log, err := os.ReadFile(filepath.Join(directory, "many.log"))
	require.NoError(t, err)
	require.Equal(t, "run\n", string(log), "the ended run on the node must leave no output")
	result = runOnPool(t, cluster, directory, "", "test", "-C", directory, "--explain", "-R", "^many$", "--label", "os=linux")
	require.Contains(t, result.Stderr, "many: it ran on node-")
}

func TestDebuggerLaunchesTests(t *testing.T) {
	t.Parallel()
	directory := configureCMake(t, "add_test(NAME first COMMAND true)\nadd_test(NAME second COMMAND test -e repaired)\nadd_test(NAME other COMMAND false)\n")
	script := "break absent.test\nbreak first\nrun\nbacktrace\nprint argv[0].endswith('true')\ndelete\ncontinue\nprint name, result.exit_code\ncontinue\ncontinue\n"
	result := runOnPool(t, harness.BorrowCluster(t), directory, script, "debug", directory, "first", "second")
	output := result.Stdout + result.Stderr
	require.Equal(t, 1, result.ExitCode, output)
	require.Contains(t, output, `no test of this build has the name "absent.test"`)
	require.Regexp(t, `(?s)first at ../CMakeLists.txt:10.*True`, result.Stdout)
	require.Contains(t, output, "1 passed, 1 failed and 0 skipped")
}
