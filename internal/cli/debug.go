package cli

import (
	"cmp"
	"context"
	"errors"
	"os"
	"os/signal"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"allstop/internal/client"
	"allstop/internal/debug/debugger"
	"allstop/internal/debug/terminal"
)

func (app *application) newDebugCommand() *cobra.Command {
	var flags submissionFlags
	var attachedBuild, corePath string
	var tests client.TestSelection
	var envAssignments []string
	command := &cobra.Command{
		Use:   "debug (FILE [TARGET...] | --attach BUILD | --core FILE)",
		Short: "Debug a build in the terminal, with GDB's commands",
		Long: `Debug the build program FILE, or stop the running build BUILD and debug it. Ctrl-C pauses the build.
A FILE whose name ends in .ninja is a Ninja manifest, and its directory is the build directory.
If FILE is a build directory, its tests run: all, or those that match a regular expression among the further arguments.
A BUILD that has failed opens as it was at its failure, and --core opens a file that dump has written.
If stdin is not a terminal, it is a script with one command a line. If the build has ended when
the debugger quits, the exit code is that of run.

` + terminal.FormatHelp(),
		Example: `  allstop debug build.star --param jobs=40
  allstop debug build parser_test --repeat until-fail:1000
  printf 'stacks\nwaits\n' | allstop debug --attach b-12`,
		Args: validateDebugArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			if targets := slices.DeleteFunc([]string{attachedBuild, corePath}, func(target string) bool { return target == "" }); len(targets)+min(len(arguments), 1) != 1 {
				return newUsageError("expected either FILE or --attach BUILD or --core FILE")
			}
			env, err := parseAssignments("env", envAssignments)
			if err != nil {
				return err
			} else if len(arguments) == 0 && !tests.IsZero() {
				return newUsageError("the flags for tests apply to FILE, so they exclude --attach and --core")
			}
			for _, name := range []string{"param", "workspace", "nodes", "max-nodes", "env"} {
				if len(arguments) == 0 && command.Flags().Changed(name) {
					return newUsageError("--%s applies to FILE, so it excludes --attach and --core", name)
				}
			}
			app.hasStarted = true
			// SIGINT belongs to the debugger, so only SIGTERM and the loss of the terminal end it.
			ctx, stop := signal.NotifyContext(command.Context(), listTerminationSignals()...)
			defer stop()
			if corePath != "" {
				return app.runDebugger(ctx, func(_ context.Context, handle func(debugger.Event)) (*debugger.Session, error) {
					session, err := debugger.OpenDumpFile(corePath, handle)
					return session, withExitCode(exitUsage, err)
				})
			}
			if attachedBuild != "" {
				return app.attachDebugger(ctx, attachedBuild)
			}
			return app.launchDebugger(ctx, arguments[0], arguments[1:], &flags, tests, env)
		},
	}
	flags.registerFlags(command)
	registerTestSelection(command.Flags(), &tests)
	command.Flags().StringArrayVar(&envAssignments, "env", nil, "set `KEY=VALUE` in the environment of all tests or edges, also on nodes; repeatable")
	command.Flags().StringVar(&attachedBuild, "attach", "", "attach to `BUILD`")
	command.Flags().StringVar(&corePath, "core", "", "open the dump `FILE`, without a pool")
	_ = command.RegisterFlagCompletionFunc("attach", app.completeBuildID)
	return command
}

func (app *application) attachDebugger(ctx context.Context, buildID string) error {
	build, err := client.ParseBuildID(buildID)
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	if app.getConfigPath() == "" {
		return errNoConfig
	}
	pool, closePool, err := app.openPool(ctx, 0)
	if err != nil {
		return err
	}
	defer closePool()
	return app.runDebugger(ctx, func(ctx context.Context, handle func(debugger.Event)) (*debugger.Session, error) {
		return debugger.AttachToBuild(ctx, pool, build, handle)
	})
}

func (app *application) launchDebugger(ctx context.Context, file string, targets []string, flags *submissionFlags, tests client.TestSelection, env map[string]string) error {
	// Until the debugger handles it, SIGINT ends the start of a temporary cluster, which then cleans up.
	startCtx, stop := signal.NotifyContext(ctx, os.Interrupt)
	defer stop()
	submission, _, err := flags.prepareBuild(startCtx, file)
	submission.Tests, submission.Env = tests, env
	if err := cmp.Or(err, debugger.ValidateSubmission(submission)); err != nil {
		return err
	}
	pool, closePool, err := app.openPool(startCtx, flags.nodeCount)
	if err != nil {
		return err
	}
	defer closePool()
	submission.Targets, submission.Options.CancelOnSessionExpiry = targets, true
	submission.IsPoolTemporary = app.getConfigPath() == ""
	return app.runDebugger(ctx, func(ctx context.Context, handle func(debugger.Event)) (*debugger.Session, error) {
		if submission.IsPoolTemporary {
			handle = debugger.KeepOutputsAtEnd(ctx, pool, handle)
		}
		return debugger.LaunchBuild(ctx, pool, submission, handle, app.printNotice)
	})
}

func (app *application) runDebugger(ctx context.Context, open func(context.Context, func(debugger.Event)) (*debugger.Session, error)) error {
	interrupts := make(chan os.Signal, 1)
	signal.Notify(interrupts, os.Interrupt)
	defer signal.Stop(interrupts)
	options := terminal.Options{Open: open, Input: app.Stdin, Output: app.Stdout, ErrorOutput: app.Stderr, Interrupts: interrupts}
	options.IsClusterTemporary = app.getConfigPath() == ""
	if directory, err := os.UserCacheDir(); err == nil {
		options.HistoryPath = filepath.Join(directory, "allstop", "history")
	}
	status, err := terminal.RunDebugger(ctx, options)
	switch {
	case ctx.Err() != nil || errors.Is(err, context.Canceled):
		return errInterrupted
	case err != nil || status == nil:
		return err
	default:
		return &exitError{code: client.GetExitCode(status)}
	}
}

func (app *application) printNotice(text string) { _ = writeText(app.Stderr, text) }
