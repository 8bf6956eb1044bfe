package checker

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"allstop/test/faults/record"
	"allstop/test/faults/workload"
)

// receipt is a parsed element of a peer's history.
type receipt struct {
	sender, sequence, senderReceiveCount int
	senderChain                          string
}

// checkOutcome checks the result and the log of an ended build: P2, P4 and P5.
func (c *checker) checkOutcome(b *build) {
	if b.outcome == nil {
		return
	}
	entry, outcome := *b.outcome, b.outcome.Outcome
	rule := RuleRightResult
	if strings.Contains(outcome.Error, "artifact") && strings.Contains(outcome.Error, "lost") {
		rule = RuleSyncedReadable
	}
	var result workload.Result
	if !c.checkRule(outcome.State == "succeeded", rule, entry, "the build has %s: %q", outcome.State, outcome.Error) {
		return
	}
	if b.params.IsNinja() {
		c.checkNinjaOutputs(b)
		return
	}
	err := json.Unmarshal(outcome.Result, &result)
	if !c.checkRule(err == nil && len(result.Peers) == b.params.PeerCount && len(result.Outputs) == b.params.TaskCount,
		RuleRightResult, entry, "the result is malformed (%v): %s", err, outcome.Result) {
		return
	}
	chains := c.checkPeers(entry, result.Peers)
	c.checkTasks(b, result)
	c.checkPeriodicLines(b, chains)
	c.checkLogPrefixes(b)
	c.checkShownSamples(b, result.Samples)
}

// checkPeers returns, for each peer, the hash of its receive order after each number of messages.
func (c *checker) checkPeers(entry record.Entry, peers []workload.PeerResult) map[int][]string {
	chains, receipts := map[int][]string{}, map[int][]receipt{}
	for _, peer := range peers {
		chain, lastSequences := []string{workload.InitialChain}, map[int]int{}
		for _, text := range peer.History {
			var r receipt
			_, err := fmt.Sscan(text, &r.sender, &r.sequence, &r.senderReceiveCount, &r.senderChain)
			c.checkRule(err == nil && r.sequence == lastSequences[r.sender]+1, RuleExactlyOnce, entry,
				"thread %d received message %d of thread %d after message %d", peer.ID, r.sequence, r.sender, lastSequences[r.sender])
			lastSequences[r.sender] = r.sequence
			chain = append(chain, workload.ExtendChain(chain[len(chain)-1], r.sender, r.sequence))
			receipts[peer.ID] = append(receipts[peer.ID], r)
		}
		chains[peer.ID] = chain
		for _, sender := range peers {
			c.checkRule(lastSequences[sender.ID] == sender.Sent[peer.ID], RuleExactlyOnce, entry,
				"thread %d sent %d messages to thread %d, whose last was number %d", sender.ID, sender.Sent[peer.ID], peer.ID, lastSequences[sender.ID])
		}
	}
	for receiver, history := range receipts {
		for _, r := range history {
			c.checkRule(hasChain(chains[r.sender], r.senderReceiveCount, r.senderChain), RuleStableHistory, entry,
				"message %d from thread %d to thread %d reflects an order of %d receives that the sender's result contradicts",
				r.sequence, r.sender, receiver, r.senderReceiveCount)
		}
	}
	return chains
}

func hasChain(chains []string, receiveCount int, chain string) bool {
	return receiveCount < len(chains) && chains[receiveCount] == chain
}

