package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/safetext"
	"allstop/internal/client"
)

const (
	exitSuccess     = 0
	exitBuildFailed = 1
	exitUsage       = 2
	exitCluster     = 3
	// exitInterrupted is the shell's code for SIGINT.
	exitInterrupted = 130
)

// exitError is an error with an explicit exit code. If err is nil, the cause has been printed already.
type exitError struct {
	code int
	err  error
}

func (e *exitError) Error() string {
	if e.err == nil {
		return ""
	}
	return e.err.Error()
}

func (e *exitError) Unwrap() error { return e.err }

var errInterrupted = &exitError{code: exitInterrupted}

// withExitCode attaches code to err, unless err is nil.
func withExitCode(code int, err error) error {
	if err == nil {
		return nil
	}
	return &exitError{code: code, err: err}
}

func newUsageError(format string, arguments ...any) error {
	return withExitCode(exitUsage, fmt.Errorf(format, arguments...))
}

func hasExitCode(err error) bool {
	_, found := errors.AsType[*exitError](err)
	return found
}

// classifyError returns the exit code for err. A request that the pool refuses as wrong is a usage
// error; every other failure belongs to the cluster.
func classifyError(err error) int {
	if exit, found := errors.AsType[*exitError](err); found {
		return exit.code
	}
	if _, found := errors.AsType[*client.ProgramError](err); found {
		return exitUsage
	}
	switch status.Code(err) {
	case codes.OK:
		return exitSuccess
	case codes.InvalidArgument, codes.NotFound, codes.AlreadyExists, codes.FailedPrecondition:
		return exitUsage
	default:
		return exitCluster
	}
}

// reportError prints err, which command returned, and returns the exit code.
func (app *application) reportError(command *cobra.Command, err error) int {
	if err != nil && err.Error() != "" {
		fmt.Fprintln(app.Stderr, "allstop:", strings.TrimRight(safetext.EscapeLines(err.Error()), "\n"))
	}
	if err != nil && !app.hasStarted {
		fmt.Fprintf(app.Stderr, "Usage: %s\nRun `%s --help` for details.\n", command.UseLine(), command.CommandPath())
		return exitUsage
	}
	return classifyError(err)
}
