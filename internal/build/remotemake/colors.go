package remotemake

import (
	"context"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"

	"allstop/internal/build/remotecompile"
	"allstop/internal/exec/command"
)

var (
	terminalPattern = regexp.MustCompile(`^/dev/(pts/|tty|console$)`)
	// colorFlagPattern matches the flags with which a call decides on its colors itself.
	colorFlagPattern = regexp.MustCompile(`^-f(no-)?(diagnostics-color(=never|=always)?|color-diagnostics|diagnostics-plain-output)$`)
)

// showsColors reports whether GCC and Clang would color the warnings of execution, because its stderr is a terminal.
func showsColors(execution command.Execution) bool {
	stream, _ := os.Readlink(path.Dir(execution.Executable) + "/fd/2") // The process may have been killed.
	return terminalPattern.MatchString(stream) && !slices.ContainsFunc(execution.Argv, colorFlagPattern.MatchString) &&
		slices.ContainsFunc(execution.Env, func(entry string) bool { return strings.HasPrefix(entry, "TERM=") && entry != "TERM=dumb" }) &&
		!slices.ContainsFunc(execution.Env, func(entry string) bool { return entry == "GCC_COLORS=" || strings.HasPrefix(entry, "NO_COLOR=") })
}

// readColoredWarnings repeats the call on the pool for its stderr alone, and returns plain if that fails. The flag for colors
// stays out of the run that gives the outputs, since a compiler can record it, and it would divide the cache.
func (c *compilation) readColoredWarnings(ctx context.Context, plain []byte) []byte {
	run := c.newNodeRun(c.command.Text + " -fdiagnostics-color=always")
	call, verification, err := run.RunAndVerify(ctx, func(context.Context) error { return nil })
	if err != nil || remotecompile.CheckResult(run, call, verification) != nil {
		return plain
	}
	return run.LastOutput[min(verification.StdoutSize, len(run.LastOutput)):]
}
