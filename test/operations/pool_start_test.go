//go:build linux

package operations_test

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestRestoredPoolReusesNoIDThatOnlyLateNodesKnow(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 5})
	p.syncText("saved")
	early, late := p.nodes[:2], p.nodes[2:]
	stopDaemons(early...)
	restoreController := p.backUpDirectories(p.controllers...)
	startDaemons(p.controllers...)
	p.waitUntilHealthy()
	lostBuild := p.syncText("lost")

	stopDaemons(late...)
	restoreController()
	p.controllers[0].declareRestore()
	startDaemons(slices.Concat(early, p.controllers)...)
	p.waitUntilHealthy()
	submissions := make(chan string, 1)
	go func() {
		defer close(submissions)
		submissions <- p.submitProgram("def main(): return 1")
	}()
	harness.WaitUntil(t, "the late nodes count as dead", func() bool { return p.controllers[0].readMetric(`allstop_nodes{health="dead"}`) == 3 })
	startDaemons(late...)
	build := <-submissions
	require.NotEqual(t, lostBuild, build)
	p.requireResult(build, "1")
}

func TestRestoreWithoutAnyInformedNodeReusesNoID(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 2})
	members := slices.Concat(p.nodes, p.controllers)
	restoreMembers := p.backUpDirectories(members...)
	startDaemons(members...)
	p.waitUntilHealthy()
	lostBuild := p.syncText("lost")

	restoreMembers()
	startDaemons(members...)
	p.waitUntilHealthy()
	build := p.syncText("new")
	require.NotEqual(t, lostBuild, build)
	requireRefusal(t, p.runAs("operator", "wait", lostBuild), 2, "not found")
}

func TestRollingRestartSkipsNoID(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{controllerCount: 3, nodeCount: 2})
	require.Equal(t, "b-1", p.syncText("first"))
	for _, member := range slices.Concat(p.controllers, p.nodes) {
		member.stopProcess()
		member.startProcess()
		p.waitUntilHealthy()
	}
	require.Equal(t, "b-2", p.syncText("second"))
}

// The rollback of a file system keeps the inode of raft.db, as the hard link does here: each start writes a new file.
func TestFileSystemRollbackWithoutAnyInformedNodeReusesNoID(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 2})
	members, storagePath := slices.Concat(p.nodes, p.controllers), p.controllers[0].getDataPath("raft.db")
	restoreNodes := p.backUpDirectories(p.nodes...)
	stopDaemons(members...)
	require.NoError(t, os.Link(storagePath, p.getPath("saved.db")))
	startDaemons(members...)
	p.waitUntilHealthy()
	lostBuild := p.syncText("lost")

	stopDaemons(members...)
	restoreNodes()
	require.NoError(t, os.Rename(p.getPath("saved.db"), storagePath))
	startDaemons(members...)
	p.waitUntilHealthy()
	require.NotEqual(t, lostBuild, p.syncText("new"))
}

func TestFileSystemRollbackReusesNoIDWhileTheInformedNodesAreDown(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 5})
	p.syncText("saved")
	uninformed, informed, storagePath := p.nodes[:3], p.nodes[3:], p.controllers[0].getDataPath("raft.db")
	stopDaemons(uninformed...)
	p.controllers[0].waitForMetric(`allstop_nodes{health="dead"}`, 3)
	// The pool is idle, and writing the content back keeps the inode, as the rollback of a file system does.
	savedContent, err := os.ReadFile(storagePath)
	require.NoError(t, err)
	lostBuild := p.syncText("lost")

	stopDaemons(slices.Concat(informed, p.controllers)...)
	require.NoError(t, os.WriteFile(storagePath, savedContent, 0o600))
	startDaemons(slices.Concat(uninformed, p.controllers)...)
	p.waitUntilHealthy()
	require.NotEqual(t, lostBuild, p.syncText("new"))
}
