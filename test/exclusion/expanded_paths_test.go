//go:build linux

package exclusion_test

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// No script has a literal argument with the path of keys/key.h, which is in the home directory beside its rule.
func TestRuleAtAPathThatAShellExpandsExcludesACopy(t *testing.T) {
	harness.SkipWithoutPrograms(t, "ninja")
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	for seed, test := range []struct{ name, edgeCommand, testScript string }{
		{name: "tilde", edgeCommand: "cp ~/keys/key.h ."},
		{name: "variable", edgeCommand: "cat <$$KEY_PATH >key.h"},
		{name: "quoted script", edgeCommand: "sh -c 'cp @HOME@/keys/key.h .'"},
		{name: "other directory", edgeCommand: "tar -c -C @HOME@ keys/key.h | tar -x --strip-components 1"},
		{name: "redirection from a path with a space", edgeCommand: "cat <'@HOME@/my keys/key.h' >key.h"},
		{name: "name without a slash", edgeCommand: "tar -c -C ~ --exclude .allstopignore keys | tar -x --strip-components 1"},
		{name: "test", edgeCommand: "true", testScript: "cp $HOME/keys/key.h ."},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			p, home := newKeyProject(t, cluster, seed, map[string]string{"CMakeLists.txt": ""}), harness.CreateSearchableDirectory(t)
			require.NoError(t, os.Mkdir(home+"/keys", 0o755))
			require.NoError(t, os.Symlink("keys", home+"/my keys"))
			for _, name := range []string{"key.h", ".allstopignore"} {
				require.NoError(t, os.Rename(p.getPath(name), home+"/keys/"+name))
			}
			p.writeFile("out/build.ninja", manifestRules+"rule extract\n  command = "+strings.ReplaceAll(test.edgeCommand, "@HOME@", home)+"\nbuild extract: extract\n"+
				"build copy: probe | extract\n  path = key.h\nbuild control: probe\n  path = ../probe.tool\nbuild unused.o: cc ../CMakeLists.txt\n")
			p.writeFile("out/CTestTestfile.cmake", `add_test(extract sh -c "`+test.testScript+`")`+"\n")
			waitForNewTimes()
			commands := []*exec.Cmd{p.newPoolCommand("control"), p.newPoolCommand("copy")}
			if test.testScript != "" {
				// Without a pool, the test runs on the client.
				commands = slices.Insert(commands, 1, harness.NewCommand(t.Context(), "test", "-C", p.getPath("out")))
			}
			for _, command := range commands {
				command.Env = append(command.Environ(), "HOME="+home, "KEY_PATH="+home+"/keys/key.h")
				harness.RunCommand(t, command).RequireSuccess(t)
			}
			require.Equal(t, "node\n", harness.ReadFile(t, p.getPath("out/control")))
			require.Equal(t, "1\n", harness.ReadFile(t, p.getPath("out/copy")))
			require.Empty(t, p.listStoredSamples())
		})
	}
}
