package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/google/go-dap"

	"allstop/test/dapclient"
)

func getCheckedSnapshot(ctx context.Context, client *dapclient.Client, stopped dapclient.Stopped, threadCount int) (dapclient.Snapshot, error) {
	snapshot, err := client.GetSnapshot(ctx)
	if err == nil && snapshot.Epoch > stopped.Epoch && isEpochAnnounced(client, snapshot) {
		stopped.Epoch = snapshot.Epoch
	}
	if err == nil {
		err = checkSnapshot(snapshot, stopped, threadCount)
	}
	if err != nil {
		return snapshot, fmt.Errorf("epoch %d: %w", stopped.Epoch, err)
	}
	return snapshot, nil
}

// isEpochAnnounced reports whether the adapter has announced that a failover renumbered the stop to the epoch of snapshot.
func isEpochAnnounced(client *dapclient.Client, snapshot dapclient.Snapshot) bool {
	for _, event := range client.TakeEvents("allstop/revision") {
		var revision dapclient.Snapshot
		if json.Unmarshal(event.Body, &revision) == nil && revision.Epoch == snapshot.Epoch {
			return true
		}
	}
	return false
}

// checkSnapshot returns an error unless snapshot is the coherent picture that stopped announced.
func checkSnapshot(snapshot dapclient.Snapshot, stopped dapclient.Stopped, threadCount int) error {
	if snapshot.Epoch != stopped.Epoch || len(snapshot.Threads) != threadCount {
		return fmt.Errorf("snapshot has epoch %d and %d threads, expected %d and %d", snapshot.Epoch, len(snapshot.Threads), stopped.Epoch, threadCount)
	}
	pendingCounts := map[int]int{}
	for index, message := range snapshot.Messages {
		pendingCounts[message.To]++
		if index == 0 || !snapshot.Complete {
			continue
		}
		if previous := snapshot.Messages[index-1]; previous.From == message.From && previous.To == message.To &&
			(message.Sequence != previous.Sequence+1 || previous.Location == "in_flight" && message.Location == "mailbox") {
			return fmt.Errorf("pending message %+v follows %+v", message, previous)
		}
	}
	hitCount, isComplete := 0, true
	for index, thread := range snapshot.Threads {
		isStopped := thread.State == "stopped"
		isComplete = isComplete && isStopped
		if thread.Hit {
			hitCount++
		}
		switch {
		case index > 0 && thread.ID <= snapshot.Threads[index-1].ID:
			return fmt.Errorf("thread %d follows thread %d", thread.ID, snapshot.Threads[index-1].ID)
		case isStopped && thread.Activity != "queued" && len(thread.Frames) == 0, !isStopped && len(thread.Frames) > 0:
			return fmt.Errorf("thread has the wrong frames for its state: %+v", thread)
		case thread.PendingCount != pendingCounts[thread.ID]:
			return fmt.Errorf("thread %d has pending_count %d and %d messages", thread.ID, thread.PendingCount, pendingCounts[thread.ID])
		}
	}
	if snapshot.Complete && !isComplete || snapshot.Revision == stopped.Revision && hitCount != stopped.HitCount {
		return fmt.Errorf("snapshot says complete=%t and has %d hits; its threads say %t and the event %d", snapshot.Complete, hitCount, isComplete, stopped.HitCount)
	}
	return nil
}

// showStop makes the requests with which an editor shows a stop.
func showStop(ctx context.Context, client *dapclient.Client, stopped dapclient.Stopped) error {
	if err := client.CallAdapter(ctx, "threads", nil, &dap.ThreadsResponseBody{}); err != nil {
		return err
	}
	frames, err := client.GetStack(ctx, stopped.ThreadId)
	if err := checkStack(frames, err); err != nil {
		return fmt.Errorf("thread %d: %w", stopped.ThreadId, err)
	}
	variables, err := client.GetScope(ctx, frames[0].Id, "Locals")
	if err == nil && len(variables) == 0 {
		return fmt.Errorf("thread %d has no local variables", stopped.ThreadId)
	}
	return err
}

// listStacks requests the thread list and every stack.
func listStacks(ctx context.Context, client *dapclient.Client, threadCount int, pipelined bool) error {
	argumentsList, err := decodeThreadList(ctx, client.SendRequest("threads", nil), threadCount)
	if err != nil {
		return err
	}
	var requests []dapclient.Pending
	if pipelined {
		requests = client.SendPipelined("stackTrace", argumentsList)
	} else {
		// Waiting for the last one first leaves the reader undisturbed.
		requests = slices.Clone(client.SendSequentially("stackTrace", argumentsList))
		slices.Reverse(requests)
	}
	return checkStacks(ctx, requests)
}

// timeListing is listStacks, and returns the time without the client's encoding and decoding.
func timeListing(ctx context.Context, client *dapclient.Client, threadCount int, pipelined bool) (time.Duration, error) {
	responses, listDuration, err := client.TimeRequests(ctx, "threads", []any{nil}, false)
	if err != nil {
		return 0, err
	}
	argumentsList, err := decodeThreadList(ctx, responses[0], threadCount)
	if err != nil {
		return 0, err
	}
	responses, stackDuration, err := client.TimeRequests(ctx, "stackTrace", argumentsList, pipelined)
	return listDuration + stackDuration, errors.Join(err, checkStacks(ctx, responses))
}

// decodeThreadList returns the arguments of stackTrace for each thread in the response to request.
func decodeThreadList(ctx context.Context, request dapclient.Pending, threadCount int) ([]any, error) {
	var list dap.ThreadsResponseBody
	if err := request.WaitForResponse(ctx, &list); err != nil {
		return nil, err
	}
	if len(list.Threads) != threadCount {
		return nil, fmt.Errorf("threads lists %d threads, expected %d", len(list.Threads), threadCount)
	}
	argumentsList := make([]any, len(list.Threads))
	for index, thread := range list.Threads {
		argumentsList[index] = dap.StackTraceArguments{ThreadId: thread.Id}
	}
	return argumentsList, nil
}

func checkStacks(ctx context.Context, requests []dapclient.Pending) error {
	for _, request := range requests {
		var stack dap.StackTraceResponseBody
		err := request.WaitForResponse(ctx, &stack)
		if err := checkStack(stack.StackFrames, err); err != nil {
			return err
		}
	}
	return nil
}

// checkStack returns the error of a stackTrace request, or an error if its response has no frames.
func checkStack(frames []dap.StackFrame, requestErr error) error {
	if requestErr == nil && len(frames) == 0 {
		return errors.New("the stack has no frames")
	}
	return requestErr
}
