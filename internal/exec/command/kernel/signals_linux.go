package kernel

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// SendThreadSignal succeeds if thread has exited.
func SendThreadSignal(thread ThreadStatus, signal unix.Signal) error {
	if err := unix.Tgkill(thread.PID, thread.TID, signal); err != nil && !isProcessGone(err) {
		return os.NewSyscallError("tgkill", err)
	}
	return nil
}

// KillThreads fails with EPERM if an in-place command has changed its account, as sudo does.
func KillThreads(threads []ThreadStatus) (err error) {
	for _, thread := range threads {
		err = errors.Join(err, unix.Tgkill(thread.PID, thread.TID, unix.SIGKILL))
	}
	return err
}
