package shard

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/threads/tieredlog"
)

// This file models the threads. Like a Starlark thread, each is a deterministic function of its
// entry and history, so it can continue on any instance and after any restart.

const (
	maxThreadDepth = 2
	// callsPerThread includes the calls before a continue_as.
	callsPerThread = 16
)

// variables is the stack of a model thread. Its counters are independent of the shard's sequences.
type variables struct {
	depth, callCount int
	// hash covers every input so far, and selects the next call.
	hash uint64
	// receivers lists the known handles, and joinable those that cannot join this thread in turn.
	receivers, joinable []*pb.ThreadRef
	// sentCounts is keyed by receiver, and receivedCounts by sender.
	sentCounts, receivedCounts map[uint32]uint32
	// orderError is set if a message was skipped, repeated or out of order.
	orderError error
}

func mixHash(hash, value uint64) uint64 {
	hash = (hash ^ value ^ hash>>31) * 0x9e3779b97f4a7c15
	return hash ^ hash>>29
}

// storeVariables returns the index under which an entry or a result refers to v.
func (w *simulation) storeVariables(v variables) uint32 {
	w.storedVariables = append(w.storedVariables, v)
	return uint32(len(w.storedVariables) - 1)
}

// replayThread rebuilds the variables of thread.
func (w *simulation) replayThread(thread *pb.ThreadImage) variables {
	v := variables{hash: mixHash(w.seed, uint64(thread.Info.Id)), sentCounts: map[uint32]uint32{}, receivedCounts: map[uint32]uint32{}}
	if arguments := thread.Entry.GetArguments().GetData(); arguments != nil {
		v.depth = int(arguments[0])
		for pair := range slices.Chunk(arguments[1:], 2) {
			v.receivers = append(v.receivers, &pb.ThreadRef{Id: uint32(pair[0]), Shard: uint32(pair[1])})
		}
		v.joinable = slices.Clone(v.receivers[1:])
	} else if thread.Entry != nil {
		v = w.storedVariables[thread.Entry.Function]
		v.receivers, v.joinable = slices.Clip(v.receivers), slices.Clip(v.joinable)
		v.sentCounts, v.receivedCounts = maps.Clone(v.sentCounts), maps.Clone(v.receivedCounts)
	}
	w.applySteps(&v, thread.History, 0)
	return v
}

// replayAllAttempts also counts the steps of earlier attempts that thread has yet to repeat.
func (w *simulation) replayAllAttempts(thread *pb.ThreadImage) variables {
	v := w.replayThread(thread)
	w.applySteps(&v, thread.Redo.GetSteps(), thread.Redo.GetOffset())
	return v
}

func (w *simulation) applySteps(v *variables, log *pb.TieredLog, offset uint64) {
	err := VisitSteps(log, offset, w, func(step *pb.HistoryStep, _ uint64) error {
		v.applyStep(step)
		return nil
	})
	assertf(err == nil, "read steps: %v", err)
}

// getSite returns the site of request. The model's program has one for each builtin.
func getSite(request *pb.Request) uint64 {
	if NeedsSite(request) {
		return 1 << 32
	}
	return 0
}

func (w *simulation) matchCall(thread *pb.ThreadImage, request *pb.Request) Match {
	matcher := NewMatcher(thread, w)
	match, err := matcher.MatchCall(Call{Request: request, Site: getSite(request), TextHash: HashLine(0, request.GetPrint())})
	assertf(err == nil, "read the redo steps of thread %d: %v", thread.Info.Id, err)
	return match
}

