package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/client"
	"allstop/internal/client/clientagent"
	"allstop/internal/debug/debugger"
	"allstop/internal/store/archive"
)

const sessionTargetHelp = `THREAD is an id, a name, or a part of only one name. The thread must be in a command of a stopped
build, or have failed because of its command. A node keeps
the command of a failed thread for up to 24 hours, also after the build has ended. An edge or test that
runs on the client can be opened only on that machine, by the same account.
If threads have numeric names, a number that could mean two of them is refused; write an id as @ID then.`

func (app *application) newShellCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "shell BUILD THREAD [-- ARGV...]",
		Short: "Open a shell in the files of a frozen or failed command",
		Long: `Run a shell, or ARGV, on the node of a command, with its directory, environment and account. Changes to
files stay in the session, and the command's processes are out of reach. The exit code is that of ARGV.
For an edge or test on the client, the shell is in your real files, and its changes stay. On a node without
namespaces it is in a copy of the directory, and can reach the original.

` + sessionTargetHelp,
		Example: `  allstop shell b-12 7
  allstop shell b-12 7 -- cat test.log > test.log`,
	}
	app.setSessionRun(command, &pb.SessionStart{Kind: pb.SessionKind_SESSION_KIND_SHELL}, app.runInteractiveSession)
	return command
}

func (app *application) newGDBCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "gdb BUILD THREAD [-- GDB_ARGUMENT...]",
		Short: "Open GDB on the process of a frozen or failed command",
		Long: `Run the node's GDB on a core file of one process of a command, in the view of "allstop shell". GDB
reads threads, memory and variables, and can neither resume nor change the process.

` + sessionTargetHelp,
		Example: `  allstop gdb b-12 7
  allstop gdb b-12 7 --pid 101 -- -batch -ex 'thread apply all bt full'`,
	}
	start := &pb.SessionStart{Kind: pb.SessionKind_SESSION_KIND_GDB}
	command.Flags().Uint32Var(&start.Pid, "pid", 0, "the process with this `PID` in \"inspect BUILD processes\" (default: the innermost one)")
	app.setSessionRun(command, start, app.runInteractiveSession)
	return command
}

func (app *application) newExportCommand() *cobra.Command {
	var outputDirectory string
	command := &cobra.Command{
		Use:   "export BUILD THREAD --output-directory DIR",
		Short: "Download a frozen or failed command, with a script that runs it again",
		Long: `Create DIR with a command's original inputs, the outputs that it has written so far, its stdout and
stderr, and rerun.sh, which runs it on this machine.

` + sessionTargetHelp,
		Example: `  allstop export b-12 7 --output-directory failure
  failure/rerun.sh gdb --args`,
		Args: cobra.ExactArgs(2),
	}
	command.Flags().StringVarP(&outputDirectory, "output-directory", "o", "", "`DIR` to create; it may exist if it is empty")
	markRequired(command, "output-directory")
	app.setSessionRun(command, &pb.SessionStart{Kind: pb.SessionKind_SESSION_KIND_EXPORT}, func(ctx context.Context, pool *client.Client, start *pb.SessionStart) error {
		if err := downloadExport(ctx, pool, start, outputDirectory); err != nil {
			return err
		}
		return writeText(app.Stderr, "Exported the command. "+filepath.Join(outputDirectory, "rerun.sh")+" runs it again.")
	})
	return command
}

// setSessionRun makes command take BUILD THREAD [-- ARGV...], and completes start from them.
func (app *application) setSessionRun(command *cobra.Command, start *pb.SessionStart, run func(context.Context, *client.Client, *pb.SessionStart) error) {
	if command.Args == nil {
		command.Args = cobra.MinimumNArgs(2)
	}
	app.setBuildRun(command, func(ctx context.Context, pool *client.Client, build ids.Build, arguments []string) error {
		id, nameErr := debugger.ParseThreadID(arguments[0])
		start.Build, start.Target, start.Argv = build, &pb.CommandTarget{Thread: id}, arguments[1:]
		// Without a stop that lists the thread, the controller searches all nodes for its id.
		stop, err := debugger.OpenStop(ctx, pool, build)
		if err != nil {
			if nameErr != nil || status.Code(err) == codes.Unavailable {
				return err
			}
		} else if thread, err := stop.FindThread(arguments[0]); err == nil {
			if start.Target.Thread, start.Target.Node = thread.ID, thread.CommandNode; start.Kind == pb.SessionKind_SESSION_KIND_GDB {
				start.Sources = listSources(ctx, stop, thread)
			}
		} else if nameErr != nil || errors.Is(err, debugger.ErrAmbiguousNumber) {
			return withExitCode(exitUsage, err)
		}
		return run(ctx, pool, start)
	})
}

// listSources returns the source files of the native frames of thread, which its command may not have among its inputs.
func listSources(ctx context.Context, stop *debugger.Stop, thread *debugger.Thread) map[string][]byte {
	sources, size := map[string][]byte{}, 0
	frames, _ := stop.ListNativeFrames(ctx, thread) // GDB works without sources.
	for _, frame := range frames {
		// GDB also looks for an absolute path below the directory of the sources.
		if name := strings.TrimPrefix(frame.File, "/"); frame.Source != nil && sources[name] == nil && fs.ValidPath(name) && size+len(frame.Source) <= limits.NativeSourceSize {
			sources[name], size = frame.Source, size+len(frame.Source)
		}
	}
	return sources
}

// downloadExport fills directory only once the whole export has arrived.
func downloadExport(ctx context.Context, pool *client.Client, start *pb.SessionStart, directory string) error {
	existingEntries, readErr := os.ReadDir(directory)
	if len(existingEntries) > 0 {
		return newUsageError("--output-directory %s is not empty", directory)
	}
	// MkdirAll refuses a dangling link, for which readErr is also fs.ErrNotExist.
	if err := os.MkdirAll(directory, 0o777); err != nil {
		return withExitCode(exitUsage, err)
	}
	if errors.Is(readErr, fs.ErrNotExist) {
		defer os.Remove(directory) // This fails unless it is still empty.
	}
	file, err := os.CreateTemp(directory, ".allstop-")
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	defer os.Remove(file.Name())
	extracted, err := os.MkdirTemp(directory, ".allstop-")
	if err != nil {
		return errors.Join(err, file.Close())
	}
	defer os.RemoveAll(extracted)
	_, err = clientagent.RunSession(ctx, pool, client.Session{Start: start, Stdout: file, Stderr: io.Discard})
	if err = cmp.Or(err, file.Close()); err == nil {
		err = archive.ExtractWithMetadata(file.Name(), extracted)
	}
	if err != nil {
		return err
	}
	entries, err := os.ReadDir(extracted)
	for _, entry := range entries {
		err = errors.Join(err, os.Rename(filepath.Join(extracted, entry.Name()), filepath.Join(directory, entry.Name())))
	}
	return err
}
