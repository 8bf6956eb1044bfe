package recovery_test

import (
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// scriptProgram returns the exit code and the output of a script, whose $0 is a directory of the host.
const scriptProgram = `
def main():
    result = run_command(["sh", "-c", get_param("script"), get_param("directory")], check = False)
    return [result.exit_code, result.stdout]
`

// waitForDiscardedRun returns once a node of cluster has discarded a run of build for cause.
func waitForDiscardedRun(t *testing.T, cluster *harness.Cluster, build, cause string) {
	harness.WaitUntil(t, "a node has discarded a run, because "+cause, func() bool {
		paths, _ := filepath.Glob(filepath.Join(cluster.Directory, "logs", "node-*"))
		for _, path := range paths {
			for line := range strings.Lines(e2e.ReadFile(path)) {
				if strings.Contains(line, `"discarding the run of a command","build":`+strings.TrimPrefix(build, "b-")+",") && strings.Contains(line, cause) {
					return true
				}
			}
		}
		return false
	})
}

func skipUnlessRoot(t *testing.T) {
	harness.SkipUnlessLong(t)
	if os.Geteuid() != 0 {
		t.Skip("only root can cause this shortage")
	}
	t.Parallel()
}

func TestFullHostPathChangesNoResult(t *testing.T) {
	skipUnlessRoot(t)
	harness.SkipWithoutPrograms(t, "cc")
	writerPath := filepath.Join(harness.CreateSearchableDirectory(t), "writer")
	harness.RunCommand(t, exec.Command("cc", "-w", "-o", writerPath, "testdata/careless_writer.c")).RequireSuccess(t)
	const countBytes = `; tr -d '\0' < "$0/out/data" | wc -c`
	for name, test := range map[string]struct{ script, mountOptions, cause, expected string }{
		"write":         {`cd "$0"; rm -rf out; ` + writerPath + " write" + countBytes, "size=64k", "no space", "1310720"},
		"mapped file":   {`cd "$0"; rm -rf out; ` + writerPath + " mmap" + countBytes, "size=64k", "a store of the command", "1310720"},
		"first call":    {`mkdir "$0/a"; ls "$0"`, "nr_inodes=1", "no space", "a"},
		"link":          {`ln -s "$0/a" b; seq 30000 > b; wc -l < b`, "size=64k", "no space", "30000"},
		"after SIGSTOP": {`(sleep 0.2; kill -CONT $$) & exec 3> "$0/a"; kill -STOP $$; seq 30000 >&3; [ $(wc -l < "$0/a") = 30000 ]`, "size=64k", "no space", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := harness.CreateSearchableDirectory(t)
			if err := unix.Mount("tmpfs", directory, "tmpfs", 0, test.mountOptions); err != nil {
				t.Skip(err)
			}
			t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
			cluster := harness.StartCluster(t, 3, "--controllers", "1")
			build := cluster.SubmitProgram(scriptProgram, "script="+test.script, "directory="+directory)
			waitForDiscardedRun(t, cluster, build, test.cause)
			require.NoError(t, unix.Mount("tmpfs", directory, "tmpfs", unix.MS_REMOUNT, "size=16m,nr_inodes=100"))
			if test.expected != "" {
				test.expected += "\n"
			}
			e2e.RequireResult(t, fmt.Sprintf(`[0, %q]`, test.expected), cluster.WaitForBuild(build))
		})
	}
}

func TestCommandOnTheDiskThatTracesItselfIsNotCached(t *testing.T) {
	harness.SkipUnlessLong(t)
	harness.SkipWithoutPrograms(t, "perl", "unshare", "setpriv", "fallocate")
	t.Parallel()
	cluster, _ := startClusterWithSmallDisk(t, false)
	const program = `
def work():
    script = "while [ $(stat -f -c %b .) -gt 1000000000 ]; do fallocate -l 32M $(mktemp); sleep 0.05; done; " + get_param("script")
    return [run_command(["sh", "-c", script], cache = True).cached for _ in range(2)]
def main(): return join_thread(spawn_thread(work, labels = {"os": "windows"}))`
	e2e.RequireResult(t, `[false, true]`, cluster.RunProgram(program, "script=perl -e 1"))
	e2e.RequireResult(t, `[false, false]`, cluster.RunProgram(program, fmt.Sprintf("script=perl -e 'syscall(%d, 0, 0, 0, 0)'; true", unix.SYS_PTRACE)))
}

