package epoch_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
	"allstop/internal/stop/snapshot"
)

var (
	scheduleCount = flag.Int("schedules", defaultScheduleCount, "number of simulated schedules")
	replaySeed    = flag.Uint64("seed", 0, "run only the schedule with this seed, and print its trace")
)

const (
	faultDuration = 8 * time.Second
	// recoveryDuration follows the faults. At its end the build must be running everywhere.
	recoveryDuration   = 8 * time.Second
	unreachableTimeout = 2 * time.Second
	deadTimeout        = 4 * time.Second
)

// TestSimulation runs the real Coordinator and Participant under delay, duplication, reset,
// partition, crash and failover. simulation_checks_test.go holds the assertions.
func TestSimulation(t *testing.T) {
	if *replaySeed != 0 {
		newSimulation(t, *replaySeed, map[string]int{}).runEvents()
		return
	}
	coverage := map[string]int{}
	for seed := range uint64(*scheduleCount) {
		newSimulation(t, seed+1, coverage).runEvents()
	}
	t.Logf("coverage: %v", coverage)
	for _, name := range []string{"partial stop", "later revision", "step", "cancelled step", "kept epoch", "stop by deposed coordinator", "several hits", "summary"} {
		if coverage[name] == 0 {
			t.Errorf("no schedule covered: %s", name)
		}
	}
}

type simulatedEvent struct {
	time time.Time
	run  func()
}

// simulatedLink is the node session between one coordinator and one node. Each direction is FIFO.
type simulatedLink struct {
	// generation rises at each reset, which loses the frames under way.
	generation                    int
	toNodeTime, toCoordinatorTime time.Time
	// silentSince is zero unless the link is partitioned or its node is down.
	silentSince time.Time
}

type simulatedCoordinator struct {
	*epoch.Coordinator
	term        ids.Term
	breakpoints *pb.BreakpointSet
	links       map[ids.Node]*simulatedLink
	// peers holds the incarnation last heard of each node.
	peers       map[ids.Node]*pb.Peer
	shards      []*pb.Shard
	stopped     bool
	saving      bool
	observation observation
}

type simulation struct {
	t        *testing.T
	seed     uint64
	random   *rand.Rand
	coverage map[string]int
	now      time.Time
	events   []simulatedEvent // sorted by descending time
	faulty   bool

	nodes        []*simulatedNode
	shards       []*simulatedShard
	coordinators []*simulatedCoordinator
	hitChance    float64
	hitCount     int64

	// The content of Raft.
	savedState       *pb.EpochState
	savedBreakpoints *pb.BreakpointSet
	savedEpochLimit  ids.Epoch

	lastBreakpointID uint32
	history          history
}

func newSimulation(t *testing.T, seed uint64, coverage map[string]int) *simulation {
	s := &simulation{
		t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), coverage: coverage, now: time.Unix(1000, 0), faulty: true,
		savedState: &pb.EpochState{Started: true}, history: newHistory(),
	}
	s.savedBreakpoints, s.hitChance = s.newBreakpoints(), []float64{0.005, 0.05, 0.5}[s.random.IntN(3)]
	nodeCount := 2 + s.random.IntN(3)
	for index := range nodeCount + 1 {
		s.nodes = append(s.nodes, s.newNode(ids.Node(fmt.Sprintf("node-%d", index))))
	}
	for id := range uint32(nodeCount) {
		configuration := &pb.LogConfiguration{Generation: 1, Owner: s.nodes[id].peer}
		shard := &simulatedShard{
			id: id, record: &pb.Shard{Id: id, Current: configuration, Active: configuration}, host: s.nodes[id],
			sent: make([]uint64, nodeCount), accepted: make([]uint64, nodeCount),
		}
		for index := range uint32(2) {
			shard.threads = append(shard.threads, &simulatedThread{info: &pb.ThreadInfo{Id: 1 + id + index*uint32(nodeCount), Shard: id}})
		}
		s.shards = append(s.shards, shard)
	}
	return s
}

func (s *simulation) newNode(name ids.Node) *simulatedNode {
	return &simulatedNode{peer: &pb.Peer{Name: name, Incarnation: s.random.Uint64()}, participant: epoch.NewParticipant(uint64(s.now.UnixNano()))}
}

func (s *simulation) newBreakpoints() *pb.BreakpointSet {
	s.lastBreakpointID++
	return &pb.BreakpointSet{Attached: true, Breakpoints: []*pb.Breakpoint{{Id: s.lastBreakpointID}}}
}

