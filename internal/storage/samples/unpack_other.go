//go:build !amd64 || purego

package samples

// hasVectors is never set here, so nothing calls the loop below. See unpack_amd64.go.
var hasVectors = false

func unpackByVectors(_ *float64, _ int, _ *byte, _, _ uint, _, _ int64) {}
