package isolation

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"

	"allstop/internal/interpreter"
	"allstop/internal/pb"
)

// Program is interpreter.Program in a child process.
type Program struct {
	channel   *channel
	workspace interpreter.Workspace
	mainIndex uint32
	threads   table[Thread]
	lastID    atomic.Uint32

	isStopRequested atomic.Bool
	breakpointSet   atomic.Pointer[pb.BreakpointSet]

	// ended is closed when the process has ended, after exitError is set.
	ended     chan struct{}
	exitError string
}

// Load starts a process that loads program, and that ends with ctx.
func Load(ctx context.Context, program *pb.Program, workspace interpreter.Workspace) (*Program, error) {
	local, remote, err := createSocketPair()
	if err != nil {
		return nil, fmt.Errorf("create the socket of the interpreter process: %w", err)
	}
	defer remote.Close()
	p := &Program{workspace: workspace, ended: make(chan struct{})}
	if p.channel, err = openChannel(local); err != nil {
		return nil, err
	}
	child := exec.CommandContext(ctx, "/proc/self/exe")
	child.Args, child.ExtraFiles, child.Stderr = []string{childName}, []*os.File{remote}, os.Stderr
	if err := child.Start(); err != nil {
		return nil, errors.Join(fmt.Errorf("start the interpreter process: %w", err), p.channel.connection.Close())
	}
	_ = remote.Close()
	loaded := make(chan frame, 1)
	go func() {
		p.receiveFrames(loaded)
		_, _ = p.channel.connection.Close(), child.Process.Kill()
		p.exitError = fmt.Sprintf("the build's interpreter process has ended: %v", child.Wait())
		close(p.ended)
		p.threads.mutex.Lock()
		defer p.threads.mutex.Unlock()
		for _, t := range p.threads.entries {
			close(t.requests)
		}
	}()
	p.channel.sendFrame(frame{kind: kindLoad}, program)
	f := p.waitForFrame(loaded)
	if len(f.payload) > 0 {
		return nil, errors.New(string(f.payload))
	}
	p.mainIndex = f.id
	return p, nil
}

// waitForFrame returns a failed exit if the process ends first.
func (p *Program) waitForFrame(frames <-chan frame) frame {
	select {
	case f := <-frames:
		return f
	case <-p.ended:
		return p.newCrashFrame()
	}
}

func (p *Program) newCrashFrame() frame {
	return frame{kind: kindExit, number: flagFailed, payload: []byte(p.exitError)}
}

func (p *Program) receiveFrames(loaded chan<- frame) {
	for {
		f, err := p.channel.receiveFrame()
		if err != nil {
			return
		}
		switch f.kind {
		case kindLoaded:
			loaded <- f
		case kindWorkspaceRequest:
			go p.answerWorkspaceRequest(f)
		case kindQueryResult:
			p.threads.getEntry(f.id).queryResults <- f
		default:
			p.threads.getEntry(f.id).requests <- f
		}
	}
}

// workspaceCall is a request for Path or, if IsGlob is set, Patterns, together with its answer.
type workspaceCall struct {
	IsGlob          bool
	Path, Error     string
	Patterns, Paths []string
	Artifact        *pb.ArtifactRef
}

func (p *Program) answerWorkspaceRequest(f frame) {
	var call workspaceCall
	err := json.Unmarshal(f.payload, &call)
	if err == nil && call.IsGlob {
		call.Paths, err = p.workspace.GlobSources(call.Patterns)
	} else if err == nil {
		call.Artifact, err = p.workspace.GetSource(call.Path)
	}
	if err != nil {
		call.Error = err.Error()
	}
	payload, _ := json.Marshal(call)
	p.channel.sendFrame(frame{kind: kindWorkspaceResponse, id: f.id, payload: payload}, nil)
}

// GetMainEntry returns the entry of the first thread.
func (p *Program) GetMainEntry() *pb.Entry { return &pb.Entry{Function: p.mainIndex} }

// SetBreakpoints takes effect before any thread that resumes later.
func (p *Program) SetBreakpoints(set *pb.BreakpointSet) {
	if p.breakpointSet.Swap(set) != set {
		p.channel.sendFrame(frame{kind: kindSetBreakpoints}, set)
	}
}

// SetStopRequested takes effect when the process has read the frame.
func (p *Program) SetStopRequested(requested bool) {
	if p.isStopRequested.Swap(requested) != requested {
		p.channel.sendFrame(frame{kind: kindSetStopRequested, number: selectFlag(1, requested)}, nil)
	}
}
