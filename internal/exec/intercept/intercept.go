// Package intercept reports every system call of a process tree that names a path, before the kernel performs it.
//
// It uses seccomp user notification, or ptrace on a host that already has a seccomp listener. A thread that
// waits for the Handler can be frozen, traced and killed, and repeats its call when it continues.
// journal/command-views.md and journal/transparent-recording.md have the alternatives.
package intercept

import "errors"

// ErrUnavailable is wrapped by the errors of a host on which no command can be observed.
var ErrUnavailable = errors.New("this node cannot record what a command reads")

// ErrRestart makes the calling thread repeat its call. It needs a listener, and a Handler that has interrupted that thread with ptrace.
var ErrRestart = errors.New("the call must be repeated")

// Config configures a Server.
type Config struct {
	// WorkingDirectory is the working directory of the first process.
	WorkingDirectory string
	// Handler is nil if the filter reports only calls of ptrace.
	Handler Handler
	// ReleaseThread must detach the agent from a thread that the command is about to trace. That thread is callerTID
	// if innerTID is 0, and otherwise the thread with innerTID in the command's PID namespace.
	ReleaseThread func(callerTID, innerTID int) error
	// HandleQuotaUse, unless nil, reports a call that takes from a quota which all commands of the account share. It may return ErrRestart.
	HandleQuotaUse func(tid int) error
	// HandleRefusableCall is HandleQuotaUse for a quota that can refuse only the reported calls: that of keys, or of pending signals.
	HandleRefusableCall func(tid int) error
	// ReportsOnlyWrites must be set, and WorkingDirectory empty, if the filter is that of InstallWriteFilter.
	ReportsOnlyWrites bool
	// Test must be set if the filter is that of InstallTestFilter.
	Test *TestSandbox
	// Identity is nil if the command has the ids of its account.
	Identity *Identity
	// Statuses, unless nil, needs Test and InterruptThread.
	Statuses StatusTranslator
	// UnifiesDevices must be set if the filter is that of InstallStatusFilter. The stat family then shows one device number for all
	// files of the mount at the command's root, getdents shows their inode numbers, and advisory locks and new namespaces are reported. It needs InterruptThread.
	UnifiesDevices bool
	// Layers may be nil, and is used only with UnifiesDevices.
	Layers LayerInspector
	// TimeZones may be nil.
	TimeZones TimeZoneHandler
	// InterruptThread must request a ptrace stop of thread tid, at which the tracer calls UndoInterruption. It returns false if the agent does not trace tid.
	InterruptThread func(tid int) bool
	// LauncherTID is the thread that has installed the filter. Its calls are not those of the command.
	LauncherTID int
}

// TimeZoneHandler learns the time zones of a command's programs.
type TimeZoneHandler interface {
	// HandleTimeZone receives the value of TZ in the environment of an execve, if that has one.
	HandleTimeZone(value string)
}

// Identity holds the ids that a command has, and that the kernel shows it as the owner of every file.
type Identity struct{ UserID, GroupID uint32 }

// TestSandbox is what a test has on a node besides its files and variables.
type TestSandbox struct {
	Identity
	// HasPrivateNetwork gives the test a network namespace with only a loopback. Otherwise it has the network of the node.
	HasPrivateNetwork bool
}

// Effect is a set of things that a system call may do with its path, in addition to examining it.
type Effect uint16

const (
	// FollowsLink is set if a link in the last component is followed.
	FollowsLink Effect = 1 << iota
	// Reads is set if the outcome may depend on the content of a file.
	Reads
	// Executes is set if the kernel also opens the file's interpreter.
	Executes
	// Lists is set if the outcome may depend on the entries of a directory.
	Lists
	// Writes is set if an existing file may be modified, or receive data.
	Writes
	// Relinks is set if the call may remove, rename or replace the directory entry.
	Relinks
	// Creates is Relinks for a call that fails if the path exists.
	Creates
	// Appends is set in addition to Reads and Writes if the caller can only add data at the end of the file.
	Appends
	// ChecksWriteAccess is set if the call only asks whether the caller may write.
	ChecksWriteAccess
	// SetsMetadata is set in addition to Writes if the call sets times or extended attributes.
	SetsMetadata
	// AddsHardLink is set for both paths of a call of link.
	AddsHardLink
	// SetsOwner is set in addition to Writes if the call sets the owner or the group.
	SetsOwner
	// Locks is set alone if the command takes or queries an advisory lock of an open file.
	Locks
)

// MayAllocate reports whether a call with e may need space on the file system of its path. Of the two paths of a rename, only the first does.
func (e Effect) MayAllocate() bool { return e&(Writes|Creates) != 0 || e&movedName == movedName }

const movedName = Reads | Relinks

// Handler receives the calls of one process tree, one at a time. If a method returns an error, the system call fails with EIO.
type Handler interface {
	// HandlePath receives an absolute path, which may contain ".", ".." and links. tid is the calling thread.
	HandlePath(tid int, path string, effect Effect) error
	// HandleNetwork reports the creation of a socket that can reach another process without a path that HandlePath receives.
	HandleNetwork() error
	// HandleMachineState reports a call, which cause describes, that depends on the accounts, IPC objects or other state of one machine.
	HandleMachineState(cause error) error
	// HandleUnobservable reports that paths may go unreported from now on, for the given cause.
	HandleUnobservable(cause error) error
}
