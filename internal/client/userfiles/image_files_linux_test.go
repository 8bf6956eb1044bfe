package userfiles

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/pb"
)

func TestDigestOfAFileInAnImageDoesNotOutliveItsBuild(t *testing.T) {
	config := newTestConfig(t)
	// SquashFS has the stored modification time, in seconds, as the change time.
	imageStamp := filestamp.Stamp{Device: 7, Inode: 2, ModifiedNs: int64(time.Second), ChangedNs: int64(time.Second)}
	diskStamp := filestamp.Stamp{Device: 8, Inode: 2, ModifiedNs: int64(time.Second), ChangedNs: int64(time.Second) + 1}
	imagePath, diskPath, server := config.Roots[0]+"/image", config.Roots[0]+"/disk", startServer(t, config)
	server.state.rememberFile(imagePath, imageStamp, []byte("proof"), &pb.ArtifactRef{})
	server.state.rememberFile(diskPath, diskStamp, []byte("proof"), &pb.ArtifactRef{})
	require.NoError(t, server.Close())
	server = startServer(t, config)
	require.Nil(t, server.state.findFile(imagePath, imageStamp))
	require.NotNil(t, server.state.findFile(diskPath, diskStamp))
}