func (v *variables) applyStep(step *pb.HistoryStep) {
	v.callCount++
	v.hash = mixHash(v.hash, uint64(step.Operation))
	switch {
	case step.Message != nil:
		sender, number := step.Message.From, getMessageNumber(step.Message.Value)
		v.receivedCounts[sender.Id]++
		if expected := v.receivedCounts[sender.Id]; number != expected {
			v.orderError = fmt.Errorf("received message %d of thread %d, expected %d", number, sender.Id, expected)
		}
		v.hash, v.receivers = mixHash(v.hash, uint64(sender.Id)), append(v.receivers, sender)
	case step.Operation == pb.Operation_OPERATION_SEND_MESSAGE:
		v.sentCounts[step.Request.GetSend().To.Id]++
	case step.Operation == pb.Operation_OPERATION_SPAWN_THREAD:
		v.receivers, v.joinable = append(v.receivers, step.Outcome.Thread), append(v.joinable, step.Outcome.Thread)
	}
}

func getMessageNumber(value *pb.Value) uint32 { return binary.BigEndian.Uint32(value.Data) }

func (w *simulation) chooseRequest(thread *pb.ThreadImage, v variables) *pb.Request {
	choice, target := v.hash%32, int(v.hash>>8&0xffff)
	switch {
	case len(v.receivers) == 0 || choice < 3 && v.depth < maxThreadDepth && len(v.joinable) < 4:
		// The child gets the handles of its parent and of a sibling, so its envelopes can overtake the sibling's spawn.
		arguments := []byte{byte(v.depth + 1), byte(thread.Info.Id), byte(thread.Info.Shard)}
		if count := len(v.joinable); count > 0 {
			arguments = append(arguments, byte(v.joinable[count-1].Id), byte(v.joinable[count-1].Shard))
		}
		return &pb.Request{Kind: &pb.Request_Spawn{Spawn: &pb.SpawnRequest{Entry: &pb.Entry{Arguments: &pb.Value{Data: arguments}}}}}
	case choice < 15:
		receiver, data := v.receivers[target%len(v.receivers)], make([]byte, w.messageSize)
		binary.BigEndian.PutUint32(data, v.sentCounts[receiver.Id]+1)
		return &pb.Request{Kind: &pb.Request_Send{Send: &pb.SendRequest{To: receiver, Value: &pb.Value{Data: data}}}}
	case choice < 18:
		return &pb.Request{Kind: &pb.Request_Print{Print: fmt.Appendf(nil, "%d %d %x", thread.Info.Id, v.callCount, v.hash)}}
	case choice < 20 && len(v.joinable) > 0:
		return &pb.Request{Kind: &pb.Request_Join{Join: &pb.JoinRequest{Thread: v.joinable[target%len(v.joinable)]}}}
	case choice == 20 && len(v.joinable) > 0:
		return &pb.Request{Kind: &pb.Request_Cancel{Cancel: v.joinable[target%len(v.joinable)]}}
	case choice == 21:
		return &pb.Request{Kind: &pb.Request_SaveCheckpoint{SaveCheckpoint: true}}
	case choice == 22:
		v.callCount, v.hash = v.callCount+1, mixHash(v.hash, 0)
		return &pb.Request{Kind: &pb.Request_ContinueAs{ContinueAs: &pb.Entry{Function: w.storeVariables(v)}}}
	}
	return &pb.Request{Kind: &pb.Request_Receive{Receive: &pb.ReceiveRequest{}}}
}

