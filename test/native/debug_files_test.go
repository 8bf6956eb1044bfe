//go:build linux

package native_test

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

const inlinedCrashProgram = `static inline __attribute__((always_inline)) void store_value(volatile int *address) {
  *address = 1;
}
void update_counter(int *address) {
  store_value(address);
}
int main(void) {
  update_counter(0);
}
`

func runScript(t *testing.T, directory, script string) {
	command := exec.Command("sh", "-ec", script)
	command.Dir = directory
	harness.RunCommand(t, command).RequireSuccess(t)
}

func TestStackOnNodeUsesSeparateDebugInformation(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc", "objcopy")
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	const splitDWARF = "cc -gdwarf-5 -gsplit-dwarf -c crash.c; cc crash.o -o crash"
	const withLines, withoutLines = `store_value at \S*crash.c:2\n +update_counter at \S*crash.c:5\n +main at \S*crash.c:8\n`, `update_counter in crash\n +main in crash\n`
	for script, expected := range map[string]string{
		splitDWARF: withLines,
		"cc -gdwarf-4 -gsplit-dwarf -c crash.c; cc crash.o -o crash":                                                            withLines,
		"cc -g crash.c -o crash; objcopy --only-keep-debug crash crash.debug; objcopy -S --add-gnu-debuglink=crash.debug crash": withLines,
		splitDWARF + "; rm crash.dwo": withoutLines,
		splitDWARF + "; sed s/store_value/other_name/ crash.c >other.c; cc -gdwarf-5 -gsplit-dwarf -c other.c -o crash.o": withoutLines,
	} {
		directory := writeFiles(t, map[string]string{"crash.c": inlinedCrashProgram, "build.ninja": "rule run\n  command = ./crash\nbuild crash_test: run crash\n"})
		runScript(t, directory, script)
		build := harness.DecodeJSON[dapclient.Build](t, cluster.RunAllstop("ninja", "-C", directory, "--json", "--remote", "crash").Stdout).Build
		require.Regexp(t, expected, cluster.RunAllstop("inspect", build, "native", "crash_test").RequireSuccess(t), script)
		if _, err := exec.LookPath("gdb"); err == nil && expected == withLines {
			require.Contains(t, cluster.RunAllstop("gdb", build, "crash_test", "--", "-batch", "-ex", "bt").RequireSuccess(t), "store_value (address=0x0)", script)
		}
	}
}

func TestSavedFailureKeepsItsLibraries(t *testing.T) {
	harness.SkipWithoutPrograms(t, "cc", "gdb")
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	for _, searchPath := range []string{"$PWD/build/..", "."} {
		directory := writeFiles(t, map[string]string{
			"library.c": "#include <unistd.h>\nint parse_header(void) { return pause(); }\n",
			"other.c":   "int unrelated(int value) { return value * 7 + value / 3; }\nint parse_header(void) { return 0; }\n",
			"main.c":    "int parse_header(void);\nint main(void) { return parse_header(); }\n",
			"run.sh":    "cd ..; LD_LIBRARY_PATH=" + searchPath + " exec ./parser\n",
			// A test that removes HOME runs on the client.
			"build/CTestTestfile.cmake": "add_test(parser /bin/sh ../run.sh)\nset_tests_properties(parser PROPERTIES TIMEOUT 2 ENVIRONMENT_MODIFICATION HOME=unset:)\n",
		})
		runScript(t, directory, "cc -g -shared -fPIC library.c -o libparser.so.1; ln -s libparser.so.1 libparser.so; cc -g main.c -L. -lparser -o parser")
		build := harness.DecodeJSON[dapclient.Build](t, cluster.RunAllstop("test", "-C", filepath.Join(directory, "build"), "--workspace", directory, "--json").Stdout).Build
		for _, change := range []string{":", "cc -g -shared -fPIC other.c -o other.so; cp other.so libparser.so.1; cp /bin/sh parser"} {
			runScript(t, directory, change)
			output := cluster.RunAllstop("gdb", build, "parser", "--", "-batch", "-ex", "bt").RequireSuccess(t)
			require.Regexp(t, `in parse_header \(\) at library.c:2\n.* in main \(\) at main.c:2`, output, searchPath+" "+change)
		}
	}
}
