package dap

import (
	"bufio"
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/client"
	"allstop/internal/debug/debugger"
)

// stalledPool is a coordinator that starts a build, sends events, and answers Start only afterwards.
type stalledPool struct {
	debugger.Pool
	grpc.ClientStream
	ctx    context.Context
	events chan *pb.DebugEvent
	// handleStart runs before Start returns.
	handleStart func()
}

func (p *stalledPool) SubmitBuild(context.Context, *client.PreparedBuild) (*pb.BuildStatus, error) {
	return &pb.BuildStatus{Build: 1}, nil
}

func (p *stalledPool) WatchBuild(context.Context, *pb.WatchBuildRequest, func(*pb.BuildProgress)) (*pb.BuildStatus, error) {
	return nil, nil
}

func (p *stalledPool) CallBuild(ctx context.Context, _ ids.Build, call client.Call) error {
	return call(ctx, p)
}

func (p *stalledPool) Invoke(_ context.Context, method string, _, _ any, _ ...grpc.CallOption) error {
	if method == pb.DebugService_Start_FullMethodName {
		p.handleStart()
	}
	return nil
}

func (p *stalledPool) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return p, nil
}

func (p *stalledPool) SendMsg(any) error { return nil }

func (p *stalledPool) CloseSend() error { return nil }

func (p *stalledPool) RecvMsg(message any) error {
	select {
	case event := <-p.events:
		message.(*pb.DebugEvent).Kind = event.Kind
		return nil
	case <-p.ctx.Done():
		return p.ctx.Err()
	}
}

func TestStopIsAnnouncedWhileRaftDelaysTheAnswerToStart(t *testing.T) {
	path := filepath.Join(t.TempDir(), "build.star")
	require.NoError(t, os.WriteFile(path, []byte("def main():\n    breakpoint()\n"), 0o644))
	output, responses := io.Pipe()
	defer output.Close()
	a := &adapter{
		reader: newRequestReader(strings.NewReader(frameRequest(1, "configurationDone", "null"))), writer: newMessageWriter(responses),
		editor: &editor{}, commands: make(chan task, 1), breakpoints: newBreakpointTable(), ctx: t.Context(),
	}
	ctx, cancel := context.WithCancel(t.Context())
	running := &pb.DebugEvent{Kind: &pb.DebugEvent_Running{}}
	pool := &stalledPool{ctx: ctx, events: make(chan *pb.DebugEvent)}
	pool.handleStart = func() {
		pool.events <- &pb.DebugEvent{Kind: &pb.DebugEvent_Stopped{Stopped: &pb.Snapshot{Epoch: 1, Revision: 1, Complete: true}}}
		pool.events <- running
		pool.events <- running // Its receipt shows that the previous event was handled.
		a.updateState(func() { a.writer.writeEvent("test/saved", nil) })
	}
	go func() { pool.events <- running }()
	session, err := debugger.LaunchBuild(ctx, pool, client.Submission{File: path, Options: &pb.BuildOptions{}}, a.handleEvent, nil)
	require.NoError(t, err)
	defer cancel()
	defer session.Close()
	a.session, a.sources = session, newSourceMap(session.NewCheckout(""), nil)
	a.readRequest()
	close(a.commands)
	go a.runCommands()

	connection := &testConnection{t: t, output: bufio.NewReader(output)}
	var sequence []string
	for message := connection.readMessage(); message.Event != "test/saved"; message = connection.readMessage() {
		sequence = append(sequence, strings.TrimSpace(message.Type+" "+message.Event))
	}
	require.Equal(t, []string{"response", "event stopped", "event continued"}, sequence)
}
