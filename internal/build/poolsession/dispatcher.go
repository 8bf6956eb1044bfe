package poolsession

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"go.starlark.net/starlark"

	"allstop/internal/base/ids"
	"allstop/internal/base/wakeup"
	"allstop/internal/client/clientagent"
)

const (
	// maxBatchSpawnCount and maxBatchSize let the first threads of a large batch start while main receives the rest.
	maxBatchSpawnCount = 256
	maxBatchSize       = 1 << 20
)

// dispatcher hands main the threads to spawn, and routes the calls of those threads. It is safe for concurrent use.
type dispatcher struct {
	mutex sync.Mutex
	// threads holds, by their serial number, those that are in use. threadsByID has the ones among them that main has reported.
	threads     map[int]*taskThread
	threadsByID map[ids.Thread]*taskThread
	// unknownEnds has the ids of threads that have ended before main reported them.
	unknownEnds map[ids.Thread]bool
	lastSerial  int

	// queue and next become the next batches.
	queue       []*taskThread
	next        batch
	nextChanged wakeup.Signal
	// batches holds those since main's checkpoint, which a restart of main asks for again. The first has the number firstNumber.
	batches     []*batch
	firstNumber int
	// failedSerials are the threads of the present main with keepFailure. They fail the build at its end, unless forgivesFailures is set.
	failedSerials    []int
	forgivesFailures bool
	// result is nil until endMain, which also sets failure.
	result  starlark.Value
	failure string

	// thread_loss.go has the use of the following fields.
	mainShard ids.Shard
	failures  []string
	// handleLoss precedes the first batch of each new main. It is constant.
	handleLoss func(context.Context)
}

// batch is one answer to main.
type batch struct {
	spawns []*taskThread
	// The next three list serial numbers. Main drops the handle of each thread, after cancelling it or collecting its failure.
	cancellations, joins, removals []int

	answer starlark.Value
}

func newDispatcher() *dispatcher {
	return &dispatcher{
		threads: map[int]*taskThread{}, threadsByID: map[ids.Thread]*taskThread{}, unknownEnds: map[ids.Thread]bool{},
		nextChanged: wakeup.NewSignal(),
	}
}

// spawnThread starts a thread of run_edge or run_test with variables, which have about size bytes, and with a first step of that kind.
func (d *dispatcher) spawnThread(name string, variables starlark.Tuple, size int, first stepKind) *taskThread {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.lastSerial++
	serial := starlark.MakeInt(d.lastSerial)
	arguments := slices.Concat(variables, starlark.Tuple{starlark.Tuple{serial, Step{kind: first}.convertToValue()}})
	t := newTaskThread(d.lastSerial, starlark.Tuple{serial, starlark.String(name), arguments}, size)
	d.threads[t.serial], d.queue = t, append(d.queue, t)
	d.nextChanged.NotifyReceiver()
	return t
}

// releaseMode says what main does with the handle of a thread.
type releaseMode int

const (
	// leaveThread is for a thread that will succeed.
	leaveThread releaseMode = iota
	cancelThread
	// collectFailure is for a thread that has failed for another reason than its command.
	collectFailure
	// keepFailure is for a thread whose failure is that of the build, unless ForgiveFailures is called.
	keepFailure
)

// releaseThread ends the use of t. Any further call of the thread makes it succeed.
func (d *dispatcher) releaseThread(t *taskThread, mode releaseMode) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.threads, t.serial)
	delete(d.threadsByID, t.id)
	close(t.released)
	switch {
	case t.spawn != nil:
		// takeBatch skips it.
	case t.isLost():
	case mode == cancelThread:
		d.next.cancellations = append(d.next.cancellations, t.serial)
		d.nextChanged.NotifyReceiver()
	case mode == keepFailure:
		d.failedSerials = append(d.failedSerials, t.serial)
	case mode == collectFailure:
		d.next.joins = append(d.next.joins, t.serial)
	default:
		d.next.removals = append(d.next.removals, t.serial)
	}
}

// ForgiveFailures lets the build succeed although threads have failed.
func (s *Session) ForgiveFailures() {
	d := s.dispatcher
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.forgivesFailures = true
}

