//go:build linux

package userfiles_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/internal/base/pb"
	"allstop/internal/client/userfiles"
	"allstop/test/harness"
)

// lockSource takes a lock of its first argument, with fcntl if it has a second one.
const lockSource = `#define _FILE_OFFSET_BITS 64
#include <fcntl.h>
#include <sys/file.h>
int main(int count, char **arguments) {
	struct flock range = {.l_type = F_RDLCK};
	int descriptor = open(arguments[1], O_RDONLY);
	return count > 2 ? fcntl(descriptor, F_SETLK, &range) : flock(descriptor, LOCK_SH | LOCK_NB);
}
`

func setAction(config *userfiles.JobConfig) {
	config.IsAction, config.ActionOptions = true, &pb.ActionOptions{}
}

// The first run of each script has no competitor. The cache must not repeat its result.
func TestLockOfTheClientIsVisibleToAnEdgeOrAction(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc", "flock")
	p := newProject(t, startCluster(t), "alice", files{"src/lock": "", "src/lock.c": lockSource})
	runOnHost(t, p.getPath("src"), "cc lock.c -o native")
	scripts := []string{"SRC/native SRC/lock", "SRC/native SRC/lock range"}
	if exec.Command("cc", "-m32", p.getPath("src/lock.c"), "-o", p.getPath("src/compat")).Run() == nil {
		scripts = append(scripts, "SRC/compat SRC/lock", "SRC/compat SRC/lock range")
	}
	for _, script := range scripts {
		p.requireLocalResult(script)
		p.requireLocalResult(script, setAction)
	}
	// Only the signal of its timer ends the inner wait.
	p.requireLocalResult("flock SRC/lock flock -w 0.1 -E 7 SRC/lock true; test $? = 7")
	file, err := os.OpenFile(p.getPath("src/lock"), os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, unix.Flock(int(file.Fd()), unix.LOCK_EX))
	require.NoError(t, unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}))
	for _, script := range scripts {
		require.Contains(t, p.runScript(script).FallbackReason, "has a lock", script)
		require.Contains(t, p.runScript(script, setAction).FallbackReason, "has a lock", script)
	}
}

func TestLockOfTheClientIsVisibleThroughANewName(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "flock")
	p := newProject(t, startCluster(t), "alice", files{"src/unused": "", "build/state/lock": "", "build/other": ""})
	runScript := func(script string) outcome {
		p.writeFiles(files{"src/script": "set -e; " + script + "; rm -rf renamed linked other moved"})
		return p.runScript("sh SRC/script")
	}
	scripts := []string{
		"mv state/lock renamed; flock -n renamed true",
		"mv state/lock first; mv first other; flock -n other true",
		"ln state/lock linked; flock -n linked true",
		"exec 7<state/lock; rm state/lock; flock -n 7",
		"mv state moved; flock -n moved/lock true",
	}
	// No result of these runs may come from the cache below.
	for _, script := range scripts {
		o := runScript(script)
		require.True(t, o.FallbackReason == "" && o.exitCode == 0, "%s: %s%s", script, o.FallbackReason, o.output)
	}
	file, err := os.Open(p.getPath("build/state/lock"))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, unix.Flock(int(file.Fd()), unix.LOCK_EX))
	for _, script := range scripts {
		require.Contains(t, runScript(script).FallbackReason, "has a lock", script)
	}
	for _, script := range []string{"mv state/lock renamed; flock -n new true", "cat state/lock; mv other renamed; flock -n renamed true"} {
		require.Empty(t, runScript(script).FallbackReason, script)
	}
}
