package workspace

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
	"allstop/internal/net/transport/transporttest"
	"allstop/internal/store/artifact"
)

// testPool is a fixed pool in which an upload id is the build id and users may read every build.
type testPool struct{ nodes []*pb.NodeStatus }

func (p *testPool) ListNodes() []*pb.NodeStatus          { return p.nodes }
func (*testPool) ListControllerAddresses() []string      { return nil }
func (*testPool) CheckHealth() error                     { return nil }
func (*testPool) HasBuildEnded(ids.Build) bool           { return false }
func (*testPool) IsPinExpired(ids.Build) bool            { return false }
func (*testPool) SynchronizeState(context.Context) error { return nil }
func (*testPool) CheckLease() error                      { return nil }

func (*testPool) IsBuildOwner(identity.Identity, ids.Build) bool { return true }

func (*testPool) IsPublished(context.Context, []ids.Build, []byte) (bool, error) { return true, nil }

func (*testPool) CanReadBuild(identity.Identity, ids.Build) bool { return true }
func (*testPool) ReserveBuild(_ context.Context, _ identity.Identity, uploadID string) (ids.Build, error) {
	build, err := strconv.ParseUint(uploadID, 10, 64)
	return ids.Build(build), err
}

// startPool starts a gateway and eight nodes.
func startPool(t testing.TB) (*grpc.ClientConn, *artifact.Remote) {
	authority, pool := transporttest.NewPool(t), &testPool{}
	var members []*transporttest.Member
	for index := range 8 {
		directory := t.TempDir()
		member := authority.NewMember(identity.RoleNode, fmt.Sprint("node-", index))
		peers := transport.NewPeers(member.Dialer, pool)
		pb.RegisterPeerServiceServer(member.Server.GetRegistrar(), peers)
		_, err := artifact.NewService(artifact.ServiceConfig{
			Directory: directory, Self: member.Peer, Server: member.Server, Peers: peers, Pool: pool,
		})
		require.NoError(t, err)
		pool.nodes = append(pool.nodes, &pb.NodeStatus{Record: &pb.NodeRecord{Peer: member.Peer}, Health: pb.NodeHealth_NODE_HEALTH_ALIVE})
		members = append(members, member)
	}
	controller := authority.NewMember(identity.RoleController, "controller")
	remote := artifact.NewRemote(transport.NewPeers(controller.Dialer, pool), pool)
	artifact.RegisterGateway(controller.Server, remote, pool)
	for _, member := range append(members, controller) {
		member.StartServer()
	}
	connection, err := authority.NewDialer(identity.RoleUser, "alice").GetConnection(controller.Target)
	require.NoError(t, err)
	return connection, remote
}

func generateFiles(fileCount, generation int) map[string]string {
	contents := map[string]string{}
	for index := range fileCount {
		contents[fmt.Sprintf("src/module %d/é%d.c", index/100, index)] = strings.Repeat(fmt.Sprintf("%09d %09d\n", generation, index), 200)
	}
	return contents
}

func TestUploadedFileSetIsIndependentOfLaterEdits(t *testing.T) {
	connection, remote := startPool(t)
	contents := generateFiles(1100, 0)
	contents["large"], contents["empty"] = strings.Repeat("x", 3<<20), ""
	directory := writeFiles(t, t.TempDir(), contents)
	fileSet, _ := scanPaths(t, directory)
	manifest, err := fileSet.UploadFiles(t.Context(), connection, "1")
	require.NoError(t, err)
	require.NoError(t, remote.CheckWorkspace(t.Context(), 1, manifest))

	writeFiles(t, directory, generateFiles(10, 1))
	index := NewIndex(func() ([]byte, error) { return remote.ReadArtifact(t.Context(), 1, manifest) })
	for path, expected := range contents {
		ref, err := index.GetSource(path)
		require.NoError(t, err)
		content, err := remote.ReadArtifact(t.Context(), 1, ref)
		require.NoError(t, err)
		require.True(t, expected == string(content), path)
	}
}

func TestFileThatChangesBeforeUploadIsAnError(t *testing.T) {
	connection, _ := startPool(t)
	for _, size := range []int{10, 3 << 20} {
		for _, changedSize := range []int{size - 1, size, size + 1} {
			directory := writeFiles(t, t.TempDir(), map[string]string{"a.c": strings.Repeat("a", size)})
			fileSet, _ := scanPaths(t, directory)
			writeFiles(t, directory, map[string]string{"a.c": strings.Repeat("b", changedSize)})
			_, err := fileSet.UploadFiles(t.Context(), connection, "1")
			require.ErrorContains(t, err, `workspace file "a.c" changed during the upload`)
			_, err = fileSet.ReadFile("a.c")
			require.ErrorContains(t, err, `workspace file "a.c" changed`)
		}
	}
}

// BenchmarkUpload reports the steps of submitting new files of 4 KB, and of submitting them again.
func BenchmarkUpload(b *testing.B) {
	for _, fileCount := range []int{3, 30_000} {
		b.Run(strconv.Itoa(fileCount), func(b *testing.B) {
			connection, remote := startPool(b)
			directory := b.TempDir()
			durations := map[string]time.Duration{}
			measureStep := func(name string, step func() error) {
				startTime := time.Now()
				require.NoError(b, step())
				durations[name] += time.Since(startTime)
			}
			for iteration := 0; b.Loop(); iteration++ {
				writeFiles(b, directory, generateFiles(fileCount, iteration))
				var fileSet *FileSet
				var manifest *pb.ArtifactRef
				measureStep("scan", func() (err error) { fileSet, err = ScanDirectory(directory); return err })
				for offset, name := range []string{"new", "unchanged"} {
					measureStep(name, func() (err error) {
						manifest, err = fileSet.UploadFiles(b.Context(), connection, strconv.Itoa(2*iteration+offset+1))
						return err
					})
				}
				measureStep("check", func() error { return remote.CheckWorkspace(b.Context(), ids.Build(2*iteration+2), manifest) })
			}
			for name, duration := range durations {
				b.ReportMetric(duration.Seconds()*1000/float64(b.N), name+"-ms")
			}
		})
	}
}
