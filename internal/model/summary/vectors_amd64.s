//go:build !purego

#include "go_asm.h"
#include "textflag.h"

#define ABSENT $0x7ff0000000000002

// tagBytes has, for each tag, the bytes of a value that the payload supplies.
DATA tagBytes<>+0(SB)/8, $0x0000000000000000
DATA tagBytes<>+8(SB)/8, $0x00000000000000ff
DATA tagBytes<>+16(SB)/8, $0x000000000000ffff
DATA tagBytes<>+24(SB)/8, $0x0000000000ffffff
DATA tagBytes<>+32(SB)/8, $0x00000000ffffffff
DATA tagBytes<>+40(SB)/8, $0x000000ffffffffff
DATA tagBytes<>+48(SB)/8, $0x0000ffffffffffff
DATA tagBytes<>+56(SB)/8, $0x00ffffffffffffff
DATA tagBytes<>+64(SB)/8, $0xffffffffffffffff
DATA tagBytes<>+72(SB)/8, $0x0000000000000000
DATA tagBytes<>+80(SB)/8, $0xff00000000000000
DATA tagBytes<>+88(SB)/8, $0xffff000000000000
DATA tagBytes<>+96(SB)/8, $0xffffff0000000000
DATA tagBytes<>+104(SB)/8, $0xffffffff00000000
DATA tagBytes<>+112(SB)/8, $0xffffffffff000000
DATA tagBytes<>+120(SB)/8, $0xffffffffffff0000
GLOBL tagBytes<>(SB), RODATA|NOPTR, $128

DATA lanes<>+0(SB)/8, $0
DATA lanes<>+8(SB)/8, $1
DATA lanes<>+16(SB)/8, $2
DATA lanes<>+24(SB)/8, $3
DATA lanes<>+32(SB)/8, $4
DATA lanes<>+40(SB)/8, $5
DATA lanes<>+48(SB)/8, $6
DATA lanes<>+56(SB)/8, $7
GLOBL lanes<>(SB), RODATA|NOPTR, $64

// LANES sets K to the first N of eight lanes, or to all. N is not negative. It changes AX and R15.
#define LANES(N, K) \
	MOVQ    $8, R15      \
	CMPQ    N, R15       \
	CMOVQLT N, R15       \
	MOVL    $0xff, AX    \
	BZHIL   R15, AX, AX  \
	KMOVB   AX, K

// TAGS_OF_LANES, after LANES, sets K to the bytes that have those lanes' tags.
#define TAGS_OF_LANES(K) \
	INCQ  R15         \
	SHRQ  $1, R15     \
	MOVL  $0xf, AX    \
	BZHIL R15, AX, AX \
	KMOVW AX, K

// START_DECODING sets the registers that DECODE only reads.
#define START_DECODING \
	VMOVDQU64    tagBytes<>+0(SB), Z16  \
	VMOVDQU64    tagBytes<>+64(SB), Z17 \
	VMOVDQU64    lanes<>(SB), Z18       \
	VPSLLQ       $2, Z18, Z18           \
	MOVQ         $15, AX                \
	VPBROADCASTQ AX, Z19                \
	MOVQ         $const_wholeXOR, AX    \
	VPBROADCASTQ AX, Z20

// DECODE takes the lanes K1, with their tags in each lane of Z21, their references in Z22, and their payload at SI.
// It leaves their values in Z23, and moves SI on.
#define DECODE \
	VPSRLVQ     Z18, Z21, Z21         \
	VPANDQ      Z19, Z21, Z21         \
	VPCMPUQ     $2, Z20, Z21, K4      \
	VPERMI2Q.Z  Z17, Z16, K1, Z21     \
	VPMOVB2M    Z21, K5               \
	VPEXPANDB.Z (SI), K5, Z23         \
	KMOVQ       K5, AX                \
	POPCNTQ     AX, AX                \
	ADDQ        AX, SI                \
	VPXORQ      Z22, Z23, K4, Z23

// DECODE_EIGHTS decodes values for as long as CX counts eight or more. Their tags are at BX, their references at DX, and they go to DI.
#define DECODE_EIGHTS(again, done) \
	CMPQ         CX, $8     \
	JLT          done       \
	KXNORB       K1, K1, K1 \
