package backtrace

import "allstop/internal/base/pb"

// PositionQuery asks for the Position of one frame.
type PositionQuery struct {
	// Mapping contains the frame's code. It is zero if no mapping does.
	Mapping Mapping
	// Registers is as in Thread.
	Registers []byte
	// IsInCall is set if the program counter is a return address.
	IsInCall bool
}

// Position has what a step needs to know about one frame. All addresses are those of the process.
type Position struct {
	// Frames is as pb.NativeHit.Frames, and has one more element than Calls unless it is empty.
	Frames []*pb.NativeFrame
	// Calls identifies the inlined calls at the address, outermost first. The last EnteredCallCount of them begin at it.
	Calls            []uint64
	EnteredCallCount int
	// Bounds are those of the row of the line table. In a trampoline, they are those of its code.
	Bounds      [2]uint64
	IsStatement bool
	// IsTrampoline is set in a procedure linkage table, in a thunk and in the dynamic linker.
	IsTrampoline bool
	// CallsTarget is set for a trampoline that leaves by a call.
	CallsTarget bool
	// EntryAddress and BodyAddress are the bounds of the function's prologue. They are 0 if Frames is empty.
	EntryAddress, BodyAddress uint64
	// Caller is nil if the frame has none that can be found. Its Mapping is not set.
	Caller *PositionQuery
}
