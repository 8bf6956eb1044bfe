package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/artifact"
	"allstop/internal/identity"
	"allstop/internal/pb"
	"allstop/internal/tieredlog"
	"allstop/internal/transport"
)

const (
	// maxRegenerationCount bounds how often one use of an artifact may find it lost again.
	maxRegenerationCount = 3
	// ownerPollInterval is how often a request that was refused checks whether the producer's shard has moved.
	ownerPollInterval = 200 * time.Millisecond
	// regenerationCallTimeout does the same for a node that is silent. The next call rejoins the regeneration.
	regenerationCallTimeout = 3 * time.Second
)

// regenerationError reports that ref is lost, and that its recipe did not produce it again.
type regenerationError struct {
	ref     *pb.ArtifactRef
	lostErr error
	reason  string
}

func (e *regenerationError) Error() string {
	return fmt.Sprintf("%v; thread %d produced it on %s, and %s", e.lostErr, e.ref.Producer.Id, e.ref.Node, e.reason)
}

func (e *regenerationError) Unwrap() error { return e.lostErr }

// useArtifact calls use, and if the artifact is lost, has it regenerated and calls use again.
func (b *build) useArtifact(ctx context.Context, ref *pb.ArtifactRef, use func(*pb.ArtifactRef) error) error {
	for count := 0; ; count++ {
		err := use(ref)
		if !errors.Is(err, artifact.ErrLost) || ref.Producer == nil {
			return err
		}
		if count == maxRegenerationCount {
			return fmt.Errorf("%w; thread %d produced it on %s", err, ref.Producer.Id, ref.Node)
		}
		regenerated, reason := b.requestRegeneration(ctx, ref)
		if reason != nil {
			return &regenerationError{ref: ref, lostErr: err, reason: status.Convert(reason).Message()}
		}
		ref = ref.CloneVT()
		ref.Node = regenerated.Node
	}
}

// requestRegeneration asks whichever node has the producer's shard, and follows the shard when it moves.
func (b *build) requestRegeneration(ctx context.Context, ref *pb.ArtifactRef) (*pb.ArtifactRef, error) {
	getOwner := func() (owner *pb.Peer) {
		b.runLocked(func() { owner = b.getOwner(ref.Producer.Shard) })
		return owner
	}
	ticker := time.NewTicker(ownerPollInterval)
	defer ticker.Stop()
	for {
		if callee := getOwner(); callee != nil {
			regenerated, err := b.node.callRegenerate(ctx, callee, &pb.RegenerateRequest{Build: b.id, Artifact: ref})
			if code := status.Code(err); code == codes.OK || code == codes.DataLoss {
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

func (n *node) callRegenerate(ctx context.Context, callee *pb.Peer, request *pb.RegenerateRequest) (*pb.ArtifactRef, error) {
	ctx, cancel := context.WithTimeout(ctx, regenerationCallTimeout)
	defer cancel()
	return artifact.CallNode(ctx, n.artifacts, callee.Name, func(ctx context.Context, connection grpc.ClientConnInterface) (*pb.ArtifactRef, error) {
		return pb.NewRegenerationServiceClient(connection).Regenerate(ctx, request)
	})
}

// Regenerate implements pb.RegenerationServiceServer.
func (n *node) Regenerate(ctx context.Context, request *pb.RegenerateRequest) (*pb.ArtifactRef, error) {
	if _, err := transport.RequireRole(ctx, identity.RoleNode); err != nil {
		return nil, err
	}
	ref, shardID := request.Artifact, request.Artifact.GetProducer().GetShard()
	var host *shardHost
	var recipe *pb.LogEntryRef
	b := n.findBuild(request.Build)
	if b != nil {
		b.runLocked(func() {
			if host = b.findRunningShard(shardID); host != nil {
				recipe = host.shard.FindRecipe(ref.GetDigest())
			}
		})
	}
	if host == nil {
		return nil, status.Errorf(codes.Unavailable, "shard %d of build %d is not open on this node", shardID, request.Build)
	}
	// The regeneration belongs to the build, so it outlives a caller that cancels.
	// The key has the shard, because one shard's recipe may need the same digest from another.
	regenerated, err, _ := b.regenerations.Do(fmt.Sprintf("%d/%x", shardID, ref.Digest), func() (any, error) { return b.followRecipe(recipe, ref) })
	if b.ctx.Err() != nil {
		return nil, status.Error(codes.Unavailable, b.ctx.Err().Error())
	}
	if err != nil {
		return nil, status.Errorf(codes.DataLoss, "its regeneration failed: %v", err)
	}
	return regenerated.(*pb.ArtifactRef), nil
}

// followRecipe runs a command in the build's group, so that it stops and resumes with the build. recipeRef may be nil.
func (b *build) followRecipe(recipeRef *pb.LogEntryRef, ref *pb.ArtifactRef) (*pb.ArtifactRef, error) {
	recipe := &pb.Request{}
	if recipeRef != nil {
		if err := tieredlog.ReadReferencedEntry(recipeRef, segmentStore{b.ctx, b}, recipe); err != nil {
			return nil, fmt.Errorf("read its recipe: %w", err)
		}
	}
	if content, isWrite := recipe.GetKind().(*pb.Request_WriteArtifact); isWrite {
		return b.node.artifacts.PutContent(b.id, bytes.NewReader(content.WriteArtifact), false)
	}
	// Since the caller searched, the command may have run again: for another of its outputs, or in a
	// restarted thread, which may even have synced the artifact and so discarded the recipe.
	if b.node.artifacts.FetchArtifact(b.ctx, b.id, ref) == nil {
		return &pb.ArtifactRef{Node: b.node.record.Peer.Name}, nil
	}
	if recipeRef == nil {
		return nil, errors.New("it has no recipe, because it had been synced")
	}
	result, err := b.executeCommand(b.ctx, &commandRun{request: recipe.GetCommand(), producer: ref.Producer})
	if err != nil {
		return nil, err
	}
	for _, output := range result.Outputs {
		if bytes.Equal(output.Artifact.Digest, ref.Digest) {
			return output.Artifact, nil
		}
	}
	return nil, fmt.Errorf("command %q exited with code %d and did not produce the same digest", recipe.GetCommand().Argv, result.ExitCode)
}
