package command

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

func TestInPlaceCrashesHaveCoreFilesOnlyIfRecorded(t *testing.T) {
	runInPlaceForFreezers(t, func(t *testing.T, group *Group) {
		const script = `ulimit -c 0; for name in SEGV BUS; do timeout 100 sh -c "kill -$name \$\$" & done; wait; exit 1`
		// The commands share their supervisor.
		for range 2 {
			directory := t.TempDir()
			_, cores := runInPlaceUntilEnd(t, group, Process{WorkPath: directory, RecordsCrashes: true}, script)
			require.GreaterOrEqual(t, len(cores), 2)
			require.FileExists(t, cores[0].Path)
			require.NoFileExists(t, directory+"/core")
			_, cores = runInPlaceUntilEnd(t, group, Process{WorkPath: directory}, script)
			require.Empty(t, cores)
		}
	})
}

// Each script is followed by a crash, which must still leave a core file.
func TestInPlaceCommandDoesNotNoticeItsTracer(t *testing.T) {
	t.Parallel()
	const compile = `cc -w -x c - -o subject`
	for name, test := range map[string]struct{ program, script, expected string }{
		"own status":    {"grep", `grep TracerPid /proc/self/status`, "TracerPid:\t0\n"},
		"other status":  {"grep", `env sh -c 'grep TracerPid /proc/$$/status; :'`, "TracerPid:\t0\n"},
		"strace":        {"strace", `strace -f -e trace=chdir sh -c '(cd /)' 2>&1`, `chdir("/")`},
		"gdb":           {"gdb", `gdb -nx -batch -ex run --args sh -c 'kill -SEGV $$'`, "Program received signal SIGSEGV"},
		"leak check":    {"cc", `echo 'int main() { return 0; }' | ` + compile + ` -fsanitize=address && ./subject && echo checked`, "checked"},
		"two checks":    {"cc", `echo 'int main() { return __lsan_do_recoverable_leak_check(); }' | ` + compile + ` -fsanitize=leak && ./subject && echo checked`, "checked"},
		"many calls":    {"cc", `echo 'int main() { for (int i = 0; i < 2000000; i++) getppid(); }' | ` + compile + ` -fsanitize=leak && ./subject && echo checked`, "checked"},
		"static":        {"cc", `echo 'int main() { return ptrace(0, 0, 0, 0); }' | ` + compile + ` -static && ./subject && echo traced`, "traced"},
		"ignored child": {"cc", `echo 'int main() { if (fork()) return epoll_wait(epoll_create(1), malloc(99), 1, 300); usleep(50000); }' | ` + compile + ` && ./subject && echo waited`, "waited"},
	} {
		t.Run(name, func(t *testing.T) {
			harness.SkipWithoutPrograms(t, test.program)
			if name == "many calls" {
				harness.SkipUnlessLong(t)
			}
			directory := t.TempDir()
			require.NoError(t, os.WriteFile(directory+"/script", []byte(test.script+"; kill -SEGV $$"), 0o644))
			output, cores := runInPlaceUntilEnd(t, newInPlaceGroup(t, FreezerAuto), Process{WorkPath: directory, RecordsCrashes: true}, "exec sh script")
			require.Contains(t, output, test.expected)
			require.Len(t, cores, 1)
		})
	}
}

// The budget of a timeout of 1 s is 1,000 stops.
func TestTracerReleasesAProcessBeforeItsStopsUseUpTheTimeout(t *testing.T) {
	t.Parallel()
	// A program that mentions the name of the field is released from the tracer.
	const printTracer = `while read name value; do case $name in Tra*:) test $value = 0 && echo released || echo traced; esac; done </proc/$$/status; echo $count`
	for name, test := range map[string]struct {
		timeout        time.Duration
		body, expected string
	}{
		"signals":      {time.Second, "kill -USR1 $$", "released\n2000\n"},
		"children":     {time.Second, "(:); count=$((count+1))", "released\n2000\n"},
		"long timeout": {time.Minute, "kill -USR1 $$", "traced\n2000\n"},
		"no timeout":   {0, "kill -USR1 $$", "traced\n2000\n"},
	} {
		t.Run(name, func(t *testing.T) {
			script := "count=0; trap 'count=$((count+1))' USR1; for index in $(seq 2000); do " + test.body + "; done; " + printTracer
			output, _ := runInPlaceUntilEnd(t, newInPlaceGroup(t, FreezerAuto), Process{WorkPath: t.TempDir(), RecordsCrashes: true, Timeout: test.timeout}, script)
			require.Equal(t, test.expected, output)
		})
	}
}

