package recovery_test

import (
	"bytes"
	"crypto/sha256"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/client"
	"allstop/internal/store/artifact"
	"allstop/test/harness"
)

// A paused process stands for a machine that has died, because it closes no connection.
func TestTransfersOutliveControllerAndReportDeadHolderInTime(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	const lossTimeout = 8 * time.Second
	ctx, pool := harness.NewContext(t), harness.StartPool(t, nil, make([][]string, 5))
	config, err := client.LoadConfig(pool.Client.ConfigPath)
	require.NoError(t, err)
	poolClient, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(poolClient.Close)
	build, err := client.ParseBuildID(pool.Client.SubmitProgram("def main(): sleep_ms(600000)\n"))
	require.NoError(t, err)

	// Its ranges pass through all controllers.
	content := bytes.Repeat([]byte("content"), 3<<20)
	digest := sha256.Sum256(content)
	source := artifact.Source{
		Artifact: &pb.ArtifactRef{Digest: digest[:], Size: int64(len(content))},
		Open:     func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(content)), nil },
	}
	uploadInput := func() *pb.ArtifactRef {
		refs, err := poolClient.UploadInputs(ctx, build, []artifact.Source{source})
		require.NoError(t, err)
		return refs[0]
	}
	downloader := poolClient.NewDownloader(ctx, build)
	requireDownload := func(ref *pb.ArtifactRef) {
		path := filepath.Join(t.TempDir(), "output")
		require.NoError(t, downloader.StartDownload(ctx, ref, path, 0).Wait())
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.True(t, bytes.Equal(content, actual))
	}
	ref := uploadInput()
	requireDownload(ref)

	pool.GetDaemon(string(ref.Node)).SendSignal(syscall.SIGSTOP)
	faultTime := time.Now()
	require.ErrorIs(t, downloader.StartDownload(ctx, ref, filepath.Join(t.TempDir(), "output"), 0).Wait(), artifact.ErrLost)
	t.Logf("the loss was reported after %v", time.Since(faultTime))
	require.Less(t, time.Since(faultTime), lossTimeout)
	pool.GetDaemon(string(ref.Node)).KillProcess()

	ref = uploadInput()
	pool.Controllers[0].SendSignal(syscall.SIGSTOP)
	faultTime = time.Now()
	requireDownload(ref)
	t.Logf("the download beside a silent controller took %v", time.Since(faultTime))
}
