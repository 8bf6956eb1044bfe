package debugger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/client/clientagent"
	"allstop/internal/debug/gdbmi"
	"allstop/internal/exec/backtrace"
)

// NativePosition names a native frame for GDB, whose frame numbers differ where it infers tail calls or
// other inlined calls. It is comparable, and zero for any other frame.
type NativePosition struct {
	pid, tid uint32
	code     codePosition
	// occurrence counts the frames further in that have the function and the address of code.
	occurrence int
	isInlined  bool
}

// codePosition has what a frame has in common with GDB's.
type codePosition struct {
	// pageOffset is the part of the address that does not depend on where the module is loaded.
	pageOffset uint64
	function   string
	line       uint32
}

// minPageSize divides the load address of every module.
const minPageSize = 4096

func newCodePosition(address uint64, function string, line uint32) codePosition {
	return codePosition{address % minPageSize, backtrace.GetPlainName(function), line}
}

// hasAddressOf also accepts the return address for the last byte of a call.
func (p codePosition) hasAddressOf(other codePosition) bool {
	return (other.pageOffset-p.pageOffset)%minPageSize <= 1
}

func (p codePosition) matchesFrame(other codePosition) bool {
	return p.hasAddressOf(other) && p.function == other.function
}

// findFrame returns the index of the frame of p among GDB's frames, or -1. GDB may spell a function differently, and it lacks an
// inlined call at an entry that precedes the call's own code. So a line identifies only a function that is not inlined.
func (p NativePosition) findFrame(frames []codePosition) int {
	isMatch := p.code.matchesFrame
	if !p.isInlined && !slices.ContainsFunc(frames, isMatch) {
		isMatch = func(other codePosition) bool {
			return p.code.hasAddressOf(other) && (p.code.line == other.line || p.code.line == 0)
		}
	}
	var indexes []int
	for index, frame := range frames {
		if isMatch(frame) {
			indexes = append(indexes, index)
		}
	}
	// Code without lines has no variables of its own, so any frame at its address evaluates an expression alike.
	isAmbiguous := p.code.line > 0 && slices.ContainsFunc(indexes, func(index int) bool { return frames[index].function != frames[indexes[0]].function })
	if p.occurrence >= len(indexes) || isAmbiguous {
		return -1
	}
	return indexes[p.occurrence]
}

// newNativePosition returns the position of the frame with index in thread.
func newNativePosition(process *pb.NativeProcess, thread *pb.NativeThread, index int) NativePosition {
	getCode := func(frame *pb.NativeFrame) codePosition {
		return newCodePosition(frame.Address, frame.Function, frame.Line)
	}
	position := NativePosition{pid: process.Pid, tid: thread.Tid, code: getCode(thread.Frames[index])}
	if index+1 < len(thread.Frames) {
		caller := thread.Frames[index+1]
		position.isInlined = caller.Address == thread.Frames[index].Address && caller.Function != thread.Frames[index].Function
	}
	for _, inner := range thread.Frames[:index] {
		if position.code.matchesFrame(getCode(inner)) {
			position.occurrence++
		}
	}
	return position
}

// IsNative is false for the zero value.
func (p NativePosition) IsNative() bool { return p != NativePosition{} }

// nativeVariables has the GDB of the process that a Stop has examined last. Each takes a core file on its node, so there is only one.
type nativeVariables struct {
	// mutex is held during a query. It guards thread and pid.
	mutex       sync.Mutex
	thread, pid uint32
	session     atomic.Pointer[gdbmi.Session]
	// cutCaller is the pool from which a failure cut has been read, or nil.
	cutCaller Caller
}

// closeGDB does nothing if s is nil. A later query starts another GDB.
func (s *Stop) closeGDB() {
	if s != nil {
		if session := s.native.variables.session.Load(); session != nil {
			session.Close()
		}
	}
}

// openGDB returns a GDB that has the state of process pid in this stop.
func (s *Stop) openGDB(ctx context.Context, thread *Thread, pid uint32) (*gdbmi.Session, error) {
	v := &s.native.variables
	if session := v.session.Load(); session != nil && !session.IsClosed() && v.thread == thread.ID && v.pid == pid {
		return session, nil
	}
	pool, hasPool := cmp.Or(v.cutCaller, s.caller).(clientagent.SessionPool)
	if !hasPool || s.dump != nil && v.cutCaller == nil {
		return nil, errors.New("a dump has no memory of native processes")
	}
	s.closeGDB()
	session := gdbmi.StartSession(pool, &pb.SessionStart{Build: s.snapshot.Build, Target: &pb.CommandTarget{Thread: thread.ID, Node: thread.CommandNode}, Pid: pid})
	v.thread, v.pid = thread.ID, pid
	v.session.Store(session)
	_, err := session.RunCommand(ctx, "-enable-pretty-printing")
	// As in ListCommands, the core file belongs to this stop if a query of the stop succeeds afterwards.
	if err == nil && s.dump == nil {
		_, err = s.queryNode(ctx, &pb.Query{Thread: thread.ID, Root: &pb.Query_Command{Command: true}})
	}
	if err != nil {
		session.Close()
	}
	return session, err
}

// queryNativeFrame answers query for ScopeLocals or ScopeExpression.
func (s *Stop) queryNativeFrame(ctx context.Context, thread *Thread, selector Selector, query *pb.Query) (*pb.QueryResult, error) {
	s.native.variables.mutex.Lock()
	defer s.native.variables.mutex.Unlock()
	position := selector.Native
	if position.code.line == 0 && selector.Scope == ScopeLocals {
		return s.queryTree(newRecord("", "", newLeaf("(unavailable)", "this frame has no debug information")), query), nil
	}
	session, err := s.openGDB(ctx, thread, position.pid)
	if err != nil {
		return nil, err
	}
	number, frames, err := session.FindFrames(ctx, position.tid, 2*limits.NativeFrameCount)
	if err != nil {
		return nil, err
	}
	query.Root = &pb.Query_Expression{Expression: selector.Expression}
	var positions []codePosition
	for _, frame := range frames {
		positions = append(positions, newCodePosition(frame.GetNumber("addr"), frame.GetField("func").Text, uint32(frame.GetNumber("line"))))
	}
	if index := position.findFrame(positions); index >= 0 {
		return gdbmi.Frame{Session: session, Thread: number, Level: frames[index].GetNumber("level")}.QueryValue(ctx, query)
	}
	return nil, fmt.Errorf("the variables of %q are unavailable, because GDB finds no such frame at this address", position.code.function)
}
