package node

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/net/transport"
	"allstop/internal/threads/shard"
)

// This file is the successor's side of a handover. Until the shard table makes it the owner, its host is a standby: that has
// the frozen state and a log that is ready, but no thread runs on it, and no report lists it.

// The owner may learn of a handover after its successor, so a refused request is repeated after a delay that doubles between these bounds.
const (
	minFreezeRetryDelay = 2 * time.Millisecond
	maxFreezeRetryDelay = 250 * time.Millisecond
)

// successionTimeout is how long a successor may fail to get the frozen state, or to start its log, before it tells the coordinator.
const successionTimeout = 15 * time.Second

// directivePosition orders the directives of all terms.
type directivePosition struct {
	term     ids.Term
	sequence uint64
}

func (p directivePosition) isAfter(other directivePosition) bool {
	return p.term > other.term || p.term == other.term && p.sequence > other.sequence
}

// followSuccession opens, promotes or closes the standby for the shard of record. It precedes the rest of applyRecord.
func (s *shardSet) followSuccession(record *pb.Shard) {
	id, log := ids.Shard(record.Id), record.Handover.GetLog()
	standby := s.standbys[id]
	switch {
	case standby == nil || standby.configuration.Generation == log.GetGeneration():
	case standby.shard != nil && s.self.EqualVT(record.Active.GetOwner()) && standby.configuration.Generation == record.Active.Generation:
		delete(s.standbys, id)
		s.hasOpened[id] = true
		s.hosts = append(s.hosts, standby)
	default:
		delete(s.standbys, id)
		standby.close()
		// If this node has missed a record, another one may be recovering the log.
		if record.Active.GetGeneration() != standby.configuration.Generation {
			s.logs.DropLog(standby.getLogID(standby.configuration), standby.configuration.Backups)
		}
	}
	if s.standbys[id] == nil && s.self.EqualVT(log.GetOwner()) {
		standby = s.newHost(id, log)
		standby.isRelocated, s.standbys[id] = true, standby
		go standby.fetchFrozenState(record.Current)
	}
}

// closeStandbys closes the standbys of a node that is no member of the build.
func (s *shardSet) closeStandbys() {
	for _, standby := range s.standbys {
		standby.close()
	}
	clear(s.standbys)
}

// fetchFrozenState starts the host's log from the last state of the owner of source.
func (h *shardHost) fetchFrozenState(source *pb.LogConfiguration) {
	s := h.set
	request := &pb.FreezeShardRequest{Build: s.build, Shard: uint32(h.id), Generation: h.configuration.Generation}
	frozen, err := requestFreeze(h.ctx, s.peers, source.Owner.Name, request)
	for delay, reportTime := minFreezeRetryDelay, time.Now().Add(successionTimeout); err != nil; delay = min(2*delay, maxFreezeRetryDelay) {
		if time.Now().After(reportTime) {
			h.reportOverdueSuccession(fmt.Sprintf("cannot get the threads of %s: %v", source.Owner.Name, err))
			reportTime = time.Now().Add(successionTimeout)
		}
		if slog.Debug("cannot freeze a shard", "build", s.build, "shard", h.id, "error", err); !wakeup.SleepFor(h.ctx, delay) {
			return
		}
		frozen, err = requestFreeze(h.ctx, s.peers, source.Owner.Name, request)
	}
	restored, err := shard.RestoreShard(h.id, h.appendRecord, frozen.Image, nil)
	h.runLocked(func() {
		if err != nil {
			s.link.failBuild(fmt.Errorf("take over the threads of %s: %w", source.Owner.Name, err))
			return
		}
		slog.Info("received a shard", "build", s.build, "shard", h.id, "from", source.Owner.Name, "image_size", len(frozen.Image))
		frozen.Image, h.inherited = nil, frozen
		h.adoptState(restored, source)
	})
	for wakeup.SleepFor(h.ctx, successionTimeout) {
		if !h.reportOverdueSuccession("has too few backups that take the threads of " + string(source.Owner.Name)) {
			return
		}
	}
}

// reportOverdueSuccession is called without the lock. It returns false, and sends nothing, once the standby has been ready.
func (h *shardHost) reportOverdueSuccession(problem string) (isOverdue bool) {
	h.runLocked(func() {
		if isOverdue = !h.isReady && h.set.standbys[h.id] == h; isOverdue {
			h.sendEvents(&pb.ShardEvents{RecoveryError: string(h.set.self.Name) + " " + problem})
		}
	})
	return isOverdue
}

func requestFreeze(ctx context.Context, peers *transport.Peers, owner ids.Node, request *pb.FreezeShardRequest) (*pb.FrozenShard, error) {
	return transport.CallNode(ctx, peers, owner, func(ctx context.Context, connection grpc.ClientConnInterface) (*pb.FrozenShard, error) {
		stream, err := pb.NewHandoverServiceClient(connection).FreezeShard(ctx, request)
		if err != nil {
			return nil, err
		}
		var encoded []byte
		if err := transport.ForwardStream(stream.Recv, func(chunk *pb.FrozenShardChunk) error {
			encoded = append(encoded, chunk.Data...)
			return nil
		}); err != nil {
			return nil, err
		}
		frozen := &pb.FrozenShard{}
		return frozen, proto.Unmarshal(encoded, frozen)
	})
}

// awaitsDirective reports whether the host has yet to start, and the gate may be in a state from before the node got its shard.
func (h *shardHost) awaitsDirective() bool {
	s := h.set
	return !h.isRunning && s.lastAssignment.sequence != 0 && !s.lastDirective.isAfter(s.lastAssignment)
}

// handleDirective follows each directive other than a probe, once the gate has applied it.
func (s *shardSet) handleDirective(position directivePosition) {
	if position.isAfter(s.lastDirective) {
		s.lastDirective = position
	}
	for _, host := range s.hosts {
		if !host.isRunning {
			s.activateIfCurrent(host)
		}
	}
}
