package condition

import (
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/op"
)

// unsignedRemainderCode replaces DW_OP_mod, whose operands are unsigned for compilers and GDB, but signed for package op.
// The comments show the stack, which begins as the dividend a and the divisor b.
var unsignedRemainderCode = encodeOperations(
	op.DW_OP_over, op.DW_OP_lit0+1, op.DW_OP_shr, op.DW_OP_over, op.DW_OP_div, // a, b, (a >> 1) / b
	op.DW_OP_over, op.DW_OP_lit0, op.DW_OP_ge, op.DW_OP_mul, op.DW_OP_lit0+1, op.DW_OP_shl, // a, b, q, which is the quotient or 1 less
	op.DW_OP_over, op.DW_OP_mul, op.DW_OP_rot, op.DW_OP_rot, op.DW_OP_swap, op.DW_OP_minus, // b, r = a - q * b
	op.DW_OP_over, op.DW_OP_lit0+1, op.DW_OP_const1u, 63, op.DW_OP_shl, op.DW_OP_xor, // b, r, b with its sign bit inverted
	op.DW_OP_over, op.DW_OP_lit0+1, op.DW_OP_const1u, 63, op.DW_OP_shl, op.DW_OP_xor, op.DW_OP_le, // b, r, whether b <= r without signs
	op.DW_OP_rot, op.DW_OP_rot, op.DW_OP_mul, op.DW_OP_minus,
)

func encodeOperations(operations ...op.Opcode) (code []byte) {
	for _, operation := range operations {
		code = append(code, byte(operation))
	}
	return code
}

// expandRemainders takes the offsets of the operations of code. It returns nil if the expansion would move the target of a branch.
func expandRemainders(code []byte, operations []int) []byte {
	hasBranch := slices.ContainsFunc(operations, func(offset int) bool {
		return op.Opcode(code[offset]) == op.DW_OP_bra || op.Opcode(code[offset]) == op.DW_OP_skip
	})
	for _, offset := range slices.Backward(operations) {
		if op.Opcode(code[offset]) == op.DW_OP_mod {
			if hasBranch {
				return nil
			}
			code = slices.Replace(code, offset, offset+1, unsignedRemainderCode...)
		}
	}
	return code
}
