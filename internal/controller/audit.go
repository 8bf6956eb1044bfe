package controller

import (
	"context"
	"log/slog"
	"strings"
	"time"

	"allstop/internal/identity"
	"allstop/internal/pb"
	"allstop/internal/poolstate"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// No action precedes its audit record. A change of the pool's state shares one Raft entry with its record, and
// any other action waits for an entry that holds only the record.

const maxAuditDetailLength = 256

func newAuditRecord(user identity.Identity, action string, build uint64, detail string) *pb.AuditRecord {
	detail = strings.ToValidUTF8(detail[:min(len(detail), maxAuditDetailLength)], "")
	return &pb.AuditRecord{TimeUnixMs: time.Now().UnixMilli(), User: user.Name, Action: action, Build: build, Detail: detail}
}

// applyAuditedCommand is applyClientCommand, and keeps record if command succeeds.
func (c *controller) applyAuditedCommand(ctx context.Context, record *pb.AuditRecord, command *pb.PoolCommand) (poolstate.Result, error) {
	command.AuditRecord = record
	// A command outlives a client that cancels, so its record must still reach the log.
	result, err := c.applyClientCommand(context.WithoutCancel(ctx), command)
	if err == nil {
		record.Build = result.Record.GetId()
		logAuditRecord(record)
	}
	return result, err
}

// saveAuditRecord returns once the log and a majority of the controllers have record.
func (c *controller) saveAuditRecord(ctx context.Context, record *pb.AuditRecord) error {
	err := c.replicateAuditRecord(ctx, record)
	if err == nil {
		logAuditRecord(record)
	}
	return err
}

func (c *controller) replicateAuditRecord(ctx context.Context, record *pb.AuditRecord) error {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	_, err := c.applyCommand(ctx, &pb.PoolCommand{Kind: &pb.PoolCommand_Audit{Audit: &pb.AuditRecordList{Records: []*pb.AuditRecord{record}}}})
	return c.convertError(err)
}

// auditAccess is saveAuditRecord for an action on a build.
func (c *controller) auditAccess(ctx context.Context, access buildAccess, action, detail string) error {
	return c.saveAuditRecord(ctx, newAuditRecord(access.user, action, access.record.Id, detail))
}

// auditCall is auditAccess followed by call, but withdraws the record if call is refused. A call that was
// interrupted may have taken effect, so its record stays.
func (c *controller) auditCall(ctx context.Context, access buildAccess, action, detail string, call func() error) error {
	record := newAuditRecord(access.user, action, access.record.Id, detail)
	if err := c.replicateAuditRecord(ctx, record); err != nil {
		return err
	}
	err := call()
	switch status.Code(err) {
	case codes.OK, codes.Canceled, codes.DeadlineExceeded, codes.Unavailable:
		logAuditRecord(record)
	default:
		// After an error, the record of a request without an effect remains.
		_, _ = c.applyClientCommand(ctx, &pb.PoolCommand{Kind: &pb.PoolCommand_WithdrawAuditRecord{WithdrawAuditRecord: record}})
	}
	return err
}

func logAuditRecord(record *pb.AuditRecord) {
	slog.Info("audit", "user", record.User, "action", record.Action, "build", record.Build, "detail", record.Detail)
}
