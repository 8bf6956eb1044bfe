package main

import (
	"context"
	_ "embed"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/client"
	"allstop/internal/debug/debugger"
	"allstop/internal/stop/epoch"
)

// This file stops builds at breakpoints for which coalescing has much to wait for. No fault occurs, so each stop must be complete.

const (
	stormsPath     = "workspace/storms.star"
	stormStopCount = 6
	// pipelineThreadCount is more than the delivery rounds of one stop can pass.
	pipelineThreadCount = 60
	stormThreadCount    = 12
	sleeperCount        = 96
	// maxStormParkDuration is twice the window of coalescing. Computation takes no virtual time, so only a sleep can exceed it.
	maxStormParkDuration = 4 * time.Millisecond
	// relayTimeout is how long a stop follows wakeups through threads that cannot hit.
	relayTimeout = epoch.StopTimeout - epoch.ReportTimeout
	// Each node's packets are delayed by minNodeDelay to maxNodeDelay. slowNodeDelay is that of a machine whose reports are only just in time.
	minNodeDelay, maxNodeDelay, slowNodeDelay = time.Millisecond, 4 * time.Millisecond, 40 * time.Millisecond
)

//go:embed storms.star
var stormsSource string

// checkStorms leaves the pool with the delays of separate machines.
func (d *driver) checkStorms() {
	requireSuccess(os.WriteFile(stormsPath, []byte(stormsSource), 0o644))
	d.waitForHealthyPool()
	for _, node := range d.pool.nodes {
		d.pool.setNodeDelay(node, minNodeDelay+rand.N(maxNodeDelay-minNodeDelay))
	}
	d.pool.runStorms("pipeline", pipelineThreadCount, 0)
	d.pool.runStorms("storm", stormThreadCount, sleeperCount)
	for _, marker := range []string{"spawns", "joins", "relayed joins", "messages"} {
		d.pool.runStorms(marker, stormThreadCount, sleeperCount/8)
	}
	d.pool.setNodeDelay(drawElement(d.pool.nodes), slowNodeDelay)
	d.pool.runStorms("pipeline", pipelineThreadCount, 0)
}

func (p *pool) setNodeDelay(node *member, delay time.Duration) {
	for _, other := range p.listMembers() {
		node.GetRoute(other.Host).Delay, other.GetRoute(node.Host).Delay = delay, delay
	}
}

// runStorms checks stormStopCount stops at the line with marker.
func (p *pool) runStorms(marker string, threadCount, sleeperCount int) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	s := &comparedSession{pool: p, changed: wakeup.NewSignal()}
	params := map[string]string{"marker": marker, "thread_count": strconv.Itoa(threadCount), "sleeper_count": strconv.Itoa(sleeperCount)}
	s.session = requireValue(debugger.LaunchBuild(ctx, p.client, client.Submission{File: stormsPath, Params: params}, s.handleEvent, func(string) {}))
	logEvent("BUILD %d: %v", s.session.GetBuild(), params)
	requireSuccess(s.session.StartBuild(ctx))
	// main stops once all threads have started.
	s.waitForStop(0)
	precedingSource, _, _ := strings.Cut(stormsSource, "# @"+marker)
	breakpoint := &pb.Breakpoint{Id: 1, File: filepath.Base(stormsPath), Line: uint32(strings.Count(precedingSource, "\n") + 1)}
	requireSuccess(s.session.SetBreakpoints(ctx, debugger.Breakpoints{List: []*pb.Breakpoint{requireValue(s.session.ResolveBreakpoint(breakpoint))}}))
	for range stormStopCount {
		endedCount := s.stopCount
		requireSuccess(s.session.ResumeBuild(ctx, s.session.GetStop()))
		if !s.waitForStop(endedCount) {
			reportViolation("P5 result", "the build of the %s has ended: %v", marker, s.finalStatus)
		}
		snapshot := s.session.GetStop().GetSnapshot()
		if !snapshot.Complete {
			reportViolation("P1 partial stop", "a stop in a %s without a fault was partial: %v", marker, snapshot.Timing)
		}
		if duration := time.Duration(snapshot.Timing.LastReportNs); marker == "relayed joins" && len(snapshot.Hits) < threadCount && duration >= relayTimeout &&
			snapshot.Timing.CoalescingLimit == pb.CoalescingLimit_COALESCING_LIMIT_TIME {
			break // The next stop has the rest of this storm.
		}
		if marker != "pipeline" && len(snapshot.Hits) != threadCount {
			reportViolation("P1 split storm", "the stop has %d hits, expected %d: %v", len(snapshot.Hits), threadCount, snapshot.Timing)
		}
		if duration := time.Duration(snapshot.Timing.SlowestParkNs); marker == "storm" && duration > maxStormParkDuration {
			reportViolation("P3 late stop", "a node has coalesced for %v beside threads that cannot hit, expected at most %v: %v", duration, maxStormParkDuration, snapshot.Timing)
		}
		counts["check: stop in a "+marker]++
	}
	requireValue(s.session.KillBuild(ctx))
}