again:                      \
	VPBROADCASTD (BX), Z21  \
	VMOVDQU64    (DX), Z22  \
	DECODE                  \
	VMOVDQU64    Z23, (DI)  \
	ADDQ         $4, BX     \
	ADDQ         $64, DX    \
	ADDQ         $64, DI    \
	SUBQ         $8, CX     \
	CMPQ         CX, $8     \
	JGE          again      \
done:

// DECODE_REST decodes the CX values that DECODE_EIGHTS has left.
#define DECODE_REST \
	LANES(CX, K1)              \
	TAGS_OF_LANES(K2)          \
	VMOVDQU8.Z   (BX), K2, X21 \
	VPBROADCASTD X21, Z21      \
	VMOVDQU64.Z  (DX), K1, Z22 \
	DECODE                     \
	VMOVDQU64    Z23, K1, (DI)

// func decodeColumnByVectors(values, reference *float64, n int, data *byte)
TEXT ·decodeColumnByVectors(SB), NOSPLIT, $0-32
	MOVQ values+0(FP), DI
	MOVQ reference+8(FP), DX
	MOVQ n+16(FP), CX
	MOVQ data+24(FP), BX
	START_DECODING
	LEAQ 1(CX), SI
	SHRQ $1, SI
	ADDQ BX, SI
	DECODE_EIGHTS(eights, rest)
	DECODE_REST
	RET

// func decodeColumnsByVectors(room *float64, width int, frames *frame, count int, data *byte)
TEXT ·decodeColumnsByVectors(SB), NOSPLIT, $0-40
	MOVQ         room+0(FP), R8
	MOVQ         width+8(FP), R9
	MOVQ         frames+16(FP), R10
	MOVQ         count+24(FP), R11
	MOVQ         data+32(FP), R12
	START_DECODING
	MOVQ         ABSENT, R13
	CMPQ         R9, $8
	JLE          narrow

column:
	MOVQ  R8, DX
	LEAQ  (R8)(R9*8), R8
	MOVQ  R8, DI
	MOVL  frame_tags(R10), BX
	ADDQ  R12, BX
	MOVL  frame_width(R10), CX
	LEAQ  1(CX), SI
	SHRQ  $1, SI
	ADDQ  BX, SI
	DECODE_EIGHTS(eights, rest)
	TESTQ CX, CX
	JZ    decoded
	DECODE_REST

decoded:
	MOVL frame_width(R10), CX

pad:
	CMPQ CX, R9
	JGE  padded
	MOVQ R13, (R8)(CX*8)
	INCQ CX
	JMP  pad

padded:
	ADDQ $frame__size, R10
	DECQ R11
	JNZ  column
	RET

	// A column that fits one register stays there, since a load would have to wait for its masked store.
narrow:
	VPBROADCASTQ R13, Z24
	LANES(R9, K3)
	VMOVDQU64.Z  (R8), K3, Z22
	MOVQ         $-1, CX

narrowColumn:
	LEAQ (R8)(R9*8), R8
	CMPL CX, frame_width(R10)
	JEQ  sameLanes
	MOVL frame_width(R10), CX
	LANES(CX, K1)
	TAGS_OF_LANES(K2)
	LEAQ 1(CX), DX
	SHRQ $1, DX

sameLanes:
	MOVL         frame_tags(R10), BX
	ADDQ         R12, BX
	LEAQ         (BX)(DX*1), SI
	VMOVDQU8.Z   (BX), K2, X21
	VPBROADCASTD X21, Z21
	DECODE
	VPBLENDMQ    Z23, Z24, K1, Z22
	VMOVDQU64    Z22, K3, (R8)
	ADDQ         $frame__size, R10
	DECQ         R11
	JNZ          narrowColumn
	RET

