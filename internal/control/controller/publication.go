package controller

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/filetree"
	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/net/transport"
)

const (
	// publicationTimeout bounds the search of one build. The client then turns to another controller.
	publicationTimeout = 20 * time.Second
	// publicationCallTimeout bounds the first round of a search, and each further round gets that much more.
	publicationCallTimeout = time.Second
	// publicationRetryInterval separates two rounds.
	publicationRetryInterval = 50 * time.Millisecond
)

// IsPublished implements artifact.Access.
func (c *controller) IsPublished(ctx context.Context, builds []ids.Build, digest []byte) (bool, error) {
	if slices.ContainsFunc(builds, func(build ids.Build) bool { return c.findRunningBuild(build) == nil }) {
		return true, nil
	}
	var lastError error
	for _, build := range builds {
		isPublished, err := c.searchPublications(ctx, build, digest)
		if isPublished {
			return true, nil
		} else if err != nil {
			lastError = err
		}
	}
	return false, lastError
}

// findRunningBuild returns nil if no thread of build can run: it is reserved or queued, or has ended.
func (c *controller) findRunningBuild(build ids.Build) *pb.BuildRecord {
	if record, err := c.state.FindBuild(build); err == nil && record.End == nil && !record.Queued {
		return record
	}
	return nil
}

// searchPublications returns false only once the owner of each shard has said so. From the second round on it
// also asks the backups of the remaining shards, so a published artifact does not wait for a recovery.
func (c *controller) searchPublications(ctx context.Context, build ids.Build, digest []byte) (bool, error) {
	deadline, excluded := time.Now().Add(publicationTimeout), map[uint32]bool{}
	for round := 1; ; round++ {
		record := c.findRunningBuild(build)
		if record == nil {
			return true, nil
		}
		shardsByNode := map[ids.Node][]*pb.Shard{}
		for _, shard := range record.Shards {
			if shard.Active == nil || excluded[shard.Id] {
				continue
			}
			peers := []*pb.Peer{shard.Active.Owner}
			if round > 1 {
				peers = append(peers, shard.Active.Backups...)
			}
			for _, peer := range peers {
				shardsByNode[peer.Name] = append(shardsByNode[peer.Name], shard)
			}
		}
		if c.queryPublications(ctx, time.Duration(round)*publicationCallTimeout, build, digest, shardsByNode, excluded) {
			return true, nil
		}
		isPending := slices.ContainsFunc(record.Shards, func(shard *pb.Shard) bool { return shard.Active != nil && !excluded[shard.Id] })
		if !isPending || round == 2 {
			if isListed, err := c.isInWorkspace(ctx, record, digest); isListed || !isPending {
				return isListed, err
			}
		}
		if time.Now().After(deadline) {
			return false, status.Errorf(codes.Unavailable, "cannot tell whether build b-%d has synced artifact %x: no answer for a shard on %s",
				build, digest, ids.JoinNodes(slices.Sorted(maps.Keys(shardsByNode))))
		}
		if round > 1 && !wakeup.SleepFor(ctx, time.Duration(round)*publicationRetryInterval) {
			return false, status.FromContextError(ctx.Err()).Err()
		}
	}
}

// queryPublications reports whether a node has found digest in its shards. It adds those without it to excluded.
func (c *controller) queryPublications(ctx context.Context, timeout time.Duration, build ids.Build, digest []byte, shardsByNode map[ids.Node][]*pb.Shard, excluded map[uint32]bool) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	responses := make(chan *pb.FindPublicationResponse, len(shardsByNode))
	for node, shards := range shardsByNode {
		go func() {
			// The shards of a node that fails remain for the next round.
			response, _ := transport.CallNode(ctx, c.peers, node, func(ctx context.Context, connection grpc.ClientConnInterface) (*pb.FindPublicationResponse, error) {
				return pb.NewPublicationServiceClient(connection).FindPublication(ctx, &pb.FindPublicationRequest{Build: build, Digest: digest, Shards: shards})
			})
			responses <- response
		}()
	}
	for range shardsByNode {
		response := <-responses
		if response.GetIsPublished() {
			return true
		}
		for _, shard := range response.GetExcludedShards() {
			excluded[shard] = true
		}
	}
	return false
}

// isInWorkspace reports whether digest is that of a file which the submission of record has synced.
func (c *controller) isInWorkspace(ctx context.Context, record *pb.BuildRecord, digest []byte) (bool, error) {
	ref := record.Program.GetWorkspace()
	if ref == nil {
		return false, nil
	}
	manifest, err := c.artifacts.ReadArtifact(ctx, record.Id, ref)
	if err != nil {
		return false, err
	}
	files, err := filetree.ParseWorkspaceManifest(manifest)
	return slices.ContainsFunc(files, func(file *pb.WorkspaceFile) bool { return bytes.Equal(file.Artifact.GetDigest(), digest) }), err
}
