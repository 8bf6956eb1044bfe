// Package bazel_test runs real Bazel, and requests of the Remote Execution API, on local pools.
package bazel_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// workspace is a copy of testdata/workspace with a Bazel server of its own.
type workspace struct {
	t       *testing.T
	cluster *harness.Cluster
	// directory is that of the sources. program is called bazel, and starts once the file at gatePath exists.
	directory, program, gatePath string
}

func createWorkspace(t *testing.T, cluster *harness.Cluster) workspace {
	parent := t.TempDir()
	w := workspace{t, cluster, filepath.Join(parent, "workspace"), filepath.Join(parent, "bin", "bazel"), filepath.Join(parent, "gate")}
	require.NoError(t, os.CopyFS(w.directory, os.DirFS("testdata/workspace")))
	require.NoError(t, os.Mkdir(filepath.Dir(w.program), 0o755))
	script := fmt.Sprintf("#!/bin/sh\nuntil [ -e %s ]; do sleep 0.05; done\nexec bazel-7 --nohome_rc --max_idle_secs=600 --output_user_root=%s/output \"$@\"\n", w.gatePath, parent)
	require.NoError(t, os.WriteFile(w.program, []byte(script), 0o755))
	e2e.CreateFile(t, w.gatePath)
	t.Cleanup(func() {
		e2e.CreateFile(t, w.gatePath)
		w.runLocally("shutdown")
		// Bazel's output directories are read-only.
		require.NoError(t, exec.Command("chmod", "-R", "u+w", parent).Run())
	})
	return w
}

func (w workspace) runLocally(arguments ...string) harness.Result {
	command := exec.Command(w.program, arguments...)
	command.Dir = w.directory
	return harness.RunCommand(w.t, command)
}

func (w workspace) newCommand(arguments ...string) *exec.Cmd {
	command := w.cluster.NewCommand(append([]string{"bazel"}, arguments...)...)
	command.Dir, command.Env = w.directory, append(command.Env, "ALLSTOP_EXPLAIN=1", "PATH="+filepath.Dir(w.program)+":"+os.Getenv("PATH"))
	return command
}

// takeOutcome returns the exit code, verdicts and outputs of result, and removes the outputs.
func (w workspace) takeOutcome(result harness.Result) map[string]any {
	outcome := map[string]any{"exit code": result.ExitCode}
	for _, match := range regexp.MustCompile(`(?m)^(//:\w+) +([A-Z]+)`).FindAllStringSubmatch(result.Stdout, -1) {
		outcome[match[1]] = match[2]
	}
	for _, name := range []string{"answer.h", "libanswer.a", "libanswer.so", "app", "passing_test", "failing_test", "tree/directory/file"} {
		content, err := os.ReadFile(filepath.Join(w.directory, "bazel-bin", name))
		require.NoError(w.t, err, result.Stderr)
		outcome[name] = string(content)
	}
	w.runLocally("clean").RequireSuccess(w.t)
	return outcome
}

