package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/client"
	"allstop/test/simulation/kernel"
)

const (
	// maxDisturbanceDuration is below the silence after which a node is unreachable.
	maxDisturbanceDuration = 1400 * time.Millisecond
	maxFailureDuration     = 7 * time.Second
	// A build must end during a failure of lastingFailureDuration.
	lastingFailureDuration = 45 * time.Second
	// logRepairDuration and artifactRepairDuration are the times that docs/guarantees.md requires between two failures.
	logRepairDuration      = time.Second
	artifactRepairDuration = 30 * time.Second
)

// fault is one occurrence of a faultKind.
type fault struct {
	pool     *pool
	target   *member
	duration time.Duration
	endTime  time.Time
	// repairDuration is the time that the pool needs once all members are ready again.
	repairDuration     time.Duration
	affectsControllers bool
}

type faultKind struct {
	name string
	// inject may return before the fault's endTime.
	inject func(*fault)
}

// disturbances lose no state and are too short to be detected as failures, so any number of them may overlap.
var disturbances = []faultKind{
	{"stall connections", (*fault).stallConnections},
	{"reset connections", func(f *fault) { f.resetConnections(); f.endTime = time.Now() }},
	{"stall, then reset connections", func(f *fault) { f.stallConnections(); time.Sleep(rand.N(f.duration)); f.resetConnections() }},
	{"stall disk", func(f *fault) { extendTime(&f.target.DiskResumeTime, f.endTime) }},
	{"stall controllers' disks", (*fault).stallControllerDisks},
	{"slow process", (*fault).slowProcess},
	{"clock step", (*fault).stepClock},
	{"short pause", (*fault).pauseProcess},
	{"short partition", (*fault).cutRandomRoutes},
	{"latency", func(f *fault) { f.degradeRoutes(kernel.DrawDuration(100*time.Millisecond), 0) }},
	{"packet loss", func(f *fault) { f.degradeRoutes(0, 0.1) }},
}

// failures affect at most one node and one controller at a time.
var failures = []faultKind{
	{"kill", func(f *fault) { f.restartDaemon(f.target.getDataDirectory(f.target.runCount)) }},
	{"power loss", (*fault).cutPower},
	{"pause", (*fault).pauseProcess},
	{"isolate", (*fault).isolateMember},
	{"cut from nodes", func(f *fault) { f.cutRoutes(f.pool.nodes) }},
	{"cut from controllers", func(f *fault) { f.cutRoutes(f.pool.controllers) }},
	{"cut from random members", (*fault).cutRandomRoutes},
	{"cut from some connections", (*fault).stallConnections},
	{"block dials", (*fault).blockDials},
}

// diskFailures are drawn less often than failures, because a node's takes artifactRepairDuration to repair.
var diskFailures = []faultKind{
	{"empty disk", func(f *fault) { f.replaceDisk("") }},
	{"old disk", func(f *fault) { f.replaceDisk(f.target.getBackupDirectory()) }},
	{"corrupt artifacts", (*fault).corruptArtifacts},
}

var drain = faultKind{"drain", (*fault).drainNode}

func findFailure(name string) faultKind {
	var names []string
	for _, kind := range slices.Concat(failures, diskFailures) {
		if names = append(names, kind.name); kind.name == name {
			return kind
		}
	}
	panic(fmt.Sprintf("--lasting is %q, expected one of %q", name, names))
}

// injectFault returns once the fault has ended.
func (p *pool) injectFault(kind faultKind, target *member, duration time.Duration) (repairDuration time.Duration) {
	logEvent("FAULT %s: %s for %v", kind.name, target.Name, duration)
	counts["fault: "+kind.name]++
	f := &fault{pool: p, target: target, duration: duration, endTime: time.Now().Add(duration)}
	if target.isController {
		f.recordControlFault()
	}
	if duration > maxDisturbanceDuration {
		// A node that is cut off from a build's coordinator counts as dead for that build.
		for _, node := range p.nodes {
			if node == target || target.isController && strings.HasPrefix(kind.name, "cut from") {
				extendTime(&node.rejoinTime, f.getRecoveryTime())
			}
		}
	}
	kind.inject(f)
	if time.Sleep(time.Until(f.endTime)); f.affectsControllers {
		p.controlChangeTime = time.Now()
	}
	return f.repairDuration
}

// getRecoveryTime allows for a retransmission that comes as long after the fault as that has lasted.
func (f *fault) getRecoveryTime() time.Time { return f.endTime.Add(f.duration) }

// recordControlFault allows failureDetectionTimeout for a failover.
func (f *fault) recordControlFault() {
	f.affectsControllers, f.pool.controlChangeTime = true, time.Now()
	extendTime(&f.pool.controlRecoveryTime, f.getRecoveryTime().Add(failureDetectionTimeout))
}

func extendTime(deadline *time.Time, minimum time.Time) {
	if deadline.Before(minimum) {
		*deadline = minimum
	}
}

func drawElement[T any](elements []T) T { return elements[rand.N(len(elements))] }

func drawSubset[T any](elements []T) []T {
	return slices.DeleteFunc(slices.Clone(elements), func(T) bool { return rand.N(2) == 0 })
}

// stallConnections lets the frames of some connections overtake those of others between the same members.
func (f *fault) stallConnections() {
	var sockets []*kernel.Socket
	for _, socket := range f.target.process.ListSockets() {
		sockets = append(sockets, socket, socket.GetPeer())
	}
	for _, socket := range drawSubset(sockets) {
		extendTime(&socket.ResumeTime, f.endTime.Add(-rand.N[time.Duration](2)*rand.N(f.duration)))
	}
}

