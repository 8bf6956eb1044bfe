package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/go-dap"

	"allstop/test/dapclient"
	"allstop/test/harness/ports"
)

// interruptTimeout is the time after which an interrupted client is killed.
const interruptTimeout = 5 * time.Second

// environment is the binary and the cluster that a scenario measures.
type environment struct {
	binary, configPath             string
	nodeCount, slots, maxNodeCount int
	quota                          cpuQuota
	link                           longLink
	// directory holds the workspace and, if the benchmark made them, the binary and the cluster.
	directory, clusterDirectory string
	// variables are NAME=value entries for each run of the binary.
	variables  []string
	portHolder ports.Holder
}

// parameters holds the values for a program's get_param.
type parameters map[string]any

func defineEnvironment(flags *flag.FlagSet) *environment {
	env := &environment{}
	flags.StringVar(&env.binary, "allstop", "", "the allstop binary (default: built from this checkout)")
	flags.StringVar(&env.configPath, "config", "", "the client configuration of a running cluster (default: a local cluster)")
	flags.IntVar(&env.nodeCount, "nodes", 300, "the number of nodes of the local cluster")
	flags.IntVar(&env.slots, "slots", 2, "the CPU slots of each node of the local cluster")
	flags.IntVar(&env.maxNodeCount, "max-nodes", 300, "the most nodes that one build spreads over")
	flags.IntVar(&env.quota.percent, "node-cpu-percent", 0, "the share of one core to which a cgroup limits each node of the local cluster (default: no limit)")
	flags.StringVar(&env.quota.parent, "cgroup", "/sys/fs/cgroup/cpu", "the writable cgroup with the cpu controller under which --node-cpu-percent creates its own")
	env.link.defineFlags(flags)
	return env
}

func (e *environment) openEnvironment(ctx context.Context) (err error) {
	if (e.quota.percent > 0 || e.link.roundTrip > 0) && e.configPath != "" {
		return errors.New("--node-cpu-percent and --round-trip apply to a local cluster, expected no --config")
	}
	if err := e.link.openLink(); err != nil {
		return err
	}
	if e.directory, err = os.MkdirTemp("", "allstop-bench-"); err != nil {
		return err
	}
	if err := os.CopyFS(e.getProgramPath(""), programs); err != nil {
		return err
	}
	if e.binary == "" {
		e.binary = filepath.Join(e.directory, "allstop")
		if output, err := exec.CommandContext(ctx, "go", "build", "-o", e.binary, "allstop/cmd/allstop").CombinedOutput(); err != nil {
			return fmt.Errorf("build allstop: %w\n%s", err, output)
		}
	}
	if e.configPath != "" {
		return nil
	}
	e.clusterDirectory = filepath.Join(e.directory, "cluster")
	e.configPath = filepath.Join(e.clusterDirectory, "client.json")
	if err := e.startCluster(ctx); err != nil {
		return err
	}
	members, err := e.listMembers(ctx)
	for _, member := range members {
		err = errors.Join(err, e.portHolder.HoldPort(member.Address))
	}
	return err
}

// startCluster starts the members of the local cluster that are down.
func (e *environment) startCluster(ctx context.Context) error {
	arguments := []string{"cluster", "up", "--directory", e.clusterDirectory, "--nodes", strconv.Itoa(e.nodeCount), "--controllers", "3", "--slots", strconv.Itoa(e.slots)}
	if e.quota.percent == 0 {
		return e.runClient(ctx, nil, arguments...)
	}
	// The cgroup freezer would move commands out of the cgroup that has their node's quota.
	if err := e.runClient(ctx, nil, append(arguments, "--freezer", "signal")...); err != nil {
		return err
	}
	members, err := e.listMembers(ctx)
	if err != nil {
		return err
	}
	return e.quota.limitNodes(members)
}

func (e *environment) stopCluster(ctx context.Context) error {
	return e.runClient(ctx, nil, "cluster", "down", "--directory", e.clusterDirectory)
}

func (e *environment) close() {
	defer e.link.close()
	defer e.portHolder.ReleasePorts()
	if e.clusterDirectory != "" {
		if err := e.stopCluster(context.Background()); err != nil {
			fmt.Fprintln(os.Stderr, "bench:", err)
			return
		}
	}
	if err := e.quota.removeCgroups(); err != nil {
		fmt.Fprintln(os.Stderr, "bench:", err)
	}
	_ = os.RemoveAll(e.directory)
}

