//go:build !purego

package samples

import "golang.org/x/sys/cpu"

// hasVectors is set on processors with AVX-512 and its VBMI. Only tests change it.
var hasVectors = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VBMI && cpu.X86.HasBMI2

// unpackByVectors is unpack for so many eights of floats, at least one. The first is at a bit of packed, below 8, and lies above line.
// It checks no bound, and reads the 8 bytes that each value begins in.
//
//go:noescape
func unpackByVectors(out *float64, eights int, packed *byte, bit, width uint, line, slope int64)
