package node

import (
	"context"
	"log/slog"
	"maps"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/mesh"
	"allstop/internal/net/transport"
	"allstop/internal/node/buildclock"
	"allstop/internal/node/health"
	"allstop/internal/store/eventlog"
	"allstop/internal/threads/shard"
	"allstop/internal/threads/tieredlog"
	"allstop/internal/threads/trace"
)

// shardServices is all that the shards of a build need from the rest of the node.
type shardServices struct {
	ctx      context.Context
	build    ids.Build
	self     *pb.Peer
	lock     *buildLock
	link     *coordinatorLink
	mesh     *mesh.Mesh
	logs     *eventlog.Service
	peers    *transport.Peers
	segments tieredlog.Store
	clock    *buildclock.Clock
	memory   *sharedMemory
	// recoveries is told of the work for each generation that does not start empty.
	recoveries *health.RecoveryTracker
	// startThread runs the thread for an image of host. isRecovered is set if the image comes from an event log.
	startThread func(host *shardHost, image *pb.ThreadImage, isRecovered bool)
	// followHandover applies the record of the handover of host, which is nil if it has none.
	followHandover func(host *shardHost, record *pb.Handover)
	// inheritStop is called when a shard that was handed over starts.
	inheritStop func(host *shardHost, frozen *pb.FrozenShard)
	// withdrawHits is called before the threads of host close.
	withdrawHits func(host *shardHost)
	// isStopOrdered reports whether the coordinator's last directive was to stop.
	isStopOrdered func() bool
	// notifyCommit is called after a shard has committed records and released their effects.
	notifyCommit func()
}

// shardSet holds the shards of one build that this node owns, and routes batches to the others. The build's lock guards it.
type shardSet struct {
	shardServices
	// table is the coordinator's record of each shard of the build.
	table map[ids.Shard]*pb.Shard
	hosts []*shardHost
	// standbys holds the hosts of the shards that are to be handed over to this node.
	standbys map[ids.Shard]*shardHost
	// lastDirective is that of the last directive other than a probe, and lastAssignment is Assignment.directive_sequence.
	lastDirective, lastAssignment directivePosition
	// previousOwners holds every ownership that the table has replaced.
	previousOwners map[shardOwner]bool
	// isOpen is set while the shards may accept and release envelopes.
	isOpen bool
	// followsPeerClocks is cleared once a stop begins, so that a batch cannot extend the time that the stop covers.
	followsPeerClocks bool
	// hasOpened holds every shard that this node has ever opened.
	hasOpened      map[ids.Shard]bool
	retainedImages map[ids.Shard]retainedImage
	// refusedThreads holds every thread for whose write this node's disk has had no space.
	refusedThreads map[ids.Thread]bool
	// earlyBatches are for shards that do not run yet.
	earlyBatches   []*pb.EnvelopeBatch
	earlyBatchSize int
	// scheduleTick arms one timer for all shards, so that their delayed acknowledgements share packets.
	scheduleTick      func()
	scheduleSpanFlush func()
	// isTickDue keeps a tick that found the shards closed until they open, because a build may run for less than a tick between its stops.
	isTickDue bool
}

type shardOwner struct {
	shard ids.Shard
	node  ids.Node
}

// retainedImage is the state of a shard that this node has lost. It holds every released effect until a
// later generation is active, so the node can take the shard back even if its log has become unreadable.
type retainedImage struct {
	generation uint32
	image      []byte
}

func newShardSet(services shardServices) *shardSet {
	s := &shardSet{
		shardServices: services,
		table:         map[ids.Shard]*pb.Shard{}, hasOpened: map[ids.Shard]bool{}, retainedImages: map[ids.Shard]retainedImage{},
		refusedThreads: map[ids.Thread]bool{}, previousOwners: map[shardOwner]bool{}, standbys: map[ids.Shard]*shardHost{},
	}
	s.scheduleTick = s.lock.newDelayedCall(shard.TickInterval, s.handleTick)
	s.scheduleSpanFlush = s.lock.newDelayedCall(spanFlushDelay, s.flushSpans)
	return s
}

// getOwner returns the node that has shard id, or nil if that is not known.
func (s *shardSet) getOwner(id ids.Shard) *pb.Peer { return s.table[id].GetCurrent().GetOwner() }

func (s *shardSet) findHost(id ids.Shard) *shardHost {
	for _, host := range s.hosts {
		if host.id == id {
			return host
		}
	}
	return nil
}

func (s *shardSet) findRunningHost(id ids.Shard) *shardHost {
	if host := s.findHost(id); host != nil && host.isRunning {
		return host
	}
	return nil
}

// iterateRunningHosts is an iter.Seq.
func (s *shardSet) iterateRunningHosts(yield func(*shardHost) bool) {
	for _, host := range s.hosts {
		if host.isRunning && !yield(host) {
			return
		}
	}
}

