package probe

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"allstop/test/dapclient"
)

// sampleSize is the number of consecutive workers whose variables are read at each stop.
const sampleSize = 200

// linkCounters is the result of format_counters.
type linkCounters [2 * len(links)]int

// FindSnapshotViolations lists the rules of the snapshot format that snapshot breaks.
func FindSnapshotViolations(snapshot dapclient.Snapshot) (violations []string) {
	expect := func(condition bool, rule string, value any) {
		if !condition {
			violations = append(violations, fmt.Sprintf("%s: %+v", rule, value))
		}
	}
	pendingCounts := map[int]int{}
	for index, message := range snapshot.Messages {
		pendingCounts[message.To]++
		expect(message.Sequence >= 1 && (message.Location == "mailbox" || message.Location == "in_flight"), "invalid message", message)
		if index > 0 {
			previous := snapshot.Messages[index-1]
			expect(cmp.Or(message.To-previous.To, message.From-previous.From, message.Sequence-previous.Sequence) > 0, "messages are not sorted", message)
		}
	}
	activities := []string{"code", "queued", "receive", "send", "join", "sleep", "command", "artifact", "failed"}
	previousID, isComplete := 0, true
	for _, thread := range snapshot.Threads {
		expect(thread.ID > previousID && thread.ID < 1<<31, "thread ids are not positive, sorted and unique", thread)
		previousID = thread.ID
		if thread.State != "stopped" {
			isComplete = false
			expect(slices.Contains([]string{"unconfirmed", "unreachable", "lost"}, thread.State), "invalid state", thread)
			expect(thread.Frames != nil && len(thread.Frames) == 0, "frames of a thread that is not stopped are not []", thread)
			continue
		}
		expect(slices.Contains(activities, thread.Activity) && thread.Attempt >= 1 && thread.Node != "", "invalid thread", thread)
		expect(len(thread.Frames) > 0 || thread.Activity == "queued" || thread.Activity == "failed", "a started thread has no frames", thread)
		expect(thread.PendingCount == pendingCounts[thread.ID], "pending_count differs from messages", thread)
	}
	expect(isComplete || !snapshot.Complete, "complete although a thread is not stopped", snapshot.Epoch)
	expect(snapshot.Messages != nil && snapshot.Threads != nil, "a list is null", snapshot.Epoch)
	return violations
}

func indexWorkers(snapshot dapclient.Snapshot) map[int]dapclient.Thread {
	workers := map[int]dapclient.Thread{}
	for _, thread := range snapshot.Threads {
		if index, err := strconv.Atoi(strings.TrimPrefix(thread.Name, "worker-")); err == nil {
			workers[index] = thread
		}
	}
	return workers
}

// checkSnapshot relies on the workload: all workers exist from before the first hit until after the last.
func (s *session) checkSnapshot(snapshot dapclient.Snapshot) {
	s.Counts.Inspections++
	for _, violation := range FindSnapshotViolations(snapshot) {
		s.expect(false, "%s", violation)
	}
	workerCount, threadCount := len(indexWorkers(snapshot)), s.WorkerCount+2+s.WorkerCount/1000
	s.expect(workerCount == s.WorkerCount && len(snapshot.Threads) == threadCount, "revision %d lists %d of %d workers and %d of %d threads",
		snapshot.Revision, workerCount, s.WorkerCount, len(snapshot.Threads), threadCount)
}

func (s *session) checkEvent(stopped dapclient.Stopped, snapshot dapclient.Snapshot) {
	hitCount, selected := 0, dapclient.Thread{}
	for _, thread := range snapshot.Threads {
		if thread.Hit {
			hitCount++
		}
		if thread.ID == stopped.ThreadId {
			selected = thread
		}
	}
	s.expect(hitCount == stopped.HitCount && snapshot.Complete == stopped.Complete, "the event %+v differs from the snapshot with %d hits", stopped, hitCount)
	s.expect(selected.State == "stopped" && (selected.Hit || hitCount == 0), "the event selects %+v", selected)
}

// readCounters evaluates the counters of a sample of workers. A node may fail meanwhile, so a worker
// whose requests fail is left out; Counts.Links shows how many remained.
func (s *session) readCounters(ctx context.Context, snapshot dapclient.Snapshot) map[int]*linkCounters {
	var mutex sync.Mutex
	var group sync.WaitGroup
	counters, workers := map[int]*linkCounters{}, indexWorkers(snapshot)
	for offset := range min(sampleSize, s.WorkerCount) {
		index := (s.Counts.Stops*sampleSize + offset) % s.WorkerCount
		if workers[index].State != "stopped" {
			continue
		}
		group.Go(func() {
			var values *linkCounters
			if frames, err := s.client.GetStack(ctx, workers[index].ID); err == nil && len(frames) > 0 {
				if text, err := s.client.EvaluateExpression(ctx, frames[len(frames)-1].Id, "format_counters(state)"); err == nil {
					_ = json.Unmarshal([]byte(text), &values)
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			if values != nil {
				counters[index] = values
			}
		})
	}
	group.Wait()
	return counters
}

// checkCut requires that the pending messages of a link are exactly those that the sender's variables
// show as sent, and the receiver's as not received.
func (s *session) checkCut(ctx context.Context, snapshot dapclient.Snapshot, counters map[int]*linkCounters) {
	var later dapclient.Snapshot
	if s.client.CallAdapter(ctx, "allstop/snapshot", nil, &later) != nil || later.Epoch != snapshot.Epoch {
		return // After a failover, the counters may belong to another epoch.
	}
	pending := map[[2]int][]int{}
	workers := indexWorkers(snapshot)
	for _, message := range snapshot.Messages {
		var link, round int
		if _, err := fmt.Sscanf(message.Value, "(%d, %d,", &link, &round); err == nil {
			s.expect(round == message.Sequence, "sequence differs from the message's number: %+v", message)
			key := [2]int{message.From, message.To}
			pending[key] = append(pending[key], round)
		}
	}
	for sender, senderCounters := range counters {
		for linkIndex, link := range links {
			receiver := (sender + link) % s.WorkerCount
			if counters[receiver] == nil {
				continue
			}
			sent, received := senderCounters[linkIndex], counters[receiver][len(links)+linkIndex]
			var expected []int
			for round := received + 1; round <= sent; round++ {
				expected = append(expected, round)
			}
			actual := pending[[2]int{workers[sender].ID, workers[receiver].ID}]
			s.expect(received <= sent && slices.Equal(expected, actual), "inconsistent cut: %+v sent %d, %+v received %d, pending %v",
				workers[sender], sent, workers[receiver], received, actual)
			s.Counts.Links++
			s.Counts.PendingMessages += len(actual)
		}
	}
}
