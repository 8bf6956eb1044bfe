package main

import (
	"slices"
	"strings"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/debug/debugger"
	"allstop/test/simulation/kernel"
)

// failureDetectionTimeout is the promised time within which a silent node's threads are unreachable or lost.
const failureDetectionTimeout = 5 * time.Second

// maxClockSkew is how far a node advances its build clock to that of a peer, which may be a fenced node that has not stopped.
const maxClockSkew = 250 * time.Millisecond

// reportedStop is a stop that the debugger has reported, joined with the ground truth.
type reportedStop struct {
	// revision is the newest one, which arrived at revisionTime.
	revision     *debugger.Stop
	revisionTime time.Time
	// stoppedThreads holds the threads that revision shows as stopped, by name.
	stoppedThreads map[string]stoppedThread
	// completionTime is when the first revision arrived, if that was complete.
	completionTime time.Time
	// inspection is the first result of an inspection of revision.
	inspection []byte
}

type stoppedThread struct {
	*debugger.Thread
	// run is nil if the thread is queued or shown on the client, or if its node has been killed, which makes the reported run ambiguous.
	// It is also nil while mayReplay is set.
	run *threadRun
	// mayReplay is set if the thread has done nothing new on its node, until finishReplays has waited for it.
	mayReplay bool
	// process is that of the thread's node, if mayReplay is set.
	process *kernel.Process
}

// checkRevision compares a revision of b.stop with the ground truth at the instant at which the session receives it.
func (b *build) checkRevision(revision *debugger.Stop) {
	s, snapshot := b.stop, revision.GetSnapshot()
	isFirst := s.revision == nil && snapshot.Revision == 1
	if s.revision != nil {
		if previous := s.revision.GetSnapshot(); previous.Epoch == snapshot.Epoch && previous.Revision >= snapshot.Revision {
			reportViolation("P1 revision order", "revision %d of epoch %d follows revision %d", snapshot.Revision, snapshot.Epoch, previous.Revision)
		}
	}
	b.checkHandover(s.revision, revision)
	s.revision, s.revisionTime, s.inspection, s.stoppedThreads = revision, time.Now(), nil, map[string]stoppedThread{}
	listedNames := map[string]bool{}
	for _, thread := range revision.ListThreads(debugger.Filter{}) {
		listedNames[thread.Name] = true
		if _, isDuplicate := s.stoppedThreads[thread.Name]; isDuplicate && thread.IsStopped() {
			reportViolation("P2 duplicate thread", "%s is stopped twice", thread.Name)
		}
		if thread.IsStopped() {
			s.stoppedThreads[thread.Name] = b.newStoppedThread(thread)
			b.checkConfirmation(thread, snapshot)
		} else if snapshot.Complete {
			reportViolation("P1 falsely complete", "%s is %s", thread.Name, debugger.FormatState(thread.State))
		}
	}
	if snapshot.Complete {
		if isFirst {
			s.completionTime = time.Now()
		}
		b.freezeLog(b.checkDescendantsListed("main", listedNames))
	} else {
		b.freezeLog(nil)
		b.checkKnownThreadsListed(listedNames, snapshot)
	}
	if len(snapshot.CutViolations) > 0 {
		reportViolation("P2 inconsistent cut", "the coordinator reports %q", snapshot.CutViolations)
	}
	s.checkCut()
	b.deferCutCheck()
}

func (s *reportedStop) checkCut() {
	s.forEachPeerPair(func(sender, receiver stoppedThread, sent, received []string) {
		if !hasPrefix(sent, received) {
			reportViolation("P2 inconsistent cut", "%s has received %q, and %s has sent %q", receiver.Name, received, sender.Name, sent)
		}
	})
}

func (b *build) newStoppedThread(thread *debugger.Thread) stoppedThread {
	node := b.pool.findMember(string(thread.Node))
	if thread.Activity == pb.Activity_ACTIVITY_QUEUED || node == b.pool.agentHost || node.killTime.After(b.resumeTime) {
		return stoppedThread{Thread: thread}
	}
	if run := b.findRunOnNode(thread); run != nil && run == run.thread.leadingRun {
		return stoppedThread{Thread: thread, run: run}
	}
	counts["threads stopped with nothing new since a replay"]++
	return stoppedThread{Thread: thread, mayReplay: true, process: node.process}
}

func (b *build) findRunOnNode(thread *debugger.Thread) *threadRun {
	process := b.pool.findMember(string(thread.Node)).process
	return b.getThread(thread.Name).findLastRun(func(run *threadRun) bool { return run.process == process })
}

// checkDescendantsListed requires that a thread, and all that it has spawned, is listed or has ended.
// It returns the keys of the lines that they have printed.
func (b *build) checkDescendantsListed(name string, listedNames map[string]bool) (printedKeys []string) {
	run := b.stop.stoppedThreads[name].run
	if !listedNames[name] && !b.getThread(name).isCancelled {
		if run = b.getThread(name).findEndedRun(); run == nil {
			reportViolation("P1 falsely complete", "the stop omits %s, which has been spawned and has not ended", name)
		}
	}
	if run == nil {
		return nil
	}
	printedKeys = slices.Clone(run.printed)
	for _, child := range run.children {
		printedKeys = append(printedKeys, b.checkDescendantsListed(child, listedNames)...)
	}
	return printedKeys
}

