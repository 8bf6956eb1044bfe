//go:build linux

package ninjapool_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// newMappedProject returns a project in a directory called name, whose manifest has absolute paths as under CMake. Its edge run executes the program.
func newMappedProject(t *testing.T, cluster *harness.Cluster, compiler, name string) *project {
	p := &project{t, cluster.WithTest(t), filepath.Join(harness.CreateSearchableDirectory(t), name)}
	p.writeFile("CMakeLists.txt", "")
	p.writeFile("size.h", "static const char *header = __FILE__;\n")
	p.writeFile("src/main.c", "#include \"size.h\"\nint printf(const char *, ...);\nint main(void) {\n  printf(\"%s %s\\n\", __FILE__, header);\n}\n")
	p.writeFile("out/build.ninja", strings.NewReplacer("COMPILER", compiler, "SOURCE", strings.ReplaceAll(p.directory, " ", "$ ")).Replace(`
rule compile
  command = COMPILER -g -I'SOURCE' -o $out -c $in
rule link
  command = COMPILER $in -o $out
rule run
  command = ./app >$out
build main.o: compile SOURCE/src/main.c
build app: link main.o
build printed: run app
`))
	return p
}

func TestMappedPathsShareCompilationsAndKeepSources(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3)
	for _, compiler := range []string{"gcc", "clang"} {
		t.Run(compiler, func(t *testing.T) {
			t.Parallel()
			harness.SkipWithoutPrograms(t, compiler, "gdb", "ninja")
			first, second := newMappedProject(t, cluster, compiler, "ci"), newMappedProject(t, cluster, compiler, "longer-name")
			const advice = "--map-paths would let other checkouts reuse 1 compilation"
			require.Contains(t, first.requireRuns(map[string]string{"main.o": "node"}, "main.o"), advice)
			require.NotContains(t, first.requireRuns(map[string]string{"main.o": "node"}, "main.o", "--map-paths", "--label", "os=linux"), advice)
			second.requireRuns(map[string]string{"main.o": "cache"}, "main.o", "--map-paths")
			require.Contains(t, second.runNinja("main.o", "--map-paths").RequireSuccess(t), "no work to do")

			// The hit has the bytes of a local compilation.
			cached := second.readFile("out/main.o")
			require.NoError(t, os.Remove(second.getPath("out/main.o")))
			harness.RunAllstop(t, "ninja", "-C", second.getPath("out"), "--map-paths").RequireSuccess(t)
			require.Equal(t, cached, second.readFile("out/main.o"))
			require.Equal(t, "../src/main.c ../size.h\n", second.readFile("out/printed"))

			gdb := exec.Command("gdb", "-nx", "-batch", "-ex", "list main", "app")
			gdb.Dir = second.getPath("out")
			require.Contains(t, harness.RunCommand(t, gdb).RequireSuccess(t), "__FILE__, header")

			// Neither tool takes the mapped objects for those of the manifest.
			require.Contains(t, harness.RunCommand(t, exec.Command("ninja", "-n", "-C", second.getPath("out"))).RequireSuccess(t), "-c ")
			second.runNinja().RequireSuccess(t)
			require.Equal(t, second.getPath("src/main.c")+" "+second.getPath("size.h")+"\n", second.readFile("out/printed"))
		})
	}
}

func TestMappedPathsNeedNoPlainDirectoryName(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "gcc")
	cluster := harness.BorrowCluster(t)
	p := newMappedProject(t, cluster, "gcc", "my projèct")
	p.runNinja("--map-paths").RequireSuccess(t)
	require.Equal(t, "../src/main.c ../size.h\n", p.readFile("out/printed"))

	result := newMappedProject(t, cluster, "gcc", "a=b").runNinja("--map-paths")
	require.Equal(t, 2, result.ExitCode)
	require.Contains(t, result.Stderr, "equals sign")
}
