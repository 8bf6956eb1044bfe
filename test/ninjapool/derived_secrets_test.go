//go:build linux

package ninjapool_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/test/harness"
)

func TestArgumentsThatQuoteAnExcludedFileStayOnTheClient(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	p := newProject(t, cluster, "build upload: run\n  script = sh ../upload.sh public\n", map[string]string{
		".allstopignore": "token\n", "token": "EXCLUDED_MARKER_token", "upload.sh": `sh ../wait.sh "$1" "$(cat ../token)"; true`,
		"wait.sh": "touch started; until [ -e released ]; do sleep 0.1; done",
	})
	command := p.newNinjaCommand()
	require.NoError(t, command.Start())
	defer func() {
		_ = command.Process.Kill() // The client may have exited.
		_ = command.Wait()
	}()
	harness.WaitUntil(t, "the script has started", func() bool { return unix.Access(p.getPath("out/started"), unix.F_OK) == nil })
	cluster.RunAllstop("pause", "b-1").RequireSuccess(t)
	processes := cluster.RunAllstop("inspect", "b-1", "processes", "--json").RequireSuccess(t)
	cluster.RunAllstop("resume", "b-1").RequireSuccess(t)
	p.writeFile("out/released", "")
	require.NoError(t, command.Wait())
	require.NotContains(t, processes, "EXCLUDED_MARKER")
	require.Regexp(t, `public\W+\(withheld\)`, processes)
}

const headerCopyRules = `rule preprocess
  command = gcc -E $in -o $out
rule cc
  command = gcc $flags -c $in -o $out
`

func TestPreprocessedCopyOfAnExcludedFileStaysOnTheClient(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "gcc")
	cluster, manifest := harness.StartCluster(t, 3, "--controllers", "1"), headerCopyRules
	for _, name := range []string{"source", "header", "public"} {
		manifest += strings.ReplaceAll("build @.i: preprocess ../@.c\nbuild @.o: cc @.i\n", "@", name)
	}
	p := newProject(t, cluster, manifest, map[string]string{
		".allstopignore": "/source.c\n/licensed é/\n", "source.c": "int EXCLUDED_MARKER_source;\n", "public.c": "#include <stdio.h>\n",
		"header.c": "#include \"licensed é/key.h\"\n", "licensed é/key.h": "int EXCLUDED_MARKER_header;\n",
	})
	p.requireRuns(map[string]string{"source.i": "client", "public.i": "node"}, "--label", "os=linux", "source.i", "public.i")
	p.requireRuns(map[string]string{"source.o": "client", "header.i": "client", "header.o": "client", "public.o": "node"}, "--label", "os=linux")
	require.Empty(t, listStoredMarkers(t, cluster))
}

func TestPrecompiledCopyOfAnExcludedHeaderStaysOnTheClient(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "gcc")
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	p := newProject(t, cluster, headerCopyRules+"build all.h.gch: cc all.h\nbuild a.o: cc ../a.c | all.h.gch\n  flags = -include all.h\n", map[string]string{
		".allstopignore": "/key.h\n", "key.h": "#define KEY EXCLUDED_MARKER_header\n", "out/all.h": "#include \"../key.h\"\n", "a.c": "",
	})
	p.runNinja("--label", "os=linux").RequireSuccess(t)
	require.Empty(t, listStoredMarkers(t, cluster))
}

func TestCopyOfAnExcludedFileWithoutLineMarkersStaysOnTheClient(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "gcc")
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	p := newProject(t, cluster, headerCopyRules+"build a.i: cc ../a.c\n  flags = -E -P\nbuild a.o: cc a.i\n", map[string]string{
		".allstopignore": "/a.c\n", "a.c": "int EXCLUDED_MARKER_source;\n",
	})
	p.runNinja("--label", "os=linux").RequireSuccess(t)
	require.Empty(t, listStoredMarkers(t, cluster))
}

func TestCopyByAProcessThatACommandHasLeftStaysOnTheClient(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	p := newProject(t, cluster, `build started: run
  script = sh ../start.sh
build copied: run || started
  script = sh ../request.sh
build result: run || copied
  script = ../read.tool
`, map[string]string{
		".allstopignore": "/key\n", "key": "secret", "read.tool": "cat copy >result", "request.sh": "touch requested; until [ -e copied ]; do sleep 0.02; done",
		"start.sh": `touch started; timeout 300 sh -c 'until [ -e requested ]; do sleep 0.02; done; echo $0 >copy; touch copied' "$(cat ../key)" >/dev/null 2>&1 &`,
	})
	p.requireRuns(map[string]string{"started": "client", "copied": "client", "result": "client"}, "--label", "os=linux")
}

func TestCopyThatATestHasMadeStaysOnTheClient(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "ctest")
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	for _, usesPool := range []bool{true, false} {
		p := newProject(t, cluster, "build result: run ../read.tool\n  script = ../read.tool\n", map[string]string{
			".allstopignore": "/key\n", "key": "secret", "CMakeLists.txt": "", "read.tool": "cat copy >result",
			"out/CMakeCache.txt": "CMAKE_HOME_DIRECTORY:INTERNAL=..\n", "out/CTestTestfile.cmake": `add_test(unit sh -c "base64 ../key >copy")`,
		})
		command := harness.NewCommand(t.Context(), "test", "-C", p.getPath("out"))
		if usesPool {
			command = p.newCommand("test", "-C", p.getPath("out"))
		}
		harness.RunCommand(t, command).RequireSuccess(t)
		require.Contains(t, p.requireRuns(map[string]string{"result": "client"}, "--label", "os=linux"), "may have read an excluded file")
	}
}
