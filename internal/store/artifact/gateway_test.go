package artifact

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/filetree"
	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

// testAccess takes an upload id as the build id. Alice owns the builds below 100, Bob the others.
type testAccess struct{}

func (testAccess) SynchronizeState(context.Context) error { return nil }

func (testAccess) CheckLease() error { return nil }

func (testAccess) ReserveBuild(_ context.Context, _ identity.Identity, uploadID string) (ids.Build, error) {
	build, err := strconv.ParseUint(uploadID, 10, 64)
	return ids.Build(build), err
}

func (testAccess) CanReadBuild(user identity.Identity, build ids.Build) bool {
	return (user.Name == "alice") == (build < 100)
}

func (a testAccess) IsBuildOwner(user identity.Identity, build ids.Build) bool {
	return a.CanReadBuild(user, build)
}

// unpublishedBuild is a running build of Alice that has published nothing.
const unpublishedBuild = 99

func (testAccess) IsPublished(_ context.Context, builds []ids.Build, _ []byte) (bool, error) {
	return slices.ContainsFunc(builds, func(build ids.Build) bool { return build != unpublishedBuild }), nil
}

func (c *testCluster) startGateway() transport.Target {
	member := c.pool.NewMember(identity.RoleController, "controller")
	RegisterGateway(member.Server, c.newRemote(), testAccess{})
	member.StartServer()
	return member.Target
}

func (c *testCluster) connectAs(role identity.Role, name string, target transport.Target) *grpc.ClientConn {
	connection, err := c.pool.NewDialer(role, name).GetConnection(target)
	require.NoError(c.t, err)
	return connection
}

func newSource(content []byte, openCount *atomic.Int32) Source {
	return Source{Name: "source", Artifact: computeID(content).newRef(""), Open: func() (io.ReadCloser, error) {
		openCount.Add(1)
		return io.NopCloser(bytes.NewReader(content)), nil
	}}
}

func TestUploadIsSyncedIncrementalAndPrivate(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	target := c.startGateway()
	alice, bob := c.connectAs(identity.RoleUser, "alice", target), c.connectAs(identity.RoleUser, "bob", target)
	var openCount atomic.Int32
	var sources []Source
	for _, size := range testSizes {
		sources = append(sources, newSource(generateContent(1, size), &openCount))
	}
	requireUpload := func(connection *grpc.ClientConn, build ids.Build, expectedOpenCount int) {
		require.NoError(t, UploadSources(c.ctx, connection, strconv.FormatUint(uint64(build), 10), slices.Concat(sources, sources)))
		require.EqualValues(t, expectedOpenCount, openCount.Swap(0))
		for _, source := range sources {
			require.GreaterOrEqual(t, len(c.listHolders(source.Artifact, build)), 2)
		}
	}
	requireUpload(alice, 1, len(sources))
	requireUpload(alice, 2, 0)

	path := filepath.Join(t.TempDir(), "directory", "output")
	for _, source := range sources {
		require.Equal(t, codes.NotFound, status.Code(DownloadFile(c.ctx, bob, source.Artifact, path)))
		require.NoError(t, DownloadFile(c.ctx, alice, &pb.ArtifactRef{Digest: source.Artifact.GetDigest(), Executable: true}, path))
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, source.Artifact.GetDigest(), computeID(content).newRef("").GetDigest())
	}
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.NotZero(t, info.Mode()&0o100)
	requireUpload(bob, 100, len(sources))
}

func TestDigestAloneGrantsNoAccess(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	bob := c.connectAs(identity.RoleUser, "bob", c.startGateway())
	client := pb.NewArtifactGatewayServiceClient(bob)
	private := c.nodes[0].syncContent([]byte("private"))

	_, err := client.UploadBatch(c.ctx, &pb.UploadRequest{UploadId: "100", Artifacts: []*pb.UploadedArtifact{{Artifact: private}}})
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	stream, err := client.UploadStream(c.ctx)
	require.NoError(t, err)
	err = sendUpload(stream, &pb.WriteArtifactRequest{UploadId: "100", Artifacts: []*pb.ArtifactRef{private}}, func(handle chunkHandler) error {
		return handle(encodeChunk([]byte("guessed"), clientCodec))
	})
	require.Equal(t, codes.InvalidArgument, status.Code(err))

	encoded, err := filetree.EncodeWorkspaceManifest([]*pb.WorkspaceFile{{Path: "a", Artifact: private}})
	require.NoError(t, err)
	manifest := newSource(encoded, new(atomic.Int32))
	require.NoError(t, UploadSources(c.ctx, bob, "100", []Source{manifest}))
	remote := c.newRemote()
	require.ErrorContains(t, remote.CheckWorkspace(c.ctx, 100, manifest.Artifact), "was not uploaded for this build")
	require.NoError(t, UploadSources(c.ctx, bob, "100", []Source{newSource([]byte("private"), new(atomic.Int32))}))
	require.NoError(t, remote.CheckWorkspace(c.ctx, 100, manifest.Artifact))
}

