package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"allstop/internal/base/pb"
	"allstop/internal/build/ninjabuild"
	"allstop/internal/build/remotesuite"
	"allstop/internal/build/testsuite"
	"allstop/internal/client"
)

type testFlags struct {
	// ninjaFlags has the flags that concern the pool.
	ninjaFlags
	selection  testsuite.Selection
	retryCount int
	junitPath  string
}

func (app *application) newTestCommand() *cobra.Command {
	var flags testFlags
	command := &cobra.Command{
		Use:   "test",
		Short: "Run the tests of a CMake or Meson build directory",
		Long: `Run the tests that ctest or meson test would run, the longest first, and report their outcomes. With a client
configuration, each is a thread on the pool, and one that hangs or crashes can be debugged afterwards.

With --json, the lines for the tests go to stderr, and the output is that of run. Its result is
{"passed", "failed", "skipped", "ran_on_nodes", "ran_on_client", "flaky", "passed_only_on_client", "masked_variables", "tests"},
also if a test has failed.`,
		Example: `  allstop test -C build
  allstop test -C build -R '^parser' --timeout 30s --retries 2 --junit results.xml
  allstop test -C build -R '^parser' --repeat until-fail:1000`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			app.hasStarted = true
			ctx, stop := notifyOfInterrupts(command.Context())
			defer stop()
			return app.runTestCommand(ctx, &flags)
		},
	}
	set := command.Flags()
	set.StringVarP(&flags.selection.Directory, "directory", "C", ".", "the build directory `DIR`")
	set.StringVarP(&flags.selection.Pattern, "tests-regex", "R", "", "run the tests whose names match `REGEX`, and their fixtures")
	registerTestSelection(set, &flags.selection.TestSelection)
	set.DurationVar(&flags.selection.Timeout, "timeout", 0, "the timeout `DURATION` of tests that have none of their own")
	set.IntVar(&flags.retryCount, "retries", 0, "run a test that fails up to `N` more times")
	set.StringVar(&flags.junitPath, "junit", "", "write the results to `FILE` as JUnit XML")
	set.StringArrayVar(&flags.labelAssignments, "label", nil, "use only nodes with the label `KEY=VALUE`; repeatable")
	set.StringArrayVar(&flags.workspaces, "workspace", nil, "let nodes read the files below `DIR` too; repeatable")
	set.StringArrayVar(&flags.envAssignments, "env", nil, "set `KEY=VALUE` in the environment of all tests, also on nodes; repeatable")
	set.BoolVar(&flags.options.Explains, "explain", false, "say where each test runs, and why")
	set.BoolVar(&flags.detach, "detach", false, "print the JSON object of the started build, and leave it running")
	app.registerClientFlags(command, &flags.ninjaFlags)
	return command
}

// registerTestSelection registers the flags that test and debug have in common.
func registerTestSelection(set *pflag.FlagSet, selection *client.TestSelection) {
	set.StringVarP(&selection.ExcludedPattern, "exclude-regex", "E", "", "omit the tests whose names match `REGEX`")
	set.StringArrayVarP(&selection.Labels, "label-regex", "L", nil, "CTest: run the tests with a label that matches each `REGEX`; repeatable")
	set.StringArrayVar(&selection.ExcludedLabels, "label-exclude", nil, "CTest: omit the tests with a label that matches each `REGEX`; repeatable")
	set.StringArrayVar(&selection.Suites, "suite", nil, "Meson: run the tests of the suite `NAME`; repeatable")
	set.StringArrayVar(&selection.ExcludedSuites, "no-suite", nil, "Meson: omit the tests of the suite `NAME`; repeatable")
	set.BoolVar(&selection.RerunsFailed, "rerun-failed", false, "run the tests that failed in the last run with a failure")
	set.UintVarP(&selection.JobCount, "parallel", "j", 0, "run at most `N` tests at a time")
	set.TextVar(&selection.Repeat, "repeat", client.RepeatCount(0), "`until-fail:N` runs each test up to N times, concurrently on a pool, until a run fails")
}

func (app *application) runTestCommand(ctx context.Context, flags *testFlags) (err error) {
	flags.labels, err = parseAssignments("label", flags.labelAssignments)
	if err == nil {
		flags.options.Env, err = parseAssignments("env", flags.envAssignments)
	}
	if err := cmp.Or(err, flags.validatePoolFlags(), app.validateRunFlags(&runFlags{detach: flags.detach})); err != nil {
		return err
	}
	if flags.retryCount < 0 || flags.selection.Timeout < 0 {
		return newUsageError("--retries is %d and --timeout is %v, expected at least 0", flags.retryCount, flags.selection.Timeout)
	}
	if flags.retryCount > 0 && flags.selection.Repeat > 0 {
		return newUsageError("--repeat ends at the first failure, so it excludes --retries")
	}
	// Whatever ends this run early must not leave the report of an earlier one.
	if err := flags.writeJUnit(nil); err != nil {
		return err
	}
	if flags.detach && !flags.isBackgroundCopy {
		return app.startBackgroundCopy(ctx)
	}
	output := app.Stdout
	if app.json = app.json || flags.detach; app.json {
		output = app.Stderr
	}
	// The tests' own variables may extend these.
	for name, value := range flags.options.Env {
		if err := os.Setenv(name, value); err != nil {
			return newUsageError("--env %s: %v", name, err)
		}
	}
	if err := app.buildMesonTests(ctx, flags); err != nil {
		return err
	}
	start := time.Now()
	link := app.newPoolLink(&flags.poolFlags, true)
	defer func() { link.closePool() }()
	var suite *testsuite.Suite
	link.connectDuring(ctx, func() { suite, err = remotesuite.LoadSuite(ctx, flags.selection, flags.workspaces) })
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	defer suite.Close()
	suite.ShareTerminal()
	var junitErr error
	resultCount, options := 0, testsuite.Options{RetryCount: flags.retryCount}
	options.HandleResult = func(result *testsuite.Result) {
		resultCount++
		_, _ = io.WriteString(output, testsuite.FormatResult(result, resultCount, len(suite.Tests)))
	}
	if flags.junitPath != "" {
		options.WriteReport = func(results []*testsuite.Result) error {
			document, err := suite.FormatJUnit(results, time.Since(start))
			junitErr = cmp.Or(err, flags.writeJUnit(document))
			return junitErr
		}
	}
	results, status, err := app.runTestSuite(ctx, flags, link, suite, options)
	summary := suite.SummarizeResults(results)
	if _, _ = io.WriteString(output, summary.FormatText(time.Since(start))); junitErr != nil {
		return junitErr
	}
	return app.reportTestResult(ctx, summary, status, err)
}

