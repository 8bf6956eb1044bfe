package artifact

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

// requirePrivateCopy checks the file that CopyToFile creates, and then overwrites it as a command may.
func (n *testNode) requirePrivateCopy(ref *pb.ArtifactRef, expected []byte) {
	t := n.cluster.t
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, n.CopyToFile(n.cluster.ctx, testBuild, ref, path))
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "content differs")
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, ref.Executable, info.Mode()&0o100 != 0)
	require.NoError(t, os.WriteFile(path, []byte("changed by a command"), 0o600))
	require.True(t, n.hasIntactFile(ref))
}

func TestPrefetchedInputIsPrivateAndIntact(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	content := generateContent(1, 2*serialSize+1)
	ref := c.nodes[0].putContent(content)
	executable := ref.CloneVT()
	executable.Executable = true
	for _, n := range c.nodes[1:] {
		require.NoError(t, n.PrefetchArtifact(c.ctx, testBuild, ref))
		for _, input := range []*pb.ArtifactRef{executable, ref, ref} {
			n.requirePrivateCopy(input, content)
		}
		if n == c.nodes[1] {
			c.nodes[0].corruptFile(ref)
		}
	}
}

func TestStagedFileServesOneCopyOrExpires(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		s := &Service{store: &store{disk: &disk{temporaryDirectory: t.TempDir()}}}
		used, unused := stagedKey{}, stagedKey{isExecutable: true}
		for _, key := range []stagedKey{used, unused} {
			require.NoError(t, s.stageFile(key, func(io.Writer) error { return nil }))
		}
		require.True(t, s.staged.moveFile(used, filepath.Join(directory, "first")))
		require.FileExists(t, filepath.Join(directory, "first"))
		require.False(t, s.staged.moveFile(used, filepath.Join(directory, "second")))
		time.Sleep(stagedFileLifetime)
		synctest.Wait()
		require.False(t, s.staged.moveFile(unused, filepath.Join(directory, "third")))
		entries, err := os.ReadDir(s.store.disk.temporaryDirectory)
		require.NoError(t, err)
		require.Empty(t, entries)
	})
}
