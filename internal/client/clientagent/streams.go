package clientagent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/client"
	"allstop/internal/net/transport"
	"allstop/internal/stop/epoch"
)

const (
	heartbeatInterval = 400 * time.Millisecond
	// endTimeout bounds the wait for the coordinator to receive the confirmation of the end.
	endTimeout = 3 * time.Second
)

// sender answers one frame of the coordinator.
type sender struct {
	// ctx ends with the stream, after which frames are discarded. The coordinator then repeats its own.
	ctx   context.Context
	queue *frameQueue
	build ids.Build
	term  ids.Term
}

func (s sender) sendFrame(frame *pb.NodeFrame) {
	if s.ctx.Err() == nil {
		frame.Build, frame.Term = s.build, s.term
		s.queue.AddElement(frame)
	}
}

func (a *Agent) openPools() (err error) {
	if a.controlPool, err = a.config.Pool.Clone(); err != nil {
		return err
	}
	if a.bulkPool, err = a.config.Pool.Clone(); err != nil {
		a.controlPool.Close()
	}
	return err
}

// JoinBuild connects the agent to the build that was submitted with its key digest, and returns at once. It must be called at most once.
func (a *Agent) JoinBuild(build ids.Build) {
	a.build = build
	for _, isControl := range []bool{true, false} {
		a.streams.Go(func() {
			if err := a.maintainStream(isControl); err != nil {
				a.cancel(fmt.Errorf("the client has left build b-%d: %w", build, err))
			}
		})
	}
}

// maintainStream keeps one of the two streams open, across failovers, until the agent ends.
func (a *Agent) maintainStream(isControl bool) error {
	pool := a.bulkPool
	if isControl {
		pool = a.controlPool
	}
	defer pool.Close()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer context.AfterFunc(a.ctx, func() {
		if isControl && a.Err() == nil {
			<-a.done
			wakeup.SleepFor(ctx, endTimeout)
		}
		cancel()
	})()
	return pool.CallBuild(client.WithConditionalOutageTimeout(ctx, a.NeedsPool), a.build, func(ctx context.Context, connection grpc.ClientConnInterface) error {
		err := a.serveStream(ctx, connection, isControl)
		switch {
		case a.ctx.Err() != nil:
			return nil
		case ctx.Err() != nil:
			// The controller is silent, or only this connection is. gRPC would keep using that for at least 15 s.
			pool.DropConnections()
		case err == nil:
			return status.Error(codes.Unavailable, "the coordinator closed the stream before the build ended")
		}
		return err
	})
}

func (a *Agent) serveStream(ctx context.Context, connection grpc.ClientConnInterface, isControl bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pb.NewClientAgentServiceClient(connection).JoinBuild(ctx)
	if err != nil {
		return err
	}
	// Recv reports the cause of a failed Send.
	if err := stream.Send(&pb.ClientFrameBatch{Hello: &pb.ClientHello{Build: a.build, Key: a.key, IsControl: isControl}}); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	queue := transport.NewSendQueue[*pb.NodeFrame]()
	go func() {
		_ = queue.SendBatches(ctx, func(frames []*pb.NodeFrame) error { return stream.Send(&pb.ClientFrameBatch{Frames: frames}) })
	}()
	go func() {
		for isControl && wakeup.SleepFor(ctx, heartbeatInterval) {
			queue.AddElement(&pb.NodeFrame{})
		}
	}()
	return transport.ForwardStream(stream.Recv, func(batch *pb.ControllerFrameBatch) error {
		for _, frame := range batch.Frames {
			if a.gate.admitTerm(frame.Term) {
				a.handleFrame(sender{ctx, queue, a.build, frame.Term}, frame)
			}
		}
		return nil
	})
}

// handleFrame never blocks.
func (a *Agent) handleFrame(s sender, frame *pb.ControllerFrame) {
	switch kind := frame.Kind.(type) {
	case *pb.ControllerFrame_Directive:
		a.applyDirective(s, kind.Directive)
	case *pb.ControllerFrame_HitCountResponse:
		a.gate.handleCountResponse(kind.HitCountResponse)
	case *pb.ControllerFrame_TakeCut:
		a.applyDirective(s, &pb.Directive{Sequence: epoch.CutSequence, Mode: pb.Mode_MODE_STOP})
	case *pb.ControllerFrame_End:
		a.cancel(errBuildEnded)
		go func() {
			<-a.done
			s.sendFrame(&pb.NodeFrame{Survivors: a.config.Commands.ListSurvivors(), Kind: &pb.NodeFrame_Ended{Ended: true}})
		}()
	case *pb.ControllerFrame_EndedThreads:
		go a.endThreads(kind.EndedThreads.Threads)
	case *pb.ControllerFrame_ClientRequest:
		go func() {
			if answer := a.answerRequest(s.ctx, kind.ClientRequest); answer != nil {
				answer.Id = kind.ClientRequest.Id
				s.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_ClientAnswer{ClientAnswer: answer}})
			}
		}()
	case *pb.ControllerFrame_Request:
		go func() {
			s.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_Response{Response: a.answerInspection(kind.Request)}})
		}()
	}
}
