// Package intercept reports every system call of a process tree that names a path, before the kernel performs it.
//
// It uses seccomp user notification. A thread that waits for its report to be handled sleeps interruptibly, so it
// can be frozen, traced and killed; it then repeats the call. journal/command-views.md has the alternatives.
package intercept

// Effect is a set of things that a system call may do with its path, beside examining it.
type Effect uint8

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
	// Relinks is set if the path may name something else afterwards.
	Relinks
	// Creates is Relinks for a call that fails if the path exists.
	Creates
	// Appends is set beside Reads and Writes if the caller can only add data at the end of the file.
	Appends
)

// Handler receives the calls of one process tree, one at a time. After an error, the call fails with EIO.
type Handler interface {
	// HandlePath gets an absolute path that is not clean. tid is the calling thread.
	HandlePath(tid int, path string, effect Effect) error
	// HandleNetwork reports the creation of an Internet socket.
	HandleNetwork()
	// HandleUnobservable reports that paths may go unreported from now on, for the given cause.
	HandleUnobservable(cause error) error
}