func TestBazel(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "bazel-7", "g++")
	cluster := harness.StartCluster(t, 4, "--slots", "2")
	w := createWorkspace(t, cluster)
	expected := w.takeOutcome(w.runLocally("test", "//..."))
	require.Subset(t, expected, map[string]any{"exit code": 3, "//:passing_test": "PASSED", "//:failing_test": "FAILED"})

	// A cold build, and its cut.
	result := harness.RunCommand(t, w.newCommand("test", "//..."))
	require.Equal(t, expected, w.takeOutcome(result))
	summary := regexp.MustCompile(`(b-\d+): failed: \d+ actions on the pool, 0 cache hits, 0 on this machine`).FindStringSubmatch(result.Stderr)
	require.NotNil(t, summary, result.Stderr)
	require.Equal(t, "failed", e2e.FindThread(t, cluster.InspectBuild(summary[1]), "//:failing_test TestRunner").Activity)

	// A warm build.
	result = harness.RunCommand(t, w.newCommand("build", "//..."))
	require.Regexp(t, `succeeded: 0 actions on the pool, \d+ cache hits, 0 on this machine`, result.Stderr)
	w.runLocally("clean").RequireSuccess(t)

	// Breakpoints on a mnemonic and on a target, and the death of the node that has hit the latter during its stop.
	require.NoError(t, os.Remove(w.gatePath))
	var stdout strings.Builder
	command := w.newCommand("test", "//...")
	command.Stdout = &stdout
	bazel := startCommand(t, command)
	var adapter *dapclient.Client
	ctx := t.Context()
	setBreakpoint := func(breakpoints ...dapclient.Object) error {
		return adapter.CallAdapter(ctx, "setFunctionBreakpoints", dapclient.Object{"breakpoints": append([]dapclient.Object{}, breakpoints...)}, nil)
	}
	attachAdapter := func(breakpoint dapclient.Object) {
		adapter, ctx = cluster.StartAdapter(), harness.NewContext(t)
		require.NoError(t, adapter.BeginSession(ctx, "attach", dapclient.Object{"build": bazel.waitForBuild(), "config": cluster.ConfigPath}, func() error {
			return errors.Join(adapter.CallAdapter(ctx, "setExceptionBreakpoints", dapclient.Object{"filters": []string{}}, nil), setBreakpoint(breakpoint))
		}))
		e2e.CreateFile(t, w.gatePath)
	}
	attachAdapter(dapclient.Object{"name": "Genrule"})
	waitForHit := func(name string) dapclient.Thread {
		stop, err := adapter.WaitForStop(ctx)
		require.NoError(t, err)
		thread := e2e.FindThread(t, harness.WaitForCompleteSnapshot(t, adapter), name)
		require.Equal(t, thread.ID, stop.ThreadId)
		return thread
	}
	thread := waitForHit("//:header Genrule")
	require.NoError(t, setBreakpoint(dapclient.Object{"name": "//:app", "condition": `mnemonic == "CppLink"`}))
	require.NoError(t, adapter.ContinueBuild(ctx, thread.ID))
	thread = waitForHit("//:app CppLink")
	require.NoError(t, setBreakpoint())
	cluster.KillMember(thread.Node)
	require.NoError(t, adapter.ContinueBuild(ctx, thread.ID))
	require.Error(t, bazel.Wait())
	require.Equal(t, expected, w.takeOutcome(harness.Result{Stdout: stdout.String(), Stderr: e2e.ReadFile(bazel.logPath), ExitCode: bazel.ProcessState.ExitCode()}))

	// Native breakpoints in a test, on the editor's path of a source and on a function, and an interrupt during the stop.
	require.NoError(t, os.Remove(w.gatePath))
	bazel = startCommand(t, w.newCommand("test", "--compilation_mode=dbg", "//:passing_test"))
	attachAdapter(dapclient.Object{"name": "TestRunner"})
	thread = waitForHit("//:passing_test TestRunner")
	require.NoError(t, setBreakpoint(dapclient.Object{"name": "get_answer"}))
	source := dapclient.Object{"path": filepath.Join(w.directory, "main.cc")}
	require.NoError(t, adapter.CallAdapter(ctx, "setBreakpoints", dapclient.Object{"source": source, "breakpoints": []dapclient.Object{{"line": 5}}}, nil))
	for _, expected := range [][2]string{{"main", "main.cc"}, {"get_answer", "answer.cc"}} {
		require.NoError(t, adapter.ContinueBuild(ctx, thread.ID))
		thread = waitForHit("//:passing_test TestRunner")
		frames, err := adapter.GetStack(ctx, thread.ID)
		require.NoError(t, err)
		require.Equal(t, expected[0], frames[0].Name)
		require.Equal(t, filepath.Join(w.directory, expected[1]), frames[0].Source.Path)
		require.True(t, expected[0] != "main" || frames[0].Line == 5, frames[0])
	}
	require.NoError(t, bazel.Cancel())
	require.Error(t, bazel.Wait())
	require.Equal(t, 8, bazel.ProcessState.ExitCode())
	require.Equal(t, "cancelled", cluster.WaitForBuild(bazel.waitForBuild()).State)

	// An external repository with exclusions.
	library := filepath.Join(filepath.Dir(w.directory), "library")
	require.NoError(t, os.CopyFS(library, fstest.MapFS{
		"WORKSPACE": {}, ".allstopignore": {Data: []byte("licensed\n")}, "licensed": {Data: []byte("text")}, "public": {},
		"BUILD": {Data: []byte(`[genrule(name = "copy_" + name, srcs = [name], outs = [name + ".copy"], cmd = "cp $< $@") for name in ["licensed", "public"]]`)},
	}))
	// No command but a build accepts this option file.
	require.NoError(t, os.WriteFile(library+".bazelrc", []byte("build -- @library//:copy_public\n"), 0o644))
	harness.RunCommand(t, w.newCommand("--bazelrc="+library+".bazelrc", "build", "--override_repository=library="+library)).RequireSuccess(t)
	result = harness.RunCommand(t, w.newCommand("build", "--override_repository=library="+library, "@library//:copy_licensed"))
	require.NotZero(t, result.ExitCode)
	require.Regexp(t, `(?s)an .allstopignore excludes \S+/library/licensed.* 0 actions on the pool, 0 cache hits`, result.Stderr)

	// A workspace with exclusions.
	e2e.CreateFile(t, filepath.Join(w.directory, "stubs", ".allstopignore"))
	result = harness.RunCommand(t, w.newCommand("build", "//..."))
	require.Equal(t, 2, result.ExitCode)
	require.Contains(t, result.Stderr, ".allstopignore")
}
