package congestion

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/promises/probe"
)

// inspection is what the clients show of one stop.
type inspection struct {
	snapshot dapclient.Snapshot
	// counters is indexed by worker. It lacks workers whose node has failed, and is empty if the epoch changed meanwhile.
	counters map[int]counters
	log      []logLine
}

func (r *traffic) readSnapshot() dapclient.Snapshot {
	snapshot, err := r.client.GetSnapshot(r.ctx)
	require.NoError(r.t, err)
	return snapshot
}

func (r *traffic) inspectStop() inspection {
	snapshot := r.readSnapshot()
	require.Empty(r.t, probe.FindSnapshotViolations(snapshot))
	require.Len(r.t, snapshot.Threads, workerCount+1)
	workers := map[int]dapclient.Thread{}
	for _, thread := range snapshot.Threads {
		var index int
		if _, err := fmt.Sscanf(thread.Name, "worker-%d", &index); err == nil && thread.State == "stopped" {
			workers[index] = thread
		}
	}
	result := inspection{snapshot: snapshot, counters: r.readCounters(workers), log: readLog(r.t, r.pool.Client, r.build)}
	r.log.checkNext(r.t, result.log, true)
	later := r.pool.Client.InspectBuild(r.build)
	require.Empty(r.t, probe.FindSuccessorViolations(snapshot, later))
	if later.Epoch != snapshot.Epoch {
		r.totals["epochs opened by a failover"]++
		return inspection{snapshot: later, log: readLog(r.t, r.pool.Client, r.build)}
	}
	r.totals["inspections"]++
	r.checkCut(snapshot, workers, result.counters)
	return result
}

func (r *traffic) readCounters(workers map[int]dapclient.Thread) map[int]counters {
	var texts [workerCount]string
	var group sync.WaitGroup
	for index, thread := range workers {
		group.Go(func() {
			if frames, err := r.client.GetStack(r.ctx, thread.ID); err == nil && len(frames) > 0 {
				texts[index], _ = r.client.EvaluateExpression(r.ctx, frames[len(frames)-1].Id, "get_counters(state)")
			}
		})
	}
	group.Wait()
	values := map[int]counters{}
	for index, text := range texts {
		if text != "" {
			values[index] = harness.DecodeJSON[counters](r.t, text)
		}
	}
	return values
}

// checkCut requires that the pending messages between any two workers are exactly those that the
// sender's variables show as sent, and the receiver's as not received.
func (r *traffic) checkCut(snapshot dapclient.Snapshot, workers map[int]dapclient.Thread, values map[int]counters) {
	pending := map[[2]int][]dapclient.PendingMessage{}
	for _, message := range snapshot.Messages {
		key := [2]int{message.From, message.To}
		pending[key] = append(pending[key], message)
	}
	for sender := range values {
		for receiver := range values {
			sentCount, receivedCount := values[sender][0][receiver], values[receiver][1][sender]
			messages := pending[[2]int{workers[sender].ID, workers[receiver].ID}]
			isConsistent := len(messages) == sentCount-receivedCount
			for offset, message := range messages {
				sequence := receivedCount + 1 + offset
				isConsistent = isConsistent && message.Sequence == sequence && strings.HasPrefix(message.Value, fmt.Sprintf("(%d, %d,", sender, sequence))
				r.totals["pending "+message.Location]++
			}
			if !isConsistent {
				r.t.Fatalf("epoch %d revision %d: %+v sent %d, %+v received %d, pending %.40v",
					snapshot.Epoch, snapshot.Revision, workers[sender], sentCount, workers[receiver], receivedCount, messages)
			}
			r.totals["links"]++
		}
	}
}

// compareInspections requires that nothing ran between two inspections of one epoch.
func (r *traffic) compareInspections(before, after inspection) {
	require.Empty(r.t, probe.FindSuccessorViolations(before.snapshot, after.snapshot))
	if before.snapshot.Epoch != after.snapshot.Epoch {
		return
	}
	require.True(r.t, slices.Equal(before.log, after.log), "the log changed from %d to %d lines in epoch %d", len(before.log), len(after.log), after.snapshot.Epoch)
	for index, values := range after.counters {
		if earlier, found := before.counters[index]; found {
			require.Equal(r.t, earlier, values, "worker %d ran in epoch %d", index, after.snapshot.Epoch)
		}
	}
}
