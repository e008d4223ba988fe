#include "textflag.h"

// lanes.go says what each of these does. A block is four registers.

#define OR_PLAIN(plain) CMPB ·hasAVX2(SB), $0; JNE 2(PC); JMP plain(SB)
#define JOIN(op, at) VMOVDQU at(DI), Y0; op at(SI), Y0, Y0; VMOVDQU Y0, at(DI)
#define JOIN_BLOCK(op) JOIN(op, 0); JOIN(op, 32); JOIN(op, 64); JOIN(op, 96); ADDQ $128, DI; ADDQ $128, SI
#define SPREAD(op, n, x, y) MOVL $n, AX; VMOVD AX, x; op x, y

TEXT ·add(SB), NOSPLIT, $0-48
	OR_PLAIN(·plainAdd)
	MOVQ sums_base+0(FP), DI
	MOVQ sums_len+8(FP), CX
	MOVQ more_base+24(FP), SI
next:
	JOIN_BLOCK(VPADDSW)
	DECQ CX
	JNZ  next
	VZEROUPPER
	RET

TEXT ·keepHighest(SB), NOSPLIT, $0-48
	OR_PLAIN(·plainKeepHighest)
	MOVQ best_base+0(FP), DI
	MOVQ best_len+8(FP), CX
	MOVQ next_base+24(FP), SI
next:
	JOIN_BLOCK(VPMAXSW)
	DECQ CX
	JNZ  next
	VZEROUPPER
	RET

TEXT ·blend(SB), NOSPLIT, $0-32
	OR_PLAIN(·plainBlend)
	MOVQ next+0(FP), DI
	MOVQ last+8(FP), SI
	MOVQ gates+16(FP), BX
	MOVQ news+24(FP), DX
	SPREAD(VPBROADCASTW, 1023, X5, Y5)
	SPREAD(VPBROADCASTW, -1023, X6, Y6)
	SPREAD(VPBROADCASTW, 16384, X7, Y7)
	XORQ CX, CX
next:
	VPMINSW   (BX)(CX*1), Y5, Y0
	VPMAXSW   Y6, Y0, Y0
	VPSLLW    $5, Y0, Y0
	VPABSW    Y0, Y1
	VPMULHRSW Y0, Y1, Y1
	VPSRAW    $1, Y1, Y1
	VPSUBW    Y1, Y0, Y0
	VPADDSW   Y7, Y0, Y0          // how far each gate is open
	VMOVDQU   (SI)(CX*1), Y2
	VMOVDQU   (DX)(CX*1), Y3
	VPSUBSW   Y2, Y3, Y3
	VPMULHRSW Y0, Y3, Y3
	VPADDW    Y2, Y3, Y3
	VMOVDQU   Y3, (DI)(CX*1)
	ADDQ      $32, CX
	CMPQ      CX, $128
	JNE       next
	VZEROUPPER
	RET

#define GATHER(at, sum) VPMADDWD at(BX), Y8, Y9; VPADDD Y9, sum, sum
#define STORE(at, a, b) VPSRAD $10, a, a; VPSRAD $10, b, b; VPACKSSDW b, a, a; VPERMQ $0xd8, a, a; VPADDSW at(DI), a, a; VMOVDQU a, at(DI)

TEXT ·weigh(SB), NOSPLIT, $0-56
	OR_PLAIN(·plainWeigh)
	CMPB ·hasVNNI(SB), $0; JEQ 2(PC); JMP ·wideWeigh(SB)
	MOVQ out+0(FP), DI
	MOVQ in_base+8(FP), SI
	MOVQ weights_base+32(FP), BX
	MOVQ weights_len+40(FP), CX
	SPREAD(VPBROADCASTD, 512, X0, Y0) // a half, to round by
	VMOVDQA Y0, Y1; VMOVDQA Y0, Y2; VMOVDQA Y0, Y3
	VMOVDQA Y0, Y4; VMOVDQA Y0, Y5; VMOVDQA Y0, Y6; VMOVDQA Y0, Y7
next:
	VPBROADCASTD (SI), Y8
	GATHER(0, Y0); GATHER(32, Y1); GATHER(64, Y2); GATHER(96, Y3)
	GATHER(128, Y4); GATHER(160, Y5); GATHER(192, Y6); GATHER(224, Y7)
	ADDQ $4, SI
	ADDQ $256, BX
	DECQ CX
	JNZ  next
	STORE(0, Y0, Y1); STORE(32, Y2, Y3); STORE(64, Y4, Y5); STORE(96, Y6, Y7)
	VZEROUPPER
	RET

#define WIDE_GATHER(a, b, c, d) VPBROADCASTD (SI), Z8; VPDPWSSD (BX), Z8, a; VPDPWSSD 64(BX), Z8, b; VPDPWSSD 128(BX), Z8, c; VPDPWSSD 192(BX), Z8, d; ADDQ $4, SI; ADDQ $256, BX; DECQ CX
#define WIDE_STORE(at, a, b) VPADDD b, a, a; VPSRAD $10, a, a; VPMOVSDW a, Y8; VPADDSW at(DI), Y8, Y8; VMOVDQU Y8, at(DI)

// Two sets of sums take turns, so that no instruction waits for the last.
TEXT ·wideWeigh(SB), NOSPLIT, $0-56
	MOVQ out+0(FP), DI
	MOVQ in_base+8(FP), SI
	MOVQ weights_base+32(FP), BX
	MOVQ weights_len+40(FP), CX
	SPREAD(VPBROADCASTD, 512, X0, Z0)
	VMOVDQA32 Z0, Z1; VMOVDQA32 Z0, Z2; VMOVDQA32 Z0, Z3
	VPXOR X4, X4, X4; VPXOR X5, X5, X5; VPXOR X6, X6, X6; VPXOR X7, X7, X7
next:
	WIDE_GATHER(Z0, Z1, Z2, Z3)
	JZ  done
	WIDE_GATHER(Z4, Z5, Z6, Z7)
	JNZ next
done:
	WIDE_STORE(0, Z0, Z4); WIDE_STORE(32, Z1, Z5); WIDE_STORE(64, Z2, Z6); WIDE_STORE(96, Z3, Z7)
	VZEROUPPER
	RET
