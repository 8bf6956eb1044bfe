package clientagent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"allstop/internal/base/keyvalue"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/base/sparse"
	"allstop/internal/client"
	"allstop/internal/exec/command"
	"allstop/internal/exec/commanddebug"
)

// A node keeps its failed commands for a day. The agent ends with its build, so it leaves them in the user's cache directory:
// failures/KEY_DIGEST/THREAD has a pb.SavedFailure and the core files of a command that has crashed or timed out.

const (
	savedFailureVersion = 2
	savedFailureName    = "command"
	// executableSuffix, after the name of a core file, names its program in version 1, which has no other mapped files.
	executableSuffix = ".program"
)

func getFailuresDirectory() (string, error) {
	directory, err := os.UserCacheDir()
	return filepath.Join(directory, "allstop", "failures"), err
}

func getFailurePath(directory string, keyDigest []byte, thread uint32) string {
	return filepath.Join(directory, fmt.Sprintf("%x", keyDigest), fmt.Sprint(thread))
}

func getSavedFilesPath(failurePath string) string {
	return filepath.Join(filepath.Dir(failurePath), savedFilesName)
}

// saveFailures saves the commands that the debugger still has.
func (a *Agent) saveFailures() {
	directory, err := getFailuresDirectory()
	if err != nil {
		return
	}
	removeOldFailures(directory)
	for thread, process := range a.failures.Range {
		if subject := a.debugger.FindSubject(a.build, thread.(uint32)); subject != nil {
			if err := saveFailure(getFailurePath(directory, a.GetKeyDigest(), subject.Thread), subject.Command, process.(command.Process)); err != nil {
				slog.Debug("cannot save a failed command", "thread", subject.Thread, "error", err)
			}
		}
	}
}

// removeOldFailures keeps the builds of the last day, up to as many as a node keeps commands.
func removeOldFailures(directory string) {
	entries, _ := os.ReadDir(directory) // It may not exist.
	ages := map[string]time.Duration{}
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			ages[entry.Name()] = time.Since(info.ModTime())
		}
	}
	slices.SortFunc(entries, func(a, b os.DirEntry) int { return cmp.Compare(ages[a.Name()], ages[b.Name()]) })
	for index, entry := range entries {
		if index >= limits.RetainedCommandCount || ages[entry.Name()] > commanddebug.RetentionDuration {
			_ = os.RemoveAll(filepath.Join(directory, entry.Name())) // The next build tries again.
		}
	}
}

func saveFailure(directory string, failed *command.Command, process command.Process) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	saved, ownEnv := &pb.SavedFailure{FormatVersion: savedFailureVersion, WorkPath: []byte(process.WorkPath)}, os.Environ()
	for _, entry := range process.Env {
		if !slices.Contains(ownEnv, entry) {
			saved.AddedEnv = append(saved.AddedEnv, []byte(entry))
		}
	}
	for _, core := range failed.ListSavedCores() {
		corePath := filepath.Join(directory, fmt.Sprint(core.PID))
		if err := sparse.LinkOrCopyFile(core.Path, corePath); err != nil {
			return err
		}
		saveMappedFiles(corePath, getSavedFilesPath(directory))
		saved.Pids = append(saved.Pids, uint32(core.PID))
	}
	encoded, err := proto.Marshal(saved)
	return cmp.Or(err, os.WriteFile(filepath.Join(directory, savedFailureName), encoded, 0o600))
}

// savedFailure is a failed command of a client that has ended.
type savedFailure struct {
	*pb.SavedFailure
	directory string
}

// findSavedFailure returns nil if this account has none on this machine, in a format that it can read.
func findSavedFailure(keyDigest []byte, thread uint32) *savedFailure {
	directory, err := getFailuresDirectory()
	saved := &savedFailure{&pb.SavedFailure{}, getFailurePath(directory, keyDigest, thread)}
	encoded, readErr := os.ReadFile(filepath.Join(saved.directory, savedFailureName))
	if cmp.Or(err, readErr, proto.Unmarshal(encoded, saved)) != nil || saved.FormatVersion < 1 || saved.FormatVersion > savedFailureVersion {
		return nil
	}
	return saved
}

// listDebuggerArguments returns the command line of GDB for start, which needs the empty directory sysroot until it exits.
func (f *savedFailure) listDebuggerArguments(start *pb.SessionStart, sysroot string) ([]string, error) {
	if len(f.Pids) == 0 {
		return nil, errors.New("the command has ended on this machine without a core file. " + command.CrashAdvice)
	}
	pid := cmp.Or(start.Pid, f.Pids[0])
	if !slices.Contains(f.Pids, pid) {
		return nil, fmt.Errorf("the command has no process with pid %d; its processes are %v", pid, f.Pids)
	}
	corePath := filepath.Join(f.directory, fmt.Sprint(pid))
	if f.FormatVersion == 1 {
		return append([]string{"gdb", "--quiet", corePath + executableSuffix, corePath}, start.Argv...), nil
	}
	arguments, err := listSysrootArguments(corePath, getSavedFilesPath(f.directory), sysroot, string(f.WorkPath))
	return slices.Concat([]string{"gdb", "--quiet"}, arguments, start.Argv), err
}

// runSession serves session as the agent would have, beside a command that has the directory and environment of the failed one.
func (f *savedFailure) runSession(ctx context.Context, session client.Session) (exitCode int, err error) {
	start := proto.CloneOf(session.Start)
	if session.Start = start; start.Kind == pb.SessionKind_SESSION_KIND_GDB {
		sysroot, err := os.MkdirTemp(f.directory, "sysroot-")
		if err != nil {
			return 0, err
		}
		defer os.RemoveAll(sysroot)
		if start.Argv, err = f.listDebuggerArguments(start, sysroot); err != nil {
			return 0, &client.ProgramError{Err: err}
		}
		start.Kind = pb.SessionKind_SESSION_KIND_SHELL
	}
	runner, err := command.NewInPlaceRunner(command.FreezerAuto)
	if err != nil {
		return 0, err
	}
	defer runner.Close()
	group := runner.NewGroup("a failed command")
	process := command.Process{Argv: []string{"/bin/sh", "-c", ":"}, WorkPath: string(f.WorkPath)}
	for _, entry := range f.AddedEnv {
		process.Env = append(process.Env, string(entry))
	}
	process.Env = keyvalue.SetEntries(os.Environ(), process.Env...)
	replacement, err := group.NewCommand()
	if err == nil {
		err = replacement.StartProcess(ctx, process)
	}
	if err != nil {
		return 0, fmt.Errorf("enter the directory of the failed command: %w", err)
	}
	<-replacement.Done()
	debugger := newDebugger()
	debugger.AddSubject(&commanddebug.Subject{Build: start.Build, Thread: start.Target.Thread, Command: replacement})
	return runOwnSession(ctx, debugger, session)
}
