package command

import (
	"context"
	"os"

	"allstop/internal/base/keyvalue"
	"allstop/internal/exec/command/supervisor"
)

// Session describes a program that examines a frozen or ended command. The program runs as a separate command, with
// the account, environment and memory limit of the examined command and a copy-on-write view of its files. It cannot
// see the examined processes. The session of an in-place command also runs in place.
type Session struct {
	// Argv is the program. With IsDebugger, it holds further arguments of GDB.
	Argv []string
	// IsDebugger runs GDB on a core file of the process PID, or of the innermost process if PID is 0.
	IsDebugger bool
	PID        int
	// Sources are files that GDB also finds in the working directory.
	Sources map[string][]byte
	// Env holds NAME=value entries that override those of the command.
	Env []string
	// Stdin, Stdout and Stderr are pipes, or one terminal if IsTerminal. The caller closes them after the start.
	Stdin, Stdout, Stderr *os.File
	IsTerminal            bool
}

// newSessionProcess returns a process that runs argv in a copy of the view of c.
// The caller must call closeView after the process has ended.
func (c *Command) newSessionProcess(ctx context.Context, argv []string, needsRoot bool, killProcesses func()) (process Process, closeView func(), err error) {
	process = Process{
		Argv: argv, Env: c.process.Env, WorkPath: c.process.WorkPath, MemoryLimit: c.process.MemoryLimit, HostName: c.process.HostName, HandleClose: func() {},
		session: &supervisor.SessionView{Directory: c.directory, Argv: c.process.Argv, NeedsRoot: needsRoot}, volume: c.volume,
	}
	if c.process.Overlay != nil {
		err = c.process.CopyOverlay(ctx, &process, killProcesses)
	}
	closeView, process.HandleClose = process.HandleClose, nil
	return process, closeView, err
}

// RunSession runs session until it exits or ctx ends. It calls handleStarted once the process exists.
func (c *Command) RunSession(ctx context.Context, session Session, handleStarted func()) (Exit, error) {
	state, err := c.getStableState()
	if err != nil {
		return Exit{}, err
	}
	release, err := c.RetainDirectory()
	if err != nil {
		return Exit{}, err
	}
	defer release()
	runner := c.group.runner
	group := runner.NewGroup("a session of " + c.group.name)
	defer group.Close()
	program, err := group.NewCommand()
	if err != nil {
		return Exit{}, err
	}
	defer context.AfterFunc(ctx, program.KillProcesses)()
	if err := program.CreateDirectory(func() []byte { return []byte(c.directory) }); err != nil {
		return Exit{}, err
	}
	argv, err := runner.platform.prepareSession(ctx, c, state, session, program.directory)
	if err = state.checkStable(err); err != nil {
		return Exit{}, err
	}
	process, closeView, err := c.newSessionProcess(ctx, argv, false, program.KillProcesses)
	if err != nil {
		return Exit{}, err
	}
	defer closeView()
	process.Env, process.session.IsTerminal = keyvalue.SetEntries(process.Env, session.Env...), session.IsTerminal
	process.streams = []*os.File{session.Stdout, session.Stderr, session.Stdin}
	if err := program.StartProcess(ctx, process); err != nil {
		return Exit{}, err
	}
	handleStarted()
	<-program.Done()
	return program.GetExit(), ctx.Err()
}