func (s *simulation) runEvents() {
	s.startCoordinator()
	for _, shard := range s.shards {
		s.repeatEvent(60*time.Millisecond, func() { s.runShard(shard) })
	}
	s.repeatEvent(300*time.Millisecond, s.updateNodeHealth)
	s.repeatEvent(300*time.Millisecond, s.actAsUser)
	s.repeatEvent(time.Duration(200+s.random.IntN(2000))*time.Millisecond, s.injectFault)
	s.runFor(faultDuration)
	s.faulty = false
	s.runFor(recoveryDuration - 2*time.Second)
	s.hitChance = 0
	s.runFor(2 * time.Second)
	s.checkBuildRuns()
}

func (s *simulation) runFor(duration time.Duration) {
	end := s.now.Add(duration)
	for last := len(s.events) - 1; !s.events[last].time.After(end); last = len(s.events) - 1 {
		event := s.events[last]
		s.events, s.now = s.events[:last], event.time
		event.run()
	}
	s.now = end
}

// scheduleEvent runs events with equal times in the order of the calls.
func (s *simulation) scheduleEvent(delay time.Duration, run func()) {
	event := simulatedEvent{s.now.Add(delay), run}
	index, _ := slices.BinarySearchFunc(s.events, event, func(a, b simulatedEvent) int { return b.time.Compare(a.time) })
	s.events = slices.Insert(s.events, index, event)
}

func (s *simulation) repeatEvent(meanInterval time.Duration, run func()) {
	s.scheduleEvent(meanInterval/2+time.Duration(s.random.Int64N(int64(meanInterval))), func() {
		run()
		s.repeatEvent(meanInterval, run)
	})
}

func (s *simulation) drawChance(probability float64) bool { return s.random.Float64() < probability }

func (s *simulation) drawDelay() time.Duration {
	limit := 20 * time.Millisecond
	if s.faulty && s.drawChance(0.04) {
		limit = 700 * time.Millisecond
	}
	return time.Duration(s.random.Int64N(int64(limit)))
}

func (s *simulation) logEvent(format string, arguments ...any) {
	if *replaySeed != 0 {
		s.t.Logf("%s %s", s.now.Format("05.000"), fmt.Sprintf(format, arguments...))
	}
}

func (s *simulation) findNode(peer *pb.Peer) *simulatedNode {
	for _, node := range s.nodes {
		if node.peer.EqualVT(peer) && !node.crashed {
			return node
		}
	}
	return nil
}

func (s *simulation) getCurrent() *simulatedCoordinator { return s.coordinators[len(s.coordinators)-1] }

// transmitFrame delivers a frame in order, sometimes twice, unless the link fails first.
func (s *simulation) transmitFrame(link *simulatedLink, lastTime *time.Time, deliver func()) {
	if !link.silentSince.IsZero() {
		return
	}
	generation := link.generation
	deliverUnlessReset := func() {
		if link.generation == generation {
			deliver()
		}
	}
	delay := max(s.drawDelay(), lastTime.Sub(s.now))
	*lastTime = s.now.Add(delay)
	s.scheduleEvent(delay, deliverUnlessReset)
	if s.faulty && s.drawChance(0.05) {
		s.scheduleEvent(delay+s.drawDelay(), deliverUnlessReset)
	}
}

func (s *simulation) sendToCoordinator(node *simulatedNode, term ids.Term, frame *pb.NodeFrame) {
	if node.crashed {
		return
	}
	c, name := s.coordinators[term-1], node.peer.Name
	frame.Term = node.participant.GetTerm()
	s.transmitFrame(c.links[name], &c.links[name].toCoordinatorTime, func() {
		s.logEvent("term %d receives from %s: %v", term, name, frame)
		c.stopped = c.stopped || frame.Term > term
		s.applyEvent(c, func() {
			switch kind := frame.Kind.(type) {
			case *pb.NodeFrame_Report:
				c.HandleReport(name, snapshot.PrepareReport(kind.Report), s.now)
			case *pb.NodeFrame_StopRequest:
				c.HandleStopRequest(name, kind.StopRequest, s.now)
			case *pb.NodeFrame_StepBlocked:
				c.HandleStepBlocked(kind.StepBlocked, s.now)
			case *pb.NodeFrame_GateStatus:
				c.HandleGateStatus(name, kind.GateStatus, s.now)
			}
		})
	})
}

