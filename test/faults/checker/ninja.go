package checker

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"allstop/test/faults/record"
	"allstop/test/faults/workload"
)

// checkNinjaOutputs checks P5. Each step adds a random line to its input, so an output that was built on a discarded
// execution of an earlier step does not begin with that step's file.
func (c *checker) checkNinjaOutputs(b *build) {
	entry, outcome := *b.outcome, b.outcome.Outcome.Ninja
	localNamespace := ""
	for chain := range b.params.ChainCount {
		input := ""
		for _, step := range b.params.ListChainSteps(chain) {
			output := outcome.Files[step.Name]
			line, hasInput := strings.CutPrefix(output, input)
			fields := strings.Fields(line)
			if !c.checkRule(hasInput && len(fields) == 3 && fields[0] == step.Name, RuleRightResult, entry, "%s is %q, and its input %q", step.Name, output, input) {
				return
			}
			input = output
			if step.IsLocal {
				localNamespace = fields[2]
				runCount := strings.Count(outcome.Files[step.Name+".ticks"], "start")
				c.checkRule(runCount == 1, RuleLocalEdgeRunsOnce, entry, "%s ran %d times", step.Name, runCount)
			} else if localNamespace != "" && fields[2] != localNamespace {
				c.report.Counts[CountRemoteSteps]++
			}
		}
		result := outcome.Files[workload.FormatChainResult(chain)]
		c.checkRule(slices.Equal(strings.Fields(result), strings.Fields(input)), RuleRightResult, entry, "the result of chain %d is %q, and its input %q", chain, result, input)
	}
	c.checkRule(strings.Contains(outcome.DryRun, "no work to do"), RuleNinjaHasNoWork, entry, "ninja -n printed %q", outcome.DryRun)
}

// collectNinjaTicks returns the timestamps of each step that a snapshot has shown: all those of a local
// step, and those of the execution of a remote step whose output was installed.
func collectNinjaTicks(b *build) (executions []record.Ticks) {
	names := map[int]string{}
	for _, entry := range b.snapshots {
		for _, thread := range entry.Snapshot.Threads {
			names[thread.ID] = thread.Name
		}
	}
	for id, name := range names {
		execution := record.Ticks{Thread: id}
		for field := range strings.FieldsSeq(b.outcome.Outcome.Ninja.Files[name+".ticks"]) {
			if tick, err := strconv.ParseInt(field, 10, 64); err == nil {
				execution.Times = append(execution.Times, tick)
			}
		}
		executions = append(executions, execution)
	}
	return executions
}

// checkBuildDirectory checks P1 for the client: between two inspections of a complete stop, it installs and logs nothing.
func (c *checker) checkBuildDirectory(b *build) {
	var previous *record.Inspection
	for _, entry := range b.inspections {
		inspection := entry.Inspection
		if inspection.Files == nil || !b.getSnapshot(inspection).Complete {
			continue
		}
		if previous != nil && previous.Epoch == inspection.Epoch {
			changed := maps.Clone(inspection.Files)
			maps.DeleteFunc(changed, func(name, digest string) bool { return previous.Files[name] == digest })
			c.checkRule(maps.Equal(previous.Files, inspection.Files), RuleBuildDirectoryFrozen, entry, "epoch %d: the files %v changed", inspection.Epoch, slices.Sorted(maps.Keys(changed)))
		}
		previous = inspection
	}
}

// checkSuspendedClient checks P3 for each stop that was requested and seen while the client was halted.
func (c *checker) checkSuspendedClient(b *build) {
	for _, suspension := range b.suspensions {
		for _, entry := range b.snapshots {
			snapshot, requestTime := entry.Snapshot, b.findStopRequestTime(entry.Snapshot.Epoch)
			if requestTime.Before(suspension.Start) || entry.End.After(suspension.End) {
				continue
			}
			for _, thread := range snapshot.Threads {
				if thread.Node == workload.ClientNode {
					c.checkRule(!isStopped(thread) && !snapshot.Complete, RuleSuspendedClient, entry, "epoch %d: thread %d is %s, and complete is %v", snapshot.Epoch, thread.ID, thread.State, snapshot.Complete)
					if age := entry.Start.Sub(requestTime); age > listingBound {
						c.checkRule(isListedAsSilent(thread), RuleListedInTime, entry, "epoch %d: thread %d of the halted client is %s after %v", snapshot.Epoch, thread.ID, thread.State, age)
					}
				}
			}
		}
	}
}
