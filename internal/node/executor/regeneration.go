package executor

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/net/transport"
	"allstop/internal/store/artifact"
	"allstop/internal/threads/tieredlog"
)

const (
	// maxRegenerationCount bounds how often one use of an artifact may find it lost again.
	maxRegenerationCount = 3
	// ownerPollInterval is how often a request checks whether the producer's shard has moved.
	ownerPollInterval = 200 * time.Millisecond
)

// ErrNotAdmitted reports that the command of a regeneration needs another node.
var ErrNotAdmitted = errors.New("this node lacks the labels or the size for the command")

// ArtifactOperation has the signature of methods such as artifact.Service.FetchArtifact.
type ArtifactOperation func(ctx context.Context, build ids.Build, ref *pb.ArtifactRef) error

// UseArtifacts calls use for each of refs. If an artifact is lost, it has it regenerated and calls use again.
func (e *Executor) UseArtifacts(ctx context.Context, use ArtifactOperation, refs ...*pb.ArtifactRef) error {
	return forEachInParallel(ctx, refs, func(ctx context.Context, ref *pb.ArtifactRef) error { return e.useArtifact(ctx, ref, use) })
}

// ForEachOutput calls use for the outputs of result concurrently, and returns the first error.
func ForEachOutput(ctx context.Context, result *pb.CommandResult, use func(context.Context, *pb.CommandFile) error) error {
	return forEachInParallel(ctx, result.Outputs, use)
}

// UseAvailableArtifacts is UseArtifacts, but returns the error of each artifact that stays lost in losses, and continues with the others.
func (e *Executor) UseAvailableArtifacts(ctx context.Context, use ArtifactOperation, refs []*pb.ArtifactRef) (losses map[*pb.ArtifactRef]error, err error) {
	var mutex sync.Mutex
	losses = map[*pb.ArtifactRef]error{}
	err = forEachInParallel(ctx, refs, func(ctx context.Context, ref *pb.ArtifactRef) error {
		err := e.useArtifact(ctx, ref, use)
		if !errors.Is(err, artifact.ErrLost) || ctx.Err() != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		losses[ref] = err
		return nil
	})
	return losses, err
}

func (e *Executor) useArtifact(ctx context.Context, ref *pb.ArtifactRef, use ArtifactOperation) error {
	for count := 0; ; count++ {
		err := use(ctx, e.Build, ref)
		if !errors.Is(err, artifact.ErrLost) || ref.Producer == nil {
			return err
		}
		if count == maxRegenerationCount {
			return fmt.Errorf("%w; thread %d produced it on %s", err, ref.Producer.Id, ref.Node)
		}
		regenerated, reason := e.requestRegeneration(ctx, ref)
		if reason != nil && ctx.Err() != nil {
			return ctx.Err()
		} else if reason != nil {
			return &regenerationError{ref: ref, lostErr: err, answer: status.Convert(reason)}
		}
		ref = ref.CloneVT()
		ref.Node = regenerated.Node
	}
}

// requestRegeneration asks whichever node has the producer's shard, and follows the shard when it moves.
func (e *Executor) requestRegeneration(ctx context.Context, ref *pb.ArtifactRef) (*pb.ArtifactRef, error) {
	ticker := time.NewTicker(ownerPollInterval)
	defer ticker.Stop()
	for {
		if callee := e.Host.FindShardOwner(ids.Shard(ref.Producer.Shard)); callee != nil {
			regenerated, err := e.callRegenerate(ctx, callee, &pb.RegenerateRequest{Build: e.Build, Artifact: ref})
			if code := status.Code(err); code == codes.OK || code == codes.DataLoss || code == codes.FailedPrecondition {
				return regenerated, err
			}
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// callRegenerate ends early if callee loses the producer's shard. It has no timeout, because a failure between two
// calls would be lost, and a chain of regenerations would then begin again.
func (e *Executor) callRegenerate(ctx context.Context, callee *pb.Peer, request *pb.RegenerateRequest) (*pb.ArtifactRef, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for wakeup.SleepFor(ctx, ownerPollInterval) {
			if !callee.EqualVT(e.Host.FindShardOwner(ids.Shard(request.Artifact.Producer.Shard))) {
				cancel()
			}
		}
	}()
	return transport.CallNode(ctx, e.Shared.Peers, callee.Name, func(ctx context.Context, connection grpc.ClientConnInterface) (*pb.ArtifactRef, error) {
		return pb.NewRegenerationServiceClient(connection).Regenerate(ctx, request)
	})
}

// RegenerateArtifact produces ref again from the request that lineageRef refers to in store. lineageRef is nil if ref has none.
// Concurrent calls share one run, whose command stops and resumes with the build. If the first call's ctx ends, all return its error.
// The command runs only if admitCommand returns true. A run that fails ends with a call of handleFailure, which may block.
func (e *Executor) RegenerateArtifact(
	ctx context.Context, ref *pb.ArtifactRef, lineageRef *pb.LogEntryRef, store tieredlog.Store, admitCommand func(*pb.CommandRequest) bool,
	handleFailure func(error),
) (*pb.ArtifactRef, error) {
	// The key has the origin, because one lineage record may need the same digest from another.
	key := fmt.Sprintf("%d/%d/%x", ref.GetProducer().GetShard(), ref.GetCommandHash(), ref.GetDigest())
	regenerated, err, _ := e.regenerations.Do(key, func() (any, error) {
		regenerated, err := e.repeatRequest(ctx, ref, lineageRef, store, admitCommand)
		if err != nil {
			handleFailure(err)
		}
		return regenerated, cmp.Or(ctx.Err(), err)
	})
	return regenerated.(*pb.ArtifactRef), err
}

func (e *Executor) repeatRequest(
	ctx context.Context, ref *pb.ArtifactRef, lineageRef *pb.LogEntryRef, store tieredlog.Store, admitCommand func(*pb.CommandRequest) bool,
) (*pb.ArtifactRef, error) {
	request := &pb.Request{}
	if lineageRef != nil {
		if err := tieredlog.ReadReferencedEntry(lineageRef, store, request); err != nil {
			return nil, fmt.Errorf("read its lineage record: %w", err)
		}
	}
	if content, isWrite := request.GetKind().(*pb.Request_WriteArtifact); isWrite {
		return e.Artifacts.PutContent(e.Build, bytes.NewReader(content.WriteArtifact), false)
	}
	// Since the caller searched, the command may have run again: for another of its outputs, or in a
	// restarted thread, which may even have synced the artifact and so discarded the lineage record.
	if e.Artifacts.FetchArtifact(ctx, e.Build, ref) == nil {
		return &pb.ArtifactRef{Node: e.Node.Peer.Name}, nil
	}
	if lineageRef == nil {
		return nil, irreproducibleError{error: errors.New("it has no lineage record, because it had been synced")}
	}
	if !admitCommand(request.GetCommand()) {
		return nil, ErrNotAdmitted
	}
	job := &Job{Request: request.GetCommand(), Producer: ref.Producer, regeneratedArtifact: ref}
	e.Host.TraceRegeneration(job)
	result, err := e.prepareJob(ctx, job, time.Now())
	if result == nil && err == nil {
		result, err = e.runStagedJob(ctx, job)
	}
	if err != nil {
		return nil, err
	}
	for _, output := range result.Outputs {
		if bytes.Equal(output.Artifact.Digest, ref.Digest) {
			return output.Artifact, nil
		}
	}
	err = fmt.Errorf("command %q exited with code %d and did not produce the same digest", request.GetCommand().Argv, result.ExitCode)
	return nil, irreproducibleError{err}
}