// applyEvent does what the debug server does around each event.
func (s *simulation) applyEvent(c *simulatedCoordinator, handle func()) {
	if c.stopped {
		return
	}
	previousDeadline := c.GetDeadline()
	handle()
	effects := c.TakeEffects()
	for _, outgoing := range effects.Directives {
		s.checkDirective(c, outgoing.Directive)
		for _, name := range outgoing.Nodes {
			link, peer := c.links[name], c.peers[name]
			s.transmitFrame(link, &link.toNodeTime, func() {
				if node := s.findNode(peer); node != nil {
					s.logEvent("%s receives from term %d: %v", peer.Name, c.term, outgoing.Directive)
					s.applyDirective(node, c.term, outgoing.Directive)
				}
			})
		}
	}
	for _, event := range effects.Events {
		s.logEvent("term %d publishes: %v", c.term, event)
		s.checkEvent(c, event)
	}
	if deadline := c.GetDeadline(); !deadline.IsZero() && !deadline.Equal(previousDeadline) {
		s.scheduleEvent(deadline.Sub(s.now), func() { s.applyEvent(c, func() { c.HandleTimeout(s.now) }) })
	}
	if len(effects.Events) > 0 || c.GetRequiredEpochLimit() > s.savedEpochLimit {
		s.saveState(c)
	}
}

// saveState writes the state to Raft after a delay, unless the coordinator has been replaced by then.
func (s *simulation) saveState(c *simulatedCoordinator) {
	if c.saving {
		return
	}
	c.saving = true
	s.scheduleEvent(20*time.Millisecond+s.drawDelay(), func() {
		c.saving = false
		if c == s.getCurrent() {
			s.savedState, s.savedBreakpoints, s.savedEpochLimit = c.ExportState()(), c.breakpoints, c.GetRequiredEpochLimit()
			s.applyEvent(c, func() { c.HandleReservation(s.savedEpochLimit, s.now) })
		}
	})
}

func (s *simulation) startCoordinator() {
	c := &simulatedCoordinator{
		term: ids.Term(len(s.coordinators) + 1), breakpoints: s.savedBreakpoints,
		links: map[ids.Node]*simulatedLink{}, peers: map[ids.Node]*pb.Peer{},
	}
	for _, node := range s.nodes {
		name := node.peer.Name
		c.links[name], c.peers[name] = &simulatedLink{}, node.peer
		if node.crashed {
			c.links[name].silentSince = s.now
		} else if s.faulty && c.term > 1 && s.drawChance(0.15) {
			s.partitionLink(c, name)
		}
	}
	threads := snapshot.NewThreadTable()
	for id, shard := range s.shards {
		for _, thread := range shard.threads {
			threads.PlaceThread(thread.info, ids.Shard(id))
		}
	}
	c.Coordinator = epoch.NewCoordinator(epoch.Config{
		Term: c.term, EpochLimit: s.savedEpochLimit, State: s.savedState, Breakpoints: c.breakpoints, Threads: threads,
	}, s.now)
	s.coordinators = append(s.coordinators, c)
	s.scheduleEvent(epoch.TakeoverTimeout, func() { s.applyEvent(c, func() { c.HandleTimeout(s.now) }) })
	s.setTopology(c)
	for shard := range uint32(len(s.shards)) {
		s.applyEvent(c, func() { c.HandleShardState(ids.Shard(shard), s.now) })
	}
}

func (s *simulation) getHealth(c *simulatedCoordinator, node ids.Node) pb.NodeHealth {
	switch since := c.links[node].silentSince; {
	case since.IsZero() || s.now.Sub(since) < unreachableTimeout:
		return pb.NodeHealth_NODE_HEALTH_ALIVE
	case s.now.Sub(since) < deadTimeout:
		return pb.NodeHealth_NODE_HEALTH_UNREACHABLE
	default:
		return pb.NodeHealth_NODE_HEALTH_DEAD
	}
}

// setTopology passes on the health states. The current coordinator first moves the shards of dead and restarted nodes.
func (s *simulation) setTopology(c *simulatedCoordinator) {
	var statuses, alive []*pb.NodeStatus
	for _, node := range s.nodes {
		status := &pb.NodeStatus{Record: &pb.NodeRecord{Peer: c.peers[node.peer.Name]}, Health: s.getHealth(c, node.peer.Name)}
		statuses = append(statuses, status)
		if status.Health == pb.NodeHealth_NODE_HEALTH_ALIVE {
			alive = append(alive, status)
		}
	}
	if c == s.getCurrent() {
		c.shards = nil
		for _, shard := range s.shards {
			owner := shard.record.Current.Owner
			if isLost := !owner.EqualVT(c.peers[owner.Name]) || s.getHealth(c, owner.Name) == pb.NodeHealth_NODE_HEALTH_DEAD; isLost && len(alive) > 0 {
				s.moveShard(shard, alive[s.random.IntN(len(alive))].Record.Peer)
			}
			c.shards = append(c.shards, shard.record)
		}
	}
	s.applyEvent(c, func() { c.SetTopology(c.shards, statuses, s.now) })
	s.checkSilentNodes(c, statuses)
}

