package eventlog

import (
	"bytes"
	"context"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/mesh/meshtest"
	"allstop/internal/net/transport"
	"allstop/internal/net/transport/transporttest"
)

const testTimeout = 30 * time.Second

type testNode struct {
	*transporttest.Member
	service *Service
}

// cluster is a writer's node and two backups on loopback.
type cluster struct {
	t             testing.TB
	pool          *transporttest.Pool
	router        meshtest.Router
	owner         *testNode
	first, second *testNode
	backups       []*pb.Peer
}

func startCluster(t testing.TB) *cluster {
	c := &cluster{t: t, pool: transporttest.NewPool(t)}
	c.router = meshtest.StartRouter(c.pool, "router", 1_000_000)
	c.owner, c.first, c.second = c.startNode("owner", "127.0.0.1:0"), c.startNode("first", "127.0.0.1:0"), c.startNode("second", "127.0.0.1:0")
	c.backups = []*pb.Peer{c.first.Peer, c.second.Peer}
	return c
}

func (c *cluster) startNode(name, address string) *testNode {
	member := c.pool.NewMemberAt(identity.RoleNode, name, address)
	nodeMesh := meshtest.NewMesh(member)
	service, err := NewService(c.t.TempDir(), member.Peer, nodeMesh)
	require.NoError(c.t, err)
	require.NoError(c.t, nodeMesh.ConnectRouter(c.t.Context(), c.router.Target))
	c.t.Cleanup(service.Close)
	member.StartServer()
	return &testNode{Member: member, service: service}
}

// testWriter records the callbacks of a Writer.
type testWriter struct {
	*Writer
	t       testing.TB
	ready   chan struct{}
	changed chan struct{}

	mutex       sync.Mutex
	commitIndex uint64
}

func (c *cluster) openWriter(id ID, image []byte) *testWriter {
	w := &testWriter{t: c.t, ready: make(chan struct{}), changed: make(chan struct{}, 1)}
	w.Writer = c.owner.service.OpenWriter(WriterConfig{
		ID: id, Backups: c.backups, Image: image,
		OnReady: func() { close(w.ready) },
		OnCommit: func(index uint64) {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.commitIndex = max(w.commitIndex, index)
			select {
			case w.changed <- struct{}{}:
			default:
			}
		},
	})
	return w
}

func (w *testWriter) getCommitIndex() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.commitIndex
}

func (w *testWriter) waitForCommit(index uint64) {
	for w.getCommitIndex() < index {
		select {
		case <-w.changed:
		case <-time.After(testTimeout):
			w.t.Fatalf("commit index is %d, expected %d", w.getCommitIndex(), index)
		}
	}
}

func (w *testWriter) commitEntries(entries ...[]byte) {
	var index uint64
	for _, entry := range entries {
		index = w.AppendEntry(transport.RawMessage(entry))
		w.FlushEntries()
	}
	w.waitForCommit(index)
}

func (c *cluster) requireRecovery(node *testNode, expectedImage []byte, expectedEntries ...[]byte) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	defer cancel()
	image, entries, err := node.service.RecoverLog(ctx, testID, c.backups, false)
	require.NoError(c.t, err)
	require.Equal(c.t, expectedImage == nil, image == nil)
	require.True(c.t, bytes.Equal(expectedImage, image), "image differs")
	require.True(c.t, slices.EqualFunc(expectedEntries, entries, bytes.Equal), "%d entries differ from the %d expected", len(entries), len(expectedEntries))
}

func (c *cluster) requireIncomplete(node *testNode, expectedReason string) {
	c.t.Helper()
	_, _, err := node.service.RecoverLog(c.t.Context(), testID, c.backups, false)
	require.ErrorIs(c.t, err, ErrIncomplete)
	require.ErrorContains(c.t, err, expectedReason)
}

func (n *testNode) countSpillFiles(t testing.TB) int {
	files, err := os.ReadDir(n.service.backups.store.directory)
	require.NoError(t, err)
	return len(files)
}

