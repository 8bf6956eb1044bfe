package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"allstop/internal/base/limits"
	"allstop/internal/base/logqueue"
	"allstop/internal/control/controller"
	"allstop/internal/control/presence"
	"allstop/internal/net/membership"
	"allstop/internal/net/mesh"
	"allstop/internal/node"
)

// defaultCommandUser runs the commands of an agent that runs as root.
const defaultCommandUser = "nobody"

// logFlushTimeout is how long an exiting daemon waits for the reader of its log.
const logFlushTimeout = 2 * time.Second

// daemonFlags are the flags that controllers and nodes share.
type daemonFlags struct {
	listenAddress, advertiseAddress, metricsAddress string
	dataDirectory, credentialsFile                  string
	controllers                                     []string
	logLevel                                        string
}

func (f *daemonFlags) registerFlags(command *cobra.Command, controllersUsage string) {
	flags := command.Flags()
	flags.StringVar(&f.listenAddress, "listen", "", "`HOST:PORT` to listen on, with mutual TLS")
	flags.StringVar(&f.advertiseAddress, "advertise", "", "`HOST:PORT` at which others reach this member (default --listen)")
	flags.StringVar(&f.dataDirectory, "data-directory", "", "`DIR` for this member's state")
	flags.StringVar(&f.credentialsFile, "credentials", "", "credentials `FILE`, which gives this member its name")
	flags.StringSliceVar(&f.controllers, "controllers", nil, controllersUsage)
	flags.StringVar(&f.metricsAddress, "metrics", "", "`HOST:PORT` for /metrics and /healthz, without authentication (default none)")
	f.logLevel = "info"
	addChoiceFlag(command, "log-level", &f.logLevel, "lowest level of the JSON log on stderr", "debug", "info", "warn", "error")
	markRequired(command, "listen", "data-directory", "credentials", "controllers")
	command.Args = cobra.NoArgs
}

// runDaemon validates the addresses, installs the structured log and calls run until ctx ends.
func (app *application) runDaemon(ctx context.Context, flags *daemonFlags, controllerAddresses []string, run func() error) error {
	if err := validateAddresses(append(controllerAddresses, flags.listenAddress)); err != nil {
		return err
	}
	var level slog.Level
	if err := level.UnmarshalText([]byte(flags.logLevel)); err != nil {
		return withExitCode(exitUsage, err)
	}
	// The reader of the log may stall or exit. Commands would inherit an ignored SIGPIPE, so it is handled.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	log := logqueue.NewWriter(app.Stderr)
	defer log.Close(logFlushTimeout)
	slog.SetDefault(slog.New(slog.NewJSONHandler(log, &slog.HandlerOptions{Level: level})))
	if err := run(); err != nil && ctx.Err() == nil {
		slog.Error("exiting", "error", err)
		return &exitError{code: exitCluster}
	}
	return nil
}

func (app *application) newControllerCommand() *cobra.Command {
	var flags daemonFlags
	var config controller.Config
	command := &cobra.Command{
		Use:   "controller",
		Short: "Run a controller in the foreground",
		Long: `Run one controller of a pool until SIGTERM. A pool has three or five; with one, it does not survive that one's failure.

Pass --bootstrap to each of the first controllers, at the very first start of the pool only. A
controller that starts with an empty data directory and without --bootstrap catches up from the others.`,
		RunE: app.wrapRun(func(ctx context.Context, _ []string) (err error) {
			if config.Controllers, err = parseAssignments("controllers", flags.controllers); err != nil {
				return err
			}
			if config.MaxRunningBuilds < 1 {
				return newUsageError("--max-running-builds is %d, expected at least 1", config.MaxRunningBuilds)
			}
			// In a Config, 0 selects the default.
			config.Retention = cmp.Or(config.Retention, time.Nanosecond)
			if config.PacketBudget < 0 {
				return newUsageError("--packet-budget is %d, expected at least 1", config.PacketBudget)
			}
			config.ListenAddress, config.AdvertiseAddress, config.MetricsAddress = flags.listenAddress, flags.advertiseAddress, flags.metricsAddress
			config.DataDirectory, config.CredentialsFile = flags.dataDirectory, flags.credentialsFile
			return app.runDaemon(ctx, &flags, slices.Collect(maps.Values(config.Controllers)), func() error { return controller.RunDaemon(ctx, config) })
		}),
	}
	command.AddCommand(app.newRestoreCommand())
	flags.registerFlags(command, "all controllers, as `NAME=HOST:PORT,...`")
	command.Flags().StringVar(&config.Zone, "zone", "", "`NAME` of the failure domain, as in the label zone of nodes")
	command.Flags().BoolVar(&config.Bootstrap, "bootstrap", false, "create a new pool")
	command.Flags().BoolVar(&config.TrustDisk, "trust-disk", false, "start with a bare majority of controllers; asserts that DIR is not a restored backup")
	command.Flags().IntVar(&config.MaxRunningBuilds, "max-running-builds", limits.DefaultRunningBuildCount, "queue new builds while `N` are running")
	command.Flags().IntVar(&config.PacketBudget, "packet-budget", 0,
		fmt.Sprintf("`N` packets a second that the router sends to nodes; more messages share them (default %d for each CPU)", mesh.DefaultPacketBudget))
	command.Flags().DurationVar(&config.Retention, "retention", controller.DefaultRetention, "how long an ended build keeps its log and artifacts")
	command.Flags().DurationVar(&config.MaxStopDuration, "max-stop-duration", 0, "resume a build that has been stopped for this long (default no limit)")
	command.Flags().DurationVar(&config.MaxClientSilence, "max-client-silence", presence.DefaultSilenceTimeout,
		"cancel the build, or end the debug session, of a client that has been silent for this long, as when its machine sleeps")
	return command
}

