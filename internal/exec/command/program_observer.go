package command

import "context"

// Execution is a program that a process has loaded, and has not yet started.
type Execution struct {
	// Executable is a path in /proc, and Directory the real path of the working directory.
	Executable, Directory string
	Argv, Env             []string
}

// CallTracing selects the system calls at which a program stops.
type CallTracing int

const (
	// TraceCallsIfNeeded stops a program at its calls only if it may notice its tracer.
	TraceCallsIfNeeded CallTracing = iota
	// TraceNoCalls is for a program that is known not to notice its tracer.
	TraceNoCalls
	// TracePaths passes the paths that the first thread opens or examines to ProgramObserver.HandlePath.
	TracePaths
	// TraceOpens passes on only the files that it opens.
	TraceOpens
)

// ProgramHandling is a ProgramObserver's answer for an Execution.
type ProgramHandling struct {
	Tracing CallTracing
	// Task, unless nil, runs before the process continues, and may block.
	Task func()
	// Substitute, unless nil, may do the program's work instead. It runs on its own goroutine after Task, while the process sleeps before its
	// first system call. ctx ends with the process. It is not called if the process has other credentials, namespaces, filters or a lower limit than
	// the first one, lacks a standard descriptor, or descends from one whose program has not been substituted although it had a Substitute.
	Substitute func(ctx context.Context, process SleepingProcess)
}

// SleepingProcess is a process that waits for a ProgramHandling.Substitute, which must call Wake.
type SleepingProcess struct {
	// ProgramPath is the first argument of its execve.
	ProgramPath string
	// HasOtherUmask is set if its umask differs from the agent's.
	HasOtherUmask bool
	// Wake makes the process write output and exit with the code 0, or run its program if output is nil. Later calls have no effect.
	Wake func(output *ProgramOutput)
}

// ProgramOutput is what a substituted program writes.
type ProgramOutput struct{ Stdout, Stderr []byte }

// ProgramObserver learns of the programs of an in-place command by ptrace alone. Unlike Process.Observer, it does not disable sudo.
// Its methods run on the tracer's thread, and must not block.
type ProgramObserver interface {
	HandleExecution(execution Execution) ProgramHandling
	// SelectForkTracing takes the arguments that a new process has inherited. It is called once any program has had TraceOpens.
	SelectForkTracing(argv []string) CallTracing
	// HandlePath takes a name that is absolute or relative to the real path directory. task is as ProgramHandling.Task.
	HandlePath(directory, name string) (task func())
	// HandleUnobservable precedes the first instruction of a process that is not observed. It may run on any goroutine.
	HandleUnobservable(cause error)
}
