//go:build linux

package userfiles_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

func TestEdgeSeesTheStickyBitOfADirectory(t *testing.T) {
	t.Parallel()
	p := newProject(t, startCluster(t), "alice", files{"src/shared/input": ""})
	runOnHost(t, p.directory, "chmod 1755 src/shared")
	o := p.runScript("stat --format=%a SRC/shared")
	knownbug.ExpectFailure(t, "edge-drops-special-mode-bits", true, o.FallbackReason != "" || o.output == "1755\n")
}

func TestListingUnderATracerOfTheEdgeShowsTheInodeNumbersOfStat(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc", "strace")
	p := newProject(t, startCluster(t), "alice", files{"src/tree/input": "", "src/entries.c": entrySource})
	runOnHost(t, p.getPath("src"), "cc entries.c -o entries")
	o := p.runScript("strace -o /dev/null SRC/entries SRC/tree")
	require.Contains(t, o.output, "3 3\n", o.FallbackReason)
	knownbug.ExpectFailure(t, "remote-edge-lists-other-inodes", "3 3\n", o.output)
}

func TestEdgeClearsTheStickyBitOfADirectory(t *testing.T) {
	t.Parallel()
	p := newProject(t, startCluster(t), "alice", files{"src/shared/input": ""})
	runOnHost(t, p.directory, "chmod 1755 src/shared")
	o := p.runScript("chmod -t SRC/shared")
	require.True(t, o.exitCode == 0 || o.FallbackReason != "", o.output)
	knownbug.ExpectFailure(t, "edge-drops-special-mode-bits", true, o.FallbackReason != "" || len(o.Changes) > 0)
}

func TestLockOfTheClientIsVisibleThroughANewName(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "flock")
	p := newProject(t, startCluster(t), "alice", files{"src/unused": "", "build/lock": ""})
	file, err := os.Open(p.getPath("build/lock"))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, unix.Flock(int(file.Fd()), unix.LOCK_EX))
	p.writeFiles(files{"script": "mv lock renamed; flock -n renamed true; code=$?; mv renamed lock; exit $code"})
	o := p.runScript("sh ../script")
	knownbug.ExpectFailure(t, "V10", true, o.exitCode != 0 || o.FallbackReason != "")
}

// An action with a platform property fails for the reason for which this edge leaves the pool.
func TestEdgeReplacesAnInputFileWithADirectory(t *testing.T) {
	t.Parallel()
	p := newProject(t, startCluster(t), "alice", files{"src/unused": "", "build/input": ""})
	o := p.runScript("rm input && mkdir input && echo text >input/new")
	knownbug.ExpectFailure(t, "action-replaces-file-with-directory", "", o.FallbackReason)
}

func TestParentOfARemovedDirectoryIsReachedThroughProc(t *testing.T) {
	t.Parallel()
	p := newProject(t, startCluster(t), "alice", files{"src/unused": "", "build/input": "text\n"})
	o := p.runScript("mkdir removed && cd removed && rmdir ../removed && echo ready && cat /proc/self/cwd/../input")
	require.Contains(t, o.output, "ready\n", o.FallbackReason)
	knownbug.ExpectFailure(t, "parent-of-removed-directory", "ready\ntext\n", o.output)
}

func TestScriptThatComputesItsTimeZoneIsNotCached(t *testing.T) {
	t.Parallel()
	p := newProject(t, startCluster(t), "alice", files{"src/date.c": "char *text = __DATE__;\n", "src/script": ": ${TZ:=:}; export TZ; cat ../src/date.c"})
	require.Contains(t, p.runScript("sh SRC/script").output, "__DATE__")
	knownbug.ExpectFailure(t, "time-macro-cached-with-inline-zone", false, p.runScript("sh SRC/script").isCached)
}
