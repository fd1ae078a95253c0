//go:build !purego

package summary

import (
	"golang.org/x/sys/cpu"

	"github.com/pellucid-freight/terrace/internal/model/table"
)

// hasVectors is set on processors with AVX-512 and its VBMI2. The loops over floats then take eight at a time.
// Each has a twin in Go that says what it does, and that gives the same bits. Only tests change this.
var hasVectors = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL &&
	cpu.X86.HasAVX512CD && cpu.X86.HasAVX512VBMI2 && cpu.X86.HasBMI2 && cpu.X86.HasPOPCNT

// None of these checks a bound, and none touches a byte that its twin would not.

// decodeColumnByVectors is decodeColumn for n values, at least one.
//
//go:noescape
func decodeColumnByVectors(values, reference *float64, n int, data *byte)

// decodeColumnsByVectors is decodeColumns for count frames. Neither that nor width is zero.
//
//go:noescape
func decodeColumnsByVectors(room *float64, width int, frames *frame, count int, data *byte)

// encodeColumnByVectors writes the tags and the payload of n values, at least one, and returns the payload's length.
//
//go:noescape
func encodeColumnByVectors(values, reference *float64, n int, tags, payload *byte) int

// addDownByVectors is addDown for n totals, at least one.
//
//go:noescape
func addDownByVectors(row, next *total, n int, values *float64, stride int, begun, cancelled *byte)

// addPagesByVectors is addPages for n rows, at least one.
//
//go:noescape
func addPagesByVectors(rows *[]bucketPage, n, at int, counts *float64, t *histogramTotal)

// packByVectors is bucketPage.pack.
//
//go:noescape
func packByVectors(p *bucketPage, into *[pageBuckets]float64) byte

// valuesDownByVectors is valuesDown for n totals, at least one.
//
//go:noescape
func valuesDownByVectors(row, next *total, n int, values *float64, stride int, lone *byte)

// prefetch starts to load the prefetchBytes at an address into the cache. Any processor can, and any address will do.
//
//go:noescape
func prefetch(from *byte)

// floatsByVectors is numbersAt for n numbers, at least one, if all are floats. Data has nine bytes for each.
//
//go:noescape
func floatsByVectors(list *float64, n int, data *byte) bool

// addPlainByVectors is addPlain for whole eights of n values. Those with bits from limit on are not plain.
//
//go:noescape
func addPlainByVectors(row *total, terms *table.Terms, values *float64, n int, limit uint64) int
