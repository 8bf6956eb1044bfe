package shard

import (
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// This file models what a node does for a shard: its event log, its generations and its network.

// modelLog is one generation of an event log.
type modelLog struct {
	// images maps the number of records that a image covers to that image.
	images  map[int][]byte
	records [][]byte
	// committedCount is what the writer knows. Once the log is sealed, it cannot exceed sealedCount.
	committedCount, sealedCount int
	isSealed                    bool
}

func newModelLog(image []byte) *modelLog {
	return &modelLog{images: map[int][]byte{0: image}}
}

// readPrefix returns the first count records, of which the newest possible image replaces some.
func (l *modelLog) readPrefix(count int) (image []byte, records [][]byte) {
	base := count
	for base > 0 && l.images[base] == nil {
		base--
	}
	return l.images[base], l.records[base:count]
}

// instance is one owner's copy of a shard.
type instance struct {
	simulation *simulation
	id         uint32
	shard      *Shard
	log        *modelLog
	// routes is the instance's shard table, which may be stale.
	routes []*instance
	// events are on their way to the coordinator.
	events []*pb.ShardEvents
	// report is set from the instance's report until the resume.
	report *pb.ShardReport
	// spill is in progress, or nil.
	spill *Spill

	isActive, isRunning, isCrashed bool
	runnable                       []uint32
	blocked                        map[uint32]*pb.Request
	waitSets                       map[uint32]*WaitSet
}

type packet struct {
	receiver *instance
	encoded  []byte
}

func (w *simulation) addInstance(id uint32) *instance {
	i := &instance{simulation: w, id: id, routes: slices.Clone(w.owners), blocked: map[uint32]*pb.Request{}, waitSets: map[uint32]*WaitSet{}}
	w.owners[id], w.instances = i, append(w.instances, i)
	return i
}

func (i *instance) isOwner() bool { return i.simulation.owners[i.id] == i }

func (i *instance) appendRecord(record *pb.Record) {
	encoded, err := record.MarshalVT()
	assertf(err == nil, "encode record: %v", err)
	i.log.records = append(i.log.records, encoded)
}

func (i *instance) applyEffects(effects Effects) {
	for _, thread := range effects.Started {
		i.runnable = append(i.runnable, thread.Info.Id)
	}
	for _, id := range effects.Woken {
		i.wakeThread(uint32(id))
	}
	for _, events := range effects.Events {
		i.events = append(i.events, proto.CloneOf(events))
	}
	for _, batch := range slices.Concat(effects.Batches, effects.LazyBatches) {
		i.sendBatch(batch)
	}
}

func (i *instance) sendBatch(batch *pb.EnvelopeBatch) {
	assertf(i.isActive, "shard %d sends a batch under an inactive log", i.id)
	assertf(i.report == nil, "shard %d sends a batch after its report", i.id)
	encoded, err := batch.MarshalVT()
	assertf(err == nil, "encode batch: %v", err)
	i.simulation.packets = append(i.simulation.packets, packet{receiver: i.routes[batch.ToShard], encoded: encoded})
}

func (p packet) deliverBatch() {
	if receiver := p.receiver; receiver.isRunning && !receiver.isCrashed {
		batch := &pb.EnvelopeBatch{}
		err := batch.UnmarshalVT(p.encoded)
		assertf(err == nil, "decode batch: %v", err)
		if !receiver.isOwner() {
			receiver.simulation.coverage["batches to fenced owners"]++
		}
		receiver.applyEffects(receiver.shard.ReceiveBatch(batch))
	}
}

// commitRecords commits up to count more records.
func (i *instance) commitRecords(count int) {
	limit := len(i.log.records)
	if i.log.isSealed {
		limit = i.log.sealedCount
	}
	i.log.committedCount = min(i.log.committedCount+count, limit)
	i.applyEffects(i.shard.CommitRecords(uint64(i.log.committedCount)))
}

// switchLog starts a new generation. The coordinator ignores the events of the previous one.
func (i *instance) switchLog() {
	i.log, i.isActive, i.events = newModelLog(i.shard.SwitchLog()), false, nil
}

func (i *instance) activateLog() {
	if i.isActive || !i.isOwner() {
		return
	}
	i.simulation.activeLogs[i.id], i.isActive = i.log, true
	if !i.isRunning {
		i.isRunning = true
		for _, id := range slices.Sorted(maps.Keys(i.shard.state.threads)) {
			i.runnable = append(i.runnable, uint32(id))
		}
		if i.id == 0 {
			i.applyEffects(i.shard.StartMain())
		}
		i.applyEffects(i.shard.SetOpen(!i.simulation.isStopping))
	}
	i.applyEffects(i.shard.ActivateLog())
}

func (i *instance) updateRoute(id uint32) {
	if owner := i.simulation.owners[id]; i.routes[id] != owner {
		i.routes[id] = owner
		i.applyEffects(i.shard.RetransmitEnvelopes(ids.Shard(id)))
	}
}

// recoverShard seals the active log of a shard at any prefix that includes the committed records,
// and gives the shard a new owner. Unless it has crashed, the previous owner keeps running.
func (w *simulation) recoverShard(id uint32, hasCrashed bool) {
	previous, log := w.owners[id], w.activeLogs[id]
	if previous.isCrashed = hasCrashed; hasCrashed {
		w.instances = slices.DeleteFunc(w.instances, func(other *instance) bool { return other == previous })
	}
	if !log.isSealed {
		log.isSealed, log.sealedCount = true, log.committedCount+w.random.IntN(len(log.records)-log.committedCount+1)
		w.coverage["lost records"] += len(log.records) - log.sealedCount
	}
	i := w.addInstance(id)
	image, records := log.readPrefix(log.sealedCount)
	var err error
	i.shard, err = RestoreShard(ids.Shard(id), i.appendRecord, image, records)
	assertf(err == nil, "restore shard %d: %v", id, err)
	i.shard.CountCrash()
	i.switchLog()
}

// modelCoordinator collects the build's log and the ends of threads.
type modelCoordinator struct {
	lines []*pb.LogLine
	// savedCount is the number of lines that survive a failover.
	savedCount int
	ended      map[ids.Thread]bool
}

func countLines(lines []*pb.LogLine, shard uint32) (count uint64) {
	for _, line := range lines {
		if line.Shard == shard {
			count++
		}
	}
	return count
}

func (i *instance) deliverEvents() {
	if len(i.events) == 0 || !i.isOwner() {
		return
	}
	c, events := &i.simulation.coordinator, i.events[0]
	i.events = i.events[1:]
	addToSet(c.ended, events.Ended)
	for _, line := range events.Lines {
		if line.Sequence == countLines(c.lines, line.Shard)+1 {
			c.lines = append(c.lines, line)
		}
	}
}

func (w *simulation) replaceCoordinator() {
	c := &w.coordinator
	c.lines, c.ended = c.lines[:c.savedCount], map[ids.Thread]bool{}
	for _, owner := range w.owners {
		if owner.events = nil; owner.isActive {
			owner.applyEffects(owner.shard.ResendState())
		}
	}
}

// advanceSpill begins a spill of all tails, however short, or finishes it.
func (i *instance) advanceSpill() {
	if i.spill == nil {
		i.spill = i.shard.planSpill(1, math.MaxInt)
		return
	}
	err := i.spill.WriteSegment(i.simulation)
	assertf(err == nil, "write segment: %v", err)
	i.applyEffects(i.shard.FinishSpill(i.spill))
	i.spill = nil
}

// WriteSegment names a segment by its index.
func (w *simulation) WriteSegment(content []byte) (*pb.ArtifactRef, error) {
	w.segments = append(w.segments, content)
	return &pb.ArtifactRef{Size: int64(len(w.segments) - 1)}, nil
}

func (w *simulation) ReadChunk(chunk *pb.LogChunk) ([]byte, error) {
	w.coverage["chunk reads"]++
	return w.segments[chunk.Segment.Size][chunk.Offset:][:chunk.Size], nil
}
