package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/control/consensus"
	"allstop/internal/net/transport"
)

// healthPollInterval is how often an inspection checks that its node is still alive.
const healthPollInterval = 250 * time.Millisecond

// sessionActions holds the action in the audit record of each kind of session.
var sessionActions = map[pb.SessionKind]string{
	pb.SessionKind_SESSION_KIND_SHELL: "shell", pb.SessionKind_SESSION_KIND_GDB: "gdb", pb.SessionKind_SESSION_KIND_EXPORT: "export",
}

// nativeGateway authorizes users' requests about native commands, and forwards them to the nodes.
type nativeGateway struct {
	pb.UnsafeNativeServiceServer
	controller *controller
}

// nodeInspection is one node's answer, with the connection that has reached the node.
type nodeInspection struct {
	commands   []*pb.NativeCommand
	connection grpc.ClientConnInterface
}

// inspectCommands asks the nodes of the request's targets concurrently, and calls handle with one answer at a time until it fails.
func (c *controller) inspectCommands(ctx context.Context, request *pb.InspectCommandsRequest, handle func(nodeInspection) error) error {
	if _, isKnown := pb.NativeDetail_name[int32(request.Detail)]; !isKnown {
		return status.Errorf(codes.InvalidArgument, "detail %d is unknown", request.Detail)
	}
	targetsByNode := map[ids.Node][]*pb.CommandTarget{}
	isListed := map[uint32]bool{}
	for _, target := range request.Targets {
		if isListed[target.Thread] || target.Node == "" && len(request.Targets) > 1 {
			return status.Errorf(codes.InvalidArgument, "thread %d is listed twice, or without a node among other threads", target.Thread)
		}
		isListed[target.Thread], targetsByNode[target.Node] = true, append(targetsByNode[target.Node], target)
	}
	delete(targetsByNode, ids.ClientNode)
	if targets := targetsByNode[""]; targets != nil {
		clear(targetsByNode)
		for _, node := range c.ListNodes() {
			if isAlive(node) {
				targetsByNode[node.Record.Peer.Name] = targets
			}
		}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var calls sync.WaitGroup
	var mutex sync.Mutex
	for name, targets := range targetsByNode {
		calls.Go(func() {
			answer := c.inspectNode(ctx, name, &pb.InspectCommandsRequest{Build: request.Build, Targets: targets, Detail: request.Detail})
			mutex.Lock()
			defer mutex.Unlock()
			if ctx.Err() != nil {
				return
			}
			if err := handle(answer); err != nil {
				cancel(err)
			}
		})
	}
	calls.Wait()
	return context.Cause(ctx)
}

// inspectNode reports a failure of the node in an answer for each target.
func (c *controller) inspectNode(ctx context.Context, name ids.Node, request *pb.InspectCommandsRequest) nodeInspection {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		// A node that was silent from the start may still answer through another controller.
		for wasAlive := c.isNodeAlive(name); wakeup.SleepFor(ctx, healthPollInterval); {
			if !c.isNodeAlive(name) && (wasAlive || c.isUnheardByPeers(ctx, name)) {
				cancel(errors.New("it sends no heartbeat"))
			}
		}
	}()
	answer, err := transport.CallNode(ctx, c.peers, name, func(ctx context.Context, connection grpc.ClientConnInterface) (nodeInspection, error) {
		answer := nodeInspection{connection: connection}
		stream, err := pb.NewNativeServiceClient(connection).InspectCommands(ctx, request)
		if err == nil {
			answer.commands, err = transport.ReceiveAll(stream)
		}
		return answer, err
	})
	if err != nil {
		answer, err = nodeInspection{}, cmp.Or(context.Cause(ctx), err)
		for _, target := range request.Targets {
			answer.commands = append(answer.commands, &pb.NativeCommand{Thread: target.Thread, Node: name, Error: describeNodeFailure(name, err)})
		}
	}
	return answer
}

func (c *controller) isNodeAlive(name ids.Node) bool {
	return slices.ContainsFunc(c.ListNodes(), func(node *pb.NodeStatus) bool { return node.Record.Peer.Name == name && isAlive(node) })
}

// isUnheardByPeers reports whether each ready peer has answered that it has no session with the node.
func (c *controller) isUnheardByPeers(ctx context.Context, name ids.Node) bool {
	answers := c.fetchPeerSessions(ctx)
	raftStatus, _ := c.raft.GetStatus()
	return !slices.ContainsFunc(c.listReadyPeers(raftStatus), func(peer consensus.Member) bool {
		return answers[peer.Name] == nil || slices.Contains(answers[peer.Name].Nodes, name)
	})
}

func describeNodeFailure(name ids.Node, err error) string {
	if status.Code(err) == codes.Unimplemented {
		return fmt.Sprintf("node %s runs a version of Allstop that cannot inspect commands", name)
	}
	return fmt.Sprintf("node %s does not answer: %s", name, status.Convert(err).Message())
}

