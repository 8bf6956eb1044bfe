//go:build linux

package upgrade_test

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// shutdownDuration is the time that daemons get to end on SIGTERM.
const shutdownDuration = 3 * time.Second

// TestWriteFixture is the generator of the archive; see README.md.
func TestWriteFixture(t *testing.T) {
	if *releasedBinary == "" || *releaseName == "" {
		t.Skip("-released-binary or -release is not set")
	}
	p := startPool(t)
	runToEnd := func(user, scenario, name, expectedState string) {
		require.Equal(t, expectedState, p.Client.WaitForBuild(p.submitBuild(user, scenario, name)).State)
	}
	startWaiting := func(name string) string {
		build := p.submitBuild("alice", "wait", name)
		p.Client.WaitForLog(build, "ready")
		return build
	}
	runToEnd("alice", "succeed", "b-1", "succeeded")
	runToEnd("bob", "fail", "b-2", "failed")
	cancelledBuild := startWaiting("b-3")
	for _, arguments := range [][]string{{"share", "b-1", "bob"}, {"pause", cancelledBuild}, {"resume", cancelledBuild}, {"kill", cancelledBuild}} {
		p.runAs("alice", arguments...).RequireSuccess(t)
	}
	p.runAs("operator", "credentials", "revoke", "user", "dave").RequireSuccess(t)

	// What precedes this is in the Raft snapshot, and what follows is in log entries.
	p.replaceController(2)
	runToEnd("bob", "large", "b-4", "succeeded")
	runToEnd("alice", "succeed", "b-5", "succeeded")
	p.runAs("bob", "share", "b-4", "alice").RequireSuccess(t)
	p.runAs("operator", "drain", "node-3").RequireSuccess(t)
	require.Equal(t, runningBuild, startWaiting(runningBuild))
	require.Equal(t, stoppedBuild, startWaiting(stoppedBuild))
	p.runAs("alice", "pause", stoppedBuild).RequireSuccess(t)

	answers := p.recordAnswers()
	time.Sleep(shutdownDuration) // Stops are saved in the background.
	for _, daemon := range p.listDaemons() {
		daemon.SendSignal(syscall.SIGTERM)
	}
	time.Sleep(shutdownDuration)
	p.writeArchive(answers)
}

// replaceController changes Raft's configuration, at which every controller writes a snapshot.
func (p *pool) replaceController(index int) {
	controller := p.Controllers[index]
	controller.KillProcess()
	p.runAs("operator", "controllers", "remove", controller.Name).RequireSuccess(p.t)
	require.NoError(p.t, os.RemoveAll(controller.DataDirectory))
	controller.StartProcess()
	p.runAs("operator", "controllers", "add", controller.Name, p.controllerAddresses[index]).RequireSuccess(p.t)
	p.WaitUntilHealthy()
}

// recordAnswers asks each user about each ended build. Refusals are answers too: they show that
// owners, shares, pins and revocations are intact.
func (p *pool) recordAnswers() (answers []answer) {
	for _, build := range []string{"b-1", "b-2", "b-3", "b-4", "b-5"} {
		digest := computeSyncedDigest(build)
		for _, user := range []string{"alice", "bob", "carol"} {
			answers = append(answers,
				p.fetchAnswer(user, "wait", build, "--json", "--output-directory", outputPlaceholder),
				p.fetchAnswer(user, "logs", build, "--json"),
				p.fetchAnswer(user, "artifact", "get", digest, "--output", outputPlaceholder))
		}
		answers = append(answers,
			p.fetchAnswer("operator", "trace", build),
			p.fetchAnswer("operator", "share", build, "--json"),
			p.fetchAnswer("operator", "audit", build, "--json"))
	}
	builds := p.fetchAnswer("operator", "ps", "--json")
	for _, build := range builds.Documents[0].(map[string]any)["builds"].([]any) {
		if fields := build.(map[string]any); fields["build"] == runningBuild || fields["build"] == stoppedBuild {
			keepFields(fields, "build", "name", "owner")
		}
	}
	nodes := p.fetchAnswer("operator", "nodes", "--json")
	for _, node := range nodes.Documents[0].(map[string]any)["nodes"].([]any) {
		keepFields(node.(map[string]any), "name", "state", "draining")
	}
	return append(answers, builds, nodes, p.fetchAnswer("operator", "audit", "--json"), p.fetchAnswer("dave", "ps", "--json"))
}

// keepFields removes the fields of object that a restart changes.
func keepFields(object map[string]any, keys ...string) {
	maps.DeleteFunc(object, func(key string, _ any) bool { return !slices.Contains(keys, key) })
}

func (p *pool) writeArchive(answers []answer) {
	directory := p.t.TempDir()
	for _, daemon := range p.listDaemons() {
		daemon.KillProcess()
		require.NoError(p.t, os.Rename(daemon.DataDirectory, filepath.Join(directory, daemon.Name)))
	}
	encoded, err := json.MarshalIndent(answers, "", " ")
	require.NoError(p.t, err)
	require.NoError(p.t, os.WriteFile(filepath.Join(directory, answersName), encoded, 0o644))
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	require.NoError(p.t, writer.AddFS(os.DirFS(directory)))
	require.NoError(p.t, writer.Close())
	require.NoError(p.t, os.WriteFile(getArchivePath(*releaseName), archive.Bytes(), 0o644))
}
