package runtime

// This file replaces the scheduler with a discrete-event simulation. One goroutine runs at a time, until it blocks
// or is preempted before a mutex. A goroutine that becomes runnable is due after a seeded delay, and the clock
// (faketime) jumps to the next due goroutine or timer.

// SimulatedProcess holds the scheduling parameters of a group of goroutines. Times are in nanoseconds.
type SimulatedProcess struct {
	// ResumeTime is the Unix time before which no blocked goroutine of the process continues.
	ResumeTime int64
	// One in StallInterval wakeups is delayed by up to MaxStall. 0 disables stalls.
	StallInterval, MaxStall int64
	// ClockOffset is added to the wall clock.
	ClockOffset int64
	// IsPreemptible lets other goroutines overtake one that is about to lock a mutex.
	IsPreemptible bool
}

// simulatedState is a field of each goroutine.
type simulatedState struct {
	isSimulated bool
	// ignoresPause is set while the goroutine may hold, or be next in line for, a mutex that all processes share.
	ignoresPause bool
	process      int
	dueTime      int64
}

const (
	maxWakeupDelay     = 20_000
	preemptionInterval = 16
)

var simulation struct {
	isRunning bool
	// queue is the list of runnable goroutines, sorted by dueTime.
	queue       guintptr
	randomState uint64
	timerCount  uint32
	// digest covers the time and process of every context switch. It also selects the order of map iterations,
	// so that a map in a debugging statement consumes no random number.
	digest    uint64
	processes [1 << 16]SimulatedProcess
}

// StartSimulation makes the caller the first goroutine of process 0.
func StartSimulation(seed uint64) {
	GOMAXPROCS(1)
	setGCPercent(-1)
	GC()
	simulation.randomState, simulation.isRunning = mixBits(seed), true
	getg().simulated.isSimulated = true
}

func GetSimulationDigest() uint64 { return simulation.digest }

func GetSimulatedTime() int64 { return faketime }

func GetSimulatedProcessID() int { return getg().simulated.process }

func GetSimulatedProcess(id int) *SimulatedProcess { return &simulation.processes[id] }

// EnterSimulatedProcess moves the caller to a process, and blocks while that is paused.
func EnterSimulatedProcess(id int) {
	getg().simulated.process = id
	if simulation.isRunning {
		goyield()
	}
}

// PreemptSimulated lets other goroutines overtake the caller, in one of preemptionInterval calls.
func PreemptSimulated() {
	gp := getg()
	if gp.simulated.isSimulated && simulation.processes[gp.simulated.process].IsPreemptible && gp.m.locks == 0 && drawBelow(preemptionInterval) == 0 {
		gp.simulated.ignoresPause = true
		goyield()
	}
}

// CollectSimulatedGarbage runs a collection outside the simulation, if the heap has grown by growthSize bytes.
func CollectSimulatedGarbage(growthSize uint64) {
	if gcController.heapLive.Load() < gcController.heapMarked+growthSize {
		return
	}
	gp, randomState := getg(), simulation.randomState
	gp.simulated.isSimulated, simulation.isRunning = false, false
	GC()
	gp.simulated.isSimulated, simulation.isRunning, simulation.randomState = true, true, randomState
}

// readSimulatedClock advances the clock, so that two readings differ, as on a real machine.
func readSimulatedClock() (seconds int64, nanoseconds int32, monotonicTime int64) {
	faketime++
	wallTime := faketime + simulation.processes[getg().simulated.process].ClockOffset
	return wallTime / 1e9, int32(wallTime % 1e9), faketime
}

// mixBits is the output function of SplitMix64.
//
//go:nosplit
func mixBits(bits uint64) uint64 {
	bits = (bits ^ bits>>30) * 0xbf58476d1ce4e5b9
	bits = (bits ^ bits>>27) * 0x94d049bb133111eb
	return bits ^ bits>>31
}

//go:nosplit
func DrawSimulatedRandom() uint64 {
	simulation.randomState += 0x9e3779b97f4a7c15
	return mixBits(simulation.randomState)
}

func drawBelow(limit int64) int64 { return int64(DrawSimulatedRandom() % uint64(limit)) }

func inheritSimulatedState(child, parent *g) {
	child.simulated = simulatedState{isSimulated: simulation.isRunning && !isSystemGoroutine(child, false), process: parent.simulated.process}
}

// enqueueSimulated makes gp due shortly after startTime.
func enqueueSimulated(gp *g, startTime int64) {
	state := &gp.simulated
	state.dueTime = startTime + drawBelow(maxWakeupDelay)
	if process := &simulation.processes[state.process]; process.StallInterval > 0 && drawBelow(process.StallInterval) == 0 {
		state.dueTime += drawBelow(process.MaxStall)
	}
	link := &simulation.queue
	for *link != 0 && link.ptr().simulated.dueTime <= state.dueTime {
		link = &link.ptr().schedlink
	}
	gp.schedlink = *link
	link.set(gp)
}

// findSimulated advances the clock until a goroutine is due. It returns nil if one of the runtime's own is runnable.
func findSimulated() *g {
	pp := getg().m.p.ptr()
	for simulation.isRunning && runqempty(pp) && sched.runq.empty() {
		pp.timers.check(faketime, nil)
		gp, timerTime := simulation.queue.ptr(), pp.timers.wakeTime()
		if gp == nil && timerTime == 0 {
			fatal("simulation: all goroutines are blocked, and no timer is set")
		}
		if gp == nil || timerTime != 0 && timerTime <= gp.simulated.dueTime {
			faketime = max(faketime, timerTime)
			continue
		}
		state := &gp.simulated
		simulation.queue, faketime = gp.schedlink, max(faketime, state.dueTime)
		if resumeTime := simulation.processes[state.process].ResumeTime; resumeTime > faketime && !state.ignoresPause {
			enqueueSimulated(gp, resumeTime)
			continue
		}
		state.ignoresPause = false
		simulation.digest = mixBits(simulation.digest + uint64(faketime) + uint64(state.process)<<48)
		return gp
	}
	return nil
}
