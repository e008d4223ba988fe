#include "textflag.h"

// lanes.go says what each of these does. A block is eight registers.

// Go's assembler lacks these instructions. Each takes the numbers of its registers, with the result last.
#define OP(code, n, m, d) WORD $(code | (m)<<16 | (n)<<5 | (d))
// On eight 16-bit numbers:
#define SQADD(n, m, d)    OP(0x4e600c00, n, m, d)
#define SQSUB(n, m, d)    OP(0x4e602c00, n, m, d)
#define SMAX(n, m, d)     OP(0x4e606400, n, m, d)
#define SMIN(n, m, d)     OP(0x4e606c00, n, m, d)
#define SQRDMULH(n, m, d) OP(0x6e60b400, n, m, d)
#define ABS(n, d)         OP(0x4e60b800, n, 0, d)
#define SSHR(by, n, d)    OP(0x4f000400, n, 32-by, d)
// Between four 32-bit numbers and the low four 16-bit ones, or the high four:
#define SMLAL(n, m, d)    OP(0x0e608000, n, m, d)
#define SMLAL2(n, m, d)   OP(0x4e608000, n, m, d)
#define SQSHRN(by, n, d)  OP(0x0f009400, n, 32-by, d)
#define SQSHRN2(by, n, d) OP(0x4f009400, n, 32-by, d)

#define JOIN_HALF(op) \
	VLD1   (R0), [V0.H8, V1.H8, V2.H8, V3.H8]; \
	VLD1.P 64(R1), [V4.H8, V5.H8, V6.H8, V7.H8]; \
	op(0, 4, 0); op(1, 5, 1); op(2, 6, 2); op(3, 7, 3); \
	VST1.P [V0.H8, V1.H8, V2.H8, V3.H8], 64(R0)
#define SPREAD(n, lanes) MOVD $n, R9; VDUP R9, lanes

TEXT ·add(SB), NOSPLIT, $0-48
	MOVD sums_base+0(FP), R0
	MOVD sums_len+8(FP), R2
	MOVD more_base+24(FP), R1
next:
	JOIN_HALF(SQADD)
	JOIN_HALF(SQADD)
	SUBS $1, R2
	BNE  next
	RET

TEXT ·keepHighest(SB), NOSPLIT, $0-48
	MOVD best_base+0(FP), R0
	MOVD best_len+8(FP), R2
	MOVD next_base+24(FP), R1
next:
	JOIN_HALF(SMAX)
	JOIN_HALF(SMAX)
	SUBS $1, R2
	BNE  next
	RET

TEXT ·blend(SB), NOSPLIT, $0-32
	MOVD next+0(FP), R0
	MOVD last+8(FP), R1
	MOVD gates+16(FP), R2
	MOVD news+24(FP), R3
	SPREAD(1023, V5.H8)
	SPREAD(-1023, V6.H8)
	SPREAD(16384, V7.H8)
	MOVD $8, R4
next:
	VLD1.P 16(R2), [V0.H8]
	VLD1.P 16(R1), [V2.H8]
	VLD1.P 16(R3), [V3.H8]
	SMIN(0, 5, 0)
	SMAX(0, 6, 0)
	VSHL   $5, V0.H8, V0.H8
	ABS(0, 1)
	SQRDMULH(0, 1, 1)
	SSHR(1, 1, 1)
	VSUB   V1.H8, V0.H8, V0.H8
	SQADD(0, 7, 0)               // how far each gate is open
	SQSUB(3, 2, 3)
	SQRDMULH(0, 3, 3)
	VADD   V2.H8, V3.H8, V3.H8
	VST1.P [V3.H8], 16(R0)
	SUBS   $1, R4
	BNE    next
	RET

#define COPY(a, b, c, d) VMOV V25.B16, a.B16; VMOV V25.B16, b.B16; VMOV V25.B16, c.B16; VMOV V25.B16, d.B16
#define GATHER(weights, sums) SMLAL(weights, 24, sums); SMLAL2(weights, 24, sums+1)
#define NARROW(a, b, c, d, sums, out) VADDP b.S4, a.S4, a.S4; VADDP d.S4, c.S4, c.S4; SQSHRN(10, sums, sums); SQSHRN2(10, sums+2, sums); SQADD(out, sums, out)

// A column has a sum for each of a pair's two inputs, so the weights need no shuffling. The registers hold half of a block's sums.
TEXT ·weigh(SB), NOSPLIT, $0-56
	MOVD out+0(FP), R0
	MOVD weights_base+32(FP), R4
	SPREAD(256, V25.S4) // Two of these make a half, to round by.
	MOVD $2, R5
	MOVD $192, R6
half:
	MOVD in_base+8(FP), R1
	MOVD weights_len+40(FP), R2
	MOVD R4, R3
	COPY(V0, V1, V2, V3); COPY(V4, V5, V6, V7); COPY(V8, V9, V10, V11); COPY(V12, V13, V14, V15)
next:
	VLD1R.P 4(R1), [V24.S4]
	VLD1.P  64(R3), [V16.H8, V17.H8, V18.H8, V19.H8]
	VLD1.P  (R3)(R6), [V20.H8, V21.H8, V22.H8, V23.H8]
	GATHER(16, 0); GATHER(17, 2); GATHER(18, 4); GATHER(19, 6)
	GATHER(20, 8); GATHER(21, 10); GATHER(22, 12); GATHER(23, 14)
	SUBS    $1, R2
	BNE     next
	VLD1    (R0), [V16.H8, V17.H8, V18.H8, V19.H8]
	NARROW(V0, V1, V2, V3, 0, 16); NARROW(V4, V5, V6, V7, 4, 17)
	NARROW(V8, V9, V10, V11, 8, 18); NARROW(V12, V13, V14, V15, 12, 19)
	VST1.P  [V16.H8, V17.H8, V18.H8, V19.H8], 64(R0)
	ADD     $128, R4
	SUBS    $1, R5
	BNE     half
	RET
