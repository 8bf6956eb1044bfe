// Package cli implements the allstop command.
//
// Results go to stdout; progress, build logs and errors go to stderr. Text that comes from a build
// passes through package safetext before it reaches either. errors.go maps errors to exit codes.
// docs/cli.md is generated from the commands in this package.
package cli

import (
	"context"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"allstop/internal/base/ids"
	"allstop/internal/client"
	"allstop/internal/threads/trace"
)

// Streams are the standard streams of one invocation.
type Streams struct {
	Stdin  io.Reader
	Stdout io.Writer
	Stderr io.Writer
}

// application holds the streams and the flags that commands share.
type application struct {
	Streams
	configFlag string
	json       bool
	// arguments follow the name of the program, and isDropIn is set if that is ninja.
	arguments []string
	isDropIn  bool
	// isNinjaBuild selects the format in which followBuild shows the log.
	isNinjaBuild bool
	// monitor has the trace of the last build that followBuild followed.
	monitor *trace.Monitor
	// hasStarted is set once cobra has accepted the arguments; any earlier error is a usage error.
	hasStarted bool
}

// ExecuteCommand runs the command in arguments and returns the exit code.
func ExecuteCommand(ctx context.Context, arguments []string, streams Streams) int {
	return (&application{Streams: streams}).executeCommand(ctx, arguments)
}

// ExecuteProgram is ExecuteCommand for all of argv. Under the name ninja, the program is `allstop ninja`.
func ExecuteProgram(ctx context.Context, argv []string, streams Streams) int {
	if name := filepath.Base(argv[0]); name == "ninja" || name == "ninja-build" {
		return (&application{Streams: streams, isDropIn: true}).executeCommand(ctx, append([]string{"ninja"}, argv[1:]...))
	}
	return ExecuteCommand(ctx, argv[1:], streams)
}

func (app *application) executeCommand(ctx context.Context, arguments []string) int {
	app.monitor, app.arguments = trace.NewMonitor(), arguments
	root := app.newRootCommand()
	if command, _, err := root.Find(arguments); err == nil && command.Name() == "ninja" {
		arguments = endFlagsAfterTool(arguments)
	}
	root.SetArgs(arguments)
	validateHelpTopics(root)
	command, err := root.ExecuteContextC(ctx)
	if app.isDropIn {
		return app.reportDropInError(err)
	}
	return app.reportError(command, err)
}

func (app *application) newRootCommand() *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use:   "allstop",
		Short: "Run a distributed build as one process that a debugger can stop",
		Long: `Allstop runs a distributed build as one process, whose threads a debugger can stop,
inspect and resume on all machines at once.`,
		Version:       getVersion().Version,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetIn(app.Stdin)
	root.SetOut(app.Stdout)
	root.SetErr(app.Stderr)
	root.PersistentFlags().StringVar(&app.configFlag, "config", "", "client configuration `FILE` (default $"+client.ConfigVariable+")")
	addGroup(root, "Builds", app.newRunCommand(), app.newNinjaCommand(), app.newTestCommand(), app.newMakeCommand(), app.newCompileCommand(), app.newBazelCommand(), app.newREAPICommand(),
		app.newPsCommand(), app.newTopCommand(), app.newWaitCommand(), app.newLogsCommand(), app.newTraceCommand(),
		app.newKillCommand(), app.newShareCommand(), app.newAuditCommand(), app.newArtifactCommand(), app.newWorkspaceCommand())
	addGroup(root, "Debugging", app.newDebugCommand(), app.newDAPCommand(), app.newPauseCommand(), app.newInspectCommand(), app.newDumpCommand(),
		app.newShellCommand(), app.newGDBCommand(), app.newExportCommand(),
		app.newRefreshCommand(), app.newResumeCommand(), app.newRestartCommand())
	addGroup(root, "Clusters", app.newClusterCommand(), app.newNodesCommand(), app.newControllersCommand(), app.newDrainCommand(), app.newQuotaCommand(),
		app.newProfileCommand(), app.newCredentialsCommand(), app.newControllerCommand(), app.newNodeCommand())
	for _, command := range root.Commands() {
		if slices.Contains([]string{"run", "ninja", "test", "make", "bazel", "reapi", "debug"}, command.Name()) {
			addSubmissionFlags(command)
		}
	}
	root.AddCommand(app.newVersionCommand(), app.newWatchdogCommand(), app.newDebuggedClientCommand())
	return root
}

