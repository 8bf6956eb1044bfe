package shard

import (
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/threads/tieredlog"
)

// A debugger follows a message to its sender also after that has ended, and opens a failed thread after its build has.
// So the history of a thread moves into its shard's archive when the thread ends.

// CompleteRecording adds the logged state of thread to recording, which then shares memory with it.
func CompleteRecording(recording *pb.ThreadRecording, thread *pb.ThreadImage) *pb.ThreadRecording {
	recording.Info, recording.Entry, recording.History = thread.Info, thread.Entry, thread.History
	recording.Attempt, recording.HasContinued = thread.Attempt, thread.ContinuationCount > 0
	if redo := thread.Redo; redo != nil {
		recording.Redo = &pb.LogEntryRef{Log: redo.Steps, Offset: redo.Offset}
	}
	for receiver := range thread.Channels {
		recording.Receivers = append(recording.Receivers, receiver)
	}
	slices.Sort(recording.Receivers)
	for _, receiver := range recording.Receivers {
		recording.SentCounts = append(recording.SentCounts, thread.Channels[receiver].Sequence)
	}
	return recording
}

// archiveThread keeps the past of a thread that ends with result, unless the archive has reached limits.ArchiveSize.
func (s *state) archiveThread(thread *pb.ThreadImage, result *pb.ThreadResult, recording *pb.ThreadRecording) {
	sizeLimit := uint64(limits.ArchiveSize)
	if isFailure(result) {
		sizeLimit *= 2
	}
	if tieredlog.GetSize(s.archive.Log) >= sizeLimit {
		return
	}
	CompleteRecording(recording, thread)
	if isFailure(result) && uint64(len(recording.Mailbox)) == thread.Redo.GetMessageCount() {
		recording.Mailbox = appendArchivedMessages(recording.Mailbox, thread)
	}
	s.archive.Threads = append(s.archive.Threads, thread.Info.Id)
	s.archive.Offsets = append(s.archive.Offsets, s.appendEntry(s.archive.Log, recording))
}

// appendArchivedMessages continues a result of ReadArchivedMessages with the messages of thread that are in memory.
func appendArchivedMessages(messages []*pb.PendingMessage, thread *pb.ThreadImage) []*pb.PendingMessage {
	size := 0
	for _, message := range messages {
		size += message.SizeVT()
	}
	for index := 0; index < len(thread.Mailbox) && size < limits.ArchivedMailboxSize; index++ {
		message := messageLocation{receiver: GetThreadID(thread)}.describeMessage(thread.Mailbox[index])
		messages, size = append(messages, message), size+message.SizeVT()
	}
	return messages
}

// SelectArchive returns the whole archive if thread is 0, and otherwise the part with that thread, if any. It shares memory with the shard.
func (s *Shard) SelectArchive(thread ids.Thread) *pb.RecordingArchive {
	archive := s.state.archive
	if thread == 0 {
		return archive
	}
	index := slices.Index(archive.Threads, uint32(thread))
	if index < 0 {
		return &pb.RecordingArchive{}
	}
	ref := tieredlog.NewEntryRef(archive.Log, archive.Offsets[index])
	return &pb.RecordingArchive{Log: ref.Log, Threads: []uint32{uint32(thread)}, Offsets: []uint64{ref.Offset}}
}
