package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"allstop/internal/base/pb"
	"allstop/internal/build/ninjabuild"
	"allstop/internal/client"
	"allstop/internal/debug/debugger"
)

type ninjaFlags struct {
	poolFlags
	options ninjabuild.Options
	// The flags of remotecompile.Config.
	remotePatterns, workspaces         []string
	labels                             map[string]string
	ignoresCache, downloadsTargetsOnly bool

	envAssignments, labelAssignments, debugModes, warningFlags []string
	tool, statusFormat                                         string
	detach, isBackgroundCopy, showsVersion                     bool
}

// ninjaSummary is the output of `ninja --json` and `test --json`. Build is null if no build ran on a pool.
type ninjaSummary struct {
	Build  *string `json:"build"`
	State  string  `json:"state"`
	Result any     `json:"result"`
	Error  *string `json:"error"`
}

type ninjaResult struct {
	Edges  int `json:"edges"`
	Cached int `json:"cached"`
}

func (app *application) newNinjaCommand() *cobra.Command {
	var flags ninjaFlags
	command := &cobra.Command{
		Use:   "ninja [TARGET...]",
		Short: "Run a build.ninja from CMake, Meson or GN",
		Long: `Do what ninja does. With a client configuration, compilers and linkers run on the pool, and each edge is a thread
of one build. A link to allstop that is named ninja runs this command, with Ninja's messages and exit codes.

With --json, status lines go to stderr, and the output is that of run. build is null without a pool
or without work, and result is {"edges", "cached"}.`,
		Example: `  allstop ninja -C build
  allstop ninja -C build --config client.json -k 0 --remote llvm-tblgen app`,
		RunE: func(command *cobra.Command, arguments []string) error {
			app.hasStarted, flags.options.Targets = true, arguments
			return app.runNinjaCommand(command, &flags)
		},
	}
	set, options := command.Flags(), &flags.options
	set.StringVarP(&options.Directory, "directory", "C", "", "the build directory `DIR`")
	set.StringVarP(&options.File, "file", "f", "build.ninja", "the manifest `FILE`, relative to the build directory")
	set.SetNormalizeFunc(expandNinjaFlag)
	set.VarP(newDecimalValue(&options.FailureLimit, 1), "keep-going", "k", "keep going until `N` edges have failed; 0 for no limit")
	set.VarP(newDecimalValue(&options.JobCount, 0), "jobs", "j", "run at most `N` edges at once; 0 for no limit (default Ninja's here, and as many as keep the pool busy)")
	set.Float64VarP(&options.MaxLoad, "load-average", "l", 0, "start no further local edge above the load average `N`")
	set.BoolVarP(&options.IsDryRun, "dry-run", "n", false, "print the edges, and run none")
	set.BoolVarP(&options.IsVerbose, "verbose", "v", false, "show command lines instead of descriptions")
	set.BoolVar(&options.IsQuiet, "quiet", false, "show only the output of edges")
	set.StringVar(&flags.statusFormat, "status", "", "the `FORMAT` of status lines, such as '$finished/$total $description'")
	set.StringArrayVarP(&flags.debugModes, "debug", "d", nil, "a debugging `MODE` of Ninja; list shows them")
	set.StringArrayVarP(&flags.warningFlags, "warning", "w", nil, "a warning `FLAG` of Ninja; list shows them")
	set.StringVarP(&flags.tool, "tool", "t", "", "run Ninja's `TOOL` with the remaining arguments")
	set.BoolVar(&flags.showsVersion, "version", false, "print the version of Ninja that this command implements")
	set.BoolVar(&options.Explains, "explain", false, "say why each edge is out of date, and why the cache did not have its result")
	set.BoolVar(&flags.ignoresCache, "no-cache", false, "run each edge that is out of date, whatever the cache holds")
	set.BoolVar(&options.MapsPaths, "map-paths", false, "compile with prefix maps, so that other checkouts share the results (default $"+ninjabuild.MapPathsVariable+")")
	set.BoolVar(&flags.downloadsTargetsOnly, "targets-only", false, "download only the targets and what local edges need; the rest stays out of date")
	set.StringArrayVar(&flags.remotePatterns, "remote", nil, "let programs whose name or path matches `PATTERN` run on the pool; repeatable")
	set.StringArrayVar(&flags.labelAssignments, "label", nil, "use only nodes with the label `KEY=VALUE`; repeatable")
	set.StringArrayVar(&flags.workspaces, "workspace", nil, "let the pool also read `DIR`; repeatable")
	set.StringArrayVar(&flags.envAssignments, "env", nil, "set `KEY=VALUE` in the environment of all commands; repeatable")
	set.BoolVar(&flags.detach, "detach", false, "print the JSON object of the started build, and carry on in the background")
	app.registerClientFlags(command, &flags)
	return command
}

// registerClientFlags adds the flags that ninja and test share. command must have the flag --directory.
func (app *application) registerClientFlags(command *cobra.Command, flags *ninjaFlags) {
	command.Flags().BoolVar(&flags.isBackgroundCopy, backgroundCopyFlag, false, "")
	flags.registerPoolFlags(command)
	app.addJSONFlag(command)
	_ = command.Flags().MarkHidden(backgroundCopyFlag)
	_ = command.MarkFlagDirname("directory")
}

