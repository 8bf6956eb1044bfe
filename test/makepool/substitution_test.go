//go:build linux

package makepool_test

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestCompilerIsFoundByAnyPath(t *testing.T) {
	t.Parallel()
	p := newProject(t, harness.BorrowCluster(t), map[string]string{
		"Makefile": "all:\n>\"$$(command -v cc)\" -c unit.c -o absolute.o\n>./wrapper -c unit.c -o wrapped.o\n>env -i PATH=\"$$PATH\" cc -c unit.c -o bare.o\n", "unit.c": "int unit;\n",
	})
	p.writeScript("wrapper", `exec cc "$@"`)
	result := p.runMake()
	result.RequireSuccess(t)
	for _, output := range []string{"absolute.o", "wrapped.o", "bare.o"} {
		require.Contains(t, []string{"node", "cache"}, listLocations(result.Stderr)[output], result.Stderr)
	}
}

func TestProgramWithTheArgumentsOfACompilerIsNotReplaced(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "bash", "gcc")
	p := newProject(t, harness.BorrowCluster(t), map[string]string{
		"Makefile": "all:\n>@bash -c 'exec -a gcc bash -c \"echo shell\" unit.c -o unit.o'\n", "unit.c": "int unit;\n",
	})
	result := p.runMake()
	require.Equal(t, "shell\n", result.RequireSuccess(t))
	require.Empty(t, listLocations(result.Stderr))
}

// The warnings exceed both the capacity of a pipe and the size of one write.
func TestLargeOutputReachesTheDescriptorsOfTheCall(t *testing.T) {
	t.Parallel()
	var source strings.Builder
	for index := range 700 {
		fmt.Fprintf(&source, "#warning number %d %s\n", index, strings.Repeat("x", 100))
	}
	p := newProject(t, harness.BorrowCluster(t), map[string]string{
		"Makefile": "all:\n>@$(CC) -c unit.c 2>&1 | cat\n>@$(CC) -c unit.c -o closed.o 2>/dev/full\n", "unit.c": source.String(),
	})
	plain := exec.Command("make", "-s")
	plain.Dir = p.directory
	expected := harness.RunCommand(t, plain).RequireSuccess(t)
	result := p.runMake()
	require.Equal(t, expected, result.RequireSuccess(t))
	for _, output := range []string{"unit.o", "closed.o"} {
		require.Contains(t, []string{"node", "cache"}, listLocations(result.Stderr)[output], result.Stderr)
	}
}

func TestLimitsAndClosedDescriptorsOfARecipeApply(t *testing.T) {
	t.Parallel()
	p := newProject(t, harness.BorrowCluster(t), map[string]string{
		"Makefile": "all:\n>@ulimit -c 0; ulimit -f 0; $(CC) -c unit.c 2>/dev/null || echo failed\n>@$(CC) -c unit.c 2>&- || echo failed\n", "unit.c": "#warning text\nint unit;\n",
	})
	plain := exec.Command("make", "-s")
	plain.Dir = p.directory
	expected := harness.RunCommand(t, plain).RequireSuccess(t)
	require.Contains(t, expected, "failed")
	result := p.runMake()
	require.Equal(t, expected, result.RequireSuccess(t))
	require.Empty(t, listLocations(result.Stderr))
}

func TestOutputThatTheRecipeHasOpenKeepsItsInode(t *testing.T) {
	t.Parallel()
	p := newProject(t, harness.BorrowCluster(t), map[string]string{
		"Makefile": "all:\n>@{ $(CC) -MMD -MF unit.d -c unit.c -o unit.o; echo extra; } >>unit.d\n>@{ $(CC) -E -P unit.c -o unit.i; cat; } <unit.i\n",
		"unit.c":   "int unit;\n", "unit.i": "old\n", "unit.d": "old\n",
	})
	result := p.runMake()
	require.Equal(t, "int unit;\n", result.RequireSuccess(t))
	require.Equal(t, 2, strings.Count(result.Stderr, " open\n"), result.Stderr)
	require.Equal(t, "unit.o: unit.c\nextra\n", harness.ReadFile(t, p.getPath("unit.d")))
}

