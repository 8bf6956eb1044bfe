// Package signalrelay runs a child process that gets each signal once, whether that is sent to this process or to their process group.
package signalrelay

import (
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
)

// signalBufferSize bounds the signals that wait to be relayed.
const signalBufferSize = 16

// RunCommand is command.Run for a command in the process group of this process. Meanwhile, neither SIGQUIT nor one of signals ends
// this process. signals may have SIGHUP, SIGINT and SIGTERM.
func RunCommand(command *exec.Cmd, signals ...os.Signal) error {
	received := make(chan os.Signal, signalBufferSize)
	signal.Notify(received, signals...)
	defer signal.Stop(received)
	// Ctrl-\ reaches the command through the group.
	quits := make(chan os.Signal, 1)
	signal.Notify(quits, syscall.SIGQUIT)
	defer signal.Stop(quits)
	if err := command.Start(); err != nil {
		return err
	}
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	witnesses := map[os.Signal]witness{}
	for _, relayed := range signals {
		witnesses[relayed] = startWitness(relayed)
	}
	for {
		select {
		case err := <-exited:
			for _, w := range witnesses {
				w.endProcess()
			}
			return err
		case receivedSignal := <-received:
			// The fork waits until the kernel has passed a signal to all members of the group.
			previous := witnesses[receivedSignal]
			if witnesses[receivedSignal] = startWitness(receivedSignal); previous.endProcess() != receivedSignal {
				_ = command.Process.Signal(receivedSignal) // It may have exited.
			}
		}
	}
}

// witness is an idle member of the process group, which only one kind of signal to that group terminates. A handler cannot tell
// to whom its signal was sent. It exits with this process, which holds its stdin.
type witness struct{ *exec.Cmd }

// witnessScript takes the number of the signal that it must not ignore.
const witnessScript = `trap '' HUP INT QUIT USR1 USR2 ALRM TERM; trap - "$1"; exec cat`

// startWitness returns once cat has echoed a byte. Until its exec, the shell catches SIGINT, so a later SIGKILL could end it first.
func startWitness(observed os.Signal) witness {
	w := witness{exec.Command("/bin/sh", "-c", witnessScript, "witness", fmt.Sprintf("%d", observed))} //nolint:noctx // endProcess ends it.
	stdin, stdinErr := w.StdinPipe()
	// Without a witness, the signal is relayed.
	if stdout, err := w.StdoutPipe(); stdinErr == nil && err == nil && w.Start() == nil {
		// A signal may have terminated it.
		_, _ = stdin.Write([]byte{'\n'})
		_, _ = stdout.Read(make([]byte, 1))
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
