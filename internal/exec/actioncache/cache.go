// Package actioncache keeps the results of commands for a whole pool.
//
// The node that rendezvous hashing of a command's key ranks first holds a record of its last runs. Each run lists
// its dependencies, which the asking node compares with its own tree and files. The outputs stay on the node that
// produced them. Nothing is replicated or synced: whatever is lost, damaged or unreachable is a miss.
package actioncache

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/exec/userfilecache"
	"allstop/internal/net/membership"
	"allstop/internal/net/mesh"
	"allstop/internal/net/transport"
	"allstop/internal/store/artifact"
)

const (
	// callTimeout bounds the wait for a node that is silent, and has not been declared dead.
	callTimeout = 5 * time.Second
	// verifiedBytesPerSecond is a rate of hashing outputs that a healthy node exceeds.
	verifiedBytesPerSecond = 50 << 20
)

// Config holds the dependencies of a Cache.
type Config struct {
	// Directory holds this node's part of the cache, on the file system of its artifact store.
	Directory string
	// Capacity bounds the bytes in Directory.
	Capacity  int64
	NodeName  ids.Node
	Artifacts *artifact.Service
	Peers     *transport.Peers
	// Mesh may be nil if the pool has no other node.
	Mesh *mesh.Mesh
	// ListNodes is as in artifact.Pool.
	ListNodes func() []*pb.NodeStatus
}

// Cache is one node's access to the cache, and its part of it. It is safe for concurrent use.
type Cache struct {
	pb.UnimplementedActionCacheServiceServer
	config      Config
	disk        *disk
	routedCalls *routedCalls
	// recordLocks is indexed by the first byte of a key.
	recordLocks [256]sync.RWMutex
}

// Open opens or creates this node's part of the cache.
func Open(config Config) (*Cache, error) {
	opened, err := openDisk(config.Directory, config.Capacity)
	if err != nil {
		return nil, fmt.Errorf("open action cache %s: %w", config.Directory, err)
	}
	c := &Cache{config: config, disk: opened}
	if config.Mesh != nil {
		c.routedCalls = newRoutedCalls(config.Mesh, c)
	}
	return c, nil
}

// ReclaimSpace evicts half of this node's part.
func (c *Cache) ReclaimSpace() {
	c.disk.mutex.Lock()
	defer c.disk.mutex.Unlock()
	c.disk.evictFilesLocked(c.disk.size / 2)
}

// FindResult returns the newest result under key for whose dependencies findDifference returns "", with its outputs
// pinned for build. Otherwise it returns why the command must run, and only then do the dependencies remain valid.
func (c *Cache) FindResult(ctx context.Context, key Key, build ids.Build, findDifference func([]*pb.Dependency) string) (_ *pb.CommandResult, reason string) {
	entry, reason := c.findEntry(ctx, &pb.ListEntriesRequest{Key: key[:]}, build, func(entry *pb.CacheEntry) string { return findDifference(entry.Dependencies) })
	defer entry.ReturnToVTPool()
	return entry.GetResult(), reason
}

// findEntry is FindResult for whole entries.
func (c *Cache) findEntry(ctx context.Context, request *pb.ListEntriesRequest, build ids.Build, findDifference func(*pb.CacheEntry) string) (_ *pb.CacheEntry, reason string) {
	owner := c.findOwner(Key(request.Key))
	record, err := callNode(ctx, c, owner, 0, request, c.listEntries, pb.ActionCacheServiceClient.ListEntries)
	if err != nil {
		reason = fmt.Sprintf("the cache on %s did not answer: %s", owner, status.Convert(err).Message())
	}
	for _, packed := range record.GetEntries() {
		entry, err := unpackEntry(packed)
		if err != nil || !bytes.Equal(entry.Key, request.Key) && (len(request.SecondKey) == 0 || !bytes.Equal(entry.Key, request.SecondKey)) {
			reason = cmp.Or(reason, "its entry in the cache is damaged")
		} else if difference := findDifference(entry); difference != "" {
			reason = cmp.Or(reason, difference)
		} else if err := c.claimResult(ctx, build, entry.Result); err != nil {
			reason = fmt.Sprintf("its cached outputs on %s are unavailable: %s", entry.Result.Node, status.Convert(err).Message())
		} else {
			hitCount.Inc()
			return entry, ""
		}
	}
	missCount.Inc()
	return nil, cmp.Or(reason, "the cache has no run of this command with the same directory, environment, declared files, user and processor")
}

func unpackEntry(packed *pb.PackedEntry) (*pb.CacheEntry, error) {
	entry := pb.CacheEntryFromVTPool()
	err := userfilecache.DecodeMessage(packed.Content, entry)
	if err == nil && entry.Result == nil {
		err = errors.New("the entry has no result")
	}
	return entry, err
}