func (app *application) runNinjaCommand(command *cobra.Command, flags *ninjaFlags) error {
	options := &flags.options
	options.IsDropIn, options.Stdin, options.Stdout, options.Stderr = app.isDropIn, app.Stdin, app.Stdout, app.Stderr
	if err := app.validateNinjaFlags(command, flags); err != nil {
		return err
	}
	switch {
	case flags.showsVersion:
		return app.printNinjaVersion()
	case flags.tool != "":
		return app.runNinjaTool(flags)
	}
	ctx, stop := notifyOfInterrupts(command.Context())
	defer stop()
	if flags.detach && !flags.isBackgroundCopy {
		return app.startBackgroundCopy(ctx)
	}
	if app.json = app.json || flags.detach; app.json {
		options.Stdout = app.Stderr
	}
	if options.Directory != "" && !options.IsQuiet {
		fmt.Fprintf(options.Stdout, "ninja: Entering directory `%s'\n", options.Directory)
	}
	setHeapFloor(ninjaHeapFloor)
	summary, status, err := app.runNinjaBuild(ctx, flags)
	return app.reportNinjaResult(flags, summary, status, err)
}

func (app *application) validateNinjaFlags(command *cobra.Command, flags *ninjaFlags) error {
	options := &flags.options
	var envErr, labelErr error
	options.Env, envErr = parseAssignments("env", flags.envAssignments)
	flags.labels, labelErr = parseAssignments("label", flags.labelAssignments)
	if options.FailureLimit = max(options.FailureLimit, 0); options.JobCount < 0 {
		return newUsageError("-j is %d, expected at least 0", options.JobCount)
	}
	if command.Flags().Changed("jobs") {
		options.JobCount = cmp.Or(options.JobCount, math.MaxInt32)
	}
	if command.Flags().Changed("status") {
		options.StatusFormat = &flags.statusFormat
	}
	return cmp.Or(envErr, labelErr, flags.validatePoolFlags(), app.validateRunFlags(&runFlags{detach: flags.detach}), app.applyNinjaModes(flags))
}

// notifyOfInterrupts returns a context that the first SIGINT, SIGTERM or SIGHUP ends, with that signal as its cause. A second ends the process.
func notifyOfInterrupts(parent context.Context, furtherSignals ...os.Signal) (ctx context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(parent)
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, append(append(listTerminationSignals(), os.Interrupt), furtherSignals...)...)
	go func() {
		defer signal.Stop(signals)
		select {
		case received := <-signals:
			cancel(&ninjabuild.SignalError{Signal: received.(syscall.Signal)})
		case <-ctx.Done():
		}
	}()
	return ctx, func() { cancel(nil) }
}

// reportNinjaResult prints the end of a build, and returns an error with the exit code. status is nil if no build ran on a pool.
func (app *application) reportNinjaResult(flags *ninjaFlags, counts ninjabuild.Summary, status *pb.BuildStatus, err error) error {
	var summary ninjaSummary
	state, exitCode := pb.BuildState_BUILD_STATE_FAILED, exitBuildFailed
	failure, isFailure := errors.AsType[*ninjabuild.FailureError](err)
	inputError, isInputError := errors.AsType[*ninjabuild.InputError](err)
	_, isRegeneration := errors.AsType[*ninjabuild.RegenerationError](err)
	switch {
	case err == nil:
		state, exitCode, summary.Result = pb.BuildState_BUILD_STATE_SUCCEEDED, exitSuccess, &ninjaResult{counts.EdgeCount, counts.CachedCount}
	case isFailure:
		if summary.Error = new("cannot build " + strings.Join(failure.Outputs, ", ")); app.isDropIn && !isRegeneration {
			exitCode = failure.ExitCode
		}
	case errors.Is(err, ninjabuild.ErrInterrupted):
		state, exitCode = pb.BuildState_BUILD_STATE_CANCELLED, exitInterrupted
	case isInputError:
		if !app.isDropIn || !inputError.IsDuringPlan {
			return withExitCode(exitUsage, err)
		}
	case status.GetState() == pb.BuildState_BUILD_STATE_CANCELLED:
		state = status.State
	default:
		return err
	}
	if isRegeneration {
		fmt.Fprintf(app.Stderr, "ninja: error: %v\n", err)
	} else if err != nil {
		fmt.Fprintf(flags.options.Stdout, "ninja: build stopped: %v.\n", err)
	}
	if summary.State = client.FormatBuildState(state); status != nil {
		summary.Build = new(client.FormatBuildID(status.Build))
	}
	if err != nil && summary.Error == nil {
		summary.Error = new(err.Error())
	}
	return app.exitWithSummary(summary, exitCode)
}

func (app *application) exitWithSummary(summary ninjaSummary, exitCode int) error {
	var printErr error
	if app.json {
		printErr = writeJSON(app.Stdout, summary)
	}
	if exitCode != exitSuccess {
		return &exitError{code: exitCode, err: printErr}
	}
	return printErr
}

// validateDebugArguments accepts further arguments only after a Ninja manifest or a build directory.
func validateDebugArguments(command *cobra.Command, arguments []string) error {
	if len(arguments) > 0 && debugger.IsClientBuild(arguments[0]) {
		return nil
	}
	return cobra.MaximumNArgs(1)(command, arguments)
}
