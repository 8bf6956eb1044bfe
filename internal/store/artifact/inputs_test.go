package artifact

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
)

// rangeTestSizes lie on both sides of each size at which a transfer changes its form.
var rangeTestSizes = []int{0, 1, minCompressedSize, chunkSize, chunkSize + 1, rangeSize, rangeSize + 1, 3 * rangeSize}

// generateText returns content that compresses.
func generateText(seed uint64, size int) []byte {
	return fmt.Appendf(nil, "%08b", generateContent(seed, size/8+1))[:size]
}

func (c *testCluster) newGatewayCaller(user string) GatewayCaller {
	return newFixedCaller(c.connectAs(identity.RoleUser, user, c.startGateway()))
}

func newFixedCaller(connection grpc.ClientConnInterface) GatewayCaller {
	return func(ctx context.Context, _ uint64, call func(context.Context, grpc.ClientConnInterface) error) error {
		return call(ctx, connection)
	}
}

func (c *testCluster) uploadInputs(callGateway GatewayCaller, build ids.Build, contents ...[]byte) (refs []*pb.ArtifactRef, openCount int) {
	var counter atomic.Int32
	var sources []Source
	for _, content := range contents {
		sources = append(sources, newSource(content, &counter))
	}
	refs, err := UploadInputs(c.ctx, callGateway, build, sources)
	require.NoError(c.t, err)
	return refs, int(counter.Load())
}

func (c *testCluster) findNode(name ids.Node) *testNode {
	return c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.name == name })]
}

func TestInputsHaveOneUnsyncedCopyAndAreReusedOnlyByTheirUser(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 6)
	alice, bob := c.newGatewayCaller("alice"), c.newGatewayCaller("bob")
	var contents [][]byte
	for _, size := range rangeTestSizes {
		contents = append(contents, generateText(1, size))
	}
	refs, openCount := c.uploadInputs(alice, 1, slices.Concat(contents, contents)...)
	require.Equal(t, len(contents), openCount)
	for _, ref := range refs {
		for _, n := range c.nodes {
			require.Equal(t, n.name == ref.Node, n.hasIntactFile(ref))
		}
		require.Empty(t, c.listHolders(ref, 1))
	}
	refs, openCount = c.uploadInputs(alice, 2, contents...)
	require.Zero(t, openCount)
	for _, n := range c.nodes {
		require.NoError(t, n.FetchPinned(c.ctx, 2, refs...))
		for _, ref := range refs {
			require.True(t, n.hasIntactFile(ref))
		}
	}
	_, openCount = c.uploadInputs(bob, 100, contents...)
	require.Equal(t, len(contents), openCount)
	_, err := UploadInputs(c.ctx, bob, 1, []Source{newSource(nil, new(atomic.Int32))})
	require.Equal(t, codes.PermissionDenied, status.Code(err))
}

func TestOutputOfEarlierBuildIsReusedWhereItIs(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 8)
	output := c.nodes[0].putContent([]byte("output"))
	unreadable := Source{Artifact: output, Open: func() (io.ReadCloser, error) { return nil, os.ErrNotExist }}
	refs, err := UploadInputs(c.ctx, c.newGatewayCaller("alice"), testBuild+1, []Source{unreadable})
	require.NoError(t, err)
	require.True(t, output.EqualVT(refs[0]))
	require.NoError(t, c.nodes[1].FetchPinned(c.ctx, testBuild+1, refs...))
	_, err = UploadInputs(c.ctx, c.newGatewayCaller("bob"), 100, []Source{unreadable})
	require.ErrorIs(t, err, os.ErrNotExist)
}

// claimPin claims ref without its content, as FetchPinned does for a large artifact.
func (n *testNode) claimPin(ctx context.Context, build ids.Build, ref *pb.ArtifactRef) error {
	return n.claimArtifacts(ctx, []claimKey{{build: build, id: contentID{digest(ref.Digest), ref.Size}, hint: getHint(ref)}})[0]
}

