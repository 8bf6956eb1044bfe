package node

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter"
	"allstop/internal/stop/epoch"
	"allstop/internal/threads/shard"
)

// This file hands out the recordings of threads: to a debugger during a stop, and as this node's part of the cut of a failed build.

const (
	// A larger part goes to the artifact store. The coordinator holds the parts of all nodes of a cut at once.
	maxInlineDumpSize = 1 << 20
	maxInlineCutSize  = 32 << 10
)

// newRecording returns the fields of the thread's recording that its shard does not hold. errorText is that of its result, if any.
func (t *thread) newRecording(errorText string) *pb.ThreadRecording {
	recording := &pb.ThreadRecording{Node: t.build.node.record.Peer.Name, Command: t.build.executor.RecordJob(cmp.Or(t.job, t.failedJob, t.fatalJob))}
	recording.Command, recording.IsLastCommandOnClient = cmp.Or(t.client.failedCommand, recording.Command), t.image.IsLastCommandOnClient
	recording.Error = interpreter.ShortenText(errorText, limits.RecordedErrorSize)
	if command := recording.Command; command != nil {
		command.Stdout = []byte(interpreter.ShortenText(string(command.Stdout), limits.RecordedOutputSize))
		command.Stderr = []byte(interpreter.ShortenText(string(command.Stderr), limits.RecordedOutputSize))
	}
	if t.isAtLoggedPosition() {
		recording.Point = t.image.Position
	} else if t.hasCurrentStack() {
		recording.Point = t.interpreter.GetExecutionPoint()
	}
	return recording
}

// newNodeDump returns the recordings of the shards in the last report. selected is as in pb.DumpRequest.
// The result shares memory with the shards.
func (b *build) newNodeDump(selected ids.Thread) *pb.NodeDump {
	dump := &pb.NodeDump{}
	for _, host := range b.shards.hosts {
		if host.isReported {
			dump.Archives = append(dump.Archives, host.shard.SelectArchive(selected))
		}
	}
	for id, t := range b.threads {
		if (selected == 0 || selected == id) && t.host.isReported && t.getReportedState() == pb.ThreadState_THREAD_STATE_STOPPED {
			dump.Threads = append(dump.Threads, shard.CompleteRecording(t.newRecording(""), t.image))
		}
	}
	return dump
}

// storeNodeDump encodes dump, and stores it without the lock. It then calls send with the lock held.
func (b *build) storeNodeDump(dump *pb.NodeDump, maxInlineSize int, send func(*pb.NodeResponse)) {
	// The build may have failed for its memory, so the check precedes any copy.
	if size := proto.Size(dump); size > limits.NodeDumpSize {
		send(&pb.NodeResponse{Error: fmt.Sprintf("the node's part of the dump has %d bytes, which exceeds the limit of %d", size, limits.NodeDumpSize)})
		return
	}
	encoded, err := proto.Marshal(dump)
	go func() {
		var commands, compressed []byte
		if dump.Report != nil && err == nil {
			commands, err = proto.Marshal(&pb.NodeDump{Commands: b.node.shared.Debugger.InspectForCut(b.ctx, b.id)})
		}
		if err == nil {
			compressed, err = compressConcatenation(encoded, commands)
		}
		part := &pb.StoredPart{}
		switch {
		case err != nil:
		case len(compressed) <= maxInlineSize:
			part.Content = compressed
		default:
			part.Artifact, err = b.node.artifacts.WriteSegment(b.ctx, b.id, compressed)
		}
		response := &pb.NodeResponse{Dump: part}
		if err != nil {
			response.Error = err.Error()
		}
		b.runLocked(func() { send(response) })
	}()
}

// compressConcatenation returns one S2 block. Unlike s2.Encode, it needs no buffer of the size of contents.
func compressConcatenation(contents ...[]byte) ([]byte, error) {
	const chunkSize = 1 << 20
	var blocks [][]byte
	var scratch []byte
	for _, content := range contents {
		for chunk := range slices.Chunk(content, chunkSize) {
			scratch = s2.Encode(scratch, chunk)
			blocks = append(blocks, slices.Clone(scratch))
		}
	}
	return s2.ConcatBlocks(nil, blocks...)
}

// stopForCut closes the gate of a failed build. sendGateFrame gets the report.
func (b *build) stopForCut(term ids.Term, receiveTime time.Time) {
	b.applyDirective(term, &pb.Directive{Sequence: epoch.CutSequence, Mode: pb.Mode_MODE_STOP}, receiveTime)
}

// sendGateFrame sends a frame of the gate to the coordinator. The report for a cut goes with the recordings and messages.
func (b *build) sendGateFrame(frame *pb.NodeFrame) {
	if frame.GetReport().GetSequence() != epoch.CutSequence {
		b.link.sendFrame(frame)
		return
	}
	term, isPartial := b.participant.GetTerm(), b.IsRestoringForCut()
	sendPart := func(stored *pb.NodeResponse) {
		if stored.Error != "" {
			slog.Warn("cannot store this node's part of the cut of a failed build", "build", b.id, "error", stored.Error)
		}
		switch part := cmp.Or(stored.Dump, &pb.StoredPart{}); {
		case term != b.participant.GetTerm():
			// A later coordinator may have let the build run since.
		case isPartial:
			b.link.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_PartialCut{PartialCut: part}})
		default:
			b.link.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_Cut{Cut: part}})
		}
	}
	var list *pb.NodeResponse
	b.readMessages(func(messages *pendingMessages) { list = messages.readAllPages() }, func() {
		if list.Error != "" {
			sendPart(list)
			return
		}
		dump := b.newNodeDump(0)
		dump.Report, dump.Messages, dump.CrashedThreads = frame.GetReport(), list.Messages, b.crashedThreads
		dump.OmittedCrashCount = b.omittedCrashCount
		b.storeNodeDump(dump, maxInlineCutSize, sendPart)
	})
}