func TestDownloadSendsNoCorruptByte(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	alice := c.connectAs(identity.RoleUser, "alice", c.startGateway())
	ref := c.nodes[0].putContent(generateContent(1, 4*chunkSize))
	c.nodes[0].corruptFile(ref)
	stream, err := pb.NewArtifactGatewayServiceClient(alice).Download(c.ctx, &pb.DownloadRequest{Digest: ref.GetDigest()})
	require.NoError(t, err)
	_, err = stream.Recv()
	require.Equal(t, codes.NotFound, status.Code(err))
}

func TestRepeatedUploadAvoidsFailedNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	source := newSource(generateContent(1, 2*inlineSize), new(atomic.Int32))
	first := c.nodes[0].remote.getView().selectReplicas(digest(source.Artifact.GetDigest()), groupByDigest, (*member).acceptsReplicas)[0]
	for _, n := range c.nodes {
		if n.remote.isSelf(first) {
			n.stop()
		}
	}
	alice := c.connectAs(identity.RoleUser, "alice", c.startGateway())
	// The request for reuse, which UploadSources begins with, would reveal the failure before the upload.
	upload := &uploader{client: pb.NewArtifactGatewayServiceClient(alice), uploadID: "1"}
	require.Equal(t, codes.Unavailable, status.Code(upload.sendStream(c.ctx, source)))
	require.NoError(t, UploadSources(c.ctx, alice, "1", []Source{source}))
}

func TestEveryMethodChecksRole(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	peer := c.statuses[0].GetRecord().GetPeer()
	nodeTarget, gatewayTarget := transport.Target{Address: peer.GetAddress(), Role: identity.RoleNode}, c.startGateway()
	for _, test := range []struct {
		role    identity.Role
		target  transport.Target
		service grpc.ServiceDesc
	}{
		{identity.RoleUser, nodeTarget, pb.ArtifactStoreService_ServiceDesc},
		{identity.RoleAdministrator, nodeTarget, pb.ArtifactStoreService_ServiceDesc},
		{identity.RoleNode, gatewayTarget, pb.ArtifactGatewayService_ServiceDesc},
		{identity.RoleController, gatewayTarget, pb.ArtifactGatewayService_ServiceDesc},
	} {
		connection := c.connectAs(test.role, "caller", test.target)
		var names []string
		for _, method := range test.service.Methods {
			names = append(names, method.MethodName)
		}
		for _, stream := range test.service.Streams {
			names = append(names, stream.StreamName)
		}
		if test.target == nodeTarget {
			err := transport.NewStreamPool(c.pool.NewDialer(test.role, "caller")).CallPeer(c.ctx, test.target, &pb.Empty{}, func(*transport.Stream) error { return nil })
			require.ErrorIs(t, err, transport.ErrRefused)
		}
		for _, name := range names {
			err := connection.Invoke(c.ctx, "/"+test.service.ServiceName+"/"+name, &pb.Empty{}, &pb.Empty{})
			require.Equal(t, codes.PermissionDenied, status.Code(err), "%s called %s: %v", test.role, name, err)
		}
	}
}

func TestDownloadDoesNotWidenTheModeOfAReplacedFile(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	alice := c.connectAs(identity.RoleUser, "alice", c.startGateway())
	digest, path := c.nodes[0].syncContent([]byte("content")).GetDigest(), filepath.Join(t.TempDir(), "private")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	for _, expected := range []os.FileMode{0o700, 0o600} {
		require.NoError(t, DownloadFile(c.ctx, alice, &pb.ArtifactRef{Digest: digest, Executable: expected == 0o700}, path))
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, expected, info.Mode())
	}
}
