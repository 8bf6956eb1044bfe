//go:build linux

package suites_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/test/harness/knownbug"
)

// runFailingTests runs two tests that fail after script, and returns the output of allstop.
func (c *comparison) runFailingTests(temporaryDirectory, script string) string {
	c.variables = append(c.variables, "TMPDIR="+temporaryDirectory)
	script += "; false"
	statuses, log := c.runOnPool(c.createCMakeProject("", "", scriptTest{name: "first", script: script}, scriptTest{name: "second", script: script}))
	require.Equal(c.t, map[string]string{"first": "failed", "second": "failed"}, statuses, log)
	return log
}

func TestCopyOfASparseTemporaryFileIsSparse(t *testing.T) {
	c := newComparison(t)
	log := c.runFailingTests(c.createProject(nil, "true"), `truncate -s 8M "$TMPDIR/image"`)
	var status unix.Stat_t
	require.NoError(t, unix.Stat(findTemporaryCopy(t, log, "first")+"/image", &status), log)
	require.EqualValues(t, 8<<20, status.Size)
	require.Less(t, status.Blocks*512, int64(1<<20))
}

func TestCopiesOfTemporaryFilesShareOneSizeLimit(t *testing.T) {
	c := newComparison(t)
	temporaryDirectory := c.createProject(nil, "true")
	log := c.runFailingTests(temporaryDirectory, `truncate -s 129M "$TMPDIR/image"; echo leak >"$TMPDIR/report"`)
	for name, expectedCount := range map[string]int{"image": 1, "report": 2} {
		paths, err := filepath.Glob(temporaryDirectory + "/*/" + name)
		require.NoError(t, err)
		require.Len(t, paths, expectedCount, log)
	}
	require.Contains(t, log, `"image" exceeds the total limit`)
}

func TestCopiesOfOneTemporaryFileDoNotFillTheDisk(t *testing.T) {
	c := newComparison(t)
	temporaryDirectory := c.createProject(nil, "true")
	if err := unix.Mount("tmpfs", temporaryDirectory, "tmpfs", 0, "size=16m"); err != nil {
		t.Skipf("mounting a tmpfs needs privilege: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(temporaryDirectory, unix.MNT_DETACH)) })
	c.runFailingTests(temporaryDirectory, `yes | head -c 6M >"$TMPDIR/image"`)
	err := os.WriteFile(temporaryDirectory+"/data", make([]byte, 6<<20), 0o600)
	if err != nil {
		require.ErrorIs(t, err, unix.ENOSPC)
	}
	knownbug.ExpectFailure(t, "recheck-21", nil, err)
}

func TestCorrectedTestLeavesTheTemporaryDirectoryEmpty(t *testing.T) {
	c := newComparison(t)
	temporaryDirectory := c.createProject(nil, "true")
	c.runFailingTests(temporaryDirectory, `touch "$TMPDIR/scratch"`)
	statuses, log := c.runOnPool(c.createCMakeProject("", "", scriptTest{name: "first", script: `touch "$TMPDIR/scratch"; rm "$TMPDIR/scratch"`}))
	require.Equal(t, map[string]string{"first": "passed"}, statuses, log)
	copies, err := filepath.Glob(temporaryDirectory + "/allstop-failed-test-*")
	require.NoError(t, err)
	knownbug.ExpectFailure(t, "recheck-22", 0, len(copies))
}

func TestTestsFindNoDirectoryOfAllstopInTheTemporaryDirectory(t *testing.T) {
	c := newComparison(t)
	c.variables = append(c.variables, "TMPDIR="+c.createProject(nil, "mkdir empty")+"/empty")
	directory := c.createCMakeProject("", "", scriptTest{name: "listing", script: `ls -A "$TMPDIR" >listing`})
	statuses, log := c.runOnPool(directory)
	require.Equal(t, map[string]string{"listing": "passed"}, statuses, log)
	listing, err := os.ReadFile(directory + "/data/listing")
	require.NoError(t, err, log)
	require.Regexp(t, `^(allstop-\S+\n)*$`, string(listing))
	knownbug.ExpectFailure(t, "recheck-24", "", string(listing))
}
