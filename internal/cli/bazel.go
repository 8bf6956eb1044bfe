package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/loopback"
	"allstop/internal/base/signalrelay"
	"allstop/internal/build/reapi"
	"allstop/internal/build/remoteaction"
	"allstop/internal/build/sourcecheck"
	"allstop/internal/store/workspace"
)

var (
	// executingBazelCommands run actions, and otherBazelCommands are all others.
	executingBazelCommands = strings.Fields("build test run coverage mobile-install")
	otherBazelCommands     = strings.Fields("analyze-profile aquery canonicalize-flags clean config cquery dump fetch help info license mod print_action query shutdown sync vendor version")
	// unaryStartupOptions may have their value in the next argument.
	unaryStartupOptions = strings.Fields("--bazelrc --blazerc --command_port --connect_timeout_secs --digest_function --experimental_cgroup_parent --extra_classpath " +
		"--failure_detail_out --host_javabase --host_jvm_args --host_jvm_profile --install_base --invocation_policy --io_nice_level --local_startup_timeout_secs " +
		"--macos_qos_class --max_idle_secs --output_base --output_user_root --server_javabase --server_jvm_out --unix_digest_hash_attribute_name")
)

func (app *application) newBazelCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bazel ARGUMENT...",
		Short: "Run Bazel, with its actions as the threads of one build",
		Long: `Run the bazel in PATH with these arguments. Its output and exit code are Bazel's. With a client configuration,
each action is a thread on the pool. Only --config, --priority and --share before all other arguments are Allstop's.`,
		Example:            "  allstop bazel test //...",
		DisableFlagParsing: true,
	}
	command.RunE = app.wrapRun(func(ctx context.Context, arguments []string) error {
		// Bazel has a flag called --config too, but only after its command.
		arguments, err := parseLeadingFlags(command.Flags(), arguments)
		if err != nil {
			return err
		}
		program, err := exec.LookPath("bazel")
		if err != nil {
			return withExitCode(exitUsage, err)
		}
		index := findBazelCommand(arguments)
		if index < 0 || !slices.Contains(executingBazelCommands, arguments[index]) || app.getConfigPath() == "" {
			return app.runBazel(ctx, program, arguments)
		}
		return app.runBazelOnPool(ctx, program, arguments, index)
	})
	return command
}

// findBazelCommand returns the index of Bazel's command, or -1.
func findBazelCommand(arguments []string) int {
	for index := 0; index < len(arguments); index++ {
		if argument := arguments[index]; slices.Contains(unaryStartupOptions, argument) {
			index++
		} else if slices.Contains(executingBazelCommands, argument) || slices.Contains(otherBazelCommands, argument) {
			return index
		}
	}
	return -1
}

// runBazelOnPool adds its flags directly after Bazel's command, which is at commandIndex, so that those of the user override them.
func (app *application) runBazelOnPool(ctx context.Context, program string, arguments []string, commandIndex int) error {
	root := findWorkspaceRoot()
	if directory := findExcludingDirectory(root); directory != "" {
		return newUsageError("an .allstopignore applies to %s, and Bazel does not say which files its inputs come from, so Allstop could not keep excluded ones from the pool", directory)
	}
	directory, err := createREAPIDirectory()
	if err != nil {
		return err
	}
	listener, err := loopback.OpenListener(ctx, "0")
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	defer listener.Close()
	// The build starts before Bazel, so that a debugger can attach before the first action.
	build, err := app.startActionBuild(ctx, directory, root)
	if err != nil {
		return err
	}
	endBuild := sync.OnceFunc(build.EndBuild)
	defer endBuild()
	started := startedBuild{build, endBuild, root, sync.OnceValue(func() []*workspace.BazelInputChecker { return app.createInputCheckers(root) })}
	serverCtx, stopServer := context.WithCancel(ctx)
	serverErr := make(chan error, 1)
	go func() {
		serverErr <- reapi.ServeClients(serverCtx, listener, reapi.Config{Directory: directory, StartBuild: func() (reapi.Build, error) { return started, nil }})
	}()
	err = app.runBazel(ctx, program, slices.Insert(arguments, commandIndex+1,
		"--remote_executor=grpc://"+listener.Addr().String(), "--remote_cache=", "--noremote_upload_local_results", "--remote_download_outputs=all",
		"--experimental_remote_cache_eviction_retries=5", fmt.Sprint("--jobs=", build.Capacity.GetJobCount())))
	if err == nil {
		// Bazel has repeated or ignored each action that has failed.
		build.ForgiveFailures()
	}
	stopServer()
	return errors.Join(err, <-serverErr)
}

// createInputCheckers must follow the start of Bazel's server for the workspace at root.
func (app *application) createInputCheckers(root string) (checkers []*workspace.BazelInputChecker) {
	for _, outputBase := range workspace.ListBazelOutputBases(root) {
		checkers = append(checkers, workspace.NewBazelInputChecker(outputBase))
	}
	if len(checkers) == 0 {
		fmt.Fprintln(app.Stderr, "allstop: Bazel's server is not among your processes, so no .allstopignore of an external repository applies")
	}
	return checkers
}

// startedBuild is a build that ends once, whether or not the server has used it.
type startedBuild struct {
	*remoteaction.Build
	endBuild         func()
	workspaceRoot    string
	getInputCheckers func() []*workspace.BazelInputChecker
}

// RunCommand refuses a command with an excluded input. It also records the sources of what command has compiled or linked.
func (b startedBuild) RunCommand(ctx context.Context, command *reapi.Command) (*reapi.Result, error) {
	for _, checker := range b.getInputCheckers() {
		if err := checker.CheckInputs(command.Directory, command.Inputs); err != nil {
			return nil, status.Error(codes.FailedPrecondition, err.Error())
		}
	}
	result, err := b.Build.RunCommand(ctx, command)
	if err == nil && result != nil && result.ExitCode == 0 {
		_ = sourcecheck.RecordAction(command.Outputs, command.Inputs, command.Directory, b.workspaceRoot, b.Files.CanSendFile) // The build does not need the record.
	}
	return result, err
}

func (b startedBuild) EndBuild() { b.endBuild() }

func (app *application) runBazel(ctx context.Context, program string, arguments []string) error {
	if ctx.Err() != nil {
		return errInterrupted
	}
	process := exec.Command(program, arguments...) //nolint:noctx // A signal ends ctx, and Bazel decides what follows from it.
	process.Stdin, process.Stdout, process.Stderr = app.Stdin, app.Stdout, app.Stderr
	err := signalrelay.RunCommand(process, append(listTerminationSignals(), os.Interrupt)...)
	if process.ProcessState == nil {
		return withExitCode(exitUsage, err)
	}
	if status, isStatus := process.ProcessState.Sys().(syscall.WaitStatus); isStatus && status.Signaled() {
		return &exitError{code: 128 + int(status.Signal())}
	} else if !process.ProcessState.Success() {
		return &exitError{code: process.ProcessState.ExitCode()}
	}
	return nil
}

// findWorkspaceRoot returns the root of the present Bazel workspace, or "".
func findWorkspaceRoot() string {
	directory, _ := os.Getwd() // Bazel reports the error.
	if resolved, err := filepath.EvalSymlinks(directory); err == nil {
		directory = resolved
	}
	return workspace.FindBazelRoot(directory)
}

// findExcludingDirectory returns a directory of the workspace at root to which an .allstopignore applies, or "".
func findExcludingDirectory(root string) (directory string) {
	if root == "" {
		return ""
	}
	return workspace.FindIgnoreFileThroughLinks(root)
}
