//go:build linux

package promises

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

// runningNinja is the client of the only build of its cluster.
type runningNinja struct {
	*exec.Cmd
	build, coordinator string
}

// startBuild returns once the build has written a file that matches pattern.
func (p *ninjaProject) startBuild(pattern string) runningNinja {
	command := p.newCommand()
	require.NoError(p.t, command.Start())
	harness.WaitUntil(p.t, "the build writes "+pattern, func() bool {
		matches, _ := filepath.Glob(p.getPath(pattern))
		return len(matches) > 0
	})
	listing := harness.DecodeJSON[struct {
		Builds []struct{ Build, Coordinator string }
	}](p.t, p.cluster.RunAllstop("ps", "--json").RequireSuccess(p.t))
	return runningNinja{command, listing.Builds[0].Build, listing.Builds[0].Coordinator}
}

// The edits come after the first edges have read their sources. No later edge can pass the edge "barrier" before the fault.
func TestEditsDuringAFaultReachTheNextBuild(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "ninja")
	manifest := "rule remote\n  command = ../tool $out $in\nrule local\n  command = sh ../tool $out $in; test -n \"$$(pwd)\"\n" +
		"rule wait\n  command = until test -e ../release; do sleep 0.05; done; touch $out\nbuild barrier: wait\n"
	for chain := range 8 {
		manifest += fmt.Sprintf("build a%d: remote ../%[1]d.txt\nbuild b%[1]d: remote a%[1]d ../%d.txt\n", chain, (chain+1)%8)
		manifest += fmt.Sprintf("build c%d: local b%[1]d || barrier\nbuild d%[1]d: remote c%[1]d a%[1]d\n", chain)
	}
	const script = `printf '#!/bin/sh\noutput=$1; shift; cat "$@" > $output; sleep 0.5\n' > tool; chmod +x tool; echo tool > .allstopremote
		for index in $(seq 0 7); do echo old$index > $index.txt; done`
	for name, fault := range map[string]struct {
		inject           func(*testing.T, *harness.Cluster, runningNinja)
		expectedExitCode int
	}{
		"node":        {func(_ *testing.T, cluster *harness.Cluster, _ runningNinja) { cluster.KillMember("node-1") }, 0},
		"coordinator": {func(_ *testing.T, cluster *harness.Cluster, r runningNinja) { cluster.KillMember(r.coordinator) }, 0},
		"killed client": {func(t *testing.T, _ *harness.Cluster, r runningNinja) {
			require.NoError(t, r.Process.Kill())
		}, -1},
		"suspended client": {func(t *testing.T, _ *harness.Cluster, r runningNinja) {
			harness.SignalProcess(t, r.Process, syscall.SIGSTOP)
			time.Sleep(5 * time.Second) // A node that is silent for 4 s is declared dead.
			harness.SignalProcess(t, r.Process, syscall.SIGCONT)
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newNinjaProject(t, harness.StartCluster(t, 4), "checkout", manifest, script)
			running := p.startBuild("out/a?")
			p.runScript("for index in 0 2 4 6; do echo new$index > $index.txt; done")
			fault.inject(t, p.cluster, running)
			p.runScript("touch release")
			_ = running.Wait() // The exit code is checked.
			require.Equal(t, fault.expectedExitCode, running.ProcessState.ExitCode())
			p.requireOutputsOfNinja(p.runBuild())
		})
	}
}

func TestStoppedBuildDoesNotResumeWhenItsClientLosesThePool(t *testing.T) {
	t.Parallel()
	const manifest = "rule run\n  command = echo $out >> ../starts; until test -e ../release; do sleep 0.05; done; touch $out\nbuild first: run\nbuild second: run first\n"
	p := newNinjaProject(t, harness.StartCluster(t, 3, "--controllers", "1"), "checkout", manifest, "true")
	running := p.startBuild("starts")
	pauseWhen(t, p.cluster, running.build, func(dapclient.Snapshot) bool { return true })
	require.NoError(t, os.WriteFile(p.getPath("release"), nil, 0o644))
	p.cluster.KillMember(running.coordinator)
	time.Sleep(40 * time.Second) // The client of a running build would have begun to finish alone.
	harness.SignalProcess(t, running.Process, syscall.SIGINT)
	require.EqualError(t, running.Wait(), "exit status 130")
	require.Equal(t, "first\n", harness.ReadFile(t, p.getPath("starts")))
}

// No local command is running, which would by itself keep the client from finishing alone.
func TestStoppedRemoteEdgeDoesNotStartOnAClientThatLosesThePool(t *testing.T) {
	t.Parallel()
	const manifest = "rule local\n  command = touch $out && test -n \"$$(pwd)\"\nrule remote\n  command = ../tool\nbuild first: local\nbuild second: remote first\n"
	const script = `printf '#!/bin/sh\ntouch started; exec sleep 600\n' > tool; chmod +x tool; echo tool > .allstopremote`
	p := newNinjaProject(t, harness.StartCluster(t, 3, "--controllers", "1"), "checkout", manifest, script)
	running := p.startBuild("out/first")
	pauseWhen(t, p.cluster, running.build, func(snapshot dapclient.Snapshot) bool { return findThread(snapshot, "second").Activity == "command" })
	p.cluster.KillMember(running.coordinator)
	time.Sleep(40 * time.Second) // The client of a running build would have begun to finish alone.
	harness.SignalProcess(t, running.Process, syscall.SIGINT)
	require.EqualError(t, running.Wait(), "exit status 130")
	require.NoFileExists(t, p.getPath("out/started"), "the writes of a command on a node are private")
}
