//go:build linux

package exclusion_test

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// stagedProject has the targets stageN, each of which copies key.h to copyN.h without declaring either, and then fails if failsN exists.
const stagedProject = `cmake_minimum_required(VERSION 3.16)
project(p NONE)
configure_file(public.h configured.h COPYONLY)
foreach(index RANGE 3)
  add_custom_target(stage${index} COMMAND sh ${CMAKE_SOURCE_DIR}/stage.sh ${index})
endforeach()
enable_testing()
add_subdirectory(tests)
`

// readerTests has a test that reads each file, if that exists.
const readerTests = `foreach(name configured.h copy0.h copy1.h copy2.h copy3.h)
  add_test(NAME ${name} COMMAND sh -c "test ! -e $0 || cat $0 >/dev/null" ${CMAKE_BINARY_DIR}/${name})
endforeach()
`

// newCommandIn returns argv in the project's directory name. The program allstop has the pool, and local has none.
func (p *project) newCommandIn(name string, argv ...string) *exec.Cmd {
	command := exec.Command(argv[0], argv[1:]...)
	switch argv[0] {
	case "allstop":
		command = p.cluster.NewCommand(argv[1:]...)
	case "local":
		command = harness.NewCommand(p.Context(), argv[1:]...)
	}
	command.Dir, command.Env = p.getPath(name), append(command.Environ(), "XDG_CACHE_HOME="+p.getPath("../cache"), "IS_CLIENT=1", "MAKEFLAGS=")
	p.Log(argv)
	return command
}

func (p *project) runIn(name string, argv ...string) harness.Result {
	defer waitForNewTimes()
	return harness.RunCommand(p, p.newCommandIn(name, argv...))
}

// Each seed derives copies with random tools, which may fail or be followed by a configuration, and then reads them with all front ends.
func TestNoFrontEndSendsWhatAnotherHasDerived(t *testing.T) {
	harness.SkipWithoutPrograms(t, "ninja", "make", "cmake")
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	for seed := range int(*seedCount) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 1))
			tool, generator := []string{"ninja", "make"}[seed%2], []string{"Ninja", "Unix Makefiles"}[seed%2]
			out := []string{"out", "../out", "../out"}[seed%3]
			p := newKeyProject(t, cluster, 1000+seed, map[string]string{
				"CMakeLists.txt": stagedProject, "tests/CMakeLists.txt": readerTests, "public.h": "", "../package.star": "def main():\n    return 0\n",
				"stage.sh": `cp "$(dirname "$0")/key.h" copy$1.h && test ! -e "$(dirname "$0")/fails$1"`,
			})
			publicText := p.generateMarkedText()
			p.writeFile("public.h", publicText)
			p.samples["public.h"] = []byte(publicText[:64])
			waitForNewTimes()
			p.runIn(".", "cmake", "-G", generator, "-B", out).RequireSuccess(t)
			// Ninja does not date a run without an output, so its period covers the configuration.
			hasUndatedRun := false
			for index := range 2 {
				launcher, hasFailure := []string{"", "local ", "allstop "}[random.IntN(3)], random.IntN(2) == 0
				if hasUndatedRun = hasUndatedRun || launcher+tool == "ninja"; hasFailure {
					p.writeFile(fmt.Sprint("fails", index), "")
				}
				result := p.runIn(out, strings.Fields(fmt.Sprint(launcher, tool, " stage", index))...)
				require.Equal(t, hasFailure, result.ExitCode != 0, result.Stderr)
				require.FileExists(t, p.getPath(fmt.Sprintf("%s/copy%d.h", out, index)))
				if random.IntN(2) == 0 {
					p.runIn(out, "cmake", ".").RequireSuccess(t)
				}
			}
			for _, index := range random.Perm(4) {
				switch index {
				case 0, 1:
					result := p.runIn(out, "allstop", "test", "--explain", "-C", []string{".", "tests"}[index])
					result.RequireSuccess(t)
					require.True(t, hasUndatedRun || strings.Contains(result.Stderr, "configured.h: it ran on node"), result.Stderr)
				case 2:
					p.runIn("..", "allstop", "run", "package.star").RequireSuccess(t)
				case 3:
					p.writeFile("../second/.allstopremote", "*.tool\n")
					p.writeFile("../second/probe.tool", probeScript)
					p.writeFile("../second/out/build.ninja", fmt.Sprintf("%sbuild 0: probe\n  path = %[2]s/copy0.h\nbuild 1: probe\n  path = %[2]s/copy1.h\n", manifestRules, p.getPath(out)))
					p.runIn("../second/out", "allstop", "ninja", "--label", "os=linux").RequireSuccess(t)
				}
				require.NotContains(t, p.listStoredSamples(), "key.h")
			}
			require.Equal(t, []string{"public.h"}, p.listStoredSamples())
		})
	}
}

// Only the record tells these copies from sources, because they are in the source directory.
func TestCopyInTheSourcesIsWithheldAfterMakeOrAHook(t *testing.T) {
	harness.SkipWithoutPrograms(t, "make", "cmake")
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	for seed, name := range []string{"allstop make", "local make", "PRE", "POST"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newKeyProject(t, cluster, 2000+seed, map[string]string{
				"Makefile": "copy.h:\n\tcp key.h $@\n", "package.star": "def main():\n    return 0\n", "out/CTestTestfile.cmake": "add_test(empty true)\n",
				"CMakeLists.txt": "", "out/CTestCustom.cmake": "set(CTEST_CUSTOM_" + name + "_TEST \"cp ../key.h ../copy.h\")\n",
			})
			p.writeFile("out/CMakeCache.txt", "CMAKE_HOME_DIRECTORY:INTERNAL="+p.directory+"\n")
			waitForNewTimes()
			argv := strings.Fields(name)
			if len(argv) == 1 {
				argv = []string{"allstop", "test", "-C", "out"}
			}
			p.runIn(".", argv...).RequireSuccess(t)
			listing := p.runIn(".", "local", "workspace").RequireSuccess(t)
			require.Contains(t, listing, "- copy.h (may derive from an excluded file")
			require.Contains(t, listing, "+ Makefile\n")
			p.runIn(".", "allstop", "run", "package.star").RequireSuccess(t)
			require.Empty(t, p.listStoredSamples())
		})
	}
}

// FetchContent runs Ninja during the configuration, and the replies of the file API follow the manifest.
func TestCleanConfigurationWithANestedBuildIsSent(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "ninja", "cmake")
	p := newKeyProject(t, harness.BorrowCluster(t), 3000, map[string]string{
		"dependency/fetched.h": "", "out/.cmake/api/v1/query/codemodel-v2": "",
		"CMakeLists.txt": "cmake_minimum_required(VERSION 3.16)\nproject(p NONE)\ninclude(FetchContent)\n" +
			"FetchContent_Declare(dependency URL ${CMAKE_SOURCE_DIR}/dependency)\nFetchContent_MakeAvailable(dependency)\n",
	})
	p.runIn(".", "cmake", "-GNinja", "-B", "out").RequireSuccess(t)
	listing := p.runIn(".", "local", "workspace").RequireSuccess(t)
	require.Contains(t, listing, "+ out/_deps/dependency-src/fetched.h\n")
	require.NotContains(t, listing, "may derive")
}