// applyRecord follows one entry of the shard table: it opens, recovers, activates or closes that shard.
//
// Every change of owner or backups is a new generation of the event log, in two steps. The owner
// copies the shard's state to the new backups and reports that it is ready. The coordinator then
// makes the generation the active one in Raft, and only then does the owner release effects under it alone.
// Recovery reads the active generation, so it sees every released effect.
func (s *shardSet) applyRecord(record *pb.Shard) {
	id, current, active := ids.Shard(record.Id), record.Current, record.Active
	previousOwner := s.getOwner(id)
	s.table[id] = record
	s.previousOwners[shardOwner{id, previousOwner.GetName()}] = true
	s.previousOwners[shardOwner{id, active.GetOwner().GetName()}] = true
	delete(s.previousOwners, shardOwner{id, current.GetOwner().GetName()})

	s.followSuccession(record)
	host := s.findHost(id)
	isOwner := s.self.EqualVT(current.GetOwner())
	if host != nil && (!isOwner || host.configuration.Generation != current.Generation) {
		// The state in memory holds every released effect if no other node has had the shard since.
		if isOwner && host.isRunning && s.self.EqualVT(active.Owner) && active.Generation <= host.configuration.Generation {
			host.replaceLog(record)
		} else {
			s.releaseShard(host)
			host = nil
		}
	}
	if record.IsRetired || active.GetGeneration() > s.retainedImages[id].generation {
		delete(s.retainedImages, id)
	}
	// A record may be older than the fence that has released its generation.
	if host == nil && isOwner && s.retainedImages[id].generation < current.Generation {
		host = s.openShard(id, record)
	}
	if host != nil {
		s.followHandover(host, record.Handover)
		s.activateIfCurrent(host)
	}
	if !previousOwner.EqualVT(current.GetOwner()) {
		for other := range s.iterateRunningHosts {
			other.applyEffects(other.shard.RetransmitEnvelopes(id))
		}
	}
}

// activateIfCurrent starts to use the present log of host once the shard table has made it the active one.
func (s *shardSet) activateIfCurrent(host *shardHost) {
	if host.shard != nil && !host.isActive && !host.awaitsDirective() && s.table[host.id].Active.Generation == host.configuration.Generation {
		host.activateLog()
		s.receiveEarlyBatches()
	}
}

func (s *shardSet) newHost(id ids.Shard, configuration *pb.LogConfiguration) *shardHost {
	host := &shardHost{set: s, id: id, configuration: configuration, threads: map[ids.Thread]*thread{}}
	host.ctx, host.cancel = context.WithCancel(s.ctx)
	host.trace = trace.NewRecorder(s.self.Name, s.scheduleSpanFlush)
	return host
}

// openShard starts a shard empty, from its retained image, or from the event log of its previous owner.
func (s *shardSet) openShard(id ids.Shard, record *pb.Shard) *shardHost {
	host := s.newHost(id, record.Current)
	s.hosts = append(s.hosts, host)
	wasLastOwner, hasOpened := s.self.EqualVT(record.Active.Owner), s.hasOpened[id]
	s.hasOpened[id] = true
	if wasLastOwner && !hasOpened && record.Active.Generation == 1 {
		host.shard = shard.New(id, host.appendRecord)
		host.openLog(record.Current, nil)
		return host
	}
	host.isRelocated = true
	if retained, found := s.retainedImages[id]; found && wasLastOwner {
		if restored, err := shard.RestoreShard(id, host.appendRecord, retained.image, nil); err == nil {
			slog.Info("took a shard back", "build", s.build, "shard", id)
			host.adoptState(restored, record.Active)
			return host
		}
	}
	slog.Info("recovering a shard", "build", s.build, "shard", id, "from", record.Active.Owner.Name)
	host.setRecovering(true)
	go host.recoverState(record.Active)
	return host
}

// releaseShard closes a shard that another generation has now, and retains its image.
func (s *shardSet) releaseShard(host *shardHost) {
	if host.shard != nil {
		s.retainedImages[host.id] = retainedImage{generation: host.configuration.Generation, image: host.shard.EncodeImage()}
	}
	host.close()
	s.hosts = slices.DeleteFunc(s.hosts, func(other *shardHost) bool { return other == host })
	maps.DeleteFunc(s.standbys, func(_ ids.Shard, other *shardHost) bool { return other == host })
}

func (s *shardSet) releaseAllShards() {
	s.closeStandbys()
	for len(s.hosts) > 0 {
		s.releaseShard(s.hosts[0])
	}
}

func (s *shardSet) close() {
	s.closeStandbys()
	for _, host := range s.hosts {
		host.close()
	}
	s.hosts = nil
}

func (s *shardSet) setOpen(isOpen bool) {
	s.isOpen = isOpen
	for host := range s.iterateRunningHosts {
		host.applyEffects(host.shard.SetOpen(host.isOpen()))
	}
	if s.isTickDue {
		s.handleTick()
	}
}

func (s *shardSet) resendState() {
	s.flushSpans()
	for _, standby := range s.standbys {
		standby.reportLogState()
	}
	for _, host := range s.hosts {
		if host.reportLogState(); host.canCommit() {
			host.applyEffects(host.shard.ResendState())
		}
	}
}

func (s *shardSet) handleTick() {
	s.isTickDue = !s.isOpen
	for host := range s.iterateRunningHosts {
		host.applyEffects(host.shard.HandleTick(host.isPassive()))
	}
}

// estimateMemory returns the approximate size of the shards in bytes.
func (s *shardSet) estimateMemory() (size int) {
	for _, host := range slices.AppendSeq(slices.Clip(s.hosts), maps.Values(s.standbys)) {
		if host.shard != nil {
			size += host.shard.EstimateMemory()
		}
	}
	for _, retained := range s.retainedImages {
		size += len(retained.image)
	}
	return size
}
