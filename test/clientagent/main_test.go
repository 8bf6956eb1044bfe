//go:build linux

// Package clientagent_test runs builds whose client is a member, with the client in a process of its own.
package clientagent_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.starlark.net/starlark"

	"allstop/internal/client"
	"allstop/internal/client/clientagent"
	"allstop/internal/exec/command"
	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// programVariable makes the test binary the client of the build program that it names.
const programVariable = "ALLSTOP_TEST_CLIENT_PROGRAM"

func TestMain(m *testing.M) {
	command.RunHelperIfRequested()
	program := os.Getenv(programVariable)
	if program == "" {
		harness.RunLongTests(m)
	} else if err := runClient(context.Background(), program); err != nil {
		fmt.Fprintln(os.Stderr, "test client:", err)
		os.Exit(1)
	}
}

// runClient prints the id of the build, and returns at its end. It answers call_client(payload) with payload, which it appends
// to the file "calls" unless it is a number. For run_on_client(name) it runs the script name.sh, and answers with the exit code.
func runClient(ctx context.Context, program string) error {
	config, err := client.LoadConfig(os.Getenv(client.ConfigVariable))
	if err != nil {
		return err
	}
	pool, err := client.New(config)
	if err != nil {
		return err
	}
	runner, err := command.NewInPlaceRunner(command.FreezerAuto)
	if err != nil {
		return err
	}
	defer runner.Close()
	var agent *clientagent.Agent
	handleCall := func(ctx context.Context, call *clientagent.Call) (answer starlark.Value, err error) {
		name, isText := starlark.AsString(call.Payload)
		switch {
		case call.IsCommand:
			result, err := agent.RunCommand(ctx, call, command.Process{Argv: []string{"/bin/sh", name + ".sh"}, Env: os.Environ(), WorkPath: filepath.Dir(program)})
			return starlark.MakeInt(result.Code), err
		case name == "refuse":
			return nil, errors.New("the test client refuses this call")
		case isText:
			return call.Payload, errors.Join(agent.RunEffect(ctx, func() { err = appendLine("calls", name) }), err)
		}
		return call.Payload, nil
	}
	if agent, err = clientagent.New(clientagent.Config{Pool: pool, Commands: runner.NewGroup("test"), HandleCall: handleCall}); err != nil {
		return err
	}
	defer agent.Close()
	prepared, err := client.PrepareBuild(ctx, client.Submission{File: program})
	if err != nil {
		return err
	}
	prepared.Options.ClientKeyDigest = agent.GetKeyDigest()
	status, err := pool.SubmitBuild(ctx, prepared)
	if err != nil {
		return err
	}
	agent.JoinBuild(status.Build)
	fmt.Println(client.FormatBuildID(status.Build))
	<-agent.Done()
	return agent.Err()
}

func appendLine(path, line string) error {
	file, err := os.OpenFile(path, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, line)
	return errors.Join(err, file.Close())
}

// tickScript appends its pid to "starts", and then a line to "ticks" every 10 ms until the file "release" exists.
const tickScript = `echo $$ >> starts
echo started
until test -e release; do echo tick >> ticks; sleep 0.01; done
`

// testBuild is a build with its client.
type testBuild struct {
	*harness.Cluster
	t         testing.TB
	id        string
	directory string
	process   *exec.Cmd
}

// startBuild starts a client for source, in a directory that has tick.sh and the scripts given by name.
func startBuild(t testing.TB, cluster *harness.Cluster, source string, scripts map[string]string) *testBuild {
	t.Helper()
	program := harness.WriteProgram(t, source)
	b := &testBuild{Cluster: cluster, t: t, directory: filepath.Dir(program), process: exec.CommandContext(harness.NewContext(t), os.Args[0])}
	require.NoError(t, os.WriteFile(b.getPath("tick.sh"), []byte(tickScript), 0o644))
	for name, script := range scripts {
		require.NoError(t, os.WriteFile(b.getPath(name+".sh"), []byte(script), 0o644))
	}
	b.process.Dir, b.process.Stderr = b.directory, os.Stderr
	b.process.Env = slices.Concat(harness.NewCommand(t.Context()).Env, []string{programVariable + "=" + program, client.ConfigVariable + "=" + cluster.ConfigPath})
	stdout, err := b.process.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, b.process.Start())
	t.Cleanup(func() {
		_ = b.process.Process.Kill() // It has usually exited.
		_ = b.process.Wait()
	})
	line, err := bufio.NewReader(stdout).ReadString('\n')
	require.NoError(t, err)
	b.id = strings.TrimSpace(line)
	return b
}

func (b *testBuild) getPath(name string) string { return filepath.Join(b.directory, name) }

func (b *testBuild) readFile(name string) string { return e2e.ReadFile(b.getPath(name)) }

// runOnBuild runs a subcommand of allstop that must succeed, with the build as its first argument.
func (b *testBuild) runOnBuild(subcommand string, arguments ...string) string {
	b.t.Helper()
	return b.RunAllstop(append([]string{subcommand, b.id}, arguments...)...).RequireSuccess(b.t)
}

func (b *testBuild) signalClient(signal syscall.Signal) {
	b.t.Helper()
	harness.SignalProcess(b.t, b.process.Process, signal)
}

// waitForTicks returns once a run of tick.sh has written another line.
func (b *testBuild) waitForTicks() {
	b.t.Helper()
	previous := b.readFile("ticks")
	harness.WaitUntil(b.t, "the command ticks", func() bool { return b.readFile("ticks") != previous })
}

// waitForSnapshot refreshes the stop until its snapshot satisfies condition.
func (b *testBuild) waitForSnapshot(description string, condition func(dapclient.Snapshot) bool) (snapshot dapclient.Snapshot) {
	b.t.Helper()
	harness.WaitUntil(b.t, description, func() bool {
		b.runOnBuild("refresh")
		snapshot = b.InspectBuild(b.id)
		return condition(snapshot)
	})
	return snapshot
}

func (b *testBuild) pauseCompletely() dapclient.Snapshot {
	b.t.Helper()
	b.runOnBuild("pause")
	return b.waitForSnapshot("the stop is complete", func(snapshot dapclient.Snapshot) bool { return snapshot.Complete })
}

// releaseCommand lets tick.sh exit, and checks that the build then succeeds with the JSON value expected.
func (b *testBuild) releaseCommand(expected string) {
	b.t.Helper()
	e2e.CreateFile(b.t, b.getPath("release"))
	e2e.RequireResult(b.t, expected, b.WaitForBuild(b.id))
	require.NoError(b.t, b.process.Wait())
}
