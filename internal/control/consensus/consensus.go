// Package consensus replicates a state machine over the controllers with etcd's Raft library.
//
// Any member accepts proposals and reads. A member's commands are applied in the order of their
// proposal and at most once, whatever is lost or repeated on the way to the leader.
//
// Raft assumes that a disk never loses a synced write. A member cannot detect whether its disk was restored from a
// backup, so it distrusts it at every start: recovery.go states the protocol.
//
// One goroutine, Node.RunMember, owns the Raft state, the storage and the state machine's updates. It does not wait for
// the disk: see writes.go.
package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"allstop/internal/base/pb"
	"allstop/internal/base/poolhistory"
	"allstop/internal/net/transport"
)

// Timeouts count ticks, which do not accumulate while the process is stalled.
// journal/controller-replication.md has the measurements behind them.
const (
	tickInterval   = 50 * time.Millisecond
	heartbeatTicks = 2
	// A follower campaigns after one to two times this silence.
	electionTicks = 15
	// failureTicks is the time without a sign of readiness after which a member has failed.
	failureTicks = 40
	// quorumTimeout is the time without contact with a quorum after which a member is not ready. It
	// covers two elections, and is wall time so that a member that was paused notices at once.
	quorumTimeout = 3 * time.Second

	defaultSnapshotEntryCount = 4096
	actionQueueLength         = 1024
)

var (
	// ErrNotReady means that the member is not in contact with a quorum.
	ErrNotReady = errors.New("no contact with a quorum of controllers")
	// ErrResultLost means that the command was applied, but arrived inside a snapshot without its result.
	ErrResultLost = errors.New("the command was applied, but its result is unknown")
	// ErrStopped means that RunMember has returned.
	ErrStopped = errors.New("the controller is shutting down")
)

// StateMachine is the replicated state. Its methods are called from one goroutine, and an error from
// any of them stops the member.
type StateMachine interface {
	// ApplyCommands returns a result for each command of the entry at index. It must be deterministic, and no reader may see a part of them.
	ApplyCommands(index uint64, commands [][]byte) (results []any, err error)
	EncodeSnapshot() ([]byte, error)
	RestoreSnapshot(snapshot []byte) error
}

// Config describes one member.
type Config struct {
	Name      string
	Directory string
	// Addresses maps the names of the members, this one included, to addresses. It names the first
	// members of a new group. Later it only helps to find the group, whose log holds the members.
	Addresses map[string]string
	// AdvertiseAddress is where this member is reached now, whatever the log holds. It defaults to the one in Addresses.
	AdvertiseAddress string
	// Bootstrap allows the creation of a group, if no member of Addresses has any state.
	Bootstrap bool
	// Zone is passed on to the other members.
	Zone string
	// CheckNewGroup, if set, gets the zone of each member by name. An error prevents the creation of the group.
	CheckNewGroup func(zones map[string]string) error
	// CheckVoterChange, if set, gets the zones of the voters before and after an addition, or the removal of one that has
	// not failed. An error prevents the change. No other change can come between the check and the change.
	CheckVoterChange func(before, after map[string]string) error
	// TrustDisk asserts that Directory has lost nothing, so that a bare quorum can start. It is off
	// because a wrong assertion loses committed entries. Turn it on for one start, when another member
	// is permanently gone. See journal/controller-replication.md.
	TrustDisk bool
	// SnapshotEntryCount is the number of log entries between snapshots; 0 for the default.
	SnapshotEntryCount uint64
	Listener           net.Listener
	Dialer             *transport.Dialer
	StateMachine       StateMachine
	// History is nil if all states of StateMachine count as one history.
	History History
	// CheckProgress, if set, returns an error while the application is blocked. The member then votes, but is not ready. It must not block.
	CheckProgress func() error
	// GetWallTime reads the clock of this member. It defaults to time.Now.
	GetWallTime func() time.Time
}