// endMain makes main fail with failure unless that is empty, and otherwise return result.
func (d *dispatcher) endMain(result starlark.Value, failure string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.result, d.failure = result, failure; d.forgivesFailures {
		d.next.joins, d.failures = append(d.next.joins, d.failedSerials...), nil
	}
	d.nextChanged.NotifyReceiver()
}

// handleCall answers a call of main with a batch, and one of a task's thread with its next step.
func (d *dispatcher) handleCall(ctx context.Context, call *clientagent.Call) (starlark.Value, error) {
	m, err := decodeMessage(call.Payload)
	if err != nil {
		return nil, err
	}
	if m.serial == mainSerial {
		if d.adoptMain(call.MainShard) {
			d.handleLoss(ctx)
		}
		return d.waitForBatch(ctx, m)
	}
	d.mutex.Lock()
	t := d.threads[m.serial]
	d.mutex.Unlock()
	next := newEndStep("")
	if t != nil {
		if next, err = t.deliverCall(ctx, call, m); err != nil {
			return nil, err
		}
	}
	return next.convertToValue(), nil
}

// handleThreadEnd closes the channel ended of the thread with id, now or once main has reported that id.
func (d *dispatcher) handleThreadEnd(id ids.Thread) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if t := d.threadsByID[id]; t != nil {
		delete(d.threadsByID, id)
		close(t.ended)
	} else {
		d.unknownEnds[id] = true
	}
}

func (d *dispatcher) waitForBatch(ctx context.Context, request message) (starlark.Value, error) {
	for {
		if answer, err := d.findBatch(request); answer != nil || err != nil {
			return answer, err
		}
		select {
		case <-d.nextChanged:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// findBatch returns nil if there is nothing for main to do yet.
func (d *dispatcher) findBatch(request message) (starlark.Value, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	index, checkpointIndex := request.GetInteger("number")-d.firstNumber, request.GetInteger("first_number")-d.firstNumber
	if checkpointIndex < 0 || index < checkpointIndex || index > len(d.batches) {
		return nil, fmt.Errorf("main asks for batch %d, expected %d to %d", d.firstNumber+index, d.firstNumber, d.firstNumber+len(d.batches))
	}
	if threadIDs, isList := request.GetField("thread_ids").(*starlark.List); isList && index > 0 {
		d.recordThreadIDs(d.batches[index-1], threadIDs)
	}
	d.batches, d.firstNumber, index = d.batches[checkpointIndex:], d.firstNumber+checkpointIndex, index-checkpointIndex
	if index == len(d.batches) {
		taken := d.takeBatch()
		if taken == nil {
			return nil, nil
		}
		d.batches = append(d.batches, taken)
	}
	return d.batches[index].answer, nil
}

func (d *dispatcher) recordThreadIDs(spawned *batch, threadIDs *starlark.List) {
	for index, t := range spawned.spawns[:min(len(spawned.spawns), threadIDs.Len())] {
		t.id = ids.Thread(convertInteger(threadIDs.Index(index)))
		if d.unknownEnds[t.id] {
			delete(d.unknownEnds, t.id)
			close(t.ended)
		} else if d.threads[t.serial] != nil {
			d.threadsByID[t.id] = t
		}
	}
	spawned.spawns = nil
}

// takeBatch returns nil unless main has something to do that cannot wait.
func (d *dispatcher) takeBatch() *batch {
	var spawns []starlark.Value
	for size := 0; len(d.queue) > 0 && len(spawns) < maxBatchSpawnCount && size < maxBatchSize; d.queue = d.queue[1:] {
		if t := d.queue[0]; d.threads[t.serial] != nil {
			d.next.spawns, spawns, size = append(d.next.spawns, t), append(spawns, t.spawn), size+t.spawnSize
			t.spawn = nil
		}
	}
	taken := d.next
	if len(spawns) == 0 && len(taken.cancellations) == 0 && d.result == nil {
		return nil
	}
	d.next = batch{}
	var result, failure starlark.Value = starlark.None, starlark.None
	if d.result != nil {
		result, failure = d.result, starlark.String(d.getMainFailureLocked())
	}
	taken.answer = newStruct(starlark.StringDict{
		"spawns": starlark.NewList(spawns), "cancellations": newIntegerList(taken.cancellations), "joins": newIntegerList(taken.joins),
		"removals": newIntegerList(taken.removals), "result": result, "failure": failure,
	})
	return &taken
}
