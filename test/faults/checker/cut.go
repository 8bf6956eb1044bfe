package checker

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"allstop/test/faults/record"
	"allstop/test/faults/workload"
)

// checkCuts checks P2 at each stop, by the errors of requests and the counters of the program.
func (c *checker) checkCuts(b *build) {
	for _, entry := range b.requests {
		// The product refuses to show a cut that fails its own checks.
		if request := entry.Request; request.Error != "" {
			c.checkRule(!strings.Contains(request.Error, "contradict"), RuleCutListed, entry, "%+v", *request)
		}
	}
	for _, entry := range b.inspections {
		snapshot := b.getSnapshot(entry.Inspection)
		states := map[int]workload.State{}
		for id, text := range entry.Inspection.States {
			thread := findThread(snapshot, id)
			// The variables of a restarted thread lag behind the messages of its earlier attempt.
			mayLag := workload.IsRestartable(thread.Name) && thread.Attempt > 1
			var state workload.State
			if workload.IsPeer(thread.Name) && !mayLag && json.Unmarshal([]byte(text), &state) == nil {
				states[id] = state
			}
		}
		for receiver := range states {
			c.checkReceiver(b, entry, states, receiver)
		}
	}
}

// checkDelivery checks a build that never ended: no message of its last complete stop was already in flight
// at a complete stop that was resumed more than 5 s earlier.
func (c *checker) checkDelivery(b *build) {
	stops := slices.DeleteFunc(slices.Clone(b.snapshots), func(entry record.Entry) bool { return !entry.Snapshot.Complete })
	if !b.hasTimedOut || len(stops) == 0 {
		return
	}
	last := stops[len(stops)-1]
	for _, message := range last.Snapshot.Messages {
		index := slices.IndexFunc(stops, func(entry record.Entry) bool { return slices.Contains(entry.Snapshot.Messages, message) })
		first := stops[index].Snapshot
		isOverdue := message.Location == "in_flight" && slices.ContainsFunc(b.requests, func(entry record.Entry) bool {
			request := entry.Request
			return request.Action == record.ActionResume && request.Error == "" && request.Epoch >= first.Epoch && last.Start.Sub(entry.End) > listingBound
		})
		c.checkRule(!isOverdue, RuleDelivered, last, "%+v is in flight from epoch %d to epoch %d", message, first.Epoch, last.Snapshot.Epoch)
	}
}

// checkReceiver allows for one message that receive_message has returned and the thread has not counted yet.
func (c *checker) checkReceiver(b *build, entry record.Entry, states map[int]workload.State, receiver int) {
	snapshot := b.getSnapshot(entry.Inspection)
	mayHoldMessage := findThread(snapshot, receiver).Activity != "receive"
	for sender, state := range states {
		if sender == receiver {
			continue
		}
		attempted, sent, received := state.Attempted[receiver], state.Sent[receiver], states[receiver].Received[sender]
		link := fmt.Sprintf("epoch %d revision %d: thread %d has begun %d and completed %d sends to thread %d, which has received %d",
			snapshot.Epoch, snapshot.Revision, sender, attempted, sent, receiver, received)
		if !c.checkRule(received <= attempted, RuleConsistentCut, entry, "%s", link) {
			continue
		}
		var pending []int
		for _, message := range snapshot.Messages {
			if message.From == sender && message.To == receiver {
				pending = append(pending, message.Sequence)
				c.checkRule(strings.HasPrefix(message.Value, fmt.Sprintf("(%d, %d,", sender, message.Sequence)), RuleMessageList, entry,
					"epoch %d: the value of %+v has another sequence", snapshot.Epoch, message)
			}
		}
		if mayHoldMessage && (len(pending) == 0 && received < sent || len(pending) > 0 && pending[0] == received+2) {
			received, mayHoldMessage = received+1, false
		}
		last := received + len(pending)
		isContiguous := len(pending) == 0 || pending[0] == received+1 && pending[len(pending)-1] == last
		c.checkRule(isContiguous && sent <= last && last <= attempted, RulePendingMessages, entry, "%s; pending are %v", link, pending)
	}
}
