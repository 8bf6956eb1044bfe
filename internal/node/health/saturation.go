package health

import (
	"context"
	"time"

	"allstop/internal/base/wakeup"
	"allstop/internal/net/membership"
)

// A slow machine need not stall its agent: it can also lack the CPU time for an ordinary share of the pool's work. A node is blamed
// for that if it has missed a stop, its cores are saturated while those of the pool are not, and its agent waits for them without being
// their main user. journal/saturated-nodes.md has the figures.

const (
	// usageCheckCount is the number of checks at resourceCheckInterval over which the CPU usage is averaged.
	usageCheckCount = 4
	// An agent that uses maxAgentShare of the cores is itself the cause of their saturation, by work that would follow its threads.
	maxAgentShare = 0.5
	// minWaitingThreadCount is the mean number of the agent's threads in a run queue. The system time of commands also saturates
	// cores, but yields to the agent.
	minWaitingThreadCount = 0.5
	// A node without threads is not saturated, so the verdict lasts for a penalty. That doubles unless the node has been back for the maximum.
	minSaturationPenalty = 2 * time.Minute
	maxSaturationPenalty = 32 * time.Minute
)

const saturationReason = "its CPU is saturated, and it misses the deadline of stops"

// coreTimes holds sums over the cores that the agent may use, in clock ticks since the boot.
type coreTimes struct {
	coreCount int
	// spareTicks is the part of totalTicks in which a core was idle or ran a niced process. Stolen time is not spare.
	totalTicks, spareTicks int64
}

// agentTimes is what the threads of the agent have spent during elapsed: on a core, and in a run queue.
type agentTimes struct {
	elapsed, cpuTime, runDelay time.Duration
}

// saturationMeter has no lock, clock or I/O.
type saturationMeter struct {
	// samples has the latest first.
	samples    [usageCheckCount + 1]coreTimes
	penalty    time.Duration
	penaltyEnd time.Time
}

func (m *saturationMeter) addCoreTimes(times coreTimes) {
	copy(m.samples[1:], m.samples[:])
	m.samples[0] = times
}

// getUsage returns the share of the cores' time that was not spare, or 0 unless all samples cover the same number of cores.
func (m *saturationMeter) getUsage() float32 {
	last, first := m.samples[0], m.samples[usageCheckCount]
	if last.coreCount != first.coreCount || last.totalTicks <= first.totalTicks {
		return 0
	}
	return 1 - float32(last.spareTicks-first.spareTicks)/float32(last.totalTicks-first.totalTicks)
}

// addMissedStop takes the agent's times after a missed stop, in a pool that is not overloaded.
func (m *saturationMeter) addMissedStop(times agentTimes, now time.Time) {
	elapsed := times.elapsed.Seconds()
	if now.Before(m.penaltyEnd) || m.getUsage() <= membership.SaturatedCPUUsage ||
		times.cpuTime.Seconds() >= maxAgentShare*elapsed*float64(m.samples[0].coreCount) || times.runDelay.Seconds() < minWaitingThreadCount*elapsed {
		return
	}
	if m.penalty = min(2*m.penalty, maxSaturationPenalty); now.Sub(m.penaltyEnd) > maxSaturationPenalty {
		m.penalty = minSaturationPenalty
	}
	m.penaltyEnd = now.Add(m.penalty)
}

// getReason returns why the node lags, or "".
func (m *saturationMeter) getReason(now time.Time) string {
	if now.Before(m.penaltyEnd) {
		return saturationReason
	}
	return ""
}

// measureAgentTimes sleeps for interval. isDone is set if ctx has ended.
func measureAgentTimes(ctx context.Context, interval time.Duration) (times agentTimes, isDone bool) {
	startTime, startCPUTime, startDelays := time.Now(), readProcessCPUTime(), readRunDelays()
	isDone = !wakeup.SleepFor(ctx, interval)
	for thread, delay := range readRunDelays() {
		if startDelay, isKnown := startDelays[thread]; isKnown {
			times.runDelay += delay - startDelay
		}
	}
	times.elapsed, times.cpuTime = time.Since(startTime), readProcessCPUTime()-startCPUTime
	return times, isDone
}

// monitorSaturation finds out, after a missed stop, whether the node cannot carry its share. It returns when ctx ends.
func (m *Monitor) monitorSaturation(ctx context.Context) {
	for m.saturationCheck.WaitForNotification(ctx, nil) {
		if m.isPoolOverloaded.Load() {
			continue
		}
		times, isDone := measureAgentTimes(ctx, resourceCheckInterval)
		if !isDone && !m.isPoolOverloaded.Load() {
			m.addSaturationCheck(times)
		}
	}
}

func (m *Monitor) addSaturationCheck(times agentTimes) {
	m.addLagEvidence(func(now time.Time) { m.saturation.addMissedStop(times, now) })
}

// GetCPUUsage returns the value for NodeLoad.CpuUsage.
func (m *Monitor) GetCPUUsage() float32 {
	m.lagMutex.Lock()
	defer m.lagMutex.Unlock()
	return m.saturation.getUsage()
}

// SetPoolOverloaded takes PoolShares.IsOverloaded.
func (m *Monitor) SetPoolOverloaded(isOverloaded bool) { m.isPoolOverloaded.Store(isOverloaded) }
