package backtrace

import "slices"

// The layout of NT_X86_XSTATE on Intel's processors.
const (
	// featuresOffset is the offset of XCR0, which has one bit for each component.
	featuresOffset = 464
	avx512Features = 0b111 << 5
	pkruFeature    = 1 << 9

	// The offsets after the last byte of each component.
	avxEndOffset    = 832
	avx512EndOffset = 2688
	pkruEndOffset   = 2696
)

// convertToIntelLayout returns the set NT_X86_XSTATE with the gap that AMD's processors omit after the AVX component.
// GDB before version 14 knows only Intel's offsets, and ignores a shorter set.
func convertToIntelLayout(registers []byte) []byte {
	if len(registers) <= avxEndOffset {
		return registers
	}
	size := len(registers)
	if features := byteOrder.Uint64(registers[featuresOffset:]); features&pkruFeature != 0 {
		size = max(size, pkruEndOffset)
	} else if features&avx512Features != 0 {
		size = max(size, avx512EndOffset)
	}
	return slices.Concat(registers[:avxEndOffset], make([]byte, size-len(registers)), registers[avxEndOffset:])
}
