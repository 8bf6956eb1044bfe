package coordinator

import (
	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// assignmentEncoder encodes a list of shards once for all its receivers. Each receives the full
// records of the shards that it owns or is to take over, and of the others only the owner and the active generation.
type assignmentEncoder struct {
	shards []*pb.Shard
	// summaries is an encoded pb.Assignment in which shards[i] is from offsets[i] to offsets[i+1].
	summaries      []byte
	offsets        []int
	indexesByOwner map[ids.Node][]int
	buffer         []byte
}

func newAssignmentEncoder(shards []*pb.Shard) *assignmentEncoder {
	e := &assignmentEncoder{shards: shards, offsets: []int{0}, indexesByOwner: map[ids.Node][]int{}}
	for index, record := range shards {
		owner := record.Current.GetOwner()
		e.summaries = appendShardField(e.summaries, &pb.Shard{
			Id: record.Id, IsRetired: record.IsRetired, Current: &pb.LogConfiguration{Owner: owner}, Active: &pb.LogConfiguration{Generation: record.Active.GetGeneration()},
		})
		e.offsets = append(e.offsets, len(e.summaries))
		for _, name := range listShardNodes(record) {
			e.indexesByOwner[name] = append(e.indexesByOwner[name], index)
		}
	}
	return e
}

func appendShardField(buffer []byte, record *pb.Shard) []byte {
	field, _ := (&pb.Assignment{Shards: []*pb.Shard{record}}).MarshalVT() // The generated encoder has no failure path.
	return append(buffer, field...)
}

// newFrame returns the assignment for node. It is only for encoding, which must precede the next call.
// build is nil unless this is the first assignment of a node session. directiveSequence is as in pb.Assignment.
func (e *assignmentEncoder) newFrame(node ids.Node, build *pb.BuildRecord, directiveSequence uint64) *pb.ControllerFrame {
	e.buffer = e.buffer[:0]
	offset, isUrgent := 0, false
	for _, index := range e.indexesByOwner[node] {
		isUrgent = isUrgent || getNextGeneration(e.shards[index]) > 2
		e.buffer = appendShardField(append(e.buffer, e.summaries[offset:e.offsets[index]]...), e.shards[index])
		offset = e.offsets[index+1]
	}
	e.buffer = append(e.buffer, e.summaries[offset:]...)
	assignment := &pb.Assignment{Program: build.GetProgram(), IsLowPriority: build.GetOptions().GetIsLowPriority(), IsUrgent: isUrgent, DirectiveSequence: directiveSequence}
	// An encoder copies unknown fields verbatim, and the node decodes these as Assignment.shards.
	assignment.ProtoReflect().SetUnknown(e.buffer)
	return &pb.ControllerFrame{Kind: &pb.ControllerFrame_Assignment{Assignment: assignment}}
}