// func encodeColumnByVectors(values, reference *float64, n int, tags, payload *byte) int
TEXT ·encodeColumnByVectors(SB), NOSPLIT, $0-48
	MOVQ         values+0(FP), SI
	MOVQ         reference+8(FP), DX
	MOVQ         n+16(FP), CX
	MOVQ         tags+24(FP), BX
	MOVQ         payload+32(FP), DI
	VMOVDQU64    tagBytes<>+0(SB), Z16
	VMOVDQU64    tagBytes<>+64(SB), Z17
	VPTERNLOGQ   $0xff, Z18, Z18, Z18
	MOVQ         $71, AX
	VPBROADCASTQ AX, Z19
	MOVQ         $7, AX
	VPBROADCASTQ AX, Z20
	MOVQ         $const_firstHigh, AX
	VPBROADCASTQ AX, Z21
	MOVQ         $0x0f0f0f0f0f0f0f0f, R8

eight:
	LANES(CX, K1)
	TAGS_OF_LANES(K2)
	VMOVDQU64.Z (SI), K1, Z22
	VMOVDQU64.Z (DX), K1, Z23
	VPXORQ      Z22, Z23, Z23

	// Z24 counts the low bytes of the XOR.
	VPLZCNTQ Z23, Z24
	VPSUBQ   Z24, Z19, Z24
	VPSRLQ   $3, Z24, Z24

	// Z25 counts the high bytes of the value. The bits below its lowest have 64 less its trailing zeros as their leading zeros.
	VPADDQ   Z18, Z22, Z25
	VPANDNQ  Z25, Z22, Z25
	VPLZCNTQ Z25, Z25
	VPADDQ   Z20, Z25, Z25
	VPSRLQ   $3, Z25, Z25

	// K3 has the values that go as high bytes.
	VPMINUQ   Z20, Z24, Z26
	VPCMPUQ   $1, Z26, Z25, K3
	VPADDQ    Z21, Z25, K3, Z24
	VMOVDQA64 Z22, K3, Z23

	VPMOVQB  Z24, X25
	VMOVQ    X25, AX
	PEXTQ    R8, AX, AX
	VMOVQ    AX, X25
	VMOVDQU8 X25, K2, (BX)

	VPERMI2Q      Z17, Z16, Z24
	VPMOVB2M      Z24, K4
	VPCOMPRESSB.Z Z23, K4, Z23
	VMOVDQU64     Z23, K1, (DI)
	KMOVQ         K4, AX
	POPCNTQ       AX, AX
	ADDQ          AX, DI

	ADDQ $4, BX
	ADDQ $64, SI
	ADDQ $64, DX
	SUBQ $8, CX
	JGT  eight
	SUBQ payload+32(FP), DI
	MOVQ DI, ret+40(FP)
	RET

// START_TOTALS sets the registers that part eight totals into sums and compensations, Z16 and Z17, and that join them again, Z18 and Z19.
#define START_TOTALS \
	VMOVDQU64 evens<>+0(SB), Z16      \
	VMOVDQU64 evens<>+64(SB), Z17     \
	VMOVDQU64 shuffled<>+0(SB), Z18   \
	VMOVDQU64 shuffled<>+64(SB), Z19

// TOTALS_OF_LANES, after LANES, sets the masks of the first four totals and of the last four.
#define TOTALS_OF_LANES(FIRST, LAST) \
	ADDQ     R15, R15      \
	MOVL     $0xffff, AX   \
	BZHIL    R15, AX, AX   \
	KMOVW    AX, FIRST     \
	KSHIFTRW $8, FIRST, LAST

DATA evens<>+0(SB)/8, $0
DATA evens<>+8(SB)/8, $2
DATA evens<>+16(SB)/8, $4
DATA evens<>+24(SB)/8, $6
DATA evens<>+32(SB)/8, $8
DATA evens<>+40(SB)/8, $10
DATA evens<>+48(SB)/8, $12
DATA evens<>+56(SB)/8, $14
DATA evens<>+64(SB)/8, $1
DATA evens<>+72(SB)/8, $3
DATA evens<>+80(SB)/8, $5
DATA evens<>+88(SB)/8, $7
DATA evens<>+96(SB)/8, $9
DATA evens<>+104(SB)/8, $11
DATA evens<>+112(SB)/8, $13
DATA evens<>+120(SB)/8, $15
GLOBL evens<>(SB), RODATA|NOPTR, $128

