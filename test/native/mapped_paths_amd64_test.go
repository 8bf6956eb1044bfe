//go:build linux

package native_test

import (
	"path/filepath"
	"testing"

	"allstop/test/harness"
)

func TestDebuggerFindsSourcesUnderMappedPaths(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc", "gdb")
	for _, setup := range []string{"echo app >.allstopremote", ":"} {
		t.Run(setup, func(t *testing.T) {
			t.Parallel()
			directory := writeFiles(t, map[string]string{
				"CMakeLists.txt": "", "main.c": "int scale(int);\nint main(void) {\n  return scale(0);\n}\n",
				"library/main.c": "int scale(int factor) {\n  int product = 2 * factor;\n  return product;\n}\n",
			})
			runScript(t, directory, setup+` && mkdir out && cat >out/build.ninja <<END
rule compile
  command = cc -g -o \$out -c \$in
rule run
  command = \$script
build main.o: compile $PWD/main.c
build library.o: compile $PWD/library/main.c
build app: run main.o library.o
  script = cc main.o library.o -o app
build done: run app
  script = ./app >done
END`)
			command := harness.BorrowCluster(t).NewCommand("debug", filepath.Join(directory, "out/build.ninja"))
			command.Env = append(command.Environ(), "ALLSTOP_MAP_PATHS=1")
			output := debugInTerminal(t, command, "break "+filepath.Join(directory, "library/main.c")+":3\nrun\nbacktrace\ncontinue\n")
			harness.RequireInOrder(t, output, "return product;", "library/main.c:3", "succeeded")
		})
	}
}

func TestFrameShowsTheSourceBesideTheBuildDirectory(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc", "gdb")
	// The name ../src/main.c also is a path below the source directory.
	directory := writeFiles(t, map[string]string{
		"src/CMakeLists.txt": "", "src/.allstopremote": "app\n", "src/main.c": "int scale(int);\nint main(void) {\n  return scale(0);\n}\n",
		"src/src/main.c": "int scale(int factor) {\n  int product = 2 * factor;\n  return product;\n}\n",
		"out/build.ninja": "rule compile\n  command = cc -g -o $out -c $in\nrule run\n  command = $script\nbuild main.o: compile ../src/main.c\nbuild library.o: compile ../src/src/main.c\n" +
			"build app: run main.o library.o\n  script = cc main.o library.o -o app\nbuild done: run app\n  script = ./app >done\n",
	})
	command := harness.BorrowCluster(t).NewCommand("debug", filepath.Join(directory, "out/build.ninja"))
	command.Env = append(command.Environ(), "ALLSTOP_MAP_PATHS=1")
	harness.RequireInOrder(t, debugInTerminal(t, command, "break "+filepath.Join(directory, "src/main.c")+":3\nrun\ncontinue\n"), "return scale(0);", "succeeded")
}
