package samplelog

import "testing"

// OpenOnAFolder opens a new log, for a benchmark that this package cannot import the evaluator for.
func OpenOnAFolder(b *testing.B) *Log { return openOn(b, newFolder(b)) }