func (app *application) newNodeCommand() *cobra.Command {
	var flags daemonFlags
	var config node.Config
	var labels []string
	var isSpot bool
	command := &cobra.Command{
		Use:   "node",
		Short: "Run a node agent in the foreground",
		Long: `Run the agent of one build machine. On SIGTERM it hands its threads and artifacts to other nodes, and exits
within --leave-timeout. On SIGINT it exits at once. Its commands die with it.`,
		RunE: app.wrapNodeRun(func(ctx context.Context, leave <-chan struct{}) (err error) {
			if config.Leave = leave; config.LeaveTimeout < 0 {
				return newUsageError("--leave-timeout is %v, expected at least 0s", config.LeaveTimeout)
			}
			if isSpot {
				labels = append(labels, membership.SpotLabel+"=true")
			}
			if config.Labels, err = parseAssignments("label", labels); err != nil {
				return err
			}
			if config.Slots < 0 {
				return newUsageError("--slots is %d, expected at least 1", config.Slots)
			}
			if config.CommandUser == "" && os.Geteuid() == 0 {
				config.CommandUser = defaultCommandUser
			}
			config.ListenAddress, config.AdvertiseAddress, config.MetricsAddress = flags.listenAddress, flags.advertiseAddress, flags.metricsAddress
			config.DataDirectory, config.CredentialsFile, config.Controllers = flags.dataDirectory, flags.credentialsFile, flags.controllers
			setHeapFloor(nodeHeapFloor)
			return app.runDaemon(ctx, &flags, config.Controllers, func() error { return node.RunDaemon(ctx, config) })
		}),
	}
	command.AddCommand(app.newAdoptCommand())
	flags.registerFlags(command, "the controllers, as `HOST:PORT,...`")
	command.Flags().StringArrayVar(&labels, "label", nil, "`KEY=VALUE` for placement; repeatable; zone names the failure domain")
	command.Flags().IntVar(&config.Slots, "slots", 0, "number `N` of CPU slots for commands (default the number of CPUs)")
	command.Flags().StringVar(&config.CommandUser, "command-user", "", "`USER` that runs commands if the agent runs as root; root lets them change the machine (default "+defaultCommandUser+")")
	config.Isolation = "required"
	addChoiceFlag(command, "isolation", &config.Isolation,
		"optional also starts on a host without namespaces, where commands can reach each other", "required", "optional")
	command.Flags().StringArrayVar(&config.HiddenPaths, "hide", nil, "`PATH` that commands cannot see, beside the data directory and the credentials; repeatable")
	command.Flags().Uint32Var(&config.CacheSizeMiB, "cache-size-mib", 10<<10, "disk space of the node's part of the action cache, in `MIB`")
	command.Flags().BoolVar(&config.IsRouter, "router", false, "route the messages of other nodes in place of the controllers, and take no work")
	command.Flags().BoolVar(&isSpot, "spot", false, "the machine may vanish at any time, together with any number of its kind; sets the label spot=true")
	command.Flags().DurationVar(&config.LeaveTimeout, "leave-timeout", node.DefaultLeaveTimeout, "how long the agent may hand over its work after SIGTERM")
	addFreezerFlag(command, &config.Freezer, "auto")
	return command
}
