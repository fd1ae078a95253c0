//go:build !purego

#include "textflag.h"

DATA lanes<>+0(SB)/8, $0x0706050403020100
GLOBL lanes<>(SB), RODATA|NOPTR, $8

// Eight values take width bytes, so each lane finds its own at the same place in every load.
//
// func unpackByVectors(out *float64, eights int, packed *byte, bit, width uint, line, slope int64)
TEXT ·unpackByVectors(SB), NOSPLIT, $0-56
	MOVQ out+0(FP), DI
	MOVQ eights+8(FP), CX
	MOVQ packed+16(FP), SI
	MOVQ bit+24(FP), BX
	MOVQ width+32(FP), DX

	// Z17 gets each lane's first bit, Z18 its eight bytes, and Z19 its shift within those.
	VPMOVZXBQ    lanes<>(SB), Z16
	VPBROADCASTQ DX, Z17
	VPMULUDQ     Z16, Z17, Z17
	VPBROADCASTQ BX, Z18
	VPADDQ       Z18, Z17, Z17
	VPSRLQ       $3, Z17, Z18
	VPSLLQ       $3, Z18, Z19
	VPSUBQ       Z19, Z17, Z19
	MOVQ         $0x0101010101010101, AX
	VPBROADCASTQ AX, Z20
	VPMULLQ      Z20, Z18, Z18
	VPADDQ.BCST  lanes<>(SB), Z18, Z18

	// Z20 masks a value, and K1 the bytes up to the end of the last lane's.
	MOVQ         $-1, R8
	BZHIQ        DX, R8, AX
	VPBROADCASTQ AX, Z20
	IMUL3Q       $7, DX, AX
	ADDQ         BX, AX
	SHRQ         $3, AX
	ADDQ         $8, AX
	BZHIQ        AX, R8, AX
	KMOVQ        AX, K1

	// Z21 gets the line at each lane, and Z22 its rise over all.
	VPBROADCASTQ slope+48(FP), Z22
	VPMULLQ      Z16, Z22, Z21
	VPBROADCASTQ line+40(FP), Z23
	VPADDQ       Z23, Z21, Z21
	VPSLLQ       $3, Z22, Z22

eight:
	VMOVDQU8.Z (SI), K1, Z23
	VPERMB     Z23, Z18, Z23
	VPSRLVQ    Z19, Z23, Z23
	VPANDQ     Z20, Z23, Z23
	VPADDQ     Z21, Z23, Z23
	VCVTQQ2PD  Z23, Z23
	VMOVUPD    Z23, (DI)
	VPADDQ     Z22, Z21, Z21
	ADDQ       DX, SI
	ADDQ       $64, DI
	DECQ       CX
	JNZ        eight
	RET