// checkTasks compares the outputs, messages, spawns and log lines of the tasks with those of a clean run.
func (c *checker) checkTasks(b *build, result workload.Result) {
	entry, lines := *b.outcome, map[string][]string{}
	for _, line := range entry.Outcome.Log {
		lines[line.ThreadName] = append(lines[line.ThreadName], line.Text)
	}
	for index, output := range result.Outputs {
		steps := b.params.ComputeSteps(index)
		expectedDigest := steps[len(steps)-1].SyncedDigest
		c.checkRule(output.Digest == expectedDigest, RuleRightResult, entry, "task %d returned %s, expected %s", index, output.Digest, expectedDigest)
		var expectedLines, expectedMessages []string
		for number, step := range steps {
			expectedLines = append(expectedLines, "synced "+step.Label+" "+step.SyncedDigest)
			if (number+1)%workload.StepsPerCheckpoint == 0 {
				expectedLines = append(expectedLines, "synced "+step.Label+" "+step.FlushedDigest)
			}
			expectedMessages = append(expectedMessages, "task "+step.Label)
			readerLines := lines["reader-"+step.Label]
			messages := selectByPrefix(result.Collected, "reader "+step.Label+" ")
			c.checkRule(len(readerLines) == workload.ReadsPerReader && len(messages) == 1, RuleNoRepeatedEffect, entry,
				"the reader of step %s printed %d lines and sent %d messages, expected %d and 1",
				step.Label, len(readerLines), len(messages), workload.ReadsPerReader)
			for _, line := range readerLines {
				prefix := "read " + step.Label + " " + step.SyncedDigest + " "
				c.checkRule(line == prefix+step.FlushedDigest || line == prefix+"lost", RuleNeverCorrupt, entry, "got %q, expected %q", line, prefix+step.FlushedDigest)
				c.checkRule(line != prefix+"lost", RuleRegenerated, entry, "the flushed output of step %s was reported lost", step.Label)
			}
		}
		actualLines, messages := lines[fmt.Sprintf("task-%d", index)], selectByPrefix(result.Collected, fmt.Sprintf("task %d.", index))
		c.checkRule(slices.Equal(actualLines, expectedLines), RuleNoRepeatedEffect, entry, "task %d printed %.20q, expected %.20q", index, actualLines, expectedLines)
		c.checkRule(slices.Equal(messages, expectedMessages), RuleNoRepeatedEffect, entry, "task %d sent %q, expected %q", index, messages, expectedMessages)
	}
}

// selectByPrefix returns the texts that start with prefix. A space at its end also matches the end of a text.
func selectByPrefix(texts []string, prefix string) []string {
	return slices.DeleteFunc(slices.Clone(texts), func(text string) bool { return !strings.HasPrefix(text+" ", prefix) })
}

// checkPeriodicLines checks the numbered lines of peers and tickers.
func (c *checker) checkPeriodicLines(b *build, chains map[int][]string) {
	entry, numbers := *b.outcome, map[string][]int{}
	for _, line := range entry.Outcome.Log {
		var number, receiveCount int
		var chain string
		if _, err := fmt.Sscanf(line.Text, "round %d %d %s", &number, &receiveCount, &chain); err == nil {
			numbers[line.ThreadName] = append(numbers[line.ThreadName], number/workload.RoundsPerLine)
			c.checkRule(hasChain(chains[line.Thread], receiveCount, chain), RuleStableHistory, entry, "the result of thread %d contradicts its line %q", line.Thread, line.Text)
		} else if _, err := fmt.Sscanf(line.Text, "ticks %d", &number); err == nil {
			numbers[line.ThreadName] = append(numbers[line.ThreadName], number)
		}
	}
	expectedCount := b.params.PeerCount + b.params.TickerCount
	c.checkRule(len(numbers) == expectedCount, RuleNoRepeatedEffect, entry, "%d peers and tickers printed lines, expected %d", len(numbers), expectedCount)
	for name, actual := range numbers {
		expected := make([]int, b.params.RoundCount/workload.RoundsPerSecond)
		if workload.IsPeer(name) {
			expected = make([]int, b.params.RoundCount/workload.RoundsPerLine)
		}
		for index := range expected {
			expected[index] = index
		}
		c.checkRule(slices.Equal(actual, expected), RuleNoRepeatedEffect, entry, "%s printed the lines %v, expected each of %d once", name, actual, len(expected))
	}
}

// checkLogPrefixes checks that the final log keeps every line that a client saw during a stop.
func (c *checker) checkLogPrefixes(b *build) {
	summaries := map[int][]record.LogSummary{}
	for _, line := range b.outcome.Outcome.Log {
		var last record.LogSummary
		if count := len(summaries[line.Thread]); count > 0 {
			last = summaries[line.Thread][count-1]
		}
		summaries[line.Thread] = append(summaries[line.Thread], last.AppendText(line.Text))
	}
	for _, entry := range b.inspections {
		for id, summary := range entry.Inspection.Log {
			c.checkRule(slices.Contains(summaries[id], summary), RuleStableHistory, entry, "the final log does not start with the %d lines of thread %d in epoch %d",
				summary.LineCount, id, entry.Inspection.Epoch)
		}
	}
}
