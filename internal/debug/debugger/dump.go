package debugger

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/client"
	"allstop/internal/debug/dump"
	"allstop/internal/debug/replay"
	"allstop/internal/store/artifact"
)

// OpenStop is GetStop, but for a build that has failed it returns the cut of that failure.
func OpenStop(ctx context.Context, pool Pool, build ids.Build) (*Stop, error) {
	stop, err := GetStop(ctx, pool, build)
	if status.Code(err) == codes.FailedPrecondition {
		if buildStatus, statusErr := pool.GetBuild(ctx, build); statusErr == nil && buildStatus.End != nil {
			return openFailureCut(ctx, pool, buildStatus)
		}
	}
	return stop, err
}

func openFailureCut(ctx context.Context, caller Caller, buildStatus *pb.BuildStatus) (*Stop, error) {
	build := buildStatus.Build
	var ref *pb.ArtifactRef
	err := caller.CallBuild(ctx, build, func(ctx context.Context, connection grpc.ClientConnInterface) (err error) {
		ref, err = pb.NewDumpServiceClient(connection).GetFailureCut(ctx, &pb.BuildRequest{Build: build})
		return err
	})
	if err != nil {
		return nil, err
	}
	opened, err := dump.OpenFailureCut(ctx, buildStatus, ref, newArtifactReader(caller, build, new(atomic.Int64)))
	if err == nil {
		err = loadTargets(ctx, caller, build, opened.Content.Program)
	}
	if err != nil {
		return nil, fmt.Errorf("read the cut of the failure of build %s: %w", client.FormatBuildID(build), err)
	}
	stop := newDumpStop(opened)
	stop.native.variables.cutCaller = caller
	return stop, nil
}

func newArtifactReader(caller Caller, build ids.Build, downloadedSize *atomic.Int64) replay.ArtifactReader {
	return dump.CacheArtifacts(func(ctx context.Context, ref *pb.ArtifactRef) (content []byte, err error) {
		downloadedSize.Add(ref.GetSize())
		err = caller.CallBuild(ctx, build, func(ctx context.Context, connection grpc.ClientConnInterface) (err error) {
			content, err = artifact.DownloadContent(ctx, connection, ref)
			return err
		})
		return content, err
	})
}

func newDumpStop(opened *dump.Dump) *Stop {
	stop := NewStop(dumpPool{build: opened.Content.Status.Build}, opened.Content.Program, opened.Content.Snapshot)
	stop.dump = opened
	return stop
}

// OpenDumpFile opens a session on the stop in a file. The first event reports that stop. handle is as for LaunchBuild.
func OpenDumpFile(path string, handle func(Event)) (*Session, error) {
	opened, err := dump.OpenFile(path)
	if err != nil {
		return nil, err
	}
	return newDumpSession(newDumpStop(opened), handle), nil
}

// OpenDumpStop returns the stop in a dump file, without a session. The stop is usable until closeFile is called.
func OpenDumpStop(path string) (stop *Stop, closeFile func(), err error) {
	opened, err := dump.OpenFile(path)
	if err != nil {
		return nil, nil, err
	}
	return newDumpStop(opened), opened.Close, nil
}

// IsPostMortem reports whether the stop is a dump or the cut of a failed build, whose variables come from replay.
func (s *Stop) IsPostMortem() bool { return s.dump != nil }

func newDumpSession(stop *Stop, handle func(Event)) *Session {
	content := stop.dump.Content
	session := &Session{pool: dumpPool{build: content.Status.Build}, program: content.Program, status: content.Status, watchStatus: func() {}}
	session.stop.Store(stop)
	context.AfterFunc(session.startEvents(context.Background(), handle), stop.dump.Close)
	go session.events.deliverEvent(Event{Kind: EventStopped, Stop: stop})
	return session
}

// IsPostMortem reports whether the session is on a dump or on a build that has ended, so that nothing can run.
func (s *Session) IsPostMortem() bool {
	_, isDump := s.pool.(dumpPool)
	return isDump
}

// dumpPool refuses whatever needs a running build. Sessions on a dump call none of the other methods of Pool.
type dumpPool struct {
	Pool
	build ids.Build
}

func (p dumpPool) CallBuild(context.Context, ids.Build, client.Call) error {
	return fmt.Errorf("this is a recording of build %s, which cannot run or change; step a thread backwards to replay its past", client.FormatBuildID(p.build))
}

