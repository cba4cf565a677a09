#include "textflag.h"

// func toRead(p unsafe.Pointer, size uintptr)
TEXT ·toRead(SB), NOSPLIT|NOFRAME, $0-16
	MOVQ p+0(FP), AX
	MOVQ size+8(FP), CX
	ADDQ AX, CX
	ANDQ $-64, AX
	JMP  check

line:
	PREFETCHT0 (AX)
	ADDQ $64, AX

check:
	CMPQ AX, CX
	JB   line
	RET

// func toWrite(p unsafe.Pointer, size uintptr)
TEXT ·toWrite(SB), NOSPLIT|NOFRAME, $0-16
	MOVQ p+0(FP), AX
	MOVQ size+8(FP), CX
	ADDQ AX, CX
	ANDQ $-64, AX
	JMP  check

line:
	BYTE $0x0f; BYTE $0x0d; BYTE $0x08 // PREFETCHW (AX), which the assembler lacks
	ADDQ $64, AX

check:
	CMPQ AX, CX
	JB   line
	RET
