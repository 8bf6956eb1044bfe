package checker

import (
	"encoding/json"
	"fmt"
	"strings"

	"allstop/test/faults/record"
	"allstop/test/faults/workload"
)

// checkCuts checks P2 at each stop, by the counters of the program.
func (c *checker) checkCuts(b *build) {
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
		if !c.expect(received <= attempted, RuleConsistentCut, entry, "%s", link) {
			continue
		}
		var pending []int
		for _, message := range snapshot.Messages {
			if message.From == sender && message.To == receiver {
				pending = append(pending, message.Sequence)
				c.expect(strings.HasPrefix(message.Value, fmt.Sprintf("(%d, %d,", sender, message.Sequence)), RuleMessageList, entry,
					"epoch %d: the value of %+v has another sequence", snapshot.Epoch, message)
			}
		}
		if mayHoldMessage && (len(pending) == 0 && received < sent || len(pending) > 0 && pending[0] == received+2) {
			received, mayHoldMessage = received+1, false
		}
		last := received + len(pending)
		isContiguous := len(pending) == 0 || pending[0] == received+1 && pending[len(pending)-1] == last
		c.expect(isContiguous && sent <= last && last <= attempted, RulePendingMessages, entry, "%s; pending are %v", link, pending)
	}
}
