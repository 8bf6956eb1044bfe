package processgroup

import (
	"io"
	"os/exec"
	"sync"
	"syscall"
)

// IdleMember is a child process that does nothing but belong to a process group. It keeps that group in existence, and shows whether a
// signal was sent to the whole group, which Go does not tell. Linux signals the members from the newest to the oldest, so it has such a
// signal before this process does. It exits with this process. All methods are safe for concurrent use.
type IdleMember struct {
	pid int
	end func() (wasSignaled bool)
}

// StartIdleMember starts a member of the group of this process, or with NewAttributes the leader of a new group. EndProcess must follow.
func StartIdleMember(attributes *syscall.SysProcAttr) (*IdleMember, error) {
	process := exec.Command("/bin/sh", "-c", "ulimit -c 0; read line; exit 0")
	process.Env, process.Dir, process.SysProcAttr = []string{}, "/", attributes
	input, err := process.StdinPipe()
	if err == nil {
		err = process.Start()
	}
	if err != nil {
		return nil, err
	}
	return &IdleMember{process.Process.Pid, sync.OnceValue(func() bool { return endShell(process, input) })}, nil
}

func endShell(process *exec.Cmd, input io.Closer) (wasSignaled bool) {
	input.Close()
	continueProcess(process.Process.Pid)
	return process.Wait() != nil
}

// GetPID returns the id of the process.
func (m *IdleMember) GetPID() int { return m.pid }

// EndProcess waits for the exit of the process, and reports whether a signal has ended it. It may be repeated. m may be nil.
func (m *IdleMember) EndProcess() (wasSignaled bool) { return m != nil && m.end() }
