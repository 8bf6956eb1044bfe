package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"allstop/internal/base/pb"
	"allstop/internal/build/compilelauncher"
	"allstop/internal/build/ninjabuild"
	"allstop/internal/build/remotemake"
	"allstop/internal/client"
	"allstop/internal/debug/debugger"
)

func (app *application) newMakeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "make ARGUMENT...",
		Short: "Run GNU Make, with its compilations and links as the threads of one build",
		Long: `Run the make in PATH with these arguments, in parallel unless -j says otherwise. Its output and exit code are Make's.
Only --config, --priority and --share before all other arguments are Allstop's.`,
		Example:            "  allstop make -C build all",
		DisableFlagParsing: true,
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		app.hasStarted = true
		arguments, err := parseLeadingFlags(command.Flags(), arguments)
		if err != nil {
			return err
		}
		ignoresInterrupts := signal.Ignored(os.Interrupt)
		// Make deletes its partial targets after SIGQUIT too.
		ctx, stop := notifyOfInterrupts(command.Context(), syscall.SIGQUIT)
		defer stop()
		if ignoresInterrupts {
			// So does Make, as in a background job of a script.
			signal.Ignore(os.Interrupt)
		}
		return app.runMake(ctx, arguments)
	}
	return command
}

func (app *application) runMake(ctx context.Context, arguments []string) error {
	program, err := exec.LookPath("make")
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	argv := append([]string{"make"}, arguments...)
	invocation := remotemake.ParseInvocation(arguments, os.Getenv("MAKEFLAGS"), os.Getenv("GNUMAKEFLAGS"))
	// Within a build, the compilers already reach the pool.
	if os.Getenv(remotemake.BuildVariable) == "" {
		err = fmt.Errorf("%w: %s is not set", ninjabuild.ErrUnavailable, client.ConfigVariable)
		if app.getConfigPath() != "" {
			err = app.runMakeOnPool(ctx, argv, invocation)
		}
		if !errors.Is(err, ninjabuild.ErrUnavailable) {
			return err
		}
		fmt.Fprintf(app.Stderr, "allstop: %s. The build runs on this machine.\n", strings.Join(strings.Fields(err.Error()), " "))
	}
	env := os.Environ()
	if !invocation.HasJobCount {
		env = remotemake.AddFlags(env, fmt.Sprint("-j", runtime.GOMAXPROCS(0)))
	}
	if os.Getenv(remotemake.BuildVariable) == "" {
		if state, err := remotemake.RunTrackedMake(ctx, argv, env, invocation); err != nil {
			return err
		} else if state != nil {
			return convertProcessState(state)
		}
	}
	return withExitCode(exitUsage, syscall.Exec(program, argv, env))
}

// convertProcessState returns an error with the exit code that a shell reports for state, or nil for 0. It dies of an interrupt as Make has.
func convertProcessState(state *os.ProcessState) error {
	if status, isUnix := state.Sys().(syscall.WaitStatus); isUnix && status.Signaled() {
		// A shell ends its script only if its child has died of the signal.
		if number := status.Signal(); number == syscall.SIGINT || number == syscall.SIGTERM || number == syscall.SIGHUP {
			signal.Reset(number)
			if self, err := os.FindProcess(os.Getpid()); err == nil && self.Signal(number) == nil {
				time.Sleep(time.Second) // Another thread may get the signal.
			}
		}
		return &exitError{code: 128 + int(status.Signal())}
	} else if !state.Success() {
		return &exitError{code: state.ExitCode()}
	}
	return nil
}

func (app *application) runMakeOnPool(ctx context.Context, argv []string, invocation remotemake.Invocation) error {
	link := app.newPoolLink(&poolFlags{nodeCount: defaultNodeCount}, true)
	defer func() { link.closePool() }()
	config := link.newConfig(ctx, func(*pb.BuildStatus) error { return nil })
	config.Explains = os.Getenv(explainVariable) == "1"
	result, err := remotemake.RunMake(ctx, config, argv, invocation)
	if link.stopWatching(); result == nil {
		return err
	}
	fmt.Fprintf(app.Stderr, "%s: %s: %s on the pool, %s, %s on this machine\n", client.FormatBuildID(result.Status.Build), client.FormatBuildState(result.Status.State),
		debugger.FormatCount(result.RemoteCount, "command"), debugger.FormatCount(result.CachedCount, "cache hit"), debugger.FormatNumber(result.LocalCount))
	switch {
	case ctx.Err() != nil:
		return &exitError{code: 128 + int(ninjabuild.GetInterruptSignal(ctx))}
	case err != nil:
		return explainEarlyEnd(err, result.Status)
	case result.Exit.Code != 0:
		return &exitError{code: result.Exit.Code}
	}
	return nil
}

func (app *application) newCompileCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "compile -- COMPILER ARGUMENT...",
		Short:   "Run a compiler, on the pool if allstop make has started it",
		Long:    `This is the launcher for a compiler that allstop make does not recognize by its name, such as a script. Outside allstop make, it only runs the compiler.`,
		Example: `  allstop make CC="allstop compile -- /opt/gcc/bin/gcc"`,
		Args:    cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			app.hasStarted = true
			if exitCode := compilelauncher.RunCompiler(arguments); exitCode != 0 {
				return &exitError{code: exitCode}
			}
			return nil
		},
	}
}
