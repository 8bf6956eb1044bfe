// Package signalrelay runs a child process that gets each signal once, whether that is sent to this process or to their process group.
package signalrelay

import (
	"os"
	"os/exec"
	"os/signal"
	"syscall"
)

// signalBufferSize bounds the signals that wait to be relayed.
const signalBufferSize = 16

// RunCommand is command.Run for a command in the process group of this process. Meanwhile, none of signals ends this process. The
// default action of each must be termination.
func RunCommand(command *exec.Cmd, signals ...os.Signal) error {
	received := make(chan os.Signal, signalBufferSize)
	signal.Notify(received, signals...)
	defer signal.Stop(received)
	if err := command.Start(); err != nil {
		return err
	}
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	for current := startWitness(); ; {
		select {
		case err := <-exited:
			current.endProcess()
			return err
		case receivedSignal := <-received:
			// The fork waits until the kernel has passed a signal to all members of the group.
			previous := current
			if current = startWitness(); previous.endProcess() != receivedSignal {
				_ = command.Process.Signal(receivedSignal) // It may have exited.
			}
		}
	}
}

// witness is an idle member of the process group, which a signal to that group terminates. A handler cannot tell to whom its signal was sent.
// It exits with this process, which holds its stdin.
type witness struct{ *exec.Cmd }

func startWitness() witness {
	w := witness{exec.Command("/bin/cat")} //nolint:noctx // endProcess ends it.
	if _, err := w.StdinPipe(); err == nil {
		_ = w.Start() // Without a witness, each signal is relayed.
	}
	return w
}

// endProcess returns the first signal that has terminated w, or nil.
func (w witness) endProcess() os.Signal {
	if w.Process == nil {
		return nil
	}
	_, _ = w.Process.Kill(), w.Wait() // It may have exited, and does not succeed.
	if status, isStatus := w.ProcessState.Sys().(syscall.WaitStatus); isStatus && status.Signaled() {
		return status.Signal()
	}
	return nil
}