// The writer blocks in a partial write. It is left alone, or gets a signal that it ignores once the budget is exhausted.
const signalledWriterProgram = `#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/ioctl.h>
#include <unistd.h>
static int ends[2];
static char buffer[1 << 20], sink[1 << 20];
static void handle_signal(int number) {}
static void *write_buffer(void *unused) {
    long size = write(ends[1], buffer, sizeof buffer);
    close(ends[1]);
    return (void *)size;
}
int main(int argc, char **argv) {
    pthread_t writer;
    void *written_size;
    int queued_size = 0;
    signal(SIGUSR1, handle_signal);
    if (pipe(ends) || pthread_create(&writer, 0, write_buffer, 0)) return 1;
    while (!ioctl(ends[0], FIONREAD, &queued_size) && queued_size == 0) usleep(1000);
    for (int index = 0; index < 2000; index++) raise(SIGUSR1);
    if (argc > 1) pthread_kill(writer, SIGWINCH);
    while (read(ends[0], sink, sizeof sink) > 0) {}
    pthread_join(writer, &written_size);
    printf("%ld", (long)written_size);
}
`

func TestReleaseForTheTimeoutShortensNoTransfer(t *testing.T) {
	t.Parallel()
	program := compileProgram(t, signalledWriterProgram)
	for _, argument := range []string{"", "signal"} {
		output, _ := runInPlaceUntilEnd(t, newInPlaceGroup(t, FreezerAuto), Process{WorkPath: t.TempDir(), RecordsCrashes: true, Timeout: time.Second}, "exec "+program+" "+argument)
		require.Equal(t, "1048576", output, argument)
	}
}

func TestInPlaceLeakChecksPassDuringFreezes(t *testing.T) {
	harness.SkipWithoutPrograms(t, "cc")
	runInPlaceForFreezers(t, func(t *testing.T, group *Group) {
		command := startInPlaceScript(t, group, `echo 'int main() { return 0; }' | cc -fsanitize=leak -x c - && for i in $(seq 10); do ./a.out || exit 1; done`)
		freezeUntilDone(t, group, command)
		waitForSuccess(t, command)
	})
}

func TestInPlaceProgramThatCallsPtraceByItsNumber(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc")
	const script = `echo 'int main() { return syscall(101, 0, 0, 0, 0); }' | cc -w -x c - && ./a.out; echo $?`
	group := newInPlaceGroup(t, FreezerAuto)
	output, _ := runInPlaceUntilEnd(t, group, Process{WorkPath: t.TempDir()}, script)
	require.Equal(t, "0\n", output)
	output, _ = runInPlaceUntilEnd(t, group, Process{WorkPath: t.TempDir(), RecordsCrashes: true}, script)
	knownbug.ExpectFailure(t, "crashes-1", "0\n", output)
}

func TestSetuidProgramGainsItsPrivilegesUnderTheTracer(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc")
	if os.Geteuid() != 0 {
		t.Skip("only root can give a program to another user")
	}
	const source = `int main(int count, char **arguments, char **variables) {
		char name[16];
		prctl(16, name);
		printf("%d %s %d %s [%s] %s\n", geteuid(), name, count, arguments[0], arguments[1], variables[0]);
	}`
	directory := harness.CreateSearchableDirectory(t)
	setup := exec.Command("sh", "-ec", `cc -w -include stdio.h -x c - -o readable; cp readable hidden; chown 65533 readable hidden; chmod 4755 readable; chmod 4111 hidden; ln -s hidden link; cp "$0" client`, getExecutable(t))
	setup.Dir, setup.Stdin = directory, strings.NewReader(source)
	harness.RunCommand(t, setup).RequireSuccess(t)
	const script = `for name in ./readable "$PWD/hidden" ./link; do env -i A=b "$name" 'c d'; done`
	runAsUser := func(command *exec.Cmd) string {
		command.Dir, command.SysProcAttr = directory, &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
		return harness.RunCommand(t, command).RequireSuccess(t)
	}
	expected := runAsUser(exec.Command("sh", "-c", script))
	if !strings.HasPrefix(expected, "65533 ") {
		t.Skip("this file system or process ignores the setuid bit")
	}
	client := exec.Command(filepath.Join(directory, "client"), FreezerSignal, "", script)
	client.Env = append(os.Environ(), roleVariable+"=client")
	require.Equal(t, expected, runAsUser(client))
}

// BenchmarkInPlaceTracer alternates between a traced and an untraced run of each script, and reports the median of each.
func BenchmarkInPlaceTracer(b *testing.B) {
	for name, script := range map[string]string{"one": ":", "hundred": "for i in $(seq 100); do /bin/true; done"} {
		b.Run(name, func(b *testing.B) {
			group, durations := newInPlaceGroup(b, FreezerAuto), map[bool][]time.Duration{}
			for b.Loop() {
				for _, isTraced := range []bool{false, true} {
					startTime := time.Now()
					command, err := startInPlace(group, Process{Argv: []string{"/bin/sh", "-c", script}, RecordsCrashes: isTraced})
					require.NoError(b, err)
					waitForSuccess(b, command)
					command.Close()
					durations[isTraced] = append(durations[isTraced], time.Since(startTime))
				}
			}
			reportPercentiles(b, "untraced", durations[false])
			reportPercentiles(b, "traced", durations[true])
		})
	}
}
