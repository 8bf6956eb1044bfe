package isolation

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"runtime"
	"sync/atomic"

	"allstop/internal/interpreter"
	"allstop/internal/pb"
	"allstop/internal/transport"
)

const (
	// childName is argv[0] of an interpreter process.
	childName = "allstop-interpreter"
	// childDescriptor is the first of exec.Cmd.ExtraFiles.
	childDescriptor = 3
)

// child is the state of an interpreter process.
type child struct {
	channel *channel
	program atomic.Pointer[interpreter.Program]
	threads table[childThread]
	// slots leaves one of Go's processors to the goroutine that receives frames.
	slots             chan struct{}
	workspaceRequests table[chan frame]
	lastRequestID     atomic.Uint32
}

// RunChildIfRequested does not return in a process that Load has started. main calls it first.
func RunChildIfRequested() {
	if os.Args[0] != childName {
		return
	}
	if runtime.GOMAXPROCS(0) < 2 {
		runtime.GOMAXPROCS(2)
	}
	channel, err := openChannel(os.NewFile(childDescriptor, "node"))
	if err != nil {
		panic(err)
	}
	c := &child{channel: channel, slots: make(chan struct{}, runtime.GOMAXPROCS(0)-1)}
	for {
		f, err := channel.receiveFrame()
		if err != nil {
			os.Exit(0)
		}
		c.handleFrame(f)
	}
}

func (c *child) handleFrame(f frame) {
	switch f.kind {
	case kindLoad:
		go c.loadProgram(decodePayload[pb.Program](f))
	case kindSetBreakpoints:
		c.program.Load().SetBreakpoints(decodePayload[pb.BreakpointSet](f))
	case kindSetStopRequested:
		c.program.Load().SetStopRequested(f.number != 0)
	case kindWorkspaceResponse:
		*c.workspaceRequests.getEntry(f.id) <- f
	case kindCreate:
		t := &childThread{child: c, id: f.id, resumptions: make(chan frame, 1)}
		t.thread = c.program.Load().NewThread(&pb.ThreadRef{Id: uint32(f.number >> 32), Shard: uint32(f.number)}, decodePayload[pb.Entry](f), t)
		c.threads.setEntry(f.id, t)
	default:
		if t := c.threads.getEntry(f.id); t != nil {
			t.handleFrame(f)
		}
	}
}

func (c *child) loadProgram(source *pb.Program) {
	program, err := interpreter.Load(context.Background(), source, c)
	if err != nil {
		c.channel.sendFrame(frame{kind: kindLoaded, payload: []byte(err.Error())}, nil)
		return
	}
	c.program.Store(program)
	c.channel.sendFrame(frame{kind: kindLoaded, id: program.GetMainEntry().Function}, nil)
}

func (c *child) callWorkspace(call *workspaceCall) error {
	id, response := c.lastRequestID.Add(1), make(chan frame, 1)
	c.workspaceRequests.setEntry(id, &response)
	defer c.workspaceRequests.setEntry(id, nil)
	payload, _ := json.Marshal(call)
	c.channel.sendFrame(frame{kind: kindWorkspaceRequest, id: id, payload: payload}, nil)
	if err := json.Unmarshal((<-response).payload, call); err != nil || call.Error == "" {
		return err
	}
	return errors.New(call.Error)
}

func (c *child) GetSource(path string) (*pb.ArtifactRef, error) {
	call := &workspaceCall{Path: path}
	err := c.callWorkspace(call)
	return call.Artifact, err
}

func (c *child) GlobSources(patterns []string) ([]string, error) {
	call := &workspaceCall{IsGlob: true, Patterns: patterns}
	err := c.callWorkspace(call)
	return call.Paths, err
}

// childThread implements interpreter.Host by requests to the node.
type childThread struct {
	child       *child
	id          uint32
	thread      *interpreter.Thread
	resumptions chan frame
	isReplaying bool
	stack       []uint32
}

func (t *childThread) handleFrame(f frame) {
	switch f.kind {
	case kindRun:
		t.isReplaying = f.number&flagReplaying != 0
		go t.runThread()
	case kindResume:
		t.resumptions <- f
	case kindAbort:
		t.thread.Abort()
	case kindSetStep:
		t.thread.SetStep(pb.StepKind(f.number))
	case kindClearStep:
		t.thread.ClearStep()
	case kindQuery:
		go func() {
			t.child.channel.sendFrame(frame{kind: kindQueryResult, id: t.id}, t.thread.Query(decodePayload[pb.Query](f)))
		}()
	}
}

func (t *childThread) runThread() {
	t.child.slots <- struct{}{}
	exit := t.thread.Run()
	<-t.child.slots
	t.child.threads.setEntry(t.id, nil)
	flags := selectFlag(flagAborted, exit.Aborted) | selectFlag(flagContinued, exit.Continued) | selectFlag(flagFailed, exit.Error != "")
	t.child.channel.sendFrame(frame{kind: kindExit, id: t.id, number: flags, payload: []byte(exit.Error)}, exit.Value)
}

func (t *childThread) callNode(request frame, message transport.Message) frame {
	t.stack = t.thread.AppendFrames(t.stack[:0])
	request.id, request.stack = t.id, t.stack
	t.child.channel.sendFrame(request, message)
	<-t.child.slots
	response := <-t.resumptions
	t.child.slots <- struct{}{}
	t.isReplaying = response.number&flagReplaying != 0
	return response
}

func (t *childThread) Call(request *pb.Request) *pb.Outcome {
	return decodePayload[pb.Outcome](t.callNode(frame{kind: kindCall}, request))
}

func (t *childThread) Yield()            { t.callNode(frame{kind: kindYield}, nil) }
func (t *childThread) IsReplaying() bool { return t.isReplaying }

func (t *childThread) Trap(trap interpreter.Trap) {
	payload, _ := json.Marshal(trap)
	t.callNode(frame{kind: kindTrap, payload: payload}, nil)
}

func (t *childThread) CountHit(breakpointID uint32) bool {
	return t.callNode(frame{kind: kindCountHit, number: uint64(breakpointID)}, nil).number&flagHit != 0
}

func (t *childThread) WriteLogpoint(breakpointID uint32, text string) {
	t.callNode(frame{kind: kindWriteLogpoint, number: uint64(breakpointID), payload: []byte(text)}, nil)
}
