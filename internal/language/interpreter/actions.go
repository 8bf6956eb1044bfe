package interpreter

import (
	"cmp"
	"fmt"
	"path"
	"regexp"
	"strings"

	"go.starlark.net/syntax"

	"allstop/internal/base/pb"
)

// ActionFunction is the entry function of a build whose threads are actions of the Remote Execution API. Those are unknown until
// they start, so no table lists them. The function has the parameters is_repetition, target and mnemonic.
const ActionFunction = "run_action"

// RecipeFunction is that of a build of Make, whose threads are unknown too. It has the parameters is_repetition and target.
const RecipeFunction = "run_recipe"

var (
	// actionNamePattern matches a Bazel label or a mnemonic.
	actionNamePattern = regexp.MustCompile(`^(//|@|[A-Z][A-Za-z0-9]*$)`)
	// outputNamePattern matches a path that is neither the name of a native function nor a source with a line.
	outputNamePattern = regexp.MustCompile(`^[^:]*[./-][^:]*$`)
)

// IsActionName reports whether a breakpoint on name is one on a target, a mnemonic or an output of Make. targets may be nil.
func IsActionName(targets *pb.TargetMap, name string) bool {
	return targets.GetEntryFunction() == ActionFunction && actionNamePattern.MatchString(name) ||
		targets.GetEntryFunction() == RecipeFunction && outputNamePattern.MatchString(name)
}

// formatCondition returns the condition of breakpoint, restricted to the actions that it names.
func formatCondition(targets *pb.TargetMap, breakpoint *pb.Breakpoint) string {
	condition := strings.TrimSpace(breakpoint.GetCondition())
	if !IsActionName(targets, breakpoint.GetFunction()) {
		return condition
	}
	selection := syntax.Quote(breakpoint.GetFunction(), false) + " in (target, mnemonic)"
	if targets.GetEntryFunction() == RecipeFunction {
		selection = syntax.Quote(path.Clean(breakpoint.GetFunction()), false) + " == target"
	}
	// The line break ends a comment in the condition.
	return fmt.Sprintf("not is_repetition and %s and (%s\n)", selection, cmp.Or(condition, "True"))
}
