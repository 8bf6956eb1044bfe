package supervisor

import (
	"errors"

	"golang.org/x/sys/unix"

	"allstop/internal/base/pb"
	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/intercept"
)

// The agent and a supervisor run the same executable, so their protocol has no version. The agent sends a
// Config, and then for each command a Request to prepare it and a Request to start it. The supervisor answers
// each message with a Reply. If the reply to the start lacks HasEnded, a second reply with HasEnded follows.
// For an in-place command, one Request both prepares and starts it.

// Config is the first message to a supervisor.
type Config struct {
	// Cgroup is empty with the signal freezer.
	Cgroup                kernel.Cgroup
	IsIsolated, IsInPlace bool
	Sandbox               Sandbox
}

// Request prepares, starts or signals a command. The zero value kills a started command, or discards a prepared one.
type Request struct {
	// CreatesVolume asks an idle supervisor for a new volume instead.
	CreatesVolume bool
	Prepare       *PrepareRequest
	Start         bool
	// IsTraced accompanies Start if the agent writes the core files.
	IsTraced bool
	Signal   *SignalRequest
}

// PrepareRequest is accompanied by the descriptors of stdout and stderr, and then by that of stdin or, with
// AwaitsOutputEnd, by the reading end of each of their pipes. With HasStdin, stdin follows those.
type PrepareRequest struct {
	Priority kernel.Priority
	// AwaitsOutputEnd makes the command last until no process has stdout or stderr open.
	AwaitsOutputEnd bool
	// HasStdin needs AwaitsOutputEnd.
	HasStdin bool
	// GroupLeaderPID, unless 0, leads a group without other members, which the first process of an in-place CTest test joins.
	// The supervisor then gives up its controlling terminal, also for later commands.
	GroupLeaderPID int
	// ProcessGroupID is the process group that the first process joins, or 0 for a new group. If
	// it is not 0, the supervisor leaves its session and cannot be reused, unless HasJobControl says that the group is not orphaned.
	ProcessGroupID int
	HasJobControl  bool
	Argv, Env      []string
	Directory      Directory
	// WorkPath is the working directory, as the command sees it.
	WorkPath     string
	Account      *kernel.Account
	MemoryLimit  int64
	ThreadLimits ThreadLimits
	Overlay      *Overlay
	CorePattern  kernel.CorePattern
	// ProcessIDSeed and StackLimit are as in command.Process.
	ProcessIDSeed uint32
	StackLimit    uint64
	// OpenFileLimit and OpenFileHardLimit are as in command.Process.
	OpenFileLimit, OpenFileHardLimit uint64
	// Convention, Identity and Test are as in command.Process.
	Identity   *intercept.Identity
	Convention pb.ProcessConvention
	Test       *intercept.TestSandbox
	// DeletesPartialOutputs and IgnoredSignals are as in command.Process.
	DeletesPartialOutputs bool
	IgnoredSignals        []unix.Signal
	// HostName is as in command.Process.
	HostName string
	// IsObserved requests the interception of all calls that name a path.
	IsObserved bool
	// VolumePath, unless empty, is the agent's path of a volume. A detached mount of it follows the other descriptors.
	VolumePath   string
	VolumeLimits VolumeLimits
	// IsWatched requests the interception of the calls that write to a path, if the command is not observed.
	IsWatched bool
	// Session is nil for a command of a build.
	Session *SessionView
}

func (r *PrepareRequest) leavesSession() bool { return r.ProcessGroupID != 0 && !r.HasJobControl }

// Reply answers a Config or a Request, or reports the end of a command.
type Reply struct {
	// Error is empty on success. If the program is missing or cannot be executed, Exit.Code is set too.
	Error string
	// Errno is the cause of Error, or 0.
	Errno unix.Errno
	// HasVolume is set if a detached mount of the volume follows all other descriptors of the reply.
	HasVolume bool
	// IsUnobservable accompanies the Error of a preparation if the host has refused the overlay or the filter.
	IsUnobservable bool
	// LauncherTID is the thread that forks the command. In the reply to a preparation, NeedsWatcher asks the agent
	// to trace that thread. With HasListener, the last descriptor of the reply is a seccomp listener.
	// With HasEnded, LauncherTID is 0 unless an in-place supervisor has replaced that thread.
	LauncherTID                     int
	NeedsWatcher                    bool
	HasListener, NeedsCrashRecorder bool
	// GroupLeaderPID is the id of the process group if the first process does not lead it, and otherwise 0.
	GroupLeaderPID int
	// PID is that of the first process, in the supervisor's PID namespace.
	PID      int
	HasEnded bool
	Exit     Exit
	// Notice, unless empty, is why the supervisor has killed the command.
	Notice string
	// HasSurvivors is set if killed processes have not exited.
	HasSurvivors bool
	// HasDaemons is set if an in-place command has left processes.
	HasDaemons bool
	// IsUnusable is set if the supervisor must not run another command.
	IsUnusable bool
}

func newErrorReply(err error) Reply {
	errno, _ := errors.AsType[unix.Errno](err)
	return Reply{Error: err.Error(), Errno: errno}
}

// GetError returns nil, or an error that has the text r.Error and wraps r.Errno.
func (r *Reply) GetError() error {
	if r.Error == "" {
		return nil
	}
	return replyError{r.Error, r.Errno}
}

type replyError struct {
	text  string
	errno unix.Errno
}

func (e replyError) Error() string { return e.text }
func (e replyError) Unwrap() error { return e.errno }

// ThreadLimits bound the threads of all processes of one command, and of all commands of the node.
type ThreadLimits struct {
	Command, Node int
}

func (r *PrepareRequest) isBazelAction() bool {
	return r.Convention == pb.ProcessConvention_PROCESS_CONVENTION_BAZEL
}
