package controller

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/control/poolstate"
	"allstop/internal/net/transport"
)

// This file applies each client's request at most once, and never after a later one for the same subject.

func (s *poolService) CreateRequestStamp(ctx context.Context, _ *pb.Empty) (*pb.RequestStamp, error) {
	if _, err := s.controller.synchronizeForUser(ctx); err != nil {
		return nil, err
	}
	return s.controller.state.NewRequestStamp(), nil
}

func formatNodeSubject(node ids.Node) string { return "node " + string(node) }

// stampCommand gives command the stamp of the call, or a new one if the call has none.
func (c *controller) stampCommand(ctx context.Context, subject string, command *pb.PoolCommand) error {
	stamp := c.state.NewRequestStamp()
	for _, encoded := range metadata.ValueFromIncomingContext(ctx, transport.RequestStampKey) {
		if err := proto.Unmarshal([]byte(encoded), stamp); err != nil {
			return status.Errorf(codes.InvalidArgument, "decode the request's stamp: %v", err)
		}
	}
	command.Request = poolstate.NewStampedRequest(stamp, subject)
	return nil
}

// applyRequest is applyAuditedCommand for a change of the object that subject names. A repetition succeeds without an effect.
func (c *controller) applyRequest(ctx context.Context, subject string, record *pb.AuditRecord, command *pb.PoolCommand) error {
	if err := c.stampCommand(ctx, subject, command); err != nil {
		return err
	}
	result, err := c.applyAuditedCommand(ctx, record, command)
	if errors.Is(result.Err, poolstate.ErrRepeated) || errors.Is(result.Err, poolstate.ErrSuperseded) {
		return nil
	}
	return err
}

// changeMember saves record and calls change, which must be idempotent, unless a later request has changed the
// controller called name. It withdraws the record if the change is refused. The argument of change reports a request that arrives meanwhile.
func (c *controller) changeMember(ctx context.Context, name string, record *pb.AuditRecord, change func(isObsolete func() bool) (isRefused bool, err error)) error {
	command := newAuditCommand(record)
	if err := c.stampCommand(ctx, "controller "+name, command); err != nil {
		return err
	}
	isObsolete := func() bool { return c.state.IsSuperseded(command.Request) }
	switch result, err := c.applyClientCommand(ctx, command); {
	case errors.Is(result.Err, poolstate.ErrSuperseded):
		return nil
	case errors.Is(result.Err, poolstate.ErrRepeated):
		isRefused, err := change(isObsolete)
		if !isRefused {
			logAuditRecord(record) // As in applyAuditedCommand
		}
		return err
	case err != nil:
		return err
	}
	isRefused, err := change(isObsolete)
	if isRefused {
		withdrawal := &pb.PoolCommand{Kind: &pb.PoolCommand_WithdrawAuditRecord{WithdrawAuditRecord: record}}
		_ = c.waitForAuditWrite(ctx, c.startAuditWrite(withdrawal, nil)) // The write goes on after a failure.
		return err
	}
	logAuditRecord(record)
	return err
}
