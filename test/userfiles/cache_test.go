//go:build linux

package userfiles_test

import (
	"fmt"
	"maps"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/userfiles"
)

var sharedFiles = files{
	"src/include/n.h": "#define N 1\n",
	"src/plain.c":     "#include <assert.h>\n#include <stdio.h>\n#include <n.h>\nint f(void) { return printf(\"%d\", N); }\n",
	"src/warning.c":   "#include <n.h>\n#warning deprecated\nint n = N;\n",
	"src/unused.c":    "#define FAIL() fail(__FILE__, __LINE__)\nint n;\n",
	"src/literal.c":   "const char *name = __FILE__;\n",
	"src/length.c":    "int length = sizeof(__FILE__);\n",
	"src/wide.c":      "#define JOIN(a, b) a##b\n#define WIDEN(text) JOIN(L, text)\nconst void *name = WIDEN(__FILE__);\n",
	"src/defined.c":   "int length = sizeof(ROOT);\n",
	"src/message.c":   "#pragma message __FILE__ \" is no path\"\nint n;\n",
	"src/outside.c":   "#include \"../beside.h\"\n",
	"beside.h":        "int n;\n",
}

func TestAnotherDirectoryHitsOnlyForEqualOutputs(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "gcc")
	cluster := startCluster(t)
	first, second, third := newProject(t, cluster, "ci", sharedFiles), newProject(t, cluster, "a-longer-name", sharedFiles), newProject(t, cluster, "carol", sharedFiles)
	second.env, second.buildName = []string{"PATH=" + second.getPath("bin") + ":/usr/local/bin:/usr/bin"}, "out"
	compilers := []string{"gcc"}
	if _, err := exec.LookPath("clang"); err == nil && !testing.Short() {
		compilers = append(compilers, "clang")
	}
	for _, compiler := range compilers {
		for arguments, expectsHit := range map[string]bool{
			"-ISRC/include -c SRC/plain.c": true, "-I../src/include -c ../src/plain.c": true, "-ISRC/include -c SRC/warning.c": true, "-c SRC/unused.c": true,
			"-c ../src/length.c": true, "-ffile-prefix-map=SRC=. -c SRC/literal.c": true, "-c SRC/message.c": false, "-DROOT='\"SRC\"' -c SRC/unused.c": true,
			"-g -c SRC/unused.c": false, "-g -gz -c ../src/unused.c": false, "-c SRC/literal.c": false, "-c SRC/length.c": false, "-c SRC/wide.c": false,
			"-DROOT='\"SRC\"' -c SRC/defined.c": false, "-flto -frandom-seed=1 -c SRC/unused.c": false, "-I.. -c SRC/outside.c": false,
		} {
			script := compiler + " " + arguments
			require.False(t, first.requireLocalResult(script).isCached, script)
			o := second.requireLocalResult(script)
			require.Equal(t, expectsHit, o.isCached, "%s: %s", script, o.reason)
			require.NotContains(t, o.reason, first.directory)
			require.Equal(t, expectsHit, third.requireLocalResult(script).isCached, script)
			require.True(t, first.runScript(script).isCached, script)
			require.True(t, second.runScript(script).isCached, script)
		}
	}
}

func TestReasonOfAMissNamesItsCause(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "gcc")
	cluster := startCluster(t)
	const script = "gcc -ISRC/first -ISRC/include -c SRC/plain.c"
	ownFiles := maps.Clone(sharedFiles)
	ownFiles["src/include/n.h"], ownFiles["src/include/unreleased.h"] = "#include \"unreleased.h\"\n", "#define N 2\n"
	alice := newProject(t, cluster, "alice", ownFiles)
	alice.requireLocalResult(script)

	bob := newProject(t, cluster, "bob", sharedFiles)
	requireReason := func(expected string) {
		t.Helper()
		bob.startBuild()
		require.Equal(t, expected, bob.requireLocalResult(script).reason)
		require.True(t, bob.runScript(script).isCached)
	}
	requireReason(fmt.Sprintf("%q changed", bob.getPath("src/include/n.h")))
	bob.writeFiles(files{"src/first/n.h": "#define N 3\n"})
	requireReason(fmt.Sprintf("%q was added", bob.getPath("src/first")))
	bob.writeFiles(files{"src/plain.c": "int n;\n"})
	requireReason(fmt.Sprintf("%q changed", bob.getPath("src/plain.c")))
	bob.env = append(bob.env, "LANG=C")
	requireReason("the variable LANG changed")
	bob.writeFiles(files{"src/bin/as": "#!/bin/sh\nexec /usr/bin/as \"$@\"\n"})
	bob.env[0] = "PATH=" + bob.getPath("src/bin") + ":/usr/bin"
	requireReason(`the variable PATH leads to another "as"`)
}

func TestClockAndFileTimesAreNeverStale(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "gcc")
	p := newProject(t, startCluster(t), "alice", files{
		"src/date.c": "char *text = __DATE__;\n", "src/stamp.c": "char *text = __TIMESTAMP__;\n", "src/input": "",
		"src/pasted.c": "#define JOIN(a, b) a##b\nchar *text = JOIN(__TI, ME__);\n",
	})
	for _, zone := range [][]string{nil, {"TZ=UTC0"}, {"TZ=Europe/Paris"}, {"TZ="}} {
		p.env = append(p.env[:1], zone...)
		for _, name := range []string{"date", "stamp", "pasted"} {
			for range 2 {
				o := p.runScript("gcc -c SRC/" + name + ".c")
				require.False(t, o.isCached, name)
				require.Contains(t, o.reason, "time zone", name, zone)
			}
		}
	}
	usesFileTimes := func(config *userfiles.JobConfig) { config.UsesFileTimes = true }
	const script = "stat -c%Y SRC/input"
	p.requireLocalResult(script, usesFileTimes)
	require.True(t, p.requireLocalResult(script, usesFileTimes).isCached)
	runOnHost(t, p.directory, "touch -d 2001-01-01 src/input")
	require.False(t, p.requireLocalResult(script, usesFileTimes).isCached)
}
