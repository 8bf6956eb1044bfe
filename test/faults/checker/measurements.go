package checker

import (
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/test/dapclient"
	"allstop/test/faults/record"
)

const countFaults = "faults"

// CountRemoteSteps is the key in Report.Counts of the steps of Ninja builds that are known to have run on a node.
const CountRemoteSteps = "Ninja steps that ran on a node"

// CountNativeHits is the key of the stops at which a thread has hit within its command.
const CountNativeHits = "stops with a native hit"

func (c *checker) addDuration(name string, duration time.Duration) {
	c.report.Durations[name] = append(c.report.Durations[name], duration)
}

func (c *checker) measureFaults() {
	for _, entry := range c.faults {
		fault := entry.Fault
		if fault.IsCompanion {
			continue
		}
		for _, name := range []string{countFaults, "faults of kind " + fault.Kind, "faults on " + fault.Target, "faults in phase " + fault.Phase} {
			c.report.Counts[name]++
		}
		c.addDuration("fault until healed", entry.End.Sub(entry.Start))
		if n := fault.Network; n != nil {
			c.report.Counts["packets dropped by "+fault.Kind] += int(n.DropCount)
			if n.IsLasting {
				c.addDuration("builds end beside "+fault.Kind, n.End.Sub(n.Start))
			}
		}
		if fault.Failover > 0 {
			c.addDuration("coordinator failover after "+fault.Kind+" (target 5 s)", fault.Failover)
		}
		if fault.Repair > 0 {
			c.addDuration("replicas restored after "+fault.Kind+" (target 30 s)", fault.Repair)
		}
	}
}

func (c *checker) measureBuild(b *build) {
	counts := c.report.Counts
	counts["builds"]++
	for _, entry := range b.requests {
		if entry.Request.Error == "" {
			counts["requests: "+entry.Request.Action]++
			if b.isRestartAtFailure(entry.Request) {
				counts["restarts at a failure breakpoint"]++
			}
		}
	}
	var epoch ids.Epoch
	for _, entry := range b.snapshots {
		if entry.Snapshot.Epoch == epoch {
			continue
		}
		if epoch > 0 && !b.isReleased(epoch) {
			counts["stops that got a new epoch without a resume"]++
		}
		epoch = entry.Snapshot.Epoch
		counts["stops"]++
		if slices.ContainsFunc(entry.Snapshot.Threads, func(thread dapclient.Thread) bool { return thread.Hit && thread.Activity == "command" }) {
			counts[CountNativeHits]++
		}
		if !entry.Snapshot.Complete {
			counts["stops that were partial"]++
			if !c.header.IsExternal && !c.hasFault(entry.Start, entry.End, func(*record.Fault) bool { return true }) {
				counts["stops that were partial without a fault"]++
			}
		}
	}
	if b.outcome != nil {
		for _, fault := range c.faults {
			c.measureRecovery(b, fault.Fault)
		}
	}
}

func (b *build) isRestartAtFailure(request *record.Request) bool {
	return request.Action == record.ActionRestart && slices.ContainsFunc(b.snapshots, func(entry record.Entry) bool {
		return entry.Snapshot.Epoch == request.Epoch && findThread(entry.Snapshot, request.Thread).Activity == "failed"
	})
}

// measureRecovery finds commands that ran on a node as it went down, and measures the time until their threads
// ran a command elsewhere, unless the node returned at once or the build was stopped in between.
func (c *checker) measureRecovery(b *build, fault *record.Fault) {
	const maxTickInterval = 200 * time.Millisecond
	if fault.DownEnd.Sub(fault.DownStart) < listingBound {
		return
	}
	executions, down := b.outcome.Outcome.Ticks, fault.DownStart.UnixMicro()
	for index, execution := range executions {
		wasRunning := slices.ContainsFunc(execution.Times, func(tick int64) bool { return tick <= down && down-tick < maxTickInterval.Microseconds() })
		if execution.Node != fault.Member || !wasRunning {
			continue
		}
		next := slices.IndexFunc(executions[index+1:], func(other record.Ticks) bool { return other.Thread == execution.Thread && other.Node != fault.Member })
		if next < 0 || executions[index+1+next].Times[0] < down {
			continue
		}
		end := time.UnixMicro(executions[index+1+next].Times[0])
		if !slices.ContainsFunc(b.requests, func(entry record.Entry) bool { return entry.End.After(fault.DownStart) && entry.Start.Before(end) }) {
			c.addDuration("threads run again after "+fault.Kind+" (target 6 s)", end.Sub(fault.DownStart))
		}
	}
}
