package command

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/supervisor"
)

const subjectPath = "testdata/subject.c"

// startSubject compiles subjectPath with flags, and runs it below a shell.
func startSubject(t *testing.T, group *Group, flags, mode string) *Command {
	if _, err := exec.LookPath("cc"); err != nil {
		t.Skip(err)
	}
	command := newTestCommand(t, group)
	require.NoError(t, os.CopyFS(command.GetDirectory(), os.DirFS(filepath.Dir(subjectPath))))
	script := fmt.Sprintf("cc %s -pthread subject.c -o subject && echo compiled && ./subject %s; exit $?", flags, mode)
	require.NoError(t, command.StartProcess(t.Context(), Process{Argv: []string{"sh", "-c", script}}))
	waitUntil(t, "the compiler has ended", func() bool { return readStdout(command) != "" })
	return command
}

// findLine returns the number of the line of subjectPath that ends in comment.
func findLine(t *testing.T, comment string) int {
	source, err := os.ReadFile(subjectPath)
	require.NoError(t, err)
	before, _, found := strings.Cut(string(source), "// "+comment+"\n")
	require.True(t, found, comment)
	return strings.Count(before, "\n") + 1
}

func describeCommand(t *testing.T, command *Command) *pb.NativeCommand {
	unwinder := command.GetRunner().NewUnwinder(t.Context())
	defer unwinder.Close()
	report, err := command.DescribeProcesses(t.Context(), pb.NativeDetail_NATIVE_DETAIL_SOURCES, unwinder)
	require.NoError(t, err)
	return report
}

// formatStacks returns a line for each thread, with "function:line " for each frame.
func formatStacks(report *pb.NativeCommand) string {
	var text strings.Builder
	for _, process := range report.Processes {
		for _, thread := range process.Threads {
			for _, frame := range thread.Frames {
				fmt.Fprintf(&text, "%s:%d ", frame.Function, frame.Line)
			}
			fmt.Fprintln(&text, thread.Error)
		}
	}
	return text.String()
}

// freezeAtStack leaves the group frozen once the stacks of command match pattern.
func freezeAtStack(t *testing.T, command *Command, pattern string) (report *pb.NativeCommand) {
	t.Helper()
	defer func() { t.Log(formatStacks(report)) }()
	waitUntil(t, "a stack matches "+pattern, func() bool {
		command.group.ThawCommands()
		waitForClose(t, command.group.FreezeCommands(), "the freeze")
		report = describeCommand(t, command)
		return regexp.MustCompile(pattern).MatchString(formatStacks(report))
	})
	return report
}

// runSession returns both output streams.
func runSession(t *testing.T, command *Command, session Session) (string, error) {
	if _, err := exec.LookPath("gdb"); err != nil && session.IsDebugger {
		t.Skip(err)
	}
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	stdin, stdinWriter, err := os.Pipe()
	require.NoError(t, err)
	stdinWriter.Close()
	session.Stdin, session.Stdout, session.Stderr = stdin, writer, writer
	_, sessionErr := command.RunSession(t.Context(), session, func() {})
	kernel.CloseFiles([]*os.File{stdin, writer})
	output, err := io.ReadAll(reader)
	require.NoError(t, err)
	return string(output), sessionErr
}

func printInGDB(t *testing.T, command *Command, expression string) string {
	output, err := runSession(t, command, Session{IsDebugger: true, Argv: []string{"-batch", "-ex", "print " + expression}})
	require.NoError(t, err)
	_, value, found := strings.Cut(output, "$1 = ")
	require.True(t, found, output)
	return strings.TrimSpace(value)
}

func TestStacksOfDeadlock(t *testing.T) {
	runForFreezers(t, func(t *testing.T, runner *Runner) {
		for _, flags := range []string{"-g -O0", "-g -O2", "-gdwarf-4 -gz -O2 -no-pie"} {
			command := startSubject(t, runner.NewGroup(flags), flags, "deadlock")
			_, err := command.DescribeProcesses(t.Context(), pb.NativeDetail_NATIVE_DETAIL_PROCESSES, nil)
			require.ErrorIs(t, err, ErrRunning)
			report := freezeAtStack(t, command, fmt.Sprintf(`main:%d .*_start:0 \n.*mutex_lock:\d+ lock_again:%d lock_twice:%d `,
				findLine(t, "join"), findLine(t, "second lock"), findLine(t, "inlined call")))
			require.Len(t, report.Processes, 2)
			shell, subject := report.Processes[0], report.Processes[1]
			require.EqualValues(t, supervisor.FirstProcessID, shell.Pid)
			require.Equal(t, shell.Pid, subject.ParentPid)
			require.Equal(t, []string{"./subject", "deadlock"}, subject.Argv)
			require.Positive(t, subject.ResidentSize)
			require.GreaterOrEqual(t, shell.ElapsedNs, subject.ElapsedNs)
			require.Contains(t, string(report.Sources["/allstop/work/subject.c"]), "// second lock")
			require.Same(t, report, describeCommand(t, command))
		}
	})
}

func TestStackThroughSignalHandler(t *testing.T) {
	t.Parallel()
	command := startSubject(t, newTestRunner(t, Config{Slots: 1}).NewGroup("build"), "-g -O2", "handler")
	freezeAtStack(t, command, fmt.Sprintf(`handle_signal:\d+ <signal handler called>:0 .* main:%d `, findLine(t, "raise")))
}

