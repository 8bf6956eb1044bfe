//go:build linux

package userfiles_test

import (
	"testing"

	"github.com/stretchr/testify/require"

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
