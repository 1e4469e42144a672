#include "textflag.h"

// func prefetchAddresses(first *uintptr, count int)
TEXT ·prefetchAddresses(SB), NOSPLIT, $0-16
	MOVQ first+0(FP), AX
	MOVQ count+8(FP), BX

next:
	MOVQ       (AX), CX
	PREFETCHT0 (CX)
	ADDQ       $8, AX
	DECQ       BX
	JNE        next
	RET
