//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// ROW loads the present lanes of a row of stretches. It changes AX.
#define ROW(NUMBER, INTO) \
	IMUL3Q    $NUMBER, R9, AX \
	VMOVUPD.Z (R8)(AX*8), K1, INTO

// func extrapolateByVectors(out []float64, first, last *int32, stretches *float64, stride int, v *float64, fallen []float64, per float64, counter bool)
TEXT ·extrapolateByVectors(SB), NOSPLIT, $0-97
	MOVQ         out_base+0(FP), DI
	MOVQ         out_len+8(FP), CX
	MOVQ         first+24(FP), BX
	MOVQ         last+32(FP), DX
	MOVQ         stretches+40(FP), R8
	MOVQ         stride+48(FP), R9
	MOVQ         v+56(FP), SI
	MOVQ         fallen_base+64(FP), R10
	MOVQ         fallen_len+72(FP), R11
	VBROADCASTSD per+88(FP), Z16
	VPXORQ       Z17, Z17, Z17

	// K7 has all lanes for a counter, and otherwise none. K1 has those that are present.
	MOVBLZX counter+96(FP), AX
	NEGL    AX
	KMOVB   AX, K7
	KXNORB  K1, K1, K1

eight:
	CMPQ  CX, $8
	JGE   gather
	MOVL  $0xff, AX
	BZHIL CX, AX, AX
	KMOVB AX, K1

gather:
	// Z20 gets the first floats, and Z21 the changes.
	VMOVDQU32.Z (BX), K1, Y18
	VMOVDQU32.Z (DX), K1, Y19
	KMOVB       K1, K2
	KMOVB       K1, K3
	VPXORQ      Z20, Z20, Z20
	VPXORQ      Z21, Z21, Z21
	VGATHERDPD  (SI)(Y18*8), K2, Z20
	VGATHERDPD  (SI)(Y19*8), K3, Z21
	VSUBPD      Z20, Z21, Z21
	XORL        AX, AX
	JMP         falls

fall:
	VADDPD.BCST (R10)(AX*8), Z21, Z21
	INCQ        AX

falls:
	CMPQ AX, R11
	JLT  fall

	// K2 gets the lanes for which mayBeZeroBefore holds.
	ROW(const_factorRow, Z22)
	ROW(const_reachRow, Z23)
	VMULPD   Z23, Z21, Z23
	VCMPPD   $0x02, Z23, Z20, K7, K2
	VCMPPD   $0x0d, Z17, Z20, K2, K2
	VCMPPD   $0x0e, Z17, Z21, K2, K2
	KORTESTB K2, K2
	JZ       store

	// This is stretch.fromZero, with toZero in Z23.
	ROW(const_beforeRow, Z24)
	ROW(const_sampledRow, Z25)
	VDIVPD.Z Z21, Z20, K2, Z23
	VMULPD   Z23, Z25, Z23
	VCMPPD   $0x01, Z24, Z23, K2, K2
	KORTESTB K2, K2
	JZ       store
	ROW(const_afterRow, Z26)
	VADDPD   Z23, Z25, Z23
	VADDPD   Z26, Z23, Z23
	VDIVPD.Z Z25, Z23, K2, Z23
	VDIVPD   Z16, Z23, K2, Z22

store:
	VMULPD  Z22, Z21, Z21
	VMOVUPD Z21, K1, (DI)
	ADDQ    $64, DI
	ADDQ    $32, BX
	ADDQ    $32, DX
	ADDQ    $64, R8
	SUBQ    $8, CX
	JGT     eight
	RET