func (p dumpPool) KillBuild(ctx context.Context, build ids.Build) (*pb.BuildStatus, error) {
	return nil, p.CallBuild(ctx, build, nil)
}

// WriteDumpFile saves the stop, whose build has the status buildStatus, to the file at path. No other method may run meanwhile.
func (s *Stop) WriteDumpFile(ctx context.Context, buildStatus *pb.BuildStatus, path string) error {
	content, err := s.collectContent(ctx)
	if err != nil {
		return err
	}
	content.Status, content.Program, content.Snapshot = buildStatus, s.program, s.snapshot
	if content.Commands, err = s.ListCommands(ctx, s.ListThreads(Filter{}), pb.NativeDetail_NATIVE_DETAIL_SOURCES); err != nil {
		return err
	}
	for _, command := range content.Commands {
		// This reads the submitted files that the native frames name.
		s.joinStacks(ctx, command)
	}
	return dump.New(content, s.newArtifactReader()).WriteFile(ctx, path, s.native.sources.refs...)
}

// collectContent returns the recordings and messages of the stop.
func (s *Stop) collectContent(ctx context.Context) (*pb.Dump, error) {
	if s.dump != nil {
		return &pb.Dump{Threads: s.dump.Content.Threads, Archives: s.dump.Content.Archives, Messages: s.dump.Content.Messages}, nil
	}
	content, err := s.fetchRecordings(ctx, 0)
	if err == nil {
		content.Messages, err = s.fetchMessages(ctx, 0)
	}
	return content, err
}

func (s *Stop) newArtifactReader() replay.ArtifactReader {
	if s.dump != nil {
		return s.dump.ReadArtifact
	}
	return newArtifactReader(s.caller, s.snapshot.Build, &s.downloadedSize)
}

// selectDumpCommands is InspectCommands for a dump.
func (s *Stop) selectDumpCommands(targets []*pb.CommandTarget) []*pb.NativeCommand {
	isTarget := map[uint32]bool{}
	for _, target := range targets {
		isTarget[target.Thread] = true
	}
	commands := slices.DeleteFunc(slices.Clone(s.dump.Content.Commands), func(command *pb.NativeCommand) bool { return !isTarget[command.Thread] })
	// An edge may have failed on a node and then on the client, which keeps no crashed process.
	slices.SortFunc(commands, func(a, b *pb.NativeCommand) int {
		return cmp.Or(cmp.Compare(a.Thread, b.Thread), cmp.Compare(len(b.Processes), len(a.Processes)))
	})
	return slices.CompactFunc(commands, func(a, b *pb.NativeCommand) bool { return a.Thread == b.Thread })
}

// fetchRecordings asks the stopped nodes for the recording of thread, or for all recordings if that is 0.
func (s *Stop) fetchRecordings(ctx context.Context, thread uint32) (*pb.Dump, error) {
	build := s.snapshot.Build
	// A thread that has ended is not listed, and may be on any node.
	listed, _ := s.GetThread(thread)
	nodes := slices.DeleteFunc(slices.Clone(s.snapshot.Nodes), func(node *pb.SnapshotNode) bool {
		return node.State != pb.ThreadState_THREAD_STATE_STOPPED || listed != nil && node.Name != listed.Node
	})
	readArtifact := s.newArtifactReader()
	parts, err := dump.FetchAll(ctx, nodes, func(ctx context.Context, node *pb.SnapshotNode) (*pb.NodeDump, error) {
		var part *pb.StoredPart
		err := s.callInEpoch(ctx, func(id revisionID) error {
			return s.caller.CallBuild(ctx, build, func(ctx context.Context, connection grpc.ClientConnInterface) (err error) {
				part, err = pb.NewDumpServiceClient(connection).GetNodeDump(ctx, &pb.GetNodeDumpRequest{Build: build, Epoch: id.epoch, Node: node.Name, Thread: thread})
				return err
			})
		})
		if err != nil {
			return nil, err
		}
		return dump.DecodeNodeDump(ctx, part, readArtifact)
	})
	content := &pb.Dump{}
	dump.AddNodeDumps(content, parts)
	return content, err
}

// selectDumpMessages is fetchMessages for a dump.
func (s *Stop) selectDumpMessages(thread uint32) (messages []*pb.PendingMessage) {
	for _, message := range s.dump.Content.Messages {
		if thread == 0 || message.To == thread || message.From == thread {
			messages = append(messages, message)
		}
	}
	return messages
}
