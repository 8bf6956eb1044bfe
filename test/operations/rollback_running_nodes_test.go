//go:build linux

package operations_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// The lost commands only save log lines, so none of them has changed the nodes' view.
func TestRunningNodesRefuseRollbackWithinOneBuild(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 2})
	controller, storagePath := p.controllers[0], p.controllers[0].getDataPath("raft.db")
	build := p.submitProgram(`
def main():
    line_count = 0
    while not is_released():
        print("step")
        line_count += 1
        sleep_ms(100)
    return line_count
`)
	countLines := func() int { return strings.Count(p.runClient("logs", build), "step") }
	p.waitForLog(build, "step")
	oldContent := readStableContent(t, storagePath)
	// These lines span more than the 2 s of silence that end a session, so each node has had a later heartbeat.
	minLineCount := countLines() + 40
	harness.WaitUntil(t, "further lines are saved", func() bool { return countLines() >= minLineCount })
	controller.killProcess()
	newestContent := readStableContent(t, storagePath)

	require.NoError(t, os.WriteFile(storagePath, oldContent, 0o600))
	controller.startProcess()
	for _, node := range p.nodes {
		node.waitForHealthReason("the controllers have lost state")
	}

	controller.killProcess()
	require.NoError(t, os.WriteFile(storagePath, newestContent, 0o600))
	controller.startProcess()
	p.waitUntilHealthy()
	p.releaseThreads()
	p.waitForBuild(build)
	p.requireResult(build, fmt.Sprint(countLines()))
}

func TestRefusalOfRestoredControllersIsAClusterError(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{controllerCount: 3, nodeCount: 2})
	restoreDisk := p.backUpDirectories(p.controllers...)
	startDaemons(p.controllers...)
	p.waitUntilHealthy()
	p.requireResult(p.submitProgram("def main(): return 1"), "1")
	restoreDisk()
	startDaemons(p.controllers...)
	for _, node := range p.nodes {
		node.waitForHealthReason("the controllers have lost state")
	}
	for _, controller := range p.controllers {
		harness.WaitUntil(t, "the controller has refused a node", func() bool { return strings.Contains(controller.readLog(), "refused node session") })
	}
	requireRefusal(t, p.runAs("operator", "ps"), 3, "the controllers have lost state")

	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "create.tool"), []byte("#!/bin/sh\n: > output\n"), 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "build.ninja"), []byte("rule create\n  command = sh create.tool\nbuild output: create create.tool\n"), 0o644))
	result := p.runAs("operator", "ninja", "-C", directory, "--remote", "sh", "--label", "name=n0")
	result.RequireSuccess(t)
	require.Contains(t, result.Stdout+result.Stderr, "the controllers have lost state")
	require.FileExists(t, filepath.Join(directory, "output"))
}
