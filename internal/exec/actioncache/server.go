package actioncache

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

// ListEntries implements pb.ActionCacheServiceServer.
func (c *Cache) ListEntries(ctx context.Context, request *pb.ListEntriesRequest) (*pb.CacheRecord, error) {
	return serveNode(ctx, request, c.listEntries)
}

// AddEntry implements pb.ActionCacheServiceServer.
func (c *Cache) AddEntry(ctx context.Context, request *pb.AddEntryRequest) (*pb.Empty, error) {
	return serveNode(ctx, request, c.addEntry)
}

// ClaimOutputs implements pb.ActionCacheServiceServer.
func (c *Cache) ClaimOutputs(ctx context.Context, request *pb.OutputClaim) (*pb.OutputClaim, error) {
	return serveNode(ctx, request, c.claimOutputs)
}

func serveNode[Request, Response any](ctx context.Context, request Request, serve func(Request) (*Response, error)) (*Response, error) {
	if _, err := transport.RequireRole(ctx, identity.RoleNode); err != nil {
		return nil, err
	}
	return serve(request)
}

func getRecordName(key []byte) string          { return fmt.Sprintf("record-%x", key) }
func getOutputName(ref *pb.ArtifactRef) string { return fmt.Sprintf("output-%x", ref.GetDigest()) }

func checkKey(key []byte) error {
	if len(key) != len(Key{}) {
		return status.Errorf(codes.InvalidArgument, "key has %d bytes, expected %d", len(key), len(Key{}))
	}
	return nil
}

func (c *Cache) listEntries(request *pb.ListEntriesRequest) (*pb.CacheRecord, error) {
	if err := checkKey(request.Key); err != nil {
		return nil, err
	}
	c.recordLocks[request.Key[0]].RLock()
	defer c.recordLocks[request.Key[0]].RUnlock()
	entries := c.readRecord(request.Key).Entries
	if len(request.SecondKey) > 0 {
		entries = append(entries, c.readRecord(request.SecondKey).Entries...)
	}
	selected := slices.DeleteFunc(slices.Clone(entries), func(entry *pb.PackedEntry) bool { return entry.Selector != request.Selector })
	if len(selected) == 0 {
		// It tells the caller what has changed.
		selected = entries[:min(len(entries), 1)]
	}
	return &pb.CacheRecord{Entries: selected[:min(len(selected), limits.CachedRunCount)]}, nil
}

// readRecord returns an empty record for a file that is absent or damaged.
func (c *Cache) readRecord(key []byte) *pb.CacheRecord {
	record := &pb.CacheRecord{}
	if encoded, err := os.ReadFile(c.disk.useFile(getRecordName(key))); err != nil || record.UnmarshalVT(encoded) != nil {
		return &pb.CacheRecord{}
	}
	return record
}

func (c *Cache) addEntry(request *pb.AddEntryRequest) (*pb.Empty, error) {
	if err := checkKey(request.Key); err != nil {
		return nil, err
	}
	c.recordLocks[request.Key[0]].Lock()
	defer c.recordLocks[request.Key[0]].Unlock()
	older := slices.DeleteFunc(c.readRecord(request.Key).Entries, func(entry *pb.PackedEntry) bool { return bytes.Equal(entry.Digest, request.Entry.GetDigest()) })
	record, selectedCount, size := &pb.CacheRecord{}, 0, 0
	for _, entry := range slices.Insert(older, 0, request.Entry) {
		if entry.GetSelector() == request.Entry.GetSelector() {
			if selectedCount++; selectedCount > limits.CachedRunCount {
				continue
			}
		}
		if size += entry.SizeVT(); len(record.Entries) < limits.SharedRunCount && size <= 2*limits.CachedRunCount*limits.CacheEntrySize {
			record.Entries = append(record.Entries, entry)
		}
	}
	encoded, err := record.MarshalVT()
	if err != nil {
		return nil, err
	}
	return &pb.Empty{}, c.disk.replaceFile(getRecordName(request.Key), int64(len(encoded)), func(path string) error { return os.WriteFile(path, encoded, 0o600) })
}

func (c *Cache) claimOutputs(request *pb.OutputClaim) (*pb.OutputClaim, error) {
	response := &pb.OutputClaim{}
	for _, ref := range request.Artifacts {
		path := c.disk.useFile(getOutputName(ref))
		if path == "" {
			return nil, status.Error(codes.NotFound, "they were evicted")
		}
		restored, err := c.config.Artifacts.RestoreCopy(request.Build, ref, path)
		if err != nil {
			return nil, status.Error(codes.NotFound, err.Error())
		}
		response.Artifacts = append(response.Artifacts, restored)
	}
	return response, nil
}
