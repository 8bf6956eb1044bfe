// Package health measures a node's disk, memory, network and lag, and decides when the node takes no work.
package health

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"allstop/internal/base/metrics"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/exec/command"
)

const resourceCheckInterval = 500 * time.Millisecond

var impairmentGauge = metrics.Factory.NewGaugeVec(prometheus.GaugeOpts{
	Name: "allstop_node_impaired", Help: "1 while this node takes no work for the cause kind: network, disk, memory, resources or lag.",
}, []string{"kind"})

// Monitor holds the reasons why the node takes no work. Heartbeats carry one of them to the coordinators.
type Monitor struct {
	directory string
	runner    *command.Runner
	disk      diskGuard
	probe     diskProbe
	// resourceShortage is a lack of descriptors, processes or kernel memory.
	resourceShortage reportedShortage

	mu      sync.Mutex
	reasons map[pb.ImpairmentKind]string

	// lagMutex guards lag and saturation, and orders the calls of setImpairment for them.
	lagMutex   sync.Mutex
	lag        lagMeter
	saturation saturationMeter
	// missedStop starts the checks of monitorStalls, and saturationCheck one of monitorSaturation.
	missedStop, saturationCheck wakeup.Signal
	isPoolOverloaded            atomic.Bool
	recoveries                  *RecoveryTracker
}

// NewMonitor returns a monitor for the node whose data is in directory.
func NewMonitor(directory string, runner *command.Runner, recoveries *RecoveryTracker) *Monitor {
	m := &Monitor{directory: directory, runner: runner, recoveries: recoveries, disk: diskGuard{runner: runner}, reasons: map[pb.ImpairmentKind]string{}}
	m.missedStop, m.saturationCheck = wakeup.NewSignal(), wakeup.NewSignal()
	m.CheckDisk() // The first heartbeat already has the result.
	return m
}

// setImpairment reports a cause until it is called with an empty reason. reason should not change while the cause lasts.
func (m *Monitor) setImpairment(kind pb.ImpairmentKind, reason string) {
	m.mu.Lock()
	hasChanged := m.reasons[kind] != reason
	if m.reasons[kind] = reason; reason == "" {
		delete(m.reasons, kind)
	}
	m.mu.Unlock()
	label := strings.ToLower(strings.TrimPrefix(kind.String(), "IMPAIRMENT_KIND_"))
	impairmentGauge.WithLabelValues(label).Set(float64(min(len(reason), 1)))
	if hasChanged && reason != "" {
		slog.Warn("node takes no work", "kind", label, "reason", reason)
	} else if hasChanged {
		slog.Info("node impairment ended", "kind", label)
	}
}

// ReportIsolation sets the reason why the node cannot exchange data with others, or "" if it can.
func (m *Monitor) ReportIsolation(reason string) {
	m.setImpairment(pb.ImpairmentKind_IMPAIRMENT_KIND_NETWORK, reason)
}

func (m *Monitor) isImpaired(kind pb.ImpairmentKind) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.reasons[kind] != ""
}

// GetImpairment returns nil if the node takes work.
func (m *Monitor) GetImpairment() *pb.Impairment {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.reasons) == 0 {
		return nil
	}
	kind := slices.Min(slices.Collect(maps.Keys(m.reasons)))
	return &pb.Impairment{Kind: kind, Reason: m.reasons[kind]}
}

// MonitorResources checks lag, disk and memory, and reclaims what it can of the latter two, until ctx ends.
func (m *Monitor) MonitorResources(ctx context.Context, reclaimSpace func()) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { m.monitorWrites(ctx) })
	group.Go(func() { m.monitorStalls(ctx) })
	group.Go(func() { m.monitorSaturation(ctx) })
	for {
		// A fixed interval could stay in phase with the period of a CPU quota.
		stall, isDone := measureStall(ctx, resourceCheckInterval/2+rand.N(resourceCheckInterval))
		if isDone {
			return
		}
		m.addPeriodicCheck(stall, readCoreTimes())
		if m.CheckDisk() {
			reclaimSpace()
		}
		m.checkMemory()
		m.checkResources()
	}
}

func (m *Monitor) addPeriodicCheck(stall time.Duration, times coreTimes) {
	m.updateLag(func(time.Time) { m.saturation.addCoreTimes(times) })
	m.addLagEvidence(func(time.Time) { m.lag.addPeriodicCheck(stall) })
}

// RecordMissedStop records that a coordinator has published a stop without this node's report.
func (m *Monitor) RecordMissedStop() {
	m.addLagEvidence(m.lag.addMissedStop)
	m.missedStop.NotifyReceiver()
	m.saturationCheck.NotifyReceiver()
}

// monitorStalls finds out, after a missed stop, whether the machine is the cause. It returns when ctx ends.
func (m *Monitor) monitorStalls(ctx context.Context) {
	for m.missedStop.WaitForNotification(ctx, nil) {
		for needsChecks := true; needsChecks; {
			stall, isDone := measureStall(ctx, stallCheckInterval)
			if isDone {
				return
			}
			m.addLagEvidence(func(now time.Time) { m.lag.addStallCheck(stall, now) })
			m.updateLag(func(now time.Time) { needsChecks = m.lag.needsStallChecks(now) })
		}
	}
}

// addLagEvidence is updateLag for a measurement that can blame the node. It discards one that a recovery may explain.
func (m *Monitor) addLagEvidence(update func(now time.Time)) {
	if !m.recoveries.HasRecentWork() {
		m.updateLag(update)
	}
}

func (m *Monitor) updateLag(update func(now time.Time)) {
	m.lagMutex.Lock()
	defer m.lagMutex.Unlock()
	now := time.Now()
	update(now)
	m.setImpairment(pb.ImpairmentKind_IMPAIRMENT_KIND_LAG, cmp.Or(m.lag.getReason(now), m.saturation.getReason(now)))
}

func (m *Monitor) checkMemory() {
	const kind = pb.ImpairmentKind_IMPAIRMENT_KIND_MEMORY
	wasShort := m.isImpaired(kind)
	levels := measureMemory()
	m.runner.SetFreeMemoryShare(computeFreeShare(levels))
	reason := findMemoryShortage(levels, wasShort)
	if reason != "" && !wasShort {
		debug.FreeOSMemory()
	}
	m.setImpairment(kind, reason)
}
