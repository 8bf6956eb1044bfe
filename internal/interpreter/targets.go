package interpreter

import (
	"fmt"
	"slices"
	"strings"

	"go.starlark.net/starlark"

	"allstop/internal/interpreter/guard"
	"allstop/internal/interpreter/source"
	"allstop/internal/interpreter/value"
	"allstop/internal/limits"
	"allstop/internal/pb"
)

// targetTable presents the threads of a program with a pb.TargetMap as targets: a thread's stack is the chain of
// targets that need it, and its variables are those of its entry function. It is empty for any other program.
type targetTable struct {
	*pb.TargetMap
	// functions is parallel to Targets, and begins at firstFunction in the program's table.
	functions     []*pb.Function
	firstFunction int
}

// targetVariables are the locals of the entry function that describe a target. Its other locals and the globals are not listed.
var targetVariables = []string{"rule", "command", "inputs", "implicit_inputs", "order_only_inputs", "outputs", "reason", "result"}

func newTargetTable(program *pb.Program) (targetTable, error) {
	table := targetTable{TargetMap: program.GetTargetMap()}
	if table.firstFunction = len(program.GetFunctions()) - len(table.GetTargets()); table.firstFunction < 0 {
		return table, fmt.Errorf("the program lists %d targets, but only %d functions", len(table.Targets), len(program.Functions))
	}
	table.functions = program.GetFunctions()[table.firstFunction:]
	for index, target := range table.GetTargets() {
		if int(target.Parent) > len(table.Targets) || int(target.Rule) > len(table.Rules) {
			return table, fmt.Errorf("the parent %d or the rule %d of target %d is out of range", target.Parent, target.Rule, index)
		}
	}
	return table, nil
}

// resolveBreakpoint is index.ResolveBreakpoint, and also accepts the lines and names of targets and rules. For those it returns
// the targets at whose start the breakpoint stops.
func (table targetTable) resolveBreakpoint(index *source.Index, requested *pb.Breakpoint) (resolved source.Breakpoint, targets map[int]bool, err error) {
	if _, isModule := index.Files[requested.File]; table.TargetMap == nil || isModule {
		resolved, err = index.ResolveBreakpoint(requested)
		return resolved, nil, err
	}
	isRequested := func(name, file string, line, endLine uint32) bool {
		return requested.Function == name || requested.Function == "" && requested.File == file && line <= requested.Line && requested.Line <= endLine
	}
	var line uint32
	targets = map[int]bool{}
	for targetIndex, target := range table.Targets {
		if target.Rule == 0 {
			continue
		}
		function, rule := table.functions[targetIndex], table.Rules[target.Rule-1]
		if isRequested(function.Name, function.File, function.Line, target.EndLine) || slices.Contains(target.OtherOutputs, requested.Function) {
			targets[targetIndex], line = true, function.Line
		} else if isRequested(rule.Name, rule.File, rule.Line, rule.EndLine) {
			targets[targetIndex], line = true, rule.Line
		}
	}
	if len(targets) == 0 {
		location := fmt.Sprintf("a build or rule statement on line %d", requested.Line)
		if requested.Function != "" {
			location = fmt.Sprintf("the output or rule %q", requested.Function)
		}
		return resolved, nil, fmt.Errorf("no command of this build has %s; edges that are up to date, phony or not needed do not run", location)
	}
	entry := requested.CloneVT()
	entry.Function = table.EntryFunction
	resolved, err = index.ResolveBreakpoint(entry)
	resolved.Line = line
	return resolved, targets, err
}

// listChain returns target and those that need it, innermost first.
func (table targetTable) listChain(target int) (chain []int) {
	for ; target >= 0 && len(chain) < limits.ReportedFrameCount; target = int(table.Targets[target].Parent) - 1 {
		chain = append(chain, target)
	}
	return chain
}

func (table targetTable) appendFrames(frames []uint32, target int) []uint32 {
	for _, index := range table.listChain(target) {
		frames = append(frames, uint32(table.firstFunction+index), table.functions[index].Line)
	}
	return frames
}

// getTarget returns the index of the thread's target, or -1.
func (table targetTable) getTarget(function *starlark.Function, arguments starlark.Tuple) int {
	if table.TargetMap != nil && function.Name() == table.EntryFunction && len(arguments) > 0 {
		if index, err := starlark.AsInt32(arguments[0]); err == nil && index < len(table.Targets) {
			return max(index, -1)
		}
	}
	return -1
}

// formatThreadFailure replaces the Starlark stack of a program with targets, which is not the user's.
func (t *Thread) formatThreadFailure(err error) string {
	table := t.program.targets
	if table.TargetMap == nil {
		return formatFailure(err)
	}
	lines := []string{strings.TrimSpace(ShortenText(strings.TrimPrefix(err.Error(), "fail: "), failureSize))}
	chain := table.listChain(t.target)
	for _, index := range chain[:min(len(chain), failureFrameCount)] {
		lines = append(lines, fmt.Sprintf("  at %s (%s:%d)", table.functions[index].Name, table.functions[index].File, table.functions[index].Line))
	}
	return strings.Join(lines, "\n")
}

// findTargetRoot answers a query about the thread of a target. An outer frame stands for an edge that has not started, and has only its outputs.
func (t *Thread) findTargetRoot(query *pb.Query, entryFrame guard.Frame) (value.Variable, error) {
	table := t.program.targets
	chain := table.listChain(t.target)
	if query.GetGlobals() && int(query.Frame) < len(chain) {
		return value.Variable{Name: "Globals"}, nil
	}
	if query.Frame == 0 || int(query.Frame) >= len(chain) || query.GetArtifacts() {
		return t.findRootInFrames(query, slices.Repeat([]guard.Frame{entryFrame}, len(chain)))
	}
	outer := chain[query.Frame]
	if !query.GetLocals() {
		return value.Variable{}, fmt.Errorf("%s has not started, so its frame evaluates no expression; select frame 0", table.functions[outer].Name)
	}
	outputs := newStringList(append([]string{table.functions[outer].Name}, table.Targets[outer].OtherOutputs...))
	return value.Variable{Name: "Locals", Members: []value.Variable{{Name: "outputs", Value: outputs}}}, nil
}