DATA shuffled<>+0(SB)/8, $0
DATA shuffled<>+8(SB)/8, $8
DATA shuffled<>+16(SB)/8, $1
DATA shuffled<>+24(SB)/8, $9
DATA shuffled<>+32(SB)/8, $2
DATA shuffled<>+40(SB)/8, $10
DATA shuffled<>+48(SB)/8, $3
DATA shuffled<>+56(SB)/8, $11
DATA shuffled<>+64(SB)/8, $4
DATA shuffled<>+72(SB)/8, $12
DATA shuffled<>+80(SB)/8, $5
DATA shuffled<>+88(SB)/8, $13
DATA shuffled<>+96(SB)/8, $6
DATA shuffled<>+104(SB)/8, $14
DATA shuffled<>+112(SB)/8, $7
DATA shuffled<>+120(SB)/8, $15
GLOBL shuffled<>(SB), RODATA|NOPTR, $128

// TWO_SUM adds the values Z23 to the sums Z24, as total.add does. It leaves the new sums in Z26, and their rounding errors in Z28.
#define TWO_SUM \
	VADDPD Z23, Z24, Z26 \
	VSUBPD Z24, Z26, Z27 \
	VSUBPD Z27, Z26, Z28 \
	VSUBPD Z28, Z24, Z28 \
	VSUBPD Z27, Z23, Z27 \
	VADDPD Z27, Z28, Z28

// VALUES turns the sums Z24 into their total.value, given their compensations Z25 and zeros in Z22.
// The last step drops the sign of a zero, which only a lone total can have.
#define VALUES \
	VSUBPD Z24, Z24, Z27      \
	VCMPPD $0, Z22, Z27, K7   \
	VADDPD Z25, Z24, K7, Z24  \
	VADDPD Z22, Z24, K7, Z24

// func addDownByVectors(row, next *total, n int, values *float64, stride int, begun, cancelled *byte)
TEXT ·addDownByVectors(SB), NOSPLIT, $0-56
	MOVQ         row+0(FP), DI
	MOVQ         next+8(FP), R9
	MOVQ         n+16(FP), CX
	MOVQ         values+24(FP), SI
	MOVQ         stride+32(FP), DX
	MOVQ         begun+40(FP), R8
	MOVQ         cancelled+48(FP), BX
	START_TOTALS
	VPBROADCASTQ DX, Z20
	VPMULLQ      lanes<>(SB), Z20, Z20
	SHLQ         $6, DX
	MOVQ         ABSENT, AX
	VPBROADCASTQ AX, Z21
	VPXORQ       Z22, Z22, Z22

lanes:
	LANES(CX, K1)
	TOTALS_OF_LANES(K2, K3)

eight:
	PREFETCHT0 (R9)
	PREFETCHT0 64(R9)
	KMOVB      K1, K4
	VMOVDQA64  Z21, Z23
	VGATHERQPD (SI)(Z20*8), K4, Z23
	VMOVUPD.Z  (DI), K2, Z24
	VMOVUPD.Z  64(DI), K3, Z26
	VMOVAPD    Z24, Z25
	VPERMT2PD  Z26, Z16, Z24
	VPERMT2PD  Z26, Z17, Z25

	// Z23 has the values, Z24 the sums and Z25 the compensations. K5 has the totals that go on, and K6 those that begin.
	VPCMPQ $4, Z21, Z23, K4
	VPCMPQ $4, Z21, Z24, K4, K5
	KXORB  K4, K5, K6
	KMOVB  K6, (R8)

	TWO_SUM
	VADDPD  Z28, Z25, K5, Z25
	VMOVAPD Z26, K5, Z24
	VMOVAPD Z23, K6, Z24
	VMOVAPD Z22, K6, Z25

	VSUBPD Z25, Z22, Z27
	VCMPPD $0, Z27, Z24, K5, K5
	VCMPPD $4, Z22, Z23, K5, K5
	KMOVB  K5, AX
	ORB    AX, (BX)

	VMOVAPD   Z24, Z26
	VPERMT2PD Z25, Z18, Z24
	VPERMT2PD Z25, Z19, Z26
	VMOVUPD   Z24, K2, (DI)
	VMOVUPD   Z26, K3, 64(DI)

	ADDQ  DX, SI
	ADDQ  $128, DI
	ADDQ  $128, R9
	INCQ  BX
	INCQ  R8
	SUBQ  $8, CX
	CMPQ  CX, $8
	JGE   eight
	TESTQ CX, CX
	JGT   lanes
	RET

