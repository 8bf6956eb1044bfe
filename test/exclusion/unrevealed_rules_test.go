//go:build linux

package exclusion_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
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

// Only an #include leads to the rule, and -march=native keeps the compilation on the client.
func TestRuleThatOnlyADepfileRevealsExcludesTheObject(t *testing.T) {
	harness.SkipWithoutPrograms(t, "ninja", "gcc")
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	const depfile, depsLog = "  depfile = key.d\n", "  depfile = key.d\n  deps = gcc\n"
	for name, test := range map[string]struct {
		variables string
		earlier   []string
	}{
		"same build":            {depsLog, nil},
		"earlier build":         {depsLog, []string{"local", "ninja", "key.o"}},
		"earlier Ninja":         {depsLog, []string{"ninja", "key.o"}},
		"earlier Ninja no deps": {depfile, []string{"ninja", "key.o"}},
		"no depfile":            {"", nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newKeyProject(t, cluster, 0, map[string]string{})
			require.NoError(t, os.Remove(p.getPath(".allstopignore")))
			p.writeFile("../sdk/.allstopignore", "key.h\n")
			p.writeFile("../sdk/key.h", "int key = 1;\n")
			p.writeFile("key.c", "#include \"../sdk/key.h\"\n")
			p.writeFile("build.ninja", "rule cc\n  command = gcc -MD -march=native -c $in -o $out\n"+test.variables+
				"rule probe\n  command = ./probe.tool $in $out\nbuild key.o: cc key.c\nbuild copy: probe key.o\nbuild control: probe key.c\n")
			waitForNewTimes()
			harness.RunCommand(t, p.newPoolCommand("-C", p.directory, "control")).RequireSuccess(t)
			require.Equal(t, "node\n", harness.ReadFile(t, p.getPath("control")))
			if test.earlier != nil {
				p.runIn(".", test.earlier...).RequireSuccess(t)
			}
			harness.RunCommand(t, p.newPoolCommand("-C", p.directory, "copy")).RequireSuccess(t)
			if actual := harness.ReadFile(t, p.getPath("copy")); test.variables == "" {
				knownbug.ExpectFailure(t, "rule-behind-an-include", "1\n", actual)
			} else {
				require.Equal(t, "1\n", actual)
			}
		})
	}
}
