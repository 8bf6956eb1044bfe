//go:build linux

package userfiles_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/internal/client/userfiles"
	"allstop/test/harness"
)

func TestSysIsThatOfTheClient(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat("/sys/class/net/lo/mtu"); err != nil {
		t.Skip(err)
	}
	p := newProject(t, startCluster(t), "alice", files{"src/empty": ""})
	p.requireLocalResult("cat /sys/devices/system/cpu/online; test -d /sys/class/net && test ! -e /sys/class/absent")
	require.Contains(t, p.runScript("test -e /sys/class/net/lo/mtu").FallbackReason, "describes this machine")
	require.Contains(t, p.runScript("ls /sys").FallbackReason, "does not send it")
}

func TestTimesAndModesOfDirectoriesAndLinksAreRight(t *testing.T) {
	t.Parallel()
	p := newProject(t, startCluster(t), "alice", files{"src/data/file": "text\n", "src/data/other": "", "src/link": "-> data"})
	runOnHost(t, p.getPath("src"), "touch -h -d @1100000000 data link")
	p.requireLocalResult("cat SRC/data/file; ls SRC/data; stat -c%Y SRC/data SRC/link")
	for _, script := range []string{"mkdir new; touch -d @1000000000 new", "ln -s a new; touch -h -d @1000000000 new", "touch SRC/data"} {
		require.Contains(t, p.runScript(script).FallbackReason, "time", script)
	}
	changes := p.runScript("chmod 555 SRC/data").Changes
	require.Len(t, changes, 1)
	require.EqualValues(t, 0o555, changes[0].Permissions)
}

func TestCommandThatMeetsExtendedAttributesRunsOnTheClient(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "python3", "gcc")
	p := newProject(t, startCluster(t), "alice", files{"src/a.c": "int n;\n"})
	p.requireLocalResult("cat SRC/a.c")
	if err := unix.Setxattr(p.getPath("src/a.c"), "user.origin", []byte("1"), 0); err != nil {
		t.Skip("the file system has no extended attributes:", err)
	}
	for _, script := range []string{"cat SRC/a.c", `python3 -Sc 'import os; os.setxattr(os.open("new", os.O_CREAT), "user.a", b"1")'`} {
		require.Contains(t, p.runScript(script).FallbackReason, "extended attribute", script)
	}
	p.requireLocalResult("gcc -c SRC/a.c")
}

func TestTimeOfADirectoryWithOutputsIsTheClients(t *testing.T) {
	t.Parallel()
	p := newProject(t, startCluster(t), "alice", files{"src/empty": "", "build/generated/old": ""})
	runOnHost(t, p.directory, "touch -d @1100000000 build/generated")
	p.startBuild()
	p.server.ExpectOutputs([]string{p.getPath("build/generated/new")})
	o := p.runScript("stat -c%Y generated")
	require.Empty(t, o.FallbackReason)
	require.Equal(t, "1100000000\n", o.output)
	runOnHost(t, p.directory, "touch -d @1200000000 build/generated build")
	require.Equal(t, "1200000000\n1200000000\n", p.runScript("stat -c%Y generated .").output)
}

// The first run leaves a result in the cache, which the later mode must invalidate.
func TestEdgeThatMeetsSpecialModeBitsRunsOnTheClient(t *testing.T) {
	t.Parallel()
	p := newProject(t, startCluster(t), "alice", files{"src/helper": "#!/bin/sh\n"})
	p.requireLocalResult("stat --format=%a SRC/helper")
	for _, script := range []string{"install -m 4755 SRC/helper new", "install -m 2755 SRC/helper new", "mkdir new; chmod g+s new", "chmod +t SRC"} {
		require.Contains(t, p.runScript(script).FallbackReason, "which a node cannot send", script)
	}
	runOnHost(t, p.directory, "chmod u+s src/helper")
	require.Contains(t, p.runScript("stat --format=%a SRC/helper").FallbackReason, "setuid")
}

// The client must not hash the neighbors of the target in its own /proc, among which pagemap has 256 GiB.
func TestLinkIntoProcLeadsToThatOfTheCommand(t *testing.T) {
	t.Parallel()
	p := newProject(t, startCluster(t), "alice", files{"src/name": "-> /proc/self/comm", "src/script": "cat ../src/name"})
	p.requireLocalResult("sh SRC/script")
	p.requireLocalResult("cat SRC/name", func(config *userfiles.JobConfig) { config.Inputs = []string{"../src/name"} })
	require.False(t, p.server.CanSendFile("/proc/self/environ"))
}