// claimResult replaces the handles in result with ones that are valid for build.
func (c *Cache) claimResult(ctx context.Context, build ids.Build, result *pb.CommandResult) error {
	if len(result.Outputs) == 0 {
		return nil
	}
	claim := &pb.OutputClaim{Build: build}
	for _, output := range result.Outputs {
		claim.Artifacts = append(claim.Artifacts, output.Artifact)
	}
	claim, err := callNode(ctx, c, result.Node, sumOutputSizes(result), claim, c.claimOutputs, pb.ActionCacheServiceClient.ClaimOutputs)
	for index, ref := range claim.GetArtifacts() {
		ref.HasChangedInputs = result.Outputs[index].Artifact.HasChangedInputs
		result.Outputs[index].Artifact = ref
	}
	return err
}

func sumOutputSizes(result *pb.CommandResult) (size int64) {
	for _, output := range result.Outputs {
		size += output.Artifact.Size + blockSize
	}
	return size
}

// AddResult stores the result of a command that has just run on this node.
func (c *Cache) AddResult(ctx context.Context, key Key, dependencies []*pb.Dependency, result *pb.CommandResult) error {
	if err := c.keepOutputs(result); err != nil {
		return err
	}
	return c.sendEntry(ctx, key, 0, &pb.CacheEntry{Dependencies: dependencies, Result: &pb.CommandResult{
		Stdout: result.Stdout, Stderr: result.Stderr, Outputs: result.Outputs, Changes: result.Changes, Updates: result.Updates, Node: c.config.NodeName,
	}})
}

// keepOutputs makes the outputs of result, which this node has, outlive their build.
func (c *Cache) keepOutputs(result *pb.CommandResult) error {
	if size := sumOutputSizes(result); size > c.config.Capacity/2 {
		return fmt.Errorf("its outputs take %d bytes, which is more than half of the node's cache", size)
	}
	for _, output := range result.Outputs {
		ref := output.Artifact
		if err := c.disk.replaceFile(getOutputName(ref), ref.Size, func(path string) error { return c.config.Artifacts.LinkCopy(ref, path) }); err != nil {
			return err
		}
	}
	return nil
}

// sendEntry gives entry to the owner of key.
func (c *Cache) sendEntry(ctx context.Context, key Key, selector uint64, entry *pb.CacheEntry) error {
	entry.Key = key[:]
	conditions := &pb.CacheEntry{Dependencies: entry.Dependencies}
	if run := entry.SharedRun; run != nil {
		conditions.SharedRun = &pb.SharedRun{Variables: run.Variables, Trace: run.Trace}
	}
	encoded, err := conditions.MarshalVT()
	if err != nil {
		return err
	}
	packed := &pb.PackedEntry{Digest: new(sha256.Sum256(encoded))[:], Content: userfilecache.EncodeMessage(entry), Selector: selector}
	if size := len(packed.Content); size > limits.CacheEntrySize {
		return fmt.Errorf("its entry takes %d bytes, which exceeds the limit of %d", size, limits.CacheEntrySize)
	}
	_, err = callNode(ctx, c, c.findOwner(key), 0, &pb.AddEntryRequest{Key: key[:], Entry: packed}, c.addEntry, pb.ActionCacheServiceClient.AddEntry)
	return err
}

func isDead(node *pb.NodeStatus) bool { return node.Health == pb.NodeHealth_NODE_HEALTH_DEAD }

// findOwner returns the name of the node that holds the record of key.
func (c *Cache) findOwner(key Key) ids.Node {
	owner, bestScore := c.config.NodeName, uint64(0)
	for _, node := range c.config.ListNodes() {
		name := node.Record.Peer.Name
		if score := membership.NewCandidate(membership.HashName(name)).ComputeScore(binary.LittleEndian.Uint64(key[:])); score >= bestScore && !isDead(node) {
			owner, bestScore = name, score
		}
	}
	return owner
}

// callNode passes request to callLocally if name is this node, and otherwise to callRemotely. The callee hashes verifiedSize bytes.
func callNode[Request, Response any](
	ctx context.Context, c *Cache, name ids.Node, verifiedSize int64, request Request, callLocally func(Request) (*Response, error),
	callRemotely func(pb.ActionCacheServiceClient, context.Context, Request, ...grpc.CallOption) (*Response, error),
) (*Response, error) {
	if name == c.config.NodeName {
		return callLocally(request)
	}
	if !slices.ContainsFunc(c.config.ListNodes(), func(node *pb.NodeStatus) bool { return node.Record.Peer.Name == name && !isDead(node) }) {
		return nil, errors.New("the node is dead")
	}
	verificationTime := time.Duration(verifiedSize/verifiedBytesPerSecond) * time.Second
	ctx, cancel := context.WithTimeout(ctx, callTimeout+verificationTime)
	defer cancel()
	response := new(Response)
	if isAnswered, err := c.routedCalls.callNode(ctx, name, newCall(request), routedTimeout+verificationTime, any(response).(message)); isAnswered {
		return response, err
	}
	return transport.CallNode(ctx, c.config.Peers, name, func(ctx context.Context, connection grpc.ClientConnInterface) (*Response, error) {
		return callRemotely(pb.NewActionCacheServiceClient(connection), ctx, request)
	})
}