func (s *simulation) moveShard(shard *simulatedShard, owner *pb.Peer) {
	s.logEvent("shard %d moves to %s", shard.id, owner.Name)
	current := &pb.LogConfiguration{Generation: shard.record.Current.Generation + 1, Owner: owner}
	shard.record, shard.host = &pb.Shard{Id: shard.id, Current: current, Active: shard.record.Active}, nil
	for _, thread := range shard.threads {
		thread.hit = nil
		delete(s.history.promisedThreads, thread.info.Id)
	}
}

func (s *simulation) updateNodeHealth() {
	for _, c := range s.coordinators {
		if !c.stopped {
			s.setTopology(c)
			s.checkStopDuration(c)
		}
	}
}

func (s *simulation) breakLink(c *simulatedCoordinator, node ids.Node) {
	link := c.links[node]
	*link = simulatedLink{generation: link.generation + 1, silentSince: cmp.Or(link.silentSince, s.now)}
}

// restoreLink starts a new node session, if the node is up.
func (s *simulation) restoreLink(c *simulatedCoordinator, name ids.Node) {
	node := s.nodes[slices.IndexFunc(s.nodes, func(node *simulatedNode) bool { return node.peer.Name == name })]
	if node.crashed || c.stopped {
		return
	}
	s.logEvent("term %d has a new session with %s", c.term, name)
	*c.links[name], c.peers[name] = simulatedLink{generation: c.links[name].generation + 1}, node.peer
	s.setTopology(c)
	s.applyEvent(c, func() { c.HandleSessionStart(name, s.now) })
}

func (s *simulation) drawOutage() time.Duration {
	return time.Duration(s.random.Int64N(int64([]time.Duration{50 * time.Millisecond, time.Second, 5 * time.Second}[s.random.IntN(3)])))
}

func (s *simulation) partitionLink(c *simulatedCoordinator, node ids.Node) {
	s.logEvent("term %d loses its link to %s", c.term, node)
	s.breakLink(c, node)
	s.scheduleEvent(s.drawOutage(), func() { s.restoreLink(c, node) })
}

func (s *simulation) injectFault() {
	if !s.faulty {
		return
	}
	index := s.random.IntN(len(s.nodes))
	node := s.nodes[index]
	switch choice := s.random.IntN(10); {
	case choice < 5:
		s.partitionLink(s.getCurrent(), node.peer.Name)
	case choice < 7 && !node.crashed:
		s.logEvent("%s crashes", node.peer.Name)
		node.crashed = true
		for _, c := range s.coordinators {
			s.breakLink(c, node.peer.Name)
		}
		s.scheduleEvent(s.drawOutage(), func() {
			s.nodes[index] = s.newNode(node.peer.Name)
			for _, c := range s.coordinators {
				s.restoreLink(c, node.peer.Name)
			}
		})
	default:
		deposed := s.getCurrent()
		s.logEvent("term %d is deposed", deposed.term)
		s.scheduleEvent(s.drawOutage(), func() { deposed.stopped = true })
		s.startCoordinator()
	}
}

// actAsUser talks to the current coordinator or, sometimes, to its predecessor.
func (s *simulation) actAsUser() {
	c := s.getCurrent()
	if len(s.coordinators) > 1 && s.drawChance(0.2) && !s.coordinators[len(s.coordinators)-2].stopped {
		c = s.coordinators[len(s.coordinators)-2]
	}
	if c.IsTakingOver() {
		return
	}
	choice := 0
	if s.faulty {
		choice = s.random.IntN(12)
	}
	s.logEvent("the user of term %d chooses action %d", c.term, choice)
	s.applyEvent(c, func() {
		switch choice {
		case 0, 1, 2:
			if c.IsStopped() {
				c.ResumeBuild(s.now)
			}
		case 3, 4, 5:
			_ = c.StepThread(ids.Thread(1+s.random.IntN(2*len(s.shards))), pb.StepKind_STEP_KIND_OVER, nil, s.now)
		case 6:
			c.PauseBuild("user", s.now)
		case 7:
			c.RefreshStop()
		case 8:
			c.breakpoints = s.newBreakpoints()
			c.ReplaceBreakpoints(c.breakpoints, s.now)
			s.saveState(c)
		}
	})
}
