package consensus

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"allstop/internal/net/identity"
	"allstop/internal/net/proxytest"
	"allstop/internal/net/transport"
	"allstop/internal/net/transport/transporttest"
	"allstop/test/harness/parallel"
)

const (
	testTimeout = 30 * time.Second
	// observationTime is long enough for two elections, so what has not happened by then is prevented.
	observationTime = 4 * electionTicks * tickInterval
)

func TestMain(m *testing.M) {
	parallel.RaiseLimit(10)
	slog.SetDefault(slog.New(slog.DiscardHandler))
	m.Run()
}

// commandList is a state machine that lists its commands. The result of a command is its position.
type commandList struct {
	mu       sync.Mutex
	commands []string
}

func (l *commandList) ApplyCommands(_ uint64, commands [][]byte) (results []any, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, command := range commands {
		results, l.commands = append(results, len(l.commands)), append(l.commands, string(command))
	}
	return results, nil
}

func (l *commandList) EncodeSnapshot() ([]byte, error) {
	return json.Marshal(l.listCommands())
}

func (l *commandList) RestoreSnapshot(snapshot []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return json.Unmarshal(snapshot, &l.commands)
}

func (l *commandList) listCommands() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.commands)
}

type testGroup struct {
	t         testing.TB
	pool      *transporttest.Pool
	addresses map[string]string
	members   []*testMember
}

type testMember struct {
	group     *testGroup
	name      string
	directory string
	proxy     *proxytest.Proxy
	// maySetDiskAside allows RunMember to return ErrDiskSetAside.
	maySetDiskAside bool

	// The following fields belong to the latest start.
	transport *transporttest.Member
	node      *Node
	state     *commandList
	stop      func()
}

// newTestGroup prepares members without starting them.
func newTestGroup(t testing.TB, memberCount int) *testGroup {
	g := &testGroup{t: t, pool: transporttest.NewPool(t), addresses: map[string]string{}}
	for range memberCount {
		member := g.addMember()
		g.addresses[member.name] = member.proxy.GetAddress()
	}
	return g
}

// startTestGroup returns a new group whose members are all ready, and have its log on their disks.
func startTestGroup(t testing.TB, memberCount int) *testGroup {
	g := newTestGroup(t, memberCount)
	for _, member := range g.members {
		member.startNode(enableBootstrap)
	}
	g.waitUntilReady()
	// A follower whose disk stalls before its first acknowledgement to a leader receives no further entries.
	for _, member := range g.members {
		require.Eventually(t, func() bool { return member.node.CheckDurability() == nil }, testTimeout, tickInterval)
	}
	return g
}

func enableBootstrap(config *Config) {
	config.Bootstrap = true
}

func (g *testGroup) addMember() *testMember {
	member := &testMember{group: g, name: fmt.Sprintf("controller-%d", len(g.members)), directory: g.t.TempDir(), proxy: proxytest.New(g.t)}
	g.members = append(g.members, member)
	return member
}

func (g *testGroup) waitUntilReady() {
	for _, member := range g.members {
		member.waitUntilReady()
	}
}

// splitByRole returns the leader and the others.
func (g *testGroup) splitByRole() (leader *testMember, followers []*testMember) {
	status := g.members[0].waitForStatus(func(status *Status) bool { return status.Leader != "" })
	for _, member := range g.members {
		if member.name == status.Leader {
			leader = member
		} else {
			followers = append(followers, member)
		}
	}
	return leader, followers
}

func (g *testGroup) requireCommands(expected ...string) {
	g.t.Helper()
	for _, member := range g.members {
		require.Equal(g.t, expected, member.readCommands(), member.name)
	}
}

func (m *testMember) startNode(options ...func(*Config)) {
	t := m.group.t
	member := m.group.pool.NewMember(identity.RoleController, m.name)
	m.transport, m.state = member, &commandList{}
	config := Config{
		Name:               m.name,
		Directory:          m.directory,
		Addresses:          m.group.addresses,
		SnapshotEntryCount: 16,
		Listener:           member.Server.ListenStreams(transport.LaneRaft, []identity.Role{identity.RoleController}),
		Dialer:             member.Dialer,
		StateMachine:       m.state,
	}
	for _, option := range options {
		option(&config)
	}
	node, err := OpenNode(config)
	require.NoError(t, err)
	m.node = node
	member.StartServer()
	m.proxy.SetTarget(member.Server.GetAddress())
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- node.RunMember(ctx) }()
	m.stop = sync.OnceFunc(func() {
		m.proxy.SetTarget("")
		cancel()
		if err := <-result; !m.maySetDiskAside || !errors.Is(err, ErrDiskSetAside) {
			assert.NoError(t, err)
		}
		member.StopServer()
	})
	t.Cleanup(m.stop)
}

// refusePeers breaks and refuses all streams between this member and peers, replacing the previous set.
func (m *testMember) refusePeers(peers ...*testMember) {
	m.transport.Credentials.SetRevocationCheck(func(peer identity.Identity) bool {
		return slices.ContainsFunc(peers, func(member *testMember) bool { return member.name == peer.Name })
	})
	m.transport.Server.CloseRevoked()
	m.transport.Dialer.CloseRevoked()
}

// backUpDisk returns a function that restores the present content. Both need the member to be stopped,
// except that a stalled disk suffices for the backup.
func (m *testMember) backUpDisk() (restore func()) {
	path := filepath.Join(m.directory, storageFileName)
	content, err := os.ReadFile(path)
	require.NoError(m.group.t, err)
	return func() { require.NoError(m.group.t, os.WriteFile(path, content, 0o600)) }
}

func (m *testMember) eraseDisk() {
	require.NoError(m.group.t, os.RemoveAll(m.directory))
}

func (m *testMember) waitForStatus(matches func(*Status) bool) *Status {
	m.group.t.Helper()
	for timeout := time.After(testTimeout); ; {
		status, changed := m.node.GetStatus()
		if matches(status) {
			return status
		}
		select {
		case <-changed:
		case <-timeout:
			m.group.t.Fatalf("%s: status is still %+v", m.name, status)
		}
	}
}

func (m *testMember) waitUntilReady() {
	m.group.t.Helper()
	m.waitForStatus(func(status *Status) bool { return status.Ready })
}

func (m *testMember) waitForReason(text string) {
	m.group.t.Helper()
	m.waitForStatus(func(status *Status) bool { return strings.Contains(status.WaitingReason, text) })
}

// requireNoProgress fails if the member commits a command within observationTime.
func (m *testMember) requireNoProgress() {
	m.group.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), observationTime)
	defer cancel()
	_, err := m.node.ProposeCommand(ctx, []byte("must not commit"))
	require.ErrorIs(m.group.t, err, context.DeadlineExceeded)
	require.ErrorIs(m.group.t, m.node.SynchronizeState(context.Background()), ErrNotReady)
}

func (m *testMember) proposeCommands(commands ...string) {
	m.group.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	defer cancel()
	for _, command := range commands {
		if _, err := m.node.ProposeCommand(ctx, []byte(command)); err != nil {
			require.ErrorIs(m.group.t, err, ErrResultLost)
		}
	}
}

// readCommands is a linearizable read.
func (m *testMember) readCommands() []string {
	m.group.t.Helper()
	for m.node.SynchronizeState(context.Background()) != nil {
		m.waitUntilReady()
	}
	return m.state.listCommands()
}

func generateCommands(prefix string, count int) []string {
	commands := make([]string, count)
	for index := range commands {
		commands[index] = fmt.Sprintf("%s-%d", prefix, index)
	}
	return commands
}
