package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/control/consensus"
	"allstop/internal/control/coordinator"
	"allstop/internal/control/poolstate"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

// This file gives access to the pool state. The exported methods implement coordinator.Pool,
// artifact.Pool and artifact.Access.

const (
	// readTimeout is below the time after which a client takes a controller for silent.
	readTimeout = 2 * time.Second
	// writeTimeout covers an election on slow disks. A client repeats a write that has timed out.
	writeTimeout = 10 * time.Second

	maxUploadIDLength = 128
)

// applyCommand returns the result of command once this controller has applied it, or its refusal.
func (c *controller) applyCommand(ctx context.Context, command *pb.PoolCommand) (poolstate.Result, error) {
	command.TimeUnixMs = c.raft.GetTimeBounds().Latest.UnixMilli()
	data, err := proto.Marshal(command)
	if err != nil {
		return poolstate.Result{}, err
	}
	for {
		value, err := c.raft.ProposeCommand(ctx, data)
		if errors.Is(err, consensus.ErrResultLost) {
			continue
		}
		if err != nil {
			return poolstate.Result{}, err
		}
		result := value.(poolstate.Result)
		return result, result.Err
	}
}

// applyClientCommand is applyCommand with a timeout and gRPC status errors. On return the nodes and
// coordinators of this controller reflect the command.
func (c *controller) applyClientCommand(ctx context.Context, command *pb.PoolCommand) (poolstate.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	result, err := c.applyCommand(ctx, command)
	if err != nil {
		return result, c.convertError(err)
	}
	c.reconcileState()
	return result, nil
}

// convertError turns an error of poolstate or consensus into a gRPC status error.
func (c *controller) convertError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, poolstate.ErrNotFound):
		return status.Error(codes.NotFound, err.Error())
	case errors.Is(err, poolstate.ErrOvertaken):
		return status.Error(codes.Aborted, err.Error())
	case errors.Is(err, poolstate.ErrConflict), errors.Is(err, poolstate.ErrStampExpired), errors.Is(err, consensus.ErrObsoleteChange), isRefusedChange(err):
		return status.Error(codes.FailedPrecondition, err.Error())
	case errors.Is(err, poolstate.ErrLimit):
		return status.Error(codes.ResourceExhausted, err.Error())
	case errors.Is(err, context.DeadlineExceeded):
		err = consensus.ErrNotReady
	}
	return status.Errorf(codes.Unavailable, "%s: %v", c.name, err)
}

// SynchronizeState returns once the state, the nodes and the coordinators of this controller reflect all
// that was committed before the call. It fails with a gRPC status error.
func (c *controller) SynchronizeState(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if err := c.raft.SynchronizeState(ctx); err != nil {
		return c.convertError(err)
	}
	c.reconcileState()
	return c.checkStateCurrent()
}

// checkStateCurrent is Registry.CheckStateCurrent with a gRPC status error.
func (c *controller) checkStateCurrent() error {
	err := c.registry.CheckStateCurrent()
	if err != nil && !c.mayHaveSplitOff() {
		// A quorum has the restored state, so no other controller would answer differently.
		return status.Error(codes.DataLoss, err.Error())
	}
	return c.convertError(err)
}

func (c *controller) ListNodes() []*pb.NodeStatus {
	return c.registry.ListNodes()
}

func (c *controller) SendFrame(frame *pb.ControllerFrame, nodes ...ids.Node) {
	c.registry.SendFrame(frame, nodes...)
}

func (c *controller) SendControlFrame(frame *pb.ControllerFrame, nodes []ids.Node, recordSend func(nodeIndex int)) {
	c.registry.SendControlFrame(frame, nodes, recordSend)
}

func (c *controller) PingNode(node ids.Node, lane transport.Lane) { c.registry.PingNode(node, lane) }

func (c *controller) UpdateBuild(ctx context.Context, update *pb.BuildUpdate) (*pb.BuildRecord, error) {
	result, err := c.applyCommand(ctx, &pb.PoolCommand{Kind: &pb.PoolCommand_UpdateBuild{UpdateBuild: update}})
	if errors.Is(err, poolstate.ErrStaleTerm) || errors.Is(err, consensus.ErrStopped) {
		return nil, fmt.Errorf("%w: %w", coordinator.ErrDeposed, err)
	}
	return result.Record, err
}

func (c *controller) IsPinExpired(build ids.Build) bool {
	return c.state.IsExpired(build)
}

func (c *controller) ReserveBuild(ctx context.Context, user identity.Identity, uploadID string) (ids.Build, error) {
	if err := checkUploadID(uploadID); err != nil {
		return 0, err
	}
	if build, found := c.state.FindReservation(user.Name, uploadID); found {
		return build, nil
	}
	if err := c.checkNewBuild(ctx, user); err != nil {
		return 0, err
	}
	reservation := &pb.BuildReservation{Owner: user.Name, UploadId: uploadID}
	result, err := c.applyClientCommand(ctx, &pb.PoolCommand{Kind: &pb.PoolCommand_ReserveBuild{ReserveBuild: reservation}})
	return result.Build, err
}

// checkNewBuild precedes the allocation of a build id for user.
func (c *controller) checkNewBuild(ctx context.Context, user identity.Identity) error {
	if err := c.confirmHistory(ctx); err != nil {
		return err
	}
	return c.checkStoredSize(ctx, user.Name)
}

// confirmHistory precedes the allocation of a build id, so that controllers accept no build while a live node knows that their state is old.
func (c *controller) confirmHistory(ctx context.Context) error {
	if err := c.checkReady(); err != nil {
		return c.convertError(fmt.Errorf("%w: %w", consensus.ErrNotReady, err))
	}
	waitErr := c.convertError(c.registry.CheckNodesHeard())
	err := cmp.Or(c.checkStateCurrent(), waitErr)
	if err == nil && c.state.IsHistoryUnconfirmed() {
		_, err = c.applyClientCommand(ctx, buildHistoryConfirmation())
	}
	return err
}

func (c *controller) CanReadBuild(user identity.Identity, build ids.Build) bool {
	return user.Role == identity.RoleAdministrator || user.Role == identity.RoleUser && c.state.IsOwnedOrShared(build, c.listShareNames(user)...)
}

func (c *controller) IsBuildOwner(user identity.Identity, build ids.Build) bool {
	record, err := c.state.FindBuild(build)
	return err == nil && record.GetOwner() == user.Name
}

func checkUploadID(uploadID string) error {
	if uploadID == "" || len(uploadID) > maxUploadIDLength {
		return status.Errorf(codes.InvalidArgument, "upload id has %d bytes; expected 1 to %d", len(uploadID), maxUploadIDLength)
	}
	return nil
}
