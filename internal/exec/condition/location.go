package condition

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/go-delve/delve/pkg/dwarf/op"
)

// Thread is a thread that has stopped at a breakpoint.
type Thread struct {
	// Registers.StaticBase is the load bias of the module of the breakpoint.
	Registers op.DwarfRegisters
	Memory    io.ReaderAt
}

// Location says where a variable is while a thread is at one address.
type Location struct {
	Name    string
	Program Program
	Frame   Frame
	// Calls has the calls from which Program can get its entry values, by their return addresses in the module.
	Calls map[uint64]*Call
}

// findObject returns the address of the variable, or its content if it is not in memory.
func (l *Location) findObject(thread *Thread) (address uint64, content []byte, err error) {
	registers := &thread.Registers
	switch result, pieces, isAvailable := l.Frame.runProgram(l.Program, *thread, l.Calls, 0); {
	case !isAvailable:
	case len(pieces) == 0:
		return uint64(result), nil, nil
	case len(pieces) > 1:
	case pieces[0].Bytes != nil:
		return 0, pieces[0].Bytes, nil
	// Package op gives a piece that the compiler has dropped the value 0, so no part of a composite location is certain.
	case pieces[0].Size != 0:
	case pieces[0].Kind == op.ImmPiece:
		return 0, binary.LittleEndian.AppendUint64(nil, pieces[0].Val), nil
	case registers.Reg(pieces[0].Val) != nil:
		return 0, binary.LittleEndian.AppendUint64(nil, registers.Uint64Val(pieces[0].Val)), nil
	}
	return 0, nil, fmt.Errorf("%s is optimized out here", l.Name)
}