// validateHelpTopics makes `help` with an unknown command a usage error; cobra's own succeeds.
func validateHelpTopics(root *cobra.Command) {
	root.InitDefaultHelpCmd()
	if help, _, err := root.Find([]string{"help"}); err == nil {
		help.Args = func(_ *cobra.Command, arguments []string) error {
			topic, remaining, err := root.Find(arguments)
			if err == nil && topic.HasSubCommands() {
				return cobra.NoArgs(topic, remaining)
			}
			return err
		}
	}
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// newParentCommand returns a command that only holds subcommands. Unlike cobra's default, a missing
// or unknown subcommand is a usage error.
func newParentCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return newUsageError("%s needs a subcommand", command.CommandPath())
		},
	}
	command.AddCommand(subcommands...)
	return command
}

type runFunction = func(command *cobra.Command, arguments []string) error

// wrapRun adapts run to cobra. The first SIGINT, SIGTERM or SIGHUP ends its context, and a second ends the process.
func (app *application) wrapRun(run func(ctx context.Context, arguments []string) error) runFunction {
	return func(command *cobra.Command, arguments []string) error {
		app.hasStarted = true
		ctx, stop := signal.NotifyContext(command.Context(), append(listTerminationSignals(), os.Interrupt)...)
		defer stop()
		context.AfterFunc(ctx, stop)
		err := run(ctx, arguments)
		if err != nil && ctx.Err() != nil && !hasExitCode(err) {
			return errInterrupted
		}
		return err
	}
}

// wrapPoolRun is wrapRun for a command that needs the configured pool.
func (app *application) wrapPoolRun(run func(ctx context.Context, pool *client.Client, arguments []string) error) runFunction {
	return app.wrapRun(func(ctx context.Context, arguments []string) error {
		pool, err := openClient(app.getConfigPath())
		if err != nil {
			return err
		}
		defer pool.Close()
		pool.AnnounceWaits(app.printNotice)
		return run(ctx, pool, arguments)
	})
}

// setBuildRun makes command take a build id as its first argument, and passes the others to run.
func (app *application) setBuildRun(command *cobra.Command, run func(ctx context.Context, pool *client.Client, build ids.Build, arguments []string) error) {
	if command.Args == nil {
		command.Args = cobra.ExactArgs(1)
	}
	command.ValidArgsFunction = app.completeBuildID
	command.RunE = app.wrapPoolRun(func(ctx context.Context, pool *client.Client, arguments []string) error {
		build, err := client.ParseBuildID(arguments[0])
		if err != nil {
			return withExitCode(exitUsage, err)
		}
		return run(ctx, pool, build, arguments[1:])
	})
}

func (app *application) addJSONFlag(command *cobra.Command) {
	command.Flags().BoolVar(&app.json, "json", false, "print JSON")
}

// getConfigPath returns the path of the client configuration, or "" if there is none.
func (app *application) getConfigPath() string {
	if app.configFlag != "" {
		return app.configFlag
	}
	return os.Getenv(client.ConfigVariable)
}

var errNoConfig = newUsageError("no client configuration: pass --config FILE or set %s\n"+
	"`allstop cluster up --directory DIR --nodes 8` starts a local cluster and writes DIR/client.json", client.ConfigVariable)

func openClient(configPath string) (*client.Client, error) {
	if configPath == "" {
		return nil, errNoConfig
	}
	config, err := client.LoadConfig(configPath)
	if err != nil {
		return nil, withExitCode(exitUsage, err)
	}
	pool, err := client.New(config)
	if err != nil {
		return nil, withExitCode(exitUsage, err)
	}
	return pool, nil
}
