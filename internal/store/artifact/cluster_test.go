package artifact

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
	"allstop/internal/net/transport/transporttest"
)

const (
	testBuild   = 7
	testTimeout = 30 * time.Second
)

// testCluster runs real Services over loopback TLS, and plays the controllers' part.
type testCluster struct {
	t     testing.TB
	ctx   context.Context
	pool  *transporttest.Pool
	nodes []*testNode

	mutex     sync.Mutex
	statuses  []*pb.NodeStatus
	addresses map[[2]ids.Node]string // {from, to} -> the address that from dials
	expired   map[ids.Build]bool
	ended     sync.Map // build -> true
	// tunnelAddress is that of a controller that only carries tunnels.
	tunnelAddress string
	members       sync.Map // node name -> *testNode
	tunnelCount   atomic.Int32
	countsTraffic bool
}

type testNode struct {
	*Service
	cluster   *testCluster
	index     int
	directory string
	stop      func()
	member    *transporttest.Member
	// getTraffic is nil unless the cluster counts traffic.
	getTraffic func(address string) *transport.Traffic
	// hasNoSession makes the node unreachable through tunnels.
	hasNoSession atomic.Bool

	// freeSize is how many more bytes the disk accepts.
	freeSize atomic.Int64
	// syncGate blocks fsync while it is locked.
	syncGate    sync.RWMutex
	failsSync   atomic.Bool
	syncedPaths sync.Map
}

// testView is the Pool of one member.
type testView struct {
	cluster *testCluster
	name    ids.Node
}

func (v testView) ListNodes() []*pb.NodeStatus {
	v.cluster.mutex.Lock()
	defer v.cluster.mutex.Unlock()
	if len(v.cluster.addresses) == 0 {
		return v.cluster.statuses
	}
	statuses := slices.Clone(v.cluster.statuses)
	for index, status := range statuses {
		if address, found := v.cluster.addresses[[2]ids.Node{v.name, status.GetRecord().GetPeer().GetName()}]; found {
			statuses[index] = status.CloneVT()
			statuses[index].Record.Peer.Address = address
		}
	}
	return statuses
}

func (v testView) IsPinExpired(build ids.Build) bool {
	v.cluster.mutex.Lock()
	defer v.cluster.mutex.Unlock()
	return v.cluster.expired[build]
}

func (v testView) ListControllerAddresses() []string { return []string{v.cluster.tunnelAddress} }

func (v testView) HasBuildEnded(build ids.Build) bool {
	_, hasEnded := v.cluster.ended.Load(build)
	return hasEnded
}

func (testView) CheckHealth() error { return nil }

func (c *testCluster) startTunnelServer() {
	controller := c.pool.NewMember(identity.RoleController, "tunnel-controller")
	c.tunnelAddress = controller.Target.Address
	controller.Server.HandleTunnels(func(name, token string) bool {
		c.tunnelCount.Add(1)
		found, _ := c.members.Load(ids.Node(name))
		n := found.(*testNode)
		if n.hasNoSession.Load() {
			return false
		}
		go n.member.Server.AcceptTunnel(c.ctx, n.member.Dialer, c.tunnelAddress, token)
		return true
	})
	controller.StartServer()
}

// startCluster starts nodes without background work; see startMaintenance.
func startCluster(t testing.TB, nodeCount int) *testCluster { return newCluster(t, nodeCount, false) }

// startCountedCluster is startCluster with slower sockets, which count their bytes.
func startCountedCluster(t testing.TB, nodeCount int) *testCluster {
	return newCluster(t, nodeCount, true)
}

func newCluster(t testing.TB, nodeCount int, countsTraffic bool) *testCluster {
	ctx, cancel := context.WithTimeout(t.Context(), 4*testTimeout)
	t.Cleanup(cancel)
	c := &testCluster{t: t, ctx: ctx, pool: transporttest.NewPool(t), addresses: map[[2]ids.Node]string{}, expired: map[ids.Build]bool{}}
	c.countsTraffic = countsTraffic
	c.startTunnelServer()
	for index := range nodeCount {
		c.statuses = append(c.statuses, &pb.NodeStatus{Record: &pb.NodeRecord{}})
		c.nodes = append(c.nodes, c.startNode(index, t.TempDir()))
	}
	return c
}

