//go:build linux

package exclusion_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// A command that names a hidden directory of the home, or one of the system, does not reveal it to nodes. Its rules still apply.
func TestRuleInAnUnrevealedDirectoryExcludesACopy(t *testing.T) {
	harness.SkipWithoutPrograms(t, "ninja")
	p := newKeyProject(t, harness.StartCluster(t, 3, "--controllers", "1"), 0, map[string]string{"CMakeLists.txt": ""})
	home := harness.CreateSearchableDirectory(t)
	require.NoError(t, os.Mkdir(home+"/.keys", 0o755))
	for _, name := range []string{"key.h", ".allstopignore"} {
		require.NoError(t, os.Rename(p.getPath(name), home+"/.keys/"+name))
	}
	p.writeFile("out/build.ninja", manifestRules+"rule extract\n  command = tar -c -C "+home+"/.keys key.h | tar -x\nbuild key.h: extract\n"+
		"build copy: probe key.h\n  path = key.h\nbuild control: probe\n  path = ../probe.tool\nbuild unused.o: cc ../CMakeLists.txt\n")
	waitForNewTimes()
	for _, target := range []string{"control", "copy"} {
		command := p.newPoolCommand(target)
		command.Env = append(command.Env, "HOME="+home)
		harness.RunCommand(t, command).RequireSuccess(t)
	}
	require.Equal(t, "node\n", harness.ReadFile(t, p.getPath("out/control")))
	require.Equal(t, "1\n", harness.ReadFile(t, p.getPath("out/copy")))
	require.Empty(t, p.listStoredSamples())
}