func (g *nativeGateway) InspectCommands(request *pb.InspectCommandsRequest, stream grpc.ServerStreamingServer[pb.NativeCommand]) error {
	access, err := g.controller.routeBuild(stream.Context(), request.Build)
	if err != nil {
		return err
	}
	send := authorizeStream(g.controller, access, stream.Send)
	isAnswered, describedThread := map[uint32]bool{}, uint32(0)
	sendAnswer := func(answer nodeInspection) error {
		for _, command := range answer.commands {
			if isAnswered[command.Thread] = true; command.Error == "" && (describedThread == 0 || command.Thread < describedThread) {
				describedThread = command.Thread
			}
			if err := send(command); err != nil {
				return err
			}
		}
		return nil
	}
	err = g.controller.inspectCommands(stream.Context(), request, sendAnswer)
	if err == nil && access.coordinator != nil {
		// A thread that no node has answered for may have a command on the client, even a failed one whose call has returned.
		request.Targets = slices.DeleteFunc(request.Targets, func(target *pb.CommandTarget) bool { return isAnswered[target.Thread] })
		err = sendAnswer(nodeInspection{commands: access.coordinator.InspectClientCommands(stream.Context(), request)})
	}
	if err == nil && request.Epoch != 0 && describedThread != 0 {
		query := &pb.Query{Thread: describedThread, Root: &pb.Query_Command{Command: true}}
		_, err = (&debugService{controller: g.controller}).QueryThread(stream.Context(), &pb.QueryThreadRequest{Build: request.Build, Epoch: request.Epoch, Query: query})
	}
	return err
}

// locateCommand returns a connection to the node that has the command of start, and sets the target's node.
func (c *controller) locateCommand(ctx context.Context, start *pb.SessionStart) (connection grpc.ClientConnInterface, err error) {
	failure := status.Errorf(codes.NotFound, "thread %d of build b-%d is not in a command, and no node keeps a failed command of it", start.Target.Thread, start.Build)
	request := &pb.InspectCommandsRequest{Build: start.Build, Targets: []*pb.CommandTarget{proto.CloneOf(start.Target)}}
	err = c.inspectCommands(ctx, request, func(answer nodeInspection) error {
		for _, command := range answer.commands {
			if command.Error == "" {
				connection, start.Target.Node = answer.connection, command.Node
				return io.EOF
			}
			failure = status.Errorf(codes.Aborted, "cannot find the command of thread %d: %s", command.Thread, command.Error)
		}
		return nil
	})
	if connection != nil {
		return connection, nil
	}
	return nil, cmp.Or(err, failure)
}

func (g *nativeGateway) RunSession(client grpc.BidiStreamingServer[pb.SessionInput, pb.SessionOutput]) error {
	c := g.controller
	ctx, cancel := context.WithCancelCause(client.Context())
	defer cancel(nil)
	if _, err := authenticateUser(ctx); err != nil {
		return err
	}
	first, err := client.Recv()
	if err != nil {
		return err
	}
	start := first.Start
	access, err := c.readBuild(ctx, start.GetBuild())
	if err != nil {
		return err
	}
	if start.Target == nil || sessionActions[start.Kind] == "" {
		return status.Errorf(codes.InvalidArgument, "the session has no target, or the unknown kind %d", start.Kind)
	}
	connection, err := c.locateCommand(ctx, start)
	if status.Code(err) == codes.NotFound && len(access.record.Options.GetClientKeyDigest()) > 0 {
		// A session starts a program, which the pool must not be able to do on a user's machine.
		return status.Errorf(codes.NotFound, "no node has a command of thread %d of build b-%d. A node drops a failed command after a day and at its restart, "+
			"but `allstop debug --attach` still shows the stacks. A command that runs on the build's client can be opened only on that machine, by the account that started the build", start.Target.Thread, start.Build)
	} else if err != nil {
		return err
	}
	detail := fmt.Sprintf("thread %d on %s %s", start.Target.Thread, start.Target.Node, strings.Join(start.Argv, " "))
	if err := c.auditAccess(ctx, access, sessionActions[start.Kind], strings.TrimSpace(detail)); err != nil {
		return err
	}
	// The program of a session can act without any input or output.
	go func() { cancel(c.waitForAccessLoss(ctx, access)) }()
	node, err := pb.NewNativeServiceClient(connection).RunSession(ctx)
	if err == nil {
		// The node's status arrives with Recv.
		send := authorizeStream(c, access, func(input *pb.SessionInput) error { _ = node.Send(input); return nil })
		go func() {
			if err := cmp.Or(send(first), transport.ForwardStream(client.Recv, send)); err != nil {
				cancel(err)
			}
			_ = node.CloseSend()
		}()
		err = transport.ForwardStream(node.Recv, authorizeStream(c, access, client.Send))
	}
	if status.Code(err) == codes.Unavailable {
		// A client takes UNAVAILABLE for a failure of this controller.
		return status.Error(codes.Aborted, describeNodeFailure(start.Target.Node, err))
	}
	return cmp.Or(context.Cause(ctx), err)
}
