#include "textflag.h"

// func toRead(p unsafe.Pointer, size uintptr)
TEXT ·toRead(SB), NOSPLIT|NOFRAME, $0-16
	MOVD p+0(FP), R0
	MOVD size+8(FP), R1
	ADD  R0, R1
	AND  $-64, R0
	B    check

line:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0

check:
	CMP R1, R0
	BLO line
	RET

// func toWrite(p unsafe.Pointer, size uintptr)
TEXT ·toWrite(SB), NOSPLIT|NOFRAME, $0-16
	MOVD p+0(FP), R0
	MOVD size+8(FP), R1
	ADD  R0, R1
	AND  $-64, R0
	B    check

line:
	PRFM (R0), PSTL1KEEP
	ADD  $64, R0

check:
	CMP R1, R0
	BLO line
	RET
