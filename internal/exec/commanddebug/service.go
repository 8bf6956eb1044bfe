// Package commanddebug lets debuggers examine the frozen and failed commands of a node: it serves their processes and
// stacks, runs shells and GDB beside them, exports them, and keeps the files of failed threads after their builds.
//
// It takes no lock of a build, so no inspection delays a stop or a resume.
package commanddebug

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

const (
	// inspectionTimeout bounds one request, since a command can supply debug information that takes arbitrarily long.
	inspectionTimeout = time.Minute
	// cutInspectionTimeout bounds the delay that native stacks add to the end of a failed build.
	cutInspectionTimeout = 3 * time.Second
	// maxUnwinderCount bounds the concurrent requests for stacks, and maxCaptureCount the commands that one reads at a time.
	maxUnwinderCount = 4
	maxCaptureCount  = 16
)

// Subject is the command of one thread.
type Subject struct {
	Build   ids.Build
	Thread  uint32
	Command *command.Command
	// HasTree is set if the command keeps the index of a tree in memory.
	HasTree bool
	// WriteExport fills an empty directory with the content of an export. It is nil for a command that runs in place.
	WriteExport func(ctx context.Context, directory string) error
	// ReadSource is as fileview.UserFiles.ReadSource. It is nil unless the command runs on a user's files, or in place.
	ReadSource func(ctx context.Context, frame *pb.NativeFrame, sizeLimit int) (clientPath string, content []byte)
	// MatchesModule is as sourcecheck.Checker.MatchesModule. It is nil unless the command runs on a user's files, or in place.
	MatchesModule func(ctx context.Context, candidate *pb.SourceCandidate) bool
	// TraceSource, unless nil, returns the content from which the programs modules were compiled under the name file, or nil.
	// ownContent is nil, or what the command itself has under that name.
	TraceSource func(ctx context.Context, file string, modules []string, ownContent []byte, sizeLimit int) []byte
	// RedactArguments, unless nil, returns what reports may contain of the command's processes, which it must not modify.
	RedactArguments func(processes []*pb.NativeProcess) []*pb.NativeProcess

	failure atomic.Value
	// isReleased is set once the retention of the subject has ended.
	isReleased atomic.Bool
}

// SetFailure sets pb.NativeCommand.Failure.
func (s *Subject) SetFailure(description string) { s.failure.Store(description) }

type threadKey struct {
	build  ids.Build
	thread uint32
}

func (s *Subject) getKey() threadKey { return threadKey{s.Build, s.Thread} }

// Config holds the dependencies of a Service.
type Config struct {
	NodeName ids.Node
	// TemporaryDirectory holds exports while they are sent. Commands must not see it.
	TemporaryDirectory string
	// IsDiskFull reports whether the node is short of space, so that no failed command may take any.
	IsDiskFull func() bool
	// CanSendFile, unless nil, selects the sources of stacks that reports may contain.
	CanSendFile func(path string) bool
}

// Service implements pb.NativeServiceServer on a node. It is safe for concurrent use.
type Service struct {
	pb.UnsafeNativeServiceServer
	Config
	// subjects maps a threadKey to its *Subject.
	subjects                        sync.Map
	unwinderPermits, sessionPermits *semaphore.Weighted
	retention                       retention
	savedReports                    savedReports
}

// NewService returns a service without subjects.
func NewService(config Config) *Service {
	return &Service{Config: config, unwinderPermits: semaphore.NewWeighted(maxUnwinderCount), sessionPermits: semaphore.NewWeighted(limits.CommandSessionCount)}
}

// AddSubject replaces any earlier command of the subject's thread.
func (s *Service) AddSubject(subject *Subject) {
	s.subjects.Store(subject.getKey(), subject)
	s.savedReports.removeReports(func(saved savedReport) bool { return saved.key == subject.getKey() })
}

// RemoveSubject does not end the subject's sessions.
func (s *Service) RemoveSubject(subject *Subject) {
	s.subjects.CompareAndDelete(subject.getKey(), subject)
}

// FindSubject returns nil if the thread has no command.
func (s *Service) FindSubject(build ids.Build, thread uint32) *Subject {
	found, _ := s.subjects.Load(threadKey{build, thread})
	subject, _ := found.(*Subject)
	return subject
}

// ListThreads returns the threads of build that have a command, also those that have ended by its failure.
func (s *Service) ListThreads(build ids.Build) (threads []uint32) {
	for key := range s.subjects.Range {
		if key := key.(threadKey); key.build == build {
			threads = append(threads, key.thread)
		}
	}
	for _, saved := range s.savedReports.listReports(build) {
		if !slices.Contains(threads, saved.Thread) {
			threads = append(threads, saved.Thread)
		}
	}
	return threads
}

