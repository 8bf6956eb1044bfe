//go:build linux

package ninjaparity_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/test/harness"
)

// commonRules begin each manifest.
const commonRules = `rule run
  command = $script
  description = RUN $out
rule cc
  command = cc $flags -MD -MF $out.d -c $in -o $out
  description = CC $out
  depfile = $out.d
  deps = gcc
rule link
  command = cc $in -o $out $flags
  description = LINK $out
`

// evaluateProgram runs its argument as a script. It is the program that withRemoteScripts passes to --remote.
const evaluateProgram = "../tools/evaluate"

// project is a source directory, whose subdirectory "out" is the build directory. Paths are relative to the source directory.
type project struct {
	t         *testing.T
	mode      mode
	cluster   *harness.Cluster
	directory string
	manifest  string
	gate      *gate
	// environment is added to that of the test, for the tool and for runShell.
	environment []string
	// wrapper is a command line that precedes that of the tool.
	wrapper []string
	// buildTimeout turns a build that hangs into a failure.
	buildTimeout time.Duration
}

func newProject(t *testing.T, mode mode) *project {
	p := &project{t: t, mode: mode, directory: filepath.Join(harness.CreateSearchableDirectory(t), "my projèct"), gate: newGate(t), buildTimeout: harness.Timeout}
	if mode == withPool || mode == withRemoteScripts {
		p.cluster = harness.BorrowCluster(t)
	}
	p.writeFile("tools/wait-at-gate", p.gate.formatProgram())
	p.writeFile("tools/evaluate", "#!/bin/sh\nexec sh -c \"$1\"\n")
	p.addStatements(commonRules)
	return p
}

func (p *project) getPath(name string) string { return filepath.Join(p.directory, name) }

// waitForClockTick returns once new files get a later modification time than all existing ones.
func waitForClockTick() {
	start := time.Now()
	for coarse := (unix.Timespec{}); !time.Unix(coarse.Unix()).After(start); time.Sleep(time.Millisecond) {
		_ = unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &coarse) // It fails only for an unknown clock.
	}
}

// writeFile writes content in place, at a time after all earlier writes. A new file is executable if it begins with #!.
func (p *project) writeFile(name, content string) {
	p.t.Helper()
	permissions := os.FileMode(0o644)
	if strings.HasPrefix(content, "#!") {
		permissions = 0o755
	}
	waitForClockTick()
	require.NoError(p.t, os.MkdirAll(filepath.Dir(p.getPath(name)), 0o755))
	require.NoError(p.t, os.WriteFile(p.getPath(name), []byte(content), permissions))
}

func (p *project) readFile(name string) string {
	p.t.Helper()
	return harness.ReadFile(p.t, p.getPath(name))
}

func (p *project) requireFile(name, expected string) {
	p.t.Helper()
	require.Equal(p.t, expected, p.readFile(name), "content of %s", name)
}

func (p *project) getModificationTime(name string) time.Time {
	p.t.Helper()
	info, err := os.Stat(p.getPath(name))
	require.NoError(p.t, err)
	return info.ModTime()
}

// runShell runs script as the user, in the source directory, and returns its standard output.
func (p *project) runShell(script string) string {
	p.t.Helper()
	waitForClockTick()
	command := exec.CommandContext(harness.NewContext(p.t), "sh", "-ec", script)
	command.Dir, command.Env = p.directory, slices.Concat(p.newAllstopCommand().Env, p.environment)
	return harness.RunCommand(p.t, command).RequireSuccess(p.t)
}

func (p *project) addStatements(statements string) {
	p.manifest += statements
	p.writeFile("out/build.ninja", p.manifest)
}

// editManifest replaces each occurrence of oldText.
func (p *project) editManifest(oldText, newText string) {
	require.Contains(p.t, p.manifest, oldText)
	p.manifest = strings.ReplaceAll(p.manifest, oldText, newText)
	p.addStatements("")
}

