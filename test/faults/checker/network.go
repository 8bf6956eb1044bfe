package checker

import (
	"encoding/json"
	"regexp"
	"strconv"

	"allstop/test/faults/record"
	"allstop/test/faults/workload"
)

// sampleLine matches a line of a sampler: its thread id, and the index and value of a sample.
var sampleLine = regexp.MustCompile(`\bsample (\d+) (\d+) (\d+)\b`)

// checkShownSamples checks that each random command result that a debugger has shown, in a variable or
// in a log line, is the one that the build's result holds.
func (c *checker) checkShownSamples(b *build, samples map[int][]string) {
	for _, entry := range b.inspections {
		for id, final := range samples {
			var state workload.State
			if json.Unmarshal([]byte(entry.Inspection.States[id]), &state) == nil {
				index := 0
				for index < min(len(state.Samples), len(final)) && state.Samples[index] == final[index] {
					index++
				}
				c.checkRule(index == len(state.Samples), RuleShownVariablesSurvive, entry,
					"epoch %d: from sample %d on, thread %d on %s showed %v and returned %v",
					entry.Inspection.Epoch, index, id, findThread(b.getSnapshot(entry.Inspection), id).Node, state.Samples[index:], final[index:])
			}
		}
	}
	for _, entry := range b.consoles {
		for _, match := range sampleLine.FindAllStringSubmatch(entry.Console, -1) {
			id, _ := strconv.Atoi(match[1])
			index, _ := strconv.Atoi(match[2])
			c.checkRule(index < len(samples[id]) && samples[id][index] == match[3], RuleShownLinesSurvive, entry,
				"the debugger showed the line %q, and thread %d returned %v", match[0], id, samples[id])
		}
	}
}

// checkProgress checks a network fault that the suite kept until builds had ended, or for minutes. Each build
// that ran at its start must have ended before its end, and so must one that was submitted meanwhile.
func (c *checker) checkProgress(entry record.Entry, builds map[string]*build) {
	fault := entry.Fault.Network
	if fault == nil || !fault.IsLasting {
		return
	}
	entry.End = fault.End
	duration, hasLaterBuildEnded := fault.End.Sub(fault.Start), false
	for id, b := range builds {
		hasEnded := b.outcome != nil && b.outcome.End.Before(fault.End)
		if b.submission.End.Before(fault.Start) && (b.outcome == nil || b.outcome.End.After(fault.Start)) {
			entry.Build = id
			c.checkRule(hasEnded, RuleEndsBesideFault, entry, "the build has not ended after %v", duration)
		}
		hasLaterBuildEnded = hasLaterBuildEnded || hasEnded && b.submission.Start.After(fault.Start)
	}
	entry.Build = ""
	c.checkRule(hasLaterBuildEnded, RuleEndsBesideFault, entry, "no new build has ended after %v", duration)
}
