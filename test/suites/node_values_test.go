//go:build linux

package suites_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// statusProgram prints the values of a path for each call of the stat family. With -l, it checks d_ino against st_ino, and prints
// the number of entries. With -s, it does so while a timer interrupts its calls.
const statusProgram = `#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>
static void print_status(long result, struct stat *s) {
	printf("%ld %lu %lu %lu %u %u %o\n", result, s->st_dev, s->st_ino, (long)s->st_nlink, s->st_uid, s->st_gid, s->st_mode);
	memset(s, 0, sizeof *s);
}
static void handle_timer(int number) { setitimer(ITIMER_REAL, &(struct itimerval){{0}, {0, 700}}, 0); }
int main(int count, char **arguments) {
	struct stat s = {0};
	if (count == 2) {
		struct statx x;
		print_status(syscall(SYS_fstat, open(arguments[1], O_PATH), &s), &s);
		print_status(syscall(SYS_newfstatat, AT_FDCWD, arguments[1], &s, 0), &s);
#ifdef SYS_stat
		print_status(syscall(SYS_stat, arguments[1], &s), &s);
		print_status(syscall(SYS_lstat, arguments[1], &s), &s);
#endif
		if (statx(AT_FDCWD, arguments[1], 0, STATX_BASIC_STATS, &x) == 0) printf("%llu %u %u %u\n", x.stx_ino, x.stx_nlink, x.stx_uid, x.stx_gid);
		return 0;
	}
	if (!strcmp(arguments[1], "-s")) signal(SIGALRM, handle_timer), handle_timer(0);
	_Alignas(8) char buffer[128];
	int directory = open(arguments[2], O_RDONLY), entry_count = 0;
	for (long size; (size = getdents64(directory, buffer, sizeof buffer)) != 0;)
		for (struct dirent64 *entry = (void *)buffer; (char *)entry != buffer + size; entry = (void *)entry + entry->d_reclen, entry_count++)
			if (size < 0 || fstatat(directory, entry->d_name, &s, AT_SYMLINK_NOFOLLOW) || s.st_ino != entry->d_ino) return 1;
	printf("%d\n", entry_count);
}
`

// requirePassesOnNodes requires that each script passes under ctest and in its first run on a node, so that its negation fails in both.
// It runs in a directory of its own, which setupScript has filled. In both, $status is statusProgram.
func (c *comparison) requirePassesOnNodes(setupScript string, scripts map[string]string) {
	harness.SkipWithoutPrograms(c.t, "cc")
	var tests []scriptTest
	projectScript := "cc -w -xc -o ../status - <<'END'\n" + statusProgram + "END\n"
	for name, script := range scripts {
		prefix := "cd " + name + "; status=$PWD/../../status; "
		projectScript += "(mkdir " + name + "; " + prefix + setupScript + ")\n"
		tests = append(tests, scriptTest{name: name, script: "set -ex; " + prefix + script})
	}
	expected := c.runCTest(c.createCMakeProject("", projectScript, tests...))
	statuses, log := c.runOnPool(c.createCMakeProject("", projectScript, tests...))
	require.Equal(c.t, expected, statuses, log)
	for name := range scripts {
		require.Equal(c.t, "passed", expected[name], name)
	}
	require.NotContains(c.t, log, "it runs on this machine")
}

// requireValuesOfClient covers the values that a node translates, and the relations between them.
func (c *comparison) requireValuesOfClient() {
	const paths = `for path in / /etc/passwd /bin/sh /usr/bin/env parent parent/a/ parent/../input link /proc/self/cwd/input absent input/ loop; do "$status" $path; done`
	const setupScript = `mkdir -p parent/a parent/b parent/c many; echo 1 >input; ln -s input link; ln -s loop loop; (cd many; seq 300 | xargs touch)
		{ ` + paths + `; stat -c %u:%g /dev/null /proc/cpuinfo; } >expected`
	c.requirePassesOnNodes(setupScript, map[string]string{
		"calls":   `{ ` + paths + `; stat -c %u:%g /dev/null /proc/cpuinfo; } | diff expected -`,
		"written": `old=$(stat -c %d:%i input); echo 2 >>input; test $(stat -c %d:%i input) = $old`,
		"renamed": `old=$(stat -c %i input); mv input other; touch input; test $(stat -c %i other) = $old; test $(stat -c %i input) != $old; "$status" -l .`,
		"deleted": `exec 3<input; old=$(stat -c %i input); rm input; test $(stat -L -c %i:%h /dev/fd/3) = $old:0`,
		"copied":  `old=$(stat -c %i input); mv input parent; cp parent/input .; test $(stat -c %i input) != $old`,
		"created": `touch new other; ln new second; test new -ef second; test ! new -ef other; test $(stat -c %d new) = $(stat -c %d .); "$status" -l .; rm second`,
		"counted": `old=$(stat -c %h parent); test $old = 1 || old=$((old + 1)); mkdir parent/d parent/e; rmdir parent/a; test $(stat -c %h parent) = $old`,
		"listed":  `test $("$status" -l many) = 302; test $("$status" -s many) = 302; "$status" -l parent`,
		"denied":  `chmod 600 parent; result=0; stat parent/a || result=$?; chmod 700 parent; test $result = $(($(id -u) != 0))`,
		"parent":  `test $PPID -gt 1; test $PPID != $$; sh -c "test \$PPID = $$"`,
	})
}

