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
