//go:build linux

package upgrade_test

import (
	"archive/zip"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func TestReleasedPoolOpensWhole(t *testing.T) {
	for _, release := range []string{"575ed13", "0962a31", "d0559017", "814fc310", "e8326789"} {
		t.Run(release, func(t *testing.T) { checkReleasedPool(t, release) })
	}
}

func checkReleasedPool(t *testing.T, release string) {
	archive, err := zip.OpenReader(getArchivePath(release))
	require.NoError(t, err)
	defer archive.Close()
	encoded, err := fs.ReadFile(archive, answersName)
	require.NoError(t, err)
	answers := harness.DecodeJSON[[]answer](t, encoded)
	require.NotEmpty(t, answers)

	p := startPool(t)
	p.restoreDataDirectories(archive)
	p.startDaemons()
	p.checkAnswers(answers)

	// No build survives the restart of all its nodes, with or without an upgrade, but its synced artifacts do.
	for _, build := range []string{runningBuild, stoppedBuild} {
		e2e.RequireFailure(t, p.Client.WaitForBuild(build), "cannot recover the threads")
		p.runAs("alice", "logs", build).RequireSuccess(t) // The release had not saved these lines.
		digest := computeSyncedDigest(build)
		require.Equal(t, map[string]string{"OUTPUT executable=false": "synced by " + build},
			p.fetchAnswer("alice", "artifact", "get", digest, "--output", outputPlaceholder).Files)
	}
	build := p.submitBuild("alice", "succeed", "new")
	require.Regexp(t, `^b-\d{13}$`, build)
	p.checkSuccess(build)

	// The second start reads what the first one has migrated. The lists of the whole pool have grown.
	for _, daemon := range p.listDaemons() {
		daemon.KillProcess()
	}
	p.startDaemons()
	p.checkAnswers(slices.DeleteFunc(answers, func(recorded answer) bool { return recorded.Arguments[1] == "--json" && recorded.ExitCode == 0 }))
	p.checkSuccess(build)
}

// restoreDataDirectories stops the daemons and replaces their data with that of archive.
func (p *pool) restoreDataDirectories(archive fs.FS) {
	for _, daemon := range p.listDaemons() {
		daemon.KillProcess()
		data, err := fs.Sub(archive, daemon.Name)
		require.NoError(p.t, err)
		require.NoError(p.t, os.RemoveAll(daemon.DataDirectory))
		require.NoError(p.t, os.CopyFS(daemon.DataDirectory, data))
	}
}

func (p *pool) startDaemons() {
	for _, daemon := range p.listDaemons() {
		daemon.StartProcess()
	}
	p.WaitUntilHealthy()
}

func (p *pool) checkAnswers(answers []answer) {
	for _, expected := range answers {
		actual := p.fetchAnswer(expected.User, expected.Arguments...)
		actual.Documents = removeNewFields(expected.Documents, actual.Documents).([]any)
		assert.Equal(p.t, expected, actual, "%s: allstop %s", expected.User, strings.Join(expected.Arguments, " "))
	}
}

// checkSuccess checks the outputs and the log of a build of alice whose parameter name is "new".
func (p *pool) checkSuccess(build string) {
	actual := p.fetchAnswer("alice", "wait", build, "--json", "--output-directory", outputPlaceholder)
	require.Zero(p.t, actual.ExitCode, "%s: %v", build, actual.Documents)
	require.Equal(p.t, map[string]string{
		"OUTPUT/upper executable=true": "A SOURCE FILE\n", "OUTPUT/directory/name executable=false": "new",
	}, actual.Files)
	require.Contains(p.t, p.runAs("alice", "logs", build).RequireSuccess(p.t), "converted thé vert.txt")
}
