//go:build !purego

package evaluate

import "golang.org/x/sys/cpu"

// hasVectors is set on processors with AVX-512 and its VBMI2, which leaves out those that slow down for it. Only tests change it.
var hasVectors = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512VBMI2 && cpu.X86.HasBMI2

// extrapolateByVectors is rhythm.extrapolate for at least one window, with the same bits. The rows of stretches lie stride apart.
// It checks no bound.
//
//go:noescape
func extrapolateByVectors(out []float64, first, last *int32, stretches *float64, stride int, v *float64, fallen []float64, per float64, counter bool)
