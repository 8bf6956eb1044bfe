package artifact

import (
	"bytes"
	"cmp"
	"io"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAsyncWriterKeepsOrderAndStopsAtFirstError(t *testing.T) {
	content := generateContent(1, serialSize+3*maxQueuedChunkCount*chunkSize+5)
	for _, failureOffset := range []int{0, serialSize, len(content) - 5, len(content)} {
		var first, second bytes.Buffer
		hasFailed := false
		writer := &asyncWriter{destinations: []io.Writer{&first, writerFunc(func(chunk []byte) error {
			if second.Len() == failureOffset && !hasFailed {
				hasFailed = true
				return syscall.ENOSPC
			}
			second.Write(chunk)
			return nil
		})}}
		err := cmp.Or(copyChunks(writer, bytes.NewReader(content)), writer.flushChunks())
		require.True(t, bytes.Equal(content[:failureOffset], second.Bytes()), "content up to offset %d differs", failureOffset)
		if failureOffset < len(content) {
			require.ErrorIs(t, err, syscall.ENOSPC)
		} else {
			require.NoError(t, err)
			require.True(t, bytes.Equal(content, first.Bytes()), "content differs")
		}
	}
}

func TestFailedWriteOfLastChunkStoresNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	content := generateContent(1, 2*serialSize)
	ref, n := c.nodes[1].putContent(content), c.nodes[0]
	n.freeSize.Store(ref.GetSize() - 1)
	require.ErrorIs(t, n.FetchArtifact(c.ctx, testBuild, ref), syscall.ENOSPC)
	require.NoFileExists(t, n.getPath(ref))
}
