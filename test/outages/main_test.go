//go:build linux

// Package outages_test tests that builds and stops outlast the sleep of their client, an outage of the controllers, and the loss of nodes.
package outages_test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestMain(m *testing.M) { harness.RunLongTests(m) }

// newCommand returns a command without a timeout, which must outlast a long sleep. Its local commands see IS_CLIENT.
func newCommand(cluster *harness.Cluster, arguments ...string) *exec.Cmd {
	command := cluster.NewCommand(arguments...)
	command.Cancel, command.WaitDelay, command.Env = nil, 0, append(command.Env, "IS_CLIENT=1")
	// A suspended client would get SIGHUP if the process group of the test became orphaned.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	return command
}

// process is a client in the background.
type process struct {
	t       *testing.T
	command *exec.Cmd
	input   io.WriteCloser
	exited  chan struct{}

	mutex  sync.Mutex
	output bytes.Buffer
	// matchedSize is the size of the output up to the last match of waitForOutput.
	matchedSize int
}

func startProcess(t *testing.T, cluster *harness.Cluster, arguments ...string) *process {
	p := &process{t: t, command: newCommand(cluster, arguments...), exited: make(chan struct{})}
	var err error
	p.input, err = p.command.StdinPipe()
	require.NoError(t, err)
	p.command.Stdout, p.command.Stderr = p, p
	require.NoError(t, p.command.Start())
	go func() {
		defer close(p.exited)
		_ = p.command.Wait() // requireExit checks the exit code.
	}()
	t.Cleanup(func() {
		_ = p.command.Process.Kill() // It fails if the process has exited.
		if t.Failed() {
			t.Logf("output of %v:\n%s", arguments, p.getOutput())
		}
	})
	return p
}

func (p *process) Write(content []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.output.Write(content)
}

func (p *process) getOutput() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.output.String()
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// waitForOutput returns the last group of the next match of pattern.
func (p *process) waitForOutput(pattern string) (group string) {
	p.t.Helper()
	harness.WaitUntil(p.t, "the output matches "+pattern, func() bool {
		hasExited, output := p.hasExited(), p.getOutput()[p.matchedSize:]
		match := regexp.MustCompile(pattern).FindStringSubmatchIndex(output)
		if match == nil {
			require.False(p.t, hasExited, "the process has exited without a match of %s", pattern)
			return false
		}
		group, p.matchedSize = output[match[len(match)-2]:match[len(match)-1]], p.matchedSize+match[1]
		return true
	})
	return group
}

func (p *process) writeInput(text string) {
	_, err := io.WriteString(p.input, text)
	require.NoError(p.t, err)
}

// requireExit returns the whole output.
func (p *process) requireExit(exitCode int) string {
	p.t.Helper()
	harness.WaitUntil(p.t, "the process has exited", p.hasExited)
	require.Equal(p.t, exitCode, p.command.ProcessState.ExitCode())
	return p.getOutput()
}

// listClientProcesses returns pid, and its descendants that are watchdogs or the clients of a debugger's build.
func listClientProcesses(t *testing.T, pid int) []int {
	processes, err := procfs.AllProcs()
	require.NoError(t, err)
	pids := []int{pid}
	for _, candidate := range processes {
		if status, err := candidate.Stat(); err == nil && status.PPID == pid {
			if argv, _ := candidate.CmdLine(); slices.Contains([]string{"allstop watchdog", "allstop debugged-client"}, strings.Join(argv, " ")) {
				pids = append(pids, listClientProcesses(t, candidate.PID)...)
			}
		}
	}
	return pids
}

func signalProcesses(t *testing.T, pids []int, signal syscall.Signal) {
	for _, pid := range pids {
		require.NoError(t, syscall.Kill(pid, signal))
	}
}

// project is a source directory, whose subdirectory "out" is the build directory.
type project struct {
	t         *testing.T
	directory string
}

