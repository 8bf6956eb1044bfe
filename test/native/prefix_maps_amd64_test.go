//go:build linux

package native_test

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestBreakpointStopsInExactlyItsFileUnderAPrefixMap(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cmake", "ninja", "make", "gcc", "clang")
	for _, test := range []struct{ compiler, flags, generator string }{
		{"gcc", "-ffile-prefix-map=ROOT=.", "Ninja"},
		{"gcc", "-ffile-prefix-map=ROOT/=", "Ninja"},
		{"gcc", "-gdwarf-4 -ffile-prefix-map=ROOT=project", "Ninja"},
		{"clang", "-ffile-prefix-map=ROOT=.", "Ninja"},
		{"clang", "-ffile-prefix-map=ROOT/=", "Unix Makefiles"},
		{"gcc", "-ffile-prefix-map=ROOT=/usr/src/example", "Unix Makefiles"},
	} {
		t.Run(strings.Join([]string{test.compiler, test.flags, test.generator}, " "), func(t *testing.T) {
			t.Parallel()
			const source = "int NAME(int value) {\n  return value;\n}\n"
			directory := writeFiles(t, map[string]string{
				"util.c": strings.Replace(source, "NAME", "outer", 1), "library/util.c": strings.Replace(source, "NAME", "inner", 1),
				"main.c":                 "int outer(int), inner(int);\nint main(void) { return outer(1) + inner(2) != 3; }\n",
				"library/CMakeLists.txt": "add_library(inner util.c)\n",
				"CMakeLists.txt": "cmake_minimum_required(VERSION 3.16)\nproject(example C)\nenable_testing()\n" +
					"add_compile_options(-g " + strings.Replace(test.flags, "ROOT", "${CMAKE_SOURCE_DIR}", 1) + ")\nadd_subdirectory(library)\n" +
					"add_executable(program main.c util.c)\ntarget_link_libraries(program inner)\nadd_test(NAME program COMMAND program)\n",
			})
			runScript(t, directory, "cmake -B build -G '"+test.generator+"' -DCMAKE_C_COMPILER="+test.compiler+" && cmake --build build")
			script := "logpoint " + filepath.Join(directory, "util.c") + ":2 outer {value}\nlogpoint " + filepath.Join(directory, "library/util.c") + ":2 inner {value}\nrun\n"
			output := debugInTerminal(t, harness.BorrowCluster(t).NewCommand("debug", filepath.Join(directory, "build")), script)
			require.Equal(t, []string{"outer 1", "inner 2"}, regexp.MustCompile(`(outer|inner) \d`).FindAllString(output, -1), output)
		})
	}
}
