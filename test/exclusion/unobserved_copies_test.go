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

const probeScript = "#!/bin/sh\ncat \"$1\" >/dev/null && echo \"${IS_CLIENT:-node}\" >\"$2\"\n"

// newKeyProject has the excluded file key.h, the program probe.tool, files, and no build directory.
func newKeyProject(t *testing.T, cluster *harness.Cluster, seed int, files map[string]string) *project {
	p := &project{T: t, cluster: cluster.WithTest(t), random: rand.New(rand.NewPCG(uint64(seed), 0)), directory: harness.CreateSearchableDirectory(t) + "/project"}
	files[".allstopignore"], files[".allstopremote"], files["probe.tool"], files["key.h"] = "/key.h\n", "*.tool\n", probeScript, p.generateMarkedText()
	p.samples = map[string][]byte{"key.h": []byte(files["key.h"][:64])}
	for name, content := range files {
		p.writeFile(name, content)
	}
	waitForNewTimes()
	return p
}

// requirePlacement builds the edges "copy" and "control", which read a file with probe.tool.
func (p *project) requirePlacement(expectedForCopy string) {
	harness.RunCommand(p, p.newPoolCommand("copy", "control")).RequireSuccess(p)
	require.Equal(p, expectedForCopy, harness.ReadFile(p, p.getPath("out/copy")))
	require.Equal(p, "node\n", harness.ReadFile(p, p.getPath("out/control")))
	require.Empty(p, p.listStoredSamples())
}

// Each case copies an excluded file to copy.h in two steps. The first is the control, and each other one differs from it in one respect.
func TestUndeclaredCopyOfAnExcludedFileStaysOnTheClient(t *testing.T) {
	harness.SkipWithoutPrograms(t, "ninja")
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	for seed, test := range []struct{ name, tool, buildDirectory, temporaryPath string }{
		{"observed", "allstop", "out", "temporary"},
		{"ninja", "ninja", "out", "temporary"},
		{"other build directory", "allstop", "other", "temporary"},
		{"path outside the project", "allstop", "out", "../../temporary"},
		{"path outside the project with a pool", "pool", "out", "../../temporary"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			p := newKeyProject(t, cluster, seed, map[string]string{
				"CMakeLists.txt": "", "first.sh": "cp ../key.h " + test.temporaryPath, "second.sh": "cp " + test.temporaryPath + " ../copy.h",
			})
			for _, directory := range []string{"out", "other"} {
				p.writeFile(directory+"/build.ninja", manifestRules+"build first: script\n  script = ../first.sh\nbuild second: script\n  script = ../second.sh\n"+
					"build copy: probe\n  path = ../copy.h\nbuild control: probe\n  path = ../first.sh\nbuild unused.o: cc ../CMakeLists.txt\n")
			}
			for _, target := range []string{"first", "second"} {
				command := map[string]*exec.Cmd{
					"allstop": harness.NewCommand(t.Context(), "ninja", target), "pool": p.newPoolCommand(target), "ninja": exec.Command("ninja", target),
				}[test.tool]
				command.Dir = p.getPath(test.buildDirectory)
				harness.RunCommand(t, command).RequireSuccess(t)
			}
			require.Equal(t, harness.ReadFile(t, p.getPath("key.h")), harness.ReadFile(t, p.getPath("copy.h")))
			p.requirePlacement("1\n")
		})
	}
}

// The declared inputs of the manifest say whether its configuration has read an excluded file.
func TestConfigurationIsJudgedByTheInputsOfTheManifest(t *testing.T) {
	harness.SkipWithoutPrograms(t, "ninja", "cmake")
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	for seed, test := range []struct{ name, input, output, expected string }{
		{"build directory", "key.h", "copy.h", "1\n"},
		{"source directory", "key.h", "../copy.h", "1\n"},
		{"public header", "probe.tool", "copy.h", "node\n"},
		{"manifest", "probe.tool", "build.ninja", "node\n"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			p := newKeyProject(t, cluster, seed, map[string]string{"CMakeLists.txt": fmt.Sprintf(`cmake_minimum_required(VERSION 3.16)
project(p NONE)
configure_file(%s %s COPYONLY)
add_custom_command(OUTPUT copy COMMAND ../probe.tool %s copy)
add_custom_command(OUTPUT control COMMAND ../probe.tool ../probe.tool control)
add_custom_target(probes DEPENDS copy control)
`, test.input, strings.Replace(test.output, "build.ninja", "copy.h", 1), test.output)})
			harness.RunCommand(t, exec.Command("cmake", "-GNinja", "-S", p.directory, "-B", p.getPath("out"))).RequireSuccess(t)
			p.requirePlacement(test.expected)
		})
	}
}