func (e *environment) getProgramPath(name string) string {
	return filepath.Join(e.directory, "workspace", name)
}

func (e *environment) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	end := e.link.client
	if arguments[0] == "cluster" {
		end = e.link.pool
	}
	argv := end.wrapCommand(append([]string{e.binary}, arguments...))
	command := exec.CommandContext(ctx, argv[0], argv[1:]...)
	command.Env = slices.Concat(os.Environ(), e.variables, []string{"ALLSTOP_CONFIG=" + e.configPath})
	// An interrupted run kills its build.
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	command.WaitDelay = interruptTimeout
	return command
}

// runClient runs the binary, and decodes its output into result unless that is nil.
func (e *environment) runClient(ctx context.Context, result any, arguments ...string) error {
	output, err := e.newCommand(ctx, arguments...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return fmt.Errorf("allstop %v: %w\n%s", arguments, err, exit.Stderr)
	}
	if err != nil || result == nil {
		return err
	}
	return json.Unmarshal(output, result)
}

// runProgram runs a program without a debugger, with further arguments, and decodes its result.
func (e *environment) runProgram(ctx context.Context, path string, params parameters, result any, arguments ...string) error {
	var build dapclient.Build
	if err := e.runClient(ctx, &build, append(listRunArguments(path, params, e.maxNodeCount), arguments...)...); err != nil {
		return err
	}
	return decodeResult(build, result)
}

func listRunArguments(path string, params parameters, maxNodeCount int) []string {
	arguments := []string{"run", path, "--json", "--max-nodes", strconv.Itoa(maxNodeCount)}
	for key, value := range params {
		arguments = append(arguments, "--param", fmt.Sprintf("%s=%v", key, value))
	}
	return arguments
}

// launchProgram starts a program under a new debug adapter, with breakpoints on the lines that contain
// markers. What follows " if " in a marker is the breakpoint's condition.
func (e *environment) launchProgram(ctx context.Context, name string, params parameters, markers ...string) (*dapclient.Client, error) {
	textParams := map[string]string{}
	for key, value := range params {
		textParams[key] = fmt.Sprint(value)
	}
	arguments := dapclient.Object{"program": e.getProgramPath(name), "params": textParams, "maxNodes": e.maxNodeCount}
	return e.beginSession(ctx, "launch", arguments, name, markers...)
}

// beginSession sends a launch or attach request to a new debug adapter.
func (e *environment) beginSession(ctx context.Context, command string, arguments dapclient.Object, name string, markers ...string) (*dapclient.Client, error) {
	// The adapter outlives ctx, so that it kills its build when its input closes.
	client, err := dapclient.StartClient(e.newCommand(context.WithoutCancel(ctx), "dap"))
	if err != nil {
		return nil, err
	}
	arguments["config"] = e.configPath
	if err := client.BeginSession(ctx, command, arguments, func() error { return e.setBreakpoints(ctx, client, name, markers...) }); err != nil {
		client.Close()
		return nil, err
	}
	return client, nil
}

// waitForResult waits for the end of the client's build, and decodes its result.
func waitForResult(ctx context.Context, client *dapclient.Client, result any) error {
	build, err := client.WaitForEnd(ctx)
	if err != nil {
		return err
	}
	return decodeResult(build, result)
}

func decodeResult(build dapclient.Build, result any) error {
	if build.State != "succeeded" {
		return fmt.Errorf("the state of %s is %s: %s", build.Build, build.State, build.Error)
	}
	return json.Unmarshal(build.Result, result)
}

func (e *environment) setBreakpoints(ctx context.Context, client *dapclient.Client, name string, markers ...string) error {
	var breakpoints []dap.SourceBreakpoint
	for _, marker := range markers {
		_, condition, _ := strings.Cut(marker, " if ")
		breakpoints = append(breakpoints, dap.SourceBreakpoint{Line: findLine(name, marker), Condition: condition})
	}
	return client.SetBreakpoints(ctx, e.getProgramPath(name), breakpoints...)
}

func findLine(name, marker string) int {
	source, _ := programs.ReadFile(name)
	return dapclient.FindLine(string(source), marker)
}