// startWaitingCompilation returns once recipe has a compilation that waits for the pool, all of whose slots are taken.
func startWaitingCompilation(t *testing.T, recipe string) (p *project, client *exec.Cmd) {
	cluster := harness.StartCluster(t, 3, "--slots", "1")
	takeAllSlots(t, cluster)
	p = newProject(t, cluster, map[string]string{"Makefile": "all:\n>" + recipe + "\n", "unit.c": "int unit;\n"})
	client, _ = p.startMake()
	harness.WaitUntil(t, "the compiler sleeps", func() bool {
		pid, _ := os.ReadFile(p.getPath("pid"))
		call, _ := os.ReadFile("/proc/" + strings.TrimSpace(string(pid)) + "/syscall")
		return strings.HasPrefix(string(call), "34 ") // This is pause on amd64.
	})
	return p, client
}

func TestCompilerThatWaitsForThePoolGetsSignals(t *testing.T) {
	t.Parallel()
	p, client := startWaitingCompilation(t, "$(CC) -c unit.c & echo $$! >pid; wait $$!; echo $$? >status")
	pid, err := strconv.Atoi(strings.TrimSpace(harness.ReadFile(t, p.getPath("pid"))))
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(pid, syscall.SIGTERM))
	require.NoError(t, client.Wait(), p.readLog())
	require.Equal(t, "143\n", harness.ReadFile(t, p.getPath("status")))
	require.NoFileExists(t, p.getPath("unit.o"))
}

func TestCompilerThatOutlivesMakeRunsLocally(t *testing.T) {
	t.Parallel()
	p, client := startWaitingCompilation(t, "($(CC) -c unit.c & echo $$! >pid; wait $$! && touch compiled) & until test -e end; do sleep 0.05; done")
	p.writeFile("end", "")
	require.NoError(t, client.Wait(), p.readLog())
	p.waitForFile("compiled")
	require.FileExists(t, p.getPath("unit.o"))
}

// An editor or a pager restores the terminal in its handler of SIGTSTP, and then stops itself.
func TestBuildContinuesAfterATerminalStop(t *testing.T) {
	t.Parallel()
	p := newProject(t, harness.BorrowCluster(t), map[string]string{
		"Makefile": "all: pipe\n>trap 'kill -STOP $$$$' TSTP; echo $$$$ >pid; touch waiting; read line <pipe; $(CC) -c unit.c\npipe:\n>mkfifo pipe\n", "unit.c": "int unit;\n",
	})
	client, _ := p.startMake()
	p.waitForFile("waiting")
	pipe, err := os.OpenFile(p.getPath("pipe"), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer pipe.Close()
	hasState := func(pid any, state string) bool {
		return strings.Contains(harness.ReadFile(t, "/proc/"+strings.TrimSpace(fmt.Sprint(pid))+"/status"), "State:\t"+state)
	}
	shell := harness.ReadFile(t, p.getPath("pid"))
	harness.WaitUntil(t, "the recipe reads the pipe", func() bool { return hasState(shell, "S") })
	// This is the order in which the tracer stops before it has seen the signal.
	require.NoError(t, client.Process.Signal(syscall.SIGSTOP))
	harness.WaitUntil(t, "all threads of the client have stopped", func() bool {
		threads, err := os.ReadDir(fmt.Sprint("/proc/", client.Process.Pid, "/task"))
		require.NoError(t, err)
		return !slices.ContainsFunc(threads, func(thread os.DirEntry) bool { return !hasState(thread.Name(), "T") })
	})
	require.NoError(t, syscall.Kill(-client.Process.Pid, syscall.SIGTSTP))
	harness.WaitUntil(t, "the recipe has stopped", func() bool { return hasState(shell, "t") })
	require.NoError(t, syscall.Kill(-client.Process.Pid, syscall.SIGCONT))
	_, err = pipe.WriteString("\n")
	require.NoError(t, err)
	p.waitForFile("unit.o")
	require.NoError(t, client.Wait(), p.readLog())
}

// Two stops for each byte made this loop 50 times slower.
func TestShellWithManySystemCallsIsNotFollowed(t *testing.T) {
	t.Parallel()
	p := newProject(t, harness.BorrowCluster(t), map[string]string{
		"Makefile": "all:\n>@while read line; do :; done <lines; grep ^voluntary_ctxt_switches /proc/$$$$/status; $(CC) -c unit.c\n",
		"lines":    strings.Repeat("123456789\n", 40_000), "unit.c": "int unit;\n",
	})
	result := p.runMake()
	stopCount, err := strconv.Atoi(strings.Fields(result.RequireSuccess(t))[1])
	require.NoError(t, err)
	require.Less(t, stopCount, 400_000)
	require.Equal(t, "client", listLocations(result.Stderr)["unit.o"], result.Stderr)
}
