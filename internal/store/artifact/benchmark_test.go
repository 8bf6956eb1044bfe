package artifact

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

func benchmarkSizes(b *testing.B, run func(b *testing.B, content []byte)) {
	for _, size := range []struct {
		name  string
		value int
	}{{"4KB", 4_000}, {"300KB", 300_000}, {"300MB", 300_000_000}} {
		b.Run(size.name, func(b *testing.B) {
			run(b, generateContent(1, size.value))
		})
	}
}

// benchmarkOperation times operation on new content from the first node. Connections are open.
func benchmarkOperation(b *testing.B, c *testCluster, content []byte, operation func(*pb.ArtifactRef) error) {
	require.NoError(b, operation(c.nodes[0].putContent(content[:min(len(content), 1<<20)])))
	// b.StopTimer stops the world, which would disturb an operation of microseconds.
	var duration time.Duration
	for iteration := uint64(0); b.Loop(); iteration++ {
		binary.LittleEndian.PutUint64(content, iteration)
		ref := c.nodes[0].putContent(content)
		startTime := time.Now()
		require.NoError(b, operation(ref))
		duration += time.Since(startTime)
		if len(content) > inlineSize {
			for _, n := range c.nodes {
				n.store.collectGarbage(func(ids.Build) bool { return true }, false)
			}
		}
	}
	b.ReportMetric(float64(duration.Nanoseconds())/float64(b.N), "ns/op")
}

func BenchmarkSync(b *testing.B) {
	benchmarkSizes(b, func(b *testing.B, content []byte) {
		c := startCluster(b, 3)
		benchmarkOperation(b, c, content, func(ref *pb.ArtifactRef) error { return c.nodes[0].SyncArtifact(c.ctx, testBuild, ref) })
	})
}

func BenchmarkFetch(b *testing.B) {
	benchmarkSizes(b, func(b *testing.B, content []byte) {
		c := startCluster(b, 3)
		benchmarkOperation(b, c, content, func(ref *pb.ArtifactRef) error { return c.nodes[1].FetchArtifact(c.ctx, testBuild, ref) })
	})
}

func BenchmarkCopyToFile(b *testing.B) {
	benchmarkSizes(b, func(b *testing.B, content []byte) {
		c, directory := startCluster(b, 3), b.TempDir()
		benchmarkOperation(b, c, content, func(ref *pb.ArtifactRef) error {
			return c.nodes[1].CopyToFile(c.ctx, testBuild, ref, filepath.Join(directory, digest(ref.GetDigest()).String()))
		})
	})
}

func BenchmarkFetchBy300Readers(b *testing.B) {
	c := startCluster(b, 301)
	content := generateContent(1, 6_400_000)
	benchmarkOperation(b, c, content, func(ref *pb.ArtifactRef) error {
		var group errgroup.Group
		for _, n := range c.nodes[1:] {
			group.Go(func() error { return n.FetchArtifact(c.ctx, testBuild, ref) })
		}
		return group.Wait()
	})
}

// The BenchmarkLimit functions measure the steps that no implementation can avoid.

func BenchmarkLimitHash(b *testing.B) {
	benchmarkSizes(b, func(b *testing.B, content []byte) {
		for b.Loop() {
			sha256.Sum256(content)
		}
	})
}

func BenchmarkLimitWrite(b *testing.B) {
	benchmarkFiles(b, 1, func(*os.File) error { return nil })
}

// BenchmarkLimitTwoDurableWrites writes two files at once, since both replicas share this disk.
func BenchmarkLimitTwoDurableWrites(b *testing.B) {
	benchmarkFiles(b, 2, func(file *os.File) error {
		d := &disk{syncFile: (*os.File).Sync}
		return errors.Join(file.Sync(), d.syncPath(filepath.Dir(file.Name())))
	})
}

func benchmarkFiles(b *testing.B, fileCount int, finish func(*os.File) error) {
	benchmarkSizes(b, func(b *testing.B, content []byte) {
		directory := b.TempDir()
		for b.Loop() {
			var group errgroup.Group
			for range fileCount {
				group.Go(func() error {
					file, err := os.CreateTemp(directory, "")
					if err != nil {
						return err
					}
					_, err = file.Write(content)
					return errors.Join(err, finish(file), file.Close())
				})
			}
			require.NoError(b, group.Wait())
		}
	})
}

// BenchmarkLimitLoopback requests and receives content on a bare TLS stream.
func BenchmarkLimitLoopback(b *testing.B) {
	benchmarkSizes(b, func(b *testing.B, content []byte) {
		member := startCluster(b, 0).pool.NewMember(identity.RoleNode, "node")
		listener := member.Server.ListenStreams(transport.LaneRaft, []identity.Role{identity.RoleNode})
		member.StartServer()
		go func() {
			server, err := listener.Accept()
			for err == nil {
				if _, err = server.Read(make([]byte, 1)); err == nil {
					_, err = server.Write(content)
				}
			}
		}()
		client, err := member.Dialer.DialStream(b.Context(), member.Target, transport.LaneRaft)
		require.NoError(b, err)
		for b.Loop() {
			_, err := client.Write([]byte{0})
			require.NoError(b, errors.Join(err, copyChunks(io.Discard, io.LimitReader(client, int64(len(content))))))
		}
	})
}

// BenchmarkSyncForNewBuild syncs an artifact whose replicas exist, as a hit in the action cache does.
func BenchmarkSyncForNewBuild(b *testing.B) {
	c := startCluster(b, 3)
	ref := c.nodes[0].syncContent(generateContent(1, 300_000))
	for build := ids.Build(testBuild + 1); b.Loop(); build++ {
		require.NoError(b, c.nodes[0].SyncArtifact(c.ctx, build, ref))
	}
}
