package controller

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/durablefile"
	"allstop/internal/base/pb"
	"allstop/internal/control/consensus"
	"allstop/internal/control/poolstate"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

// Raft commits nothing during an election. An audit record that a pause or resume waits for is therefore also written to a
// file on a majority of the controllers, which needs no leader. Each of them proposes it until Raft has it, and its stamp
// makes it take effect once.

const (
	auditCopyDirectory = "pending-audit"
	auditCopySuffix    = ".record"
)

func newAuditCopyCommand(copied *pb.AuditRecordCopy) *pb.PoolCommand {
	command := newAuditCommand(copied.Record)
	command.Request = poolstate.NewStampedRequest(copied.Stamp, fmt.Sprint("audit record ", copied.Stamp.GetId()))
	return command
}

// waitForDurableRecord returns once the disks of a majority of the controllers have copied. saved is the result of its startAuditWrite.
func (c *controller) waitForDurableRecord(ctx context.Context, copied *pb.AuditRecordCopy, saved chan struct{}) error {
	return runWithFallback(ctx, func(ctx context.Context) error { return c.waitForAuditWrite(ctx, saved) }, func(ctx context.Context) error {
		_, err := callMajority(ctx, c, false, func(ctx context.Context, member consensus.Member) (*pb.Empty, error) {
			if member.Name == c.name {
				return &pb.Empty{}, c.storeAuditCopy(copied)
			}
			client, err := c.getPeerClient(member)
			if err != nil {
				return nil, err
			}
			return client.StoreAuditRecord(ctx, copied)
		})
		return err
	})
}

// forwardAuditRecord returns once a majority of the controllers propose copied, this one included. It waits for no disk.
func (c *controller) forwardAuditRecord(ctx context.Context, copied *pb.AuditRecordCopy) error {
	_, err := callMajority(ctx, c, false, func(ctx context.Context, member consensus.Member) (*pb.Empty, error) {
		if member.Name == c.name {
			return &pb.Empty{}, nil
		}
		client, err := c.getPeerClient(member)
		if err != nil {
			return nil, err
		}
		return client.ForwardAuditRecord(ctx, copied)
	})
	return status.FromContextError(err).Err()
}

func checkAuditCopy(ctx context.Context, request *pb.AuditRecordCopy) error {
	_, err := transport.RequireRole(ctx, identity.RoleController)
	if err == nil && (request.Record == nil || request.Stamp == nil) {
		return status.Error(codes.InvalidArgument, "the copy of an audit record needs a record and a stamp")
	}
	return err
}

func (s *controllerService) ForwardAuditRecord(ctx context.Context, request *pb.AuditRecordCopy) (*pb.Empty, error) {
	if err := checkAuditCopy(ctx, request); err != nil {
		return nil, err
	}
	s.controller.startAuditWrite(newAuditCopyCommand(request), nil)
	return &pb.Empty{}, nil
}

func (s *controllerService) StoreAuditRecord(ctx context.Context, request *pb.AuditRecordCopy) (*pb.Empty, error) {
	if err := checkAuditCopy(ctx, request); err != nil {
		return nil, err
	}
	return &pb.Empty{}, s.controller.storeAuditCopy(request)
}

func (c *controller) storeAuditCopy(copied *pb.AuditRecordCopy) error {
	directory := filepath.Join(c.config.DataDirectory, auditCopyDirectory)
	path := filepath.Join(directory, fmt.Sprint(copied.Stamp.Id, auditCopySuffix))
	// A caller without a majority repeats its request.
	c.auditWrites.copyMutex.Lock()
	defer c.auditWrites.copyMutex.Unlock()
	if _, err := os.Stat(path); err == nil {
		return durablefile.SyncDirectory(directory)
	}
	encoded, err := proto.Marshal(copied)
	if err == nil {
		err = durablefile.CreateDirectory(directory, 0o700)
	}
	if err == nil {
		err = durablefile.ReplaceFile(path, encoded, 0o600)
	}
	if err == nil {
		c.proposeAuditCopy(path, copied)
	}
	return err
}

// proposeAuditCopy removes the file at path once Raft has its record.
func (c *controller) proposeAuditCopy(path string, copied *pb.AuditRecordCopy) {
	saved := c.startAuditWrite(newAuditCopyCommand(copied), nil)
	go func() {
		if c.waitForAuditWrite(c.coordinators.ctx, saved) == nil {
			_ = os.Remove(path) // The next start would propose it again, without an effect.
		}
	}()
}

// proposeStoredAuditCopies continues with the files that an earlier run has left.
func (c *controller) proposeStoredAuditCopies(context.Context) {
	directory := filepath.Join(c.config.DataDirectory, auditCopyDirectory)
	entries, _ := os.ReadDir(directory) // It exists only after the first copy.
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), auditCopySuffix) {
			continue
		}
		path, copied := filepath.Join(directory, entry.Name()), &pb.AuditRecordCopy{}
		encoded, err := os.ReadFile(path)
		if err == nil {
			err = proto.Unmarshal(encoded, copied)
		}
		if err != nil || copied.Record == nil {
			slog.Warn("cannot read the copy of an audit record", "path", path, "error", err)
			continue
		}
		c.proposeAuditCopy(path, copied)
	}
}
