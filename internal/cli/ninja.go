package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"allstop/internal/client"
	"allstop/internal/ninjabuild"
	"allstop/internal/pb"
)

type ninjaFlags struct {
	poolFlags
	options ninjabuild.Options
	env     []string
	detach  bool
}

// ninjaSummary is the output of `ninja --json`. It covers the whole invocation, and Build is its last build on the pool, if any.
type ninjaSummary struct {
	Build  *string      `json:"build"`
	State  string       `json:"state"`
	Result *ninjaResult `json:"result"`
	Error  *string      `json:"error"`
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
		Long: `Bring the targets of an unmodified Ninja manifest up to date, with a thread for each edge that must run,
and leave the outputs where ninja would. If nothing is out of date, no build or cluster is started.

After --detach, "allstop wait" on this machine writes the outputs. "allstop debug DIR/build.ninja" runs
the build in the debugger.

With --json, the output is that of run. build is null if no edge ran on the pool, and result
is {"edges", "cached"}.`,
		Example: `  allstop ninja -C build
  allstop ninja -C build --config client.json -k 0 --explain app`,
		RunE: app.wrapRun(func(ctx context.Context, targets []string) error {
			flags.options.Targets = targets
			return app.runNinja(ctx, &flags)
		}),
	}
	set, options := command.Flags(), &flags.options
	set.StringVarP(&options.Directory, "directory", "C", ".", "the build directory `DIR`")
	set.StringVarP(&options.File, "file", "f", "build.ninja", "the manifest `FILE`, relative to the build directory")
	set.IntVarP(&options.FailureLimit, "keep-going", "k", 1, "keep going until `N` edges have failed; 0 for no limit")
	set.IntVarP(&options.JobCount, "jobs", "j", 0, "run at most `N` edges at once (default as many as keep the pool busy)")
	set.BoolVarP(&options.IsVerbose, "verbose", "v", false, "show command lines instead of descriptions")
	set.BoolVar(&options.Explains, "explain", false, "say why each edge is out of date, and why the cache did not have its result")
	set.BoolVar(&options.IgnoresCache, "no-cache", false, "run each edge that is out of date, whatever the cache holds")
	set.StringArrayVar(&options.Roots, "workspace", nil, "also upload `DIR`; repeatable")
	set.StringArrayVar(&flags.env, "env", nil, "set `KEY=VALUE` in the environment of commands on nodes; repeatable")
	set.BoolVar(&flags.detach, "detach", false, "print the JSON object of the started build, and leave it running")
	flags.registerPoolFlags(command)
	app.addJSONFlag(command)
	_ = command.MarkFlagDirname("directory")
	return command
}

func (app *application) runNinja(ctx context.Context, flags *ninjaFlags) (err error) {
	options := flags.options
	options.Env, err = parseAssignments("env", flags.env)
	if err := cmp.Or(err, flags.validatePoolFlags(), app.validateRunFlags(&runFlags{detach: flags.detach})); err != nil {
		return err
	}
	if options.FailureLimit < 0 || options.JobCount < 0 {
		return newUsageError("-k is %d and -j is %d, expected at least 0", options.FailureLimit, options.JobCount)
	}
	options.Announce, options.Stdin, options.Stdout, options.Stderr = app.printNotice, app.Stdin, app.Stdout, app.Stderr
	if app.json = app.json || flags.detach; app.json {
		options.Stdout = app.Stderr
	}
	app.isNinjaBuild, options.RepeatsRounds = true, !flags.detach
	setHeapFloor(ninjaHeapFloor)
	driver, err := ninjabuild.NewDriver(options)
	if err != nil {
		return err
	}
	status, err := app.runNinjaRounds(ctx, driver, flags)
	if err := cmp.Or(err, driver.Close()); err != nil {
		return err
	}
	return app.reportNinjaResult(driver, status)
}