// formatEdge returns a build statement that runs script in the build directory. paths is "OUTPUTS: INPUTS".
func formatEdge(paths, script string, bindings ...string) string {
	outputs, inputs, _ := strings.Cut(paths, ":")
	lines := []string{fmt.Sprintf("build %s: run%s", outputs, inputs), "script = " + strings.ReplaceAll(script, "$", "$$")}
	return strings.Join(append(lines, bindings...), "\n  ") + "\n"
}

// wrapScript returns a command that runs script through evaluateProgram.
func wrapScript(script string) string {
	return evaluateProgram + " '" + strings.ReplaceAll(script, "'", `'\''`) + "'"
}

// addEdge adds an edge of formatEdge, which may run on the pool in the mode withRemoteScripts.
func (p *project) addEdge(paths, script string, bindings ...string) {
	if p.mode == withRemoteScripts {
		script = wrapScript(script)
	}
	p.addStatements(formatEdge(paths, script, bindings...))
}

// addObservedEdge adds an edge of a --remote program in every mode.
func (p *project) addObservedEdge(paths, script string, bindings ...string) {
	p.writeFile(".allstopremote", filepath.Base(evaluateProgram))
	p.addScript(paths, wrapScript(script), bindings...)
}

// addScript adds an edge that runs script as it is in every mode.
func (p *project) addScript(paths, script string, bindings ...string) {
	p.addStatements(formatEdge(paths, script, bindings...))
}

func (p *project) newAllstopCommand(arguments ...string) *exec.Cmd {
	if p.cluster != nil {
		return p.cluster.NewCommand(arguments...)
	}
	return harness.NewCommand(harness.NewContext(p.t), arguments...)
}

// newBuildCommand returns the command of the tool of toolMode, which need not be the mode of the project.
func (p *project) newBuildCommand(toolMode mode, arguments ...string) *exec.Cmd {
	commandLine := []string{harness.GetBinary(), "ninja"}
	switch toolMode {
	case underNinja:
		commandLine = []string{findProgram(p.t, "ninja")}
		if _, err := os.Stat(p.getPath("tools/bin/ninja")); err == nil {
			commandLine = []string{p.getPath("tools/bin/ninja")}
		}
	case withRemoteScripts:
		// Without a label, a small rebuild stays on the client. Without a workspace, so does a script that reads an undeclared source.
		commandLine = append(commandLine, "--remote", filepath.Base(evaluateProgram), "--label", "os=linux", "--workspace", p.directory)
	}
	commandLine = slices.Concat(p.wrapper, commandLine, []string{"-C", p.getPath("out")}, arguments)
	ctx, cancel := context.WithTimeout(context.Background(), p.buildTimeout)
	p.t.Cleanup(cancel)
	command := exec.CommandContext(ctx, commandLine[0], commandLine[1:]...)
	command.Env, command.WaitDelay = slices.Concat(p.newAllstopCommand().Env, p.environment), time.Second
	waitForClockTick()
	return command
}

// installNinja makes program the `ninja` of the project's PATH.
func (p *project) installNinja(program string) {
	require.NoError(p.t, os.MkdirAll(p.getPath("tools/bin"), 0o755))
	require.NoError(p.t, os.Symlink(program, p.getPath("tools/bin/ninja")))
	p.prependToPath("tools/bin")
}

func (p *project) prependToPath(directory string) {
	p.environment = append(p.environment, "PATH="+p.getPath(directory)+":"+os.Getenv("PATH"))
}

func (p *project) runBuild(arguments ...string) harness.Result {
	p.t.Helper()
	return harness.RunCommand(p.t, p.newBuildCommand(p.mode, arguments...))
}

// requireBuild runs a build that must succeed, and returns its standard output.
func (p *project) requireBuild(arguments ...string) string {
	p.t.Helper()
	return p.runBuild(arguments...).RequireSuccess(p.t)
}

// requireFailedBuild runs a build in which an edge must fail, and returns its standard output.
func (p *project) requireFailedBuild(arguments ...string) string {
	p.t.Helper()
	result := p.runBuild(arguments...)
	require.Equal(p.t, 1, result.ExitCode, "stdout: %s\nstderr: %s", result.Stdout, result.Stderr)
	return result.Stdout
}