// func addPagesByVectors(rows *[]bucketPage, n, at int, counts *float64, t *histogramTotal)
TEXT ·addPagesByVectors(SB), NOSPLIT, $0-40
	MOVQ       t+32(FP), AX
	PREFETCHT0 (2*histogramTotal__size)(AX)
	PREFETCHT0 (2*histogramTotal__size+64)(AX)
	PREFETCHT0 (2*histogramTotal__size+128)(AX)

	MOVQ   rows+0(FP), BX
	MOVQ   n+8(FP), CX
	MOVQ   at+16(FP), DX
	MOVQ   counts+24(FP), SI
	IMUL3Q $bucketPage__size, DX, DX

page:
	MOVQ       (BX), DI
	ADDQ       DX, DI
	PREFETCHT0 (2*bucketPage__size+bucketPage_sums)(DI)
	PREFETCHT0 (2*bucketPage__size+bucketPage_compensations)(DI)
	VMOVUPD    (SI), Z23
	VMOVUPD    bucketPage_sums(DI), Z24
	TWO_SUM
	VADDPD     bucketPage_compensations(DI), Z28, Z28
	VMOVUPD    Z26, bucketPage_sums(DI)
	VMOVUPD    Z28, bucketPage_compensations(DI)
	ADDQ       $24, BX
	ADDQ       $64, SI
	DECQ       CX
	JNZ        page
	RET

// func packByVectors(p *bucketPage, into *[8]float64) byte
TEXT ·packByVectors(SB), NOSPLIT, $0-17
	MOVQ          p+0(FP), SI
	MOVQ          into+8(FP), DI
	PREFETCHT1    (bucketPage__size+bucketPage_sums)(SI)
	PREFETCHT1    (bucketPage__size+bucketPage_compensations)(SI)
	VPXORQ        Z22, Z22, Z22
	VMOVUPD       bucketPage_sums(SI), Z24
	VMOVUPD       bucketPage_compensations(SI), Z25
	VALUES
	VCMPPD        $4, Z22, Z24, K1
	VCOMPRESSPD.Z Z24, K1, Z24
	VMOVUPD       Z24, (DI)
	KMOVB         K1, AX
	MOVB          AX, ret+16(FP)
	RET

// func valuesDownByVectors(row, next *total, n int, values *float64, stride int, lone *byte)
TEXT ·valuesDownByVectors(SB), NOSPLIT, $0-48
	MOVQ         row+0(FP), SI
	MOVQ         next+8(FP), R9
	MOVQ         n+16(FP), CX
	MOVQ         values+24(FP), DI
	MOVQ         stride+32(FP), DX
	MOVQ         lone+40(FP), BX
	START_TOTALS
	VPBROADCASTQ DX, Z20
	VPMULLQ      lanes<>(SB), Z20, Z20
	SHLQ         $6, DX
	MOVQ         $const_loneMark, AX
	VPBROADCASTQ AX, Z21
	VPXORQ       Z22, Z22, Z22

eight:
	LANES(CX, K1)
	TOTALS_OF_LANES(K2, K3)
	PREFETCHT0  (R9)
	PREFETCHT0  64(R9)
	VMOVUPD.Z   (SI), K2, Z24
	VMOVUPD.Z   64(SI), K3, Z26
	VMOVAPD     Z24, Z25
	VPERMT2PD   Z26, Z16, Z24
	VPERMT2PD   Z26, Z17, Z25
	VPCMPQ      $0, Z21, Z25, K4
	KMOVB       K4, (BX)
	VALUES
	VSCATTERQPD Z24, K1, (DI)(Z20*8)
	ADDQ        DX, DI
	ADDQ        $128, SI
	ADDQ        $128, R9
	INCQ        BX
	SUBQ        $8, CX
	JGT         eight
	RET

