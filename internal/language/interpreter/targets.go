package interpreter

import (
	"strings"

	"go.starlark.net/starlark"

	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter/source"
)

// In a program with a pb.TargetMap, a thread that starts with its entry function stands for a target. A node knows only
// the index of that target, so what it holds does not grow with their number.

// targetVariables are the locals of the entry function that describe a target. Its other locals are not listed.
var targetVariables = []string{
	"rule", "command", "inputs", "implicit_inputs", "order_only_inputs", "outputs", "reason", "name", "argv", "directory", "env", "timeout_ms", "result",
}

// resolveInSource is index.ResolveBreakpoint, and puts a breakpoint on targets at the start of their entry function.
func resolveInSource(index *source.Index, targets *pb.TargetMap, requested *pb.Breakpoint) (source.Breakpoint, error) {
	if len(requested.GetTargetRanges()) > 0 {
		requested = requested.CloneVT()
		requested.Function = targets.GetEntryFunction()
	} else if IsActionName(targets, requested.GetFunction()) {
		requested = requested.CloneVT()
		requested.Function = targets.GetEntryFunction()
	}
	return index.ResolveBreakpoint(requested)
}

// containsTarget takes ranges as in pb.Breakpoint.
func containsTarget(ranges []uint32, target int) bool {
	for ; len(ranges) >= 2; ranges = ranges[2:] {
		if int(ranges[0]) <= target && target < int(ranges[1]) {
			return true
		}
	}
	return false
}

// getTarget returns the index of the target of a thread that starts with function and arguments, or -1. targets may be nil.
func getTarget(targets *pb.TargetMap, function *starlark.Function, arguments starlark.Tuple) int {
	if function.Name() == targets.GetEntryFunction() && len(arguments) > 0 {
		if index, err := starlark.AsInt32(arguments[0]); err == nil {
			return max(index, -1)
		}
	}
	return -1
}

// isRepetition reports whether a thread of a target, which starts with arguments, only repeats the work of a slow one.
// That one has passed the breakpoints of the target.
func isRepetition(arguments starlark.Tuple) bool {
	return len(arguments) > 1 && arguments[1] == starlark.True
}

// formatThreadFailure leaves out the Starlark stack of a program with targets, which is not the user's.
func (t *Thread) formatThreadFailure(err error) string {
	if t.program.targets == nil {
		return formatFailure(err)
	}
	return strings.TrimSpace(ShortenText(strings.TrimPrefix(err.Error(), "fail: "), failureSize))
}
