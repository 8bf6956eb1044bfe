package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"

	"allstop/internal/client"
	"allstop/internal/client/localcluster"
)

func (app *application) newClusterCommand() *cobra.Command {
	var directory string
	subcommands := []*cobra.Command{app.newClusterUpCommand(&directory), app.newClusterStatusCommand(&directory), app.newClusterDownCommand(&directory)}
	for _, command := range subcommands {
		command.Args = cobra.NoArgs
		command.Flags().StringVar(&directory, "directory", "", "`DIR` that holds the cluster's credentials, data and logs")
		markRequired(command, "directory")
		app.addJSONFlag(command)
	}
	return newParentCommand("cluster", "Manage a cluster of background processes on this machine", subcommands...)
}

func (app *application) newClusterUpCommand(directory *string) *cobra.Command {
	var options localcluster.Options
	command := &cobra.Command{
		Use:   "up --directory DIR",
		Short: "Start a local cluster, or restart its members that are down",
		Long: `Start every member as a background process on loopback, wait until the cluster is ready, and
write the client configuration DIR/client.json. On an existing DIR, restart the members that are
down, also during a build; flags that are not given keep their values.

Node k is named node-k. Its label os is linux if k % 4 < 2, windows if k % 4 == 2, and otherwise macos.`,
		Example: `  allstop cluster up --directory /tmp/pool --nodes 8
  export ALLSTOP_CONFIG=/tmp/pool/client.json`,
	}
	flags := command.Flags()
	flags.IntVar(&options.NodeCount, "nodes", 0, "number `N` of nodes, at least 3; it cannot shrink (default 8)")
	flags.IntVar(&options.ControllerCount, "controllers", 0, "number `N` of controllers: 1, 3 or 5 (default 3)")
	flags.IntVar(&options.Slots, "slots", 0, "number `N` of CPU slots of each node (default its share of the CPUs, at least 2)")
	addFreezerFlag(command, &options.Freezer, "")
	command.RunE = app.wrapRun(func(ctx context.Context, _ []string) (err error) {
		if _, statusErr := localcluster.GetStatus(*directory); statusErr != nil && !flags.Changed("nodes") {
			options.NodeCount = defaultNodeCount
		}
		if err := validateClusterOptions(options, flags.Changed); err != nil {
			return err
		}
		if options.Directory, err = filepath.Abs(*directory); err != nil {
			return err
		}
		if options.Executable, err = os.Executable(); err != nil {
			return err
		}
		if err := localcluster.StartCluster(ctx, options); errors.Is(err, localcluster.ErrConflict) {
			return withExitCode(exitUsage, err)
		} else if err != nil {
			return err
		}
		if app.json {
			return app.printClusterStatus(*directory)
		}
		fmt.Fprintln(app.Stderr, "The cluster is ready. To use it:")
		return writeText(app.Stdout, fmt.Sprintf("export %s=%s", client.ConfigVariable, quoteForShell(filepath.Join(options.Directory, "client.json"))))
	})
	return command
}

func validateClusterOptions(options localcluster.Options, isSet func(flagName string) bool) error {
	if count := options.ControllerCount; isSet("controllers") && count != 1 && count != 3 && count != 5 {
		return newUsageError("--controllers is %d, expected 1, 3 or 5", count)
	}
	if isSet("slots") && options.Slots < 1 {
		return newUsageError("--slots is %d, expected at least 1", options.Slots)
	}
	if isSet("nodes") {
		return validateNodeCount(options.NodeCount)
	}
	return nil
}

func (app *application) newClusterStatusCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use:   "status --directory DIR",
		Short: "List the members of a local cluster",
		Long: `List the members of a local cluster. With --json, the output is
{"members": [{"name", "role", "pid", "running", "address", "data_directory", "labels"}]}.`,
		RunE: app.wrapRun(func(context.Context, []string) error { return app.printClusterStatus(*directory) }),
	}
}

func (app *application) printClusterStatus(directory string) error {
	status, err := localcluster.GetStatus(directory)
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	if app.json {
		return writeJSON(app.Stdout, status)
	}
	rows := [][]string{{"NAME", "ROLE", "STATE", "PID", "ADDRESS", "LABELS"}}
	for _, member := range status.Members {
		state, pid := "down", "-"
		if member.Running {
			state, pid = "running", strconv.Itoa(member.PID)
		}
		rows = append(rows, []string{member.Name, string(member.Role), state, pid, member.Address, client.FormatLabels(member.Labels)})
	}
	return writeTable(app.Stdout, rows)
}

func (app *application) newClusterDownCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use:   "down --directory DIR",
		Short: "End all members of a local cluster and their commands, and keep the data",
		RunE: app.wrapRun(func(ctx context.Context, _ []string) error {
			if err := localcluster.StopCluster(ctx, *directory); err != nil || !app.json {
				return err
			}
			return app.printClusterStatus(*directory)
		}),
	}
}
