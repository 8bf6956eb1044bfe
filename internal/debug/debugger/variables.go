package debugger

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"

	"allstop/internal/base/pb"
)

// Scope names a root of a thread's variables.
type Scope string

// The scopes of a frame, and the root of an evaluated expression.
const (
	ScopeLocals     Scope = "Locals"
	ScopeGlobals    Scope = "Globals"
	ScopeMessages   Scope = "Messages"
	ScopeCommand    Scope = "Command"
	ScopeProcesses  Scope = "Processes"
	ScopeArtifacts  Scope = "Artifacts"
	ScopeBuild      Scope = "Build"
	ScopeExpression Scope = "Expression"

	scopeCompletions Scope = "Completions"
)

// Selector names a value of a stopped thread. It is comparable.
type Selector struct {
	Scope  Scope
	Thread uint32
	// Frame 0 is the innermost.
	Frame uint32
	// Native, unless it is zero, replaces Frame for ScopeLocals and ScopeExpression.
	Native NativePosition
	// Expression applies to ScopeExpression.
	Expression string
	// path holds the child indexes below the root, as little-endian uint32 values.
	path string
}

// SelectChild returns the selector of the child with this index.
func (s Selector) SelectChild(index uint32) Selector {
	s.path = string(binary.LittleEndian.AppendUint32([]byte(s.path), index))
	return s
}

// IsScope reports whether the selector names a whole scope rather than a value.
func (s Selector) IsScope() bool { return s.path == "" && s.Scope != ScopeExpression }

// DependsOnRevision reports whether a child index of the selector may name another value in the next revision.
func (s Selector) DependsOnRevision() bool { return s.Scope == ScopeMessages || s.Scope == ScopeBuild }

func (s Selector) decodePath() []uint32 {
	var path []uint32
	for encoded := []byte(s.path); len(encoded) > 0; encoded = encoded[4:] {
		path = append(path, binary.LittleEndian.Uint32(encoded))
	}
	return path
}

type queryKey struct {
	selector     Selector
	start, count uint32
}

// InspectValue returns the selected value and up to count of its children from index start. It cannot
// change the build. The result is shared and must not be mutated.
func (s *Stop) InspectValue(ctx context.Context, selector Selector, start, count uint32) (*pb.QueryResult, error) {
	result, err := s.queries.getValue(queryKey{selector, start, count}, func() (*pb.QueryResult, error) {
		return s.runQuery(ctx, selector, &pb.Query{
			Thread: selector.Thread, Frame: selector.Frame, Path: selector.decodePath(), Start: start, Count: count,
		})
	})
	if err != nil {
		return nil, err
	}
	if result.Error != "" {
		return nil, errors.New(result.Error)
	}
	return result, nil
}

// InspectWholeValue returns the selected value with a repr that is abbreviated only beyond limits.ValueSize.
// It is not cached.
func (s *Stop) InspectWholeValue(ctx context.Context, selector Selector) (*pb.Variable, error) {
	result, err := s.runQuery(ctx, selector, &pb.Query{Thread: selector.Thread, Frame: selector.Frame, Path: selector.decodePath(), WholeText: true})
	if result.GetError() != "" {
		return nil, errors.New(result.Error)
	}
	return result.GetVariable(), err
}

// ReadString returns the content of the selected value, which must be a string.
func (s *Stop) ReadString(ctx context.Context, selector Selector) (string, error) {
	variable, err := s.InspectWholeValue(ctx, selector)
	if err != nil {
		return "", err
	}
	// The repr of a Starlark string is a valid Go literal.
	return strconv.Unquote(variable.Value)
}

// ListCompletions returns the names that can complete the last identifier of prefix.
func (s *Stop) ListCompletions(ctx context.Context, thread, frame uint32, prefix string) ([]string, error) {
	const completionLimit = 500
	result, err := s.InspectValue(ctx, Selector{Scope: scopeCompletions, Thread: thread, Frame: frame, Expression: prefix}, 0, completionLimit)
	var names []string
	for _, child := range result.GetChildren() {
		names = append(names, child.Name)
	}
	return names, err
}

// runQuery answers from the snapshot where it can, and otherwise asks the thread's node.
func (s *Stop) runQuery(ctx context.Context, selector Selector, query *pb.Query) (*pb.QueryResult, error) {
	thread, err := s.GetThread(selector.Thread)
	if err != nil {
		return nil, err
	}
	if selector.Native.IsNative() && (selector.Scope == ScopeLocals || selector.Scope == ScopeExpression) {
		return s.queryNativeFrame(ctx, thread, selector, query)
	}
	if result := s.queryTarget(thread, selector.Scope, query); result != nil {
		return result, nil
	}
	switch selector.Scope {
	case ScopeBuild:
		return s.queryTree(s.newBuildTree(thread), query), nil
	case ScopeMessages:
		messages, err := s.fetchMessages(ctx, thread.ID)
		if err != nil {
			return nil, err
		}
		return s.queryTree(s.newMessageTree(thread, messages), query), nil
	case ScopeProcesses:
		commands, err := s.ListCommands(ctx, []*Thread{thread}, pb.NativeDetail_NATIVE_DETAIL_PROCESSES)
		return s.queryTree(newProcessTree(commands), query), err
	case ScopeCommand:
		// A thread keeps a command that has just failed while it runs code and uses artifacts.
		mayHaveFailedCommand := len(thread.Frames) > 0 && !s.IsInPast(thread.ID) &&
			(thread.Activity == pb.Activity_ACTIVITY_CODE || thread.Activity == pb.Activity_ACTIVITY_ARTIFACT)
		if thread.IsStopped() && !thread.MayHaveCommand() && !mayHaveFailedCommand {
			return s.queryTree(treeNode{}, query), nil
		}
		query.Root = &pb.Query_Command{Command: true}
	case ScopeLocals:
		query.Root = &pb.Query_Locals{Locals: true}
	case ScopeGlobals:
		query.Root = &pb.Query_Globals{Globals: true}
	case ScopeArtifacts:
		query.Root = &pb.Query_Artifacts{Artifacts: true}
	case ScopeExpression:
		query.Root = &pb.Query_Expression{Expression: selector.Expression}
	case scopeCompletions:
		query.Root = &pb.Query_Complete{Complete: selector.Expression}
	}
	if len(thread.Frames) == 0 {
		return nil, fmt.Errorf("thread %d has no frames; it is %s", thread.ID, thread.DescribeState())
	}
	if s.dump != nil || s.IsInPast(thread.ID) {
		return s.replayQuery(ctx, query)
	}
	if s.isHitLocalsQuery(query) {
		return s.queryHitLocals(ctx, query)
	}
	return s.queryNode(ctx, query)
}

func (s *Stop) queryNode(ctx context.Context, query *pb.Query) (result *pb.QueryResult, err error) {
	err = s.callInEpoch(ctx, func(id revisionID) (err error) {
		request := &pb.QueryThreadRequest{Build: s.snapshot.Build, Epoch: id.epoch, Query: query}
		result, err = callMethod(ctx, s.caller, request.Build, pb.DebugServiceClient.QueryThread, request)
		return err
	})
	return result, err
}