// Node is one member of the group.
type Node struct {
	config Config
	// actions carries work from other goroutines to RunMember. Senders wait while it is full.
	actions chan func()
	stopped chan struct{}
	// goroutines holds those that RunMember has started.
	goroutines sync.WaitGroup

	statusMu      sync.Mutex
	status        *Status
	statusChanged chan struct{}
	// clockReadings has the last clockReading of each peer, by name.
	clockReadings sync.Map

	// RunMember owns the following fields.
	storage *storage
	raft    *raft.RawNode
	applied appliedState
	network network
	writes  writeQueue
	// tickCount is the number of ticks since the start.
	tickCount uint64
	recovery  recovery
	proposals proposalQueue
	reads     readQueue
	// markerOutcome is full once the marker of this process has been applied.
	markerOutcome chan outcome
	// restoredIndex and hasEarlierState are as in pb.RaftStatus.
	restoredIndex   uint64
	hasEarlierState bool
}

// OpenNode loads the member's storage and restores the state machine from its snapshot. The caller must
// call RunMember, which closes the storage.
func OpenNode(config Config) (*Node, error) {
	if config.SnapshotEntryCount == 0 {
		config.SnapshotEntryCount = defaultSnapshotEntryCount
	}
	if config.GetWallTime == nil {
		config.GetWallTime = time.Now
	}
	config.AdvertiseAddress = cmp.Or(config.AdvertiseAddress, config.Addresses[config.Name])
	storage, err := openStorage(config.Directory, len(config.Addresses) > 1)
	if err != nil {
		return nil, err
	}
	n := &Node{
		config:        config,
		actions:       make(chan func(), actionQueueLength),
		stopped:       make(chan struct{}),
		status:        &Status{WaitingReason: "starting"},
		statusChanged: make(chan struct{}),
		storage:       storage,
		network:       network{peers: map[string]*peer{}, announcedAddresses: map[string]string{}, subscribers: map[chan *pb.RaftStatus]struct{}{}},
		writes:        writeQueue{results: make(chan error, 1), synced: storage.getState()},
		reads:         readQueue{process: rand.Uint64(), origin: time.Now()},
	}
	n.hasEarlierState = storage.getLastPosition().index > 0
	if poolhistory.Restored.IsPresent(config.Directory) {
		n.markRestored()
	}
	if err := n.startRaft(); err != nil {
		storage.close()
		return nil, err
	}
	n.writes.syncedConfigurationIndex = n.applied.configuration.GetIndex()
	return n, nil
}

// startRaft sets the Raft state and the state machine from the storage.
func (n *Node) startRaft() error {
	snapshot, err := n.storage.Snapshot()
	if err != nil {
		return err
	}
	if !raft.IsEmptySnap(snapshot) {
		if err := n.restoreSnapshot(snapshot); err != nil {
			return err
		}
	}
	n.raft, err = raft.NewRawNode(&raft.Config{
		ID:                 computeMemberID(n.config.Name),
		ElectionTick:       electionTicks,
		HeartbeatTick:      heartbeatTicks,
		Storage:            n.storage,
		Applied:            n.applied.index,
		MaxSizePerMsg:      1 << 20,
		MaxInflightMsgs:    128,
		MaxInflightBytes:   16 << 20,
		AsyncStorageWrites: true,
		CheckQuorum:        true,
		PreVote:            true,
		StepDownOnRemoval:  true,
		Logger:             raftLogger{},
	})
	return err
}

// RunMember takes part in the group until ctx ends, and then writes its queued changes. It returns an error if the
// storage or the state machine fails.
func (n *Node) RunMember(ctx context.Context) error {
	defer n.storage.close()
	if err := n.handleEvents(ctx); err != nil {
		return err
	}
	return n.flushWrites()
}

