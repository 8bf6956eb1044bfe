package tracing

import (
	"encoding/binary"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	compatCodeSegment = 0x23
	// systemCallInstructionSize is the size of the instruction that precedes Rip.
	systemCallInstructionSize = 2
	// noSystemCall in Orig_rax keeps the kernel from performing or restarting a call.
	noSystemCall = ^uint64(0)
	// maxVectorLength is IOV_MAX.
	maxVectorLength = 1024
	// compatSocketCall is socketcall, and compatCallCode is int $0x80.
	compatSocketCall = 102
	compatCallCode   = "\xcd\x80"
)

// nativeCallsByCompatCall maps the transfers of i386 to those of x86-64 with the same arguments.
var nativeCallsByCompatCall = map[uint64]uint64{
	3: unix.SYS_READ, 4: unix.SYS_WRITE, 145: unix.SYS_READV, 146: unix.SYS_WRITEV, 180: unix.SYS_PREAD64, 181: unix.SYS_PWRITE64,
	333: unix.SYS_PREADV, 334: unix.SYS_PWRITEV, 378: unix.SYS_PREADV2, 379: unix.SYS_PWRITEV2,
	369: unix.SYS_SENDTO, 370: unix.SYS_SENDMSG, 345: unix.SYS_SENDMMSG, 371: unix.SYS_RECVFROM, 372: unix.SYS_RECVMSG, 337: unix.SYS_RECVMMSG, 417: unix.SYS_RECVMMSG,
	187: unix.SYS_SENDFILE, 239: unix.SYS_SENDFILE, 313: unix.SYS_SPLICE, 316: unix.SYS_VMSPLICE, 377: unix.SYS_COPY_FILE_RANGE,
	355: unix.SYS_GETRANDOM, 141: unix.SYS_GETDENTS, 220: unix.SYS_GETDENTS64,
}

// compatCallsByNativeCall has the calls that continue a transfer of another call.
var compatCallsByNativeCall = map[uint64]uint64{unix.SYS_READ: 3, unix.SYS_WRITE: 4, unix.SYS_SENDTO: 369, unix.SYS_RECVFROM: 371}

// socketOperations maps the first argument of socketcall to the direct call of i386.
var socketOperations = map[uint64]struct {
	number        uint64
	argumentCount int
}{9: {369, 4}, 10: {371, 4}, 11: {369, 6}, 12: {371, 6}, 16: {370, 3}, 17: {372, 3}, 19: {337, 5}, 20: {345, 4}}

// threadCall is a system call of thread tid. Its number and the structures in its memory are those of i386 if isCompat is set.
type threadCall struct {
	tid       int
	isCompat  bool
	number    uint64
	arguments [6]uint64
}

func listArgumentRegisters(r *unix.PtraceRegs, isCompat bool) [6]*uint64 {
	if isCompat {
		return [6]*uint64{&r.Rbx, &r.Rcx, &r.Rdx, &r.Rsi, &r.Rdi, &r.Rbp}
	}
	return [6]*uint64{&r.Rdi, &r.Rsi, &r.Rdx, &r.R10, &r.R8, &r.R9}
}

func isCompatCallInstruction(tid int, address uint64) bool {
	code := make([]byte, systemCallInstructionSize)
	_, _ = readMemory(tid, uintptr(address), code) // The thread may have been killed.
	return string(code) == compatCallCode
}

// decodeCall returns the call that has ended with r. The kernel forgets its ABI once the thread has been in user mode.
func decodeCall(tid int, r *unix.PtraceRegs) threadCall {
	isCompat := r.Cs == compatCodeSegment || isCompatCallInstruction(tid, r.Rip-systemCallInstructionSize)
	c := threadCall{tid: tid, isCompat: isCompat, number: r.Orig_rax}
	for index, register := range listArgumentRegisters(r, isCompat) {
		if c.arguments[index] = *register; isCompat {
			c.arguments[index] = uint64(uint32(*register))
		}
	}
	return c.unpackSocketCall()
}

