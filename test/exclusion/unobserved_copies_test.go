//go:build linux

package exclusion_test

import (
	"math/rand/v2"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

// Each case copies an excluded file to copy.h in two steps. The first is the control, and each other one differs from it in one respect.
func TestUndeclaredCopyOfAnExcludedFileStaysOnTheClient(t *testing.T) {
	harness.SkipWithoutPrograms(t, "ninja")
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	for seed, test := range []struct{ name, bugID, tool, buildDirectory, temporaryPath string }{
		{"observed", "", "allstop", "out", "temporary"},
		{"configuration", "files-56", "cmake", "out", "temporary"},
		{"ninja", "files-56", "ninja", "out", "temporary"},
		{"other build directory", "files-57", "allstop", "other", "temporary"},
		{"path outside the project", "files-58", "allstop", "out", "../../temporary"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			p := &project{
				T: t, cluster: cluster.WithTest(t), random: rand.New(rand.NewPCG(uint64(seed), 0)),
				directory: harness.CreateSearchableDirectory(t) + "/project",
			}
			manifest := manifestRules + "build first: script\n  script = ../first.sh\nbuild second: script\n  script = ../second.sh\n" +
				"build location: probe\n  path = ../copy.h\nbuild unused.o: cc ../CMakeLists.txt\n"
			secretText := p.generateMarkedText()
			p.samples = map[string][]byte{"key.h": []byte(secretText[:64])}
			for name, content := range map[string]string{
				".allstopignore": "/key.h\n", ".allstopremote": "*.tool\n", "key.h": secretText, "out/build.ninja": manifest, "other/build.ninja": manifest,
				"CMakeLists.txt": "configure_file(../key.h ../copy.h)\n",
				"first.sh":       "cp ../key.h " + test.temporaryPath,
				"second.sh":      "cp " + test.temporaryPath + " ../copy.h",
				"probe.tool":     "#!/bin/sh\ncat \"$1\" >/dev/null && echo \"${IS_CLIENT:-node}\" >\"$2\"\n",
			} {
				p.writeFile(name, content)
			}
			for _, target := range []string{"first", "second"} {
				command := map[string]*exec.Cmd{
					"allstop": harness.NewCommand(t.Context(), "ninja", target),
					"ninja":   exec.Command("ninja", target),
					"cmake":   exec.Command("cmake", "-P", "../CMakeLists.txt"),
				}[test.tool]
				harness.SkipWithoutPrograms(t, command.Path)
				command.Dir = p.getPath(test.buildDirectory)
				harness.RunCommand(t, command).RequireSuccess(t)
			}
			require.Equal(t, secretText, harness.ReadFile(t, p.getPath("copy.h")))
			harness.RunCommand(t, p.newPoolCommand("location")).RequireSuccess(t)
			isSent := harness.ReadFile(t, p.getPath("out/location")) == "node\n" || len(p.listStoredSamples()) > 0
			if test.bugID != "" {
				knownbug.ExpectFailure(t, test.bugID, false, isSent)
			}
			require.False(t, isSent)
		})
	}
}
