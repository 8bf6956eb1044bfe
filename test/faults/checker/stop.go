package checker

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"allstop/internal/base/ids"
	"allstop/test/dapclient"
	"allstop/test/faults/record"
	"allstop/test/faults/workload"
)

// interval is a time throughout which one thread was reported as stopped on one node.
type interval struct {
	thread     dapclient.Thread
	epoch      ids.Epoch
	start, end time.Time
}

// checkStops checks P1.
func (c *checker) checkStops(b *build) {
	for _, entry := range b.requests {
		if request := entry.Request; request.Action == record.ActionInspect && strings.Contains(request.Error, "not stopped") {
			// Before the first snapshot of a stop, the request carries the previous epoch.
			c.checkRule(request.Epoch == 0 || b.isReleased(request.Epoch), RuleStaysStopped, entry, "epoch %d: %s", request.Epoch, request.Error)
		}
	}
	seenEpochs := map[ids.Epoch]bool{}
	for _, entry := range b.events {
		event := entry.Stopped
		c.checkRule(!seenEpochs[event.Epoch], RuleOneStoppedEvent, entry, "epoch %d was announced again", event.Epoch)
		seenEpochs[event.Epoch] = true
	}
	c.checkLogs(b)
	ticks := collectTicks(b)
	for _, interval := range c.findIntervals(b) {
		c.checkVariables(b, interval)
		c.checkTicks(b, interval, ticks)
	}
}

// findIntervals follows each stopped thread through consecutive snapshots, and checks that it stays in place. An
// interval spans the new epoch of a failover, because only a resume or a step lets a stopped thread run.
func (c *checker) findIntervals(b *build) []*interval {
	var intervals []*interval
	var open map[int]*interval
	previous := &dapclient.Snapshot{}
	for _, entry := range b.snapshots {
		snapshot := entry.Snapshot
		// In a revision that was not observed, a thread may have been lost.
		isContinuous := snapshot.Epoch == previous.Epoch && snapshot.Revision <= previous.Revision+1 ||
			snapshot.Epoch != previous.Epoch && !b.isReleased(previous.Epoch)
		next := map[int]*interval{}
		for _, thread := range snapshot.Threads {
			current := open[thread.ID]
			switch {
			case !isStopped(thread):
				continue
			case isContinuous && current != nil && current.thread.Node == thread.Node:
				before := current.thread
				c.checkRule(slices.Equal(before.Frames, thread.Frames) && before.Activity == thread.Activity && before.Attempt == thread.Attempt,
					RuleThreadFrozen, entry, "%+v in epoch %d became %+v in epoch %d", before, current.epoch, thread, snapshot.Epoch)
				current.end = entry.Start
			default:
				current = &interval{thread: thread, epoch: snapshot.Epoch, start: b.findReportTime(entry), end: entry.Start}
				intervals = append(intervals, current)
			}
			next[thread.ID] = current
		}
		open, previous = next, snapshot
	}
	return intervals
}

// findReportTime returns when a client first learned of the revision in entry.
func (b *build) findReportTime(entry record.Entry) time.Time {
	for _, event := range b.events {
		if event.Stopped.Epoch == entry.Snapshot.Epoch && event.Stopped.Revision == entry.Snapshot.Revision && event.End.Before(entry.End) {
			return event.End
		}
	}
	return entry.End
}

func (c *checker) checkVariables(b *build, interval *interval) {
	id := interval.thread.ID
	var firstState, firstCommand string
	for _, entry := range b.inspections {
		if entry.Start.Before(interval.start) || entry.End.After(interval.end) {
			continue
		}
		compareWithFirst := func(rule Rule, first *string, value string) {
			if *first == "" {
				*first = value
			} else if value != "" {
				c.checkRule(value == *first, rule, entry, "epoch %d: thread %d changed from %q to %q", interval.epoch, id, *first, value)
			}
		}
		compareWithFirst(RuleThreadFrozen, &firstState, entry.Inspection.States[id])
		compareWithFirst(RuleCommandFrozen, &firstCommand, entry.Inspection.Commands[id])
		if isPublished, isProbed := entry.Inspection.Published[id]; isProbed {
			c.checkRule(!isPublished, RuleNothingPublished, entry, "epoch %d: a later output of thread %d exists", interval.epoch, id)
		}
	}
}

// checkLogs compares the logs of consecutive inspections of one stop, which spans the new epoch of a failover.
func (c *checker) checkLogs(b *build) {
	var previous *record.Inspection
	for _, entry := range b.inspections {
		inspection := entry.Inspection
		if inspection.Log == nil {
			continue
		}
		if previous != nil && !b.isReleasedBetween(previous.Epoch, inspection.Epoch) {
			changed := maps.Clone(inspection.Log)
			maps.DeleteFunc(changed, func(id int, summary record.LogSummary) bool { return previous.Log[id] == summary })
			c.checkRule(maps.Equal(previous.Log, inspection.Log), RuleLogFrozen, entry, "between revision %d of epoch %d and revision %d of epoch %d, the lines of threads %v changed",
				previous.Revision, previous.Epoch, inspection.Revision, inspection.Epoch, slices.Sorted(maps.Keys(changed)))
		}
		previous = inspection
	}
}

// isReleasedBetween reports whether a resume or step was requested in an epoch from first to before last.
func (b *build) isReleasedBetween(first, last ids.Epoch) bool {
	return slices.ContainsFunc(b.requests, func(entry record.Entry) bool {
		epoch := entry.Request.Epoch
		return epoch >= first && epoch < last && b.isReleased(epoch)
	})
}

// collectTicks returns the executions in the tick file, and without a node those whose result a thread has printed.
func collectTicks(b *build) []record.Ticks {
	if b.outcome == nil {
		return nil
	}
	if b.params.IsNinja() {
		return collectNinjaTicks(b)
	}
	executions := slices.Clone(b.outcome.Outcome.Ticks)
	for _, line := range b.outcome.Outcome.Log {
		if fields := strings.Fields(line.Text); len(fields) > 2 && fields[0] == "ticks" {
			execution := record.Ticks{Thread: line.Thread}
			for _, field := range fields[2:] {
				tick, _ := strconv.ParseInt(field, 10, 64)
				execution.Times = append(execution.Times, tick)
			}
			executions = append(executions, execution)
		}
	}
	return executions
}

// checkTicks ignores discarded executions on other nodes, which a fenced node may finish.
func (c *checker) checkTicks(b *build, interval *interval, executions []record.Ticks) {
	start, end := interval.start.Add(c.header.MaxClockSkew), interval.end.Add(-c.header.MaxClockSkew)
	if !strings.HasPrefix(interval.thread.Name, "ticker-") || len(executions) == 0 || !start.Before(end) {
		return
	}
	var ticks []string
	for _, execution := range executions {
		if execution.Thread == interval.thread.ID && (execution.Node == "" || execution.Node == interval.thread.Node) {
			for _, tick := range execution.Times {
				if tick > start.UnixMicro() && tick < end.UnixMicro() {
					ticks = append(ticks, formatTime(time.UnixMicro(tick)))
				}
			}
		}
	}
	rule := RuleCommandFrozen
	if interval.thread.Node == workload.ClientNode {
		rule = RuleLocalCommandFrozen
	}
	c.checkRule(len(ticks) == 0, rule, record.Entry{Build: b.outcome.Build, End: end},
		"epoch %d: thread %d on %s was stopped from %s to %s, and its command ran at %v",
		interval.epoch, interval.thread.ID, interval.thread.Node, formatTime(start), formatTime(end), ticks)
}