func (f *fault) resetConnections() {
	for _, socket := range drawSubset(f.target.process.ListSockets()) {
		socket.ResetConnection()
	}
}

func (f *fault) stallControllerDisks() {
	f.recordControlFault()
	for _, m := range f.pool.controllers {
		extendTime(&m.DiskResumeTime, f.endTime)
	}
}

func (f *fault) slowProcess() {
	process, interval := f.target.process, 1<<rand.N(7)
	process.SetStalls(interval, time.Duration(interval)*5*time.Millisecond)
	time.Sleep(f.duration)
	process.SetStalls(0, 0)
}

func (f *fault) stepClock() {
	extendTime(&f.pool.clockStepEndTime, f.endTime)
	process := f.target.process
	process.SetClockOffset(kernel.DrawDuration(time.Minute) * drawElement([]time.Duration{-1, 1}))
	time.Sleep(f.duration)
	process.SetClockOffset(0)
}

func (f *fault) pauseProcess() {
	if !f.target.process.IsKilled {
		f.target.process.PauseFor(f.duration)
		f.recordSilence()
	}
}

func (f *fault) recordSilence() { f.target.silenceStart, f.target.silenceEnd = time.Now(), f.endTime }

func (f *fault) degradeRoutes(delay time.Duration, lossRate float64) {
	setConditions := func(delay time.Duration, lossRate float64) {
		for _, other := range f.pool.listMembers() {
			for _, route := range []*kernel.Route{f.target.GetRoute(other.Host), other.GetRoute(f.target.Host)} {
				route.Delay, route.LossRate, route.LossEndTime = delay, lossRate, f.endTime
			}
		}
	}
	setConditions(delay, lossRate)
	time.Sleep(f.duration)
	setConditions(0, 0)
}

// cutRoutes drops the target's packets to others, those from them, or both.
func (f *fault) cutRoutes(others []*member) {
	direction := drawElement([]string{"outgoing", "incoming", "both"})
	for _, other := range others {
		logEvent("cut %s and %s: %s", f.target.Name, other.Name, direction)
		if direction != "incoming" {
			extendTime(&f.target.GetRoute(other.Host).ResumeTime, f.endTime)
		}
		if direction != "outgoing" {
			extendTime(&other.GetRoute(f.target.Host).ResumeTime, f.endTime)
		}
	}
}

func (f *fault) blockDials() {
	f.target.dialBlockStart, f.target.AcceptResumeTime = time.Now(), f.endTime
}

func (f *fault) cutRandomRoutes() { f.cutRoutes(drawSubset(f.pool.listMembers())) }

func (f *fault) isolateMember() { f.isolateGroup(nil) }

// isolateGroup leaves only the target's routes to group.
func (f *fault) isolateGroup(group []*member) {
	f.recordSilence()
	for _, other := range append(f.pool.listMembers(), &member{Host: f.pool.clientHost}, f.pool.agentHost) {
		if slices.Contains(group, other) {
			continue
		}
		extendTime(&f.target.GetRoute(other.Host).ResumeTime, f.endTime)
		extendTime(&other.GetRoute(f.target.Host).ResumeTime, f.endTime)
	}
}

// restartDaemon takes the argument of member.killDaemon.
func (f *fault) restartDaemon(sourceDirectory string) {
	f.target.killDaemon(sourceDirectory)
	f.recordSilence()
	time.Sleep(f.duration)
	f.target.startDaemon()
}

// cutPower also saves the disk for a later fault "old disk".
func (f *fault) cutPower() {
	f.target.BootTime = f.endTime
	copyDirectory(f.target.getBackupDirectory(), f.target.getDataDirectory(f.target.runCount))
	f.restartDaemon(f.target.getBackupDirectory())
}

func (f *fault) replaceDisk(sourceDirectory string) {
	f.pool.diskFailureTime = time.Now()
	if f.restartDaemon(sourceDirectory); !f.target.isController {
		f.repairDuration = artifactRepairDuration
	}
}

// corruptArtifacts flips a bit in every stored artifact, as a failing disk does.
func (f *fault) corruptArtifacts() {
	f.pool.diskFailureTime = time.Now()
	for _, path := range requireValue(filepath.Glob(f.target.getArtifactPath("*"))) {
		info, content := requireValue(os.Stat(path)), requireValue(os.ReadFile(path))
		content[rand.N(len(content))] ^= 1
		requireSuccess(errors.Join(os.Chmod(path, 0o600), os.WriteFile(path, content, 0), os.Chtimes(path, time.Time{}, info.ModTime())))
		f.repairDuration = artifactRepairDuration
	}
}

func (f *fault) drainNode() {
	setDraining := func(isDraining bool) {
		retryUntilSuccess("the drain of "+f.target.Name, func(ctx context.Context) error {
			request := &pb.DrainNodeRequest{Node: ids.Node(f.target.Name), Draining: isDraining}
			_, err := client.CallMethod(ctx, f.pool.client, pb.NewAdministrationServiceClient, pb.AdministrationServiceClient.DrainNode, request)
			return err
		})
	}
	extendTime(&f.target.rejoinTime, f.endTime.Add(failureDetectionTimeout))
	extendTime(&f.pool.groupRepairTime, f.target.rejoinTime)
	setDraining(true)
	time.Sleep(f.duration)
	setDraining(false)
}