// runThread makes the next call of thread. A thread that must wait runs again only if the shard wakes it.
func (i *instance) runThread(thread *pb.ThreadImage) {
	w, id := i.simulation, thread.Info.Id
	v := w.replayThread(thread)
	// A fenced owner mixes its own history with its successor's, but the result is never released.
	assertf(v.orderError == nil || !i.isOwner(), "thread %d %v", id, v.orderError)
	if thread.Cancelled || v.callCount >= callsPerThread {
		assertf(thread.Cancelled || w.matchCall(thread, nil).Verdict == Fresh, "thread %d ends with redo steps", id)
		i.endThread(thread)
		return
	}
	request := w.chooseRequest(thread, v)
	call := &pb.CallRecord{Operation: GetOperation(request), Request: request, Site: getSite(request)}
	if match := w.matchCall(thread, request); match.Redo != nil {
		assertf(match.Verdict == Repeat, "thread %d diverged: it called %v, expected %v", id, call.Operation, match.Redo.Step.Operation)
		w.coverage["redo steps"]++
		i.applyEffects(i.shard.RecordRedo(ids.Thread(id), match.Redo))
		return
	}
	switch kind := request.Kind.(type) {
	case *pb.Request_Spawn:
		w.lastThreadID++
		assertf(w.lastThreadID <= 0xff, "thread id %d does not fit in the model's arguments", w.lastThreadID)
		call.Child = &pb.ThreadImage{Info: &pb.ThreadInfo{Id: w.lastThreadID, Shard: uint32(w.random.IntN(len(w.owners))), Parent: id}}
		call.Outcome = &pb.Outcome{Thread: GetAddress(call.Child)}
	case *pb.Request_Send:
		if !HasCredit(thread, ids.Thread(kind.Send.To.Id)) {
			w.coverage["blocked sends"]++
			i.blockThread(id, request)
			return
		}
	case *pb.Request_Join:
		joined := kind.Join.Thread
		if !i.shard.HasResult(ids.Thread(joined.Id)) {
			i.blockThread(id, request)
			i.waitSets[id] = i.shard.NewWaitSet(ids.Thread(id))
			i.waitSets[id].AddMember(joined)
			i.applyEffects(i.waitSets[id].WatchMembers())
			return
		}
		err := i.shard.PrepareJoin(call, request, w)
		assertf(err == nil && binary.BigEndian.Uint32(call.Outcome.Value.Data[12:]) == joined.Id, "the join of thread %d gave %v, %v", joined.Id, call.Outcome, err)
	case *pb.Request_Receive:
		call.TakesMessage = len(thread.Mailbox) > 0
	case *pb.Request_Print:
		// ClockNs carries the line's offset in its thread's log, by which the checks find gaps and reordering.
		call.Line = &pb.LogLine{Text: kind.Print, ClockNs: int64(thread.LogSize)}
		call.TextHash = HashLine(0, kind.Print)
	}
	i.applyEffects(i.shard.RecordCall(ids.Thread(id), call))
}

// endThread returns the index of the thread's last variables as its result.
func (i *instance) endThread(thread *pb.ThreadImage) {
	// Messages that a restart has returned count as dropped, also those among the redo steps.
	ended := thread.CloneVT()
	if redo := ended.Redo; redo != nil {
		redo.Steps = tieredlog.TruncateLog(redo.Steps, max(redo.Offset, redo.EffectOffset))
	}
	data := binary.BigEndian.AppendUint32(nil, i.simulation.storeVariables(i.simulation.replayAllAttempts(ended)))
	data = binary.BigEndian.AppendUint64(data, thread.LogSize)
	data = binary.BigEndian.AppendUint32(data, thread.Info.Id)
	i.removeThread(thread.Info.Id)
	i.applyEffects(i.shard.EndThread(&pb.ThreadResult{Thread: thread.Info.Id, Value: &pb.Value{Data: data}, Cancelled: thread.Cancelled}, &pb.ThreadRecording{}))
}

func (w *simulation) decodeResult(result *pb.Outcome) (v variables, logSize int64) {
	return w.storedVariables[binary.BigEndian.Uint32(result.Value.Data)], int64(binary.BigEndian.Uint64(result.Value.Data[4:]))
}

func (i *instance) blockThread(id uint32, request *pb.Request) {
	i.removeThread(id)
	i.blocked[id] = request
}

func (i *instance) removeThread(id uint32) {
	i.waitSets[id].Close()
	delete(i.waitSets, id)
	delete(i.blocked, id)
	i.runnable = slices.DeleteFunc(i.runnable, func(other uint32) bool { return other == id })
}

func (i *instance) wakeThread(id uint32) {
	if i.blocked[id] != nil {
		i.removeThread(id)
		i.runnable = append(i.runnable, id)
	}
}
