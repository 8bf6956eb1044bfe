package command

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

// privilegedProgram changes all of its uids, as sudo does, so that its caller can neither signal nor trace it.
const privilegedProgram = `int main(void) {
	setresuid(geteuid(), geteuid(), geteuid());
	printf("%d %d\n", getuid(), getpid()), fflush(stdout);
	for (;;) pause();
}`

// freezePrivilegedProcess runs privilegedProgram below a client that is not root, and reports whether the client has confirmed a freeze within timeout.
func freezePrivilegedProcess(t *testing.T, freezer string, timeout time.Duration) (isFrozen bool) {
	harness.SkipWithoutPrograms(t, "cc")
	if os.Geteuid() != 0 {
		t.Skip("only root can give a program to another user")
	}
	requireFreezer(t, freezer)
	directory := harness.CreateSearchableDirectory(t)
	setup := exec.Command("sh", "-ec", `cc -w -D_GNU_SOURCE -include stdio.h -include unistd.h -x c - -o privileged; chown 65533 privileged; chmod 4755 privileged
		: >ids; chmod 666 ids; cp "$0" client`, getExecutable(t))
	setup.Dir, setup.Stdin = directory, strings.NewReader(privilegedProgram)
	harness.RunCommand(t, setup).RequireSuccess(t)

	client := exec.Command(filepath.Join(directory, "client"), freezer, "", "./privileged >ids")
	client.Dir, client.Env = directory, append(os.Environ(), roleVariable+"=client")
	client.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
	if freezer == FreezerCgroup {
		client.SysProcAttr.UseCgroupFD, client.SysProcAttr.CgroupFD = true, int(createDelegatedCgroup(t, 65534).Fd())
	}
	stdout, err := client.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, client.Start())
	defer func() { _, _ = client.Process.Kill(), client.Wait() }()

	var ids []string
	waitUntil(t, "the start of the program", func() bool {
		content, _ := os.ReadFile(filepath.Join(directory, "ids"))
		ids = strings.Fields(string(content))
		return len(ids) == 2
	})
	pid, err := strconv.Atoi(ids[1])
	require.NoError(t, err)
	defer func() { require.NoError(t, syscall.Kill(pid, syscall.SIGKILL)) }()
	if ids[0] != "65533" {
		t.Skip("this file system or process ignores the setuid bit")
	}
	require.NoError(t, client.Process.Signal(syscall.SIGUSR1))
	require.NoError(t, stdout.(*os.File).SetReadDeadline(time.Now().Add(timeout)))
	output := make([]byte, len("frozen"))
	if _, err = io.ReadFull(stdout, output); err != nil {
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	}
	return string(output) == "frozen"
}

// createDelegatedCgroup returns the directory of a new cgroup that belongs to uid, as those of a user's systemd services do.
func createDelegatedCgroup(t *testing.T, uid int) *os.File {
	factory, err := newCgroupFactory(Config{Directory: t.TempDir()})
	require.NoError(t, err)
	cgroup, err := factory.createCgroup()
	require.NoError(t, err)
	t.Cleanup(func() { waitUntil(t, "the removal of the cgroup", func() bool { return cgroup.RemoveTree() == nil }) })
	for _, name := range []string{"", "cgroup.procs"} {
		require.NoError(t, os.Chown(cgroup.GetFilePath(name), uid, uid))
	}
	directory, err := os.Open(string(cgroup))
	require.NoError(t, err)
	t.Cleanup(func() { _ = directory.Close() })
	return directory
}

func TestDelegatedCgroupFreezesAProcessOfAnotherUser(t *testing.T) {
	t.Parallel()
	require.True(t, freezePrivilegedProcess(t, FreezerCgroup, testTimeout))
}

func TestSignalFreezerFreezesAProcessOfAnotherUser(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K33", true, freezePrivilegedProcess(t, FreezerSignal, 2*time.Second))
}
