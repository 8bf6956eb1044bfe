//go:build linux

package suites_test

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// callProgram runs the statement CALL. It has a UDP socket, and the address of a server on the client.
const callProgram = `#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/fs.h>
#include <sched.h>
#include <signal.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/xattr.h>
#include <unistd.h>
#define CALL32(number, argument) ({ int result; asm volatile("int $0x80" : "=a"(result) : "a"(number), "b"(argument), "c"(0), "d"(0), "S"(0)); result; })
int main(void) {
  struct sockaddr_in address = {AF_INET, htons(PORT), {htonl(INADDR_LOOPBACK)}};
  struct sockaddr_un abstract = {AF_UNIX, "\0allstop-test"};
  struct mmsghdr messages[2] = {{{0}}, {{&address, sizeof address}}};
  socklen_t size = sizeof address;
  int udp = socket(AF_INET, SOCK_DGRAM, 0), local = socket(AF_UNIX, SOCK_DGRAM, 0), directory = open("directory", O_RDONLY), flags = 0;
  CALL;
}
`

func TestSystemCallMovesATestByItsNumberAndArguments(t *testing.T) {
	harness.SkipWithoutPrograms(t, "cc")
	c := newComparison(t)
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer server.Close()
	const staysOnNode = "it ran on node-"
	reasons := map[string]string{
		`sendto(udp, "", 0, 0, &address, size)`:                                       "network address",
		`sendmsg(udp, &messages[1].msg_hdr, 0)`:                                       "network address",
		`sendmmsg(udp, messages, 2, 0)`:                                               "network address",
		`address.sin_addr.s_addr = inet_addr("192.0.2.1"); bind(udp, &address, size)`: "network address",
		`connect(local, &abstract, 15)`:                                               "the socket",
		`socket(AF_PACKET, SOCK_RAW, 0)`:                                              "opens a socket",
		`syscall(SYS_setgid, 4321)`:                                                   "changes its gid",
		`kill(1, 0)`:                                                                  "process 1",
		`int group = getpgrp(); setpgid(0, 0); setpgid(0, group)`:                     "uses process",
		`open("/dev/ptmx", O_RDONLY)`:                                                 "pseudo-terminal",
		`shmctl(-1, IPC_STAT, 0)`:                                                     "System V",
		`unshare(CLONE_NEWUSER)`:                                                      "namespace",
		`syscall(1000)`:                                                               "unknown system call",
		`futimens(directory, 0)`:                                                      "sets the time",
		`fsetxattr(directory, "user.a", "", 0, XATTR_REPLACE)`:                        "extended attribute",
		`fremovexattr(directory, "user.a")`:                                           "extended attribute",
		`fchown(directory, -1, getgid())`:                                             "owner or group",
		`ioctl(udp, FS_IOC_SETFLAGS, &flags)`:                                         "flags of a file",
		`for (int n = 8; n < 10; n++) setrlimit(RLIMIT_NOFILE, &(struct rlimit){n, n})`:                                                        "hard resource limit",
		`setrlimit(RLIMIT_NOFILE, &(struct rlimit){8, 8}); return setuid(getuid()) || kill(getpid(), 0)`:                                       staysOnNode,
		`return open("/dev/ptmx", O_RDWR) < 0 || setpgid(0, 0) || setpgid(0, getpid())`:                                                        staysOnNode,
		`return bind(local, &abstract, 15) || sendto(local, "", 0, 0, &abstract, 15)`:                                                          staysOnNode,
		`address.sin_port = 0; return bind(udp, &address, size) || getsockname(udp, &address, &size) || sendmsg(udp, &messages[1].msg_hdr, 0)`: staysOnNode,
	}
	if runtime.GOARCH == "amd64" {
		reasons["CALL32(214, 4321)"], reasons["CALL32(320, directory)"], reasons["CALL32(117, 0)"] = "changes its gid", "sets the time", "System V"
	}
	setupScript, tests, patterns := "mkdir directory; cat >../call.c <<'END'\n"+callProgram+"END\n", []scriptTest{}, []string{}
	for call, reason := range reasons {
		name := fmt.Sprint("call", len(tests))
		setupScript += fmt.Sprintf("cc -w -DPORT=%d '-DCALL=%s' -o ../%s ../call.c\n", server.LocalAddr().(*net.UDPAddr).Port, call, name)
		tests, patterns = append(tests, scriptTest{name: name, script: "exec ../" + name}), append(patterns, name+": .*"+reason)
	}
	_, log := c.runOnPool(c.createCMakeProject("", setupScript, tests...))
	for _, pattern := range patterns {
		require.Regexp(t, pattern, log)
	}
	harness.RequireInOrder(t, log, " 0 failed", "\n4 ran on nodes")
}

func TestFirstFailureOfAFlakyTestStandsUnlessARetryRemains(t *testing.T) {
	c := newComparison(t)
	// Only the first run fails, since the second is on the client.
	test := scriptTest{name: "unit", script: "test -e marker || test ! -d /allstop || { echo first run; echo evidence >log; exit 3; }; touch marker"}
	directory := c.createCMakeProject("", "", test)
	result := harness.RunCommand(t, c.newTestCommand(directory))
	require.Equal(t, 1, result.ExitCode, result.Stderr)
	harness.RequireInOrder(t, result.Stderr, "unit: exit code 3 on node-", "first run", "flaky: unit", "FAILED: unit")
	build := harness.DecodeJSON[struct{ Build string }](t, result.Stdout).Build
	shell := c.newCommand(directory, harness.GetBinary(), "shell", "--config", c.configPath, build, "unit", "--", "cat", "log")
	require.Equal(t, "evidence\n", harness.RunCommand(t, shell).RequireSuccess(t))

	statuses, log := c.runOnPool(c.createCMakeProject("", "", test), "--retries", "1")
	require.Equal(t, map[string]string{"unit": "passed"}, statuses, log)
	require.Contains(t, log, "flaky: unit")
}

func TestValuesOfVariablesAreMaskedOrStayOutOfThePoolsFiles(t *testing.T) {
	t.Parallel()
	cluster, secret, added, listed := harness.BorrowCluster(t), rand.Text(), rand.Text(), rand.Text()
	c := newComparisonOn(t, cluster)
	c.variables = append(c.variables, "DEPLOY_TOKEN="+secret, "SSH_CLIENT="+listed)
	checkValues := fmt.Sprintf(`printf %%s "$ADDED$SSH_CLIENT" | sha256sum | grep -q %x`, sha256.Sum256([]byte(added+listed)))
	directory := c.createCMakeProject("", "", scriptTest{name: "sent", script: checkValues},
		scriptTest{name: "masked", script: "env | grep -qix deploy_token=masked-by-allstop"}, scriptTest{name: "fails", script: "false"})
	result := harness.RunCommand(t, c.newTestCommand(directory, "--env", "ADDED="+added, "--label", "os=linux"))
	harness.RequireInOrder(t, result.Stderr, "2 passed, 1 failed", "3 ran on nodes", "masked on nodes", "DEPLOY_TOKEN")

	build := harness.DecodeJSON[struct{ Build string }](t, result.Stdout).Build
	shell := harness.RunCommand(t, c.newCommand(directory, harness.GetBinary(), "shell", "--config", c.configPath, build, "fails", "--", "env")).RequireSuccess(t)
	require.Contains(t, shell, "PATH=")
	for _, value := range []string{secret, added, listed} {
		require.NotContains(t, shell, value)
	}
	require.Empty(t, harness.RunCommand(t, exec.Command("grep", "-rlsF", strings.Join([]string{secret, added, listed}, "\n"), cluster.Directory)).Stdout)
}