func (c *testCluster) startNode(index int, directory string) *testNode {
	// A handler can outlive its server, and create a file while t.TempDir makes its one attempt at removal.
	c.t.Cleanup(func() {
		require.Eventually(c.t, func() bool { return os.RemoveAll(directory) == nil }, testTimeout, time.Millisecond)
	})
	member := c.pool.NewMember(identity.RoleNode, fmt.Sprintf("node-%03d", index))
	view := testView{c, member.Peer.GetName()}
	peers := transport.NewPeers(member.Dialer, view)
	pb.RegisterPeerServiceServer(member.Server.GetRegistrar(), peers)
	service, err := NewService(ServiceConfig{
		Directory: directory, Self: member.Peer, Server: member.Server, Peers: peers, Pool: view,
	})
	require.NoError(c.t, err)
	n := &testNode{Service: service, cluster: c, index: index, directory: directory, member: member}
	n.stop = func() { n.hasNoSession.Store(true); member.StopServer() }
	if c.countsTraffic {
		n.getTraffic = member.Dialer.CountTraffic()
	}
	c.members.Store(n.name, n)
	n.freeSize.Store(1 << 60)
	service.store.disk.writeAt = n.writeAt
	service.store.disk.syncFile = n.syncFile
	member.StartServer()
	n.updateStatus(func(status *pb.NodeStatus) {
		status.Record.Peer, status.Health = member.Peer, pb.NodeHealth_NODE_HEALTH_ALIVE
	})
	return n
}

func (n *testNode) writeAt(file *os.File, content []byte, offset int64) (int, error) {
	if excess := -n.freeSize.Add(-int64(len(content))); excess > 0 {
		size, _ := file.WriteAt(content[:max(0, int64(len(content))-excess)], offset)
		return size, syscall.ENOSPC
	}
	return file.WriteAt(content, offset)
}

func (n *testNode) syncFile(file *os.File) error {
	n.syncGate.RLock()
	defer n.syncGate.RUnlock()
	if n.failsSync.Load() {
		return syscall.EIO
	}
	defer n.syncedPaths.Store(file.Name(), true)
	return file.Sync()
}

func (n *testNode) startMaintenance() {
	ctx, cancel := context.WithCancel(n.cluster.ctx)
	var running sync.WaitGroup
	running.Go(func() { n.RunMaintenance(ctx) })
	stopServer := n.stop
	n.stop = func() { cancel(); stopServer(); running.Wait() }
	n.cluster.t.Cleanup(n.stop)
}

func (c *testCluster) startMaintenance() {
	for _, n := range c.nodes {
		n.startMaintenance()
	}
}

func (n *testNode) updateStatus(update func(*pb.NodeStatus)) {
	n.cluster.mutex.Lock()
	defer n.cluster.mutex.Unlock()
	status := n.cluster.statuses[n.index].CloneVT()
	update(status)
	n.cluster.statuses = slices.Clone(n.cluster.statuses)
	n.cluster.statuses[n.index] = status
}

func (n *testNode) declareDead() {
	n.updateStatus(func(status *pb.NodeStatus) { status.Health = pb.NodeHealth_NODE_HEALTH_DEAD })
}

func (n *testNode) crashNode() {
	n.stop()
	n.declareDead()
}

// restartNode replaces the node with a new incarnation on directory.
func (n *testNode) restartNode(directory string) *testNode {
	n.stop()
	n.cluster.nodes[n.index] = n.cluster.startNode(n.index, directory)
	return n.cluster.nodes[n.index]
}

// limitLink makes each connection from the named member to target go silent after target has
// sent byteLimit bytes on it.
func (c *testCluster) limitLink(from ids.Node, target *testNode, byteLimit int64) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	context.AfterFunc(c.ctx, func() { listener.Close() })
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addresses[[2]ids.Node{from, target.name}] = listener.Addr().String()
	address := c.statuses[target.index].GetRecord().GetPeer().GetAddress()
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			context.AfterFunc(c.ctx, func() { client.Close() })
			if server, err := net.Dial("tcp", address); err == nil {
				context.AfterFunc(c.ctx, func() { server.Close() })
				go func() { _, _ = io.Copy(server, client) }()
				go func() { _, _ = io.CopyN(client, server, byteLimit) }()
			}
		}
	}()
}

