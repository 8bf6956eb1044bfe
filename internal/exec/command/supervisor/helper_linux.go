package supervisor

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
)

// ProcessName is argv[0] of a supervisor.
const ProcessName = "allstop-supervisor"

// helper is the state of a supervisor process.
type helper struct {
	Config
	socket *kernel.MessageSocket
	limits resourceLimits
	// nullDevice is the stdin of most commands.
	nullDevice *os.File
	// hasDaemons is set once an in-place command has ended and left processes, which must outlive the supervisor.
	hasDaemons bool
	// cgroupDirectory is nil with the signal freezer.
	cgroupDirectory *os.File
	// launcher is the thread that forks the next command, and launcherReady delivers the result of its setup.
	// The command inherits its namespaces and low priority, while the rest of the supervisor stays responsive.
	launcher      *kernel.DisposableThread
	launcherReady <-chan error
	launcherCount int
}

// RunProcess runs commands, one at a time, until the agent closes the socket or dies.
func RunProcess() (err error) {
	h := &helper{}
	if h.socket, err = kernel.NewMessageSocket(os.Stdin); err != nil {
		return fmt.Errorf("open the socket to the agent: %w", err)
	}
	// NewMessageSocket has closed descriptor 0, so the null device gets that number.
	if h.nullDevice, err = os.Open(os.DevNull); err != nil {
		return err
	}
	if err := h.socket.ReceiveMessage(&h.Config); err != nil {
		return fmt.Errorf("receive the configuration: %w", err)
	}
	if h.Cgroup != "" {
		defer func() {
			if h.hasDaemons {
				err = errors.Join(err, h.Cgroup.ReleaseProcesses())
			}
			err = errors.Join(err, h.Cgroup.RemoveTree())
		}()
	}
	if err := h.initializeProcess(); err != nil {
		return h.socket.SendMessage(newErrorReply(err))
	}
	h.startLauncher()
	h.sendReply(Reply{LauncherTID: h.launcher.TID})
	h.serveRequests()
	return nil
}

func (h *helper) initializeProcess() (err error) {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("become a subreaper: %w", err)
	}
	// The name would be "exe" in process listings.
	_ = kernel.WriteFile("/proc/self/comm", ProcessName)
	if h.Cgroup != "" {
		if h.cgroupDirectory, err = os.Open(string(h.Cgroup)); err != nil {
			return err
		}
	}
	if h.IsInPlace {
		handleInterruptions()
		return nil
	}
	if err := resetProcessState(); err != nil {
		return err
	}
	if h.limits, err = computeResourceLimits(); err != nil {
		return err
	}
	if err := h.limits.applyLimits(); err != nil {
		return err
	}
	if h.IsIsolated {
		return h.Sandbox.replaceRoot()
	}
	return nil
}

// startLauncher creates the next command's namespaces while the agent still handles the previous one.
func (h *helper) startLauncher() {
	if h.IsIsolated {
		setNextProcessID(firstSupervisorThreadID)
	}
	if h.launcher = kernel.StartDisposableThread(); h.IsInPlace {
		return
	}
	needsThreads := h.launcherCount%reservationInterval == 0
	h.launcherCount++
	h.launcherReady = h.launcher.SubmitOperation(func() error {
		if h.IsIsolated {
			if needsThreads {
				reserveThreads()
			}
			if err := enterNamespaces(); err != nil {
				return err
			}
		}
		return resetThreadState()
	})
}

// sendReply ignores errors, because the next ReceiveMessage of serveRequests fails as well.
func (h *helper) sendReply(reply Reply, files ...*os.File) {
	_ = h.socket.SendMessage(reply, files...)
}

// serveRequests returns when the socket has closed and no descendant can run.
func (h *helper) serveRequests() {
	var current *job
	endJob := func() {
		if current != nil {
			close(current.killed)
			<-current.done
			current = nil
		}
	}
	defer endJob()
	for {
		var request Request
		if h.socket.ReceiveMessage(&request) != nil {
			if current != nil {
				current.terminateWithoutAgent()
			}
			return
		}
		switch {
		case request.Signal != nil:
			// A signal request can follow the request that has killed the job.
			if current != nil {
				current.handleSignalRequest(*request.Signal)
			}
		case request.CreatesVolume:
			h.sendNewVolume()
		case request.Prepare != nil:
			endJob()
			current = h.beginJob(request.Prepare, h.socket.TakeFiles())
			if h.IsInPlace && !request.Start {
				current.prepareTracing()
			}
		case !request.Start:
			endJob()
		}
		if request.Start {
			current.isTraced = request.IsTraced
			close(current.started)
		}
	}
}