func TestForgedHandleGrantsNoAccess(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	bob := c.newGatewayCaller("bob")
	for _, size := range []int{7, 2 * rangeSize} {
		private := c.nodes[0].putContent(generateText(1, size))
		require.NoError(t, c.nodes[1].FetchPinned(c.ctx, testBuild, private))
		guess := newSource(generateText(2, size), new(atomic.Int32))
		// Aborted asks the client to repeat an upload whose node has stalled, as on a busy host.
		err := status.Error(codes.Aborted, "")
		for status.Code(err) == codes.Aborted {
			err = bob(c.ctx, 0, func(ctx context.Context, connection grpc.ClientConnInterface) error {
				stream, err := pb.NewArtifactGatewayServiceClient(connection).UploadInputs(ctx)
				require.NoError(t, err)
				header := &pb.WriteArtifactRequest{Build: 100, Artifacts: []*pb.ArtifactRef{private}}
				return sendUpload(stream, header, func(handle chunkHandler) error { return encodeSources([]Source{guess}, handle) })
			})
		}
		require.Equal(t, codes.InvalidArgument, status.Code(err))
		for _, holder := range []ids.Node{"", c.nodes[0].name, c.nodes[1].name} {
			for _, group := range []replicaGroup{groupByDigest, newInputGroup("bob")} {
				forged := locationHint{holder, group}.newRef(contentID{digest(private.Digest), private.Size})
				for _, n := range c.nodes {
					require.ErrorIs(t, n.claimPin(c.ctx, 100, forged), ErrLost)
					require.ErrorIs(t, n.FetchPinned(c.ctx, 100, forged), ErrLost)
				}
			}
		}
		require.False(t, c.nodes[2].hasIntactFile(private))
		require.ErrorIs(t, c.downloadOutput(bob, 100, private), ErrLost)
		require.Equal(t, codes.PermissionDenied, status.Code(c.downloadOutput(bob, testBuild, private)))
	}
}

func TestCheckMovesNoContentAndIsRemembered(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	ref := c.nodes[0].putContent([]byte("content"))
	require.NoError(t, c.nodes[1].claimPin(c.ctx, testBuild, ref))
	require.False(t, c.nodes[1].hasIntactFile(ref))
	c.nodes[0].crashNode()
	require.NoError(t, c.nodes[1].claimPin(c.ctx, testBuild, ref))
	require.ErrorIs(t, c.nodes[1].FetchPinned(c.ctx, testBuild, ref), ErrLost)
}

func TestInputThatChangesDuringItsUploadIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	alice := c.newGatewayCaller("alice")
	for _, actual := range []string{"conten", "CONTENT", "content and more"} {
		source := newSource([]byte(actual), new(atomic.Int32))
		source.Artifact = computeID([]byte("content")).newRef("")
		_, err := UploadInputs(c.ctx, alice, 1, []Source{source})
		require.ErrorIs(t, err, ErrCorrupt)
	}
}

func TestUploadOfInputsLeavesHolderThatFails(t *testing.T) {
	t.Parallel()
	for name, failNode := range map[string]func(*testNode){
		"killed": func(n *testNode) { n.stop() }, "dead": (*testNode).crashNode, "full": func(n *testNode) { n.freeSize.Store(0) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3)
			alice, content := c.newGatewayCaller("alice"), generateText(1, 1000)
			first, _ := c.uploadInputs(alice, 1, content)
			failNode(c.findNode(first[0].Node))
			second, _ := c.uploadInputs(alice, 2, content)
			require.NotEqual(t, first[0].Node, second[0].Node)
			require.True(t, c.findNode(second[0].Node).hasIntactFile(second[0]))
		})
	}
}

func TestOnlyTheTopOfTheTreeReadsInputsFromTheirHolders(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4*inputFanOut)
	var contents [][]byte
	for seed := range uint64(30) {
		contents = append(contents, generateText(seed, int(seed)*3000))
	}
	refs, _ := c.uploadInputs(c.newGatewayCaller("alice"), 1, contents...)
	ranking := c.newRemote().getView().rankMembers(newInputGroup("alice"), (*member).isAlive)
	readers := ranking[:len(ranking)-inputHolderCount]
	for _, m := range readers[:inputFanOut] {
		require.NoError(t, c.findNode(m.GetName()).FetchPinned(c.ctx, 1, refs...))
	}
	for _, m := range ranking[len(readers):] {
		c.findNode(m.GetName()).stop()
	}
	var group errgroup.Group
	for _, m := range slices.Concat(readers, readers) {
		group.Go(func() error { return c.findNode(m.GetName()).FetchPinned(c.ctx, 1, refs...) })
	}
	require.NoError(t, group.Wait())
}