// writeJUnit does nothing without --junit. A nil document empties a regular file, and leaves a FIFO or a device alone.
func (flags *testFlags) writeJUnit(document []byte) error {
	if info, err := os.Stat(flags.junitPath); flags.junitPath == "" || document == nil && err == nil && !info.Mode().IsRegular() {
		return nil
	}
	if err := os.WriteFile(flags.junitPath, document, 0o666); err != nil {
		return withExitCode(exitUsage, fmt.Errorf("--junit: %w", err))
	}
	return nil
}

// buildMesonTests brings the tests' programs up to date first, as meson test does and ctest does not.
func (app *application) buildMesonTests(ctx context.Context, flags *testFlags) error {
	if !testsuite.IsMesonDirectory(flags.selection.Directory) {
		return nil
	}
	// The variables of --env are in the environment of this process. As options of the build, they would enter its event log.
	build := flags.ninjaFlags
	build.isBackgroundCopy, build.options = false, ninjabuild.Options{
		Directory: flags.selection.Directory, File: "build.ninja", Targets: []string{"build.ninja"}, FailureLimit: 1, Stdout: app.Stderr, Stderr: app.Stderr,
	}
	// A regeneration can change the tests and their dependencies.
	regeneration := build
	regeneration.options.IsQuiet = true
	_, _, err := app.runNinjaBuild(ctx, &regeneration)
	if err == nil {
		if build.options.Targets, err = testsuite.ListMesonTargets(ctx, flags.selection); err != nil {
			return withExitCode(exitUsage, err)
		}
		_, _, err = app.runNinjaBuild(ctx, &build)
	}
	if _, isFailure := errors.AsType[*ninjabuild.FailureError](err); isFailure {
		return withExitCode(exitBuildFailed, fmt.Errorf("cannot build the tests: %w", err))
	}
	return err
}

// runTestSuite also returns the last status of the build on the pool, or nil if there was none.
func (app *application) runTestSuite(ctx context.Context, flags *testFlags, link *poolLink, suite *testsuite.Suite, options testsuite.Options) ([]*testsuite.Result, *pb.BuildStatus, error) {
	if app.getConfigPath() != "" || flags.isFlagSet("nodes") {
		config := link.newConfig(ctx, func(status *pb.BuildStatus) error { return app.reportSubmission(&flags.ninjaFlags, status) })
		config.Labels, config.Workspaces, config.Variables, config.Explains = flags.labels, flags.workspaces, flags.options.Env, flags.options.Explains
		executor := remotesuite.NewExecutor(config)
		results, err := testsuite.RunSuite(ctx, suite, executor, options)
		if link.stopWatching(); !errors.Is(err, ninjabuild.ErrUnavailable) {
			return results, executor.GetStatus(), explainEarlyEnd(err, executor.GetStatus())
		}
		app.printNotice(err.Error() + "; running the tests on this machine")
	}
	endSuite, err := remotesuite.TrackLocalSuite(suite, flags.workspaces)
	if err != nil {
		return nil, nil, err
	}
	defer endSuite()
	results, err := testsuite.RunSuite(ctx, suite, &testsuite.LocalExecutor{}, options)
	return results, nil, err
}

func (app *application) reportTestResult(ctx context.Context, result *testsuite.Summary, status *pb.BuildStatus, err error) error {
	summary, state, exitCode := ninjaSummary{Result: result}, pb.BuildState_BUILD_STATE_FAILED, exitBuildFailed
	switch _, isFailure := errors.AsType[*testsuite.FailureError](err); {
	case err == nil:
		state, exitCode = pb.BuildState_BUILD_STATE_SUCCEEDED, exitSuccess
	case isFailure:
	case ctx.Err() != nil:
		state, exitCode = pb.BuildState_BUILD_STATE_CANCELLED, exitInterrupted
	case status.GetState() == pb.BuildState_BUILD_STATE_CANCELLED:
		state = status.State
		app.printNotice("allstop: " + err.Error())
	default:
		return err
	}
	if summary.State = client.FormatBuildState(state); status != nil {
		summary.Build = new(client.FormatBuildID(status.Build))
		app.printCutHint(status)
	}
	if err != nil {
		summary.Error = new(err.Error())
	}
	if failure, isFailure := errors.AsType[*testsuite.FailureError](err); isFailure && failure.Cause != nil {
		app.printNotice(failure.Cause.Error())
	}
	return app.exitWithSummary(summary, exitCode)
}
