//go:build linux

package userfiles_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/client/userfiles"
	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

func TestListingUnderATracerOfTheEdgeShowsTheInodeNumbersOfStat(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc", "strace")
	p := newProject(t, startCluster(t), "alice", files{"src/tree/input": "", "src/entries.c": entrySource})
	runOnHost(t, p.getPath("src"), "cc entries.c -o entries")
	o := p.runScript("strace -o /dev/null SRC/entries SRC/tree")
	require.Contains(t, o.output, "3 3\n", o.FallbackReason)
	knownbug.ExpectFailure(t, "remote-edge-lists-other-inodes", "3 3\n", o.output)
}

// On a node TMPDIR is another file system, so mv creates the directory anew.
func TestDirectoryFromTheTemporaryDirectoryInheritsNoSetgidBit(t *testing.T) {
	t.Parallel()
	p := newProject(t, startCluster(t), "alice", files{"src/script": "mkdir $TMPDIR/new; mv $TMPDIR/new .; stat --format=%a new", "build/unused": ""})
	runOnHost(t, p.directory, "chmod g+s build")
	o := p.runScript("sh SRC/script")
	require.True(t, o.exitCode == 0 || o.FallbackReason != "", o.output)
	knownbug.ExpectFailure(t, "edge-drops-special-mode-bits", true, o.FallbackReason != "" || len(o.output) == len("755\n"))
}

func TestEntryOfARemoteProgramDependsOnTheTimeOfADirectory(t *testing.T) {
	t.Parallel()
	p := newProject(t, startCluster(t), "alice", files{"src/data/input": ""})
	const script = "stat --format=%Y SRC/data"
	p.requireLocalResult(script)
	runOnHost(t, p.directory, "touch -d @1000000000 src/data")
	knownbug.ExpectFailure(t, "remote-program-cache-ignores-times", "1000000000\n", p.runScript(script).output)
}

func TestActionWithAPropertyMayTestItsPermissionToWrite(t *testing.T) {
	t.Parallel()
	p := newProject(t, startCluster(t), "alice", files{"src/unused": "", "build/unused": ""})
	runOnHost(t, p.directory, "mkdir -m 555 src/protected")
	o := p.runScript("test -w SRC/protected", func(config *userfiles.JobConfig) {
		config.IsAction, config.ActionOptions = true, &pb.ActionOptions{HasNoFallback: true}
	})
	knownbug.ExpectFailure(t, "action-tests-write-permission", "", o.FallbackReason)
}
