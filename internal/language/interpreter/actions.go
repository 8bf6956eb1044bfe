package interpreter

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"

	"go.starlark.net/syntax"

	"allstop/internal/base/pb"
)

// ActionFunction is the entry function of a build whose threads are actions of the Remote Execution API. Those are unknown until
// they start, so no table lists them. The function has the parameters is_repetition, target and mnemonic.
const ActionFunction = "run_action"

// actionNamePattern matches a Bazel label or a mnemonic.
var actionNamePattern = regexp.MustCompile(`^(//|@|[A-Z][A-Za-z0-9]*$)`)

// IsActionName reports whether a breakpoint on name is one on a target or a mnemonic. targets may be nil.
func IsActionName(targets *pb.TargetMap, name string) bool {
	return targets.GetEntryFunction() == ActionFunction && actionNamePattern.MatchString(name)
}

// formatCondition returns the condition of breakpoint, restricted to the actions that it names.
func formatCondition(targets *pb.TargetMap, breakpoint *pb.Breakpoint) string {
	condition := strings.TrimSpace(breakpoint.GetCondition())
	if !IsActionName(targets, breakpoint.GetFunction()) {
		return condition
	}
	// The line break ends a comment in the condition.
	return fmt.Sprintf("not is_repetition and %s in (target, mnemonic) and (%s\n)", syntax.Quote(breakpoint.GetFunction(), false), cmp.Or(condition, "True"))
}