// newProject makes the files whose names end in .tool scripts that may run on the pool.
func newProject(t *testing.T, files map[string]string) *project {
	p := &project{t, harness.CreateSearchableDirectory(t)}
	p.writeFile(".allstopremote", "*.tool\n")
	for name, content := range files {
		if strings.HasSuffix(name, ".tool") || strings.HasSuffix(name, ".sh") {
			content = "#!/bin/sh\n" + content
		}
		p.writeFile(name, content)
	}
	return p
}

func (p *project) getPath(name string) string { return filepath.Join(p.directory, name) }

func (p *project) writeFile(name, content string) {
	require.NoError(p.t, os.MkdirAll(filepath.Dir(p.getPath(name)), 0o755))
	require.NoError(p.t, os.WriteFile(p.getPath(name), []byte(content), 0o755))
}

func (p *project) readFile(name string) string {
	p.t.Helper()
	return harness.ReadFile(p.t, p.getPath(name))
}

// workload is a build with a thread "target" that can take a breakpoint. Unless it is a Starlark build, a thread "local" is then running
// a command on the client, which appends a line to out/starts, and ends once the file "open" exists.
type workload struct {
	*project
	// program is the argument of a debugger, and arguments run it without one.
	program   string
	arguments []string
	// expression has the value expectedValue in the innermost frame of "target".
	expression, expectedValue string
	hasLocalCommand           bool
}

var localScripts = map[string]string{
	"local.sh":    "echo >>starts; until [ -e ../open ]; do sleep 0.1; done; echo local >local",
	"ready.sh":    "until [ -e starts ]; do sleep 0.1; done; touch ready; echo begun",
	"target.tool": `echo "target$IS_CLIENT" >target`,
}

var workloadConstructors = map[string]func(*testing.T) *workload{"starlark": newStarlarkWorkload, "ninja": newNinjaWorkload, "test": newTestWorkload}

func newStarlarkWorkload(t *testing.T) *workload {
	p := newProject(t, map[string]string{"build.star": `
def target(value):
    return value + 1

def main():
    print("begun")
    run_command(["sh", "-c", "until [ -e %s ]; do sleep 0.1; done" % get_param("gate", "/")])
    print("result", join_thread(spawn_thread(target, 41)))
`})
	program := p.getPath("build.star")
	return &workload{project: p, program: program, arguments: []string{"run", program}, expression: "value", expectedValue: "41"}
}

func newNinjaWorkload(t *testing.T) *workload {
	p := newProject(t, localScripts)
	p.writeFile("out/build.ninja", "rule run\n  command = $script\nbuild local: run\n  script = ../local.sh\nbuild ready: run\n  script = ../ready.sh\n"+
		"build target: run ready\n  script = ../target.tool\nbuild all: run local target\n  script = cat local target >all\n")
	return &workload{p, p.getPath("out/build.ninja"), []string{"ninja", "-C", p.getPath("out")}, "outputs", `["target"]`, true}
}

func newTestWorkload(t *testing.T) *workload {
	harness.SkipWithoutPrograms(t, "ctest")
	p := newProject(t, localScripts)
	p.writeFile("out/CTestTestfile.cmake", fmt.Sprintf(`
add_test(local %[1]s/local.sh)
add_test(ready %[1]s/ready.sh)
add_test(target %[1]s/target.tool)
add_test(all /bin/sh -c "cat local target >all")
set_tests_properties(local ready PROPERTIES FIXTURES_SETUP fixture)
set_tests_properties(target PROPERTIES DEPENDS ready)
set_tests_properties(all PROPERTIES DEPENDS "local;target")
`, p.directory))
	return &workload{p, p.getPath("out"), []string{"test", "-C", p.getPath("out"), "--workspace", p.directory, "--env", "IS_CLIENT="}, "name", `"target"`, true}
}

// requireOutputs checks that the local command has run once.
func (w *workload) requireOutputs() {
	w.t.Helper()
	if w.hasLocalCommand {
		require.Equal(w.t, "\n", w.readFile("out/starts"))
		require.Regexp(w.t, "^local\ntarget1?\n$", w.readFile("out/all"))
	}
}
