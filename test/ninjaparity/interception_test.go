//go:build linux

package ninjaparity_test

import (
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestTimerSignalDoesNotFailALookup(t *testing.T) {
	runInModes(t, allModes, func(t *testing.T, p *project) {
		const python = "/usr/bin/python3" // One in the home directory would not run on a node.
		harness.SkipWithoutPrograms(t, python)
		p.writeFile("count.py", `import os, signal
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
print(sum(not os.path.exists("../count.py") for _ in range(50000)))
signal.setitimer(signal.ITIMER_REAL, 0)
`)
		p.addObservedEdge("failures:", python+" ../count.py > failures")
		p.requireBuild()
		p.requireFile("out/failures", "0\n")
	})
}

func TestChildSignalInterruptsARead(t *testing.T) {
	runInModes(t, allModes, func(_ *testing.T, p *project) {
		p.writeFile("reader.c", `#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
static void ignore(int number) {}
int main(void) {
	int descriptors[2];
	char byte;
	sigaction(SIGCHLD, &(struct sigaction){.sa_handler = ignore}, 0);
	if (pipe(descriptors)) return 1;
	pid_t child = fork();
	alarm(30);
	while (!child) usleep(20000), kill(getppid(), SIGCHLD);
	int is_interrupted = read(descriptors[0], &byte, 1) < 0 && errno == EINTR;
	kill(child, SIGKILL);
	waitpid(child, 0, 0);
	puts(is_interrupted ? "interrupted" : "not interrupted");
}`)
		p.runShell("cc reader.c -o reader")
		p.addEdge("result:", "../reader > result")
		p.requireBuild()
		p.requireFile("out/result", "interrupted\n")
	})
}

func TestWorkingDirectoryLongerThanPathMax(t *testing.T) {
	runInModes(t, allModes, func(t *testing.T, p *project) {
		harness.SkipWithoutPrograms(t, "perl")
		p.writeFile("deep.pl", `for (1..600) { mkdir "confdir3" and chdir "confdir3" or die $! }
open(FILE, ">", "file") and close FILE and -e "file" and unlink "file" or die $!;
for (1..600) { chdir ".." and rmdir "confdir3" or die $! }
print "done\n";`)
		p.addEdge("result:", "perl ../deep.pl > result")
		p.requireBuild()
		p.requireFile("out/result", "done\n")
		require.NoDirExists(t, p.getPath("out/confdir3"))
	})
}

func Test32BitGenerator(t *testing.T) {
	runInModes(t, allModes, func(t *testing.T, p *project) {
		p.writeFile("generator.c", "#include <stdio.h>\nint main(void) { putchar(fgetc(fopen(\"../input\", \"r\"))); }\n")
		if runtime.GOARCH != "amd64" || p.runShell("cc -m32 generator.c -o generator 2> /dev/null || echo absent") != "" {
			t.Skip("cc cannot build for 32-bit x86; .ci/run installs gcc-multilib")
		}
		p.addEdge("result:", "../generator > result")
		for _, input := range []string{"1", "2"} {
			p.writeFile("input", input)
			p.removeOutputs()
			p.requireBuild()
			p.requireFile("out/result", input)
		}
	})
}

// restrictedHosts set the wrapper of a project to one that imitates a kind of host.
var restrictedHosts = map[string]func(*project){
	"seccompListener": func(p *project) {
		p.writeFile("tools/listener.c", harness.ListenerSource)
		p.runShell("cc tools/listener.c -o tools/listener")
		p.wrapper = []string{p.getPath("tools/listener")}
	},
	// The limit belongs to the new user namespace, and so does not affect the host.
	"noNamespaces": func(p *project) {
		p.wrapper = []string{
			"unshare", "--map-current-user", "--keep-caps", "sh", "-ec", `echo 0 > /proc/sys/user/max_user_namespaces; exec "$@"`, "sh",
			"setpriv", "--bounding-set=-all", "--inh-caps=-all", "--ambient-caps=-all",
		}
	},
}

func (p *project) newWrappedCommand(commandLine ...string) *exec.Cmd {
	command := p.newAllstopCommand()
	command.Args = slices.Concat(p.wrapper, commandLine)
	command.Path = findProgram(p.t, command.Args[0])
	return command
}

func TestRestrictedHostBuildsAndDebugs(t *testing.T) {
	runCases(t, []mode{withoutPool}, restrictedHosts, func(t *testing.T, p *project, restrictHost func(*project)) {
		restrictHost(p)
		if result := harness.RunCommand(t, p.newWrappedCommand("true")); result.ExitCode != 0 {
			t.Skipf("this host cannot imitate that one: %s", result.Stderr)
		}
		p.addProgram("", `"text"`, "")
		p.addEdge("result: app", "./app > result")
		p.requireBuild()
		p.requireFile("out/result", "text")

		p.removeOutputs()
		debugger := p.newWrappedCommand(harness.GetBinary(), "debug", p.getPath("out/build.ninja"))
		debugger.Stdin = newScript("break result", "run", "backtrace", "continue")
		require.Contains(t, harness.RunCommand(t, debugger).RequireSuccess(t), "result at build.ninja:")
		p.requireFile("out/result", "text")

		p.removeOutputs()
		directory := filepath.Join(harness.CreateSearchableDirectory(t), "cluster")
		t.Cleanup(func() { harness.RunAllstop(t, "cluster", "down", "--directory", directory).RequireSuccess(t) })
		harness.RunCommand(t, p.newWrappedCommand(harness.GetBinary(), "cluster", "up", "--directory", directory, "--nodes", "3", "--controllers", "1")).RequireSuccess(t)
		p.requireBuild("--config", filepath.Join(directory, "client.json"))
		p.requireFile("out/result", "text")
	})
}
