package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/client"
	"allstop/internal/debug/debugger"
	"allstop/internal/debug/watchdog"
)

const (
	defaultNodeCount = 8
	// minimumNodeCount is one node for an event log and two for its backups.
	minimumNodeCount = 3
)

// submissionFlags are the flags that `run` and `debug` share: what to build, and where.
type submissionFlags struct {
	params    []string
	workspace string
	poolFlags
}

// poolFlags select the nodes of a build.
type poolFlags struct {
	nodeCount    int
	maxNodeCount uint32
	isFlagSet    func(name string) bool
}

func (f *submissionFlags) registerFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringArrayVar(&f.params, "param", nil, "`KEY=VALUE` for get_param; repeatable")
	flags.StringVar(&f.workspace, "workspace", "", "workspace `DIR` (default the directory of FILE)")
	f.registerPoolFlags(command)
	command.ValidArgsFunction = cobra.FixedCompletions([]string{"star", "ninja"}, cobra.ShellCompDirectiveFilterFileExt)
}

func (f *poolFlags) registerPoolFlags(command *cobra.Command) {
	flags := command.Flags()
	f.isFlagSet = flags.Changed
	flags.IntVar(&f.nodeCount, "nodes", defaultNodeCount, "size `N` of the temporary cluster, at least 3")
	flags.Uint32Var(&f.maxNodeCount, "max-nodes", 0, fmt.Sprintf("use at most `N` nodes (default %d, and idle ones while commands wait)", limits.DefaultNodeCount))
}

func (f *poolFlags) validatePoolFlags() error {
	if f.maxNodeCount == 0 && f.isFlagSet("max-nodes") {
		return newUsageError("--max-nodes is 0, expected at least 1")
	}
	return validateNodeCount(f.nodeCount)
}

// prepareBuild validates the flags and compiles file, before any cluster is involved. A Ninja manifest or a directory gives no build.
func (f *submissionFlags) prepareBuild(ctx context.Context, file string) (client.Submission, *client.PreparedBuild, error) {
	params, err := parseAssignments("param", f.params)
	submission := client.Submission{File: file, Workspace: f.workspace, Params: params, Options: &pb.BuildOptions{MaxNodes: f.maxNodeCount}}
	if err := cmp.Or(err, f.validatePoolFlags()); err != nil || debugger.IsClientBuild(file) {
		return submission, nil, err
	}
	build, err := client.PrepareBuild(ctx, submission)
	return submission, build, err
}

func validateNodeCount(nodeCount int) error {
	if nodeCount < minimumNodeCount {
		return newUsageError("--nodes is %d, expected at least %d", nodeCount, minimumNodeCount)
	}
	return nil
}

// openPool connects to the configured pool or, without a configuration, to a new temporary cluster
// of nodeCount nodes. Until closePool, a watchdog cleans up if this process dies.
func (app *application) openPool(ctx context.Context, nodeCount int) (pool *client.Client, closePool func(), err error) {
	var watched *watchdog.Pool
	if configPath := app.getConfigPath(); configPath != "" {
		watched, err = watchdog.ConnectPool(configPath)
		err = withExitCode(exitUsage, err)
	} else {
		fmt.Fprintf(app.Stderr, "Starting a temporary cluster of %d nodes.\n", nodeCount)
		watched, err = watchdog.StartTemporaryPool(ctx, nodeCount)
	}
	if err != nil {
		return nil, nil, err
	}
	watched.AnnounceWaits(app.printNotice)
	return watched.Client, watched.ReleasePool, nil
}
