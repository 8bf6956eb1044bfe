package consensus

import (
	"bufio"
	"context"
	"errors"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

// Each member dials every other. It writes requests on that stream and reads the other's statuses,
// whose absence reveals a broken path in either direction. A status that arrives on a stream that
// this process dialled is newer than the process, which recovery relies on.

const (
	// streamTimeout bounds dialling, and the silence on a stream.
	streamTimeout      = 2 * time.Second
	minimumRedialDelay = 5 * time.Millisecond
	maximumRedialDelay = 200 * time.Millisecond
	// requestQueueLength bounds the requests for one peer. Further ones are dropped, which Raft tolerates.
	requestQueueLength = 512
	// maxRequestSize sets no bound, since a member that recovers needs the snapshot, whatever its size.
	maxRequestSize = -1
)

// network is the state of all streams. RunMember owns it.
type network struct {
	peers map[string]*peer
	// announcedAddresses has, by name, the address that each member gave when it last dialled this one.
	announcedAddresses map[string]string
	// newestConfiguration is the newest one in any peer's status.
	newestConfiguration *pb.RaftConfiguration
	// subscribers holds a channel with a buffer of one for each accepted stream.
	subscribers map[chan *pb.RaftStatus]struct{}
	// sentStatus is the last status that the subscribers received, at sentTick. Nil forces the next.
	sentStatus *pb.RaftStatus
	sentTick   uint64
}

// peer is another member. RunMember owns the fields from status on; the others are constant.
type peer struct {
	name string
	// addresses are tried in turn: each of the stored, configured and announced one may be out of date.
	addresses []string
	requests  chan *pb.RaftRequest
	cancel    context.CancelFunc

	status *pb.RaftStatus
	// unreadyTicks is the time since the last status that was ready.
	unreadyTicks int
	// refusal is the reason for ignoring the peer, and refusedStatus its last status. status is then nil.
	refusal       error
	refusedStatus *pb.RaftStatus
}

func (p *peer) sendRequest(request *pb.RaftRequest) {
	select {
	case p.requests <- request:
	default:
	}
}

// updatePeers keeps a stream to every member and, until the group is known, to every configured or announced address.
func (n *Node) updatePeers(ctx context.Context) {
	addresses := map[string][]string{}
	for _, member := range n.getNewestConfiguration().GetMembers() {
		addresses[member.Name] = []string{member.Address}
	}
	for _, candidates := range []map[string]string{n.config.Addresses, n.network.announcedAddresses} {
		for name, address := range candidates {
			// A sole voter must find out if a member that dials it belongs to a later configuration.
			mayBeMember := !n.recovery.complete || n.isSoleVoter() && n.network.announcedAddresses[name] != ""
			if (addresses[name] != nil || mayBeMember) && !slices.Contains(addresses[name], address) {
				addresses[name] = append(addresses[name], address)
			}
		}
	}
	delete(addresses, n.config.Name)
	maps.DeleteFunc(n.network.peers, func(name string, peer *peer) bool {
		isObsolete := !slices.Equal(peer.addresses, addresses[name])
		if isObsolete {
			peer.cancel()
		}
		return isObsolete
	})
	for name := range addresses {
		if n.network.peers[name] == nil {
			peerCtx, cancel := context.WithCancel(ctx)
			peer := &peer{name: name, addresses: addresses[name], requests: make(chan *pb.RaftRequest, requestQueueLength), cancel: cancel}
			n.network.peers[name] = peer
			n.goroutines.Go(func() { n.maintainStream(peerCtx, peer) })
		}
	}
}

func (n *Node) tickPeers() {
	for _, peer := range n.network.peers {
		peer.unreadyTicks++
	}
}

func (n *Node) hasPeerStatus() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(n.network.peers)), func(p *peer) bool { return p.status != nil })
}

func (n *Node) handleStatus(peer *peer, status *pb.RaftStatus) {
	if err := n.checkPeerHistory(status); err != nil {
		n.refuseStatus(peer, status, err)
		return
	}
	peer.refusal, peer.refusedStatus = nil, nil
	if status.Ready {
		peer.unreadyTicks = 0
	} else if peer.status.GetReady() {
		peer.unreadyTicks = failureTicks
	}
	peer.status = status
	n.clockReadings.Store(peer.name, clockReading{wallTime: time.UnixMilli(status.TimeUnixMs), arrivalTime: time.Now()})
	if status.Configuration.GetIndex() > n.network.newestConfiguration.GetIndex() {
		n.network.newestConfiguration = status.Configuration
	}
	n.sendFence(peer)
}

// sendMessages passes each message to its peer, or to this member's own Raft state.
func (n *Node) sendMessages(messages []*raftpb.Message) error {
	for _, message := range messages {
		if message.GetTo() == computeMemberID(n.config.Name) {
			_ = n.raft.Step(message) // Fails only if this member has been removed.
			continue
		}
		data, err := proto.Marshal(message)
		if err != nil {
			return err
		}
		for name, peer := range n.network.peers {
			if computeMemberID(name) == message.GetTo() {
				peer.sendRequest(&pb.RaftRequest{Kind: &pb.RaftRequest_Message{Message: data}})
			}
		}
		// The stream is ordered, so the next append either follows the snapshot or reveals its loss.
		if message.GetType() == raftpb.MsgSnap {
			n.raft.ReportSnapshot(message.GetTo(), raft.SnapshotFinish)
		}
	}
	return nil
}

