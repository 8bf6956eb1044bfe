//go:build linux

package userfiles_test

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/client/userfiles"
)

func TestParentOfARemovedDirectoryIsReachedThroughProc(t *testing.T) {
	t.Parallel()
	for _, script := range []string{
		"mkdir removed; cd removed; rmdir ../removed; cat /proc/self/cwd/../input; echo more >>/proc/self/cwd/../log",
		"exec 7<old; rmdir old; cat /dev/fd/7/../input; echo more >>/dev/fd/7/../log",
		"mkdir -p a/b; exec 7<a/b; rm -r a; ln -s ../src/deep a; cat /dev/fd/7/../../input; echo more >>/proc/$$/fd/7/./../../log",
		"mkdir 'x (deleted)'; cd x*; echo text >own; cat /proc/self/cwd/own; echo more >>/proc/self/cwd/../log",
	} {
		p := newProject(t, startCluster(t), "alice", files{"src/deep/input": "", "src/script": "set -e; " + script + "; cat $1", "build/input": "text\n", "build/log": "first\n"})
		runOnHost(t, p.directory, "mkdir build/old")
		require.Equal(t, "text\nfirst\nmore\n", p.requireLocalResult("sh SRC/script "+p.getPath("build/log")).output, script)
	}
}

func TestEdgeReplacesAnInputFileWithADirectory(t *testing.T) {
	t.Parallel()
	p := newProject(t, startCluster(t), "alice", files{"src/old": "", "build/input": "", "build/link": "-> ../src"})
	for _, name := range []string{"input", "link"} {
		o := p.requireLocalResult("rm " + name + " && mkdir -p " + name + "/deep && echo text >" + name + "/deep/new && echo text >" + name + "/old")
		require.Len(t, o.Changes, 4)
	}
}

// The node has only the first fact of the input, whose content the client can no longer send.
func TestEdgeRunsAgainIfAnInputChangesBeforeItsUpload(t *testing.T) {
	t.Parallel()
	p := newProject(t, startCluster(t), "alice", files{"src/input": "first " + rand.Text()})
	j := p.beginJob("cat SRC/input", func(config *userfiles.JobConfig) { config.Inputs = []string{"../src/input"} })
	j.editHints = func(*pb.FileHints) { p.writeFiles(files{"src/input": "second"}) }
	o := j.runOnce()
	require.Equal(t, p.getPath("src/input"), o.ChangedPath, o.FallbackReason)
}