func TestRecoveryFencesWriter(t *testing.T) {
	c := startCluster(t)
	w := c.openWriter(testID, []byte("state"))
	<-w.ready
	w.commitEntries([]byte("flushed"), nil)
	w.waitForCommit(w.AppendEntry(transport.RawMessage("lazy")))
	require.Zero(t, w.GetBacklogSize())
	c.requireRecovery(c.first, []byte("state"), []byte("flushed"), nil, []byte("lazy"))

	w.AppendEntry(transport.RawMessage("fenced"))
	w.FlushEntries()
	require.Never(t, func() bool { return w.getCommitIndex() > 3 }, 300*time.Millisecond, 10*time.Millisecond)
	c.requireRecovery(c.second, []byte("state"), []byte("flushed"), nil, []byte("lazy"))
}

func TestUnwrittenLogRecoversAsEmpty(t *testing.T) {
	c := startCluster(t)
	<-c.openWriter(testID, nil).ready
	c.requireRecovery(c.owner, nil)
}

func TestEmptyImageIsReplicated(t *testing.T) {
	c := startCluster(t)
	<-c.openWriter(testID, []byte{}).ready
	c.requireRecovery(c.owner, []byte{})
}

func TestLargeEntrySpillsRecoversAndIsDropped(t *testing.T) {
	c := startCluster(t)
	for _, node := range []*testNode{c.first, c.second} {
		store := node.service.backups.store
		store.mutex.Lock()
		store.spillSize = 1 << 20
		store.mutex.Unlock()
	}
	image, entry := bytes.Repeat(randomContent[1:], 3), bytes.Repeat(randomContent[1:], 5)
	w := c.openWriter(testID, image)
	<-w.ready
	w.commitEntries(entry, []byte("last"))
	require.True(t, w.ShouldCompact())
	countFiles := func() int { return c.first.countSpillFiles(t) + c.second.countSpillFiles(t) }
	require.Eventually(t, func() bool { return countFiles() > 50 }, testTimeout, 10*time.Millisecond)
	c.requireRecovery(c.owner, image, entry, []byte("last"))

	c.second.service.DropLog(testID, c.backups)
	require.Eventually(t, func() bool { return countFiles() == 0 }, testTimeout, 10*time.Millisecond)
	c.requireIncomplete(c.owner, "has dropped the log")
}

func TestCompactionReplacesEntries(t *testing.T) {
	c := startCluster(t)
	c.backups = c.backups[:1] // One link keeps the image ahead of the later entry.
	w := c.openWriter(testID, nil)
	w.commitEntries(randomContent, randomContent)
	w.CompactLog([]byte("state"))
	require.False(t, w.ShouldCompact())
	w.commitEntries([]byte("later"))
	c.requireRecovery(c.owner, []byte("state"), []byte("later"))
}

func TestDeadBackupDelaysRecoveryButNotCommits(t *testing.T) {
	c := startCluster(t)
	w := c.openWriter(testID, nil)
	w.commitEntries([]byte("before"))
	c.first.StopServer()
	w.commitEntries([]byte("after"), randomContent)

	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	_, _, err := c.second.service.RecoverLog(ctx, testID, c.backups, false)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	c.startNode("first", c.first.Peer.Address)
	c.requireIncomplete(c.second, "backup first has restarted")
}

func TestRetainBuildsDropsOnlyEndedBuilds(t *testing.T) {
	c := startCluster(t)
	c.backups = c.backups[:1]
	c.openWriter(testID, nil).commitEntries([]byte("entry"))
	c.first.service.RetainBuilds(func(build ids.Build) bool { return build != testID.Build })
	c.requireRecovery(c.owner, nil, []byte("entry"))
	c.first.service.RetainBuilds(func(ids.Build) bool { return true })
	c.requireIncomplete(c.owner, "has dropped the log")
	require.Zero(t, c.first.service.backups.store.memorySize)
}