// The command is not traced, so only the cgroup's counter shows the refusal.
func TestForkThatACgroupRefusesChangesNoResult(t *testing.T) {
	skipUnlessRoot(t)
	cgroup := fmt.Sprint("/sys/fs/cgroup/pids/allstop-shortage-test-", os.Getpid())
	if err := os.Mkdir(cgroup, 0o755); err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { harness.WaitUntil(t, "the cgroup is empty", func() bool { return os.Remove(cgroup) == nil }) })
	cluster := harness.StartWrappedCluster(t, 0, "sh", "-c", `echo $$ > "$0/cgroup.procs" && exec "$@"`, cgroup)
	directory := harness.CreateSearchableDirectory(t)
	require.NoError(t, unix.Mkfifo(directory+"/fifo", 0o644))
	build := cluster.SubmitProgram(scriptProgram, `script=[ -e "$0/go" ] || read line < "$0/fifo"; (echo forked)& wait`, "directory="+directory)
	fifo, err := os.OpenFile(directory+"/fifo", os.O_WRONLY, 0)
	require.NoError(t, err)
	e2e.CreateFile(t, directory+"/go")
	require.NoError(t, os.WriteFile(cgroup+"/pids.max", []byte("1"), 0))
	fifo.Close()
	harness.WaitUntil(t, "a refused fork", func() bool { return e2e.ReadFile(cgroup+"/pids.events") != "max 0\n" })
	require.NoError(t, os.WriteFile(cgroup+"/pids.max", []byte("max"), 0))
	e2e.RequireResult(t, `[0, "forked\n"]`, cluster.WaitForBuild(build))
}

func TestForkThatTheAccountsLimitRefusesChangesNoResult(t *testing.T) {
	skipUnlessRoot(t)
	// No other test has this account, whose threads the kernel counts together.
	account, err := user.Lookup("games")
	if err != nil {
		t.Skip(err)
	}
	const threadLimit = 8
	pool := harness.StartPool(t, nil, make([][]string, 3))
	for _, node := range pool.Nodes {
		node.KillProcess()
		node.StartProcess("--command-user", account.Username)
	}
	pool.WaitUntilHealthy()
	for _, node := range pool.Nodes {
		// The limit does not apply to the agent itself, which is root.
		require.NoError(t, unix.Prlimit(node.GetPID(), unix.RLIMIT_NPROC, &unix.Rlimit{Cur: threadLimit, Max: threadLimit}, nil))
		for _, supervisorPID := range listChildren(t, node.GetPID()) {
			harness.WaitUntil(t, "the idle supervisor has exited", func() bool { return unix.Kill(supervisorPID, 0) != nil })
		}
	}
	userID, err := strconv.Atoi(account.Uid)
	require.NoError(t, err)
	var ballast []*exec.Cmd
	for range threadLimit - 2 {
		process := exec.CommandContext(t.Context(), "sleep", "600")
		process.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uint32(userID)}}
		require.NoError(t, process.Start())
		ballast = append(ballast, process)
	}
	build := pool.Client.SubmitProgram(scriptProgram, `script=(sleep 0.2 | sleep 0.2 | echo forked); true`, "directory=")
	waitForDiscardedRun(t, pool.Client, build, "could not create a process")
	for _, process := range ballast {
		require.NoError(t, process.Process.Kill())
		require.Error(t, process.Wait())
	}
	e2e.RequireResult(t, `[0, "forked\n"]`, pool.Client.WaitForBuild(build))

	// A limit that the command sets itself is no shortage.
	e2e.RequireResult(t, `[2, ""]`, pool.Client.RunProgram(scriptProgram, `script=exec prlimit --nproc=1 sh -c '(true); true'`, "directory="))
}

func listChildren(t *testing.T, pid int) (children []int) {
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	require.NoError(t, err)
	for _, path := range paths {
		for field := range strings.FieldsSeq(e2e.ReadFile(path)) {
			child, err := strconv.Atoi(field)
			require.NoError(t, err)
			children = append(children, child)
		}
	}
	return children
}
