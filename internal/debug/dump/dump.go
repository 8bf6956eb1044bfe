// Package dump holds a stop that needs no running build: the snapshot, the pending messages and the recording of each thread.
// It reads one from the cut of a failed build or from a file, and writes such files. Package replay turns recordings into variables.
package dump

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/pb"
	"allstop/internal/debug/replay"
	"allstop/internal/threads/tieredlog"
)

// fetchConcurrency bounds the concurrent reads of artifacts and of nodes' parts.
const fetchConcurrency = 16

// ErrNoRecording means that a thread does not exist, or that its recording was not kept.
var ErrNoRecording = errors.New("there is no recording")

// Recordings finds the recordings of live and ended threads. It is safe for concurrent use.
type Recordings struct {
	readArtifact replay.ArtifactReader
	live         map[uint32]*pb.ThreadRecording
	ended        map[uint32]archiveEntry
}

type archiveEntry struct {
	log    *pb.TieredLog
	offset uint64
}

// NewRecordings indexes the threads and archives of content.
func NewRecordings(content *pb.Dump, readArtifact replay.ArtifactReader) *Recordings {
	r := &Recordings{readArtifact: readArtifact, live: make(map[uint32]*pb.ThreadRecording, len(content.Threads)), ended: map[uint32]archiveEntry{}}
	for _, recording := range content.Threads {
		r.live[recording.GetInfo().GetId()] = recording
	}
	for _, archive := range content.Archives {
		for index := range min(len(archive.Threads), len(archive.Offsets)) {
			r.ended[archive.Threads[index]] = archiveEntry{archive.Log, archive.Offsets[index]}
		}
	}
	return r
}

// FindRecording returns an error that wraps ErrNoRecording if there is none for thread.
func (r *Recordings) FindRecording(ctx context.Context, thread uint32) (*pb.ThreadRecording, error) {
	if recording := r.live[thread]; recording != nil {
		return recording, nil
	}
	entry, isArchived := r.ended[thread]
	if !isArchived {
		return nil, fmt.Errorf("%w of thread %d: it does not exist, has not started, is on a node that is not stopped, or ended after its shard's archive was full", ErrNoRecording, thread)
	}
	recording := &pb.ThreadRecording{}
	if _, err := tieredlog.NewReader(entry.log, replay.NewSegmentStore(ctx, r.readArtifact)).ReadEntry(entry.offset, recording); err != nil {
		return nil, fmt.Errorf("read the recording of thread %d: %w", thread, err)
	}
	return recording, nil
}

// Dump is an open dump. Its content must not be mutated.
type Dump struct {
	*Recordings
	Content *pb.Dump
	// Close releases the file, if there is one.
	Close func()
}

// New returns a dump whose artifacts come from readArtifact.
func New(content *pb.Dump, readArtifact replay.ArtifactReader) *Dump {
	return &Dump{Recordings: NewRecordings(content, readArtifact), Content: content, Close: func() {}}
}

// ReadArtifact is a replay.ArtifactReader.
func (d *Dump) ReadArtifact(ctx context.Context, ref *pb.ArtifactRef) ([]byte, error) {
	return d.readArtifact(ctx, ref)
}

// DecodeNodeDump reads one node's part of a stop.
func DecodeNodeDump(ctx context.Context, part *pb.StoredPart, readArtifact replay.ArtifactReader) (*pb.NodeDump, error) {
	compressed := part.GetContent()
	if ref := part.GetArtifact(); ref != nil {
		var err error
		if compressed, err = readArtifact(ctx, ref); err != nil {
			return nil, err
		}
	}
	encoded, err := s2.Decode(nil, compressed)
	if err != nil {
		return nil, err
	}
	decoded := &pb.NodeDump{}
	return decoded, proto.Unmarshal(encoded, decoded)
}

// AddNodeDumps appends the recordings and commands of parts, whose elements may be nil, to content.
func AddNodeDumps(content *pb.Dump, parts []*pb.NodeDump) {
	for _, part := range parts {
		content.Threads = append(content.Threads, part.GetThreads()...)
		content.Archives = append(content.Archives, part.GetArchives()...)
		content.Commands = append(content.Commands, part.GetCommands()...)
	}
	for _, part := range parts {
		if len(part.GetClientCommands()) > 0 {
			for _, recording := range content.Threads {
				recording.Command = cmp.Or(recording.Command, part.ClientCommands[recording.GetInfo().GetId()])
			}
		}
	}
}