// The subject increments its counter in a loop, so any instruction after an inspection would soon show.
func TestInspectionRunsNoInstruction(t *testing.T) {
	runForFreezers(t, func(t *testing.T, runner *Runner) {
		command := startSubject(t, runner.NewGroup("build"), "-g -O2", "count")
		freezeAtStack(t, command, `clock_gettime:\d+ main:\d+ .*_start:0 \n`)
		counter := printInGDB(t, command, "counter")
		for range 20 {
			command.frozen.reports.Clear()
			describeCommand(t, command)
		}
		output, err := runSession(t, command, Session{IsDebugger: true, Argv: []string{"-batch", "-ex", "set variable counter = 1", "-ex", "continue"}})
		require.NoError(t, err)
		require.Contains(t, output, "The program is not being run")
		require.Equal(t, counter, printInGDB(t, command, "counter"))
		waitUntil(t, "the subject runs again", func() bool {
			freezeAtStack(t, command, `main:`)
			return printInGDB(t, command, "counter") != counter
		})
	})
}

func TestStackOfCrash(t *testing.T) {
	t.Parallel()
	group := newTestRunner(t, Config{Slots: 1}).NewGroup("build")
	for mode, pattern := range map[string]string{
		"write":   fmt.Sprintf(`^write_to:%d main:%d `, findLine(t, "invalid write"), findLine(t, "call of write_to")),
		"call":    fmt.Sprintf(`^:0 main:%d `, findLine(t, "null call")),
		"recurse": fmt.Sprintf(`^(recurse:\d+ ){%d}only the innermost`, limits.NativeFrameCount),
	} {
		command := startSubject(t, group, "-g -O1", mode)
		waitForClose(t, command.Done(), "the crash")
		report := describeCommand(t, command)
		require.Regexp(t, pattern, formatStacks(report))
		require.Equal(t, "SIGSEGV", report.Processes[0].Signal)
		require.Contains(t, printInGDB(t, command, "message"), `"on the heap"`)
	}
}

func TestCrashKeepsInputNamedCore(t *testing.T) {
	t.Parallel()
	command := newTestCommand(t, newTestRunner(t, Config{Slots: 1}).NewGroup("build"))
	require.NoError(t, os.WriteFile(filepath.Join(command.GetDirectory(), "core"), []byte("input"), 0o644))
	require.NoError(t, command.StartProcess(t.Context(), Process{Argv: []string{"sh", "-c", `sh -c 'kill -SEGV $$'; cat core`}}))
	require.Equal(t, "input", waitForSuccess(t, command))
}

func TestCorePattern(t *testing.T) {
	for pattern, name := range map[kernel.CorePattern]string{"core": "core.101", "/tmp/core.%e.%p": "core.a b.101", "%e+%p.dump": "test+101.dump"} {
		require.True(t, pattern.IsPrivate(true), pattern)
		require.Regexp(t, pattern.CompileName(), name)
		require.NotRegexp(t, pattern.CompileName(), "score")
	}
	for _, pattern := range []kernel.CorePattern{"", "|/usr/share/apport/apport -p%p", "|handler", "@/run/socket", "/var/crash/%p", "../core"} {
		require.False(t, pattern.IsPrivate(true), pattern)
	}
	require.False(t, kernel.CorePattern("/tmp/core").IsPrivate(false))
}

func TestHeldCommand(t *testing.T) {
	runForFreezers(t, func(t *testing.T, runner *Runner) {
		group := runner.NewGroup("build")
		command := startSubject(t, group, "-g", "count")
		pid := freezeAtStack(t, command, `clock_gettime:\d+ main:`).Processes[1].HostPid
		group.ThawCommands()
		command.HoldProcesses()
		waitForClose(t, command.GetHeldChannel(), "the hold")
		counter := printInGDB(t, command, "counter")
		waitForClose(t, group.FreezeCommands(), "the freeze")
		group.ThawCommands()
		require.Equal(t, counter, printInGDB(t, command, "counter"))

		require.NoError(t, command.SaveProcesses(t.Context()))
		release, err := command.RetainDirectory()
		require.NoError(t, err)
		group.Close()
		requireExited(t, []int{int(pid)})
		require.Equal(t, counter, printInGDB(t, command, "counter"))
		require.Regexp(t, `main:[1-9]`, formatStacks(describeCommand(t, command)))
		_, err = runSession(t, command, Session{IsDebugger: true, PID: 5})
		require.ErrorContains(t, err, "no process with pid 5")
		release()
		require.NoDirExists(t, command.GetDirectory())
	})
}

func TestSessionChangesNothing(t *testing.T) {
	runForFreezers(t, func(t *testing.T, runner *Runner) {
		group, hostDirectory := runner.NewGroup("build"), t.TempDir()
		command := startScript(t, group, `mkdir sub; echo a >sub/file; echo b >/tmp/file; echo c >~/file; echo ready
			until [ -e $HOST/exit ]; do sleep 0.01; done; cat sub/file /tmp/file ~/file; ls`, "HOST="+hostDirectory)
		waitUntil(t, "the files exist", func() bool { return readStdout(command) != "" })
		_, err := runSession(t, command, Session{Argv: []string{"true"}})
		require.ErrorIs(t, err, ErrRunning)

		waitForClose(t, group.FreezeCommands(), "the freeze")
		output, err := runSession(t, command, Session{Argv: []string{"sh", "-c", `pwd; cat sub/file /tmp/file ~/file
			rm -r sub ~/file; mkdir sub; echo changed | tee /tmp/file >new; cat /tmp/file; ls . sub; touch $HOST/exit 2>/dev/null || echo refused`}})
		require.NoError(t, err)
		require.Equal(t, "/allstop/work\na\nb\nc\nchanged\n.:\nnew\nsub\n\nsub:\nrefused\n", output)
		group.ThawCommands()
		require.NoError(t, os.WriteFile(filepath.Join(hostDirectory, "exit"), nil, 0o644))
		require.Equal(t, "ready\na\nb\nc\nsub\n", waitForSuccess(t, command))
	})
}
