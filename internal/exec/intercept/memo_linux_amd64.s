#include "go_asm.h"
#include "textflag.h"

// These routines never run in this process. A lookupMemo copies them into a compiler, where each runs just
// before a call, and replaces routineEnd with the way back. They are position independent. The lookup routines
// change only the flags, the registers that SYSCALL overwrites, and the upper half of one 32-bit argument.

// MIX is mixHash for the hash in CX and the word in AX.
#define MIX \
	XORQ   AX, CX; \
	IMUL3Q $const_hashMultiplier, CX, CX; \
	RORQ   $const_hashRotation, CX; \
	IMUL3Q $const_hashMultiplier, CX, CX; \
	RORQ   $const_hashRotation, CX

// PROBE jumps to hit if the table has the hash in CX.
#define PROBE \
	MOVWLZX CX, AX; \
	ANDL    $const_memoSlotMask, AX; \
	BTSQ    $const_memoAddressBit-3, AX; \
	CMPQ    CX, (AX*8); \
	JEQ     hit

// LOOKUP hashes the name at path, beginning with CX. It probes for each directory in the name, and then for the whole name with
// flags and number. If a probe succeeds, it puts the marker into the upper half of the register marked.
#define LOOKUP(number, path, flags, marked) \
	MOVL    marked, marked; \
	MOVQ    path, R11; \
next: \
	MOVBLZX (R11), AX; \
	TESTL   AX, AX; \
	JEQ     end; \
	MIX; \
	INCQ    R11; \
	CMPL    AX, $0x2f; \
	JNE     next; \
	PROBE; \
	JMP     next; \
end: \
	MOVL    flags, AX; \
	BTSQ    $32, AX; \
	MIX; \
	MOVL    $number, AX; \
	MIX; \
	PROBE; \
	JMP     done; \
hit: \
	MOVQ    $const_memoMarker<<32, AX; \
	ORQ     AX, marked; \
done: \
	QUAD    $const_routineEnd

TEXT lookUpOpen<>(SB), NOSPLIT|NOFRAME, $0
	MOVL DI, CX
	LOOKUP(const_openNumber, SI, DX, DI)

TEXT lookUpStatus<>(SB), NOSPLIT|NOFRAME, $0
	MOVL DI, CX
	LOOKUP(const_statusNumber, SI, R10, DI)

TEXT lookUpLink<>(SB), NOSPLIT|NOFRAME, $0
	MOVL $const_workingDirectory, CX
	LOOKUP(const_linkNumber, DI, $0, DX)

// mapTable maps the table, and keeps the arguments of the call and the red zone of its caller.
TEXT mapTable<>(SB), NOSPLIT|NOFRAME, $0
	LEAQ  -128(SP), SP
	PUSHQ DI
	PUSHQ SI
	PUSHQ DX
	PUSHQ R10
	PUSHQ R8
	PUSHQ R9
	MOVQ  $const_memoAddress, DI
	MOVL  $const_memoSize, SI
	MOVL  $const_memoProtection, DX
	MOVL  $const_memoMappingFlags, R10
	MOVQ  $-1, R8
	XORL  R9, R9
	MOVL  $const_mapNumber, AX
	SYSCALL
	POPQ  R9
	POPQ  R8
	POPQ  R10
	POPQ  DX
	POPQ  SI
	POPQ  DI
	LEAQ  128(SP), SP
	QUAD  $const_routineEnd

DATA ·routines+0(SB)/8, $mapTable<>(SB)
DATA ·routines+8(SB)/8, $lookUpOpen<>(SB)
DATA ·routines+16(SB)/8, $lookUpStatus<>(SB)
DATA ·routines+24(SB)/8, $lookUpLink<>(SB)
GLOBL ·routines(SB), NOPTR, $32
