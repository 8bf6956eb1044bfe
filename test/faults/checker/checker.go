// Package checker checks a record of the fault suite against the five promises:
//
//	P1  Nothing that is reported stopped runs, sends, logs or publishes, and inspections are identical.
//	P2  A stop is a consistent cut, and messages arrive exactly once and in order.
//	P3  Unreachable threads are listed within 5 s, are never shown as stopped, and do not block the stop.
//	P4  A synced artifact stays readable with its digest, and nothing corrupt is served.
//	P5  A restarted or recovered task gives the outputs of a clean run.
//
// It is a pure function of the record. Its only exceptions are the limits in docs/guarantees.md, and its only
// time bound is the promised 5 s; other times are measured and reported.
package checker

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"allstop/internal/base/ids"
	"allstop/test/dapclient"
	"allstop/test/faults/record"
	"allstop/test/faults/workload"
)

type checker struct {
	report             *Report
	header             record.Header
	faults, nodeStates []record.Entry
}

// build holds the entries of one build by type, in the order of the record.
type build struct {
	params                                             workload.Params
	submission                                         record.Entry
	requests, events, snapshots, inspections, consoles []record.Entry
	suspensions                                        []record.Entry
	outcome                                            *record.Entry
	hasTimedOut                                        bool
	// revisions holds the first snapshot of each revision.
	revisions map[revisionKey]*dapclient.Snapshot
}

type revisionKey struct {
	epoch    ids.Epoch
	revision int
}

// CheckRecord checks the entries of one record, the first of which is its header.
func CheckRecord(entries []record.Entry) *Report {
	c := &checker{report: NewReport(), header: *entries[0].Header}
	for _, entry := range entries {
		if entry.Fault != nil {
			c.faults = append(c.faults, entry)
		} else if entry.NodeStates != nil {
			c.nodeStates = append(c.nodeStates, entry)
		}
	}
	builds := map[string]*build{}
	for _, entry := range entries {
		b := builds[entry.Build]
		switch {
		case entry.Submission != nil:
			c.checkRule(b == nil, RuleRightResult, entry, "the id of an earlier build was assigned again")
			builds[entry.Build] = &build{params: *entry.Submission, submission: entry, revisions: map[revisionKey]*dapclient.Snapshot{}}
		case entry.Request != nil:
			b.requests = append(b.requests, entry)
		case entry.Stopped != nil:
			b.events = append(b.events, entry)
		case entry.Snapshot != nil:
			c.addSnapshot(b, entry)
		case entry.Inspection != nil:
			b.inspections = append(b.inspections, entry)
		case entry.Console != "":
			b.consoles = append(b.consoles, entry)
		case entry.IsClientSuspension:
			b.suspensions = append(b.suspensions, entry)
		case entry.Outcome != nil:
			b.outcome = &entry
		case entry.Download != nil:
			download := entry.Download
			c.checkRule(download.Error == "" && download.ContentDigest == download.Digest, RuleSyncedReadable, entry, "%+v", *download)
		case entry.LogProbe != nil:
			c.checkRule(entry.LogProbe.LineCountAfter == entry.LogProbe.LineCountBefore, RuleLateLinesHeld, entry, "%+v", *entry.LogProbe)
		case entry.SilenceProbe != nil:
			c.checkRule(isListedAsSilent(*entry.SilenceProbe), RuleRevisedInTime, entry, "%+v", *entry.SilenceProbe)
		case entry.SyncProbe != nil:
			c.checkRule(entry.SyncProbe.CopyCount >= 2, RuleSyncReplicates, entry, "%+v", *entry.SyncProbe)
		case entry.Timeout != "":
			if b != nil {
				b.hasTimedOut = true
			}
			rule := RuleNoHang
			if strings.Contains(entry.Timeout, "synced artifacts") {
				rule = RuleSyncedReadable
			}
			c.checkRule(false, rule, entry, "timed out waiting until %s", entry.Timeout)
		}
	}
	for _, b := range builds {
		c.checkStops(b)
		c.checkCuts(b)
		c.checkDelivery(b)
		c.checkReachability(b)
		c.checkHandovers(b)
		c.checkBuildDirectory(b)
		c.checkSuspendedClient(b)
		c.checkOutcome(b)
		c.measureBuild(b)
	}
	for _, entry := range c.faults {
		c.checkProgress(entry, builds)
	}
	c.measureFaults()
	slices.SortStableFunc(c.report.Violations, func(a, b Violation) int { return a.Time.Compare(b.Time) })
	return c.report
}

// checkRule counts a check of rule at entry, and returns condition.
func (c *checker) checkRule(condition bool, rule Rule, entry record.Entry, format string, arguments ...any) bool {
	c.report.CheckCounts[rule]++
	if !condition {
		violation := Violation{Rule: rule, Build: entry.Build, Time: entry.End, Detail: fmt.Sprintf(format, arguments...), LastFault: "none"}
		for _, fault := range c.faults {
			if f := fault.Fault; fault.Start.Before(entry.End) {
				violation.LastFault = fmt.Sprintf("%s of %s as %s, phase %s, at %s", f.Kind, f.Member, f.Target, f.Phase, formatTime(fault.Start))
				if n := f.Network; n != nil {
					violation.LastFault += fmt.Sprintf(" until %s, peers %q, direction %q", formatTime(n.End), n.Peers, n.Direction)
				}
			}
		}
		c.report.Violations = append(c.report.Violations, violation)
	}
	return condition
}

// hasFault reports whether a fault that matches was unhealed at some time between start and end.
func (c *checker) hasFault(start, end time.Time, matches func(*record.Fault) bool) bool {
	return slices.ContainsFunc(c.faults, func(entry record.Entry) bool {
		return entry.Start.Before(end) && entry.End.After(start) && matches(entry.Fault)
	})
}

func (b *build) getSnapshot(inspection *record.Inspection) *dapclient.Snapshot {
	return b.revisions[revisionKey{inspection.Epoch, inspection.Revision}]
}

// hasRequest reports whether one of actions, successful or not, was requested in epoch.
func (b *build) hasRequest(epoch ids.Epoch, actions ...string) bool {
	return slices.ContainsFunc(b.requests, func(entry record.Entry) bool {
		return entry.Request.Epoch == epoch && slices.Contains(actions, entry.Request.Action)
	})
}

func (b *build) isReleased(epoch ids.Epoch) bool {
	return b.hasRequest(epoch, record.ActionResume, record.ActionStep)
}

// findThread returns the zero Thread if snapshot lacks id.
func findThread(snapshot *dapclient.Snapshot, id int) dapclient.Thread {
	for _, thread := range snapshot.Threads {
		if thread.ID == id {
			return thread
		}
	}
	return dapclient.Thread{}
}

func isStopped(thread dapclient.Thread) bool { return thread.State == "stopped" }

func isListedAsSilent(thread dapclient.Thread) bool {
	return thread.State == "unreachable" || thread.State == "lost"
}