// InspectForCut returns the processes and native stacks of all commands of build, since they end with it.
func (s *Service) InspectForCut(ctx context.Context, build ids.Build) []*pb.NativeCommand {
	ctx, cancel := context.WithTimeout(ctx, cutInspectionTimeout)
	defer cancel()
	return s.InspectThreads(ctx, build, s.ListThreads(build), pb.NativeDetail_NATIVE_DETAIL_SOURCES)
}

// InspectCommands implements pb.NativeServiceServer.
func (s *Service) InspectCommands(request *pb.InspectCommandsRequest, stream grpc.ServerStreamingServer[pb.NativeCommand]) error {
	if _, err := transport.RequireRole(stream.Context(), identity.RoleController); err != nil {
		return err
	}
	var threads []uint32
	for _, target := range request.Targets {
		threads = append(threads, target.Thread)
	}
	for _, report := range s.InspectThreads(stream.Context(), request.Build, threads, request.Detail) {
		if err := stream.Send(report); err != nil {
			return err
		}
	}
	return nil
}

// InspectThreads returns a report for each of threads that has a command with processes, or one that has ended.
func (s *Service) InspectThreads(ctx context.Context, build ids.Build, threads []uint32, detail pb.NativeDetail) []*pb.NativeCommand {
	var subjects []*Subject
	for _, thread := range threads {
		if subject := s.FindSubject(build, thread); subject != nil {
			subjects = append(subjects, subject)
		}
	}
	reports := s.inspectSubjects(ctx, subjects, detail)
	// A request without detail asks for the commands that still have their files.
	if detail == pb.NativeDetail_NATIVE_DETAIL_UNSPECIFIED {
		return reports
	}
	for _, saved := range s.savedReports.listReports(build) {
		if slices.Contains(threads, saved.Thread) {
			// A subject may have been released during its inspection.
			reports = append(slices.DeleteFunc(reports, func(report *pb.NativeCommand) bool { return report.Thread == saved.Thread }), proto.CloneOf(saved))
		}
	}
	return reports
}

func (s *Service) inspectSubjects(ctx context.Context, subjects []*Subject, detail pb.NativeDetail) []*pb.NativeCommand {
	if len(subjects) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	// If ctx ends first, so does each use of the unwinder.
	if detail >= pb.NativeDetail_NATIVE_DETAIL_STACKS && s.unwinderPermits.Acquire(ctx, 1) == nil {
		defer s.unwinderPermits.Release(1)
	}
	unwinder := subjects[0].Command.GetRunner().NewUnwinder(ctx)
	defer unwinder.Close()
	reports := make([]*pb.NativeCommand, len(subjects))
	var captures errgroup.Group
	captures.SetLimit(maxCaptureCount)
	for index, subject := range subjects {
		captures.Go(func() error {
			reports[index] = s.inspectSubject(ctx, subject, detail, unwinder)
			return nil
		})
	}
	_ = captures.Wait() // Each report holds its own error.
	sourceCtx, cancelSources := context.WithTimeout(ctx, sourceTimeout)
	defer cancelSources()
	for index, subject := range subjects {
		subject.addSources(sourceCtx, reports[index])
		subject.removeChangedSources(sourceCtx, reports[index])
		subject.traceSources(sourceCtx, reports[index])
	}
	return slices.DeleteFunc(reports, func(report *pb.NativeCommand) bool { return report == nil })
}

// inspectSubject returns nil if the command has not started.
func (s *Service) inspectSubject(ctx context.Context, subject *Subject, detail pb.NativeDetail, unwinder command.Unwinder) *pb.NativeCommand {
	report := &pb.NativeCommand{Thread: subject.Thread, Node: s.NodeName}
	if detail == pb.NativeDetail_NATIVE_DETAIL_UNSPECIFIED {
		return report
	}
	described, err := subject.Command.DescribeProcesses(ctx, detail, unwinder)
	switch {
	case errors.Is(err, command.ErrNotStarted), errors.Is(err, command.ErrKilled):
		return nil
	case err != nil:
		report.Error = strings.ToValidUTF8(err.Error(), "\uFFFD")
	default:
		report.Processes, report.Notice, report.Sources = described.Processes, described.Notice, maps.Clone(described.Sources)
		maps.DeleteFunc(report.Sources, func(path string, _ []byte) bool { return s.CanSendFile != nil && !s.CanSendFile(path) })
		if subject.RedactArguments != nil {
			report.Processes = subject.RedactArguments(described.Processes)
		}
		report.Failure, _ = subject.failure.Load().(string)
	}
	return report
}
