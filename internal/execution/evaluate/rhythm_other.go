//go:build !amd64 || purego

package evaluate

// hasVectors is never set here, so nothing calls the loop below. See rhythm_amd64.go.
var hasVectors = false

func extrapolateByVectors(_ []float64, _, _ *int32, _ *float64, _ int, _ *float64, _ []float64, _ float64, _ bool) {
}