// checkKnownThreadsListed requires that even a partial stop lists main, and each peer whose line has reached the session.
// A successor gives up on a shard's threads only if their node stays silent, and the stop must then say so.
func (b *build) checkKnownThreadsListed(listedNames map[string]bool, snapshot *pb.Snapshot) {
	knownNames := append([]string{"main"}, b.requiredThreadNames...)
	if len(snapshot.UnlistedNodes) == 0 || !slices.ContainsFunc(b.pool.nodes, func(node *member) bool { return node.rejoinTime.After(b.launchTime) }) {
		for _, line := range b.streamedLines {
			if peer, _, isPeer := strings.Cut(line, "/"); isPeer {
				knownNames = append(knownNames, peer)
			}
		}
	}
	for _, name := range knownNames {
		if !listedNames[name] && b.getThread(name).findEndedRun() == nil {
			reportViolation("P3 omitted thread", "a partial stop omits %s, which has not ended", name)
		}
	}
}

// checkConfirmation requires that the node of a stopped thread has been able to answer. A step reuses earlier answers.
func (b *build) checkConfirmation(thread *debugger.Thread, snapshot *pb.Snapshot) {
	node := b.pool.findMember(string(thread.Node))
	openTime := time.Unix(0, snapshot.Timing.GetOpenUnixNs())
	if b.pool.controlRecoveryTime.After(b.resumeTime) {
		openTime = b.resumeTime // The coordinator's clock may be wrong.
	}
	if !b.hasStepped && node.silenceStart.Before(openTime) && node.silenceEnd.After(time.Now()) {
		reportViolation("P3 falsely stopped", "%s is shown as stopped, but %s has been silent since before the epoch", thread.Name, node.Name)
	}
}

// checkFailureDetection requires that no thread is shown as stopped on a node that nobody has heard for failureDetectionTimeout.
// If a fault of a controller begins or ends meanwhile, the failover and the detection together get that timeout from then.
func (b *build) checkFailureDetection(node *member) {
	lastContactTime := node.LastContactTime
	if !b.isStopped() || min(time.Since(lastContactTime), time.Since(b.pool.controlChangeTime)) < failureDetectionTimeout {
		return
	}
	if counts["check: detection of a silent node"]++; !node.isController && b.pool.controlRecoveryTime.After(lastContactTime) {
		counts["check: detection beside a controller's fault"]++
	}
	for _, thread := range b.stop.stoppedThreads {
		if thread.Node == ids.Node(node.Name) {
			reportViolation("P3 late failure detection", "%s is shown as stopped, but %s has been silent for %v", thread.Name, node.Name, time.Since(lastContactTime))
		}
	}
}

// checkThreadMayRun is called at each event of a thread. Of a stopped thread, only two kinds of runs may have events:
// a replay up to the position that the stop shows, and an earlier run on a node that has been declared dead.
func (b *build) checkThreadMayRun(run *threadRun, event string, isReplay bool) {
	if b.stop == nil {
		return
	}
	thread, isStopped := b.stop.stoppedThreads[run.thread.name]
	if isStopped && (run == thread.run || !isReplay && !b.pool.findMember(run.process.Host.Name).mayBeFenced()) {
		reportViolation("P1 stopped thread ran", "%s is shown as stopped on %s, and had the event %q on %s", thread.Name, thread.Node, event, run.process.Host.Name)
	}
}

// checkCommandMayRun is called whenever the command of the named thread makes progress.
func (b *build) checkCommandMayRun(name string) {
	if b.stop == nil {
		return
	}
	if thread := b.stop.stoppedThreads[name]; thread.run != nil && thread.run.process == kernel.GetProcess() ||
		thread.mayReplay && b.pool.findMember(string(thread.Node)).process == kernel.GetProcess() {
		reportViolation("P1 stopped command ran", "%s is shown as stopped on %s, and its command runs", name, thread.Node)
	}
	// A regeneration belongs to no listed thread.
	if node := kernel.GetProcess().Host.Name; b.stop.revision.GetSnapshot().Complete && !b.pool.findMember(node).mayBeFenced() {
		reportViolation("P1 stopped command ran", "the stop is complete, and a command of %s runs on %s", name, node)
	}
}

// checkBuildClock is called when a thread's timer for clockTime has fired.
func (b *build) checkBuildClock(name string, clockTime time.Duration) {
	if runningDuration := time.Since(b.launchTime) - b.stoppedDuration; clockTime > runningDuration+maxClockSkew && b.pool.clockStepEndTime.Before(b.launchTime) {
		reportViolation("P1 build clock", "%s woke at %v, but the build has been outside complete stops for only %v", name, clockTime, runningDuration)
	}
}

// forEachPeerPair passes visit the messages that one stopped peer has really sent to another, and those that it has received.
// It does the same for the feeder and each job, whose messages follow it when it moves.
func (s *reportedStop) forEachPeerPair(visit func(sender, receiver stoppedThread, sent, received []string)) {
	peers := s.listStoppedPeers()
	for name, thread := range s.stoppedThreads {
		if (name == "feeder" || strings.HasPrefix(name, "job-")) && thread.run != nil {
			peers = append(peers, thread)
		}
	}
	for _, sender := range peers {
		for _, receiver := range peers {
			visit(sender, receiver, selectMessages(sender.run.sent, sender.Name, receiver.Name), selectMessages(receiver.run.received, sender.Name, receiver.Name))
		}
	}
}

func (s *reportedStop) listStoppedPeers() (peers []stoppedThread) {
	for name, thread := range s.stoppedThreads {
		if strings.HasPrefix(name, "peer-") && thread.run != nil {
			peers = append(peers, thread)
		}
	}
	return peers
}

func selectMessages(messages []string, sender, receiver string) []string {
	return slices.DeleteFunc(slices.Clone(messages), func(message string) bool { return !strings.HasPrefix(message, sender+" "+receiver+" ") })
}

func hasPrefix(elements, prefix []string) bool {
	return len(prefix) <= len(elements) && slices.Equal(elements[:len(prefix)], prefix)
}
