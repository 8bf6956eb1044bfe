package command

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"allstop/internal/wakeup"

	"golang.org/x/sys/unix"
)

const (
	// minimumPollInterval and maximumPollInterval bound the time between two checks of a freeze.
	minimumPollInterval = 100 * time.Microsecond
	maximumPollInterval = 10 * time.Millisecond
	// boostCompletionTimeout is how long a freeze that has raised priorities continues despite a thaw.
	// Only in a frozen tree is no fork under way whose child would keep the raised priority.
	boostCompletionTimeout = 50 * time.Millisecond
)

// supervisedTree implements processTree with a supervisor from the pool.
type supervisedTree struct {
	platform       *linuxPlatform
	directory      commandDirectory
	supervisor     *supervisor
	stdout, stderr *outputPipe
	exit           chan int
	// isSupervisorBroken is set before startProcess fails or exit delivers.
	isSupervisorBroken bool
}

func (p *linuxPlatform) prepareTree(directory commandDirectory) (processTree, error) {
	tree := &supervisedTree{platform: p, directory: directory, exit: make(chan int, 1)}
	if err := tree.acquireResources(); err != nil {
		tree.releaseResources()
		return nil, err
	}
	return tree, nil
}

func (t *supervisedTree) acquireResources() (err error) {
	if t.stdout, err = newOutputPipe(); err != nil {
		return err
	}
	if t.stderr, err = newOutputPipe(); err != nil {
		return err
	}
	if account := t.platform.account; account != nil {
		// Only the owner of a pipe can open it as /dev/stdout.
		err := errors.Join(account.transferDirectory(t.directory),
			t.stdout.writer.Chown(int(account.Uid), int(account.Gid)),
			t.stderr.writer.Chown(int(account.Uid), int(account.Gid)))
		if err != nil {
			return fmt.Errorf("give the command's files to uid %d: %w", account.Uid, err)
		}
	}
	t.supervisor, err = t.platform.acquireSupervisor()
	return err
}

func (t *supervisedTree) startProcess(argv, env []string) error {
	request := &startRequest{Argv: argv, Env: env, Directory: t.directory.getWorkPath(), Account: t.platform.account}
	var reply supervisorReply
	err := t.supervisor.socket.sendMessage(supervisorRequest{Start: request}, t.stdout.writer, t.stderr.writer)
	if err == nil {
		err = t.supervisor.socket.receiveMessage(&reply)
	}
	if err != nil {
		t.isSupervisorBroken = true
		return fmt.Errorf("start %q: lost the supervisor: %w", argv[0], err)
	}
	if reply.StartError != "" {
		err := fmt.Errorf("start %q: %s", argv[0], reply.StartError)
		if reply.ExitCode != 0 {
			return ProgramError{err, reply.ExitCode}
		}
		return err
	}
	go t.receiveExit(reply.PID)
	return nil
}

func (t *supervisedTree) receiveExit(firstPID int) {
	var reply supervisorReply
	if err := t.supervisor.socket.receiveMessage(&reply); err != nil {
		// Without its subreaper, only the process group and the cgroup identify the tree.
		_ = unix.Kill(-firstPID, unix.SIGKILL)
		t.isSupervisorBroken = true
		t.stderr.appendNotice("the command was killed, because its supervisor process ended")
		reply.ExitCode = signalExitBase + int(unix.SIGKILL)
	}
	t.exit <- reply.ExitCode
}

func (t *supervisedTree) getExit() <-chan int {
	return t.exit
}

// freezeProcesses retries after an error, such as a lack of descriptors; the group stays unconfirmed meanwhile.
func (t *supervisedTree) freezeProcesses(thawed, killed <-chan struct{}, confirm func()) {
	var boost priorityBoost
	defer boost.restorePriorities(t.supervisor.process.Process.Pid)
	hasLogged := false
	for startTime := time.Now(); ; {
		isFrozen, tids, err := t.supervisor.freezer.advanceFreeze()
		if isFrozen {
			confirm()
			return
		}
		if err != nil && !hasLogged {
			slog.Warn("cannot freeze a command", "directory", t.directory, "error", err)
			hasLogged = true
		}
		boost.raisePriorities(tids)
		elapsed := time.Since(startTime)
		// Go's timers have a resolution of a millisecond in an idle process.
		interval := unix.NsecToTimespec(int64(min(max(elapsed/16, minimumPollInterval), maximumPollInterval)))
		_ = unix.Nanosleep(&interval, nil)
		isAbandoned := wakeup.IsClosed(thawed) && (!boost.isActive() || elapsed > boostCompletionTimeout)
		if isAbandoned || wakeup.IsClosed(killed) || len(t.exit) > 0 {
			return
		}
	}
}

func (t *supervisedTree) thawProcesses() {
	if err := t.supervisor.freezer.thawProcesses(); err != nil {
		slog.Warn("cannot thaw a command", "directory", t.directory, "error", err)
	}
}

func (t *supervisedTree) killProcesses() {
	// If the supervisor is gone, receiveExit notices.
	_ = t.supervisor.socket.sendMessage(supervisorRequest{})
}

func (t *supervisedTree) readOutput() (stdout, stderr []byte) {
	return t.stdout.readContent(), t.stderr.readContent()
}

func (t *supervisedTree) releaseResources() {
	if t.isSupervisorBroken {
		t.platform.closeSupervisor(t.supervisor)
	} else if t.supervisor != nil {
		t.platform.releaseSupervisor(t.supervisor)
	}
	for _, pipe := range []*outputPipe{t.stdout, t.stderr} {
		if pipe != nil {
			pipe.close()
		}
	}
}
