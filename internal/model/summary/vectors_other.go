//go:build !amd64 || purego

package summary

import "github.com/pellucid-freight/terrace/internal/model/table"

// hasVectors is never set here, so nothing calls the loops below. See vectors_amd64.go.
var hasVectors = false

func decodeColumnByVectors(_, _ *float64, _ int, _ *byte) {}

func decodeColumnsByVectors(*float64, int, *frame, int, *byte) {}

func encodeColumnByVectors(_, _ *float64, _ int, _, _ *byte) int { return 0 }

func addDownByVectors(_, _ *total, _ int, _ *float64, _ int, _, _ *byte) {}

func addPagesByVectors(_ *[]bucketPage, _, _ int, _ *float64, _ *histogramTotal) {}

func packByVectors(*bucketPage, *[pageBuckets]float64) byte { return 0 }

func valuesDownByVectors(_, _ *total, _ int, _ *float64, _ int, _ *byte) {}

func prefetch(*byte) {}

func floatsByVectors(*float64, int, *byte) bool { return false }

func addPlainByVectors(*total, *table.Terms, *float64, int, uint64) int { return 0 }