func TestReaderOfInputBypassesParentThatFails(t *testing.T) {
	t.Parallel()
	c := startCluster(t, inputFanOut+1+inputHolderCount)
	alice := c.newGatewayCaller("alice")
	ranking := c.newRemote().getView().rankMembers(newInputGroup("alice"), (*member).isAlive)
	parent, child := c.findNode(ranking[0].GetName()), c.findNode(ranking[inputFanOut].GetName())
	refs, _ := c.uploadInputs(alice, 1, []byte("passed on"), []byte("corrupt at the parent"), []byte("no space"), []byte("no parent"))
	require.NoError(t, child.FetchPinned(c.ctx, 1, refs[0]))
	require.True(t, parent.hasIntactFile(refs[0]))
	require.NoError(t, parent.FetchPinned(c.ctx, 1, refs[1]))
	for index, failParent := range []func(){func() { parent.corruptFile(refs[1]) }, func() { parent.freeSize.Store(0) }, parent.stop} {
		failParent()
		require.NoError(t, child.FetchPinned(c.ctx, 1, refs[1+index]))
		require.True(t, child.hasIntactFile(refs[1+index]))
	}
}

func TestOutputsAreReadThroughDedicatedRouter(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	holder, router, reader := c.nodes[0], c.nodes[1], c.nodes[2]
	router.updateStatus(func(status *pb.NodeStatus) { status.Record.Router = true })
	c.limitLink(reader.name, holder, 0)
	ref, lost := holder.putContent(generateText(1, rangeSize)), holder.putContent([]byte("lost"))
	require.NoError(t, reader.FetchPinned(c.ctx, testBuild, ref))
	require.True(t, reader.hasIntactFile(ref))
	require.False(t, router.hasIntactFile(ref))
	_, wasCalled := reader.remote.readPermits.Load(readClass{source: holder.name})
	require.False(t, wasCalled)
	holder.crashNode()
	require.ErrorIs(t, reader.FetchPinned(c.ctx, testBuild, lost), ErrLost)
}

// A search of all nodes would wait for the silent one.
func TestLossOfPinnedArtifactDependsOnlyOnItsHolder(t *testing.T) {
	t.Parallel()
	for _, size := range []int{10, 2 * rangeSize} {
		c := startCluster(t, 3)
		holder, reader := c.nodes[0], c.nodes[1]
		c.nodes[2].stop()
		corrupt, unread := holder.putContent(generateText(1, size)), holder.putContent(generateText(2, size))
		holder.corruptFile(corrupt)
		require.ErrorIs(t, reader.FetchPinned(c.ctx, testBuild, corrupt), ErrLost)
		require.NoError(t, reader.claimPin(c.ctx, testBuild, unread))
		holder.stop()
		result := requireBlocked(t, initialStallTimeout, func() error { return reader.FetchPinned(c.ctx, testBuild, unread) })
		holder.declareDead()
		require.ErrorIs(t, <-result, ErrLost)
	}
}

func TestReaderForwardsTheChunksThatItReceived(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	content := generateText(1, chunkSize)
	c.nodes[1].requireContent(c.nodes[0].putContent(content), content)
	store := c.nodes[1].store
	var decoded bytes.Buffer
	// Only the cache has the content that this call returns.
	require.NoError(t, newChunkDecoder(&decoded)(store.chunks.encodeChunk(store.findCopy(computeID(content)), 0, make([]byte, chunkSize), nodeCodec)))
	require.True(t, bytes.Equal(content, decoded.Bytes()))
}

func TestMalformedChunksAreRefused(t *testing.T) {
	oversized := map[pb.ChunkCodec][]byte{clientCodec: compressor.EncodeAll(make([]byte, 100*chunkSize), nil), nodeCodec: s2.Encode(nil, make([]byte, 100*chunkSize))}
	for codec := range oversized {
		for _, chunk := range []*pb.ArtifactChunk{
			{Size: chunkSize + 1}, {Size: 9, Content: []byte("no frame")}, {Size: chunkSize, Content: oversized[codec]},
			{Size: 2001, Content: encodeChunk(generateText(1, 2000), codec).Content},
		} {
			chunk.Codec = codec
			require.Equal(t, codes.InvalidArgument, status.Code(convertToStatus(newChunkDecoder(io.Discard)(chunk))))
		}
	}
}
