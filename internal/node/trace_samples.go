package node

import (
	"math"

	"google.golang.org/protobuf/proto"

	"allstop/internal/base/pb"
	"allstop/internal/threads/trace"
)

// A trace segment has times in microseconds, so only one build of one pool has it, and that build's record lists it.
// Its trace segments therefore identify the pool of a data directory without a pool.json.

const (
	maxTraceSampleCount = 64
	maxTraceSampleSize  = 16 << 20
)

// listTraceSamples describes the trace segments of the newest builds that the node stores.
func (n *node) listTraceSamples() (samples []*pb.TraceSample) {
	prefix, _ := proto.Marshal(&pb.TraceSegment{FormatVersion: trace.FormatVersion}) // It cannot fail without batches.
	for stored := range n.artifacts.FindContentsWithPrefix(prefix, maxTraceSampleSize) {
		segment := &pb.TraceSegment{}
		// Another kind of message may decode too, but then has unknown fields or no times.
		if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(stored.Content, segment) != nil || proto.Size(segment) != len(stored.Content) {
			continue
		}
		sample := &pb.TraceSample{Build: stored.Build, Digest: stored.Digest, FirstUnixUs: math.MaxInt64}
		for _, batch := range segment.Batches {
			for _, span := range batch.Spans {
				if span.StartUnixUs > 0 {
					sample.FirstUnixUs, sample.LastUnixUs = min(sample.FirstUnixUs, span.StartUnixUs), max(sample.LastUnixUs, span.StartUnixUs)
				}
			}
		}
		// The other kinds have counts and sizes in that field, which are far below any Unix time in microseconds.
		if sample.LastUnixUs > 1<<48 {
			if samples = append(samples, sample); len(samples) == maxTraceSampleCount {
				break
			}
		}
	}
	return samples
}