// runNinjaRounds returns the status of the build that failed, or else of the last one, or nil.
func (app *application) runNinjaRounds(ctx context.Context, driver *ninjabuild.Driver, flags *ninjaFlags) (result *pb.BuildStatus, err error) {
	if err := app.checkHostFiles(ctx, driver); err != nil {
		return nil, err
	}
	round, err := driver.PrepareRound(ctx)
	if round == nil || err != nil {
		return nil, err
	}
	if flags.detach && round.NextLocalEdge != "" {
		return nil, newUsageError("--detach is not supported here, because %s must run on this machine after other edges", round.NextLocalEdge)
	}
	pool, closePool, err := app.openPool(ctx, flags.nodeCount)
	if err != nil {
		return nil, err
	}
	defer closePool()
	for ; round != nil && err == nil; round, err = driver.PrepareRound(ctx) {
		round.Build.Options.MaxNodes = flags.maxNodeCount
		status, err := round.SubmitBuild(ctx, pool)
		if err != nil {
			return nil, err
		}
		if flags.detach && ctx.Err() == nil {
			round.DetachBuild()
			return status, nil
		}
		previousFailureCount := len(driver.ListFailures())
		status, isComplete, err := app.superviseRound(ctx, pool, round, status.Build)
		if err != nil {
			return nil, err
		}
		if !isComplete && status.State != pb.BuildState_BUILD_STATE_CANCELLED {
			continue
		}
		app.printEnd(status, app.monitor.FindLongestChain(round.GetDependencies()))
		if result == nil || client.GetExitCode(result) == exitSuccess {
			result = status
		}
		if client.GetExitCode(status) != exitSuccess && (status.State != pb.BuildState_BUILD_STATE_FAILED || len(driver.ListFailures()) == previousFailureCount) {
			return status, nil
		}
	}
	return result, err
}

// checkHostFiles skips a temporary cluster, whose nodes have the files of this machine.
func (app *application) checkHostFiles(ctx context.Context, driver *ninjabuild.Driver) error {
	configPath := app.getConfigPath()
	if configPath == "" {
		return nil
	}
	pool, err := openClient(configPath)
	if err != nil {
		return err
	}
	defer pool.Close()
	pool.AnnounceWaits(app.printNotice)
	return driver.CheckHostFiles(ctx, pool)
}

// superviseRound is superviseBuild, and writes the outputs meanwhile. It kills the build if that fails.
func (app *application) superviseRound(ctx context.Context, pool *client.Client, round *ninjabuild.Round, build uint64) (status *pb.BuildStatus, isComplete bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// After an interruption, the edges that have finished are still written.
	group, writeCtx := errgroup.WithContext(context.WithoutCancel(ctx))
	context.AfterFunc(writeCtx, cancel)
	group.Go(func() (err error) {
		isComplete, err = round.WriteOutputs(writeCtx, pool)
		return err
	})
	group.Go(func() (err error) {
		status, err = app.superviseBuild(ctx, pool, build)
		return err
	})
	err = group.Wait()
	return status, isComplete, err
}

func (app *application) reportNinjaResult(driver *ninjabuild.Driver, status *pb.BuildStatus) error {
	summary, exitCode := ninjaSummary{State: client.FormatBuildState(pb.BuildState_BUILD_STATE_SUCCEEDED)}, exitSuccess
	if status != nil {
		build := client.NewBuildSummary(status)
		summary.Build, summary.State, summary.Error, exitCode = &build.Build, build.State, build.Error, client.GetExitCode(status)
	}
	switch failures := driver.ListFailures(); {
	case exitCode != exitSuccess || status != nil && status.End == nil:
	case len(failures) > 0:
		summary.State, exitCode = client.FormatBuildState(pb.BuildState_BUILD_STATE_FAILED), exitBuildFailed
		summary.Error = new("cannot build " + strings.Join(failures, ", "))
		app.printNotice(*summary.Error)
	default:
		summary.Result = &ninjaResult{}
		if summary.Result.Edges, summary.Result.Cached = driver.CountEdges(); summary.Result.Edges == 0 {
			fmt.Fprintln(app.Stderr, "ninja: no work to do.")
		}
	}
	var printErr error
	if app.json {
		printErr = writeJSON(app.Stdout, summary)
	}
	if exitCode != exitSuccess {
		return &exitError{code: exitCode, err: printErr}
	}
	return printErr
}

// validateDebugArguments accepts targets only after a Ninja manifest.
func validateDebugArguments(command *cobra.Command, arguments []string) error {
	if len(arguments) > 0 && ninjabuild.IsManifest(arguments[0]) {
		return nil
	}
	return cobra.MaximumNArgs(1)(command, arguments)
}