// func prefetch(from *byte)
TEXT ·prefetch(SB), NOSPLIT, $0-8
	MOVQ from+0(FP), SI
	LEAQ const_prefetchBytes(SI), DI

line:
	PREFETCHT1 (SI)
	ADDQ       $64, SI
	CMPQ       SI, DI
	JLT        line
	RET

// func floatsByVectors(list *float64, n int, data *byte) bool
TEXT ·floatsByVectors(SB), NOSPLIT, $0-25
	MOVQ         list+0(FP), DI
	MOVQ         n+8(FP), CX
	MOVQ         data+16(FP), SI
	MOVQ         $const_floatTag, AX
	VPBROADCASTB AX, Z16
	MOVQ         $-1, R8
	MOVQ         $0x0040201008040201, R9 // the tags of seven numbers
	MOVQ         R9, R10
	NOTQ         R10
	KMOVQ        R10, K4

seven:
	MOVQ          $7, DX
	CMPQ          CX, DX
	CMOVQLT       CX, DX
	BZHIQ         DX, R8, AX
	KMOVB         AX, K1
	LEAQ          (DX)(DX*8), DX
	BZHIQ         DX, R8, AX
	KMOVQ         AX, K2
	ANDQ          R9, AX
	KMOVQ         AX, K3
	VMOVDQU8.Z    (SI), K2, Z17
	VPCMPB        $4, Z16, Z17, K3, K3
	KORTESTQ      K3, K3
	JNZ           done
	VPCOMPRESSB.Z Z17, K4, Z17
	VMOVDQU64     Z17, K1, (DI)
	ADDQ          $63, SI
	ADDQ          $56, DI
	SUBQ          $7, CX
	JGT           seven

done:
	CMPQ  CX, $0
	SETLE ret+24(FP)
	RET

// func addPlainByVectors(row *total, terms *table.Terms, values *float64, n int, limit uint64) int
TEXT ·addPlainByVectors(SB), NOSPLIT, $0-48
	MOVQ         row+0(FP), DI
	MOVQ         terms+8(FP), BX
	MOVQ         values+16(FP), SI
	MOVQ         n+24(FP), CX
	VPBROADCASTQ limit+32(FP), Z20
	START_TOTALS
	MOVQ         ABSENT, AX
	VPBROADCASTQ AX, Z21
	MOVQ         $const_loneMark, AX
	VPBROADCASTQ AX, Z22

	// Terms has Negative in its low half, and Fractions in the next byte.
	MOVL         $0xffffffff, AX
	VPBROADCASTQ AX, Z30
	INCQ         AX
	VPBROADCASTQ AX, Z31
	XORL         DX, DX
	ANDQ         $-8, CX
	JMP          more

eight:
	VMOVUPD   (SI)(DX*8), Z23
	VMOVDQU64 (BX)(DX*8), Z29
	VPCMPUQ   $5, Z20, Z23, K1
	VPTESTMQ  Z30, Z29, K2
	KORTESTB  K1, K2
	JNZ       done

	VRNDSCALEPD $11, Z23, Z24
	VCMPPD      $4, Z24, Z23, K1
	VPORQ       Z31, Z29, K1, Z29
	VMOVDQU64   Z29, (BX)(DX*8)

	VMOVUPD   (DI), Z24
	VMOVUPD   64(DI), Z26
	VMOVAPD   Z24, Z25
	VPERMT2PD Z26, Z16, Z24
	VPERMT2PD Z26, Z17, Z25

	// Z24 has the sums and Z25 the compensations. K1 has the totals that begin.
	VPCMPEQQ Z21, Z24, K1
	TWO_SUM
	VADDPD   Z28, Z25, Z25
	VMOVAPD  Z23, K1, Z26
	VMOVAPD  Z22, K1, Z25

	VMOVAPD   Z26, Z24
	VPERMT2PD Z25, Z18, Z24
	VPERMT2PD Z25, Z19, Z26
	VMOVUPD   Z24, (DI)
	VMOVUPD   Z26, 64(DI)
	ADDQ      $128, DI
	ADDQ      $8, DX

more:
	CMPQ DX, CX
	JLT  eight

done:
	MOVQ DX, ret+40(FP)
	RET