// broadcastStatus sends status at the heartbeat interval, and at once if a starting peer may wait for it.
func (w *network) broadcastStatus(tickCount uint64, status *pb.RaftStatus) {
	if sent := w.sentStatus; sent != nil && tickCount-w.sentTick < heartbeatTicks &&
		sent.Term == status.Term && sent.Ready == status.Ready && sent.Configuration == status.Configuration {
		return
	}
	w.sentStatus, w.sentTick = status, tickCount
	for statuses := range w.subscribers {
		select {
		case <-statuses:
		default:
		}
		statuses <- status
	}
}

// maintainStream dials peer repeatedly until ctx ends.
func (n *Node) maintainStream(ctx context.Context, peer *peer) {
	target, attemptCount := transport.Target{Role: identity.RoleController, Name: peer.name}, 0
	redialer := transport.Redialer{MinDelay: minimumRedialDelay, MaxDelay: maximumRedialDelay, ReportOutage: func(err error) {
		slog.Warn("no connection to controller", "controller", peer.name, "address", target.Address, "error", err)
	}}
	redialer.KeepConnected(ctx, func() (wasConnected bool, err error) {
		if attemptCount > 0 {
			for range len(peer.requests) {
				<-peer.requests
			}
		}
		target.Address = peer.addresses[attemptCount%len(peer.addresses)]
		attemptCount++
		dialCtx, cancel := context.WithTimeout(ctx, streamTimeout)
		stream, err := n.config.Dialer.DialStream(dialCtx, target, transport.LaneRaft)
		cancel()
		if wasConnected = err == nil; wasConnected {
			sender := &pb.RaftMember{Name: n.config.Name, Address: n.config.AdvertiseAddress}
			// A failure of this write also ends exchangeMessages.
			_, _ = protodelim.MarshalTo(stream, &pb.RaftRequest{Kind: &pb.RaftRequest_Sender{Sender: sender}})
			err = exchangeMessages(ctx, stream, peer.requests, streamTimeout, func(status *pb.RaftStatus) error {
				return n.submitAction(ctx, func() { n.handleStatus(peer, status) })
			})
		}
		if errors.Is(err, syscall.ECONNREFUSED) {
			// The process has exited, so there is no reason to wait for the timeout.
			_ = n.submitAction(ctx, func() { peer.unreadyTicks = failureTicks }) // Fails only if ctx has ended.
		}
		return wasConnected, err
	})
}

func (n *Node) acceptStreams(ctx context.Context) {
	defer context.AfterFunc(ctx, func() { n.config.Listener.Close() })()
	for {
		stream, err := n.config.Listener.Accept()
		if err != nil {
			return
		}
		n.goroutines.Go(func() { n.serveStream(ctx, stream) })
	}
}

// serveStream handles the requests of a peer and sends it statuses, until the stream fails.
func (n *Node) serveStream(ctx context.Context, stream net.Conn) {
	defer stream.Close()
	statuses := make(chan *pb.RaftStatus, 1)
	if n.submitAction(ctx, func() { n.network.subscribers[statuses], n.network.sentStatus = struct{}{}, nil }) != nil {
		return
	}
	// Followers have no requests for each other, so there is no read timeout; a failed write ends the stream.
	err := exchangeMessages(ctx, stream, statuses, 0, func(request *pb.RaftRequest) error {
		if sender := request.GetSender(); sender != nil {
			return n.submitAction(ctx, func() { n.network.announcedAddresses[sender.Name] = sender.Address })
		}
		if term := request.GetFenceTerm(); term != 0 {
			return n.submitAction(ctx, func() { n.raiseTerm(term) })
		}
		message := &raftpb.Message{}
		if backup := request.GetBackup(); backup != nil {
			if err := proto.Unmarshal(backup, message); err != nil {
				return err
			}
			return n.submitAction(ctx, func() { n.recovery.receivedBackup = message })
		}
		if err := proto.Unmarshal(request.GetMessage(), message); err != nil {
			return err
		}
		return n.submitAction(ctx, func() { n.stepMessage(message) })
	})
	slog.Debug("Raft stream closed", "remote_address", stream.RemoteAddr(), "error", err)
	_ = n.submitAction(ctx, func() { delete(n.network.subscribers, statuses) }) // Fails only if RunMember is returning.
}

// exchangeMessages writes outgoing to stream and passes what it reads to handle. It closes stream and
// returns when either fails, when ctx ends, or when nothing arrives for readTimeout, unless that is 0.
func exchangeMessages[Outgoing, Incoming proto.Message](
	ctx context.Context, stream net.Conn, outgoing <-chan Outgoing, readTimeout time.Duration, handle func(Incoming) error,
) error {
	var writers sync.WaitGroup
	defer writers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { stream.Close() })
	writers.Go(func() {
		defer cancel()
		writeMessages(ctx, stream, outgoing)
	})
	reader := bufio.NewReader(stream)
	for {
		if readTimeout > 0 {
			if err := stream.SetReadDeadline(time.Now().Add(readTimeout)); err != nil {
				return err
			}
		}
		var message Incoming
		message = message.ProtoReflect().Type().New().Interface().(Incoming)
		if err := (protodelim.UnmarshalOptions{MaxSize: maxRequestSize}).UnmarshalFrom(reader, message); err != nil {
			return err
		}
		if err := handle(message); err != nil {
			return err
		}
	}
}

// writeMessages returns when ctx ends or a write fails.
func writeMessages[Message proto.Message](ctx context.Context, stream net.Conn, messages <-chan Message) {
	writer := bufio.NewWriter(stream)
	for {
		select {
		case <-ctx.Done():
			return
		case message := <-messages:
			if _, err := protodelim.MarshalTo(writer, message); err != nil || len(messages) == 0 && writer.Flush() != nil {
				return
			}
		}
	}
}
