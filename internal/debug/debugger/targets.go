package debugger

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"go.starlark.net/starlark"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter"
	"allstop/internal/language/interpreter/value"
	"allstop/internal/store/artifact"
)

// targetTableVersion is the format of pb.TargetTable that this package reads.
const targetTableVersion = 1

// loadTargets downloads the target table and the Ninja files of program, if it has any, and adds them to it.
func loadTargets(ctx context.Context, caller Caller, build ids.Build, program *pb.Program) error {
	const concurrentDownloadCount = 16
	targets := program.GetTargetMap()
	if targets == nil || program.Modules[len(program.Modules)-1].IsTargetFile {
		return nil
	}
	download := func(ctx context.Context, ref *pb.ArtifactRef) ([]byte, error) {
		var content bytes.Buffer
		err := caller.CallBuild(ctx, build, func(ctx context.Context, connection grpc.ClientConnInterface) error {
			content.Reset()
			return artifact.DownloadToWriter(ctx, connection, ref, &content)
		})
		return content.Bytes(), err
	}
	if targets.Table != nil {
		encoded, err := download(ctx, targets.Table)
		if err == nil {
			err = addTargetTable(program, encoded)
		}
		if err != nil {
			return fmt.Errorf("read the table of targets: %w", err)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentDownloadCount)
	for _, file := range targets.Files {
		module := &pb.Module{Path: file.Path, IsTargetFile: true}
		program.Modules = append(program.Modules, module)
		group.Go(func() (err error) {
			module.Source, err = download(ctx, file.Artifact)
			return err
		})
	}
	return group.Wait()
}

func addTargetTable(program *pb.Program, encoded []byte) error {
	table := &pb.TargetTable{}
	if err := table.UnmarshalVT(encoded); err != nil {
		return err
	}
	if table.FormatVersion != targetTableVersion || len(table.Functions) != len(table.Targets) {
		return fmt.Errorf("it has format version %d and %d functions, expected %d and %d", table.FormatVersion, len(table.Functions), targetTableVersion, len(table.Targets))
	}
	targets := program.TargetMap
	targets.Table, targets.Targets, targets.Rules, targets.Files = nil, table.Targets, table.Rules, table.Files
	program.Functions = append(program.Functions, table.Functions...)
	return nil
}

// listTargetFunctions returns a list that is parallel to the targets of program, unless that is malformed.
func listTargetFunctions(program *pb.Program) []*pb.Function {
	functions := program.GetFunctions()
	return functions[max(len(functions)-len(program.GetTargetMap().GetTargets()), 0):]
}

// findTargetIndex returns the target of the innermost frame of an encoded stack, or -1.
func findTargetIndex(program *pb.Program, pairs []uint32) int {
	if len(pairs) == 0 || int(pairs[0]) >= len(program.GetFunctions()) {
		return -1
	}
	return max(int(pairs[0])-len(program.Functions)+len(listTargetFunctions(program)), -1)
}

// listTargetFrames returns the frames of target and of those that need it.
func listTargetFrames(program *pb.Program, target int) (frames []Frame) {
	functions := listTargetFunctions(program)
	for target >= 0 && target < len(functions) && len(frames) < limits.ReportedFrameCount {
		function := functions[target]
		frames = append(frames, Frame{Function: function.GetName(), File: function.GetFile(), Line: function.GetLine()})
		target = int(program.TargetMap.Targets[target].GetParent()) - 1
	}
	return frames
}

// queryTarget returns nil unless the table of targets has the answer. An outer frame stands for an edge that has not
// started, and has only its outputs. No frame of a target has globals.
func (s *Stop) queryTarget(thread *Thread, scope Scope, query *pb.Query) *pb.QueryResult {
	target := thread.merged.target
	if target == nil || int(query.Frame) >= len(thread.Frames) {
		return nil
	}
	name := thread.Frames[query.Frame].Function
	switch {
	case scope == ScopeGlobals:
		return s.queryTree(treeNode{name: string(scope)}, query)
	case query.Frame == 0:
	case scope == ScopeLocals:
		for range query.Frame {
			target = s.program.TargetMap.Targets[target.Parent-1]
		}
		outputs, err := encodeStrings(append([]string{name}, target.GetOtherOutputs()...))
		if err != nil {
			return &pb.QueryResult{Error: err.Error()}
		}
		return s.queryTree(newRecord(string(scope), "", treeNode{name: "outputs", content: outputs}), query)
	case scope == ScopeExpression || scope == scopeCompletions:
		return &pb.QueryResult{Error: name + " has not started, so its frame evaluates no expression; select frame 0"}
	}
	return nil
}

func encodeStrings(texts []string) (*pb.Value, error) {
	elements := make([]starlark.Value, len(texts))
	for index, text := range texts {
		elements[index] = starlark.String(text)
	}
	return value.Codec{}.EncodeValue(starlark.NewList(elements))
}

// resolveTargetBreakpoint sets the line and the ranges of a breakpoint on the lines or names of targets and rules. It leaves any other alone.
func resolveTargetBreakpoint(program *pb.Program, breakpoint *pb.Breakpoint) error {
	breakpoint.TargetRanges = nil
	if program.TargetMap == nil || breakpoint.File == program.MainFile || interpreter.IsActionName(program.TargetMap, breakpoint.Function) {
		return nil
	}
	isRequested := func(name, file string, line, endLine uint32) bool {
		return breakpoint.Function == name || breakpoint.Function == "" && breakpoint.File == file && line <= breakpoint.Line && breakpoint.Line <= endLine
	}
	var line uint32
	var ranges []uint32
	for index, function := range listTargetFunctions(program) {
		target := program.TargetMap.Targets[index]
		switch rule := getElement(program.TargetMap.Rules, target.GetRule()-1); {
		case rule == nil:
			continue
		case isRequested(function.Name, function.File, function.Line, target.EndLine) || slices.Contains(target.OtherOutputs, breakpoint.Function):
			line = function.Line
		case isRequested(rule.Name, rule.File, rule.Line, rule.EndLine):
			line = rule.Line
		default:
			continue
		}
		if len(ranges) > 0 && ranges[len(ranges)-1] == uint32(index) {
			ranges[len(ranges)-1]++
		} else {
			ranges = append(ranges, uint32(index), uint32(index+1))
		}
	}
	if ranges == nil && IsTestBuild(program) {
		return errors.New("no test of this build has that name, or is defined on that line")
	} else if ranges == nil {
		location := fmt.Sprintf("a build or rule statement on line %d", breakpoint.Line)
		if breakpoint.Function != "" {
			location = fmt.Sprintf("the output or rule %q", breakpoint.Function)
		}
		return fmt.Errorf("no command of this build has %s; edges that are up to date, phony or not needed do not run", location)
	}
	breakpoint.Line, breakpoint.TargetRanges = line, ranges
	return nil
}

// IsTestBuild reports whether the targets of program are tests.
func IsTestBuild(program *pb.Program) bool {
	return program.GetTargetMap().GetEntryFunction() == "run_test"
}

// GetMainFile returns the file that the user submitted.
func GetMainFile(program *pb.Program) string {
	return cmp.Or(getElement(program.GetTargetMap().GetFiles(), 0).GetPath(), program.MainFile)
}

// FindTarget returns the statement of the output or rule called name, if program runs a Ninja manifest.
func FindTarget(program *pb.Program, name string) (location Frame, found bool) {
	if interpreter.IsActionName(program.GetTargetMap(), name) {
		line, _ := interpreter.ResolveBreakpoint(program, &pb.Breakpoint{Function: name}) // The program has the function of actions.
		return Frame{Function: name, File: program.MainFile, Line: line}, true
	}
	for index, function := range listTargetFunctions(program) {
		if function.Name == name || slices.Contains(program.TargetMap.Targets[index].OtherOutputs, name) {
			return Frame{Function: name, File: function.File, Line: function.Line}, true
		}
	}
	for _, rule := range program.GetTargetMap().GetRules() {
		if rule.Name == name {
			return Frame{Function: name, File: rule.File, Line: rule.Line}, true
		}
	}
	return Frame{}, false
}