// handleEvents returns once ctx has ended or an error has occurred, and all its goroutines have exited.
func (n *Node) handleEvents(ctx context.Context) error {
	defer n.goroutines.Wait()
	defer close(n.stopped)
	defer n.setStatus(&Status{WaitingReason: ErrStopped.Error()})
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	n.goroutines.Go(func() { n.acceptStreams(ctx) })
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	var err error
	for {
		if err == nil {
			err = n.advanceRaft(ctx)
		}
		if err != nil {
			return fmt.Errorf("replicate pool state: %w", err)
		}
		isTick := false
		select {
		case <-ctx.Done():
			return nil
		case action := <-n.actions:
			action()
		case result := <-n.writes.results:
			err = n.completeTransaction(result)
		case <-ticker.C:
			isTick = true
		}
		// What has arrived shares one disk write, and precedes any timeout.
		for range len(n.actions) {
			(<-n.actions)()
		}
		if isTick {
			n.handleTick()
		}
	}
}

func (n *Node) handleTick() {
	n.tickCount++
	n.tickPeers()
	n.tickRaft()
	n.proposals.dropCancelled()
}

// advanceRaft does all work that the latest events allow.
func (n *Node) advanceRaft(ctx context.Context) error {
	if n.isDiskReplaceable() {
		return n.setDiskAside()
	}
	n.updatePeers(ctx)
	if err := n.advanceRecovery(); err != nil {
		return err
	}
	for {
		n.sendProposals()
		n.sendRead()
		n.commitNewestConfiguration()
		if !n.raft.HasReady() {
			break
		}
		if err := n.processReady(n.raft.Ready()); err != nil {
			return err
		}
	}
	if err := n.completeRestore(); err != nil {
		return err
	}
	n.startTransaction()
	n.publishStatus()
	n.releaseReads()
	return nil
}

func (n *Node) processReady(ready raft.Ready) error {
	for _, message := range ready.Messages {
		var err error
		switch message.GetTo() {
		case raft.LocalAppendThread:
			err = n.appendToLog(ready, message.Responses)
		case raft.LocalApplyThread:
			err = n.applyEntries(message.Entries, message.Responses)
		default:
			err = n.sendMessages([]*raftpb.Message{message})
		}
		if err != nil {
			return err
		}
	}
	n.reads.confirmed = append(n.reads.confirmed, ready.ReadStates...)
	return n.compactLog()
}

// appendToLog holds back the responses that promise durability, also this member's own vote and
// acknowledgement. MsgStorageAppendResp only lets Raft read entries from the storage and apply those that are
// committed, which are on a quorum's disks. So it is delivered at once.
func (n *Node) appendToLog(ready raft.Ready, responses []*raftpb.Message) error {
	update, err := n.storage.saveState(ready.Snapshot, ready.HardState, ready.Entries, ready.MustSync)
	if err != nil {
		return err
	}
	if !raft.IsEmptySnap(ready.Snapshot) {
		if err := n.restoreSnapshot(ready.Snapshot); err != nil {
			return err
		}
	}
	var promises []*raftpb.Message
	for _, response := range responses {
		if response.GetType() != raftpb.MsgStorageAppendResp {
			promises = append(promises, response)
		} else if err := n.raft.Step(response); err != nil {
			return err
		}
	}
	return n.enqueueWrite(update, promises)
}

// submitAction hands action to RunMember.
func (n *Node) submitAction(ctx context.Context, action func()) error {
	select {
	case n.actions <- action:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-n.stopped:
		return ErrStopped
	}
}

// outcome is the answer of RunMember to a proposal or a read.
type outcome struct {
	result any
	err    error
}

// callAction runs action in RunMember, and waits for the one outcome that it sends now or later.
func (n *Node) callAction(ctx context.Context, action func(done chan<- outcome)) (any, error) {
	done := make(chan outcome, 1)
	if err := n.submitAction(ctx, func() { action(done) }); err != nil {
		return nil, err
	}
	select {
	case answer := <-done:
		return answer.result, answer.err
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-n.stopped:
		return nil, ErrStopped
	}
}

// computeMemberID derives the Raft id from the name, so that a member with an empty disk knows its id.
func computeMemberID(name string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	return hash.Sum64()>>1 | 1 // The library reserves 0 and the highest values.
}
