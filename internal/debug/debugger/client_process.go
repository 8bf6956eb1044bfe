package debugger

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/pb"
	"allstop/internal/base/processgroup"
	"allstop/internal/base/wakeup"
	"allstop/internal/build/poolsession"
	"allstop/internal/client"
)

// The client of a launched Ninja or test build is a child process, so that the build can outlive a debugger that detaches.
// The debugger writes a clientRequest to its stdin, and then a clientReply for each clientEvent on its stdout.
// The end of stdin interrupts the build, unless a reply has released the client.

// ClientCommandName is the hidden subcommand that calls ServeClientProcess.
const ClientCommandName = "debugged-client"

type clientRequest struct {
	Config     *client.Config
	Submission client.Submission
}

// clientEvent is a notice, the submission or the end.
type clientEvent struct {
	Notice *string
	// Status and Program are encoded. Status is nil unless the build has been submitted.
	Status, Program []byte
	End             *clientEnd
}

// clientEnd is the outcome of the client's work. Error is empty after a success.
type clientEnd struct {
	Error                         string
	Code                          codes.Code
	IsProgramError, HasBuildEnded bool
}

type clientReply struct{ IsRelease bool }

func newClientEnd(err error) *clientEnd {
	if err == nil {
		return &clientEnd{}
	}
	_, isProgramError := errors.AsType[*client.ProgramError](err)
	return &clientEnd{Error: err.Error(), Code: status.Code(err), IsProgramError: isProgramError, HasBuildEnded: errors.Is(err, poolsession.ErrBuildEnded)}
}

func (e *clientEnd) getError() error {
	switch {
	case e.Error == "":
		return nil
	case e.HasBuildEnded:
		return poolsession.ErrBuildEnded
	case e.IsProgramError:
		return &client.ProgramError{Err: errors.New(e.Error)}
	}
	return client.WrapCallError(status.Error(e.Code, e.Error))
}

// clientProcess is the debugger's handle of the child.
type clientProcess struct {
	command *exec.Cmd
	input   io.WriteCloser
	events  *json.Decoder
	// finished closes once the client has written its logs and exited. err is then its outcome.
	finished chan struct{}
	err      error
}

func startClientProcess(request clientRequest) (*clientProcess, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, fmt.Errorf("find the allstop executable: %w", err)
	}
	p := &clientProcess{command: exec.Command(executable, ClientCommandName), finished: make(chan struct{})}
	p.command.Args[0], p.command.SysProcAttr = "allstop", processgroup.NewAttributes()
	input, inputErr := p.command.StdinPipe()
	output, outputErr := p.command.StdoutPipe()
	if err = errors.Join(inputErr, outputErr); err == nil {
		err = p.command.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start the client of the build: %w", err)
	}
	p.input, p.events = input, json.NewDecoder(output)
	p.sendMessage(request)
	return p, nil
}

// sendMessage is safe for concurrent use.
func (p *clientProcess) sendMessage(message any) {
	_ = json.NewEncoder(p.input).Encode(message) // readEvents reports the end of the process.
}

// interruptClient ends the client's work, unless it has been released.
func (p *clientProcess) interruptClient() { _ = p.input.Close() }

// readEvents returns once the process has exited. An error of handleSubmission interrupts the client.
func (p *clientProcess) readEvents(announce func(text string), handleSubmission func(*pb.BuildStatus, *pb.Program) error) {
	defer close(p.finished)
	var event clientEvent
	for ; p.events.Decode(&event) == nil && event.End == nil; event = (clientEvent{}) {
		if event.Notice != nil {
			announce(*event.Notice)
		} else if p.err = event.decodeSubmission(handleSubmission); p.err != nil {
			p.interruptClient()
		}
		p.sendMessage(clientReply{})
	}
	switch waitErr := p.command.Wait(); {
	case p.err != nil:
	case event.End != nil:
		p.err = event.End.getError()
	default:
		p.err = fmt.Errorf("the client process has ended without a result: %w", waitErr)
	}
}

func (e *clientEvent) decodeSubmission(handle func(*pb.BuildStatus, *pb.Program) error) error {
	buildStatus, program := &pb.BuildStatus{}, &pb.Program{}
	if err := errors.Join(proto.Unmarshal(e.Status, buildStatus), proto.Unmarshal(e.Program, program)); err != nil {
		return err
	}
	return handle(buildStatus, program)
}

// debuggerLink is the child's end of the pipes. It is safe for concurrent use.
type debuggerLink struct {
	mutex  sync.Mutex
	events *json.Encoder
	// replies closes once the debugger has released the client, or has gone.
	replies chan struct{}
}

// sendEvent returns once the debugger has handled event, so that a line that precedes a stop is shown before it.
func (l *debuggerLink) sendEvent(event clientEvent) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !wakeup.IsClosed(l.replies) && l.events.Encode(event) == nil {
		<-l.replies
	}
}

// Write passes status lines and the output of commands to the user.
func (l *debuggerLink) Write(content []byte) (int, error) {
	l.sendEvent(clientEvent{Notice: new(strings.TrimSuffix(string(content), "\n"))})
	return len(content), nil
}

// ServeClientProcess is the child's side. connect returns the client of the pool, which the caller closes.
func ServeClientProcess(ctx context.Context, input io.Reader, output io.Writer, connect func(*client.Config) (*client.Client, error)) error {
	var request clientRequest
	decoder, link := json.NewDecoder(input), &debuggerLink{events: json.NewEncoder(output), replies: make(chan struct{})}
	if err := decoder.Decode(&request); err != nil {
		return fmt.Errorf("read the debugger's request: %w", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer close(link.replies)
		for reply := (clientReply{}); decoder.Decode(&reply) == nil; link.replies <- struct{}{} {
			if reply.IsRelease {
				return
			}
		}
		cancel()
	}()
	pool, err := connect(request.Config)
	if err == nil {
		pool.AnnounceWaits(func(text string) { link.sendEvent(clientEvent{Notice: &text}) })
		err = runClientBuild(ctx, pool, request.Submission, link, func(buildStatus *pb.BuildStatus, program *pb.Program) error {
			encodedStatus, statusErr := proto.Marshal(buildStatus)
			encodedProgram, programErr := proto.Marshal(program)
			link.sendEvent(clientEvent{Status: encodedStatus, Program: encodedProgram})
			return errors.Join(statusErr, programErr)
		})
	}
	link.mutex.Lock()
	defer link.mutex.Unlock()
	_ = link.events.Encode(clientEvent{End: newClientEnd(err)}) // The debugger may have gone.
	return nil
}
