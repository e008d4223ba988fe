#include "textflag.h"

#define EACH(op) op(0, Y0); op(32, Y1); op(64, Y2); op(96, Y3); op(128, Y4); op(160, Y5); op(192, Y6); op(224, Y7)
#define LOAD(at, sum) VMOVUPS at(DI), sum
#define GATHER(at, sum) VFMADD231PS at(BX), Y8, sum
#define STORE(at, sum) VMOVUPS sum, at(DI)

TEXT ·gather(SB), NOSPLIT, $0-96
	CMPB ·hasFMA(SB), $0
	JNE  2(PC)
	JMP  ·plainGather(SB)
	MOVQ out_base+0(FP), DI
	MOVQ in_base+24(FP), SI
	MOVQ inStride+48(FP), R8
	MOVQ weights_base+56(FP), BX
	MOVQ stride+80(FP), R9
	MOVQ n+88(FP), CX
	EACH(LOAD)
next:
	VBROADCASTSS (SI), Y8
	EACH(GATHER)
	LEAQ (SI)(R8*4), SI
	LEAQ (BX)(R9*4), BX
	DECQ CX
	JNZ  next
	EACH(STORE)
	VZEROUPPER
	RET
