package shard

import (
	"flag"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

var (
	firstSeed     = flag.Uint64("seed", 1, "the seed of the first simulated schedule")
	scheduleCount = flag.Uint64("schedules", 2000, "the number of simulated schedules")
)

const (
	faultyActionCount = 1500
	// maxDrainRoundCount bounds the fault-free rounds in which the build must end.
	maxDrainRoundCount = 2000
	// One schedule in largeMessagePeriod has messages that fill the windows of threads and links.
	largeMessagePeriod = 1000
)

// simulation is one simulated build: real shards, and models of everything around them.
type simulation struct {
	seed        uint64
	random      *rand.Rand
	messageSize int
	// coverage counts the rare situations that the schedules reach.
	coverage map[string]int

	// owners and activeLogs are indexed by shard id. instances also has the fenced owners that still run.
	owners      []*instance
	activeLogs  []*modelLog
	instances   []*instance
	packets     []packet
	coordinator modelCoordinator
	isStopping  bool

	lastThreadID    uint32
	storedVariables []variables
	segments        [][]byte
}

// TestSimulation runs builds under message faults, stops, crashes and fencing.
// Repeat one schedule with -seed SEED -schedules 1.
func TestSimulation(t *testing.T) {
	coverage := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount; seed++ {
		runSchedule(t, seed, coverage)
	}
	t.Log(coverage)
	if *scheduleCount < largeMessagePeriod {
		return
	}
	for _, scenario := range []string{"cuts", "pending messages", "lost records", "batches to fenced owners", "redo steps", "moves", "blocked sends", "chunk reads"} {
		if coverage[scenario] == 0 {
			t.Errorf("no schedule had %s", scenario)
		}
	}
}

func runSchedule(t *testing.T, seed uint64, coverage map[string]int) {
	defer func() {
		if failure := recover(); failure != nil {
			t.Fatalf("seed %d: %v\n%s", seed, failure, debug.Stack())
		}
	}()
	w := newSimulation(seed, coverage)
	// Each schedule has its own mix of actions, so that some starve a commit, a route or a link for long.
	var choices []func(*instance)
	for _, action := range w.listActions() {
		choices = append(choices, slices.Repeat([]func(*instance){action.run}, action.weight<<w.random.IntN(4))...)
	}
	for range faultyActionCount {
		choices[w.random.IntN(len(choices))](w.instances[w.random.IntN(len(w.instances))])
	}
	w.drainBuild()
	w.checkEndedBuild()
}

func newSimulation(seed uint64, coverage map[string]int) *simulation {
	w := &simulation{seed: seed, random: rand.New(rand.NewPCG(seed, 0)), messageSize: 4, coverage: coverage, lastThreadID: uint32(ids.MainThread)}
	if seed%largeMessagePeriod == 0 {
		w.messageSize = limits.MessageWindow / 2
	}
	shardCount := 2 + w.random.IntN(3)
	w.owners, w.activeLogs, w.coordinator.ended = make([]*instance, shardCount), make([]*modelLog, shardCount), map[ids.Thread]bool{}
	for id := range uint32(shardCount) {
		i := w.addInstance(id)
		i.shard, i.log = New(ids.Shard(id), i.appendRecord), newModelLog(nil)
	}
	for _, i := range w.owners {
		copy(i.routes, w.owners)
		i.activateLog()
	}
	return w
}

type action struct {
	weight int
	run    func(*instance)
}

func (w *simulation) listActions() []action {
	return []action{
		{60, func(i *instance) { i.withThread(i.runThread) }},
		{30, func(i *instance) { i.commitRecords(1 + w.random.IntN(8)) }},
		{30, func(*instance) { w.forwardPacket() }},
		{30, func(i *instance) { i.applyEffects(i.shard.HandleTick(false)) }},
		{10, (*instance).deliverEvents},
		{10, (*instance).activateLog},
		{10, (*instance).advanceStop},
		{4, func(i *instance) { i.updateRoute(uint32(w.random.IntN(len(w.owners)))) }},
		{4, func(i *instance) { i.withThread(i.moveThread) }},
		{2, func(i *instance) { i.withThread(i.restartThread) }},
		{1, func(*instance) { w.isStopping = true }},
		{1, w.injectFault},
		{1, w.maintainLogs},
		{2, (*instance).advanceSpill},
	}
}

// withThread calls run with a random runnable thread. Threads run behind a closed gate until the report.
func (i *instance) withThread(run func(*pb.ThreadImage)) {
	if len(i.runnable) > 0 && i.report == nil {
		run(i.shard.state.threads[ids.Thread(i.runnable[i.simulation.random.IntN(len(i.runnable))])])
	}
}

func (i *instance) moveThread(thread *pb.ThreadImage) {
	if toShard := uint32(i.simulation.random.IntN(len(i.simulation.owners))); toShard != i.id && i.shard.CanMove(thread) {
		i.simulation.coverage["moves"]++
		i.removeThread(thread.Info.Id)
		i.applyEffects(i.shard.MoveThread(GetThreadID(thread), ids.Shard(toShard)))
	}
}

func (i *instance) restartThread(thread *pb.ThreadImage) {
	attempt, err := PlanAttempt(thread, i.simulation)
	assertf(err == nil, "plan the restart of thread %d: %v", thread.Info.Id, err)
	i.applyEffects(i.shard.BeginAttempt(GetThreadID(thread), attempt))
}

// forwardPacket delivers, duplicates or loses any packet.
func (w *simulation) forwardPacket() {
	if len(w.packets) == 0 {
		return
	}
	index, faultRoll := w.random.IntN(len(w.packets)), w.random.IntN(10)
	chosen := w.packets[index]
	if faultRoll != 0 {
		w.packets = slices.Delete(w.packets, index, index+1)
	}
	if faultRoll != 1 {
		chosen.deliverBatch()
	}
}

func (w *simulation) injectFault(i *instance) {
	switch choice := w.random.IntN(5); {
	case choice == 0:
		w.replaceCoordinator()
	case !i.isOwner():
		i.isCrashed = true
		w.instances = slices.DeleteFunc(w.instances, func(other *instance) bool { return other == i })
	case choice == 1:
		i.switchLog()
	default:
		w.recoverShard(i.id, choice == 2)
	}
}

func (w *simulation) maintainLogs(i *instance) {
	i.checkRestoredState()
	c := &w.coordinator
	switch w.random.IntN(3) {
	case 0:
		i.log.images[len(i.log.records)] = i.shard.EncodeImage()
	case 1:
		c.savedCount = len(c.lines)
	default:
		i.applyEffects(i.shard.DiscardLines(countLines(c.lines[:c.savedCount], i.id)))
	}
}

// advanceStop closes the gate of an owner, makes it report, or resumes it. Fenced owners never stop.
func (i *instance) advanceStop() {
	w := i.simulation
	switch {
	case !i.isRunning:
	case !w.isStopping || !i.isOwner():
		i.report = nil
		i.applyEffects(i.shard.SetOpen(true))
	case i.shard.open:
		i.applyEffects(i.shard.SetOpen(false))
	case i.report == nil:
		i.report = i.shard.NewReport()
	case !slices.ContainsFunc(w.owners, func(owner *instance) bool { return owner.report == nil }):
		w.checkCut()
		w.isStopping = false
	}
}

// drainBuild runs the owners without faults until nothing more can happen.
func (w *simulation) drainBuild() {
	w.isStopping = false
	for _, i := range w.owners {
		i.activateLog()
		i.advanceStop()
		for id := range w.owners {
			i.updateRoute(uint32(id))
		}
	}
	for range maxDrainRoundCount {
		for _, i := range w.owners {
			i.withThread(i.runThread)
			i.commitRecords(math.MaxInt32)
			if i.shard.NeedsTick(false) {
				i.applyEffects(i.shard.HandleTick(false))
			}
			if i.shard.NeedsSpill() {
				i.advanceSpill()
			}
			i.deliverEvents()
		}
		packets := w.packets
		w.packets = nil
		for _, p := range packets {
			if p.receiver.isOwner() {
				p.deliverBatch()
			}
		}
		if len(w.packets) == 0 && !slices.ContainsFunc(w.owners, (*instance).hasWork) && !w.endDeadlockedSender() {
			for _, i := range w.owners {
				assertf(len(i.shard.NewReport().Unacknowledged) == 0, "shard %d is idle with unacknowledged envelopes", i.id)
			}
			return
		}
	}
	assertf(false, "the build is not quiescent after %d rounds without faults", maxDrainRoundCount)
}

func (i *instance) hasWork() bool {
	return len(i.runnable) > 0 || len(i.events) > 0 || i.log.committedCount < len(i.log.records) || i.shard.NeedsTick(false) || i.shard.NeedsSpill()
}