// runNinja runs Ninja itself, whatever the mode of the project.
func (p *project) runNinja(arguments ...string) string {
	p.t.Helper()
	return harness.RunCommand(p.t, p.newBuildCommand(underNinja, arguments...)).RequireSuccess(p.t)
}

// requireNoWork checks that neither Ninja nor the tool of the project has an edge to run.
func (p *project) requireNoWork(targets ...string) {
	p.t.Helper()
	result := harness.RunCommand(p.t, p.newBuildCommand(underNinja, append([]string{"-n", "-d", "explain"}, targets...)...))
	require.Contains(p.t, result.RequireSuccess(p.t), "no work to do", "Ninja has work: %s", result.Stderr)
	require.NotContains(p.t, result.Stdout+result.Stderr, "warning")
	result = p.runBuild(append([]string{"-d", "explain"}, targets...)...)
	require.Contains(p.t, result.RequireSuccess(p.t), "no work to do", result.Stderr)
}

// removeOutputs leaves only the manifest in the build directory, as in a new checkout.
func (p *project) removeOutputs() {
	require.NoError(p.t, os.RemoveAll(p.getPath("out")))
	p.addStatements("")
}

// countCacheHits runs a clean build, and returns how many edges the cache answered. Only edges that ran on the pool are cached.
func (p *project) countCacheHits(arguments ...string) int {
	p.t.Helper()
	p.removeOutputs()
	type report struct{ Result struct{ Cached int } }
	return harness.DecodeJSON[report](p.t, p.requireBuild(append(arguments, "--json")...)).Result.Cached
}

// runningBuild is a tool that runs in the background.
type runningBuild struct {
	t       *testing.T
	command *exec.Cmd
	output  bytes.Buffer
	ended   chan struct{}
}

func startCommand(t *testing.T, command *exec.Cmd) *runningBuild {
	b := &runningBuild{t: t, command: command, ended: make(chan struct{})}
	if command.Stdout == nil {
		command.Stdout, command.Stderr = &b.output, &b.output
	}
	require.NoError(t, command.Start())
	go func() {
		_ = command.Wait() // ProcessState has the result.
		close(b.ended)
	}()
	t.Cleanup(func() {
		_ = command.Process.Kill() // It has usually ended.
		<-b.ended
	})
	return b
}

func (b *runningBuild) waitForExit() (exitCode int) {
	<-b.ended
	return b.command.ProcessState.ExitCode()
}

func (b *runningBuild) requireSuccess() {
	b.t.Helper()
	require.Zero(b.t, b.waitForExit(), "output: %s", &b.output)
}

// startUntilGate closes the gate, starts a build, and returns once one of its commands waits there.
func (p *project) startUntilGate(arguments ...string) *runningBuild {
	p.t.Helper()
	p.gate.closeGate()
	build := startCommand(p.t, p.newBuildCommand(p.mode, arguments...))
	p.gate.waitForArrival(build)
	return build
}

// buildWithEdit runs a build that must succeed, and runs the user's script while a command waits at the gate.
func (p *project) buildWithEdit(script string, arguments ...string) {
	p.t.Helper()
	build := p.startUntilGate(arguments...)
	p.runShell(script)
	p.gate.openGate()
	build.requireSuccess()
}

// addProgram adds edges that compile main.c with flags, and link it as out/app. The program prints expression, a C string.
func (p *project) addProgram(prologue, expression, flags string) {
	p.writeFile("main.c", fmt.Sprintf("#include <stdio.h>\n%s\nint main(void) { fputs(%s, stdout); return 0; }\n", prologue, expression))
	p.addStatements("build main.o: cc ../main.c\n  flags = " + flags + "\nbuild app: link main.o\n")
}

func (p *project) requireProgramOutput(expected string) {
	p.t.Helper()
	require.Equal(p.t, expected, p.runShell("out/app"))
}