func TestTestSeesTheFileStatusesOfItsClient(t *testing.T) { newComparison(t).requireValuesOfClient() }

func TestTestSeesTheFileStatusesOfItsClientOnANodeWithoutPrivileges(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can run the client and the nodes under two accounts")
	}
	t.Parallel()
	newComparisonOn(t, harness.StartWrappedCluster(t, harness.UnprivilegedID, harness.GetAccountChange()...)).requireValuesOfClient()
}

func TestTestSeesTheFileStatusesOfItsClientOnAHostWithASeccompListener(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can start a wrapped cluster")
	}
	harness.SkipWithoutPrograms(t, "cc")
	t.Parallel()
	directory := (&comparison{t: t}).createProject(map[string]string{"listener.c": harness.ListenerSource}, "cc listener.c -o listener")
	if exec.Command(directory+"/listener", "true").Run() != nil {
		t.Skip("this host has a listener already")
	}
	newComparisonOn(t, harness.StartWrappedCluster(t, 0, directory+"/listener")).requireValuesOfClient()
}

func TestValueOfANodeMakesNoFailingTestPass(t *testing.T) {
	c := newComparison(t)
	var tests []scriptTest
	for name, script := range map[string]string{
		"links":  `test "$(stat -c %h parent)" != "$(cat count)"`,
		"inode":  `test "$(stat -c %i parent)" != "$(cat inode)"`,
		"owner":  `test "$(stat -c %u:%g /etc/passwd)" != "$(cat owner)"`,
		"orphan": `test "$PPID" = 1`,
		"procfs": `test "$PPID" != "$(cut -d' ' -f4 /proc/$$/stat)"`,
	} {
		tests = append(tests, scriptTest{name: name, script: script})
	}
	directory := c.createCMakeProject("", "mkdir -p parent/a parent/b; stat -c %h parent >count; stat -c %i parent >inode; stat -c %u:%g /etc/passwd >owner", tests...)
	expected := map[string]string{"links": "failed", "inode": "failed", "owner": "failed", "orphan": "failed", "procfs": "failed"}
	require.Equal(t, expected, c.runCTest(directory))
	actual, log := c.runOnPool(directory)
	require.Equal(t, expected, actual, log)
}

// The pids that remain those of a node are the ones that ctest itself gives a test in a container.
func TestCTestGivesEitherVerdictForTheNumberOfAProcess(t *testing.T) {
	c := newComparison(t)
	harness.SkipWithoutPrograms(t, "unshare")
	container := strings.Fields("unshare --user --map-root-user --pid --fork --mount-proc")
	if c.newCommand("/", append(container, "true")...).Run() != nil {
		t.Skip("this account cannot create a PID namespace with its own /proc")
	}
	directory := c.createCMakeProject("", "",
		scriptTest{name: "pid", script: `test $$ -lt 200`}, scriptTest{name: "ppid", script: `test "$(cut -d' ' -f4 /proc/$$/stat)" = 1`})
	runInContainer := func(script string) string {
		return harness.RunCommand(t, c.newCommand(directory, append(container, "sh", "-c", script)...)).Stdout
	}
	require.Contains(t, runInContainer("exec ctest --test-dir build"), "0 tests failed out of 2")
	require.Contains(t, runInContainer("for index in $(seq 200); do sh -c :; done; ctest --test-dir build; exit"), "2 tests failed out of 2")
}

func TestCTestGivesEitherVerdictForTheInodeNumberOfANewFile(t *testing.T) {
	c := newComparison(t)
	// Every run keeps its files, so no number is reused.
	directory := c.createCMakeProject("", "", scriptTest{name: "unit", script: `inode=$(stat -c %i "$(mktemp -p .)"); test -e first || echo $inode >first; test $inode = $(cat first)`})
	require.Equal(t, []string{"passed", "failed"}, []string{c.runCTest(directory)["unit"], c.runCTest(directory)["unit"]})
}
