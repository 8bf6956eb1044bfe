//go:build linux

package promises

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// TestRebuildsFollowUndeclaredReads compares the output of a remote edge without declared inputs with what its
// script prints on the host, after each edit, in incremental builds and then in clean builds from the cache.
func TestRebuildsFollowUndeclaredReads(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3)
	for name, scenario := range map[string]struct {
		script string
		edits  []string
	}{
		"equal size and time": {"cat a", []string{"touch -d 2020-01-01 a", "echo X > a; touch -d 2020-01-01 a"}},
		"parent of a link":    {"cat l/../f", []string{"mkdir -p x/d y/d; echo 1 > x/f; echo 2 > y/f; ln -s x/d l", "ln -sfn y/d l"}},
		"dangling link":       {"cat l || echo absent", []string{"ln -s b l", "echo B > b"}},
		"executable bit":      {"test -x a; echo $?", []string{"true", "chmod +x a"}},
		"file as directory":   {"cat a/f || echo absent", []string{"true", "rm a; mkdir a; echo 1 > a/f"}},
		"listing":             {"find . | sort", []string{"mkdir -p d/e", "touch d/e/f", "mkdir d/empty"}},
		"through /proc":       {"cat /proc/self/cwd/a", []string{"true", "echo X > a"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			project := harness.CreateSearchableDirectory(t)
			buildDirectory := filepath.Join(project, "out")
			runScript := func(script string) string {
				command := exec.Command("sh", "-c", script)
				command.Dir = project
				return harness.RunCommand(t, command).RequireSuccess(t)
			}
			runScript(`mkdir out; printf 'rule run\n  command = ../tool > o\nbuild o: run\n' > out/build.ninja`)
			require.NoError(t, os.WriteFile(filepath.Join(project, "tool"), []byte("#!/bin/sh\ncd ../src; "+scenario.script), 0o755))
			for _, preparation := range []string{"true", "rm -r out/o out/.allstop"} {
				runScript("rm -rf src; mkdir src; echo A > src/a")
				for _, edit := range scenario.edits {
					runScript(preparation + " && cd src && " + edit)
					cluster.WithTest(t).RunAllstop("ninja", "-C", buildDirectory, "--remote", "tool").RequireSuccess(t)
					require.Equal(t, runScript("cd src; "+scenario.script), harness.ReadFile(t, filepath.Join(buildDirectory, "o")), "after %s; %s", preparation, edit)
				}
			}
		})
	}
}