func (c threadCall) unpackSocketCall() threadCall {
	if operation, isKnown := socketOperations[c.arguments[0]]; c.isCompat && c.number == compatSocketCall && isKnown {
		words := c.readWords(c.arguments[1], operation.argumentCount)
		c.number, c.arguments = operation.number, [6]uint64{}
		copy(c.arguments[:], words)
	}
	return c
}

// isRestarting reports whether the kernel has already moved the thread back to the instruction of c. The thread can stop
// again before it executes that, and Rax is then the number of the call and no count. syscall has left its end in Rcx.
func (c threadCall) isRestarting(r *unix.PtraceRegs) bool {
	return r.Rax == r.Orig_rax && (!c.isCompat && r.Rcx != r.Rip || isCompatCallInstruction(c.tid, r.Rip))
}

// encodeCall prepares r, so that the instruction at address makes c.
func (c threadCall) encodeCall(r *unix.PtraceRegs, address uint64) {
	r.Orig_rax, r.Rax, r.Rip = noSystemCall, c.number, address
	for index, register := range listArgumentRegisters(r, c.isCompat) {
		*register = c.arguments[index]
	}
}

// getNativeNumber returns noSystemCall for a call of i386 that is no transfer.
func (c threadCall) getNativeNumber() uint64 {
	if !c.isCompat {
		return c.number
	} else if number, isKnown := nativeCallsByCompatCall[c.number]; isKnown {
		return number
	}
	return noSystemCall
}

// replaceCall returns the call nativeNumber, which must be in compatCallsByNativeCall, on the descriptor of c.
func (c threadCall) replaceCall(nativeNumber uint64, buffer unix.RemoteIovec, flags uint64) threadCall {
	if c.number = nativeNumber; c.isCompat {
		c.number = compatCallsByNativeCall[nativeNumber]
	}
	c.arguments = [6]uint64{c.arguments[0], uint64(buffer.Base), uint64(buffer.Len), flags}
	return c
}

func (c threadCall) getWordSize() uint64 {
	if c.isCompat {
		return 4
	}
	return 8
}

// readWords returns zeros for memory that cannot be read.
func (c threadCall) readWords(address uint64, count int) (words []uint64) {
	if count == 0 {
		return nil
	}
	content := make([]byte, uint64(count)*c.getWordSize())
	_, _ = readMemory(c.tid, uintptr(address), content) // The thread may have been killed.
	for element := range slices.Chunk(content, int(c.getWordSize())) {
		var word [8]byte
		copy(word[:], element)
		words = append(words, binary.LittleEndian.Uint64(word[:]))
	}
	return words
}

// readVector returns the array of struct iovec at address.
func (c threadCall) readVector(address, length uint64) (buffers []unix.RemoteIovec) {
	for element := range slices.Chunk(c.readWords(address, 2*int(min(length, maxVectorLength))), 2) {
		buffers = append(buffers, unix.RemoteIovec{Base: uintptr(element[0]), Len: int(element[1])})
	}
	return buffers
}

// These are the sizes of struct msghdr and struct mmsghdr in words. The count of the latter follows its msghdr.
const headerWordCount, batchHeaderWordCount = 7, 8

// readMessage takes the address of a struct msghdr.
func (c threadCall) readMessage(address uint64) (buffers []unix.RemoteIovec, hasControlBuffer bool) {
	const vectorIndex, vectorLengthIndex, controlIndex = 2, 3, 4
	header := c.readWords(address, headerWordCount)
	return c.readVector(header[vectorIndex], header[vectorLengthIndex]), header[controlIndex] != 0
}

// getPlainBuffers returns the buffer whose address and size are the arguments at index and after it.
func (c threadCall) getPlainBuffers(index int) []unix.RemoteIovec {
	return []unix.RemoteIovec{{Base: uintptr(c.arguments[index]), Len: int(min(c.arguments[index+1], uint64(maxTransferSize)))}}
}