func (c *testCluster) expireBuild(build ids.Build) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.expired[build] = true
}

func (c *testCluster) newRemote() *Remote {
	view := testView{c, "controller"}
	return NewRemote(transport.NewPeers(c.pool.NewDialer(identity.RoleController, "controller"), view), view)
}

func sendPing(ctx context.Context, connection grpc.ClientConnInterface) (*pb.Empty, error) {
	return pb.NewPeerServiceClient(connection).Ping(ctx, &pb.PingRequest{})
}

func generateContent(seed uint64, size int) []byte {
	content := make([]byte, size)
	var key [32]byte
	copy(key[:], fmt.Sprint(seed))
	_, _ = rand.NewChaCha8(key).Read(content)
	return content
}

func (n *testNode) putContent(content []byte) *pb.ArtifactRef {
	ref, err := n.PutContent(testBuild, bytes.NewReader(content), false)
	require.NoError(n.cluster.t, err)
	return ref
}

func (n *testNode) syncContent(content []byte) *pb.ArtifactRef {
	ref := n.putContent(content)
	require.NoError(n.cluster.t, n.SyncArtifact(n.cluster.ctx, testBuild, ref))
	return ref
}

func (n *testNode) requireContent(ref *pb.ArtifactRef, expected []byte) {
	n.cluster.t.Helper()
	content, err := n.ReadArtifact(n.cluster.ctx, testBuild, ref)
	require.NoError(n.cluster.t, err)
	require.True(n.cluster.t, bytes.Equal(expected, content), "content differs")
}

func (n *testNode) getPath(ref *pb.ArtifactRef) string {
	return n.store.disk.getObjectPath(digest(ref.GetDigest()))
}

func (n *testNode) hasIntactFile(ref *pb.ArtifactRef) bool {
	content, err := os.ReadFile(n.getPath(ref))
	return err == nil && computeID(content).digest == digest(ref.GetDigest())
}

// hasDurableFile checks the files and the recorded fsync calls, not by the store's index.
func (n *testNode) hasDurableFile(ref *pb.ArtifactRef, build ids.Build) bool {
	pinPath := newPinLog(n.store.disk, build).path
	for _, path := range []string{n.getPath(ref), filepath.Dir(n.getPath(ref)), pinPath, filepath.Dir(pinPath)} {
		if _, isSynced := n.syncedPaths.Load(path); !isSynced {
			return false
		}
	}
	encoded, _ := os.ReadFile(pinPath)
	record := pinRecord{contentID{digest(ref.GetDigest()), ref.GetSize()}, getHint(ref).group, pinSynced}
	return slices.Contains(decodePinRecords(encoded), record) && n.hasIntactFile(ref)
}

// listHolders returns the nodes that are not dead and hold ref durably for build.
func (c *testCluster) listHolders(ref *pb.ArtifactRef, build ids.Build) (holders []*testNode) {
	statuses := testView{cluster: c}.ListNodes()
	for index, n := range c.nodes {
		if statuses[index].GetHealth() != pb.NodeHealth_NODE_HEALTH_DEAD && n.hasDurableFile(ref, build) {
			holders = append(holders, n)
		}
	}
	return holders
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.Eventually(c.t, condition, testTimeout, 20*time.Millisecond, description)
}

func (c *testCluster) waitForReplicas(refs ...*pb.ArtifactRef) {
	c.t.Helper()
	for _, ref := range refs {
		c.waitUntil("three replicas exist", func() bool { return len(c.listHolders(ref, testBuild)) >= replicaCount })
	}
}

func (n *testNode) corruptFile(ref *pb.ArtifactRef) {
	content, err := os.ReadFile(n.getPath(ref))
	require.NoError(n.cluster.t, err)
	content[len(content)/2] ^= 1
	require.NoError(n.cluster.t, os.WriteFile(n.getPath(ref), content, 0o600))
}

// requireBlocked runs operation in the background, checks that it does not return within duration,
// and returns the channel of its result.
func requireBlocked(t *testing.T, duration time.Duration, operation func() error) <-chan error {
	t.Helper()
	result := make(chan error, 1)
	go func() { result <- operation() }()
	select {
	case err := <-result:
		t.Fatalf("operation returned %v, expected it to wait", err)
	case <-time.After(duration):
	}
	return result
}
