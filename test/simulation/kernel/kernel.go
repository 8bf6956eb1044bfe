// Package kernel is the operating system of the simulation: hosts, processes, TCP connections and disk latency, in virtual time.
//
// It works only with the patched runtime that test/simulation builds. There, one goroutine runs at a time, and control
// passes to another only where it blocks or locks a mutex. State that is changed between such points needs no lock.
package kernel

import (
	"errors"
	"math"
	"math/rand/v2"
	"time"
)

const collectionInterval = 200 * time.Millisecond

// Each seed draws the speed of its disks and of its network.
var maxSyncDuration, maxJitter time.Duration

// schedulingParameters is runtime.SimulatedProcess.
type schedulingParameters struct {
	ResumeTime              int64
	StallInterval, MaxStall int64
	ClockOffset             int64
	IsPreemptible           bool
}

// scheduler holds the functions of the patched runtime.
var scheduler struct {
	start          func(seed uint64)
	getTime        func() int64
	getDigest      func() uint64
	getProcessID   func() int
	enterProcess   func(id int)
	collectGarbage func(growthSize uint64)
	getParameters  func(id int) *schedulingParameters
}

// processes is indexed by id.
var processes []*Process

// RunProgram stands for every native command, and returns its exit code. It must call waitForThaw before each
// effect, and return if the result is false.
var RunProgram func(directory string, argv []string, waitForThaw func() (isAlive bool)) int

// StartSimulation makes the caller a process of host, which is never preempted. From then on, seed determines all scheduling and all random numbers.
// Garbage is collected whenever the heap has grown by heapGrowthSize bytes, which has no effect on the simulation.
func StartSimulation(seed uint64, host *Host, heapGrowthSize uint64) error {
	if scheduler.start == nil {
		return errors.New("this binary lacks the patched runtime; use go run ./test/simulation")
	}
	scheduler.start(seed)
	maxSyncDuration, maxJitter = time.Millisecond<<rand.N(6), 250*time.Microsecond<<rand.N(6)
	host.NewProcess().parameters.IsPreemptible = false
	go func() {
		for range time.Tick(collectionInterval) {
			scheduler.collectGarbage(heapGrowthSize)
		}
	}()
	return nil
}

// GetTraceDigest returns a hash of every context switch, and of every byte that was sent.
func GetTraceDigest() uint64 { return scheduler.getDigest() ^ uint64(trafficChecksum) }

// PeekTime is time.Now without its effect on the schedule, for logging.
func PeekTime() time.Time { return time.Unix(0, scheduler.getTime()) }

// DrawDuration returns a duration between a thousandth of limit and limit. Each order of magnitude is equally likely.
func DrawDuration(limit time.Duration) time.Duration {
	return time.Duration(float64(limit) * math.Pow(1000, -rand.Float64()))
}

// Host is a machine. Its name is also its network address.
type Host struct {
	Name string
	// DiskResumeTime is the time before which no sync returns.
	DiskResumeTime time.Time
	// DiskFullEndTime is the time before which writes to the data directory fail with ENOSPC.
	DiskFullEndTime time.Time
	// AcceptResumeTime is the time before which requests for new connections to the host are dropped.
	AcceptResumeTime time.Time
	// BootTime is the time before which the host answers no packet, after a power loss.
	BootTime time.Time
	// LastContactTime is when another host last read data from this one.
	LastContactTime time.Time

	routes   map[string]*Route
	listener *listener
}

var hosts = map[string]*Host{}

// NewHost adds a host to the network.
func NewHost(name string) *Host {
	hosts[name] = &Host{Name: name, routes: map[string]*Route{}}
	return hosts[name]
}

// DrawDiskDelay returns the time that a write to the disk of the caller's host takes.
func DrawDiskDelay() time.Duration {
	return max(time.Until(GetProcess().Host.DiskResumeTime), 0) + rand.N(maxSyncDuration)
}

// Process is a group of goroutines and their sockets. A goroutine or timer belongs to the process that created it.
type Process struct {
	Host *Host
	// IsKilled is set once the process has no access to the network. Its goroutines run on, so that they can release their memory.
	IsKilled bool

	id         int
	parameters *schedulingParameters
	sockets    []*Socket
}

// NewProcess returns a process without goroutines.
func (h *Host) NewProcess() *Process {
	process := &Process{Host: h, id: len(processes), parameters: scheduler.getParameters(len(processes))}
	processes, process.parameters.IsPreemptible = append(processes, process), true
	return process
}

// GetProcess returns the caller's process.
func GetProcess() *Process { return processes[scheduler.getProcessID()] }

// StartGoroutine calls run in a new goroutine of p.
func (p *Process) StartGoroutine(run func()) {
	go func() {
		scheduler.enterProcess(p.id)
		run()
	}()
}

// PauseFor is SIGSTOP, with SIGCONT after duration. The host still accepts connections and data.
func (p *Process) PauseFor(duration time.Duration) {
	p.parameters.ResumeTime = max(p.parameters.ResumeTime, time.Now().Add(duration).UnixNano())
}

// waitForResume stops a goroutine that has not blocked since its process was paused.
func (p *Process) waitForResume() {
	time.Sleep(time.Duration(p.parameters.ResumeTime - scheduler.getTime()))
}

// SetStalls delays one in interval wakeups of p's goroutines by up to maxStall. An interval of 0 ends that.
func (p *Process) SetStalls(interval int, maxStall time.Duration) {
	p.parameters.StallInterval, p.parameters.MaxStall = int64(interval), int64(maxStall)
}

// SetClockOffset sets the error of p's wall clock. Its monotonic clock is unaffected.
func (p *Process) SetClockOffset(offset time.Duration) { p.parameters.ClockOffset = int64(offset) }

// KillProcess closes the port and the sockets of p. Before the host's BootTime, no peer is notified.
func (p *Process) KillProcess() {
	p.IsKilled = true
	if p.Host.listener != nil {
		p.Host.listener.Close()
	}
	for _, socket := range p.ListSockets() {
		socket.Close()
	}
}
