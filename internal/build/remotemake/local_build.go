package remotemake

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"runtime"

	"allstop/internal/base/filetree"
	"allstop/internal/build/ninjabuild"
	"allstop/internal/build/projectroots"
	"allstop/internal/client/exclusion"
	"allstop/internal/client/userfiles"
)

// readProject returns the real directory of Make, the roots of its project, and a tracker that has read their rules and must be closed.
func readProject(argv []string, invocation Invocation) (directory string, roots []string, tracker *exclusion.Tracker, err error) {
	if directory, err = filetree.ResolveRealPath(invocation.Directory); err != nil {
		return "", nil, nil, err
	}
	if roots, err = projectroots.FindRoots(directory, findSourceDirectories(directory, invocation.Makefiles, argv[1:]), nil); err != nil {
		return "", nil, nil, err
	}
	tracker = exclusion.NewTracker(directory, "build.ninja")
	userfiles.ReadRules(tracker, roots)
	return directory, roots, tracker, nil
}

// RunTrackedMake runs argv with env on this machine as one local command, so that later builds withhold what it derives from excluded files.
// It returns nil without starting Make if the project excludes nothing.
func RunTrackedMake(ctx context.Context, argv, env []string, invocation Invocation) (*os.ProcessState, error) {
	_, _, tracker, err := readProject(argv, invocation)
	if err != nil {
		return nil, nil //nolint:nilerr // Make reports a missing directory.
	}
	defer tracker.Close()
	if !tracker.HasExclusions() {
		return nil, nil
	}
	_, endCommand, err := tracker.BeginCommand(exclusion.Command{})
	if err != nil {
		return nil, err
	}
	defer endCommand()
	ctx, stopForwarding, err := forwardSignals(ctx)
	if err != nil {
		return nil, err
	}
	defer stopForwarding()
	process := exec.CommandContext(ctx, argv[0], argv[1:]...)
	process.Env, process.Stdin, process.Stdout, process.Stderr, process.SysProcAttr = env, os.Stdin, os.Stdout, os.Stderr, newChildAttributes()
	process.Cancel = func() error {
		if cause := ninjabuild.GetEndCause(ctx); cause.ReachesConsole {
			return process.Process.Signal(cause.Signal)
		}
		return os.ErrProcessDone
	}
	// The signal of newChildAttributes follows the exit of the parent thread.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := process.Run(); process.ProcessState == nil {
		return nil, errors.Join(err, context.Cause(ctx))
	}
	return process.ProcessState, nil
}
