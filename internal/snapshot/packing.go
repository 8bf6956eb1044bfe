package snapshot

import (
	"fmt"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	"allstop/internal/pb"
)

// packedNumberCount is the number of numbers that a packed thread has before its waits_for.
const packedNumberCount = 15

// PackEvent returns event in its form for the wire. Decoding 4,000 threads as messages allocates
// 12,000 objects, which takes longer than merging their reports; the packed form allocates a few.
func PackEvent(event *pb.DebugEvent) *pb.DebugEvent {
	stopped := event.GetStopped()
	if stopped == nil {
		return event
	}
	packed := &pb.PackedSnapshot{
		Header: &pb.Snapshot{}, ThreadCount: uint32(len(stopped.Threads)),
		Numbers: make([]uint32, 0, (packedNumberCount+1)*len(stopped.Threads)),
	}
	stopped.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if field.Name() != "threads" {
			packed.Header.ProtoReflect().Set(field, value)
		}
		return true
	})
	var names strings.Builder
	for _, thread := range stopped.Threads {
		info := thread.Info
		names.WriteString(info.Name)
		packed.Numbers = append(packed.Numbers,
			info.Id, info.Shard, info.Parent, info.SpawnFunction, info.SpawnLine,
			thread.Node, uint32(thread.State), uint32(thread.Activity), thread.Attempt, thread.PendingCount, thread.Stack,
			encodeFlag(thread.Hit), encodeFlag(thread.Blocked), uint32(len(info.Name)), uint32(len(thread.WaitsFor)))
		packed.Numbers = append(packed.Numbers, thread.WaitsFor...)
	}
	packed.Names = names.String()
	return &pb.DebugEvent{Kind: &pb.DebugEvent_PackedStop{PackedStop: packed}}
}

func encodeFlag(flag bool) uint32 {
	if flag {
		return 1
	}
	return 0
}

// UnpackEvent is the inverse of PackEvent. It takes ownership of event.
func UnpackEvent(event *pb.DebugEvent) (*pb.DebugEvent, error) {
	packed := event.GetPackedStop()
	if packed == nil {
		return event, nil
	}
	stopped, numbers, names := packed.Header, packed.Numbers, packed.Names
	if stopped == nil || int(packed.ThreadCount) > len(numbers)/packedNumberCount {
		return nil, fmt.Errorf("packed snapshot of %d threads lacks its header or has only %d numbers", packed.ThreadCount, len(numbers))
	}
	storage := make([]listedThread, packed.ThreadCount)
	stopped.Threads = make([]*pb.SnapshotThread, len(storage))
	for index := range storage {
		if len(numbers) < packedNumberCount || int(numbers[13]) > len(names) || int(numbers[14]) > len(numbers)-packedNumberCount {
			return nil, fmt.Errorf("packed snapshot ends within thread %d of %d", index+1, len(storage))
		}
		thread, info := &storage[index].thread, &storage[index].info
		info.Id, info.Shard, info.Parent, info.SpawnFunction, info.SpawnLine = numbers[0], numbers[1], numbers[2], numbers[3], numbers[4]
		thread.Node, thread.State, thread.Activity = numbers[5], pb.ThreadState(numbers[6]), pb.Activity(numbers[7])
		thread.Attempt, thread.PendingCount, thread.Stack = numbers[8], numbers[9], numbers[10]
		thread.Hit, thread.Blocked = numbers[11] != 0, numbers[12] != 0
		info.Name, names = names[:numbers[13]], names[numbers[13]:]
		end := packedNumberCount + int(numbers[14])
		thread.Info, thread.WaitsFor, numbers = info, numbers[packedNumberCount:end:end], numbers[end:]
		stopped.Threads[index] = thread
	}
	return &pb.DebugEvent{Kind: &pb.DebugEvent_Stopped{Stopped: stopped}}, nil
}
