package artifact

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
)

// downloadOutput checks the file's content, or its absence after an error.
func (c *testCluster) downloadOutput(callGateway GatewayCaller, build ids.Build, ref *pb.ArtifactRef) error {
	path := filepath.Join(c.t.TempDir(), "output")
	if err := NewDownloader(c.ctx, callGateway, build).StartDownload(c.ctx, ref, path, 0).Wait(); err != nil {
		require.NoFileExists(c.t, path)
		return err
	}
	content, err := os.ReadFile(path)
	require.NoError(c.t, err)
	require.Equal(c.t, digest(ref.Digest), computeID(content).digest)
	return nil
}

func TestOutputsOfAllSizesAreDownloadedTogether(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	downloader, directory := NewDownloader(c.ctx, c.newGatewayCaller("alice"), testBuild), t.TempDir()
	var contents [][]byte
	var downloads []*Download
	for index, size := range slices.Concat(rangeTestSizes, []int{downloadWindowSize + 1}, rangeTestSizes) {
		contents = append(contents, []func(uint64, int) []byte{generateText, generateContent}[index%2](uint64(index), size))
		ref := c.nodes[index%3].putContent(contents[index])
		ref.Executable = index%2 == 1
		downloads = append(downloads, downloader.StartDownload(c.ctx, ref, filepath.Join(directory, strconv.Itoa(index)), int64(index%4)))
	}
	for index, download := range downloads {
		require.NoError(t, download.Wait())
		path := filepath.Join(directory, strconv.Itoa(index))
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.True(t, bytes.Equal(contents[index], actual))
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, index%2 == 1, info.Mode()&0o100 != 0)
	}
	require.Zero(t, downloader.windowUsage)
}

// blockedConnection passes each request to a channel, and answers with zeros once it may.
type blockedConnection struct {
	grpc.ClientConnInterface
	requests chan *pb.ReadRangesRequest
	permits  chan struct{}
}

func (c blockedConnection) Invoke(_ context.Context, _ string, request, response any, _ ...grpc.CallOption) error {
	c.requests <- request.(*pb.ReadRangesRequest)
	<-c.permits
	for _, part := range request.(*pb.ReadRangesRequest).Ranges {
		result := &pb.RangeContent{}
		for length := part.Length; length > 0; length -= min(length, chunkSize) {
			result.Chunks = append(result.Chunks, &pb.ArtifactChunk{Size: min(length, chunkSize)})
		}
		response.(*pb.ReadRangesResponse).Ranges = append(response.(*pb.ReadRangesResponse).Ranges, result)
	}
	return nil
}

func TestWaitingDownloadsAreRequestedByPriorityAndInBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := blockedConnection{requests: make(chan *pb.ReadRangesRequest, 100), permits: make(chan struct{})}
		downloader := NewDownloader(t.Context(), newFixedCaller(connection), testBuild)
		startDownload := func(ctx context.Context, holder ids.Node, size int, priority int64) *Download {
			return downloader.StartDownload(ctx, computeID(make([]byte, size)).newRef(holder), filepath.Join(t.TempDir(), "output"), priority)
		}
		var downloads []*Download
		for range downloadWindowSize / minRequestCost {
			downloads = append(downloads, startDownload(t.Context(), "first", 1, 0))
			<-connection.requests
		}
		ctx, cancel := context.WithCancel(t.Context())
		cancelled, raised := startDownload(ctx, "low", 1, 9), startDownload(t.Context(), "raised", 1, 0)
		downloads = append(downloads, raised, startDownload(t.Context(), "low", 1, 1), startDownload(t.Context(), "high", 1, 2), startDownload(t.Context(), "low", 2, 1))
		raised.SetPriority(3)
		cancel()
		require.ErrorIs(t, cancelled.Wait(), context.Canceled)
		for _, holder := range []ids.Node{"raised", "high", "low"} {
			synctest.Wait()
			require.Empty(t, connection.requests)
			connection.permits <- struct{}{}
			request := <-connection.requests
			require.Equal(t, holder, request.Holder)
			require.Equal(t, holder == "low", len(request.Ranges) == 2)
		}
		close(connection.permits)
		for _, download := range downloads {
			require.NoError(t, download.Wait())
		}
	})
}

func TestOutputIsRefusedToAnotherUser(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	alice, bob := c.newGatewayCaller("alice"), c.newGatewayCaller("bob")
	const buildOfBob = 100
	for _, size := range []int{10, 2 * rangeSize} {
		ref := c.nodes[0].putContent(generateText(1, size))
		require.NoError(t, c.downloadOutput(alice, testBuild, ref))
		require.Error(t, c.downloadOutput(bob, testBuild, ref))
		require.Error(t, c.downloadOutput(bob, buildOfBob, ref))
	}
}

func TestOutputIsLostOnlyIfItsHolderIsDeadOrHasNoIntactCopy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	alice, holder := c.newGatewayCaller("alice"), c.nodes[0]
	for _, size := range []int{10, 2 * rangeSize} {
		corrupt := holder.putContent(generateText(1, size))
		holder.corruptFile(corrupt)
		require.ErrorIs(t, c.downloadOutput(alice, testBuild, corrupt), ErrLost)
	}
	ref := holder.putContent([]byte("content"))
	require.ErrorIs(t, c.downloadOutput(alice, testBuild, computeID([]byte("content")).newRef("removed")), ErrLost)

	// Only this controller is cut off from the holder.
	c.limitLink("controller", holder, 0)
	holder.declareDead()
	require.NoError(t, c.downloadOutput(c.newGatewayCaller("alice"), testBuild, ref))

	ref = c.nodes[1].putContent([]byte("content"))
	c.nodes[1].stop()
	result := requireBlocked(t, 2*time.Second, func() error { return c.downloadOutput(alice, testBuild, ref) })
	c.nodes[1].declareDead()
	require.ErrorIs(t, <-result, ErrLost)
}

func TestSparseFileStaysSparse(t *testing.T) {
	t.Parallel()
	const maxSize = 64 << 10
	c := startCluster(t, 3)
	content := make([]byte, 3*rangeSize+1)
	content[rangeSize+5] = 1
	dialer := c.pool.NewDialer(identity.RoleUser, "alice")
	target := c.startGateway()
	traffic := dialer.CountTraffic()(target.Address)
	connection, err := dialer.GetConnection(target)
	require.NoError(t, err)
	alice := newFixedCaller(connection)
	refs, err := UploadInputs(c.ctx, alice, testBuild, []Source{newSource(content, new(atomic.Int32))})
	require.NoError(t, err)
	ref, directory := c.nodes[0].syncContent(content), t.TempDir()
	paths := []string{filepath.Join(directory, "input"), filepath.Join(directory, "output"), filepath.Join(directory, "result"), c.findNode(refs[0].Node).getPath(ref)}
	require.NoError(t, c.nodes[2].CopyToFile(c.ctx, testBuild, ref, paths[0]))
	require.NoError(t, NewDownloader(c.ctx, alice, testBuild).StartDownload(c.ctx, ref, paths[1], 0).Wait())
	require.NoError(t, DownloadFile(c.ctx, connection, ref, paths[2]))
	for _, n := range c.listHolders(ref, testBuild) {
		paths = append(paths, n.getPath(ref))
	}
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.EqualValues(t, len(content), info.Size(), path)
		require.Less(t, info.Sys().(*syscall.Stat_t).Blocks*512, int64(maxSize), path)
	}
	require.Less(t, traffic.SentSize.Load()+traffic.ReceivedSize.Load(), int64(maxSize))
}
