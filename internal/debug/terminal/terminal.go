// Package terminal is the terminal debugger: GDB's commands on top of package debugger.
//
// One goroutine runs the commands and applies the session's events, so a command sees one stop from
// its start to its end. A command that resumes the build returns at the next stop, which makes a
// script on standard input deterministic. All output is escaped with package safetext.
package terminal

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"allstop/internal/base/pb"
	"allstop/internal/base/safetext"
	"allstop/internal/debug/debugger"
)

// Options configure RunDebugger.
type Options struct {
	// Open launches or attaches to the build. For a launched build, `run` calls it again after the end.
	Open func(ctx context.Context, handle func(debugger.Event)) (*debugger.Session, error)
	// Input is edited interactively if it and Output are terminals, and is otherwise a script.
	Input  io.Reader
	Output io.Writer
	// ErrorOutput receives the build's log and the errors of commands.
	ErrorOutput io.Writer
	// Interrupts delivers SIGINT, which pauses a running build or cancels a slow command.
	Interrupts <-chan os.Signal
	// IsClusterTemporary is set if the cluster ends with the debugger, so that no build can be left running.
	IsClusterTemporary bool
	// HistoryPath is the file that keeps the interactive history; empty for none.
	HistoryPath string
}

// eventBufferSize bounds the events that wait for a command to finish; beyond it the session stops reading.
const eventBufferSize = 64

// shell is the state of one run of the debugger.
type shell struct {
	options Options
	console console
	events  chan debugger.Event
	// closed ends the delivery of events.
	closed chan struct{}

	// promptMutex orders events and completions, which overlap while the prompt is shown.
	promptMutex sync.Mutex

	session   *debugger.Session
	isStarted bool
	// stop is nil unless the build is stopped.
	stop *debugger.Stop
	// endStatus is nil until the build has ended.
	endStatus *pb.BuildStatus
	// connectionErr is set once the session has given up reconnecting.
	connectionErr error
	isDetached    bool
	isQuitting    bool

	// thread and frameIndex are the selection in stop. thread is 0 if no thread is selected.
	thread     uint32
	frameIndex int
	// nativeFrame is the selected frame while frameIndex is negative.
	nativeFrame debugger.NativeFrame
	listing     listing
	// isInPast is set if the last stop showed its thread in the past.
	isInPast bool

	breakpoints        []*breakpoint
	lastBreakpointID   uint32
	stopOnFailure      bool
	displayExpressions []string
	valueCount         int
	// skipsPropagatedFailures makes a command that awaits a stop resume from failures that joins pass on.
	skipsPropagatedFailures bool
	// repeatedLine is what an empty line runs.
	repeatedLine string
}

// RunDebugger reads commands until `quit`, the end of the input or the end of ctx. It then kills a build that
// it launched, and detaches from any other. It returns the build's status if the build had ended by then.
func RunDebugger(ctx context.Context, options Options) (*pb.BuildStatus, error) {
	s := &shell{options: options, events: make(chan debugger.Event, eventBufferSize), closed: make(chan struct{}), stopOnFailure: true}
	defer close(s.closed)
	s.console = newConsole(options, func(line string) (int, []string) { return s.completeLine(ctx, line) })
	defer s.console.close()
	err := s.openSession(ctx)
	if s.session == nil {
		return nil, err
	}
	if err == nil {
		err = s.announceBuild(ctx)
	}
	if err == nil {
		err = s.readCommands(ctx)
	}
	return s.endStatus, errors.Join(err, s.closeSession(context.WithoutCancel(ctx)))
}

func (s *shell) openSession(ctx context.Context) error {
	// Ctrl-C cancels the wait for a build that is queued.
	openContext, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		select {
		case <-s.options.Interrupts:
			cancel()
		case <-openContext.Done():
		}
	})
	session, err := s.options.Open(openContext, func(event debugger.Event) {
		select {
		case s.events <- event:
		case <-s.closed:
		}
	})
	cancel()
	watcher.Wait()
	if err != nil {
		return err
	}
	if s.session != nil {
		s.session.Close()
	}
	s.session, s.isStarted, s.endStatus = session, !session.IsLaunched(), nil
	return s.reinstallBreakpoints(ctx)
}

// announceBuild names the build. Like GDB, it stops a build to which it has attached.
func (s *shell) announceBuild(ctx context.Context) error {
	if s.session.IsLaunched() {
		s.printf("Loaded %s as build %s. Set breakpoints, then type `run`; `help` lists the commands.\n", debugger.GetMainFile(s.session.GetProgram()), s.getBuildID())
		return nil
	}
	action := "Attached to"
	if s.session.IsPostMortem() {
		action = "Opened the recording of"
	}
	s.printf("%s build %s (%s). `help` lists the commands.\n", action, s.getBuildID(), debugger.GetMainFile(s.session.GetProgram()))
	return s.pauseBuild(ctx, "")
}

func (s *shell) closeSession(ctx context.Context) error {
	defer s.session.Close()
	switch {
	case s.endStatus != nil || s.isDetached || s.connectionErr != nil || s.session.IsPostMortem():
		return nil
	case s.session.IsLaunched():
		s.printf("Killing build %s.\n", s.getBuildID())
		_, err := s.session.KillBuild(ctx)
		return err
	default:
		return s.detachSession(ctx, "")
	}
}

func (s *shell) readCommands(ctx context.Context) error {
	for !s.isQuitting && s.connectionErr == nil {
		line, err := s.readLine(ctx)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if err := s.runLine(ctx, line); err != nil && ctx.Err() == nil {
			s.printErrorf("%v\n", err)
		}
	}
	return s.connectionErr
}

// readLine waits for the next command, and meanwhile shows what other sessions and failures cause.
func (s *shell) readLine(ctx context.Context) (line string, err error) {
	type readResult struct {
		line string
		err  error
	}
	results := make(chan readResult, 1)
	go func() {
		line, err := s.console.readLine()
		results <- readResult{line, err}
	}()
	for s.connectionErr == nil {
		select {
		case result := <-results:
			s.console.echoLine(result.line)
			return result.line, result.err
		case event := <-s.events:
			s.promptMutex.Lock()
			s.handleEvent(ctx, event)
			s.promptMutex.Unlock()
		case <-s.options.Interrupts:
		case <-ctx.Done():
			return "", ctx.Err()
		}
	}
	return "", s.connectionErr
}

func (s *shell) printf(format string, arguments ...any) {
	fmt.Fprint(s.console.getOutput(), safetext.EscapeLines(fmt.Sprintf(format, arguments...)))
}

func (s *shell) printErrorf(format string, arguments ...any) {
	fmt.Fprint(s.console.getErrorOutput(), safetext.EscapeLines(fmt.Sprintf(format, arguments...)))
}
