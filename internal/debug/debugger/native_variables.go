package debugger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"allstop/internal/base/ids"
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
	// occurrence counts the frames further in that match code.
	occurrence int
	// outerCount is 0 unless the frame is among the first ones, which share the thread's address. It then counts the rest of those, and itself.
	outerCount int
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

// matchesFrame allows for GDB's other spelling of a function.
func (p codePosition) matchesFrame(other codePosition) bool {
	return p.hasAddressOf(other) && (p.function == other.function || p.line == other.line || p.line == 0)
}

// findFrame returns the index of the frame of p among GDB's frames, or -1. At the thread's own address, GDB can have more or
// fewer inlined calls, since an entry can precede the code of its call. So those frames are counted from the outermost.
func (p NativePosition) findFrame(frames []codePosition) int {
	if p.outerCount > 0 && p.code.line > 0 {
		count := 0
		for count < len(frames) && frames[count].pageOffset == frames[0].pageOffset {
			count++
		}
		if index := count - p.outerCount; index >= 0 && p.code.matchesFrame(frames[index]) {
			return index
		}
		return -1
	}
	for index, frame := range frames {
		if p.code.matchesFrame(frame) {
			if p.occurrence--; p.occurrence < 0 {
				return index
			}
		}
	}
	return -1
}

// newNativePosition returns the position of the frame with index in thread.
func newNativePosition(process *pb.NativeProcess, thread *pb.NativeThread, index int) NativePosition {
	getCode := func(frame *pb.NativeFrame) codePosition {
		return newCodePosition(frame.Address, frame.Function, frame.Line)
	}
	position := NativePosition{pid: process.Pid, tid: thread.Tid, code: getCode(thread.Frames[index])}
	// In a recursion, GDB also has that address for the callers that return to it. A stack that is cut may lack some of those.
	first := thread.Frames[0]
	count := slices.IndexFunc(thread.Frames, func(frame *pb.NativeFrame) bool { return first.Address-frame.Address > 1 })
	if count < 0 && thread.Error == "" {
		count = len(thread.Frames)
	}
	position.outerCount = max(count-index, 0)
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
	// mutex is held during a query. It guards thread, pid and node.
	mutex       sync.Mutex
	thread, pid uint32
	node        ids.Node
	session     atomic.Pointer[gdbmi.Session]
	// cutCaller is the pool from which a failure cut has been read, or nil.
	cutCaller Caller
}

func (s *Stop) getNativeVariables() *nativeVariables {
	return cmp.Or(s.native.inheritedVariables.Load(), &s.native.variables)
}

// passGDB closes the GDB of s, unless next is a revision of the same stop. That takes it over, so that a query in progress completes. Either may be nil.
func (s *Stop) passGDB(next *Stop) {
	if s == nil || next == nil || s.dump != nil || next.dump != nil || s.snapshot.Build != next.snapshot.Build || s.snapshot.Epoch != next.snapshot.Epoch {
		s.closeGDB()
	} else if variables := s.getNativeVariables(); variables != next.getNativeVariables() {
		next.closeGDB()
		next.native.inheritedVariables.Store(variables)
	}
}

// closeGDB does nothing if s is nil. A later query starts another GDB.
func (s *Stop) closeGDB() {
	if s != nil {
		if session := s.getNativeVariables().session.Load(); session != nil {
			session.Close()
		}
	}
}

// openGDB returns a GDB that has the state of process pid in this stop. The caller holds v.mutex.
func (s *Stop) openGDB(ctx context.Context, v *nativeVariables, thread *Thread, pid uint32) (*gdbmi.Session, error) {
	if session := v.session.Load(); session != nil && !session.IsClosed() && v.thread == thread.ID && v.pid == pid && v.node == thread.CommandNode {
		return session, nil
	}
	pool, hasPool := cmp.Or(v.cutCaller, s.caller).(clientagent.SessionPool)
	if !hasPool || s.dump != nil && v.cutCaller == nil {
		return nil, errors.New("a dump has no memory of native processes")
	}
	s.closeGDB()
	session := gdbmi.StartSession(pool, &pb.SessionStart{Build: s.snapshot.Build, Target: &pb.CommandTarget{Thread: thread.ID, Node: thread.CommandNode}, Pid: pid})
	v.thread, v.pid, v.node = thread.ID, pid, thread.CommandNode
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
	variables := s.getNativeVariables()
	variables.mutex.Lock()
	defer variables.mutex.Unlock()
	position := selector.Native
	if position.code.line == 0 && selector.Scope == ScopeLocals {
		return s.queryTree(newRecord("", "", newLeaf("(unavailable)", "this frame has no debug information")), query), nil
	}
	session, err := s.openGDB(ctx, variables, thread, position.pid)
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
